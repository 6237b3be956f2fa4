package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// This file holds the assertions. They change nothing, and run in servers too: see package invariant.

// assertStepped checks what is true at the end of every Step.
func (r *Replica) assertStepped() {
	last, onDisk := r.memLog.Last(), r.walQueue.State()
	invariant.Ordered("tail's base <= applied <= commit <= last index",
		r.memLog.Base().Index, r.applied(), r.raft.Commit(), last.Index)
	invariant.Ordered("last entry's term <= term", last.Term, r.raft.Term())
	r.raft.AssertInvariants(onDisk)

	if index, term := r.summary.Index, r.summary.Term; !r.fetcher.importing() {
		logged, _ := r.memLog.Term(index)
		invariant.Holds("the store's last entry is in the log", logged == term)
	}
	if r.raft.Leads() {
		invariant.Holds("a leader is a voter", r.group.Votes())
		invariant.Holds("a leader's log ends in its own term", last.Term == r.raft.Term())
	}
	invariant.Holds("only a confirmed replica with a whole store serves",
		!r.gate.Serving() || r.rejoin.Current() && r.summary.Whole)
	invariant.Holds("a confirmed replica's disk is marked whole", !r.rejoin.Confirmed() || onDisk.NoKnownLoss)
	invariant.ExpectOrdered("0 <= bytes of unanswered calls", 0, r.frontend.HeldBytes())
	r.walQueue.AssertInvariants()
}

// assertLoggable checks a record, and the state that goes with it, against all that were logged before.
func assertLoggable(before wal.State, record wal.Record, state wal.State) {
	invariant.Ordered("the term never falls", before.Term, state.Term)
	invariant.Ordered("the commit index never falls", before.Commit, state.Commit)
	invariant.Holds("a term has one vote",
		state.Term > before.Term || before.Vote == raft.None || state.Vote == before.Vote)
	if len(record.Entries) > 0 {
		invariant.Ordered("no committed entry is replaced", before.Commit+1, record.Entries[0].GetIndex())
	}
}
