package replica

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// Disks that were once all the voters agree with each other, however far the cluster has gone on since. Only something
// outside them can show that: a machine's record, the flags, or a peer's call. While any voter has such evidence, none of
// them goes on by the word of the disks. They wait to be called by the present members, or for an operator.

// doubt returns this run's evidence, in an operator's words, or "" if it has none.
func (r *Replica) doubt() string {
	if p := r.absentNewVoter(); p != nil {
		return "the log has the promotion of " + p.Name + ", which cannot be reached, and may have acknowledged writes since"
	}
	switch {
	case r.recovery.admitted() || !r.votes():
		return ""
	case r.recordIsAhead() && r.lineage().Empty():
		return "the data folder is empty, but this replica last ran on this machine in a cluster whose writes no voter present has; " +
			"to found a new cluster all the same, stop it, remove the folder and run `steadyhand init`"
	case r.recordIsAhead() && !continues(r.lineage(), r.record.history):
		return "the data folder is not of the cluster in which this replica last ran on this machine, with other members; put the right one back"
	case r.learnerIsAhead():
		return "a learner has writes that the voters lack, so their data folders are old; put the newer ones back, or salvage the learner's"
	case r.recordIsAhead(), r.record.wentBack && len(r.voters) == 1:
		return wentBackReason + ", and no voter that it knows of has what it lacks; put the newer one back"
	}
	return r.doubtByFlags()
}

// telltaleGrowth is how many more voters it takes for a quorum of the former ones to be a minority.
const telltaleGrowth = 2

// doubtByFlags is doubt's part for flags that show a larger cluster than the roster.
func (r *Replica) doubtByFlags() string {
	named := r.named()
	var absent []string // A learner that is present would tell of its promotion.
	for _, id := range named.Learners {
		if p := r.peer(id); !p.present(r.now) {
			absent = append(absent, p.Name)
		}
	}
	switch {
	case !named.Outnumbered() && len(named.Unauthenticated)+len(absent) < telltaleGrowth:
		return ""
	case named.Unauthenticated == nil:
		return "--initial-cluster names the learners " + strings.Join(absent, ", ") + ", which cannot be reached, and may be voters by now"
	}
	return fmt.Sprintf("--initial-cluster names %s, of whom the data folder knows nothing, so one of the two is out of date; "+
		"if the folder is right, as after a restore to fewer members, correct the flags, and otherwise move it aside", strings.Join(named.Unauthenticated, ", "))
}

// named returns whom a voter's flags name. Those of any other member count for nothing.
func (r *Replica) named() members.Named {
	if !r.votes() {
		return members.Named{Voters: 1}
	}
	return members.SortNamed(r.cfg.Named, r.roster, r.cfg.Roster, r.self)
}

// absentNewVoter returns a learner that is not present, and whose promotion is logged here, while there is no leader
// to say what came of that. It may have been committed. Where it left the quorum as small as it was, the
// learner and a minority of old disks may then be all that have held a write.
func (r *Replica) absentNewVoter() *peer {
	if r.leader != raft.None || !r.votes() || len(r.voters)%2 != 0 {
		return nil
	}
	for _, p := range r.peers {
		promotes := func(c *wire.Change) bool {
			return c.GetRoster().GetVersion() > r.roster.Version && slices.Contains(members.Voters(c.Roster), p.ID)
		}
		if p.Learner && !p.present(r.now) && r.anyUnappliedChange(promotes) {
			return p
		}
	}
	return nil
}

// recordIsAhead reports whether the machine's record knows of a committed entry that no voter present holds.
// It says nothing against voters that have begun another history.
func (r *Replica) recordIsAhead() bool {
	seen := r.record.history.Encode()
	committed := &wire.Mark{Term: seen.CommittedTerm, Index: seen.CommittedIndex}
	lacking := continues(r.lineage(), r.record.history)
	if lacking && !precedes(markOf(r.memLog.last()), committed) {
		return false
	}
	for _, p := range r.peers {
		lacks := continues(p.history.lineage, r.record.history) && precedes(&wire.Mark{Term: p.report.LastTerm, Index: p.report.LastIndex}, committed)
		if !lacks && p.attends(r.now) && p.report.LastIndex > 0 {
			return false
		}
		lacking = lacking || lacks // even before it attends, so that the first report that it can count has the doubt
	}
	// Founders that were the only members may found again: nobody is left to go on with the first cluster.
	return lacking || r.recordHasOtherMembers()
}

// lostEntries reports whether the disk has gone back, and no voter present holds all that it had. That need not have been
// committed, so it is no doubt by itself. But the disk counts as emptied, and more than a minority of those wait.
func (r *Replica) lostEntries() bool {
	holds := func(p *peer) bool {
		return p.attends(r.now) && !precedes(&wire.Mark{Term: p.report.LastTerm, Index: p.report.LastIndex}, r.record.lost)
	}
	return r.record.wentBack && !r.recovery.admitted() && !slices.ContainsFunc(r.peers, holds)
}

// continues reports whether a disk's history may be the recorded one, at an earlier or a later time.
func continues(disk, recorded lineage.Lineage) bool {
	conflict := lineage.Compare(disk, recorded)
	return disk.Named() && (conflict == lineage.None || conflict == lineage.Untraced)
}

// learnerIsAhead reports whether a learner has applied more than any voter present holds.
func (r *Replica) learnerIsAhead() bool {
	held, applied := r.memLog.last().Index, uint64(0)
	for _, p := range r.peers {
		if p.attends(r.now) {
			held = max(held, p.report.LastIndex)
		} else if p.Learner && p.history.conflict == lineage.None {
			applied = max(applied, p.report.Applied)
		}
	}
	return applied > held
}

// recordProvesDiskOld reports whether the disk is of the recorded history, and the cluster has since had other members.
func (r *Replica) recordProvesDiskOld(present []*peer) bool {
	allLack := len(present) == len(r.voters)-1 && continues(r.lineage(), r.record.history) && r.recordIsAhead()
	return (r.record.wentBack || allLack) && r.recordHasOtherMembers()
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

// knownLoss returns what an operator must know before going on without missing voters, as a further clause, or "".
func (r *Replica) knownLoss(voters []*peer) string {
	if r.learnerIsAhead() {
		return "; a learner has writes that no voter present has, and only a salvage of its folder would keep them"
	}
	if doubt := r.firstDoubt(voters); doubt != "" {
		return "; besides, " + doubt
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
