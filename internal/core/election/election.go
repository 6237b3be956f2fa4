// Package election decides when a replica campaigns, and which vote requests and votes reach Raft.
//
// Raft's own election timer draws from a source that cannot be replayed, so only a leader ever ticks, and the timers are
// here. Raft also assumes that every voter remembers its promises. Here only a confirmed process does (package rejoin),
// so there are two kinds of election:
//
//   - An ordinary election is Raft's, among confirmed processes.
//   - A unanimous election is for when fewer than a quorum are confirmed, as after a power cut or at the founding.
//     It needs every voter, unless an operator accepts the risk of going on without some (unanimous.go, risk.go).
//
// Invariants:
//
//   - An unconfirmed process votes only in a unanimous election, and only if the request names its incarnation.
//   - A vote counts only for the process, and under the roster, that asked for it.
//   - A unanimous election's term is new to every voter, and Raft sees none of its votes until all have come.
//
// For example, the leader of five dies. After group.LeaderTimeout, LeaderIsGone has each follower forget it. The first
// follower for which CampaignIsDue is told by Choose to hold an Ordinary election. MayVote lets its request through at
// the others, and CountVote passes their answers to Raft. Package replacement usually acts long before that.
package election

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/authority"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/limits/disklimit"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
	"github.com/quarrystone/steadyhand/internal/core/replication/walqueue"
)

// Config is what a Driver needs. replica.Config describes the first three fields. The Driver only reads the other parts.
type Config struct {
	ListenFirst time.Duration
	Existing    bool
	Rand        *rand.Rand
	Log         *slog.Logger

	Process *rejoin.Process
	Forks   *forks.Guard
	Judge   *authority.Judge
	Disks   *disklimit.Governor
	WAL     *walqueue.Queue
}

// A Driver is one process's part in elections, as a candidate and as a voter.
type Driver struct {
	cfg       Config
	startedAt time.Duration

	heardLeaderAt time.Duration
	leaderKnownAt time.Duration
	retryAt       time.Duration
	failures      int    // campaigns since there was last a leader
	roster        uint64 // the version whose voters the latest campaign asked

	unanimous          unanimousVote // this replica's latest such campaign
	askedUnanimouslyIn uint64        // the term of the latest such election that asked for this replica's vote
	unanimousRequests  uint64        // how many have

	riskUntil time.Duration // when an operator's acceptance at this replica lapses
	riskBump  int64         // the exact bump that it asked for
	attested  []uint64      // the processes that could attest at a campaign at risk, since there was last a leader

	// Once that acceptance has led to a leader: the peers' processes that were then present, and how many of them were voters.
	riskWith   map[uint64]bool
	riskVoters int

	peers group.PerPeer[peer]
}

// A peer is what another member has said as a voter, and as a candidate.
type peer struct {
	warning   warning
	newcomers *wire.RejoinMarks // the rejoin marks that a vote in its latest unanimous campaign sets
}

// New returns a Driver for a process that starts now. RaftStarted must follow.
func New(cfg Config, now time.Duration) *Driver { return &Driver{cfg: cfg, startedAt: now} }

// RaftStarted is told that Raft has been started, or started again, in a term. Every earlier election is forgotten.
func (d *Driver) RaftStarted(term uint64, now time.Duration) {
	*d = Driver{cfg: d.cfg, startedAt: d.startedAt, retryAt: now + d.jitter(campaignRetry)}
	d.askedUnanimouslyIn = term // for all that this process knows
}

// HeardLeader gives the leader a full timeout from now.
func (d *Driver) HeardLeader(now time.Duration) { d.heardLeaderAt = now }

// LeaderKnownAt is when the present leader became known.
func (d *Driver) LeaderKnownAt() time.Duration { return d.leaderKnownAt }

// LeadershipChanged is called whenever the term, the leader or this replica's role has changed. Postpone must follow.
func (d *Driver) LeadershipChanged(v group.View) {
	if v.Leader != raft.None {
		d.heardLeaderAt, d.leaderKnownAt = v.Now, v.Now
		d.failures, d.attested = 0, nil
		d.bindRisk(v)
	}
	if v.Role == raft.StateCandidate {
		d.roster = v.Roster().Version
	}
}

// LeaderIsGone reports whether a follower should forget its leader, which is silent or has itself moved to a later term.
func (d *Driver) LeaderIsGone(v group.View) bool {
	if v.Leads() || v.Leader == raft.None {
		return false
	}
	leader := v.Peer(v.Leader)
	return leader != nil && leader.Report.Term > v.Term || v.Due(d.heardLeaderAt+group.LeaderTimeout)
}

// SeeksLeader reports whether this replica has no leader, and is one that could campaign.
func (d *Driver) SeeksLeader(v group.View) bool {
	if v.Leader != raft.None || !v.Votes() || d.cfg.Forks.Outgrown() {
		return false
	}
	return len(v.Voters()) > members.FewVoters || v.Due(d.startedAt+d.cfg.ListenFirst)
}

// CampaignIsDue reports whether a replica that seeks a leader should call Choose, and then Postpone.
func (d *Driver) CampaignIsDue(v group.View) bool {
	return v.Due(d.retryAt) && v.Due(d.retryAt+d.timeoutForVotes(v))
}

// A Choice is what a replica does when a campaign is due.
type Choice uint8

const (
	// Wait means nothing, this time.
	Wait Choice = iota
	// Ordinary means Raft's own campaign, with a pre-vote.
	Ordinary
	// Unanimous means a call of PlanUnanimous.
	Unanimous
	// Blocked means that only a unanimous election would do, and something stands in its way.
	Blocked
)

// Choose decides how to campaign. With Unanimous and Blocked it returns the other voters that are present.
// stopping says that the process is shutting down.
func (d *Driver) Choose(v group.View, stopping bool) (Choice, []*group.Peer) {
	if !d.cfg.WAL.Idle() || !v.RosterIsRecent() { // a campaign cannot start before the disk is free
		return Wait, nil
	}
	switch voters, obstacle := d.unanimousVoters(v); {
	case voters != nil && obstacle == "":
		return Unanimous, voters
	case d.cfg.Process.Confirmed() && !stopping && !v.Diverged:
		d.failures++
		return Ordinary, nil
	case voters != nil:
		return Blocked, voters
	}
	return Wait, nil
}

// Postpone leaves time for an election in progress: two round trips and two syncs. A replica that
// is slow, or cannot lead, waits three times as long, so that another goes first.
func (d *Driver) Postpone(v group.View, cannotLead bool) {
	var disks time.Duration
	if usual := v.Health.UsualDisk(v.Now); usual < time.Minute {
		// The latest sync may have been one long hang. Disks that stay slow get timeoutForVotes.
		disks = 4 * (min(usual, group.HeartbeatInterval) + min(v.Health.UsualReply(v.Now), group.HeartbeatInterval))
	}
	wait := campaignRetry<<min(d.failures, maxRetryDoublings) + disks
	if cannotLead || v.Health.Slow(v.ID()) {
		wait *= 3
	}
	d.retryAt = v.Now + wait + d.jitter(wait)
	v.Due(d.retryAt)
}

func (d *Driver) jitter(upTo time.Duration) time.Duration {
	return time.Duration(d.cfg.Rand.Int64N(int64(upTo) + 1))
}

// timeoutForVotes is how much longer to wait, after failures, when no election can do without
// some slow disk or distant voter. Otherwise each campaign would end the last before that vote arrived.
func (d *Driver) timeoutForVotes(v group.View) time.Duration {
	if d.failures == 0 {
		if v.Role == raft.StateCandidate {
			return distance(v)
		}
		return 0
	}
	var confirmed []time.Duration
	var needed time.Duration // a unanimous election needs the slowest
	count := func(isConfirmed bool, delay time.Duration) {
		if needed = max(needed, delay); isConfirmed {
			confirmed = append(confirmed, delay)
		}
	}
	count(d.cfg.Process.Confirmed(), d.cfg.WAL.Delay(v.Now))
	for _, p := range v.Peers() {
		if p.PresentVoter(v.Now) {
			count(p.Confirmed(), time.Duration(p.Report.DiskDelay)+v.Health.Reply(p.ID, v.Now))
		}
	}
	if len(confirmed) >= v.Quorum() {
		slices.Sort(confirmed)
		needed = confirmed[v.Quorum()-1]
		// The best log retries before the others: between distant members, the jitter is too small to keep the vote from splitting.
		if v.CountVoters(func(p *group.Peer) bool { return p.Confirmed() && isBetterCandidate(v, p) }) == 0 {
			needed = max(needed/3, needed-distance(v))
		}
	}
	return min(3*needed, firstTimeout<<min(d.failures-1, maxTimeoutDoublings))
}

// distance is the part of a quorum's round trip that Postpone does not allow for.
func distance(v group.View) time.Duration {
	return min(max(0, v.Health.UsualReply(v.Now)-group.HeartbeatInterval), group.LeaderTimeout)
}

// isBetterCandidate reports whether p's log is better than this replica's, or as good and its ID lower.
func isBetterCandidate(v group.View, p *group.Peer) bool {
	return cmp.Or(v.CompareLog(p), cmp.Compare(v.ID(), p.ID)) > 0
}

// HeartbeatInterval is longer for a distant leader that was elected unanimously, as one of two always is, until its
// first commit. Raft deposes a leader that has had no answers in twenty heartbeats, and nobody else could be elected.
func (d *Driver) HeartbeatInterval(v group.View) time.Duration {
	if d.Electors(v) == nil && len(v.Voters()) > 2 || v.CommittedInTerm() {
		return group.HeartbeatInterval
	}
	return min(max(group.HeartbeatInterval, v.Health.UsualReply(v.Now)/8), group.LeaderTimeout/2)
}
