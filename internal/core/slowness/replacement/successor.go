package replacement

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// stragglerWait, and two round trips, is how long a successor waits for a peer that has yet to fence the leader.
const stragglerWait = time.Millisecond

// healthy reports whether this replica looks able to lead.
func (r *Replacer) healthy() bool { return !r.view.CannotLead && r.isResponsive(r.cfg.Self) }

// couldSucceed reports the same of a peer.
func (r *Replacer) couldSucceed(p Voter) bool {
	return p.confirmed() && !p.Report.CannotLead && r.isResponsive(p.ID)
}

func (p Voter) confirmed() bool { return p.Report.Standing == wire.Standing_STANDING_CONFIRMED }

// isResponsive reports whether a member is not slow, and its latest sync was quick. An election waits for its candidate's disk.
func (r *Replacer) isResponsive(id uint64) bool {
	return !r.cfg.Health.Slow(id) && r.cfg.Health.SyncsPromptly(id, r.view.Now)
}

// rotationOrder breaks ties between successors: the lead goes round, so that it is slow to
// come back to a replica that has just lost it.
func (r *Replacer) rotationOrder(id uint64) int {
	members := r.view.Roster.Members
	rank := func(id uint64) int {
		return max(slices.IndexFunc(members, func(m *wire.Member) bool { return m.Id == id }), 0)
	}
	return (rank(r.leader) - rank(id) + len(members)) % len(members)
}

// transferee returns the best eligible peer to hand over to, or zero.
func (r *Replacer) transferee(eligible func(id uint64) bool) (best uint64) {
	for _, p := range r.voters {
		if r.couldSucceed(p) && eligible(p.ID) && (best == 0 || r.betterTransferee(p.ID, best)) {
			best = p.ID
		}
	}
	return best
}

func (r *Replacer) betterTransferee(id, than uint64) bool {
	if h := r.cfg.Health; h.HasLowerCapacity(id) != h.HasLowerCapacity(than) {
		return h.HasLowerCapacity(than)
	}
	return r.rotationOrder(id) > r.rotationOrder(than)
}

// isSuccessor reports whether this replica is the one to campaign, and would win. It does not wait
// for peers that have yet to fence the leader, unless one of them could also think itself the best.
func (r *Replacer) isSuccessor() bool {
	v, h, self := &r.view, r.cfg.Health, r.cfg.Self
	if !r.healthy() || !v.Votes || r.passedOver(self) {
		return false
	}
	votes, stragglers := 1, false
	for _, p := range r.voters {
		if p.ID == r.leader || !p.confirmed() {
			continue
		}
		if p.Report.Term > v.Term {
			return false // someone else has started
		}
		if p.Report.Fenced != v.Term {
			running := h.Silence(p.ID, v.Now) == 0
			stragglers = stragglers || (running && r.couldSucceed(p))
			continue
		}
		byLog := cmp.Or(cmp.Compare(p.Report.LastTerm, v.LastTerm), cmp.Compare(p.Report.LastIndex, v.LastIndex))
		byLinks := cmp.Compare(r.fence.linksLosing, p.Report.LinksLosing)
		better := cmp.Or(byLog, byLinks, cmp.Compare(r.rotationOrder(p.ID), r.rotationOrder(self))) > 0
		if better && r.couldSucceed(p) && !r.passedOver(p.ID) {
			return false
		}
		if byLog <= 0 {
			votes++
		}
	}
	if votes < v.Quorum {
		return false
	}
	// A straggler joins in as soon as it hears of this fence, so its own report is a round trip away.
	return !stragglers || r.due(r.fence.from+stragglerWait+2*h.UsualReply(v.Now))
}

// passedOver reports whether id has less capacity than its peers, and a quorum can elect another
// without its vote.
func (r *Replacer) passedOver(id uint64) bool {
	h := r.cfg.Health
	if !h.HasLowerCapacity(id) {
		return false
	}
	others := 0
	if r.healthy() && r.view.Votes && !h.HasLowerCapacity(r.cfg.Self) {
		others++
	}
	for _, p := range r.voters {
		if p.Report.Fenced == r.view.Term && r.couldSucceed(p) && !h.HasLowerCapacity(p.ID) {
			others++
		}
	}
	return others >= r.view.Quorum
}

// FirstUntried reports whether, at the latest Step, this replica came first among the possible successors
// whose links have never been full.
func (r *Replacer) FirstUntried() bool {
	h, self := r.cfg.Health, r.cfg.Self
	comesEarlier := func(p Voter) bool {
		return p.ID != r.view.Leader && r.couldSucceed(p) && h.Untried(p.ID) && r.rotationOrder(p.ID) > r.rotationOrder(self)
	}
	eligible := r.view.Votes && r.view.Confirmed && r.healthy() && h.Untried(self)
	return eligible && !slices.ContainsFunc(r.voters, comesEarlier)
}
