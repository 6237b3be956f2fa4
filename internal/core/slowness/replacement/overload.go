package replacement

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/slowness/failover"
)

// A load that is too much for every link draws a verdict on whoever leads, and each change adds to the backlog. Rates
// cannot show this: the links may all have done better before, and bursts make them hard to measure. The verdicts can.
// Only a minority may be sick, so once more leaders in a row have had full links, the last of them stays.

const (
	// A streak ends once the leader's link has been at ease for easedFor, or for overloadLingers if the streak has shown an overload.
	easedFor        = time.Second
	overloadLingers = 5 * time.Second
	// overloadLeadTime is how long a leader is kept. The others' links may have mended by then, in a way that no test shows.
	overloadLeadTime = 16 * time.Second
	// LinkTestTurn is how long each follower has the right to test its link.
	LinkTestTurn = 500 * time.Millisecond
)

// A strain counts the leaders that were accused while their links were full.
type strain struct {
	leaders    int
	lossy      int // those that also lost packets sent to them, as a full way in does
	worstReply time.Duration
}

func (s strain) plus(other strain) strain {
	return strain{s.leaders + other.leaders, s.lossy + other.lossy, max(s.worstReply, other.worstReply)}
}

// An overloadStreak is the strain on one leader after another. Every replica keeps it from what it sees,
// whatever part it took in the changes.
type overloadStreak struct {
	former, present   strain
	accusedAt, fullAt time.Duration

	leader uint64
	since  time.Duration
}

func (r *Replacer) followOverload() {
	v, h, streak := &r.view, r.cfg.Health, &r.overload
	if v.Leader != streak.leader {
		streak.leader, streak.since, streak.fullAt = v.Leader, v.Now, v.Now
		streak.former, streak.present = streak.former.plus(streak.present), strain{}
	}
	ease := easedFor
	if r.everyLinkIsOverloaded() {
		ease = overloadLingers
	}
	if v.Now >= min(streak.fullAt+ease, streak.accusedAt+overloadLeadTime) {
		streak.former, streak.present = strain{}, strain{}
	}
	if !h.LatelyFull(v.Leader) {
		return
	}
	streak.fullAt = v.Now
	if h.Charged(v.Leader) {
		streak.accusedAt = v.Now
		streak.present.leaders = 1
		streak.present.worstReply = max(streak.present.worstReply, h.Reply(v.Leader, v.Now))
		if h.Lossy(v.Leader, v.Now) {
			streak.present.lossy = 1
		}
	}
}

func (r *Replacer) everyLinkIsOverloaded() bool {
	return r.overload.former.plus(r.overload.present).leaders >= r.view.Quorum
}

// ExcusedByOverload reports whether the leader is slow only as the others were, and none is known to do better now.
func (r *Replacer) ExcusedByOverload() bool {
	v, h, streak := &r.view, r.cfg.Health, &r.overload
	if !r.everyLinkIsOverloaded() || v.Now >= streak.since+overloadLeadTime || !h.FullLinkMayExplain(v.Leader) {
		return false
	}
	lossier := h.Gross(v.Leader, v.Now) && streak.former.plus(streak.present).lossy < v.Quorum
	return !lossier && !failover.FarWorse(streak.present.worstReply, streak.former.worstReply) && !h.Outrun(v.Leader)
}

// TurnToTestLink reports whether, at the latest Step, it was for this replica to find out whether its link has mended.
func (r *Replacer) TurnToTestLink() bool {
	turn := int((r.view.Now - r.overload.since) / LinkTestTurn)
	return r.view.Roster.Members[turn%len(r.view.Roster.Members)].Id == r.cfg.Self
}
