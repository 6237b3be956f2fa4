//go:build packaging

package packaging

import (
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// A project is a Compose file, as Compose has validated and expanded it.
type project struct {
	Services map[string]struct {
		Command     []string
		Environment map[string]string
		MemoryBytes uint64 `json:"mem_limit,string"`
		Volumes     []struct{ Source, Target string }
	}
	Volumes map[string]struct {
		Options struct{ Type, O string } `json:"driver_opts"`
	}
}

func (p project) containers(t *testing.T, img image) (replicas []*container, relay, archiver *container) {
	volumes := map[string]string{}
	for name, service := range p.Services {
		c := &container{name: name, host: name, args: service.Command, memoryBytes: service.MemoryBytes}
		for variable, value := range service.Environment {
			c.env = append(c.env, variable+"="+value)
		}
		for _, v := range service.Volumes {
			if volumes[v.Source] == "" {
				volumes[v.Source] = p.volume(t, v.Source, filepath.Join(img.rootfs, v.Target))
			}
			c.mounts = append(c.mounts, mount{source: volumes[v.Source], target: v.Target})
		}
		switch name {
		case "relay":
			relay = c
		case "archiver":
			archiver = c
		default:
			replicas = append(replicas, c)
		}
	}
	return replicas, relay, archiver
}

// volume does as Docker does: one on disk takes the owner and mode of the image's folder that it covers.
func (p project) volume(t *testing.T, name, covered string) string {
	if options := p.Volumes[name].Options; options.Type == "tmpfs" {
		return memoryVolume(t, options.O)
	}
	var stat syscall.Stat_t
	must(t, syscall.Stat(covered, &stat))
	return diskVolume(t, int(stat.Uid), int(stat.Gid), os.FileMode(stat.Mode).Perm())
}

func TestTheComposeFilesClusterServesAndRestarts(t *testing.T) {
	t.Setenv("STEADYHAND_IMAGE", "steadyhand:check")
	expanded := run(t, "docker-compose", "--file", "../../packaging/compose.yaml", "config", "--format", "json")
	var p project
	must(t, json.Unmarshal([]byte(expanded), &p))
	n := newNetwork(t)
	replicas, relay, archiver := p.containers(t, n.image)
	all := append([]*container{relay, archiver}, replicas...)
	n.add(t, all...)
	start(t, all...)

	client := connect(t, nil, urls("http", relay)...)
	expectKeys(t, client, 0)
	replicas[0].awaitHealth(t)
	must(t, put(t, client, "a"))
	archiver.await(t, "archive", "verify", "--from=/var/lib/steadyhand/archive")
	restartMajority(t, replicas)
	expectKeys(t, client, 1)
}
