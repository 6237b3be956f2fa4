package session

import (
	"container/heap"

	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// This file divides the limits on sessions and kept results. Anyone may use what is free. Once a
// limit is reached, whoever holds the most gives up their oldest, so a tenant within an equal share
// never loses anything; kept.go has more on results. The accounts follow from the sessions and results, and are not exported.

// These stand where a user's ID would, for sessions and results that belong to no user. A session
// that is opened with authentication off starts with the ID 0, as a newcomer.
const (
	// regularOwner has the sessions that were used again, with authentication off, at a later logged
	// time. So a flood of new sessions displaces itself, and not the clients that were already at work.
	regularOwner = auth.MaxUserID + 1
	// StrangerOwner has the denials given to those who name no user while authentication is on.
	StrangerOwner = auth.MaxUserID + 2
	// FrontendOwner has the sessions from which replicas lend identities to any user's commands.
	FrontendOwner = auth.MaxUserID + 3
)

// A tenant is who pays for something. Results that were made with authentication off are paid for by
// their session, which is all that the log says of their sender.
type tenant struct {
	user    uint32
	session uint64
}

// An account is what one tenant holds of one limit.
type account[T any] struct {
	tenant tenant
	weight int
	rank   int // its place in the heap
	held   T
}

// A ledger has an account for each tenant that holds anything, and knows the heaviest. Ties are
// broken by the tenant, so the heaviest does not depend on the order in which accounts were opened.
type ledger[T any] struct {
	byTenant map[tenant]*account[T]
	ranked   accountHeap[T]
	spare    []*account[T] // so that a client with one result at a time allocates no account
}

// open returns a tenant's account. The caller must charge a new one at once.
func (l *ledger[T]) open(p tenant) *account[T] {
	a := l.byTenant[p]
	if a != nil {
		return a
	}
	if n := len(l.spare); n > 0 {
		a, l.spare = l.spare[n-1], l.spare[:n-1]
	} else {
		a = new(account[T])
	}
	if l.byTenant == nil {
		l.byTenant = map[tenant]*account[T]{}
	}
	a.tenant = p
	l.byTenant[p] = a
	heap.Push(&l.ranked, a)
	return a
}

// charge changes an account's weight, and closes it if nothing is left.
func (l *ledger[T]) charge(a *account[T], weight int) {
	a.weight += weight
	if a.weight > 0 {
		heap.Fix(&l.ranked, a.rank)
		return
	}
	heap.Remove(&l.ranked, a.rank)
	delete(l.byTenant, a.tenant)
	if len(l.spare) < maxSpareResults {
		*a = account[T]{}
		l.spare = append(l.spare, a)
	}
}

// heaviest returns nil if the ledger is empty.
func (l *ledger[T]) heaviest() *account[T] {
	if len(l.ranked) == 0 {
		return nil
	}
	return l.ranked[0]
}

type accountHeap[T any] []*account[T]

func (h accountHeap[T]) Len() int { return len(h) }

func (h accountHeap[T]) Less(i, j int) bool {
	a, b := h[i], h[j]
	switch {
	case a.weight != b.weight:
		return a.weight > b.weight
	case a.tenant.user != b.tenant.user:
		return a.tenant.user < b.tenant.user
	}
	return a.tenant.session < b.tenant.session
}

func (h accountHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].rank, h[j].rank = i, j
}

func (h *accountHeap[T]) Push(x any) {
	a := x.(*account[T])
	a.rank = len(*h)
	*h = append(*h, a)
}

func (h *accountHeap[T]) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return a
}

// heldResults are one tenant's kept results, or its stubs, oldest first.
type heldResults = queue[*node[outcome]]

// heldSessions are one tenant's sessions, by their IDs.
type heldSessions struct {
	byID  btree.Map[uint64, *Session]
	stale staleList
}

func (h *heldSessions) oldest() *Session {
	return h.stale.oldest(func() {
		draw := func(random uint64) *Session {
			_, s, _ := h.byID.GetAt(int(random % uint64(h.byID.Len())))
			return s
		}
		h.stale.sweep(h.byID.Len(), draw, func(yield func(*Session) bool) {
			h.byID.Scan(func(_ uint64, s *Session) bool { return yield(s) })
		})
	})
}

// crowdable reports whether a session may be forgotten to make room. That of a frontend or a stranger
// may not, since it would raise everyone's floor. Frontends are few, and RefuseStranger bounds the others.
func (s *Session) crowdable() bool {
	return s.owner.tenant() != FrontendOwner && s.owner.tenant() != StrangerOwner
}

// enrol charges a session to its owner, until withdraw.
func (ss *Cache) enrol(s *Session) {
	if s.crowdable() {
		a := ss.owners.open(tenant{user: s.owner.tenant()})
		a.held.byID.Set(s.id, s)
		ss.owners.charge(a, 1)
	}
}

func (ss *Cache) withdraw(s *Session) {
	if s.crowdable() {
		a := ss.owners.open(tenant{user: s.owner.tenant()})
		a.held.byID.Delete(s.id)
		ss.owners.charge(a, -1)
	}
}

// setOwner leaves the hash to its caller.
func (ss *Cache) setOwner(s *Session, owner uint32) {
	if owner != s.owner.tenant() {
		ss.withdraw(s)
		s.owner = newOwnerID(owner)
		ss.enrol(s)
	}
}

// nextOwner says whose a session is once a sender has used it at a logged time.
func (ss *Cache) nextOwner(s *Session, sender uint32, users *auth.State, clock int64) uint32 {
	switch {
	case sender != 0:
		return sender
	case s.owner.number() != 0, ss.undivided:
		return s.owner.tenant()
	case users.Enabled():
		return StrangerOwner
	case clock > s.lastUsed:
		return regularOwner
	}
	return s.owner.tenant()
}

// firstToGo returns the oldest kept result, or stub, of whoever has the most. There must be one.
func (ss *Cache) firstToGo(all *queue[outcome], payers *ledger[heldResults]) *node[outcome] {
	if ss.undivided {
		return all.first
	}
	return payers.heaviest().held.first.item
}

// crowdOut forgets the least recently used session of whoever has the most.
func (ss *Cache) crowdOut(users *auth.State) {
	a := ss.owners.heaviest()
	if a == nil || ss.undivided {
		ss.forget(ss.table.oldest())
		return
	}
	s := a.held.oldest()
	owner := s.owner.number()
	if !users.Enabled() || !users.HasID(owner) {
		ss.forget(s)
		return
	}
	ss.floors.raise(owner, s.maxBorn+1)
	ss.drop(s)
}

// userFloors are what Cache.minBorn is, for the sessions that were crowded out of each user's share.
// There is at most one for each user that exists.
type userFloors struct {
	byUser  btree.Map[uint32, uint64]
	highest uint64 // of all that there have been
	sum     uint64
}

// of returns the floor for a sender. One who names no user could be any of them.
func (f *userFloors) of(sender uint32) uint64 {
	if sender == 0 {
		return f.highest
	}
	floor, _ := f.byUser.Get(sender)
	return floor
}

func (f *userFloors) raise(user uint32, floor uint64) {
	if floor > f.of(user) {
		f.remove(user)
		f.byUser.Set(user, floor)
		f.sum += splitmix.Hash(uint64(user), floor)
		f.highest = max(f.highest, floor)
	}
}

func (f *userFloors) remove(user uint32) (floor uint64) {
	floor, found := f.byUser.Delete(user)
	if found {
		f.sum -= splitmix.Hash(uint64(user), floor)
	}
	return floor
}

// hash is 0 while there has been no floor, as in a state of an older format.
func (f *userFloors) hash() uint64 { return f.sum + f.highest*splitmix.Hash(1) }

func (f *userFloors) export(b []byte) []byte {
	b = codec.AppendNumbers(b, int64(f.highest), int64(f.byUser.Len()))
	f.byUser.Scan(func(user uint32, floor uint64) bool {
		b = codec.AppendNumbers(b, int64(user), int64(floor))
		return true
	})
	return b
}

func (f *userFloors) restore(d *codec.Decoder) {
	f.highest = d.Uint()
	for n := d.Count(); n > 0; n-- {
		f.raise(uint32(d.Uint()), d.Uint())
	}
}

// InheritFloors makes the floors of deleted users everyone's, because their clients may come back
// as a new user of the same name, which has another ID.
func (ss *Cache) InheritFloors(users *auth.State) {
	for _, user := range ss.floors.byUser.Keys() {
		if !users.HasID(user) {
			ss.minBorn = max(ss.minBorn, ss.floors.remove(user))
		}
	}
}
