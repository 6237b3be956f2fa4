package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// This file holds the assertions. They run only if invariant.Enabled, and change nothing.

// assertStepped checks what is true at the end of every Step.
func (r *Replica) assertStepped() {
	last, onDisk, status := r.memLog.Last(), r.walQueue.State(), r.raft.BasicStatus()
	invariant.Ordered("tail's base <= applied <= commit <= last index",
		r.memLog.Base().Index, r.applied(), r.commit, last.Index)
	invariant.Ordered("last entry's term <= term", last.Term, r.term)
	invariant.Holds("the term, commit index, role and leader are Raft's", r.term == status.GetTerm() &&
		r.commit == status.GetCommit() && r.role == status.RaftState && r.leader == status.Lead)
	invariant.Holds("the term and vote are logged", onDisk.Term == r.term && onDisk.Vote == status.GetVote())

	if index, term := r.summary.Index, r.summary.Term; !r.fetcher.importing() {
		logged, _ := r.memLog.Term(index)
		invariant.Holds("the store's last entry is in the log", logged == term)
	}
	if r.role == raft.StateLeader {
		invariant.Holds("a leader is a voter", r.group.Votes())
		invariant.Holds("a leader's log ends in its own term", last.Term == r.term)
	}
	invariant.Holds("only a confirmed replica with a whole store serves",
		!r.gate.Serving() || r.rejoin.Current() && r.summary.Whole)
	invariant.Holds("a confirmed replica's disk is marked whole", !r.rejoin.Confirmed() || onDisk.Whole)
	invariant.Ordered("0 <= bytes of unanswered calls", 0, r.frontend.HeldBytes())
	r.walQueue.AssertInvariants()
}

// assertLoggable checks a record, and the state that goes with it, against all that were logged before.
func (r *Replica) assertLoggable(record wal.Record, state wal.State) {
	before := r.walQueue.State()
	invariant.Ordered("the term never falls", before.Term, state.Term)
	invariant.Ordered("the commit index never falls", before.Commit, state.Commit)
	invariant.Holds("a term has one vote",
		state.Term > before.Term || before.Vote == raft.None || state.Vote == before.Vote)
	if len(record.Entries) > 0 {
		invariant.Ordered("no committed entry is replaced", before.Commit+1, record.Entries[0].GetIndex())
	}
}
