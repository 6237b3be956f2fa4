package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/election"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// This file carries out the decisions of packages election and handover, which state the rules.

func (r *Replica) stepElection() {
	r.election.SpendRisk(r.view())
	if r.election.LeaderIsGone(r.view()) {
		r.forgetLeader()
		return
	}
	if !r.election.SeeksLeader(r.view()) {
		return
	}
	if at, wanted := r.walQueue.RetimeAt(); wanted && r.due(at) { // The last sync's delay may be out of date.
		r.wal.force(r.view(), wal.Record{}, r.walQueue.State())
		r.walQueue.MarkRetiming()
	}
	if !r.election.CampaignIsDue(r.view()) {
		return
	}
	switch choice, voters := r.election.Choose(r.view(), r.gate.Stopping()); choice {
	case election.Wait:
	case election.Ordinary:
		r.raft.Campaign()
	case election.Unanimous:
		r.campaignUnanimously(voters)
	case election.Blocked:
		r.applyRejoinDecision(r.rejoin.CheckDiskAge(r.view(), voters))
	}
	r.election.Postpone(r.view(), r.cannotLead())
}

func (r *Replica) forgetLeader() {
	r.raft.ForgetLeader()
	r.drainRaft()
}

// campaignNow skips the pre-vote, and the voters' loyalty to the present leader.
func (r *Replica) campaignNow() {
	r.raft.CampaignNow()
	r.drainRaft()
}

// campaignUnanimously stands for election if no voter has a better log.
func (r *Replica) campaignUnanimously(voters []*group.Peer) {
	plan, stands := r.election.PlanUnanimous(r.view(), voters)
	if !stands {
		return
	}
	r.applyRejoinDecision(r.rejoin.NoteTerm(r.view(), plan.Term))
	if r.memLog.Last().Index == 0 {
		r.wal.markNoKnownLoss(r.view(), true) // founding: there is nothing to have lost
	}
	if r.adoptTerm(plan.Term); r.raft.Role() != raft.StateFollower {
		r.adoptTerm(plan.Term + 1) // only a follower can be made to campaign
	}
	r.election.BeginUnanimous(r.view(), plan)
	r.campaignNow()
}

// AcceptRisk lets the members now present elect a leader, if that is what they wait for, and the
// credential is root's by the newest users that any of them has.
func (r *Replica) AcceptRisk(credential []byte, exactBump int64, now time.Duration) error {
	r.advance(now)
	err := r.election.AcceptRisk(r.view(), credential, exactBump)
	r.reports.AnnounceIf(err == nil)
	return err
}

func (r *Replica) receiveVoteRequest(p *group.Peer, envelope *wire.Message) {
	m := envelope.Raft
	r.reports.AnnounceIf(r.handover.VoteRequested(p, r.now))
	if !r.election.IsEligible(r.view(), envelope) {
		return
	}
	if r.drainRaft(); !r.election.MayVote(r.view(), p, m) {
		return
	}
	r.applyRejoinDecision(r.rejoin.NoteTerm(r.view(), m.Term))
	if election.AsksUnanimously(r.view(), envelope) && m.Index == 0 && r.memLog.Last() == (wal.Position{}) {
		r.wal.markNoKnownLoss(r.view(), true) // founding
	}
	r.election.Voting(r.view(), p, envelope)
	r.voteRequester = envelope.Boot
	r.raft.Step(r.raft.FromWire(p.ID, m))
	r.drainRaft()
	r.voteRequester = 0
}

// tagElection is given the entries that Raft has just logged, before they are stored or sent. It tags the empty entry with
// which this replica begins to lead, if the election was unanimous (package forks). Among few voters it always does, even if
// they trust their disks. The entry also gives each elector a rejoin mark, unless no process was confirmed before, as at a founding.
func (r *Replica) tagElection(entries []*raftpb.Entry) {
	v := r.view()
	electors := r.election.Electors(v)
	i := slices.IndexFunc(entries, func(e *raftpb.Entry) bool { return e.GetTerm() == r.raft.Term() })
	if i < 0 || electors == nil && len(v.Voters()) > members.FewVoters {
		return
	}
	first := &wire.Entry{Tag: forks.Tag(v, entries[i].GetIndex())}
	if electors != nil && r.memLog.Last().Index > 0 {
		for n, incarnation := range electors {
			r.rejoin.MarkElector(v, r.election.ElectorID(v, n), incarnation)
		}
		r.applyRejoinDecision(r.rejoin.LearnMarks(v, r.election.Newcomers()))
		first.RejoinMarks = r.rejoin.Marks()
	}
	entries[i].Data, _ = first.MarshalVT() // it cannot fail
}

// NewInOffice reports whether this replica leads, and has yet to run the lease clock for a while. A client's request to move
// it should wait, or a series of them could stop that clock: each change loses a moment, and all of a term that has no tick.
func (r *Replica) NewInOffice(now time.Duration) bool {
	return r.raft.Leads() && !r.cannotLead() && !r.clock.Settled(r.applied(), now)
}

// MoveLeader makes one attempt to hand over to another member. Writes pause only briefly, and only for a member that looks able.
func (r *Replica) MoveLeader(to uint64, now time.Duration) error {
	r.advance(now)
	return r.handover.Begin(r.view(), to)
}
