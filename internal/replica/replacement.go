package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/health"
	"github.com/quarrystone/steadyhand/internal/wire"
)

const (
	// fenceLasts bounds what a failed replacement costs, beyond the network's own delay.
	fenceLasts = 60 * time.Millisecond
	// fenceRest is the least time between two fences of one leader.
	fenceRest = time.Second
	// stragglerGrace is how long a successor waits to hear from every healthy replica, so
	// that two do not each think themselves the best.
	stragglerGrace = 3 * time.Millisecond
)

// replacement removes a slow leader without its help, in three one-way trips and an election:
//
//  1. Each follower that finds the leader slow says that it wants a change.
//  2. Once a quorum does, each fences the leader: it drops the leader's messages, which is
//     only message loss, and so safe. Its log now stands still, and it reports where.
//  3. The healthy replica with the best of those logs campaigns.
type replacement struct {
	patience health.Patience
	leader   uint64
	wantsIn  uint64 // the term whose leader should go

	fencedIn   uint64 // the term of the latest fence
	fencedAt   time.Duration
	fenceUntil time.Duration
}

func (r *Replica) fenced(term uint64) bool {
	return term == r.replacement.fencedIn && r.now < r.replacement.fenceUntil
}

func (r *Replica) stepReplacement() {
	x := &r.replacement
	if r.fenced(r.term) {
		r.due(x.fenceUntil)
		if r.role == raft.StateFollower && r.isSuccessor() && r.rosterIsRecent() {
			r.log.Info("replacing the leader", "leader", r.name(x.leader), "term", r.term,
				"resource", r.health.Verdict(x.leader).Resource.String(), "evidence", r.health.Verdict(x.leader).Evidence())
			r.campaignNow()
		}
		return
	}
	var wantsIn uint64
	if r.leader != raft.None {
		exhausted := r.outOfPatience()
		rested := x.fencedIn != r.term || r.now >= x.fencedAt+fenceRest
		if leader := r.peer(r.leader); leader != nil && r.standing.confirmed() && r.votes() && rested &&
			(exhausted || leader.report.Unfit && leader.report.Term == r.term) {
			wantsIn = r.term
		}
	}
	if wantsIn != x.wantsIn {
		x.wantsIn, r.gossip.urgent = wantsIn, true
	}
	if wantsIn != 0 && r.changeAgreed() {
		x.leader, x.fencedIn, x.fencedAt = r.leader, r.term, r.now
		x.fenceUntil = r.now + fenceLasts + 4*min(r.health.UsualReply(r.now), heartbeatEvery)
		r.forgetLeader()
	}
}

// outOfPatience reports whether the leader is accused, and a change is worth trying.
func (r *Replica) outOfPatience() bool {
	x, accused := &r.replacement, r.health.Accused(r.leader)
	exhausted := x.patience.Exhausted(r.term, accused, r.now)
	if x.fencedIn != 0 && x.leader != r.leader && r.now-x.fencedAt < health.RallyTime && !r.health.Accused(x.leader) {
		x.patience.Rallied()
	}
	return accused && x.patience.Worse(r.health.Verdict(r.leader)) || exhausted
}

// changeAgreed reports whether a quorum wants another leader, and has a healthy one to offer.
func (r *Replica) changeAgreed() bool {
	agreed, successor := 1, !r.unfit() && !r.health.Slow(r.cfg.ID)
	for _, p := range r.peers {
		if p.attends(r.now) && p.report.WantsChange == r.term {
			agreed++
			successor = successor || !p.report.Unfit && !r.health.Slow(p.ID)
		}
	}
	return agreed >= r.quorum && successor
}

// isSuccessor reports whether this replica is the one to campaign, and would win.
func (r *Replica) isSuccessor() bool {
	if r.unfit() || r.health.Slow(r.cfg.ID) || !r.votes() {
		return false
	}
	mine, voters, stragglers := r.report(), 1, false
	for _, p := range r.peers {
		if p.ID == r.replacement.leader || !p.attends(r.now) || p.report.Standing != wire.Standing_STANDING_CONFIRMED {
			continue
		}
		healthy := !p.report.Unfit && !r.health.Slow(p.ID)
		if p.report.Term > r.term {
			return false // someone else has started
		}
		if p.report.Fenced != r.term {
			stragglers = stragglers || healthy
			continue
		}
		order := compareLogs(p.report, mine)
		if healthy && cmp.Or(order, cmp.Compare(r.seniority(p.ID), r.seniority(r.cfg.ID))) > 0 {
			return false
		}
		if order <= 0 {
			voters++
		}
	}
	return voters >= r.quorum && (!stragglers || r.due(r.replacement.fencedAt+stragglerGrace+2*r.health.UsualReply(r.now)))
}

// seniority breaks ties between successors: the office goes round, so that it is slow to
// come back to a replica that has just lost it.
func (r *Replica) seniority(id uint64) int {
	return (r.rank(r.replacement.leader) - r.rank(id) + len(r.roster.Members)) % len(r.roster.Members)
}

// unfit reports whether this replica knows that it should not lead.
func (r *Replica) unfit() bool {
	return r.stopping || r.leaving() || r.gossip.diverged || r.puller.importing() || r.diskOverwhelmed()
}
