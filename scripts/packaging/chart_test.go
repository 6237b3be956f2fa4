//go:build packaging

package packaging

import (
	"context"
	"crypto/tls"
	"errors"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
)

const (
	chart   = "../../packaging/chart"
	withTLS = "tls.secret=clients,tls.peerSecret=peers"

	dataVolume    = "/var/lib/steadyhand"
	runtimeVolume = "/run/steadyhand"
)

func TestTheChartRefusesBadValues(t *testing.T) {
	for values, want := range map[string]string{
		"image=":                           "set image",
		"archive.url=s3://a":               "needs archive.secret",
		"archive.secret=a,archive.url=/a":  "url",
		"replicas=2":                       "replicas",
		"standbys=5":                       "standbys",
		"replicas=1,standbys=1":            "three replicas",
		"replicaCount=3":                   "replicaCount",
		"relays.count=-1":                  "count",
		"resources.limits.memory=null":     "memory",
		"runtimeHostPath=run":              "runtimeHostPath",
		"tls.secretName=a":                 "secretName",
		"tls.secret=a":                     "give both",
		"tls.peerSecret=a":                 "give both",
		"tls.clientCertAuth=true":          "needs tls.secret",
		withTLS + ",sidecars.enabled=true": "sidecars.tlsSecret",
		withTLS + ",tls.relayCommonName=a": "needs tls.clientCertAuth",
	} {
		out, err := exec.Command("helm", "template", chart, "--set", "image=steadyhand:check", "--set", values).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%s gave %v and %.200q, want a refusal with %q", values, err, out, want)
		}
	}
}

func TestOnlyAControllerThatWaitsForEveryPodRollsAnUpdate(t *testing.T) {
	for kubernetes, strategy := range map[string]string{"1.32.0": "OnDelete", "v1.36.4-eks-1": "OnDelete", "v1.37.0-gke.1": "RollingUpdate"} {
		out, err := exec.Command("helm", "template", chart, "--set", "image=steadyhand:check,relays.count=2", "--kube-version", kubernetes).Output()
		must(t, err)
		for _, want := range []string{"updateStrategy: {type: " + strategy, "minReadySeconds: 60"} {
			if n := strings.Count(string(out), want); n != 2 {
				t.Errorf("for Kubernetes %s, %d sets have %q", kubernetes, n, want)
			}
		}
	}
}

// render lints and renders the chart with two relays.
func render(t *testing.T, values string, more ...string) []manifest {
	flags := []string{"--namespace", "team", "--kube-version", "1.37.2", "--set", "image=steadyhand:check,relays.count=2," + values}
	run(t, "helm", append([]string{"lint", "--strict", chart}, flags...)...)
	return parse(t, run(t, "helm", slices.Concat([]string{"template", "steadyhand", chart}, flags, more)...))
}

// install adds the chart's pods to the network.
func install(t *testing.T, n *network, values string, given folders) (replicas, relays []*container) {
	all := render(t, values)
	replicas, relays = podsOf(t, all, "steadyhand-replica", given), podsOf(t, all, "steadyhand-relay", given)
	n.add(t, slices.Concat(replicas, relays)...)
	return replicas, relays
}

func TestTheChartsClusterIsFoundedRolledAndRestarted(t *testing.T) {
	replicas, relays := install(t, newNetwork(t), "", nil)
	all := slices.Concat(replicas, relays)
	start(t, all[1:]...)
	expectWaiting(t, all[1:]...)
	start(t, all[0])
	awaitReady(t, all...)
	client := connect(t, nil, urls("http", relays...)...)

	t.Log("Each pod is replaced in turn, and a replica loses its record.")
	for _, c := range slices.Backward(all) {
		must(t, c.stop(t, "TERM"))
		must(t, put(t, client, c.name))
		if slices.Contains(replicas, c) {
			c.empty(t, runtimeVolume)
		}
		start(t, c)
		awaitReady(t, c)
	}
	replicas[0].awaitHealth(t)

	t.Log("Restarted containers need only a majority.")
	restartMajority(t, replicas)
	awaitReady(t, replicas[:3]...)

	t.Log("Replaced pods wait for every member.")
	for _, c := range replicas[:3] {
		must(t, c.stop(t, "TERM"))
		c.empty(t, runtimeVolume)
	}
	start(t, replicas[:4]...)
	expectWaiting(t, replicas[:4]...)
	start(t, replicas[4])
	awaitReady(t, all...)
	expectKeys(t, client, len(all))
}

func TestAFoundedClusterIsNotFoundedAgainOnEmptyVolumes(t *testing.T) {
	replicas, _ := install(t, newNetwork(t), "replicas=3,founded=true", nil)
	start(t, replicas...)
	expectWaiting(t, replicas...)
}

// B1537.
func TestAnInstallOverOldVolumesAlsoWaitsUntilTheClusterServes(t *testing.T) {
	find(t, render(t, "founded=true"), "Job", "steadyhand-founding")
}

// startHook starts a container that ends by itself.
func startHook(t *testing.T, job *container) <-chan error {
	start(t, job)
	hook, ended := job.running, make(chan error, 1)
	job.running = nil
	go func() { ended <- hook.Wait() }()
	return ended
}

// B1537.
func TestAnInstallWaitsForARelayToo(t *testing.T) {
	n := newNetwork(t)
	replicas, relays := install(t, n, "replicas=1", nil)
	job := find(t, render(t, "replicas=1"), "Job", "steadyhand-relaying").Spec.Template.Spec.container(t, "relaying", "", nil)
	n.add(t, job)
	start(t, replicas...)
	awaitReady(t, replicas...)
	ended := startHook(t, job)
	if time.Sleep(3 * time.Second); len(ended) > 0 {
		t.Fatalf("the hook ended before any relay ran: %s", read(t, job.logFile()))
	}
	start(t, relays...)
	must(t, <-ended)
}

func TestANodesSidecarServesThroughTheRelaysAndOutlastsEach(t *testing.T) {
	const host, values = "steadyhand-sidecar.team.svc", withTLS + ",replicas=1,tls.clientCertAuth=true,sidecars.enabled=true,sidecars.tlsSecret=nodes"
	ca, given := secrets(t)
	given["nodes"] = secret(t, ca, host)
	n := newNetwork(t)
	replicas, relays := install(t, n, values, given)
	pod := find(t, render(t, values), "DaemonSet", "steadyhand-sidecar").Spec.Template.Spec
	sidecar := pod.container(t, "sidecar", host, pod.volumes(t, given))
	n.add(t, sidecar)

	start(t, replicas[0], sidecar)
	awaitReady(t, replicas[0])
	eventually(t, "the sidecar's liveness probe", sidecar.probes.liveness)
	if sidecar.probes.startup() == nil {
		t.Fatal("the sidecar counts as started, though no relay runs")
	}
	start(t, relays...)
	awaitReady(t, append(relays, sidecar)...)
	certificate, err := ca.Issue("worker")
	must(t, err)
	client := connect(t, ca.Trusting(certificate), urls("https", sidecar)...)
	for _, c := range relays {
		_ = c.stop(t, "KILL") // which is how it ends
		must(t, put(t, client, c.name))
		start(t, c)
	}
	expectKeys(t, client, len(relays))
}

// There is no object store here, so a later --to sends the archive to a folder.
func TestTheChartsArchiverReachesTheReplicasOverTLS(t *testing.T) {
	const values = withTLS + ",replicas=1,tls.clientCertAuth=true,archive.url=s3://bucket/a,archive.secret=s3,archive.caSecret=clients," +
		"archive.extraArgs={--to=" + dataVolume + "/archive}"
	_, given := secrets(t)
	n := newNetwork(t)
	replicas, _ := install(t, n, values, given)
	pod := find(t, render(t, values), "Deployment", "steadyhand-archiver").Spec.Template.Spec
	archiver := pod.container(t, "archiver", "", pod.volumes(t, given))
	archiver.mounts = append(archiver.mounts, mount{source: memoryVolume(t, "mode=1777"), target: dataVolume})
	n.add(t, archiver)
	start(t, archiver, replicas[0])
	archiver.await(t, "archive", "verify", "--from="+dataVolume+"/archive")
}

func TestTheInstallEndsTheFoundingOnceTheClusterServes(t *testing.T) {
	_, given := secrets(t)
	n, values := newNetwork(t), withTLS+",replicas=3,tls.clientCertAuth=true"
	all := render(t, values)
	replicas := podsOf(t, all, "steadyhand-replica", given)
	pod := find(t, all, "Job", "steadyhand-founding").Spec.Template.Spec
	job := pod.container(t, "founding", "", pod.volumes(t, given))
	n.add(t, append(replicas, job)...)

	ended := startHook(t, job)
	start(t, replicas[0], replicas[1])
	expectWaiting(t, replicas[:2]...)
	if len(ended) > 0 {
		t.Fatalf("the hook ended before the founding: %s", read(t, job.logFile()))
	}
	start(t, replicas[2])
	must(t, <-ended)

	t.Log("Every volume is lost, and each new container reads the ConfigMap.")
	for _, c := range replicas {
		must(t, c.stop(t, "TERM"))
		c.empty(t, dataVolume)
		c.empty(t, runtimeVolume)
		for _, v := range find(t, all, "StatefulSet", "steadyhand-replica").Spec.Template.Spec.Containers[0].Env {
			if ref := v.From["configMapKeyRef"]; ref != nil {
				c.env = append(c.env, v.Name+"="+find(t, all, "ConfigMap", ref["name"]).Data[ref["key"]])
			}
		}
		n.configure(t, c)
	}
	start(t, replicas...)
	expectWaiting(t, replicas...)
}

func TestTheChartsStandbyTakesAVoteInItsZone(t *testing.T) {
	_, given := secrets(t)
	n, all := newNetwork(t), render(t, withTLS+",replicas=3,standbys=1,tls.clientCertAuth=true,tls.relayCommonName=steadyhand")
	replicas, relays := podsOf(t, all, "steadyhand-replica", given), podsOf(t, all, "steadyhand-relay", given)
	pod := find(t, all, "Job", "steadyhand-add-3-1").Spec.Template.Spec
	job := pod.container(t, "adding", "", pod.volumes(t, given))
	n.add(t, slices.Concat(replicas, relays, []*container{job})...)
	start(t, slices.Concat(replicas, relays)...)
	awaitReady(t, replicas[:3]...)
	expectWaiting(t, replicas[3])
	start(t, job)
	adding := job.running
	job.running = nil // It ends by itself.
	must(t, adding.Wait())
	awaitReady(t, replicas[3])

	statusHas := func(pattern string) {
		t.Helper()
		eventually(t, pattern, func() error {
			if out, _ := exec.Command("runc", "exec", replicas[1].id(), "steadyhand", "status").CombinedOutput(); !regexp.MustCompile(pattern).Match(out) {
				return errors.New(string(out))
			}
			return nil
		})
	}
	statusHas(`(?s)standby [^\n]* zone-0\n.*steadyhand-relay-1 [^\n]* zone-1\n`)
	replicas[1].await(t, "member", "swaps", "--delay=1s")
	must(t, replicas[0].stop(t, "TERM"))
	statusHas("steadyhand-replica-3 took the vote of steadyhand-replica-0")

	t.Log("The new voter loses its volume, and rejoins with the same flags.")
	start(t, replicas[0])
	must(t, replicas[3].stop(t, "TERM"))
	replicas[3].empty(t, dataVolume)
	replicas[3].empty(t, runtimeVolume)
	start(t, replicas[3])
	awaitReady(t, replicas...)
}

func TestAnUpgradeFoundsNothing(t *testing.T) {
	replicas := podsOf(t, render(t, "replicas=3", "--is-upgrade"), "steadyhand-replica", nil)
	newNetwork(t).add(t, replicas...)
	start(t, replicas...)
	expectWaiting(t, replicas...)
}

func TestAFoundedClusterOutlivesALostVolumeAndThenALostMember(t *testing.T) {
	ca, given := secrets(t)
	n := newNetwork(t)
	replicas, _ := install(t, n, withTLS+",replicas=3", given)
	start(t, replicas...)
	awaitReady(t, replicas...)
	client := connect(t, ca.Trusting(), urls("https", replicas[0])...)
	must(t, put(t, client, "a"))
	replicas[0].awaitHealth(t)

	lost := replicas[0]
	must(t, lost.stop(t, "TERM"))
	lost.empty(t, dataVolume)
	lost.empty(t, runtimeVolume)
	lost.args = append(lost.args, "--initial-cluster-state=existing")
	n.configure(t, lost)
	start(t, lost)
	awaitReady(t, lost)
	expectKeys(t, client, 1)
	lost.awaitHealth(t)

	t.Log("Every pod is replaced, and one never returns.")
	for _, c := range replicas {
		must(t, c.stop(t, "TERM"))
		c.empty(t, runtimeVolume)
	}
	start(t, replicas[:2]...)
	awaitAlive(t, replicas[:2]...)
	replicas[1].await(t, "accept-risk", "--yes")
	awaitReady(t, replicas[:2]...)
	expectKeys(t, client, 1)
}

func TestAClusterOfOneKeepsItsDataWhenItsPodIsReplaced(t *testing.T) {
	replicas, relays := install(t, newNetwork(t), "replicas=1", nil)
	all, sole := slices.Concat(replicas, relays), replicas[0]
	start(t, all...)
	awaitReady(t, all...)
	client := connect(t, nil, urls("http", relays...)...)
	must(t, put(t, client, "a"))
	must(t, sole.stop(t, "TERM"))
	sole.empty(t, runtimeVolume)
	start(t, sole)
	expectKeys(t, client, 1)
	sole.awaitHealth(t)
}

func TestTheChartWithTLSAndAHostPath(t *testing.T) {
	ca, given := secrets(t)
	given["/run/steadyhand"] = memoryVolume(t, "uid=65532,gid=65532,mode=0700")
	replicas, relays := install(t, newNetwork(t), withTLS+",replicas=3,runtimeHostPath=/run/steadyhand", given)
	all := slices.Concat(replicas, relays)
	start(t, all...)
	awaitReady(t, all...)
	replicas[0].awaitHealth(t)
	client := connect(t, ca.Trusting(), urls("https", relays...)...)
	must(t, put(t, client, "a"))
	restartMajority(t, replicas)
	expectKeys(t, client, 1)
}

func TestCertificatesNameUsersThroughTheChartsRelaysAndTheAPIServers(t *testing.T) {
	ca, given := secrets(t)
	n := newNetwork(t)
	replicas, relays := install(t, n, withTLS+",replicas=3,tls.clientCertAuth=true,tls.relayCommonName=steadyhand", given)

	given["/etc/steadyhand/relay"] = secret(t, ca, "127.0.0.1")
	text := string(read(t, "../../packaging/apiserver-relay.yaml"))
	text = strings.ReplaceAll(text, "STEADYHAND_ENDPOINTS", strings.Join(urls("https", replicas...), ","))
	pod := parse(t, text)[0].Spec.Pod
	beside := pod.container(t, "beside", "", pod.volumes(t, given))
	n.add(t, beside)

	all := slices.Concat(replicas, relays, []*container{beside})
	start(t, all...)
	awaitReady(t, all...)
	replicas[0].awaitHealth(t)

	as := func(user, endpoint string) *clientv3.Client {
		certificate, err := ca.Issue(user)
		must(t, err)
		return connect(t, ca.Trusting(certificate), endpoint)
	}
	enableAuth(t, as("root", urls("https", replicas...)[0]))
	for i, endpoint := range append(urls("https", relays...), "https://127.0.0.1:23790") {
		root := as("root", endpoint)
		must(t, put(t, root, endpoint))
		expectKeys(t, root, i+1)
		if _, err := as("stranger", endpoint).Get(soon(t), endpoint); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("a stranger's read at %s gave %v", endpoint, err)
		}
	}
}

func enableAuth(t *testing.T, client *clientv3.Client) {
	_, err := client.UserAddWithOptions(soon(t), "root", "", &clientv3.UserAddOptions{NoPassword: true})
	must(t, err)
	_, err = client.UserGrantRole(soon(t), "root", "root")
	must(t, err)
	_, err = client.AuthEnable(soon(t))
	must(t, err)
}

// secrets returns the clients' authority and the two Secrets, for the names that docs/deploy.md lists.
func secrets(t *testing.T) (*pki.Authority, folders) {
	clients, err := pki.New(t.TempDir())
	must(t, err)
	peers, err := pki.New(t.TempDir())
	must(t, err)
	return clients, folders{
		"clients": secret(t, clients, "*.steadyhand-replica.team.svc", "*.steadyhand-relay.team.svc", "steadyhand.team.svc"),
		"peers":   secret(t, peers, "*.steadyhand-replica.team.svc"),
	}
}

func secret(t *testing.T, ca *pki.Authority, hosts ...string) string {
	certificate, err := ca.Issue("steadyhand", hosts...)
	must(t, err)
	dir := diskVolume(t, 0, 0, 0o755)
	for name, file := range map[string]string{"ca.crt": ca.File, "tls.crt": certificate.CertFile, "tls.key": certificate.KeyFile} {
		run(t, "install", "--mode=644", file, filepath.Join(dir, name))
	}
	return dir
}

// restartMajority kills every replica, and starts just over half. They can serve only if they have kept their records.
func restartMajority(t *testing.T, replicas []*container) {
	for _, c := range replicas {
		_ = c.stop(t, "KILL") // which is how it ends
	}
	start(t, replicas[:len(replicas)/2+1]...)
}

func urls(scheme string, containers ...*container) []string {
	var all []string
	for _, c := range containers {
		all = append(all, scheme+"://"+c.host+":2379")
	}
	return all
}

func connect(t *testing.T, config *tls.Config, endpoints ...string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: config, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func soon(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func put(t *testing.T, client *clientv3.Client, key string) error {
	_, err := client.Put(soon(t), key, "")
	return err
}

// expectKeys waits for one answer, which must be right.
func expectKeys(t *testing.T, client *clientv3.Client, want int) {
	t.Helper()
	var got *clientv3.GetResponse
	eventually(t, "a read", func() (err error) {
		got, err = client.Get(soon(t), "", clientv3.WithPrefix())
		return err
	})
	if len(got.Kvs) != want {
		t.Fatalf("the keys are %v, want %d", got.Kvs, want)
	}
}
