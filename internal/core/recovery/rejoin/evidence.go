package rejoin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// Disks that were once all the voters agree with each other, however far the cluster has gone on since. Only something
// outside them can show that: a machine's record, the flags, or a peer's call. While any voter has
// such evidence, the voters hold no unanimous election. They wait to be called by the present members, or for an operator.

// EvidenceOfLaterCluster returns this process's evidence, phrased for an operator, or "" if it has none.
func (p *Process) EvidenceOfLaterCluster(v group.View) string {
	if v.Leader == raft.None && v.Votes() { // A leader would say what came of a promotion.
		if evidence := EvidenceOfPromotions(v, NewVoters(v), bestLogEnd(v)); evidence != "" {
			return evidence
		}
	}
	if evidence := evidenceOfSwaps(v); evidence != "" || p.Admitted() || !v.Votes() {
		return evidence
	}
	own, recordIsAhead := p.cfg.Forks.Lineage(v), p.recordIsAhead(v)
	switch {
	case recordIsAhead && own.Empty():
		return "no state could be loaded from the data folder, but this replica last ran on this machine in a cluster whose writes no voter present has; " +
			"if its log says that files are missing or damaged, stop it and put them back; " +
			"to found a new cluster all the same, stop it, move the folder aside and run `steadyhand init`"
	case recordIsAhead && !continues(own, p.record.history):
		return "the data folder is not of the cluster in which this replica last ran on this machine, with other members; put the right one back"
	case learnerIsAhead(v):
		return "a learner has writes that the voters lack, so their data folders are old; put the newer ones back, or salvage the learner's"
	case recordIsAhead, p.record.wentBack && len(v.Voters()) == 1:
		return wentBackReason + ", and no voter that it knows of has what it lacks; put the newer one back"
	}
	return cmp.Or(p.evidenceInFlags(v), p.evidenceOfFewVoters(v))
}

// evidenceOfFewVoters is the part for one or two voters that have all rebooted. Their cluster may have grown around them with no change
// of their flags but the one that a sole voter needs for that (members.Flags). One record shows that it has not, since a change takes them all.
func (p *Process) evidenceOfFewVoters(v group.View) string {
	remembers := func(peer *group.Peer) bool {
		return peer.Admitted() || peer.Report.HasRecord || peer.Report.RecordedPosition != nil // Release 0.6.0 gives only the last.
	}
	switch voters := len(v.Voters()); {
	case !p.cfg.Flags.Reachable || p.record.kept || v.CountVoters(remembers) > 0:
	case voters == 1 && p.cfg.Flags.Existing:
		return "this sole voter has rebooted, and with --initial-cluster-state existing its data folder may be from before the cluster grew; " +
			"if the cluster has no other voter, start it without that flag"
	case voters == members.FewVoters && p.cfg.Forks.Lineage(v).Named():
		return "both voters have rebooted, and their data folders may be from before the cluster grew; if it has no other voter, nothing can be lost"
	}
	return ""
}

// evidenceInFlags is Doubt's part for flags that show a larger cluster than the roster.
func (p *Process) evidenceInFlags(v group.View) string {
	named := p.named(v)
	var absent []string // A learner that is present would tell of its promotion.
	addAbsent := func(ids []uint64) {
		for _, id := range ids {
			if peer := v.Peer(id); !peer.Present(v.Now) {
				absent = append(absent, peer.Name)
			}
		}
	}
	// Standbys alone are left to evidenceOfSwaps, which has the exact rule for them.
	if addAbsent(named.Learners); absent != nil || named.Unknown != nil || len(v.Voters()) <= members.FewVoters {
		addAbsent(named.Standbys)
	}
	switch {
	case !named.Outnumbered() && len(named.Unknown)+len(absent) < members.TelltaleGrowth:
		return ""
	case named.Unknown == nil:
		return "--initial-cluster names the learners " + strings.Join(absent, ", ") + ", which cannot be reached, and may be voters by now"
	}
	return fmt.Sprintf("--initial-cluster names %s, of whom the data folder knows nothing, so one of the two is out of date; "+
		"if the folder is right, as after a restore to fewer members, correct the flags, and otherwise move it aside", strings.Join(named.Unknown, ", "))
}

// named returns whom a voter's flags name. The flags of any other member count for nothing.
func (p *Process) named(v group.View) members.Named {
	if !v.Votes() {
		return members.Named{Voters: 1}
	}
	return members.SortNamed(p.cfg.Named, p.cfg.Flags.Reachable && p.cfg.Flags.Existing, v.Roster(), p.cfg.Roster, v.Self())
}

// evidenceOfSwaps is Doubt's part for standbys. Former voters keep running as standbys, and any number of those may lose their disks.
// So all the voters of this roster may be here, with none that knows of a later one. The election waits for the standby of a
// swap that is under way, and while the standbys that cannot deny a later roster are enough to be the intact majority of its
// voters. model/swaps.pml checks this.
//
// A report may have been held up for any time, and is known only to be later than the start of the process that takes it. So every
// voter asks for itself, by the same roster. The one that started last then has word from after the last disk was lost.
func evidenceOfSwaps(v group.View) string {
	switch {
	case len(v.Voters()) <= members.FewVoters:
		return ""
	case v.Self().GetStandby() && !v.RosterIsRecent(): // Its leader may be gone already.
		return "the log has changes of the voters that it has yet to apply"
	case v.Leader != raft.None || !v.Votes() || members.Standbys(v.Roster()) == nil:
		return ""
	}
	var unheard []string
	for _, peer := range v.Peers() {
		switch {
		case peer.PresentVoter(v.Now) && peer.Report.RosterVersion < v.Roster().Version:
			return peer.Name + " has yet to hear of the present members"
		case !peer.Standby || vouches(v, peer):
		case peer.ID == members.UnderWay(v.Roster()).GetTo():
			return "the standby " + peer.Name + " was being given a vote, and cannot be reached"
		default:
			unheard = append(unheard, peer.Name)
		}
	}
	if 2*len(unheard) < len(v.Voters()) {
		return ""
	}
	return "the standbys " + strings.Join(unheard, ", ") + " cannot be reached, and may be most of the voters by now"
}

// vouches reports whether a learner is present, and knows of no later roster than this replica's.
func vouches(v group.View, learner *group.Peer) bool {
	return learner.Present(v.Now) && (!learner.Standby || learner.Report.EvidenceOfLaterCluster == "" && learner.Report.RosterVersion <= v.Roster().Version)
}

// NewVoters returns the learners whose promotion is logged here, and may have been committed. Where that left the quorum as small as it
// was, the learner and a minority of old disks may then be all that have held a write. So may a standby, since a demotion follows at once.
func NewVoters(v group.View) (ids []uint64) {
	for _, peer := range v.Peers() {
		mayMatter := peer.Standby || peer.Learner && promotionKeepsQuorum(v)
		if mayMatter && promotedAfter(v, peer, v.Applied) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

// HoldsBack reports whether a leader must drop an append with that commit index, since it would take a learner past its promotion
// without saying that this is committed. After a power cut the learner could have the best log and no right to stand, and all would wait.
func HoldsBack(v group.View, to *group.Peer, commit uint64) bool {
	return to.Learner && promotionKeepsQuorum(v) && promotedAfter(v, to, commit)
}

func promotedAfter(v group.View, learner *group.Peer, index uint64) bool {
	return v.Log.HasChange(index, func(c *wire.Change) bool {
		return c.GetRoster().GetVersion() > v.Roster().Version && slices.Contains(members.Voters(c.Roster), learner.ID)
	})
}

func promotionKeepsQuorum(v group.View) bool { return len(v.Voters())%2 == 0 }

// EvidenceOfPromotions returns what speaks against a unanimous election of the log that ends at logEnd, given its NewVoters, or "".
// A learner's acknowledgements count before it knows of its promotion, so its log must be no better than that one.
//
// The candidate names its NewVoters to every voter, and each asks for itself, for the reason given at evidenceOfSwaps.
func EvidenceOfPromotions(v group.View, newVoters []uint64, logEnd *wire.Mark) string {
	for _, id := range newVoters {
		switch peer := v.Peer(id); {
		case peer == nil:
			return "the log has the promotion of a member that this replica does not know"
		case !vouches(v, peer):
			return "the log has the promotion of " + peer.Name + ", which cannot be reached, and may have acknowledged writes since"
		case promotionKeepsQuorum(v) && precedes(logEnd, peer.LogEnd()):
			return "the log has the promotion of " + peer.Name + ", which has later entries than the voters, and may have acknowledged them"
		}
	}
	return ""
}

// bestLogEnd returns the end of the best log among this replica and the voters present.
func bestLogEnd(v group.View) *wire.Mark {
	best := markOf(v.Log.Last())
	for _, peer := range v.Peers() {
		if peer.PresentVoter(v.Now) && precedes(best, peer.LogEnd()) {
			best = peer.LogEnd()
		}
	}
	return best
}

// recordIsAhead reports whether the machine's record knows of a committed entry that no voter present holds.
// It says nothing against voters that have begun another history.
func (p *Process) recordIsAhead(v group.View) bool {
	seen := p.record.history.Encode()
	committed := &wire.Mark{Term: seen.CommittedTerm, Index: seen.CommittedIndex}
	lacking := continues(p.cfg.Forks.Lineage(v), p.record.history)
	if lacking && !precedes(markOf(v.Log.Last()), committed) {
		return false
	}
	for _, peer := range v.Peers() {
		lacks := continues(peer.Lineage, p.record.history) && precedes(peer.LogEnd(), committed)
		if !lacks && peer.PresentVoter(v.Now) && peer.Report.LastIndex > 0 {
			return false
		}
		lacking = lacking || lacks // even before it is present, so that the first report that it can count has the evidence
	}
	// Founders that were the only members may found again: nobody is left to go on with the first cluster.
	return lacking || p.recordHasOtherMembers(v)
}

// lostEntries reports whether the disk has gone back, and no voter present holds all that it had. That need not have been
// committed, so it is no evidence by itself. But the disk counts as emptied, and more than a minority of those wait.
func (p *Process) lostEntries(v group.View) bool {
	holds := func(peer *group.Peer) bool { return !precedes(peer.LogEnd(), p.record.lost) }
	return p.record.wentBack && !p.Admitted() && v.CountVoters(holds) == 0
}

// continues reports whether a disk's history may be the recorded one, at an earlier or a later time.
func continues(disk, recorded lineage.Lineage) bool {
	conflict := lineage.Compare(disk, recorded)
	return disk.Named() && (conflict == lineage.None || conflict == lineage.Untraced)
}

// learnerIsAhead reports whether a learner has applied more than any voter present holds.
func learnerIsAhead(v group.View) bool {
	held, applied := v.Log.Last().Index, uint64(0)
	for _, peer := range v.Peers() {
		if peer.PresentVoter(v.Now) {
			held = max(held, peer.Report.LastIndex)
		} else if peer.Learner && peer.Conflict == lineage.None {
			applied = max(applied, peer.Report.Applied)
		}
	}
	return applied > held
}

// CheckDiskAge is for a process that cannot campaign, and is given the other voters that are present. It marks the disk
// as old if that is of the recorded history, and the record shows that the cluster has since had other members.
func (p *Process) CheckDiskAge(v group.View, present []*group.Peer) Decision {
	if p.Admitted() || p.standing.rejoinedAt != nil {
		return Decision{}
	}
	allLack := len(present) == len(v.Voters())-1 && continues(p.cfg.Forks.Lineage(v), p.record.history) && p.recordIsAhead(v)
	return Decision{MarkDiskOld: (p.record.wentBack || allLack) && p.recordHasOtherMembers(v)}
}

func (p *Process) recordHasOtherMembers(v group.View) bool {
	seen := p.record.history
	return seen.Named() && !lineage.SameVoters(seen, seen.WithVoters(v.Voters())) || p.record.hadPeers && len(v.Peers()) == 0
}

// FirstEvidence returns the evidence of this replica, or else of one of the voters, or "".
func (p *Process) FirstEvidence(v group.View, voters []*group.Peer) string {
	if evidence := p.EvidenceOfLaterCluster(v); evidence != "" {
		return evidence
	}
	for _, peer := range voters {
		if peer.Report.EvidenceOfLaterCluster != "" {
			return "at " + peer.Name + ", " + peer.Report.EvidenceOfLaterCluster
		}
	}
	return ""
}

// KnownLoss returns what an operator must know before going on without missing voters, as a further clause, or "".
func (p *Process) KnownLoss(v group.View, voters []*group.Peer) string {
	if learnerIsAhead(v) {
		return "; a learner has writes that no voter present has, and only a salvage of its folder would keep them"
	}
	if evidence := p.FirstEvidence(v, voters); evidence != "" {
		return "; besides, " + evidence
	}
	return ""
}

// NoteLaterRoster is told that a later roster exists. Among few voters every change takes them all, so a log without it has gone back.
func (p *Process) NoteLaterRoster(v group.View) Decision {
	needed := v.Votes() && len(v.Voters()) <= members.FewVoters && p.cfg.Forks.Lineage(v).Named()
	return Decision{MarkDiskOld: needed && !p.Admitted() && !v.HasUnappliedChange(v.Roster().Version)}
}
