package wholenode

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// A report gathers what happens in a run. It is safe for concurrent use.
//
// The story is the faults, the servers' logs and the failures, in order of virtual time. It is written as it
// happens, so that it survives a panic.
type report struct {
	began      time.Time
	story      io.Writer
	wantStacks atomic.Bool
	expiry     *expiryLags

	mu       sync.Mutex
	ops      []checker.Op
	failures int
	counts   map[string]int
}

// These begin the lines of the story that the parent process picks out.
const (
	noteMark    = "* "
	failureMark = "! "
	countMark   = "# "
)

func (r *report) now() time.Duration { return time.Since(r.began) }

func (r *report) tell(mark, text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.story, "%s%8.3f %s\n", mark, r.now().Seconds(), text)
}

func (r *report) notef(format string, args ...any) { r.tell(noteMark, fmt.Sprintf(format, args...)) }
func (r *report) logf(format string, args ...any)  { r.tell("  ", fmt.Sprintf(format, args...)) }

func (r *report) failf(format string, args ...any) {
	r.tell(failureMark, fmt.Sprintf(format, args...))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures++
}

func (r *report) failed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failures > 0
}

// count notes that the run has reached something, so that a set of seeds can be required to.
func (r *report) count(what string) { r.add(what, 1) }

func (r *report) add(what string, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[what] += n
}

func (r *report) record(o checker.Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ops = append(r.ops, o)
}

// judge has the checker read the history. It is called once the run is over. If that has failed, the story ends with that history.
func (r *report) judge() {
	verdict := checker.Check(checker.History{Ops: slices.Values(r.ops), ExpiryLag: r.expiry.allowed})
	for _, v := range verdict.Examples {
		fmt.Fprintf(r.story, "%schecker: %s: %s\n", failureMark, v.Promise, v.Detail)
	}
	r.failures += verdict.Violations
	r.add("acknowledged writes", verdict.Writes)
	r.add("unknown writes", verdict.UnknownWrites)
	r.add("watch events", verdict.WatchEvents)
	r.add("watches ended as compacted", verdict.WatchesEnded)
	r.add("expiries", verdict.Expiries)
	r.add("fenced writes", verdict.FencedWrites)
	for _, what := range slices.Sorted(maps.Keys(r.counts)) {
		fmt.Fprintf(r.story, "%s%d %s\n", countMark, r.counts[what], what)
	}
	if r.failed() {
		for _, o := range r.ops {
			fmt.Fprintf(r.story, "  history: %v %s\n", &o, o.Note)
		}
	}
}

// logger returns a server's log, which falls silent once the server is killed. It is also how a leader tells of its ticks' lag.
func (r *report) logger(name string, killed *atomic.Bool) *slog.Logger {
	read := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		if a.Key == "expiry_lag" && !killed.Load() {
			if err := r.expiry.ticked(a.Value.Duration(), r.now()); err != nil {
				r.failf("%s: %v", name, err)
			}
		}
		return a
	}
	return slog.New(slog.NewTextHandler(serverLog{r, name, killed}, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: read}))
}

type serverLog struct {
	report *report
	name   string
	killed *atomic.Bool
}

func (l serverLog) Write(line []byte) (int, error) {
	if !l.killed.Load() {
		l.report.logf("%s %s", l.name, bytes.TrimSpace(line))
	}
	return len(line), nil
}
