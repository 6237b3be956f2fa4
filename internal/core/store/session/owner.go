package session

import (
	"math"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// OwnerMask has the bits of an owner that are stored.
const OwnerMask = 1<<24 - 1

// An ownerID is a user's ID, in the three bytes that a session has to spare. Until the session is
// used with authentication on, it is zero or one of the values in share.go.
type ownerID [3]byte

func newOwnerID(id uint32) ownerID { return ownerID{byte(id), byte(id >> 8), byte(id >> 16)} }

// tenant says whose share the session counts against.
func (o ownerID) tenant() uint32 { return uint32(o[0]) | uint32(o[1])<<8 | uint32(o[2])<<16 }

// number says who may use the session. It is 0 if anyone may take it.
func (o ownerID) number() uint32 {
	if p := o.tenant(); p != regularOwner && p != StrangerOwner {
		return p
	}
	return 0
}

// ReserveLent keeps clients out of the sessions that frontends lend, and reports whether a command may use
// its session. A client may have opened one before its frontend did, and then loses it with all its results.
func (ss *Cache) ReserveLent(id uint64, lent bool) bool {
	s := ss.table.find(id)
	if s == nil || lent == (s.owner.tenant() == FrontendOwner) {
		return true
	}
	if lent {
		ss.willChange(s)
		ss.dropResults(s)
		ss.hash -= s.counted
		ss.setOwner(s, FrontendOwner)
		s.lowest, s.minBorn = 0, ss.minBorn // which covers whatever the frontend lent before this session opened
		ss.count(s)
	}
	return lent
}

// vacate forgets the results in a session whose owner has been deleted, and reports whether another
// may now have it. Otherwise the clients of a user who is made anew could not go on.
func (ss *Cache) vacate(s *Session, users *auth.State) bool {
	if owner := s.owner.number(); owner == FrontendOwner || users.HasID(owner) {
		return false
	}
	var newest uint64
	if s.spilled != nil {
		newest, _, _ = s.spilled.Max()
	}
	if n := s.small.len(); n > 0 {
		newest = max(newest, s.small.at(n-1).sequence)
	}
	if newest == math.MaxUint64 { // giveUp could not refuse it by its number
		return false
	}
	if newest >= s.lowest {
		ss.giveUp(s, newest)
	}
	return true
}

// RefuseStranger answers a write from a certificate that names no user, perhaps only for now.
// Clients take "permission denied" to mean that no copy ran or will, so it is kept like any result,
// and is not said of a write that ran, or may have, when there was such a user or no authentication.
func (ss *Cache) RefuseStranger(c *api.Command, users *auth.State, index uint64, clock int64) Result {
	denied := Result{Err: rpctypes.ErrGRPCPermissionDenied}
	switch known := ss.table.find(c.Session); {
	case known == nil && ss.table.len >= MaxSessions/2:
		// Strangers must not crowd users out, and a denial that is not kept would promise too much.
		return Result{Err: api.ErrForgotten}
	case known != nil && known.owner.number() == FrontendOwner:
		return denied
	case known != nil && users.HasID(known.owner.number()):
		return Result{Err: api.ErrNotOwner}
	}
	switch session, result := ss.Admit(c, 0, users, index, clock); {
	case session != nil:
		ss.Keep(session, c.Sequence, StrangerOwner, denied)
	case result.Err == nil:
		return Result{Err: api.ErrResultDropped}
	case result.Err == api.ErrResultDropped, result.Err == api.ErrForgotten:
		return result
	}
	return denied
}
