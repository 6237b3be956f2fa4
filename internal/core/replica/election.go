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
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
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
	oustedIn      uint64   // the term in which this run last gave way to another, which voids its campaign and unsent votes
	leftIn        uint64   // the term that this run last left for a later era, whose election no longer admits it
	vouched       []uint64 // the runs that did at a campaign on an operator's word, since there was last a leader

	unanimous          unanimousVote
	askedUnanimouslyIn uint64 // the term of the latest such election that asked for this replica's vote
	unanimousRequests  uint64 // how many have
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
	present   []*peer
}

func (r *Replica) stepElection() {
	e := &r.election
	if r.role == raft.StateLeader {
		return
	}
	if r.leader != raft.None {
		if r.due(e.heardLeaderAt + leaderTimeout) {
			r.forgetLeader()
		}
		return
	}
	if !r.votes() || r.outgrown() || r.quorum == 1 && !r.due(r.startedAt+r.cfg.ListenFirst) {
		return
	}
	r.retimeDisk()
	if !r.due(e.retryAt) || !r.due(e.retryAt+r.patienceForVotes()) {
		return
	}
	if r.walQueue.Idle() && r.rosterIsRecent() { // a campaign cannot start before the disk is free
		if voters, obstacle := r.unanimousVoters(); voters != nil && obstacle == "" {
			r.campaignUnanimously(voters)
		} else if r.recovery.confirmed() && !r.stopping && !r.gossip.diverged {
			e.failures++
			_ = r.raft.Campaign()
		} else if voters != nil && !r.recovery.admitted() && !r.recovery.caughtUp && r.recordProvesDiskOld(voters) {
			r.markOld()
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
		disks = 4 * (min(usual, heartbeatEvery) + min(r.health.UsualReply(r.now), heartbeatEvery))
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
	count(r.recovery.level, r.diskDelay())
	for _, p := range r.peers {
		if p.attends(r.now) {
			count(p.report.Standing, time.Duration(p.report.DiskDelay)+r.health.Reply(p.ID, r.now))
		}
	}
	if len(confirmed) >= r.quorum {
		slices.Sort(confirmed)
		needed = confirmed[r.quorum-1]
		if r.campaignsFirst() {
			needed = max(needed/3, needed-r.distance())
		}
	}
	return min(3*needed, firstPatience<<min(r.election.failures-1, maxPatienceDoublings))
}

// distance is the part of a quorum's round trip that postponeCampaign does not allow for.
func (r *Replica) distance() time.Duration {
	return min(max(0, r.health.UsualReply(r.now)-heartbeatEvery), leaderTimeout)
}

// campaignsFirst reports whether this replica has the best log of the voters present. It then retries
// before the others: between distant members, the jitter is too small to keep the vote from splitting.
func (r *Replica) campaignsFirst() bool {
	last := r.memLog.last()
	return !slices.ContainsFunc(r.peers, func(p *peer) bool {
		return p.attends(r.now) && p.report.Standing == wire.Standing_STANDING_CONFIRMED &&
			cmp.Or(cmp.Compare(p.report.LastTerm, last.Term), cmp.Compare(p.report.LastIndex, last.Index), cmp.Compare(r.cfg.ID, p.ID)) > 0
	})
}

func (r *Replica) resetElection() {
	e := &r.election
	if r.leader != raft.None {
		e.failures, e.riskUntil, e.heardLeaderAt, e.leaderKnownAt = 0, 0, r.now, r.now
		e.vouched = nil
	}
	if r.role == raft.StateCandidate {
		e.roster = r.roster.Version
	}
	if r.role == raft.StateLeader && r.term == e.unanimous.term {
		r.learnFloors(e.unanimous.newcomers)
		r.noteElectors(r.term, e.unanimous.electors)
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
func (r *Replica) unanimousVoters() (voters []*peer, obstacle string) {
	if r.reportedLeader() != nil || r.self == nil {
		return nil, ""
	}
	voters = []*peer{}
	var missing, emptied, existing []string
	confirmed, vouching, founding := 0, 0, r.roster.Version == members.Founders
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
	if r.votes() {
		count(r.name(r.cfg.ID), r.report())
	}
	census := r.takeRestoreCensus()
	for _, p := range r.peers {
		if p.attends(r.now) {
			voters = append(voters, p)
			count(p.Name, p.report)
		} else if !p.Learner && p.conflictsNow(r.now) && census.founding() {
			emptied = append(emptied, p.Name)
		} else if !p.Learner {
			missing = append(missing, p.Name)
		}
	}
	needless := confirmed >= r.quorum || vouching >= r.quorum && r.quorum > 1 // The latter are about to resume.
	switch {
	case needless && !r.copyBlocksQuorum():
		return nil, ""
	case founding && len(existing) > 0:
		obstacle = fmt.Sprintf("waiting to be called by a member that has the data: with --initial-cluster-state existing, %s cannot found a cluster",
			strings.Join(existing, ", "))
	case !r.hearsQuorum():
		obstacle = fmt.Sprintf("waiting for a majority: %s cannot be reached", strings.Join(missing, ", "))
	case r.riskDeadline() != 0:
	case len(missing) > 0 && founding:
		obstacle = fmt.Sprintf("waiting for %s: founding a cluster takes every member%s", strings.Join(missing, ", "), riskAdvice)
	case len(missing) > 0:
		obstacle = fmt.Sprintf("waiting for %s: only %d of %d replicas are confirmed, and a restarted one cannot tell whether its disk is old%s%s",
			strings.Join(missing, ", "), confirmed, len(r.voters), r.knownLoss(voters), riskAdvice)
	case r.firstDoubt(voters) != "":
		obstacle = "waiting for an operator, or to be called by a member that has the data: " + r.firstDoubt(voters) + riskAdvice
	case !founding && len(emptied) > len(r.voters)-r.quorum:
		obstacle = fmt.Sprintf("waiting for an operator: the disks of %s are empty or damaged or were found to be old, which is more than a minority%s", strings.Join(emptied, ", "), riskAdvice)
	case r.allPredateRoster(voters):
		obstacle = "waiting to be called by a member that has the data: the voters' disks are older than the membership that they have heard of" + riskAdvice
	case len(census.started) > 0 && len(emptied)+len(census.restored) > len(r.voters)-r.quorum:
		obstacle = fmt.Sprintf("waiting for an operator: %s have just been restored, but the longer history "+
			"of %s would replace theirs; to prevent that, move the latter's data folders aside%s",
			strings.Join(census.restored, ", "), strings.Join(census.started, ", "), riskAdvice)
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
	if r.votes() {
		count(r.name(r.cfg.ID), r.recovery.level, r.diskDelay())
	}
	for _, p := range r.peers {
		if p.attends(r.now) {
			count(p.Name, p.report.Standing, time.Duration(p.report.DiskDelay))
		}
	}
	if len(stuck) == 0 || working >= r.quorum || working+unconfirmed < r.quorum {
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
	for _, p := range r.peers {
		if p.report.RiskUntil == 0 || !p.present(r.now) || r.hasOlderUsers(p) {
			continue
		}
		until = max(until, time.Duration(p.report.RiskUntil))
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
	returned := func(p *peer) bool { return p.attends(r.now) && !slices.Contains(u.present, p) }
	return u.riskUntil != 0 && (r.now >= u.riskUntil || slices.ContainsFunc(r.peers, returned))
}

// campaignUnanimously stands for election if no voter has a better log.
func (r *Replica) campaignUnanimously(voters []*peer) {
	mine := r.report()
	term, riskUntil := r.term, r.riskDeadline()
	for _, p := range voters {
		if p.report.RosterVersion > r.roster.Version {
			return // these are no longer the voters, and it is about to say who are
		}
		if cmp.Or(compareLogs(p.report, mine), cmp.Compare(r.cfg.ID, p.ID)) > 0 {
			return
		}
		term = max(term, p.report.Term)
	}
	if riskUntil != 0 {
		term = lineage.NextEra(term, r.cfg.Rand) // the missing members may have used the next few terms
	} else if r.lineage().JustRestored() {
		term = lineage.FoundingTerm(term, r.cfg.Rand)
	}
	sparesMissing := riskUntil != 0 && r.floorsOutlastRisk(voters)
	r.noteTerm(term)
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
	r.election.unanimous.newcomers = r.nameNewcomers(&r.election.unanimous, sparesMissing)
	r.campaignNow()
}

func compareLogs(a, b *wire.Report) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
}

// electedBy reports whether p's present run elected this replica unanimously in this term, and may yet be admitted for that.
// One that holds an entry of the term has had its chance.
func (r *Replica) electedBy(p *peer) bool {
	return slices.Contains(r.electors(), p.incarnation) && p.report.LastTerm < r.term && !r.missedAdmission(p.ID, p.incarnation, &wire.Mark{Term: r.term})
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
	if r.election.askedUnanimouslyIn > r.memLog.last().Term {
		return r.incarnation + r.election.unanimousRequests
	}
	return 0
}

func (r *Replica) receiveVoteRequest(p *peer, envelope *wire.Message) {
	m := envelope.Raft
	unanimous := m.Unanimous && envelope.ToBoot == r.incarnation && raftpb.MessageType(m.Type) == raftpb.MsgVote
	if !r.recovery.confirmed() && !unanimous {
		return
	}
	r.drainRaft()
	if !r.mayVoteIn(m.Term) {
		return
	}
	if m.Unanimous && r.doubt() != "" && r.riskDeadline() == 0 {
		return // The candidate has yet to hear of the doubt, or cannot read it.
	}
	if m.Unanimous && m.Term == r.term && r.walQueue.State().Vote == p.ID {
		return // Raft would repeat that vote, which another run of the candidate's may have won by.
	}
	r.noteTerm(m.Term)
	if unanimous && m.Index == 0 && r.memLog.last() == (wal.Position{}) {
		r.markWhole(true)
	}
	if m.Unanimous { // A confirmed voter's grant counts even if the request was meant for an earlier run.
		r.election.askedUnanimouslyIn = max(r.election.askedUnanimouslyIn, m.Term)
		r.election.unanimousRequests++
	}
	if m.Unanimous && m.Term >= r.term {
		p.newcomers = m.Newcomers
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
		if newcomers := r.peer(m.GetTo()).newcomers; newcomers != nil {
			r.learnFloors(newcomers)
		} else { // The candidate is of the last release.
			r.raiseFloor(everyone, &wire.Mark{Term: m.GetTerm()})
		}
	}
}

func (r *Replica) receiveVote(p *peer, envelope *wire.Message) {
	if envelope.ToBoot != r.incarnation {
		return // it was earned by an earlier run's log
	}
	m, u := r.fromWire(p.ID, envelope.Raft), &r.election.unanimous
	if r.term == r.election.oustedIn && !r.recovery.confirmed() {
		return
	}
	if r.inLaterEra(m.GetTerm()) {
		return // this replica has abandoned that era
	}
	if m.GetType() == raftpb.MsgVoteResp && r.election.roster != r.roster.Version {
		return // a quorum of the new voters need not meet one that has elected another in this term
	}
	if m.GetType() != raftpb.MsgVoteResp || m.GetTerm() != u.term || m.GetReject() {
		p.warning.note(envelope.Raft.Warning, r.term)
		if m.GetReject() || m.GetTerm() > p.warning.heardIn && r.recovery.confirmed() { // Raft counts this run's own vote too.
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
