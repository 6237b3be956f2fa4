package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// This file joins package forks to the rest of the replica.

// markElection is given the entries that raft has just logged, before they are stored or sent. It marks the empty one with
// which this replica begins to lead, if the election was unanimous. Among few voters it always does, even if they trust their disks.
func (r *Replica) markElection(entries []*raftpb.Entry) {
	if r.electors() == nil && len(r.group.Voters()) > group.FewVoters {
		return
	}
	if i := slices.IndexFunc(entries, func(e *raftpb.Entry) bool { return e.GetTerm() == r.term }); i >= 0 {
		entries[i].Data, _ = (&wire.Entry{Mark: forks.Tag(r.view(), entries[i].GetIndex()), Floors: r.markElectors()}).MarshalVT() // it cannot fail
	}
}

// changeEntry returns the entry for a change, which must be proposed next. It gives the new roster
// the lineage that will hold once that is committed, since nobody sees the roster before then.
func (r *Replica) changeEntry(c *wire.Change) *wire.Entry {
	e := &wire.Entry{Change: c}
	if c.Roster == nil {
		return e
	}
	r.drainRaft()
	index, voters := r.memLog.Last().Index+1, members.Voters(c.Roster)
	if !slices.Equal(voters, r.group.Voters()) {
		e.Mark = forks.Tag(r.view(), index)
	}
	if c.Roster.ClusterVersion >= version.Third {
		c.Roster.Floors = r.rejoin.Marks()
	}
	c.Roster.Lineage = r.forks.Lineage(r.view()).Commit(index, r.term, e.Mark).WithVoters(voters).Encode()
	return e
}

// dropUntracedEntries keeps a peer from replaying entries whose marks are forgotten here. It copies the state instead.
func (r *Replica) dropUntracedEntries() { r.memLog.Trim(r.summary.Lineage.Horizon(), 0) }

// stopIfOutgrown looks at a roster from anyone, peer or not, and stops this replica if the cluster has gone on without it.
func (r *Replica) stopIfOutgrown(theirs *wire.Roster) {
	if !r.forks.NoteRoster(r.view(), theirs) {
		return
	}
	r.statusChanged, r.gossip.urgent = true, true
	if r.role != raft.StateFollower {
		r.adoptTerm(r.term + 1)
	}
	r.obey(r.rejoin.Outgrown(r.view()))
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
		r.obey(r.rejoin.NoteConflict(r.view(), verdict.Conflict, m))
	}
	if !verdict.Accept && p != nil {
		p.MarkAbsent()
	}
	return verdict.Accept
}
