// Package cpuquota follows this process's CPU quota, and how much of the processors it uses.
package cpuquota

import (
	"context"
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/health"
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
	root := os.DirFS("/")
	lastAt, lastUsed := time.Now(), cpuTime()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		now, used := time.Now(), cpuTime()
		w.latest.Store(&health.Processor{
			Limit: quota(root), Used: float64(used-lastUsed) / float64(now.Sub(lastAt)), Cores: float64(runtime.NumCPU()),
		})
		lastAt, lastUsed = now, used
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// quota returns the tightest limit, in cores, of the process's cgroup and of those above it, or
// zero if there is none. In a container the mount begins part of the way down that path, so
// folders that do not exist are passed over.
func quota(root fs.FS) (cores float64) {
	membership, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(membership)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 {
			continue
		}
		controllers := fields[1] // empty in version 2
		files := []string{"cpu.max"}
		if slices.Contains(strings.Split(controllers, ","), "cpu") {
			files = []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if controllers != "" {
			continue
		}
		for group := path.Clean("/" + fields[2]); ; group = path.Dir(group) {
			limit := readLimit(root, path.Join("sys/fs/cgroup", controllers, group), files)
			if limit > 0 && (cores == 0 || limit < cores) {
				cores = limit
			}
			if group == "/" {
				break
			}
		}
	}
	return cores
}

// readLimit divides the first number in the files by the second. Without a limit the first is -1 or "max".
func readLimit(root fs.FS, folder string, files []string) float64 {
	var words []string
	for _, name := range files {
		text, _ := fs.ReadFile(root, path.Join(folder, name))
		words = append(words, strings.Fields(string(text))...)
	}
	if len(words) != 2 {
		return 0
	}
	allowed, _ := strconv.ParseFloat(words[0], 64)
	period, _ := strconv.ParseFloat(words[1], 64)
	if allowed <= 0 || period <= 0 {
		return 0
	}
	return allowed / period
}
