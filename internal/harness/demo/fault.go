package demo

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const (
	slowSync            = 300 * time.Millisecond
	slowLink            = 50 * time.Millisecond
	runsFor, stoppedFor = 5 * time.Millisecond, 95 * time.Millisecond
)

// A fault is what a button does.
type fault string

const (
	heal        fault = "heal"
	slowDisk    fault = "disk"
	slowCPU     fault = "cpu"
	slowNetwork fault = "network"
	kill        fault = "kill"
)

// notes are the timeline's lines, given a replica's name.
var notes = map[fault]string{
	heal:        "You healed %s.",
	slowDisk:    "You slowed %s's disk: every sync takes 300 ms more.",
	slowCPU:     "You starved %s: it runs for 5 ms in every 100.",
	slowNetwork: "You slowed %s's network: what its peers send arrives 50 ms late.",
	kill:        "You killed %s.",
}

// A victim is a replica that has one fault at most.
type victim struct {
	cluster *local.Cluster
	index   int
	link    *link

	mu      sync.Mutex
	fault   fault // empty if there is none
	lift    func() error
	retired bool
}

func (v *victim) current() fault {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.fault
}

// inflict replaces the fault.
func (v *victim) inflict(f fault) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.retired {
		return errors.New("the demo is stopping")
	}
	if v.fault != "" {
		if err := v.lift(); err != nil {
			return err
		}
		v.fault = ""
	}
	switch f {
	case heal:
		return nil
	case slowDisk:
		marker := slowMarker(v.cluster.DataDir(v.index))
		if err := os.WriteFile(marker, nil, 0o600); err != nil {
			return err
		}
		v.lift = func() error { return os.Remove(marker) }
	case slowCPU:
		v.lift = v.starve()
	case slowNetwork:
		v.link.delay.Store(int64(slowLink))
		v.lift = func() error { v.link.delay.Store(0); return nil }
	case kill:
		v.cluster.Kill(v.index)
		v.lift = func() error { return v.cluster.Restart(v.index) }
	}
	v.fault = f
	return nil
}

func (v *victim) starve() (lift func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var starving sync.WaitGroup
	starving.Go(func() {
		for ctx.Err() == nil && v.cluster.Pause(v.index) == nil {
			time.Sleep(stoppedFor)
			_ = v.cluster.Resume(v.index) // it fails only if the process is gone
			time.Sleep(runsFor)
		}
	})
	return func() error { cancel(); starving.Wait(); return nil }
}

// retire makes sure that nothing more is done to the replica.
func (v *victim) retire() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.retired = true; v.fault == slowCPU {
		_ = v.lift()
	}
}

// slowMarker names the file whose presence makes a data folder slow.
func slowMarker(dataDir string) string { return dataDir + ".slow" }

// RunReplica is node.Run, on a disk that the demo can slow.
func RunReplica(ctx context.Context, cfg node.Config) error {
	cfg.WrapFolder = func(folder vfs.FS) vfs.FS { return slowFolder{folder, slowMarker(cfg.DataDir)} }
	return node.Run(ctx, cfg)
}

type slowFolder struct {
	vfs.FS
	marker string
}

func (f slowFolder) Create(name string) (vfs.File, error) { return f.wrap(f.FS.Create(name)) }
func (f slowFolder) Open(name string) (vfs.File, error)   { return f.wrap(f.FS.Open(name)) }

func (f slowFolder) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{file, f.marker}, nil
}

type slowFile struct {
	vfs.File
	marker string
}

func (f slowFile) Sync() error {
	if _, err := os.Stat(f.marker); err == nil {
		time.Sleep(slowSync)
	}
	return f.File.Sync()
}
