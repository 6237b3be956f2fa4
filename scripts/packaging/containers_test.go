//go:build packaging

package packaging

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
)

// A container is what a manifest asks for.
type container struct {
	name        string
	host        string // its name on the network, or empty if it shares the tests' own addresses
	args, env   []string
	groups      []int
	memoryBytes uint64
	mounts      []mount
	probes      probes

	bundle  string
	running *exec.Cmd
}

type mount struct {
	source, target string
	readOnly       bool
}

// A network joins containers and the tests by a bridge, with one hosts file in place of name servers.
// Only one may exist at a time.
type network struct {
	image image
	hosts *os.File
	size  int
}

func newNetwork(t *testing.T) *network {
	run(t, "ip", "link", "set", "lo", "up")
	run(t, "ip", "link", "add", "pods", "up", "address", "02:00:00:00:00:01", "type", "bridge")
	t.Cleanup(func() { run(t, "ip", "link", "delete", "pods") })
	run(t, "ip", "address", "add", "192.0.2.254/24", "dev", "pods")

	hosts, err := os.Create(filepath.Join(t.TempDir(), "hosts"))
	must(t, err)
	must(t, hosts.Chmod(0o644))
	must(t, syscall.Mount(hosts.Name(), "/etc/hosts", "", syscall.MS_BIND, ""))
	t.Cleanup(func() {
		must(t, hosts.Close())
		must(t, syscall.Unmount("/etc/hosts", 0))
	})
	return &network{image: unpack(t, runtime.GOARCH), hosts: hosts}
}

// add prepares containers to be started.
func (n *network) add(t *testing.T, containers ...*container) {
	for _, c := range containers {
		if c.host != "" {
			n.connect(t, c)
		}
		c.bundle = t.TempDir()
		n.configure(t, c)
		t.Cleanup(func() {
			if t.Failed() {
				log, _ := os.ReadFile(c.logFile()) // It may never have started.
				t.Logf("%s:\n%s", c.name, log)
			}
			if c.running != nil {
				_ = c.stop(t, "KILL") // which is how it ends
			}
		})
	}
}

// configure applies a container's fields to its next start.
func (n *network) configure(t *testing.T, c *container) {
	must(t, os.WriteFile(filepath.Join(c.bundle, "config.json"), c.spec(t, n.image), 0o600))
}

func (n *network) connect(t *testing.T, c *container) {
	n.size++
	link, address := fmt.Sprint("pod", n.size), fmt.Sprint("192.0.2.", n.size)
	run(t, "ip", "netns", "add", c.name)
	run(t, "ip", "link", "add", link, "up", "master", "pods", "type", "veth", "peer", "eth0", "netns", c.name)
	t.Cleanup(func() {
		run(t, "ip", "link", "delete", link)
		run(t, "ip", "netns", "delete", c.name)
	})
	run(t, "ip", "-n", c.name, "address", "add", address+"/24", "dev", "eth0")
	run(t, "ip", "-n", c.name, "link", "set", "eth0", "up")
	run(t, "ip", "-n", c.name, "link", "set", "lo", "up")
	_, err := fmt.Fprintln(n.hosts, address, c.host)
	must(t, err)
}

// spec adds to the image's own user, entry point and environment. The root is read-only, and no capability is left.
func (c *container) spec(t *testing.T, img image) []byte {
	type object = map[string]any
	var spec object
	must(t, json.Unmarshal(img.spec, &spec))
	spec["root"] = object{"path": img.rootfs, "readonly": true}
	spec["process"] = object{
		"user":            object{"uid": img.Process.User.UID, "gid": img.Process.User.GID, "additionalGids": c.groups},
		"args":            slices.Concat(img.Process.Args, c.args),
		"env":             slices.Concat(img.Process.Env, c.env),
		"cwd":             img.Process.Cwd,
		"capabilities":    object{},
		"noNewPrivileges": true,
	}
	namespaces := []object{{"type": "pid"}, {"type": "mount"}, {"type": "ipc"}, {"type": "uts"}}
	if c.host != "" {
		namespaces = append(namespaces, object{"type": "network", "path": "/run/netns/" + c.name})
	}
	spec["linux"] = object{"namespaces": namespaces, "resources": object{"memory": object{"limit": c.memoryBytes}}}
	for _, m := range append([]mount{{"/etc/hosts", "/etc/hosts", true}}, c.mounts...) {
		options := []string{"bind"}
		if m.readOnly {
			options = append(options, "ro")
		}
		spec["mounts"] = append(spec["mounts"].([]any), object{"source": m.source, "destination": m.target, "options": options})
	}
	text, err := json.Marshal(spec)
	must(t, err)
	return text
}

// id also names the container's cgroup, which other runs on this machine can see.
func (c *container) id() string { return filepath.Base(filepath.Dir(c.bundle)) + "-" + c.name }

func (c *container) logFile() string { return filepath.Join(c.bundle, "log") }

func start(t *testing.T, containers ...*container) {
	for _, c := range containers {
		log, err := os.OpenFile(c.logFile(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		must(t, err)
		c.running = exec.Command("runc", "run", "--bundle", c.bundle, c.id())
		c.running.Stderr = log
		must(t, c.running.Start())
		must(t, log.Close())
	}
}

// stop signals a container, and returns how it ended.
func (c *container) stop(t *testing.T, signal string) error {
	run(t, "runc", "kill", c.id(), signal)
	err := c.running.Wait()
	c.running = nil
	return err
}

func (c *container) awaitHealth(t *testing.T) {
	t.Helper()
	c.await(t, "status")
}

// await runs the program in the container until it succeeds.
func (c *container) await(t *testing.T, args ...string) {
	t.Helper()
	command := append([]string{"exec", c.id(), "steadyhand"}, args...)
	eventually(t, args[0]+" in "+c.name, func() error {
		if out, err := exec.Command("runc", command...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
}

// empty removes all that is in one of a stopped container's volumes.
func (c *container) empty(t *testing.T, target string) {
	volume := c.mounts[slices.IndexFunc(c.mounts, func(m mount) bool { return m.target == target })].source
	entries, err := os.ReadDir(volume)
	must(t, err)
	if len(entries) == 0 {
		t.Fatalf("%s kept nothing in %s", c.name, target)
	}
	for _, entry := range entries {
		must(t, os.RemoveAll(filepath.Join(volume, entry.Name())))
	}
}

func diskVolume(t *testing.T, uid, gid int, mode os.FileMode) string {
	dir := t.TempDir()
	must(t, os.Chown(dir, uid, gid))
	must(t, os.Chmod(dir, mode))
	return dir
}

func memoryVolume(t *testing.T, options string) string {
	dir := t.TempDir()
	must(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, options))
	t.Cleanup(func() { must(t, syscall.Unmount(dir, 0)) })
	return dir
}
