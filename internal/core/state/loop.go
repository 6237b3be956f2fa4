// Package state owns a replica's store and its watches. The consensus side reads figures only from
// a Summary, which it takes anew after each call that changes the store.
package state

import (
	"cmp"
	"math"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/watch"
)

const (
	// Records that one step may scan for lagging watchers, and free from trimmed history.
	watchBudget = 1024
	TidyBudget  = 512
	// siftBudget is the same for leases that are filed again.
	siftBudget = 1024
	// sweepBudget is how many records one step may look at, and remove, when a copy ends.
	sweepBudget = 4096
)

// Config is what a Loop needs beside its store.
type Config struct {
	Memory               store.MemoryLimits
	ResponseBytes        int // zero for no limit
	LargestResponseBytes int
	Watches              watch.Limits  // zero for the defaults
	WatchProgressEvery   time.Duration // zero for the default

	Header  func() (clusterID, memberID, term uint64)
	CatchUp func(share.Holder, func(current bool))
	Awaits  func(*api.Command) bool
	Renewed func(*wire.Batch, []store.Renewed)
}

// A Loop is the only user of a store.
type Loop struct {
	store   *store.Store
	watches *watch.Hub
}

// New takes over a store.
func New(cfg Config, st *store.Store) *Loop {
	st.LimitMemory(cfg.Memory)
	st.LimitResponses(cmp.Or(cfg.ResponseBytes, math.MaxInt32))
	st.AllowOversized(cfg.LargestResponseBytes)
	st.AnswerOnly(cfg.Awaits)
	st.ReportRenewals(cfg.Renewed)
	l := &Loop{store: st, watches: watch.NewHub(st, cfg.Header)}
	l.watches.Limit(cmp.Or(cfg.Watches, watch.DefaultLimits()))
	l.watches.CatchUp = cfg.CatchUp
	if cfg.WatchProgressEvery > 0 {
		l.watches.ProgressEvery = cfg.WatchProgressEvery
	}
	return l
}

// Apply runs an entry, and reports each command's result.
func (l *Loop) Apply(index, term uint64, e *wire.Entry, done func(*wire.Batch, int, store.Result)) {
	l.store.Apply(index, term, e, done)
}

// Growth returns how much all writes so far have added to an export, and to memory.
func (l *Loop) Growth() (written, added int64) { return l.store.Written(), l.store.Added() }

// Deleting reports whether a range's deletion is being written out.
func (l *Loop) Deleting() bool { return l.store.Deleting() }

// Upkeep does a slice of the work that follows some commands, and reports whether there is more.
func (l *Loop) Upkeep(commands int, addedBefore int64, now time.Duration) (more bool) {
	unsifted := l.store.SiftLeases(siftBudget + commands)
	// Watchers see each change before its record can be freed.
	watchesLag := l.watches.Pump(now, watchBudget)
	untidy := l.store.TidyAfter(l.store.Added()-addedBefore, TidyBudget+2*commands)
	return unsifted || watchesLag || untidy
}

// Read begins a read.
func (l *Loop) Read(c *api.Command, allowance int64) *store.Reading {
	return l.store.Read(c.Op, c.Body).As(c.Credential).Within(allowance)
}

// ExpectClock is told how far a leader had counted when it confirmed a read.
func (l *Loop) ExpectClock(millis int64) { l.store.ExpectClock(millis) }

// ResultOf returns the cached result of a write, if it has run.
func (l *Loop) ResultOf(c *api.Command) (store.Result, bool) {
	if service.IsRenewal(c) {
		return l.store.ResultOfRenewal(c)
	}
	return l.store.ResultOf(c)
}

// AuthAfter returns the users as they will be after some more entries.
func (l *Loop) AuthAfter(entries []*wire.Entry, terms []uint64) *auth.State {
	return l.store.AuthAfter(entries, terms)
}

// Behind reports whether a lease ran out long ago.
func (l *Loop) Behind() bool { return l.store.Behind() }

// OverdueAfter reports whether a tick that spares leases for so many milliseconds would have work.
func (l *Loop) OverdueAfter(spared int64) bool { return l.store.OverdueAfter(spared) }

// LeasesDue counts those that ran out at least so many milliseconds ago.
func (l *Loop) LeasesDue(ago int64) int { return l.store.LeasesDue(ago) }

// Hash is a digest of the replicated state.
func (l *Loop) Hash() uint64 { return l.store.Hash() }

// Queues measures what the store keeps under a limit.
func (l *Loop) Queues() []service.Queue { return l.store.Queues() }

// Export returns the chunk that follows a cursor.
func (l *Loop) Export(from store.Cursor, buffer []byte) (store.Chunk, error) {
	return l.store.Export(from, buffer)
}

// Inspect lets a backup read the store.
func (l *Loop) Inspect(read func(*store.Store)) { read(l.store) }

// Reset empties the store.
func (l *Loop) Reset() { l.store.Reset() }

// Rewind returns the cursor from which a copy brings the whole state.
func (l *Loop) Rewind() store.Cursor { return l.store.Rewind() }

// Receive imports a chunk.
func (l *Loop) Receive(data []byte) (next store.Cursor, final bool, err error) {
	return l.store.Receive(data)
}

// FinishImport does a slice of the work that follows the final chunk.
func (l *Loop) FinishImport() (done bool, err error) { return l.store.FinishImport(sweepBudget) }

// Watches returns the hub.
func (l *Loop) Watches() *watch.Hub { return l.watches }
