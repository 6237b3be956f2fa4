// Package cpuquota follows this process's CPU quota, and how much of the processors it uses.
package cpuquota

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/health"
	"github.com/quarrystone/steadyhand/internal/node/cgroup"
)

// A Watcher samples in the background, since reading a file may block. The zero value is ready for use.
type Watcher struct {
	latest atomic.Pointer[health.Processor]
}

// Latest returns the last sample, or zero before the first. It never blocks.
func (w *Watcher) Latest() health.Processor {
	if p := w.latest.Load(); p != nil {
		return *p
	}
	return health.Processor{}
}

// Run samples until ctx ends. A quota can be changed, and a process moved, at any time.
func (w *Watcher) Run(ctx context.Context) {
	ticker := time.NewTicker(2 * health.QuotaPeriod)
	defer ticker.Stop()
	mounts := cgroup.Mounted(os.DirFS("/"))
	lastAt, lastUsed := time.Now(), cpuTime()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, used := time.Now(), cpuTime()
		group, _ := mounts.Find("cpu") // A quota that cannot be seen counts as none.
		w.latest.Store(&health.Processor{
			Limit: group.Cores(), Used: float64(used-lastUsed) / float64(now.Sub(lastAt)), Cores: float64(runtime.NumCPU()),
		})
		lastAt, lastUsed = now, used
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
