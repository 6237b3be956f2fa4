// Package handover lets a leader give its place to a chosen voter, and a member step aside before it is removed.
//
// Raft's own transfer of leadership stops all writes until the transferee has caught up, or a whole election timeout has
// passed. Here the leader pauses its log only briefly, and only for a member that looks able. It invites that transferee
// to campaign as soon as it has the whole log.
//
// Invariants: the log pauses for a bounded time whatever the transferee does; and an invitation starts only an ordinary
// election, so a late or repeated one is safe.
//
// For example, an operator moves the leader to r2. Begin accepts, and Step holds the log at entry 90 and has r2
// invited. When r2 has entry 90, MayAccept lets it campaign. If r2 hangs instead, the log moves again after about 60 ms.
package handover

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
)

// A Handover is this replica's latest attempt to give up leading, and whether it is about to be removed.
type Handover struct {
	transferee uint64
	term       uint64 // that is being given up
	until      time.Duration
	invitedAt  time.Duration
	leaveAfter bool // the transferee is to remove this replica

	leavingUntil time.Duration
}

// New returns a Handover with no attempt under way.
func New() *Handover { return &Handover{leavingUntil: group.LongAgo} }

// Begin starts one attempt to hand over to a member, or returns the error for the client that asked.
func (h *Handover) Begin(v group.View, to uint64) error {
	switch p := v.Peer(to); {
	case !v.Leads():
		return rpctypes.ErrGRPCNotLeader
	case to == v.ID():
		return nil
	case p == nil || p.Learner:
		return rpctypes.ErrGRPCBadLeaderTransferee
	case !p.Present(v.Now) || !p.Confirmed() || p.Report.CannotLead || v.Health.Slow(to):
		return status.Errorf(codes.FailedPrecondition, "steadyhand: %s cannot lead now: it is unreachable, slow or catching up", p.Name)
	}
	h.transferee, h.term, h.invitedAt, h.leaveAfter = to, v.Term, group.LongAgo, false
	h.until = v.Now + attemptLasts + 4*min(v.Health.UsualReply(v.Now), group.HeartbeatInterval)
	return nil
}

// Tried reports whether an attempt has been begun in a term.
func (h *Handover) Tried(term uint64) bool { return h.term == term }

// Step is called at each of a leader's steps. It reports whether the log must stand still, so that the transferee
// can have all of it, and returns the transferee if it is to be sent an invitation now.
func (h *Handover) Step(v group.View) (paused bool, invite *group.Peer) {
	if h.term != v.Term || v.Due(h.until) {
		return false, nil
	}
	p := v.Peer(h.transferee)
	if p == nil || !v.Due(h.invitedAt+inviteEvery) {
		return true, nil
	}
	h.invitedAt = v.Now
	v.Due(v.Now + inviteEvery)
	return true, p
}

// MayAccept reports whether an invitation is from the present leader, and this replica has all of that leader's log.
// It should then campaign at once, if it is confirmed and fit to lead.
func MayAccept(v group.View, from *group.Peer, i *wire.Invitation) bool {
	last := v.Log.Last()
	return from.ID == v.Leader && i.Term == v.Term && last.Term == i.Term && last.Index >= i.LastIndex && v.RosterIsRecent()
}

// ToLastVoter is for a leader of two voters that is to be removed. One follower is too few to replace it. Nor may it
// remove itself: if it then went off as the only member to know of the commit, the other would wait for it for good.
func (h *Handover) ToLastVoter(v group.View) {
	if h.term == v.Term && v.Now < h.until+LeavingLasts {
		return // each attempt holds writes up
	}
	for _, id := range v.Voters() {
		// If it fails, the request comes again. No write can do without the transferee, so there is little to lose by waiting for it.
		if p := v.Peer(id); p != nil && h.Begin(v, id) == nil {
			h.until += 2 * min(v.Health.Reply(id, v.Now)+time.Duration(p.Report.DiskDelay), group.LeaderTimeout)
			h.leaveAfter = true
		}
	}
}

// VoteRequested has that leader begin to leave as soon as its transferee asks for a vote, so that the transferee need not ask for
// that too, and wait. It reports whether the peers should hear of it at once.
func (h *Handover) VoteRequested(candidate *group.Peer, now time.Duration) (announce bool) {
	if !h.leaveAfter || candidate.ID != h.transferee || now >= h.until {
		return false
	}
	announce = !h.Leaving(now)
	h.leavingUntil, h.leaveAfter = h.until+LeavingLasts, false
	return announce
}

// Leave is told that this replica is about to be removed. It reports whether that is news, which the peers should hear at once.
func (h *Handover) Leave(now time.Duration) (announce bool) {
	announce = !h.Leaving(now)
	h.leavingUntil = now + LeavingLasts
	return announce
}

// Leaving reports whether this replica should report that it cannot lead, and send its clients elsewhere.
func (h *Handover) Leaving(now time.Duration) bool { return now < h.leavingUntil }
