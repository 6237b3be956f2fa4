package store

import (
	"bytes"
	"strconv"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// This file describes leases to operators. Nothing in it is replicated state, and no command's result depends on it.

const (
	maxExpiries = 1024
	// expiredKeyBytes is the length at which an expired lease's key is cut off.
	expiredKeyBytes = 128
)

// expiries is a ring of the leases that have expired last.
type expiries struct {
	ring  []expiry
	total uint64
}

type expiry struct {
	id, ttl            int64
	renewedAt, endedAt int64
	index              uint64
	holder             string // encoded
	keys               int64
	keyBytes           int // before the cut
	key                [expiredKeyBytes]byte
}

// noteExpiry is told of a lease that is about to be ended for want of a renewal.
func (s *Store) noteExpiry(id int64) {
	past := &s.expiries
	if len(past.ring) < maxExpiries {
		past.ring = append(past.ring, expiry{})
	}
	e := &past.ring[past.total%maxExpiries]
	past.total++

	l, _ := s.leases.Get(id)
	attached := s.attached.Get(id)
	*e = expiry{id: id, ttl: l.TTL, renewedAt: l.RenewedAt(), endedAt: s.clock, index: s.index, holder: s.leases.Holder(id), keys: attached.keys}
	if attached.first != 0 {
		key := s.entry(attached.first).Key()
		e.keyBytes = len(key)
		copy(e.key[:], key)
	}
}

// Expired counts the leases that this store has seen expire since it was last reset.
func (s *Store) Expired() uint64 { return s.expiries.total }

// A LeaseView only reads a store. Its results share no memory with that.
type LeaseView struct{ s *Store }

// LeaseView may be used only while the store is whole.
func (s *Store) LeaseView() LeaseView { return LeaseView{s} }

// Expired returns the leases that have expired last, newest first.
func (v LeaseView) Expired() []*api.LeaseReport {
	past := &v.s.expiries
	reports := make([]*api.LeaseReport, len(past.ring))
	for i := range reports {
		e := &past.ring[(past.total-1-uint64(i))%maxExpiries]
		holder := decodeHolder(e.holder)
		reports[i] = &api.LeaseReport{
			Id: e.id, Ttl: e.ttl, User: []byte(holder.User), Client: []byte(holder.Client),
			RenewedAgo: v.since(e.renewedAt), ExpiredAgo: v.since(e.endedAt), ExpiredIndex: e.index,
			Keys: e.keys, Key: bytes.Clone(e.key[:min(e.keyBytes, expiredKeyBytes)]), KeyCut: e.keyBytes > expiredKeyBytes,
		}
	}
	return reports
}

// Describe gives only the ID, if there is no such lease.
func (v LeaseView) Describe(id int64) *api.LeaseReport {
	l, found := v.s.leases.Get(id)
	if !found {
		return &api.LeaseReport{Id: id}
	}
	holder, _ := v.s.Holder(id)
	return &api.LeaseReport{
		Id: id, Ttl: l.TTL, User: []byte(holder.User), Client: []byte(holder.Client),
		RenewedAgo: v.since(l.RenewedAt()), Keys: v.s.attached.Get(id).keys,
	}
}

func (v LeaseView) since(at int64) int64 { return max(v.s.clock-at, 0) * int64(time.Millisecond) }

// FindLocks returns NAME for each key NAME/LEASE, in about budget leases and keys, and of a lease's first few keys only.
// The search begins at 0, and has ended when next is 0 again. It may miss a lease if others end between two calls.
func (v LeaseView) FindLocks(from, budget, longestName int) (names []string, next int) {
	s := v.s
	var hexadecimal, decimal []byte
	for next = from; next < s.leases.Len(); next++ {
		if budget--; budget < 0 {
			return names, next
		}
		id := s.leases.IDAt(next)
		hexadecimal = strconv.AppendInt(append(hexadecimal[:0], '/'), id, 16)
		decimal = strconv.AppendInt(append(decimal[:0], '/'), id, 10) // as Node's client writes it
		e := s.attached.Get(id).first
		for seen := 0; e != 0 && seen < fewLeaseKeys; seen++ {
			name, ok := bytes.CutSuffix(s.entry(e).Key(), hexadecimal)
			if !ok {
				name, ok = bytes.CutSuffix(name, decimal)
			}
			if ok && len(name) <= longestName {
				names = append(names, string(name))
			}
			e = s.entry(e).LeaseNext
			budget--
		}
	}
	return names, 0
}
