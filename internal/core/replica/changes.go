package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

const (
	// drainTime is the longest that a removal waits for the member to hand over and answer its clients.
	drainTime = time.Second
	// leaverKept outlasts a client's pauses between retries, so that they do not restart that wait.
	leaverKept = 10 * time.Second
	// quorumPatience is how long a change that would cost the quorum waits for absent members before
	// it is refused. A pause of 300 ms, the leader's or a member's, is enough to make one look absent.
	quorumPatience = 2 * time.Second
	// A roll call outlasts a door's attempts at one request. Beyond maxRollCalls, the oldest begins again.
	rollCallKept = 10 * time.Second
	maxRollCalls = 64
	// inStepWithin is how far a learner's disk and store may be behind the leader's for a promotion,
	// beyond what its distance explains.
	inStepWithin = 100 * time.Millisecond
	tendEvery    = 20 * time.Millisecond
)

type identity struct{ session, sequence uint64 }

// changes is the leader's part in membership. It logs one change at a time, and only once it
// has applied an entry of its own term, so that each is decided on the roster before it.
// A command that cannot be decided now is dropped, and its door sends it again. That takes two round trips,
// so a new leader keeps one, which may be the very request that its predecessor handed over for.
type changes struct {
	index     uint64      // of the latest proposed
	early     *wire.Batch // came before the term's first commit
	tendAt    time.Duration
	leavers   []leaver
	rollCalls []rollCall // the oldest first
}

// A rollCall finds out who is working, for one request. Reports cannot tell: they also come from a member
// whose disk is full, and from one that hears nothing, as after a move. So a member counts only once it has
// acknowledged an entry that was logged after the request came, and after the change before it took effect.
type rollCall struct {
	request identity
	roster  uint64 // the version
	index   uint64 // of the first such entry
	since   time.Duration
}

// rollCallFor begins one for a request, unless it has one.
func (r *Replica) rollCallFor(command *api.Command) rollCall {
	c, request := &r.leaderState.changes, identity{command.Session, command.Sequence}
	c.rollCalls = slices.DeleteFunc(c.rollCalls, func(call rollCall) bool {
		return call.roster != r.group.Roster().Version || r.now-call.since > rollCallKept
	})
	if i := slices.IndexFunc(c.rollCalls, func(call rollCall) bool { return call.request == request }); i >= 0 {
		return c.rollCalls[i]
	}
	r.drainRaft()
	call := rollCall{request: request, roster: r.group.Roster().Version, index: r.memLog.Last().Index + 1, since: r.now}
	c.rollCalls = append(c.rollCalls[max(0, len(c.rollCalls)+1-maxRollCalls):], call)
	return call
}

// acknowledged reports whether a member's disk, which may be this leader's, holds an entry.
func (r *Replica) acknowledged(id, index uint64) (ok bool) {
	r.raft.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
		ok = ok || other == id && progress.Match >= index
	})
	return ok
}

// A leaver is a member whose removal waits for it to drain.
type leaver struct {
	id             uint64
	since, askedAt time.Duration
}

// rosterIsSettled reports whether this replica leads, and has applied every change in its log.
func (r *Replica) rosterIsSettled() bool {
	appliedAll := r.summary.Term == r.term && r.summary.Index >= r.leaderState.changes.index
	return r.role == raft.StateLeader && !r.fetcher.importing() && appliedAll
}

func (r *Replica) mayChange() bool { return r.rosterIsSettled() && !r.disks.Overwhelmed(r.applied()) }

// isChange reports whether a command is the leader's to decide. Those that are not root's stay
// in their batch, for the store to deny, and so take no turn from those that are.
func (r *Replica) isChange(c *api.Command) bool {
	return members.Changes(c.Op) && r.RequireRoot(c.Credential) == nil
}

// takeChanges deals with the membership commands of one frontend's batch.
func (r *Replica) takeChanges(frontend uint64, commands []*api.Command) {
	if len(commands) > 0 && !r.view().CommittedInTerm() {
		r.leaderState.changes.early = &wire.Batch{Boot: frontend, Commands: commands}
	}
	for _, c := range commands {
		if r.isChange(c) && r.mayChange() { // the users may have changed since an early one came
			r.decide(c, frontend)
		}
	}
}

func (r *Replica) decide(c *api.Command, frontend uint64) {
	view := r.membersView()
	// A promotion needs no roll call: those who commit it, with a learner that is in step, are a quorum.
	// Nor does a removal where there are two voters, since both commit it.
	proved := c.Op == api.Op_OP_MEMBER_PROMOTE || c.Op == api.Op_OP_MEMBER_REMOVE && len(r.group.Voters()) == 2
	if inTouch := view.Active; !proved {
		view.Active = func(id uint64) bool { return r.acknowledged(id, r.rollCallFor(c).index) && inTouch(id) }
	}
	d, err := members.Decide(r.group.Roster(), c.Op, c.Body, view)
	if members.AwaitsMembers(err) {
		// A link that stays up will soon be trusted again, and the change may then be safe.
		if since := r.rollCallFor(c).since; r.now-since < quorumPatience || r.routes.Mending(since, r.now) {
			return
		}
	}
	if d.Removes != 0 && !r.hasLeft(d.Removes) {
		return
	}
	change := &wire.Change{Batch: &wire.Batch{Boot: frontend, Commands: []*api.Command{c}}, Roster: d.Roster, Response: d.Response}
	if refusal := status.Convert(err); err != nil {
		change.RefusalCode, change.Refusal = uint32(refusal.Code()), refusal.Message()
	}
	r.proposeChange(change)
}

func (r *Replica) proposeChange(c *wire.Change) {
	if c.From = r.group.Roster().Version; c.Roster != nil {
		// Rosters are numbered on from the epoch, so that they outrank whatever the members left behind may have made.
		c.Roster.Version = max(c.Roster.Version, r.view().Epoch())
		c.Roster.Token = cmp.Or(c.Roster.Token, r.cfg.Roster.GetToken()) // earlier versions recorded none
		c.Roster.ClusterVersion = max(c.Roster.ClusterVersion, r.leastNextVersion())
	}
	r.propose(r.changeEntry(c))
	r.drainRaft()
	r.leaderState.changes.index = r.memLog.Last().Index
}

func (r *Replica) membersView() members.View {
	active := func(id uint64) bool {
		p := r.group.Peer(id)
		return id == r.cfg.ID || p != nil && p.Present(r.now) && p.Confirmed() && !p.Report.Importing
	}
	inStep := func(id uint64) (ok bool) {
		p := r.group.Peer(id)
		if p == nil {
			return false
		}
		limit := inStepWithin + 2*p.Path.Distance()
		r.raft.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
			ok = ok || other == id && progress.State == tracker.StateReplicate && r.view().LagOf(progress.Match) < limit
		})
		ok = ok && r.acknowledged(id, p.MovedAt)
		// Its report is up to a probe old.
		return ok && active(id) && !p.Report.Unfit && r.view().LagOf(p.Report.Applied) < limit+r.now-p.HeardAt
	}
	// A link that is lossy or flaps is heard now and then, so this replica's own count as broken for a while after.
	unheard := map[uint64][]uint64{r.cfg.ID: append(r.routes.Unheard(r.now), r.routes.Unreliable(r.now)...)}
	for _, p := range r.group.Peers() {
		unheard[p.ID] = p.Report.Unheard
	}
	return members.View{Active: active, InStep: inStep, Newest: r.newestVersionOf, Unheard: unheard, Rand: r.cfg.Rand}
}

// hasLeft asks a member to leave, and reports whether to remove it now. A leader that is asked
// is replaced like any unfit one, and its successor does the removing.
func (r *Replica) hasLeft(id uint64) bool {
	if id == r.cfg.ID && len(r.group.Voters()) == 2 {
		r.handOverToLastVoter()
		return false
	}
	c := &r.leaderState.changes
	c.leavers = slices.DeleteFunc(c.leavers, func(l leaver) bool { return r.now-l.askedAt > leaverKept })
	i := slices.IndexFunc(c.leavers, func(l leaver) bool { return l.id == id })
	if i < 0 {
		i, c.leavers, r.gossip.urgent = len(c.leavers), append(c.leavers, leaver{id: id, since: r.now}), true
	}
	c.leavers[i].askedAt = r.now
	overdue := r.now-c.leavers[i].since >= drainTime
	if p := r.group.Peer(id); p != nil {
		return overdue || !p.Present(r.now) || p.Report.Drained
	}
	r.leave()
	return overdue
}

// handOverToLastVoter is for a leader of two that is to be removed. One follower is too few to replace it. Nor may it
// remove itself: if it then went off as the only one to know of the commit, the other would wait for it for good.
func (r *Replica) handOverToLastVoter() {
	if m := &r.maintenance; m.handOverIn == r.term && r.now < m.handOverUntil+leavingLasts {
		return // each attempt holds writes up
	}
	for _, id := range r.group.Voters() {
		// If it fails, the request comes again. No write can do without the heir, so there is little to lose by waiting for it.
		if p := r.group.Peer(id); p != nil && r.MoveLeader(id, r.now) == nil {
			r.maintenance.handOverUntil += 2 * min(r.health.Reply(id, r.now)+time.Duration(p.Report.DiskDelay), group.LeaderTimeout)
			r.maintenance.leaveAfter = true
		}
	}
}

// leaveForHeir begins the drain as soon as that heir asks for a vote, so that it need not ask for this too, and wait.
func (r *Replica) leaveForHeir(candidate *group.Peer) {
	if m := &r.maintenance; m.leaveAfter && candidate.ID == m.heir && r.now < m.handOverUntil {
		r.leave()
		r.leavingUntil, m.leaveAfter = m.handOverUntil+leavingLasts, false
	}
}

func (r *Replica) asksToLeave(id uint64) bool {
	return slices.ContainsFunc(r.leaderState.changes.leavers, func(l leaver) bool { return l.id == id && r.now-l.askedAt < leavingLasts })
}

// tendRoster makes the changes that nobody has to ask for. It logs the founders, so that
// newcomers find them in the state; records names and client URLs; and promotes one learner.
func (r *Replica) tendRoster() {
	c := &r.leaderState.changes
	if c.early != nil && r.mayChange() {
		r.takeChanges(c.early.Boot, c.early.Commands)
		c.early = nil
	}
	if r.now < c.tendAt || !r.mayChange() {
		return
	}
	c.tendAt = r.now + tendEvery
	untraced := r.group.Roster().Lineage.GetCommittedIndex() == 0 // an earlier version made it, and it would stop no fork
	due := untraced || r.summary.Roster.GetVersion() < max(r.group.Roster().Version, r.view().Epoch())
	if !due && !slices.ContainsFunc(r.group.Roster().Members, func(m *wire.Member) bool { return m.WantsVote || r.introductionOf(m) != nil }) {
		return
	}
	next, view := members.Next(r.group.Roster()), r.membersView()
	for _, m := range next.Members {
		if said := r.introductionOf(m); said != nil {
			m.Name, m.ClientUrls, m.Flags, due = said.Name, said.ClientUrls, said.Flags, true
		}
	}
	if i := slices.IndexFunc(next.Members, func(m *wire.Member) bool { return m.WantsVote && view.InStep(m.Id) }); i >= 0 && !due {
		due = members.Promote(next, next.Members[i], view) == nil
	}
	if due {
		r.proposeChange(&wire.Change{Roster: next})
	}
}

// introductionOf returns what a member says of itself, if the roster says otherwise.
func (r *Replica) introductionOf(m *wire.Member) *wire.Member {
	said := r.introduction
	if p := r.group.Peer(m.Id); p != nil {
		said = p.Report.Introduction
	}
	if said == nil || introduced(m, said) || said.SizeVT() > members.MaxMemberBytes {
		return nil
	}
	return said
}
