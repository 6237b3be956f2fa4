package store

import (
	"math"
	"slices"

	"github.com/tidwall/btree"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

const (
	minLeaseSeconds = 2
	maxLeaseSeconds = 9_000_000_000
	// leaseSlackMillis covers the tick that follows a renewal: up to MaxTickMillis of it may
	// have passed before the renewal was sent. The rest allows for clocks' differing rates.
	leaseSlackMillis = 1000
	// maxExpiriesPerTick keeps a tick short: it ends no further lease once it has ended this many,
	// or deleted this many keys. The leader ticks often while the store is Overdue.
	maxExpiriesPerTick = 750
	// leaseBytes is what a lease counts as when a grant is checked against the quota.
	leaseBytes = 32
	// An export puts a lease's owner above the ttlBits of its TTL, where older formats have zeros.
	ttlBits = 34
)

type lease struct {
	id, ttl, deadline int64
	owner             uint32 // the user who granted it, or 0
}

func (l lease) hash() uint64 {
	return mix(uint64(l.id), uint64(l.ttl), uint64(l.deadline)) + uint64(l.owner)*uint64(l.id)
}

// leases is the set of leases. Their keys are in table.attached.
type leases struct {
	byID        map[int64]lease
	byDeadline  *btree.BTreeG[lease]
	withKeys    *btree.BTreeG[lease] // those of them that are in table.attached
	byOwner     *btree.BTreeG[lease] // those that have one, and then by deadline
	hash        uint64
	grantedHash uint64 // the same without deadlines
}

func (ls *leases) reset() {
	clear(ls.byID)
	if ls.byID == nil {
		ls.byID = map[int64]lease{}
	}
	ls.hash, ls.grantedHash = 0, 0
	sooner := func(a, b lease) bool { return a.deadline < b.deadline || a.deadline == b.deadline && a.id < b.id }
	ls.byDeadline = btree.NewBTreeGOptions(sooner, btree.Options{NoLocks: true})
	ls.withKeys = btree.NewBTreeGOptions(sooner, btree.Options{NoLocks: true})
	owners := func(a, b lease) bool { return a.owner < b.owner || a.owner == b.owner && sooner(a, b) }
	ls.byOwner = btree.NewBTreeGOptions(owners, btree.Options{NoLocks: true})
}

// noteKeys is told that a lease has gained its first key, or lost its last. In an import it may not exist yet.
func (ls *leases) noteKeys(id int64, has bool) {
	if l, ok := ls.byID[id]; ok && has {
		ls.withKeys.Set(l)
	} else if ok {
		ls.withKeys.Delete(l)
	}
}

func (t *table) addLease(l lease) {
	ls := &t.leases
	ls.byID[l.id] = l
	ls.byDeadline.Load(l)
	if t.attached[l.id].keys > 0 {
		ls.withKeys.Load(l)
	}
	if l.owner != 0 {
		ls.byOwner.Load(l)
	}
	ls.hash += l.hash()
	ls.grantedHash += mix(uint64(l.id), uint64(l.ttl))
}

func (ls *leases) remove(l lease) {
	delete(ls.byID, l.id)
	ls.byDeadline.Delete(l)
	ls.withKeys.Delete(l)
	if l.owner != 0 {
		ls.byOwner.Delete(l)
	}
	ls.hash -= l.hash()
	ls.grantedHash -= mix(uint64(l.id), uint64(l.ttl))
}

// Leases is the number of leases.
func (s *Store) Leases() int { return len(s.leases.byID) }

// Overdue reports whether expired leases, or a deletion, are waiting for the next tick.
func (s *Store) Overdue() bool { return s.OverdueAfter(0) }

// OverdueAfter is Overdue for a tick that spares leases for so many milliseconds.
func (s *Store) OverdueAfter(spared int64) bool {
	return s.leaseExpired(s.clock-spared) || len(s.deletions) > 0
}

// Behind reports whether a lease ran out so long ago that ticks should follow each other without a pause.
func (s *Store) Behind() bool { return s.leaseExpired(s.clock - leaseSlackMillis) }

func (s *Store) leaseExpired(by int64) bool {
	first, ok := s.leases.byDeadline.Min()
	return ok && first.deadline <= by
}

func (s *Store) startLease(id, ttl int64) { s.startLeaseOf(0, id, ttl) }

func (s *Store) startLeaseOf(owner uint32, id, ttl int64) {
	s.addLease(lease{id: id, ttl: ttl, owner: owner, deadline: s.clock + ttl*1000 + leaseSlackMillis})
}

func (w *writer) grant(owner uint32, id, ttl int64) error {
	_, taken := w.leases.byID[id]
	switch {
	case ttl > maxLeaseSeconds:
		return rpctypes.ErrGRPCLeaseTTLTooLarge
	case taken:
		return rpctypes.ErrGRPCLeaseExist
	}
	if err := w.checkQuota(int64(w.Leases()+1) * leaseBytes); err != nil {
		return err
	}
	for draw := uint64(0); id == 0 || taken; draw++ {
		w.grants++
		id = w.drawLeaseID(draw)
		_, taken = w.leases.byID[id]
	}
	ttl = max(ttl, minLeaseSeconds)
	if w.rules < 2 {
		owner = 0
	}
	w.startLeaseOf(owner, id, ttl)
	w.out = appendInt(appendInt(appendHeader(w.out, w.rev), 2, id), 3, ttl)
	return nil
}

// drawLeaseID goes by the command alone, so that the ID is the same if an earlier command is skipped.
// Sessions are random, which keeps a cluster that is rebuilt from reissuing old IDs.
func (s *Store) drawLeaseID(draw uint64) int64 {
	if s.rules < 1 {
		return int64(mix(s.Hash(), s.index, s.term) >> 1)
	}
	return int64(mix(s.running.GetSession(), s.running.GetSequence(), s.index, s.term, s.position, draw) >> 1)
}

func (w *writer) renew(id int64) {
	l, ok := w.leases.byID[id]
	if ok {
		w.leases.remove(l)
		w.startLeaseOf(l.owner, id, l.ttl)
	}
	w.out = appendInt(appendInt(appendHeader(w.out, w.rev), 2, id), 3, l.ttl)
}

func (s *Store) revoke(id int64) error {
	l, ok := s.leases.byID[id]
	if !ok {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	s.endLease(l)
	return nil
}

// endLease removes a lease, and deletes its keys in one revision.
func (s *Store) endLease(l lease) {
	s.leases.remove(l)
	s.writeRev = s.rev + 1
	entries := s.attachedTo(l.id)
	delete(s.largeLeases, l.id) // rather than take them out of it one by one
	s.deleteEntries(entries)
}

// expireLeases ends those that had run out by a time. When they are too many for that to be prompt, the usual order
// takes turns with the latest lease of each owner. So a crowd delays no other user, and no lease that runs out after it.
func (s *Store) expireLeases(by int64) {
	var owners []uint32
	if s.rules >= 2 && s.leases.crowded(by) {
		owners = s.leases.ownersDue(by)
	}
	turn := int(mix(s.index) >> 33) // One large lease may use up the tick, so nobody is always first.
	lastSeq := s.nextSeq + maxExpiriesPerTick
	for n := 0; n < maxExpiriesPerTick && s.nextSeq < lastSeq && s.leaseExpired(by); {
		if turn %= len(owners) + 1; turn == len(owners) {
			s.endLease(s.nextToExpire(by))
		} else if l, ok := s.leases.latestDue(owners[turn], by); ok {
			s.endLease(l)
		} else {
			owners = slices.Delete(owners, turn, turn+1)
			continue
		}
		n, turn = n+1, turn+1
	}
}

// crowded reports whether more leases have run out than a tick can end, or one has long been waiting.
func (ls *leases) crowded(by int64) bool {
	first, some := ls.byDeadline.Min()
	beyond, many := ls.byDeadline.GetAt(maxExpiriesPerTick)
	return many && beyond.deadline <= by || some && first.deadline <= by-leaseSlackMillis
}

// ownersDue lists the owners of the leases that had run out by a time, after 0, which stands for anyone.
func (ls *leases) ownersDue(by int64) []uint32 {
	owners := []uint32{0}
	for next, more := uint32(1), true; more; {
		more = false
		ls.byOwner.Ascend(lease{owner: next, deadline: math.MinInt64}, func(l lease) bool {
			if next, more = l.owner+1, true; l.deadline <= by {
				owners = append(owners, l.owner)
			}
			return false
		})
	}
	return owners
}

// latestDue returns the last of an owner's leases to have run out by a time.
func (ls *leases) latestDue(owner uint32, by int64) (latest lease, ok bool) {
	among := ls.byOwner
	if owner == 0 {
		among = ls.byDeadline
	}
	among.Descend(lease{owner: owner, deadline: by, id: math.MaxInt64}, func(l lease) bool {
		latest, ok = l, owner == 0 || l.owner == owner
		return false
	})
	return latest, ok
}

// nextToExpire picks one of the leases that have run out. Those with keys go first, since anyone can
// grant millions without. While a deletion is unsettled, replicas may differ on which have keys.
func (s *Store) nextToExpire(by int64) lease {
	if l, ok := s.leases.withKeys.Min(); ok && l.deadline <= by && s.rules >= 1 && len(s.deletions) == 0 {
		return l
	}
	first, _ := s.leases.byDeadline.Min()
	return first
}

// timeToLive returns the response without the lease's keys, and whether there is such a lease.
func (s *Store) timeToLive(id int64) (_ []byte, found bool) {
	b := appendInt(appendHeader(nil, s.rev), 2, id)
	l, ok := s.leases.byID[id]
	if !ok {
		return appendInt(b, 3, -1), false
	}
	b = appendInt(b, 3, max(l.deadline-leaseSlackMillis-s.clock, 0)/1000)
	return appendInt(b, 4, l.ttl), true
}
