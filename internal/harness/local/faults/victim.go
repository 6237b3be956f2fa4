package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const (
	slowSync            = 300 * time.Millisecond
	slowLink            = 50 * time.Millisecond
	runsFor, stoppedFor = 5 * time.Millisecond, 95 * time.Millisecond
)

// A victim is a replica that has one fault at most.
type victim struct {
	cluster *local.Cluster
	index   int
	link    *link

	mu      sync.Mutex
	fault   Fault
	lift    func() error
	retired bool
}

func (v *victim) current() Fault {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.fault
}

// inflict replaces the fault.
func (v *victim) inflict(f Fault) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.retired {
		return errors.New("the cluster is stopping")
	}
	if v.fault != None {
		if err := v.lift(); err != nil {
			return err
		}
		v.fault = None
	}
	switch f {
	case None:
		return nil
	case SlowDisk:
		marker := slowMarker(v.cluster.DataDir(v.index))
		if err := os.WriteFile(marker, nil, 0o600); err != nil {
			return err
		}
		v.lift = func() error { return os.Remove(marker) }
	case SlowCPU:
		v.lift = v.starve()
	case SlowNetwork:
		v.link.delay.Store(int64(slowLink))
		v.lift = func() error { v.link.delay.Store(0); return nil }
	case Frozen:
		if err := v.cluster.Pause(v.index); err != nil {
			return err
		}
		v.lift = func() error { return v.cluster.Resume(v.index) }
	case Killed:
		v.cluster.Kill(v.index)
		v.lift = func() error { return v.cluster.Restart(v.index) }
	default:
		return fmt.Errorf("%q is not a fault", f)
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
	if v.retired = true; v.fault == SlowCPU {
		_ = v.lift()
	}
}

// slowMarker names the file whose presence makes a data folder slow.
func slowMarker(dataDir string) string { return dataDir + ".slow" }

// WrapFolder returns what a replica needs as its node.Config.WrapFolder, for SlowDisk to have any effect.
func WrapFolder(dataDir string) func(vfs.FS) vfs.FS {
	return func(folder vfs.FS) vfs.FS { return slowFolder{folder, slowMarker(dataDir)} }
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
