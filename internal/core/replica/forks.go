package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// This file joins package forks to the rest of the replica.

// dropUntracedEntries keeps a peer from replaying entries whose marks are forgotten here. It copies the state instead.
func (r *Replica) dropUntracedEntries() { r.memLog.Trim(r.summary.Lineage.Horizon(), 0) }

// stopIfOutgrown looks at a roster from anyone, peer or not, and stops this replica if the cluster has gone on without it.
func (r *Replica) stopIfOutgrown(theirs *wire.Roster) {
	if !r.forks.NoteRoster(r.view(), theirs) {
		return
	}
	r.statusChanged = true
	r.reports.Announce()
	if r.raft.Role() != raft.StateFollower {
		r.adoptTerm(r.raft.Term() + 1)
	}
	r.applyRejoinDecision(r.rejoin.Outgrown(r.view()))
	r.updateServing()
}

// screen reports whether a message is of this replica's history, and may be used. The sender is nil if it is not in the roster.
func (r *Replica) screen(p *group.Peer, m *wire.Message) bool {
	if r.forks.Outgrown() {
		return false
	}
	verdict := r.forks.Screen(r.view(), p, m)
	r.statusChanged = r.statusChanged || verdict.Changed
	if verdict.Conflict != lineage.None {
		if verdict.Changed {
			r.updateServing()
		}
		r.answerProbe(p, m) // Only probes can show that the conflict is current.
		r.applyRejoinDecision(r.rejoin.NoteConflict(r.view(), verdict.Conflict, m))
	}
	if !verdict.Accept && p != nil {
		p.MarkAbsent()
	}
	return verdict.Accept
}
