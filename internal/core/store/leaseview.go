package store

import (
	"bytes"
	"iter"
	"strconv"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/store/lessor"
)

// A LeaseView describes the leases to operators, and to the leader that plans the ticks. It only reads the store, and its results share no memory with that.
type LeaseView struct{ s *Store }

// LeaseView returns a view, which may name keys only while the store is whole.
func (s *Store) LeaseView() LeaseView { return LeaseView{s} }

// Due counts the leases that ran out at least so many milliseconds ago.
func (v LeaseView) Due(ago int64) int { return v.s.leases.Due(v.s.clock - ago) }

// Behind reports whether a lease ran out so long ago that ticks should follow each other without a pause.
func (v LeaseView) Behind() bool { return v.s.leases.AnyDue(v.s.clock - lease.SlackMillis) }

// Backlogged reports whether the last tick left leases that it could have ended.
func (v LeaseView) Backlogged() bool { return v.s.leases.Backlogged() }

// Wanted returns those of that backlog that this replica's clients have asked about, for a tick to name.
func (v LeaseView) Wanted() []int64 { return v.s.leases.Wanted() }

// ExpiredInAll counts the leases that this store has seen expire since it was last reset.
func (v LeaseView) ExpiredInAll() uint64 { return v.s.leases.ExpiredInAll() }

// Expired returns the leases that have expired last, newest first.
func (v LeaseView) Expired() []*api.LeaseReport { return v.s.leases.Expired() }

// Holder returns who was granted a lease.
func (v LeaseView) Holder(id int64) (_ lessor.Holder, found bool) {
	return v.s.leases.HolderOf(id)
}

// Describe gives only the ID, if there is no such lease.
func (v LeaseView) Describe(id int64) *api.LeaseReport {
	return v.s.leases.Describe(id, v.s.table.attached.Get(id).keys)
}

// TTLs yields each lease's ID and granted seconds, in no particular order.
func (v LeaseView) TTLs() iter.Seq2[int64, int64] {
	return func(yield func(id, ttl int64) bool) {
		leases := v.s.leases.Snapshot()
		for i := range leases.Len() {
			if l := leases.At(i); !yield(l.ID, l.TTL) {
				return
			}
		}
	}
}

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
		e := s.table.attached.Get(id).first
		for seen := 0; e != 0 && seen < fewLeaseKeys; seen++ {
			name, ok := bytes.CutSuffix(s.table.entry(e).Key(), hexadecimal)
			if !ok {
				name, ok = bytes.CutSuffix(name, decimal)
			}
			if ok && len(name) <= longestName {
				names = append(names, string(name))
			}
			e = s.table.entry(e).LeaseNext
			budget--
		}
	}
	return names, 0
}
