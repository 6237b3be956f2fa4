//go:build packaging

package packaging

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"
)

// A manifest has the fields of a StatefulSet, a Service or a Pod from which containers are made.
type manifest struct {
	Kind     string
	Metadata struct{ Name, Namespace string }
	Data     map[string]string // of a ConfigMap
	Spec     struct {
		Pod      podSpec `yaml:",inline"`
		Replicas int
		Service  string `yaml:"serviceName"`
		Policy   string `yaml:"podManagementPolicy"`
		Updates  struct {
			Rolling map[string]any `yaml:"rollingUpdate"`
		} `yaml:"updateStrategy"`
		Template struct{ Spec podSpec }
		Claims   []manifest `yaml:"volumeClaimTemplates"`

		PublishesUnready bool `yaml:"publishNotReadyAddresses"` // of a Service
	}
}

type podSpec struct {
	Security struct {
		Group int `yaml:"fsGroup"`
	} `yaml:"securityContext"`
	Containers []containerSpec
	Volumes    []struct {
		Name     string
		EmptyDir struct{ Medium string } `yaml:"emptyDir"`
		HostPath struct{ Path string }   `yaml:"hostPath"`
		Secret   struct {
			Name string `yaml:"secretName"`
		}
	}
}

type containerSpec struct {
	Args []string
	Env  []struct {
		Name, Value string
		From        map[string]map[string]string `yaml:"valueFrom"`
	}
	Ports []struct {
		Name   string
		Number string `yaml:"containerPort"`
	}
	Resources struct{ Limits struct{ Memory string } }
	Mounts    []struct {
		Name     string
		Path     string `yaml:"mountPath"`
		ReadOnly bool   `yaml:"readOnly"`
	} `yaml:"volumeMounts"`
	Startup   *probeSpec `yaml:"startupProbe"`
	Liveness  *probeSpec `yaml:"livenessProbe"`
	Readiness *probeSpec `yaml:"readinessProbe"`
}

type probeSpec struct {
	HTTP struct{ Host, Path, Port string } `yaml:"httpGet"`
}

type probes struct{ startup, liveness, readiness func() error }

// folders stand for Secrets, by their names, and for folders of the nodes, by their paths.
type folders map[string]string

func parse(t *testing.T, text string) []manifest {
	var all []manifest
	for decoder := yaml.NewDecoder(strings.NewReader(text)); ; {
		var m manifest
		err := decoder.Decode(&m)
		if errors.Is(err, io.EOF) {
			return all
		}
		must(t, err)
		all = append(all, m)
	}
}

func find(t *testing.T, all []manifest, kind, name string) manifest {
	i := slices.IndexFunc(all, func(m manifest) bool { return m.Kind == kind && m.Metadata.Name == name })
	if i < 0 {
		t.Fatalf("there is no %s %s", kind, name)
	}
	return all[i]
}

// podsOf makes the containers of a StatefulSet. The tests start and name them all at once, so it must ask for that.
func podsOf(t *testing.T, all []manifest, name string, given folders) []*container {
	set := find(t, all, "StatefulSet", name)
	if set.Spec.Policy != "Parallel" || !find(t, all, "Service", set.Spec.Service).Spec.PublishesUnready {
		t.Fatalf("the pods of %s would wait for each other to be ready", name)
	}
	if set.Spec.Updates.Rolling["partition"] != 0 {
		t.Fatalf("%s has no partition of 0, so an update could delete an unready pod endlessly", name)
	}
	var pods []*container
	for i := range set.Spec.Replicas {
		pod, spec := fmt.Sprint(name, "-", i), set.Spec.Template.Spec
		host := fmt.Sprintf("%s.%s.%s.svc", pod, set.Spec.Service, set.Metadata.Namespace)
		volumes := spec.volumes(t, given)
		for _, claim := range set.Spec.Claims {
			volumes[claim.Metadata.Name] = diskVolume(t, 0, spec.Security.Group, os.ModeSetgid|0o775)
		}
		pods = append(pods, spec.container(t, pod, host, volumes))
	}
	return pods
}

func (p podSpec) volumes(t *testing.T, given folders) map[string]string {
	volumes := map[string]string{}
	for _, v := range p.Volumes {
		if v.EmptyDir.Medium == "Memory" {
			volumes[v.Name] = memoryVolume(t, "mode=1777")
		} else if dir, ok := given[cmp.Or(v.Secret.Name, v.HostPath.Path)]; ok {
			volumes[v.Name] = dir
		} else {
			t.Fatalf("there is nothing to mount as %+v", v)
		}
	}
	return volumes
}

func (p podSpec) container(t *testing.T, name, host string, volumes map[string]string) *container {
	spec := p.Containers[0]
	memory, err := humanize.ParseBytes(cmp.Or(spec.Resources.Limits.Memory, "0"))
	must(t, err)
	c := &container{name: name, host: host, memoryBytes: memory}
	c.probes = probes{spec.probe(spec.Startup, host), spec.probe(spec.Liveness, host), spec.probe(spec.Readiness, host)}
	if p.Security.Group != 0 {
		c.groups = []int{p.Security.Group}
	}
	var references []string
	for _, v := range spec.Env {
		if v.From["fieldRef"]["fieldPath"] == "metadata.name" {
			v.Value = name
		} else if v.From["fieldRef"]["fieldPath"] == "metadata.labels['topology.kubernetes.io/zone']" {
			v.Value = fmt.Sprint("zone-", (name[len(name)-1]-'0')%3) // Pods are spread by their numbers.
		} else if v.From["configMapKeyRef"]["optional"] == "true" {
			continue // No hook has run.
		}
		c.env = append(c.env, v.Name+"="+v.Value)
		references = append(references, "$("+v.Name+")", v.Value)
	}
	for _, arg := range spec.Args {
		c.args = append(c.args, strings.NewReplacer(references...).Replace(arg))
	}
	for _, m := range spec.Mounts {
		c.mounts = append(c.mounts, mount{volumes[m.Name], m.Path, m.ReadOnly})
	}
	return c
}

// probe asks as the kubelet does, without a certificate. A probe that is not set passes.
func (c containerSpec) probe(p *probeSpec, host string) func() error {
	ports := map[string]string{}
	for _, port := range c.Ports {
		ports[port.Name] = port.Number
	}
	transport := &http.Transport{DisableKeepAlives: true}
	kubelet := http.Client{Transport: transport, Timeout: 10 * time.Second}
	return func() error {
		if p == nil {
			return nil
		}
		response, err := kubelet.Get("http://" + net.JoinHostPort(cmp.Or(p.HTTP.Host, host), ports[p.HTTP.Port]) + p.HTTP.Path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	}
}

func awaitAlive(t *testing.T, pods ...*container) {
	t.Helper()
	for _, c := range pods {
		eventually(t, c.name+"'s startup probe", c.probes.startup)
		eventually(t, c.name+"'s liveness probe", c.probes.liveness)
	}
}

func awaitReady(t *testing.T, pods ...*container) {
	t.Helper()
	awaitAlive(t, pods...)
	for _, c := range pods {
		eventually(t, c.name+"'s readiness probe", c.probes.readiness)
	}
}

// expectWaiting checks that for some seconds the kubelet would neither end the pods nor call them ready.
func expectWaiting(t *testing.T, pods ...*container) {
	t.Helper()
	awaitAlive(t, pods...)
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		for _, c := range pods {
			must(t, c.probes.liveness())
			if c.probes.readiness() == nil {
				t.Fatalf("%s is ready", c.name)
			}
		}
	}
}
