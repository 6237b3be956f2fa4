package replacement

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/slowness/failover"
)

// A leader whose links to a minority are slow draws no verdict. Detours carry its messages, but if it has no quorum
// without them then every commit takes one. And if the fault is at its own end they do not help. It then hands over.

// If more leaders in a row have slow links than may be sick, it is leading that makes them so.
// The streak ends once no leader has had slow links for slowLinkMemory.
const slowLinkMemory = 2 * time.Minute

// A slowLinkStreak counts the leaders that have lately had slow links.
type slowLinkStreak struct {
	leaders int
	term    uint64
	seenAt  time.Duration
}

// betterLinkedPeer follows the streak. If this replica leads and should hand over, it returns to whom.
func (r *Replacer) betterLinkedPeer() uint64 {
	v, streak := &r.view, &r.streak
	if v.Leader == 0 || !r.hasSlowLinks(v.Leader) {
		return 0
	}
	if v.Now-streak.seenAt >= slowLinkMemory {
		*streak = slowLinkStreak{}
	}
	if streak.term != v.Term {
		streak.leaders++
	}
	streak.term, streak.seenAt = v.Term, v.Now
	if v.Leader != r.cfg.Self || streak.leaders > failover.MostSick || r.everyLinkIsOverloaded() && !r.cfg.Health.Outrun(v.Leader) {
		return 0
	}
	if r.cfg.Health.Loaded(v.Leader) {
		return 0 // Its own queue makes its links slow, and the next leader's would.
	}
	// An invitation could wait on a slow link for seconds, and then start an election that its guest cannot win.
	return r.transferee(func(id uint64) bool {
		return !r.slowLink(r.cfg.Self, id) && r.hasSoundQuorum(id) && !r.hasSlowLinks(id)
	})
}

// hasSlowLinks reports whether id needs a slow link for a quorum, or a voter has found every way to it slow.
func (r *Replacer) hasSlowLinks(id uint64) bool {
	narrow := slices.Contains(r.view.NarrowPeers, id) || slices.ContainsFunc(r.voters, func(p Voter) bool {
		return slices.Contains(p.Report.NarrowPeers, id)
	})
	return narrow || len(r.slowLinks(id)) > 0 && !r.hasSoundQuorum(id)
}

// hasSoundQuorum reports whether id makes a quorum with voters that have no verdict, over links that are not slow.
func (r *Replacer) hasSoundQuorum(id uint64) bool {
	sound := 1
	count := func(other uint64) {
		if other != id && !r.slowLink(id, other) && !r.cfg.Health.Slow(other) {
			sound++
		}
	}
	count(r.cfg.Self)
	for _, p := range r.voters {
		count(p.ID)
	}
	return sound >= r.view.Quorum
}

func (r *Replacer) slowLink(a, b uint64) bool {
	return slices.Contains(r.slowLinks(a), b) || slices.Contains(r.slowLinks(b), a)
}

func (r *Replacer) slowLinks(id uint64) []uint64 {
	if id == r.cfg.Self {
		return r.view.SlowLinks
	}
	for _, p := range r.voters {
		if p.ID == id {
			return p.Report.SlowLinks
		}
	}
	return nil
}
