package store

import (
	"github.com/tidwall/btree"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

// A listing is a read of all the leases, or of one lease's keys, in slices. It goes twice through a
// copy-on-write snapshot: first to measure the response, and then to encode it.
type listing struct {
	items int
	next  int
	// measure returns an item's size in the response, and how many visits that took.
	measure func(i int) (size, visits int, err error)
	encode  func(b []byte, i int) []byte

	measured bool
	bytes    int
}

// newKeyListing begins a LeaseTimeToLive. The keys stay in memory for as long as any reading of this revision.
func (s *Store) newKeyListing(id int64, withKeys bool, ceiling int64) *longRead {
	head := appendInt(appendHeader(nil, s.rev), 2, id)
	left, granted, found := s.leases.SecondsLeft(id, ceiling)
	if found {
		head = appendInt(appendInt(head, 3, left), 4, granted)
	} else {
		head = appendInt(head, 3, -1)
	}
	if withKeys {
		s.table.releaseHidden(id)
	}
	l := new(listing)
	var entryAt func(i int) ref
	switch index := s.table.largeLeases[id]; {
	case !found || !withKeys:
	case index == nil:
		entries := s.table.attachedTo(id)
		l.items = len(entries)
		entryAt = func(i int) ref { return entries[i] }
	default:
		entries := index.entries.Copy()
		l.items = entries.Len()
		entryAt = func(i int) ref { return itemAt(entries, i) }
	}
	l.measure = func(i int) (size, visits int, err error) {
		return nestedSize(int(s.table.entry(entryAt(i)).Size())), 1, nil
	}
	l.encode = func(b []byte, i int) []byte { return appendBytes(b, 5, s.table.checkedKey(entryAt(i))) }
	return &longRead{oldest: s.rev, present: true, out: head, listing: l}
}

// newLeaseListing begins a LeaseLeases, for which a user must be allowed to read every lease's keys.
// Each lease is checked with the keys that it has when the listing reaches it.
func (s *Store) newLeaseListing(user *auth.User) *longRead {
	leases := s.leases.Snapshot()
	sorted := lease.NewSorted() // as etcd lists them
	l := &listing{items: leases.Len()}
	l.measure = func(i int) (size, visits int, err error) {
		id := leases.At(i).ID
		sorted.Add(leases.At(i))
		m := newMeter(0, 0, 0)
		check := permissionCheck{s: s, table: &s.table, meter: &m, user: user}
		if !user.Unlimited() && !check.lease(id, auth.Read) {
			return 0, 0, rpctypes.ErrGRPCPermissionDenied
		}
		return nestedSize(intSize(id)), 1 + int(m.spent/visitCost), nil
	}
	l.encode = func(b []byte, i int) []byte {
		id := sorted.ID(i)
		return appendInt(appendNested(b, 2, intSize(id)), 1, id)
	}
	return &longRead{oldest: s.rev, present: true, out: appendHeader(nil, s.rev), listing: l}
}

func itemAt[T any](tree *btree.BTreeG[T], i int) T {
	item, _ := tree.GetAt(i)
	return item
}

func (r *Reading) list(budget int) {
	long := r.long
	l := long.listing
	for ; !l.measured && l.next < l.items; l.next++ {
		if budget <= 0 {
			return
		}
		size, visits, err := l.measure(l.next)
		if err != nil {
			r.finish(Result{Err: err})
			return
		}
		l.bytes += size
		budget -= visits
	}
	if !l.measured {
		l.measured, l.next = true, 0
		long.buffer, long.size = wanted, len(long.out)+l.bytes
	}
	if !r.findBuffer() {
		return
	}
	for ; l.next < l.items; l.next++ {
		if budget <= 0 {
			return
		}
		before := len(long.out)
		long.out = l.encode(long.out, l.next)
		budget -= 1 + (len(long.out)-before)/bytesPerVisit
	}
	r.finish(Result{Body: long.out})
}
