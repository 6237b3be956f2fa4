package replica

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lineage"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// Disks that were once all the voters agree with each other, however far the cluster has gone on since. Only something
// outside them can show that: a machine's record, the flags, or a peer's call. While any voter has such evidence, none of
// them goes on by the word of the disks. They wait to be called by the present members, or for an operator.

// doubt returns this run's evidence, in an operator's words, or "" if it has none.
func (r *Replica) doubt() string {
	switch {
	case r.recovery.admitted() || !r.votes():
		return ""
	case r.recordIsAhead() && r.lineage().Empty():
		return "the data folder is empty, but this replica last ran on this machine with other members; " +
			"to found a new cluster all the same, stop it, remove the folder and run `steadyhand init`"
	case r.recordIsAhead(), r.record.wentBack && len(r.voters) == 1:
		return wentBackReason + ", and no voter that it knows of has what it lacks; put the newer one back"
	}
	if strangers := r.strangers(); strangers != nil {
		return fmt.Sprintf("--initial-cluster names %s, of whom the data folder knows nothing, so that is an old one or another cluster's; "+
			"move it aside, or else correct the flags", strings.Join(strangers, ", "))
	}
	return ""
}

// strangers returns the members by which the flags show a larger cluster than the roster, or nil.
func (r *Replica) strangers() []string {
	if !r.votes() {
		return nil
	}
	return members.Outnumbering(r.cfg.Named, r.roster, r.cfg.Roster, r.self)
}

// recordIsAhead reports whether the machine's record knows of a committed entry that no voter present holds.
// Founders that were the only members may found again: nobody is left to go on with the first cluster.
func (r *Replica) recordIsAhead() bool {
	seen, last := r.record.history.Encode(), markOf(r.memLog.last())
	committed := &wire.Mark{Term: seen.CommittedTerm, Index: seen.CommittedIndex}
	if last.Index == 0 {
		if !r.recordHasOtherMembers() {
			return false
		}
		committed = &wire.Mark{Term: 1} // any log ends the doubt, even a restored one
	}
	return precedes(last, committed) && !slices.ContainsFunc(r.peers, func(p *peer) bool {
		return p.attends(r.now) && !precedes(&wire.Mark{Term: p.report.LastTerm, Index: p.report.LastIndex}, committed)
	})
}

func (r *Replica) recordHasOtherMembers() bool {
	seen := r.record.history
	return seen.Named() && !lineage.SameVoters(seen, seen.WithVoters(r.voters)) || r.record.hadPeers && len(r.peers) == 0
}

// firstDoubt returns the evidence of this replica, or else of one of the voters.
func (r *Replica) firstDoubt(voters []*peer) string {
	if doubt := r.doubt(); doubt != "" {
		return doubt
	}
	for _, p := range voters {
		if p.report.Doubt != "" {
			return "at " + p.Name + ", " + p.report.Doubt
		}
	}
	return ""
}

// markOld puts the evidence on the disk, where it outlasts a reboot and the silence of the peer that gave it.
func (r *Replica) markOld() {
	state := r.walQueue.State()
	state.Whole = false
	r.writeLog(wal.Record{}, state)
}

// noteMissedChange is told that a later roster exists. Among few voters every change takes them all, so a log without it has gone back.
func (r *Replica) noteMissedChange() {
	needed := r.votes() && len(r.voters) <= fewVoters && r.lineage().Named()
	if needed && !r.recovery.admitted() && !r.hasUnappliedChange(r.roster.Version) {
		r.markOld()
	}
}
