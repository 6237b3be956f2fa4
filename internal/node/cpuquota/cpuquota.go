// Package cpuquota follows this process's CPU quota, and how much of the processors it uses.
package cpuquota

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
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
func (w *Watcher) Run(ctx context.Context, gate *idle.Gate) {
	const period = 2 * health.QuotaPeriod
	mounts := cgroup.Mounted(os.DirFS("/"))
	lastAt, lastUsed := time.Now(), cpuTime()
	for gate.Sleep(ctx, period) {
		now, used := time.Now(), cpuTime()
		elapsed := max(now.Sub(lastAt), period) // A stir may come just after a round, and a moment says nothing.
		group, _ := mounts.Find("cpu")          // A quota that cannot be seen counts as none.
		w.latest.Store(&health.Processor{
			Limit: group.Cores(), Used: float64(used-lastUsed) / float64(elapsed), Cores: float64(runtime.NumCPU()),
		})
		lastAt, lastUsed = now, used
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
