// Package reconfig is the leader's part in changing the members: when a change may be logged, and which changes it makes unasked.
//
// Package members says what each request makes of a roster, given who is working. A Planner finds out who is working,
// lets a member drain before its removal, and returns the change for the replica to log.
//
// Invariants:
//
//   - A leader logs one change at a time, and only once it has applied an entry of its own term. So each change is
//     decided on the roster before it.
//   - A member counts as working only once it has acknowledged an entry that was logged after the request came.
//   - A request that cannot be decided now is dropped, and its frontend sends it again.
//
// For example, an operator removes r4 of five. The first copy of the request begins a roll call, and is dropped. By the
// next copy three others have acknowledged a tick, so r4 is asked to leave. When r4 reports that it has drained,
// Decide returns a change with the roster of four.
//
// The changes that nobody asks for come from Tend: the promotion of learners, and swaps (swap.go). It also returns the lead to its zone (zone.go).
package reconfig

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/handover"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/slowness/detour"
)

// Config is what a Planner needs.
type Config struct {
	// Self is what this replica says of itself: its name, zone, client URLs and flags.
	Self *wire.Member
	// Founders is the roster that this process was started with, or nil.
	Founders *wire.Roster
	// Flags and Named are replica.Config's Growth and Named.
	Flags members.Flags
	Named []*wire.Member
	// NewestVersion is the newest cluster version that this program knows.
	NewestVersion uint32
	Rand          *rand.Rand
	Routes        *detour.Table // only read

	// Progress returns Raft's record of a member's log, or the zero value.
	Progress func(id uint64) tracker.Progress
	// NextIndex returns the index of the next entry to be proposed. It may first have Raft log the earlier proposals.
	NextIndex func() uint64
	// TimeOfDay is as in replica.Config.
	TimeOfDay func() (micros int64)
}

// A Planner decides the changes that a leader logs.
type Planner struct {
	cfg  Config
	term term
	slow slowTimes
	zone leaderZone

	flags flagsVerdict
}

// A flagsVerdict is what this replica's flags allow in one roster.
type flagsVerdict struct {
	roster     *wire.Roster
	mostVoters uint32
	namesUpTo  uint64
}

// term is what a leader knows in its present term.
type term struct {
	index     uint64      // of the latest change proposed
	early     *wire.Batch // see KeepEarly
	tendAt    time.Duration
	leavers   []leaver
	rollCalls []rollCall // the oldest first

	settledAt  time.Duration // when Tend was first called
	handOverAt time.Duration // no sooner than then, for a swap
}

// New returns a Planner with nothing under way.
func New(cfg Config) *Planner { return &Planner{cfg: cfg} }

// NewTerm is called whenever the term, the leader or this replica's role has changed.
func (pl *Planner) NewTerm() { pl.term = term{} }

// Settled reports whether this replica leads, and has applied every change in its log. Only then may Decide or Tend be called.
func (pl *Planner) Settled(v group.View) bool {
	appliedAll := v.Store.Term == v.Term && v.Store.Index >= pl.term.index
	return v.Leads() && !v.Copying && appliedAll
}

// KeepEarly keeps requests that came before the term's first commit, in place of any earlier ones. To have them
// sent again takes two round trips, and they may be the very reason that the last leader handed over.
func (pl *Planner) KeepEarly(requests *wire.Batch) { pl.term.early = requests }

// Early returns what KeepEarly was last given in this term, or nil.
func (pl *Planner) Early() *wire.Batch { return pl.term.early }

// A Decision is what the replica must do about a request. The zero value drops it.
type Decision struct {
	// Announce says that the peers should have a report at once, since a member is being asked to leave.
	Announce bool
	// Leave says that the member is this replica. It is then replaced like any leader that cannot lead, and its successor does the removing.
	Leave bool
	// HandOver says the same where only one other voter exists: see handover.Handover.ToLastVoter.
	HandOver bool
	// Change, unless nil, is to be logged. It may be a refusal.
	Change *wire.Change
}

// Decide is given a request of root's, and the incarnation of the frontend that sent it.
func (pl *Planner) Decide(v group.View, c *api.Command, frontend uint64) (d Decision) {
	view := pl.membersView(v)
	// A promotion needs no roll call: those who commit it, with a learner that is in step, are a quorum.
	// Nor does a removal where there are two voters, since both commit it.
	proved := c.Op == api.Op_OP_MEMBER_PROMOTE || c.Op == api.Op_OP_MEMBER_REMOVE && len(v.Voters()) == 2
	if inTouch := view.Active; !proved {
		view.Active = func(id uint64) bool { return pl.acknowledged(id, pl.rollCallFor(v, c).index) && inTouch(id) }
	}
	result, err := members.Decide(v.Roster(), c.Op, c.Body, view)
	if members.AwaitsMembers(err) {
		// A link that stays up will soon be trusted again, and the change may then be safe.
		if since := pl.rollCallFor(v, c).since; v.Now-since < quorumTimeout || pl.cfg.Routes.Mending(since, v.Now) {
			return d
		}
	}
	if result.Removes != 0 {
		var hasLeft bool
		if d, hasLeft = pl.askToLeave(v, result.Removes); !hasLeft {
			return d
		}
	}
	d.Change = &wire.Change{Batch: &wire.Batch{Incarnation: frontend, Commands: []*api.Command{c}}, Roster: result.Roster, Response: result.Response}
	if refusal := status.Convert(err); err != nil {
		d.Change.RefusalCode, d.Change.Refusal = uint32(refusal.Code()), refusal.Message()
	}
	return d
}

// Complete fills in the versions of a change that is about to be proposed.
func (pl *Planner) Complete(v group.View, c *wire.Change) {
	if c.From = v.Roster().Version; c.Roster != nil {
		// Rosters are numbered on from the epoch, so that they outrank whatever the members left behind may have made.
		c.Roster.Version = max(c.Roster.Version, v.Epoch())
		c.Roster.Token = cmp.Or(c.Roster.Token, pl.cfg.Founders.GetToken()) // earlier versions recorded none
		if pl.cfg.Flags.Reachable {
			members.NoteVoters(v.Roster(), c.Roster)
		}
		if restored := v.Store.SwapSettings; c.Roster.Swaps == nil && restored != nil {
			c.Roster.Swaps = &api.Swaps{Settings: restored}
		}
		c.Roster.ClusterVersion = max(c.Roster.ClusterVersion, pl.leastNextVersion(v))
	}
}

// Proposed is told the index of the change that has just been proposed.
func (pl *Planner) Proposed(index uint64) { pl.term.index = index }

// leastNextVersion is the cluster version of the next roster that this leader logs, unless that finalizes an upgrade.
func (pl *Planner) leastNextVersion(v group.View) uint32 {
	least := max(v.ClusterVersion(), version.Oldest)
	if v.Roster().Version == members.Founders {
		return max(least, members.SharedVersion(v.Roster(), pl.membersView(v)))
	}
	return least
}

// A leaver is a member whose removal waits for it to drain.
type leaver struct {
	id             uint64
	since, askedAt time.Duration
}

// askToLeave asks a member to leave, and reports whether to remove it now.
func (pl *Planner) askToLeave(v group.View, id uint64) (d Decision, hasLeft bool) {
	if id == v.ID() && len(v.Voters()) == 2 {
		return Decision{HandOver: true}, false
	}
	t := &pl.term
	t.leavers = slices.DeleteFunc(t.leavers, func(l leaver) bool { return v.Now-l.askedAt > requestKept })
	i := slices.IndexFunc(t.leavers, func(l leaver) bool { return l.id == id })
	if i < 0 {
		i, t.leavers, d.Announce = len(t.leavers), append(t.leavers, leaver{id: id, since: v.Now}), true
	}
	t.leavers[i].askedAt = v.Now
	overdue := v.Now-t.leavers[i].since >= drainTime
	if p := v.Peer(id); p != nil {
		return d, overdue || !p.Present(v.Now) || p.Report.Drained
	}
	d.Leave = true
	return d, overdue
}

// AsksToLeave reports whether the leader's reports to a member should say that it is about to be removed.
func (pl *Planner) AsksToLeave(id uint64, now time.Duration) bool {
	return slices.ContainsFunc(pl.term.leavers, func(l leaver) bool { return l.id == id && now-l.askedAt < handover.LeavingLasts })
}
