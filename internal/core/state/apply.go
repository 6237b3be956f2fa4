package state

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/limits/pace"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// An Apply asks for the next committed entry to be applied.
type Apply struct {
	Index, Term uint64
	Entry       *wire.Entry // nil if it holds nothing
	Bytes       int
	Decoder     wire.Decoder // owns the commands of Entry
	// Awaited are the commands whose whole result a client is waiting for here. See store.AnswerOnly.
	Awaited []*api.Command

	Outcomes  []Outcome // in order; they are appended
	After     Summary
	Hash      uint64   // of the state
	BadTokens []uint32 // as in store.BadTokens
	Written   int64    // by how much store.Written grew
	Took      time.Duration
}

// An Outcome is that of all a batch's renewals, if Renewed is not nil, and otherwise of one of its commands.
type Outcome struct {
	Batch   *wire.Batch
	Renewed []store.Renewed

	Command int
	Result  store.Result
	Auth    *auth.State // just after the command
	Written int         // by how much the command made store.Written grow
}

// An applier gives entries to the store, a few in each step.
type applier struct {
	store     *store.Store
	outbox    *outbox
	spending  *pace.Queue[struct{}]
	stepBytes int
	stopwatch func() time.Duration

	queue        []*Apply // the first is the one being applied
	sparedMillis int64    // the store.ExpiryLag of the last tick
	// recent has the revisions of the latest entries, by their indexes modulo its length. That only has to cover
	// the entries that are applied while a Barrier goes to the consensus loop and back.
	recent [256]struct {
		index    uint64
		revision int64
	}
}

// revisionAt returns the store's revision just after an applied entry, or the present one if that is forgotten.
func (a *applier) revisionAt(index uint64) int64 {
	if e := a.recent[index%uint64(len(a.recent))]; e.index == index && e.revision > 0 {
		return e.revision
	}
	return a.store.Revision()
}

func (a *applier) canApply() bool { return len(a.queue) > 0 && !a.outbox.full() }

// step returns how many calls it has applied.
func (a *applier) step(now time.Duration) (calls int) {
	var bytes int
	var excess int64
	clock := a.store.Clock()
	for a.canApply() && bytes < a.stepBytes && excess < costAStep {
		leases := a.store.Leases()
		e := a.applyNext()
		bytes += e.Bytes
		excess += a.account(e, now)
		for _, b := range e.Entry.GetBatches() {
			calls += b.Calls()
		}
		endedMany := leases-a.store.Leases() > lease.ExpiriesPerTick/16
		wroteSlice := a.store.Deleting() && a.store.Clock() != clock
		if endedMany || wroteSlice {
			break // each tick may do as much, and a backlog can hold hundreds
		}
	}
	return calls
}

func (a *applier) applyNext() *Apply {
	e := a.queue[0]
	began := a.stopwatch()
	written := a.store.Written()
	before := written
	a.store.Apply(e.Index, e.Term, e.Entry, func(b *wire.Batch, i int, result store.Result) {
		e.Outcomes = append(e.Outcomes, Outcome{Batch: b, Command: i, Result: result, Auth: a.store.Auth(), Written: int(a.store.Written() - before)})
		before = a.store.Written()
	})
	if tick := e.Entry.GetTick(); tick != nil {
		a.sparedMillis = store.ExpiryLag(tick)
	}
	e.Hash, e.BadTokens = a.store.Hash(), a.store.BadTokens()
	e.Written = a.store.Written() - written
	e.After = summarize(a.store, a.sparedMillis)
	slot := &a.recent[e.Index%uint64(len(a.recent))]
	slot.index, slot.revision = e.Index, e.After.Revision
	e.Took = a.stopwatch() - began

	a.queue[0] = nil
	a.queue = a.queue[1:]
	a.outbox.next.Applied = append(a.outbox.next.Applied, e)
	return e
}

// account counts an entry's responses, and returns its excess cost.
func (a *applier) account(e *Apply, now time.Duration) (excess int64) {
	for i := range e.Outcomes {
		result := &e.Outcomes[i].Result
		a.outbox.charge(result.Body)
		if result.Excess > 0 {
			excess += result.Excess
			a.spending.Spent(pace.Turn{}, result.Excess, now)
		}
	}
	return excess
}

// awaited is asked only about a result that is too large to cache.
func (a *applier) awaited(c *api.Command) bool {
	return len(a.queue) > 0 && slices.Contains(a.queue[0].Awaited, c)
}

func (a *applier) noteRenewals(b *wire.Batch, sets []store.Renewed) {
	if len(a.queue) > 0 { // or else the store has outlived the loop
		e := a.queue[0]
		e.Outcomes = append(e.Outcomes, Outcome{Batch: b, Renewed: sets})
	}
}
