package replica

import (
	"slices"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
)

// This file carries out the decisions of package reconfig, which is the leader's part in changing the members.

// isChange reports whether a command is the leader's to decide. Those that are not root's stay
// in their batch, for the store to deny, and so take no turn from those that are.
func (r *Replica) isChange(c *api.Command) bool {
	return members.Changes(c.Op) && r.RequireRoot(c.Credential) == nil
}

func (r *Replica) mayChange() bool {
	return r.reconfig.Settled(r.view()) && !r.disks.Overwhelmed(r.applied())
}

// takeChanges deals with the membership commands of one frontend's batch.
func (r *Replica) takeChanges(frontend uint64, commands []*api.Command) {
	if len(commands) > 0 && !r.view().CommittedInTerm() {
		r.reconfig.KeepEarly(&wire.Batch{Incarnation: frontend, Commands: commands})
	}
	for _, c := range commands {
		if !r.isChange(c) || !r.mayChange() { // the users may have changed since an early one came
			continue
		}
		d := r.reconfig.Decide(r.view(), c, frontend)
		r.reports.AnnounceIf(d.Announce)
		if d.Leave {
			r.reports.AnnounceIf(r.handover.Leave(r.now))
		}
		if d.HandOver {
			r.handover.ToLastVoter(r.view())
		}
		if d.Change != nil {
			r.proposeChange(d.Change)
		}
	}
}

// stepChanges logs a change that came early, or one that nobody has to ask for.
func (r *Replica) stepChanges() {
	if early := r.reconfig.Early(); early != nil && r.mayChange() {
		r.takeChanges(early.Incarnation, early.Commands)
		r.reconfig.KeepEarly(nil)
	}
	if !r.mayChange() {
		return
	}
	change, transferee := r.reconfig.Tend(r.view())
	if change != nil {
		r.proposeChange(change)
	} else if transferee.ID != 0 && r.handover.Begin(r.view(), transferee.ID) == nil {
		r.log.Info(transferee.Reason, "to", r.group.Name(transferee.ID))
		r.again()
	}
}

// proposeChange logs a change. A new roster gets the lineage that will hold once the entry is committed, since nobody sees it before then.
func (r *Replica) proposeChange(c *wire.Change) {
	r.reconfig.Complete(r.view(), c)
	e := &wire.Entry{Change: c}
	if c.Roster != nil {
		index, voters := r.nextIndex(), members.Voters(c.Roster)
		if !slices.Equal(voters, r.group.Voters()) {
			e.Tag = forks.Tag(r.view(), index)
		}
		c.Roster.RejoinMarks = r.rejoin.Marks()
		c.Roster.Lineage = r.forks.Lineage(r.view()).Commit(index, r.raft.Term(), e.Tag).WithVoters(voters).WithPool(members.Pool(c.Roster)).Encode()
	}
	r.propose(e)
	r.reconfig.Proposed(r.nextIndex() - 1)
}
