package store

import (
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
)

type lease struct{ id, ttl, deadline int64 }

func (l lease) hash() uint64 { return mix(uint64(l.id), uint64(l.ttl), uint64(l.deadline)) }

// leases is the set of leases. Their keys are in table.attached.
type leases struct {
	byID        map[int64]lease
	byDeadline  *btree.BTreeG[lease]
	withKeys    *btree.BTreeG[lease] // those of them that are in table.attached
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
	ls.hash += l.hash()
	ls.grantedHash += mix(uint64(l.id), uint64(l.ttl))
}

func (ls *leases) remove(l lease) {
	delete(ls.byID, l.id)
	ls.byDeadline.Delete(l)
	ls.withKeys.Delete(l)
	ls.hash -= l.hash()
	ls.grantedHash -= mix(uint64(l.id), uint64(l.ttl))
}

// Leases is the number of leases.
func (s *Store) Leases() int { return len(s.leases.byID) }

// Overdue reports whether expired leases, or a deletion, are waiting for the next tick.
func (s *Store) Overdue() bool { return s.leaseExpired(s.clock) || len(s.deletions) > 0 }

// Behind reports whether a lease ran out so long ago that ticks should follow each other without a pause.
func (s *Store) Behind() bool { return s.leaseExpired(s.clock - leaseSlackMillis) }

func (s *Store) leaseExpired(by int64) bool {
	first, ok := s.leases.byDeadline.Min()
	return ok && first.deadline <= by
}

func (s *Store) startLease(id, ttl int64) {
	s.addLease(lease{id: id, ttl: ttl, deadline: s.clock + ttl*1000 + leaseSlackMillis})
}

func (w *writer) grant(id, ttl int64) error {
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
	w.startLease(id, ttl)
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
		w.startLease(id, l.ttl)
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

func (s *Store) expireLeases(by int64) {
	lastSeq := s.nextSeq + maxExpiriesPerTick
	for n := 0; n < maxExpiriesPerTick && s.nextSeq < lastSeq && s.leaseExpired(by); n++ {
		s.endLease(s.nextToExpire(by))
	}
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
