//go:build linux

package cluster

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/lab/cgroup"
	"github.com/quarrystone/steadyhand/internal/harness/lab/network"
	"github.com/quarrystone/steadyhand/internal/harness/lab/supervise"
	"github.com/quarrystone/steadyhand/internal/harness/lab/volume"
)

const restartDelay = time.Second

type replica struct {
	cluster                               *Cluster
	name, addr, clientURL, peerURL, cores string

	volume  *volume.Volume
	host    *network.Host // nil on loopback
	group   *cgroup.Group // nil if there are none to be had
	memory  *cgroup.Group // nil unless the scenario limits it
	direct  *clientv3.Client
	joining []string // the flags that it was given when it was added
	crashes atomic.Int32
	pid     atomic.Int64 // of the latest process

	// Only for usage.
	sampledPID             int64
	sampledCPU, earlierCPU time.Duration

	// Guarded by cluster.mu.
	id        uint64 // 0 until it has answered
	member    bool   // not a spare, and not replaced
	standby   bool   // no fault picks it
	claimed   bool   // by a fault, which alone may then change the host, the volume and the group
	lastClaim int
	damages   int // the faults that destroyed synced data, and that it has not yet recovered from

	mu         sync.Mutex
	process    *supervise.Process // nil while it is meant to be down
	disk       supervise.Disk     // without the cluster's BaseSync
	syncFailed bool               // in this process's life, so it is right to exit
}

func (r *replica) argv() []string {
	var members []string
	for _, m := range r.cluster.replicas[:r.cluster.Scenario.Replicas] {
		members = append(members, m.name+"="+m.peerURL)
	}
	cluster := []string{"--initial-cluster", strings.Join(members, ",")}
	if r.joining != nil {
		cluster = r.joining
	}
	return slices.Concat(r.cluster.Server, []string{"--name", r.name, "--data-dir", r.volume.Data,
		"--listen-client-urls", r.clientURL, "--advertise-client-urls", r.clientURL,
		"--listen-peer-urls", r.peerURL, "--initial-advertise-peer-urls", r.peerURL}, cluster, r.cluster.keys.serverFlags())
}

// pinned returns a command that runs argv on the replica's cores, if it has its own.
func (r *replica) pinned(argv []string) []string {
	if r.cores == "" {
		return argv
	}
	return slices.Concat([]string{"taskset", "-c", r.cores}, argv)
}

// memoryDir stands for the memory of the replica's machine, which outlasts its process but not a power cut.
func (r *replica) memoryDir() string {
	return fmt.Sprintf("/dev/shm/steadyhand-lab-%.8x", sha256.Sum256([]byte(r.volume.Data)))
}

// initFolder lets one of few members found its cluster. A server that has no command serve is not Steadyhand, and needs nothing.
func (r *replica) initFolder() error {
	argv := r.argv()
	command := slices.Index(r.cluster.Server, "serve")
	if command < 0 {
		return nil
	}
	argv[command] = "init"
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("init: %w: %s", err, out)
	}
	return nil
}

func (r *replica) start() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.startLocked()
}

func (r *replica) startLocked() error {
	c := r.cluster
	if c.ctx.Err() != nil {
		return nil
	}
	helper := c.Helper
	if r.host != nil {
		helper = slices.Concat(r.host.Enter(), helper)
	}
	if r.memory != nil {
		helper = slices.Concat(r.memory.Enter(), helper)
	}
	helper = r.pinned(helper)
	if os.MkdirAll(r.memoryDir(), 0o700) == nil {
		helper = slices.Concat([]string{"env", "ETCD_RUNTIME_DIR=" + r.memoryDir()}, helper)
	}
	spec := supervise.Spec{Argv: r.argv(), TrapSyncs: c.trapSyncs, Disk: r.diskLocked()}
	if c.trapWrites {
		spec.TrapWrites = r.volume.Data
	}
	log, err := os.OpenFile(filepath.Join(c.Logs, r.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	p, err := supervise.Start(helper, spec, log)
	if err != nil {
		return err
	}
	r.process, r.syncFailed = p, r.disk.FailSyncs
	r.pid.Store(int64(p.Pid))
	c.running.Go(func() { r.restartAfter(p) })
	if r.group != nil {
		// A process that has already exited cannot be added, and restartAfter will say so.
		if err := r.group.Add(p.Pid); err != nil && p.Signal(syscall.Signal(0)) == nil {
			return err
		}
	}
	return nil
}

// restartAfter does what a site's supervisor would when p exits by itself.
func (r *replica) restartAfter(p *supervise.Process) {
	<-p.Exited()
	r.mu.Lock()
	killed, excused := r.process != p, r.syncFailed
	r.mu.Unlock()
	switch {
	case killed:
		return
	case excused:
		r.cluster.Note("%s exited after a failed sync", r.name)
	default:
		r.crashes.Add(1)
		r.cluster.Note("%s CRASHED", r.name)
	}
	time.Sleep(restartDelay)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.process == p {
		if err := r.startLocked(); err != nil {
			r.cluster.Note("%s could not be restarted: %v", r.name, err)
		}
	}
}

// kill returns when the process is gone. It stays down until start.
func (r *replica) kill() {
	r.mu.Lock()
	p := r.process
	r.process = nil
	r.mu.Unlock()
	if p != nil {
		_ = p.Kill() // it fails only if the process has exited already
		<-p.Exited()
	}
}

func (r *replica) signal(s syscall.Signal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.process != nil {
		_ = r.process.Signal(s) // it fails only if the process has exited
	}
}

func (r *replica) diskLocked() supervise.Disk {
	d := r.disk
	d.SyncDelay += r.cluster.BaseSync
	return d
}

func (r *replica) setDisk(d supervise.Disk) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.disk, r.syncFailed = d, r.syncFailed || d.FailSyncs
	if r.process != nil {
		r.process.SetDisk(r.diskLocked())
	}
}

// Usage is what a replica takes at one moment.
type Usage struct {
	MemoryMiB, DiskMiB int
	CPU                time.Duration // so far
	Checkpoints        int           // likewise, if the scenario has ServeWithin
}

// usage takes no lock, so that a slow restart or a disk being copied does not hold up the sampling.
// Only one goroutine may call it.
func (r *replica) usage() Usage {
	u := Usage{DiskMiB: int(r.volume.Used() >> 20)}
	if r.cluster.Scenario.ServeWithin > 0 {
		log, _ := os.ReadFile(filepath.Join(r.cluster.Logs, r.name+".log")) // a replica that has not started has none
		u.Checkpoints = bytes.Count(log, []byte("checkpoint written"))
	}
	if pid := r.pid.Load(); pid != r.sampledPID {
		r.sampledPID, r.earlierCPU, r.sampledCPU = pid, r.earlierCPU+r.sampledCPU, 0
	}
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", r.sampledPID))
	// The fields are counted from the one after the command's name, which may hold spaces.
	const user, system, resident, tick = 11, 12, 21, 10 * time.Millisecond
	if fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])); len(fields) > resident {
		number := func(i int) int { n, _ := strconv.Atoi(fields[i]); return n }
		u.MemoryMiB, r.sampledCPU = number(resident)*os.Getpagesize()>>20, time.Duration(number(user)+number(system))*tick
	}
	u.CPU = r.earlierCPU + r.sampledCPU
	return u
}
