package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const (
	// campaignRetry doubles with each failure, up to maxRetryDoublings times.
	campaignRetry     = 30 * time.Millisecond
	maxRetryDoublings = 4
	// firstPatience bounds the further wait for a slow voter that is needed. It doubles in the same way.
	firstPatience        = 4 * time.Second
	maxPatienceDoublings = 3

	// riskLasts is how long an operator's acceptance of risk waits for an election.
	riskLasts = 30 * time.Second
)

// election is the timers of elections, and the gate on who may vote in them. Raft's own
// timers draw from a source that cannot be replayed, so only a leader ever ticks.
type election struct {
	heardLeaderAt time.Duration
	leaderKnownAt time.Duration
	retryAt       time.Duration
	failures      int
	asker         uint64 // the run whose vote request is being answered
	riskUntil     time.Duration
	roster        uint64   // the version whose voters the latest campaign asked
	vouched       []uint64 // the processes that could attest at a campaign at risk, since there was last a leader

	peers group.PerPeer[electionPeer]

	unanimous          unanimousVote
	askedUnanimouslyIn uint64 // the term of the latest such election that asked for this replica's vote
	unanimousRequests  uint64 // how many have
}

// An electionPeer is what a peer has said as a voter, and as a candidate.
type electionPeer struct {
	warning   voterWarning
	newcomers *wire.Floors // that its latest unanimous campaign would let in
}

// A unanimousVote is an election for when fewer than a quorum are confirmed, as after a
// power cut. Any voter may have forgotten something, but not all who held any one thing. So
// if every one of them finds the candidate's log at least as good as its own, it lacks nothing.
type unanimousVote struct {
	term     uint64
	needed   int
	electors []uint64          // the boots that have granted
	grants   []*raftpb.Message // kept from raft until all have

	newcomers *wire.Floors

	// If it rests on an operator's word: when that lapses, and who was present.
	riskUntil time.Duration
	present   []*group.Peer
}

func (r *Replica) stepElection() {
	e := &r.election
	if r.role == raft.StateLeader {
		return
	}
	if r.leader != raft.None {
		if r.due(e.heardLeaderAt + group.LeaderTimeout) {
			r.forgetLeader()
		}
		return
	}
	if !r.group.Votes() || r.forks.Outgrown() || r.group.Quorum() == 1 && !r.due(r.startedAt+r.cfg.ListenFirst) {
		return
	}
	r.retimeDisk()
	if !r.due(e.retryAt) || !r.due(e.retryAt+r.patienceForVotes()) {
		return
	}
	if r.walQueue.Idle() && r.view().RosterIsRecent() { // a campaign cannot start before the disk is free
		if voters, obstacle := r.unanimousVoters(); voters != nil && obstacle == "" {
			r.campaignUnanimously(voters)
		} else if r.rejoin.Confirmed() && !r.stopping && !r.diverged {
			e.failures++
			_ = r.raft.Campaign()
		} else if voters != nil {
			r.obey(r.rejoin.CheckDiskAge(r.view(), voters))
		}
	}
	r.postponeCampaign()
}

func (r *Replica) forgetLeader() {
	_ = r.raft.ForgetLeader()
	r.drainRaft()
}

// postponeCampaign leaves time for an election in progress: two round trips and two syncs.
func (r *Replica) postponeCampaign() {
	var disks time.Duration
	if usual := r.health.UsualDisk(r.now); usual < time.Minute {
		// The latest sync may have been one long hang. Disks that stay slow get patienceForVotes.
		disks = 4 * (min(usual, group.HeartbeatInterval) + min(r.health.UsualReply(r.now), group.HeartbeatInterval))
	}
	wait := campaignRetry<<min(r.election.failures, maxRetryDoublings) + disks
	if r.unfit() || r.health.Slow(r.cfg.ID) {
		wait *= 3
	}
	r.election.retryAt = r.now + wait + r.jitter(wait)
	r.due(r.election.retryAt)
}

// patienceForVotes is how much longer to wait, after failures, when no election can do without
// some slow disk or distant voter. Otherwise each campaign would end the last before that vote arrived.
func (r *Replica) patienceForVotes() time.Duration {
	if r.election.failures == 0 {
		if r.role == raft.StateCandidate {
			return r.distance()
		}
		return 0
	}
	var confirmed []time.Duration
	var needed time.Duration // a unanimous election needs the slowest
	count := func(recovery wire.Standing, delay time.Duration) {
		if needed = max(needed, delay); recovery == wire.Standing_STANDING_CONFIRMED {
			confirmed = append(confirmed, delay)
		}
	}
	count(r.rejoin.Standing(), r.walQueue.Delay(r.now))
	for _, p := range r.group.Peers() {
		if p.PresentVoter(r.now) {
			count(p.Report.Standing, time.Duration(p.Report.DiskDelay)+r.health.Reply(p.ID, r.now))
		}
	}
	if len(confirmed) >= r.group.Quorum() {
		slices.Sort(confirmed)
		needed = confirmed[r.group.Quorum()-1]
		if r.campaignsFirst() {
			needed = max(needed/3, needed-r.distance())
		}
	}
	return min(3*needed, firstPatience<<min(r.election.failures-1, maxPatienceDoublings))
}

// distance is the part of a quorum's round trip that postponeCampaign does not allow for.
func (r *Replica) distance() time.Duration {
	return min(max(0, r.health.UsualReply(r.now)-group.HeartbeatInterval), group.LeaderTimeout)
}

// campaignsFirst reports whether this replica has the best log of the voters present. It then retries
// before the others: between distant members, the jitter is too small to keep the vote from splitting.
func (r *Replica) campaignsFirst() bool {
	last := r.memLog.Last()
	return !slices.ContainsFunc(r.group.Peers(), func(p *group.Peer) bool {
		return p.PresentVoter(r.now) && p.Confirmed() &&
			cmp.Or(cmp.Compare(p.Report.LastTerm, last.Term), cmp.Compare(p.Report.LastIndex, last.Index), cmp.Compare(r.cfg.ID, p.ID)) > 0
	})
}

func (r *Replica) resetElection() {
	e := &r.election
	if r.leader != raft.None {
		e.failures, e.riskUntil, e.heardLeaderAt, e.leaderKnownAt = 0, 0, r.now, r.now
		e.vouched = nil
	}
	if r.role == raft.StateCandidate {
		e.roster = r.group.Roster().Version
	}
	if r.role == raft.StateLeader && r.term == e.unanimous.term {
		r.obey(r.rejoin.LearnMarks(r.view(), e.unanimous.newcomers))
		r.obey(r.rejoin.NoteElectors(r.view(), r.term, e.unanimous.electors))
	}
	r.postponeCampaign()
}

// campaignNow skips the pre-vote, and the voters' loyalty to the present leader.
func (r *Replica) campaignNow() {
	r.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &r.cfg.ID, Term: new(r.term)})
	r.drainRaft()
}

// unanimousVoters returns the peers present, if only a unanimous election can give the
// cluster a leader, and what stands in the way of one.
func (r *Replica) unanimousVoters() (voters []*group.Peer, obstacle string) {
	if r.view().ReportedLeader() != nil || r.group.Self() == nil {
		return nil, ""
	}
	voters = []*group.Peer{}
	var missing, emptied, existing []string
	confirmed, vouching, founding := 0, 0, r.group.Roster().Version == members.Founders
	count := func(name string, report *wire.Report) {
		if report.Standing == wire.Standing_STANDING_CONFIRMED {
			confirmed++
		}
		if report.Vouches {
			vouching++
		}
		if !report.Whole {
			emptied = append(emptied, name)
		}
		if report.Existing {
			existing = append(existing, name)
		}
		founding = founding && report.LastIndex == 0 && (report.Whole || report.Term == 0)
	}
	if r.group.Votes() {
		own := &wire.Report{Term: r.term, LastIndex: r.memLog.Last().Index, Existing: r.cfg.Existing}
		r.rejoin.Describe(r.view(), own, r.walQueue.State().Whole)
		count(r.group.Name(r.cfg.ID), own)
	}
	census := r.forks.TakeCensus(r.view())
	for _, p := range r.group.Peers() {
		if p.PresentVoter(r.now) {
			voters = append(voters, p)
			count(p.Name, p.Report)
		} else if !p.Learner && r.forks.ConflictsNow(p, r.now) && census.Founding() {
			emptied = append(emptied, p.Name)
		} else if !p.Learner {
			missing = append(missing, p.Name)
		}
	}
	needless := confirmed >= r.group.Quorum() || vouching >= r.group.Quorum() && r.group.Quorum() > 1 // The latter are about to resume.
	switch {
	case needless && !r.disks.CopyBlocksQuorum(r.view(), r.rejoin.Admitted()):
		return nil, ""
	case founding && len(existing) > 0:
		obstacle = fmt.Sprintf("waiting to be called by a member that has the data: with --initial-cluster-state existing, %s cannot found a cluster",
			strings.Join(existing, ", "))
	case !r.view().HearsQuorum():
		obstacle = fmt.Sprintf("waiting for a majority: %s cannot be reached", strings.Join(missing, ", "))
	case r.riskDeadline() != 0:
	case len(missing) > 0 && founding:
		obstacle = fmt.Sprintf("waiting for %s: founding a cluster takes every member%s", strings.Join(missing, ", "), riskAdvice)
	case len(missing) > 0:
		obstacle = fmt.Sprintf("waiting for %s: only %d of %d replicas are confirmed, and a restarted one cannot tell whether its disk is old%s%s",
			strings.Join(missing, ", "), confirmed, len(r.group.Voters()), r.rejoin.KnownLoss(r.view(), voters), riskAdvice)
	case r.rejoin.FirstDoubt(r.view(), voters) != "":
		obstacle = "waiting for an operator, or to be called by a member that has the data: " + r.rejoin.FirstDoubt(r.view(), voters) + riskAdvice
	case !founding && len(emptied) > len(r.group.Voters())-r.group.Quorum():
		obstacle = fmt.Sprintf("waiting for an operator: the disks of %s are empty or damaged or were found to be old, which is more than a minority%s", strings.Join(emptied, ", "), riskAdvice)
	case r.forks.AllPredateRoster(r.view(), voters):
		obstacle = "waiting to be called by a member that has the data: the voters' disks are older than the membership that they have heard of" + riskAdvice
	case len(census.Started) > 0 && len(emptied)+len(census.Restored) > len(r.group.Voters())-r.group.Quorum():
		obstacle = fmt.Sprintf("waiting for an operator: %s have just been restored, but the longer history "+
			"of %s would replace theirs; to prevent that, move the latter's data folders aside%s",
			strings.Join(census.Restored, ", "), strings.Join(census.Started, ", "), riskAdvice)
	}
	return voters, obstacle
}

const riskAdvice = "; `steadyhand accept-risk` goes on with those present, and may lose writes"

// AcceptRisk lets the members now present elect a leader, if that is what they wait for, and the
// credential is root's by the newest users that any of them has.
func (r *Replica) AcceptRisk(credential []byte, now time.Duration) error {
	r.advance(now)
	switch _, obstacle := r.unanimousVoters(); {
	case obstacle == "" || r.role == raft.StateLeader:
		return errors.New(cmp.Or(r.stuckVoter(), "the cluster is not waiting for an operator"))
	case !strings.HasSuffix(obstacle, riskAdvice):
		return errors.New(obstacle)
	}
	if err := r.refuseRisk(credential); err != nil {
		return err
	}
	r.election.riskUntil, r.gossip.urgent = now+riskLasts, true
	r.log.Warn("an operator accepted the risk of losing writes")
	return nil
}

// stuckVoter says what to do if a restarted voter can be confirmed only with the help of one that cannot write, or returns "".
// That one is running, and may have the only copy of a write, so no risk is accepted until it has been stopped.
func (r *Replica) stuckVoter() string {
	var stuck []string
	working, unconfirmed := 0, 0
	count := func(name string, standing wire.Standing, diskDelay time.Duration) {
		switch {
		case diskDelay >= stalledAfter:
			stuck = append(stuck, name)
		case standing == wire.Standing_STANDING_UNCONFIRMED:
			unconfirmed++
		default:
			working++
		}
	}
	if r.group.Votes() {
		count(r.group.Name(r.cfg.ID), r.rejoin.Standing(), r.walQueue.Delay(r.now))
	}
	for _, p := range r.group.Peers() {
		if p.PresentVoter(r.now) {
			count(p.Name, p.Report.Standing, time.Duration(p.Report.DiskDelay))
		}
	}
	if len(stuck) == 0 || working >= r.group.Quorum() || working+unconfirmed < r.group.Quorum() {
		return ""
	}
	return fmt.Sprintf("waiting for the disk of %s, which is full or hung, since too few others are confirmed: mend it, "+
		"or else stop that replica and run `steadyhand accept-risk`, which may lose writes", strings.Join(stuck, ", "))
}

// riskLeft is how much longer the word that an operator gave to this replica holds.
func (r *Replica) riskLeft() time.Duration {
	if r.now >= r.election.riskUntil || r.betterJudge() != nil {
		return 0
	}
	return r.election.riskUntil - r.now
}

// riskDeadline is when the latest word that an operator gave to any of those present lapses, or 0 if all have.
// A learner's counts, since it may be the only one that knows the users. That of a member with older users does not.
func (r *Replica) riskDeadline() time.Duration {
	until := r.now + r.riskLeft()
	for _, p := range r.group.Peers() {
		if p.Report.RiskUntil == 0 || !p.Present(r.now) || r.hasOlderUsers(p) {
			continue
		}
		until = max(until, time.Duration(p.Report.RiskUntil))
	}
	if until == r.now {
		return 0
	}
	return until
}

// riskIsOver reports whether the campaign rests on an operator's word that has lapsed, or was begun
// without a voter that has since returned.
func (r *Replica) riskIsOver() bool {
	u := &r.election.unanimous
	returned := func(p *group.Peer) bool { return p.PresentVoter(r.now) && !slices.Contains(u.present, p) }
	return u.riskUntil != 0 && (r.now >= u.riskUntil || slices.ContainsFunc(r.group.Peers(), returned))
}

// campaignUnanimously stands for election if no voter has a better log.
func (r *Replica) campaignUnanimously(voters []*group.Peer) {
	mine := &wire.Report{LastTerm: r.memLog.Last().Term, LastIndex: r.memLog.Last().Index}
	term, riskUntil := r.term, r.riskDeadline()
	for _, p := range voters {
		if p.Report.RosterVersion > r.group.Roster().Version {
			return // these are no longer the voters, and it is about to say who are
		}
		if cmp.Or(compareLogs(p.Report, mine), cmp.Compare(r.cfg.ID, p.ID)) > 0 {
			return
		}
		term = max(term, p.Report.Term)
	}
	if riskUntil != 0 {
		term = lineage.NextEra(term, r.cfg.Rand) // the missing members may have used the next few terms
	} else if r.forks.Lineage(r.view()).JustRestored() {
		term = lineage.FoundingTerm(term, r.cfg.Rand)
	}
	sparesMissing := riskUntil != 0 && r.floorsOutlastRisk(voters)
	r.obey(r.rejoin.NoteTerm(r.view(), term))
	r.election.failures++
	if mine.LastIndex == 0 {
		r.markWhole(true) // founding: there is nothing to have lost
	}
	// The term must be new to every voter, or this replica might have led it before its disk went back.
	if r.adoptTerm(term); r.role != raft.StateFollower {
		r.adoptTerm(term + 1) // only a follower can be made to campaign
	}
	r.election.unanimous = unanimousVote{term: r.term + 1, needed: len(voters), electors: []uint64{r.incarnation}}
	r.election.unanimous.riskUntil, r.election.unanimous.present = riskUntil, voters
	r.election.unanimous.newcomers = r.rejoin.Newcomers(r.view(), rejoin.Campaign{Term: r.term + 1, Voters: voters, AtRisk: riskUntil != 0, SparesMissing: sparesMissing})
	r.campaignNow()
}

func compareLogs(a, b *wire.Report) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
}

func (r *Replica) electors() []uint64 {
	if u := &r.election.unanimous; r.role == raft.StateLeader && r.term == u.term {
		return u.electors
	}
	return nil
}

// A voterWarning is a voter's word that it may have helped to elect a leader unanimously. That leader counts
// acknowledgements from lost disks at once, which is safe only if no campaign can still use their forgotten
// votes. Those who were asked have no such campaign, but a learner whose promotion they had not heard of
// may. So a candidate counts this voter only in a campaign that began after the warning. By then the runs
// that cast any forgotten vote had ended.
type voterWarning struct {
	number  uint64
	heardIn uint64 // the candidate's term when it first heard that number
}

func (w *voterWarning) note(number, term uint64) {
	if number != 0 && number != w.number {
		w.number, w.heardIn = number, term
	}
}

// warningForCandidates returns the number of this voter's warning, or 0. Once the log has an entry of
// the unanimous election's term, Raft itself refuses a campaign from before it.
func (r *Replica) warningForCandidates() uint64 {
	if r.election.askedUnanimouslyIn > r.memLog.Last().Term {
		return r.incarnation + r.election.unanimousRequests
	}
	return 0
}

func (r *Replica) receiveVoteRequest(p *group.Peer, envelope *wire.Message) {
	m := envelope.Raft
	unanimous := m.Unanimous && envelope.ToBoot == r.incarnation && raftpb.MessageType(m.Type) == raftpb.MsgVote
	if !r.rejoin.Confirmed() && !unanimous {
		return
	}
	r.drainRaft()
	if !r.mayVoteIn(m.Term) {
		return
	}
	if m.Unanimous && r.rejoin.Doubt(r.view()) != "" && r.riskDeadline() == 0 {
		return // The candidate has yet to hear of the doubt, or cannot read it.
	}
	if m.Unanimous && m.Term == r.term && r.walQueue.State().Vote == p.ID {
		return // Raft would repeat that vote, which another run of the candidate's may have won by.
	}
	r.obey(r.rejoin.NoteTerm(r.view(), m.Term))
	if unanimous && m.Index == 0 && r.memLog.Last() == (wal.Position{}) {
		r.markWhole(true)
	}
	if m.Unanimous { // A confirmed voter's grant counts even if the request was meant for an earlier run.
		r.election.askedUnanimouslyIn = max(r.election.askedUnanimouslyIn, m.Term)
		r.election.unanimousRequests++
	}
	if m.Unanimous && m.Term >= r.term {
		r.election.peers.Of(p).newcomers = m.Newcomers
	}
	r.election.asker = envelope.Boot
	r.stepRaft(r.fromWire(p.ID, m))
	r.drainRaft()
	r.election.asker = 0
}

// noteVoteLeaving sets the floor of a unanimous election. One that this replica refuses, or never answers, lets nobody in.
func (r *Replica) noteVoteLeaving(m *raftpb.Message) {
	e := &r.election
	if m.GetType() == raftpb.MsgVoteResp && !m.GetReject() && e.unanimousRequests > 0 && m.GetTerm() <= e.askedUnanimouslyIn {
		r.obey(r.rejoin.GrantingVote(r.view(), m.GetTerm(), e.peers.Of(r.group.Peer(m.GetTo())).newcomers))
	}
}

func (r *Replica) receiveVote(p *group.Peer, envelope *wire.Message) {
	if envelope.ToBoot != r.incarnation {
		return // it was earned by an earlier run's log
	}
	m, u := r.fromWire(p.ID, envelope.Raft), &r.election.unanimous
	if r.term == r.rejoin.SupersededIn() && !r.rejoin.Confirmed() {
		return
	}
	if r.view().InLaterEpoch(m.GetTerm()) {
		return // this replica has abandoned that era
	}
	if m.GetType() == raftpb.MsgVoteResp && r.election.roster != r.group.Roster().Version {
		return // a quorum of the new voters need not meet one that has elected another in this term
	}
	if m.GetType() != raftpb.MsgVoteResp || m.GetTerm() != u.term || m.GetReject() {
		warning := &r.election.peers.Of(p).warning
		warning.note(envelope.Raft.Warning, r.term)
		if m.GetReject() || m.GetTerm() > warning.heardIn && r.rejoin.Confirmed() { // Raft counts this run's own vote too.
			r.stepRaft(m)
		}
		return
	}
	for _, grant := range u.grants {
		if grant.GetFrom() == p.ID {
			return
		}
	}
	if len(u.grants) == u.needed || r.riskIsOver() {
		return
	}
	u.grants, u.electors = append(u.grants, m), append(u.electors, envelope.Boot)
	if len(u.grants) == u.needed {
		for _, grant := range u.grants {
			r.stepRaft(grant)
		}
	}
}

// floorsOutlastRisk reports whether the voters in an election on an operator's word know of every floor that a missing member has.
// It took a quorum of the others to set one. A run stops vouching when it votes, but forgets nothing, so it counts for a retry too.
func (r *Replica) floorsOutlastRisk(voters []*group.Peer) bool {
	remembering := 0
	count := func(run uint64, canAttest bool) {
		if canAttest && !slices.Contains(r.election.vouched, run) {
			r.election.vouched = append(r.election.vouched, run)
		}
		if slices.Contains(r.election.vouched, run) {
			remembering++
		}
	}
	count(r.incarnation, r.rejoin.CanAttest(r.view()))
	for _, p := range voters {
		count(p.Incarnation, p.Report.Vouches)
	}
	return remembering >= len(r.group.Voters())-r.group.Quorum() && len(voters)+1 < len(r.group.Voters())
}

// mayVoteIn reports whether this replica may be asked for its vote in a term. For a new era it must see for itself
// that the election is needed and allowed, since the request may have been held up while the cluster mended.
func (r *Replica) mayVoteIn(term uint64) bool {
	if !r.view().InLaterEpoch(term) {
		return true
	}
	voters, obstacle := r.unanimousVoters()
	return voters != nil && obstacle == ""
}

// markElectors gives a rejoin mark to each process that has elected this leader unanimously. It returns the marks for
// the term's first entry, or nil after any other election, or a founding, before which no process was confirmed.
func (r *Replica) markElectors() *wire.Floors {
	if r.electors() == nil || r.memLog.Last().Index == 0 {
		return nil
	}
	for i, run := range r.electors() {
		member := r.cfg.ID
		if i > 0 {
			member = r.election.unanimous.grants[i-1].GetFrom()
		}
		r.rejoin.MarkElector(r.view(), member, run)
	}
	r.obey(r.rejoin.LearnMarks(r.view(), r.election.unanimous.newcomers))
	return r.rejoin.Marks()
}
