// Package replacement carries out what package failover decides. A leader with a slow disk delays nobody,
// and hands over by itself, as does one with some slow links (links.go).
// Any other is removed without its help, in three one-way trips and an election:
//
//  1. Each follower whose policy says so reports that it wants a change.
//  2. Once a quorum does, each fences the leader: it drops the leader's messages. Its log now stands still,
//     and it reports where.
//  3. The healthy replica with the best of those logs campaigns.
//
// Invariants:
//   - Safety rests on nothing here. A fence is only message loss, and a campaign is an ordinary one.
//   - A fence is for one term, begins only once a quorum wants a change in it, and lifts by itself.
//   - Only a change that the policy wanted is charged to its budget.
package replacement

import (
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/slowness/failover"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

const (
	// fenceLasts bounds what a failed replacement costs, beyond the network's own delay.
	fenceLasts = 60 * time.Millisecond
	// retryReplacementAfter is the least time between two attempts to replace one leader.
	retryReplacementAfter = time.Second
)

// Config is what stays the same for a Replacer's life.
type Config struct {
	Self   uint64
	Health *health.Detector
	Log    *slog.Logger
	Name   func(id uint64) string
	// WakeAt asks for a Step no later than the given time.
	WakeAt func(time.Duration)
	// MaxRoundTrip is the longest that a fence allows for.
	MaxRoundTrip time.Duration
}

// A View is the replica at one moment.
type View struct {
	Now                 time.Duration
	Role                raft.StateType
	Term, Leader        uint64
	LastTerm, LastIndex uint64 // of its log
	Roster              *wire.Roster
	DiskDelay           time.Duration
	Quorum              int

	// Votes says that this replica is a voter, Confirmed that it may use its vote, and CannotLead that it should not lead.
	Votes, Confirmed, CannotLead bool
	// LeaderReport is nil unless a peer leads.
	LeaderReport *wire.Report
	// LongWrite and NoLongWrite are as in failover.Evidence.
	LongWrite, NoLongWrite bool
	// SlowLinks and NarrowPeers are as in its reports.
	SlowLinks, NarrowPeers []uint64
}

// A Voter is a peer, with its latest report.
type Voter struct {
	ID     uint64
	Report *wire.Report
}

// An Order is what the replica must do after a Step.
type Order struct {
	// Announce says that its peers should have a report now.
	Announce bool
	// ForgetLeader says that a fence has begun.
	ForgetLeader bool
	// Campaign says that it is the successor.
	Campaign bool
	// HandOverTo, unless zero, is who should take over from it.
	HandOverTo uint64
}

// A Replacer is one replica's part in replacing leaders.
type Replacer struct {
	cfg    Config
	view   View    // of the latest Step
	voters []Voter // likewise

	policy  failover.Policy
	wantsIn uint64 // the term whose leader should go

	// The latest leader that the policy wanted gone, and what it last said.
	leader   uint64
	reason   failover.Reason
	judgedIn uint64 // its term, until the change is counted
	silence  time.Duration
	deposed  uint64 // the leader whose replacement was last counted

	fence    fence // the latest
	streak   slowLinkStreak
	overload overloadStreak
}

type fence struct {
	term        uint64
	from, until time.Duration
	linksLosing uint32 // when it began, so that all compare the same figures
}

// New returns a Replacer with a full budget.
func New(cfg Config) *Replacer { return &Replacer{cfg: cfg} }

// Applied counts commands, so that the policy knows the throughput that each leader has reached.
func (r *Replacer) Applied(commands int, now time.Duration) { r.policy.Applied(commands, now) }

// Describe adds this replica's part in a replacement to a report, which has its term.
func (r *Replacer) Describe(report *wire.Report, now time.Duration) {
	report.WantsChange = r.wantsIn
	if r.Fenced(report.Term, now) {
		report.Fenced = report.Term
		report.LinksLosing = r.fence.linksLosing
	}
}

// Fenced reports whether the messages of a term's leader must be dropped.
func (r *Replacer) Fenced(term uint64, now time.Duration) bool {
	return term == r.fence.term && now < r.fence.until
}

// Step asks the policy about the leader, and advances any replacement that is under way. It is given the other voters that are present.
func (r *Replacer) Step(v View, voters []Voter) Order {
	r.view = v
	r.voters = append(r.voters[:0], voters...)
	r.accountForChanges()
	if r.Fenced(v.Term, v.Now) {
		r.cfg.WakeAt(r.fence.until)
		return Order{Campaign: v.Confirmed && v.Role == raft.StateFollower && r.isSuccessor()}
	}
	reason := r.judgeLeader()
	transferee := r.betterLinkedPeer()
	if v.Role == raft.StateLeader {
		if transferee == 0 && r.onlyDiskIsSlow(reason) {
			transferee = r.transferee(func(uint64) bool { return true })
		}
		return Order{HandOverTo: transferee}
	}

	var wantsIn uint64
	if r.wantsChange(reason) {
		wantsIn = v.Term
	}
	order := Order{Announce: wantsIn != r.wantsIn}
	r.wantsIn = wantsIn
	if wantsIn != 0 && r.changeAgreed() {
		r.beginFence(reason)
		order.ForgetLeader = true
	}
	return order
}

func (r *Replacer) onlyDiskIsSlow(reason failover.Reason) bool {
	return reason == failover.Slow && r.cfg.Health.Verdict(r.view.Leader).Resource == health.Disk
}

// wantsChange reports whether this follower asks for another leader.
func (r *Replacer) wantsChange(reason failover.Reason) bool {
	v := &r.view
	hasFenced := func(p Voter) bool { return p.Report.Fenced == v.Term && p.Report.WantsChange == v.Term }
	switch {
	case v.LeaderReport == nil || !v.Confirmed || !v.Votes:
		return false
	case r.fence.term == v.Term && v.Now < r.fence.from+retryReplacementAfter:
		return false
	case v.LeaderReport.CannotLead && v.LeaderReport.Term == v.Term:
		return true
	case slices.ContainsFunc(r.voters, hasFenced):
		// A quorum has agreed. Were this replica to think better of it, that one would be left without a leader.
		return true
	case r.onlyDiskIsSlow(reason):
		length, _ := r.cfg.Health.SlowPeriod(v.Leader, v.Now)
		return length >= retryReplacementAfter // It has had its chance to hand over.
	}
	return reason != failover.None
}

// changeAgreed reports whether a quorum wants another leader, and has a healthy one to offer.
func (r *Replacer) changeAgreed() bool {
	agreed := 1
	hasSuccessor := r.healthy()
	for _, p := range r.voters {
		if p.Report.WantsChange == r.view.Term {
			agreed++
			hasSuccessor = hasSuccessor || r.couldSucceed(p)
		}
	}
	return agreed >= r.view.Quorum && hasSuccessor
}

func (r *Replacer) beginFence(reason failover.Reason) {
	v := &r.view
	if reason == failover.None && !v.LeaderReport.CannotLead {
		r.judgedIn = v.Term // on the others' evidence
	}
	r.leader = v.Leader
	roundTrip := min(r.cfg.Health.UsualReply(v.Now), r.cfg.MaxRoundTrip)
	r.fence = fence{term: v.Term, from: v.Now, until: v.Now + fenceLasts + 4*roundTrip}
	r.fence.linksLosing = r.cfg.Health.LinksLosing(v.Now)
}

// due reports whether the time has come, and otherwise asks for a Step when it does.
func (r *Replacer) due(at time.Duration) bool {
	if r.view.Now < at {
		r.cfg.WakeAt(at)
	}
	return r.view.Now >= at
}
