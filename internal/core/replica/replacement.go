package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/failover"
	"github.com/quarrystone/steadyhand/internal/core/health"
)

const (
	// fenceLasts bounds what a failed replacement costs, beyond the network's own delay.
	fenceLasts = 60 * time.Millisecond
	// retryReplacementAfter is the least time between two attempts to replace one leader.
	retryReplacementAfter = time.Second
)

// replacement carries out what package failover decides. A leader with a slow disk delays nobody,
// and hands over by itself. Any other is removed without its help, in three one-way trips and an election:
//
//  1. Each follower whose policy says so reports that it wants a change.
//  2. Once a quorum does, each fences the leader: it drops the leader's messages, which is
//     only message loss, and so safe. Its log now stands still, and it reports where.
//  3. The healthy replica with the best of those logs campaigns.
type replacement struct {
	policy  failover.Policy
	wantsIn uint64 // the term whose leader should go

	// The latest leader that the policy wanted gone, and what it last said.
	leader   uint64
	reason   failover.Reason
	judgedIn uint64 // its term, until the change is counted
	silence  time.Duration
	deposed  uint64 // the leader whose replacement was last counted

	fencedIn   uint64 // the term of the latest fence
	fencedAt   time.Duration
	fenceUntil time.Duration
}

func (r *Replica) fenced(term uint64) bool {
	return term == r.replacement.fencedIn && r.now < r.replacement.fenceUntil
}

func (r *Replica) stepReplacement() {
	x := &r.replacement
	r.accountForChanges()
	if r.fenced(r.term) {
		r.due(x.fenceUntil)
		if r.role == raft.StateFollower && r.isSuccessor() && r.rosterIsRecent() {
			r.logReplacement()
			r.campaignNow()
		}
		return
	}
	reason := r.judgeLeader()
	if r.role == raft.StateLeader {
		r.handOverForSlowDisk(reason)
		return
	}
	var wantsIn uint64
	if r.wantsChange(reason) {
		wantsIn = r.term
	}
	if wantsIn != x.wantsIn {
		x.wantsIn, r.gossip.urgent = wantsIn, true
	}
	if wantsIn != 0 && r.changeAgreed() {
		if reason == failover.None && !r.peer(r.leader).report.Unfit {
			x.judgedIn = r.term // on the others' evidence
		}
		x.leader, x.fencedIn, x.fencedAt = r.leader, r.term, r.now
		x.fenceUntil = r.now + fenceLasts + 4*min(r.health.UsualReply(r.now), heartbeatEvery)
		r.forgetLeader()
	}
}

// judgeLeader asks the policy, and remembers any reason that it gives.
func (r *Replica) judgeLeader() failover.Reason {
	if r.leader == raft.None {
		return failover.None
	}
	x := &r.replacement
	evidence := failover.Evidence{
		Silence: r.health.Silence(r.leader, r.now), Noise: r.health.Noise(r.now), Leeway: r.health.LeaderLeeway(),
		Slow: r.health.Accused(r.leader), Gross: r.health.Gross(r.leader, r.now), Reply: r.health.Reply(r.leader, r.now),
		Proven: r.health.Verdict(r.leader).Proven(), RarePause: r.health.RarePause(r.leader, r.now),
		Starved: r.health.Starved(r.leader), Lossy: r.health.Lossy(r.leader, r.now),
	}
	evidence.SlowFor, _ = r.health.Spell(r.leader, r.now)
	evidence.Noise = max(evidence.Noise, r.health.LinkPause(r.leader))
	if r.health.AtSharedLimit(r.leader) {
		// The verdict still moves clients off its link, but the next leader's would be as full.
		evidence.Slow = false
	}
	evidence.LongWrite, evidence.NoLongWrite = r.longWriteMayExplain(), !r.leaderSendsLongWrite()
	if evidence.LongWrite && r.health.AllNarrow(r.leader) {
		// The write would only begin again, and take as long. Packets to the followers take turns meanwhile.
		evidence.Slow, evidence.Noise = false, max(evidence.Noise, health.Freshness)
	}
	if r.role != raft.StateLeader && !r.health.SyncsPromptly(r.cfg.ID, r.now) {
		// An election that needs this replica's vote would wait for its disk, and that for longer than most pauses.
		evidence.Noise = max(evidence.Noise, r.diskDelay())
	}
	reason := x.policy.Decide(evidence, r.now)
	x.reason, x.silence, x.judgedIn = reason, evidence.Silence, 0
	if reason != failover.None {
		x.leader, x.judgedIn = r.leader, r.term
	} else if evidence.Silence > 0 {
		r.due(r.now + x.policy.SilenceLimit(evidence) - evidence.Silence)
	}
	return reason
}

// wantsChange reports whether this follower asks for another leader.
func (r *Replica) wantsChange(reason failover.Reason) bool {
	x, leader := &r.replacement, r.peer(r.leader)
	switch {
	case leader == nil || !r.recovery.confirmed() || !r.votes():
		return false
	case x.fencedIn == r.term && r.now < x.fencedAt+retryReplacementAfter:
		return false
	case leader.report.Unfit && leader.report.Term == r.term:
		return true
	case r.anyPeerHasFenced():
		// A quorum has agreed. Were this replica to think better of it, that one would be left without a leader.
		return true
	case reason == failover.Slow && r.health.Verdict(r.leader).Resource == health.Disk:
		length, _ := r.health.Spell(r.leader, r.now)
		return length >= retryReplacementAfter // It has had its chance to hand over.
	}
	return reason != failover.None
}

func (r *Replica) anyPeerHasFenced() bool {
	for _, p := range r.peers {
		if p.attends(r.now) && p.report.Fenced == r.term && p.report.WantsChange == r.term {
			return true
		}
	}
	return false
}

// handOverForSlowDisk passes the leadership on, with the log complete, so that no call is sent twice.
func (r *Replica) handOverForSlowDisk(reason failover.Reason) {
	if reason != failover.Slow || r.health.Verdict(r.cfg.ID).Resource != health.Disk || r.maintenance.handOverIn == r.term {
		return
	}
	var heir *peer
	for _, p := range r.peers {
		if r.couldSucceed(p) && (heir == nil || r.betterHeir(p.ID, heir.ID)) {
			heir = p
		}
	}
	if heir != nil && r.MoveLeader(heir.ID, r.now) == nil {
		r.logReplacement()
	}
}

func (r *Replica) betterHeir(id, than uint64) bool {
	if r.health.Lesser(id) != r.health.Lesser(than) {
		return r.health.Lesser(than)
	}
	return r.seniority(id) > r.seniority(than)
}

func (r *Replica) logReplacement() {
	x := &r.replacement
	verdict := r.health.Verdict(x.leader)
	resource, evidence := verdict.Resource, verdict.Evidence()
	// With no verdict and no reason of its own, this replica has joined others that found the leader silent.
	if x.reason == failover.Silent || x.judgedIn == r.term && resource == health.None {
		resource = health.Silent
		evidence = "overdue by " + latency.Text(x.silence)
		if noise := r.health.Noise(r.now); x.silence > noise {
			evidence += ", where its peers pause for up to " + latency.Text(noise)
		} else if x.reason != failover.Silent {
			evidence = "other replicas have found it silent"
		}
	}
	r.log.Info("replacing the leader", "leader", r.name(x.leader), "term", r.term, "resource", resource.String(), "evidence", evidence)
}

// accountForChanges charges the budget for a leader that the policy wanted gone, and later tells
// the policy what came of it. A change that an operator asked for is free.
func (r *Replica) accountForChanges() {
	x := &r.replacement
	if r.leader == raft.None {
		return
	}
	if x.judgedIn != 0 && x.judgedIn < r.term {
		x.judgedIn = 0
		if x.leader != r.leader {
			x.deposed = x.leader
			x.policy.Changed(r.now)
		}
	}
	outcome, judged := x.policy.Review(r.health.Accused(x.deposed), r.health.Accused(r.leader), r.now)
	if judged && r.role == raft.StateLeader {
		r.log.Info("reviewed the change of leader", "former", r.name(x.deposed), "outcome", outcome.String())
	}
}

// healthy reports whether a replica looks able to lead. An election waits for its candidate's disk.
func (r *Replica) healthy(id uint64, unfit bool) bool {
	return !unfit && !r.health.Slow(id) && r.health.SyncsPromptly(id, r.now)
}

func (r *Replica) couldSucceed(p *peer) bool {
	return p.attends(r.now) && p.report.Standing == wire.Standing_STANDING_CONFIRMED && r.healthy(p.ID, p.report.Unfit)
}

// changeAgreed reports whether a quorum wants another leader, and has a healthy one to offer.
func (r *Replica) changeAgreed() bool {
	agreed, successor := 1, r.healthy(r.cfg.ID, r.unfit())
	for _, p := range r.peers {
		if p.attends(r.now) && p.report.WantsChange == r.term {
			agreed++
			successor = successor || r.couldSucceed(p)
		}
	}
	return agreed >= r.quorum && successor
}

// isSuccessor reports whether this replica is the one to campaign, and would win. It does not wait
// for peers that have yet to fence the leader, unless one of them could also think itself the best.
func (r *Replica) isSuccessor() bool {
	if !r.healthy(r.cfg.ID, r.unfit()) || !r.votes() || r.passedOver(r.cfg.ID) {
		return false
	}
	mine, voters, stragglers := r.report(), 1, false
	for _, p := range r.peers {
		if p.ID == r.replacement.leader || !p.attends(r.now) || p.report.Standing != wire.Standing_STANDING_CONFIRMED {
			continue
		}
		if p.report.Term > r.term {
			return false // someone else has started
		}
		if p.report.Fenced != r.term {
			stragglers = stragglers || r.couldSucceed(p) && r.health.Silence(p.ID, r.now) == 0
			continue
		}
		order := compareLogs(p.report, mine)
		if r.couldSucceed(p) && !r.passedOver(p.ID) && cmp.Or(order, cmp.Compare(r.seniority(p.ID), r.seniority(r.cfg.ID))) > 0 {
			return false
		}
		if order <= 0 {
			voters++
		}
	}
	// A straggler joins in as soon as it hears of this fence, so its own report is a round trip away.
	return voters >= r.quorum && (!stragglers || r.due(r.replacement.fencedAt+assessEvery+2*r.health.UsualReply(r.now)))
}

// passedOver reports whether id has less capacity than its peers, and a quorum can elect another
// without its vote.
func (r *Replica) passedOver(id uint64) bool {
	if !r.health.Lesser(id) {
		return false
	}
	others := 0
	if r.healthy(r.cfg.ID, r.unfit()) && r.votes() && !r.health.Lesser(r.cfg.ID) {
		others++
	}
	for _, p := range r.peers {
		if p.report.Fenced == r.term && r.couldSucceed(p) && !r.health.Lesser(p.ID) {
			others++
		}
	}
	return others >= r.quorum
}

// seniority breaks ties between successors: the office goes round, so that it is slow to
// come back to a replica that has just lost it.
func (r *Replica) seniority(id uint64) int {
	return (r.rank(r.replacement.leader) - r.rank(id) + len(r.roster.Members)) % len(r.roster.Members)
}

// unfit reports whether this replica knows that it should not lead.
func (r *Replica) unfit() bool {
	return r.stopping || r.leaving() || r.gossip.diverged || r.fetcher.importing() || r.diskOverwhelmed() || r.stateLoopStuck()
}
