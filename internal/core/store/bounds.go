package store

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// This file bounds what the keys, and one command, may cost.

const (
	// keyOverhead is the memory of a key beside its name and value: its record, its entry, and
	// its places in three indexes.
	keyOverhead = index.RecordBytes + index.EntryBytes + 48
	// Commands are charged this for a record in the history, and quota.EntryBytes for a new key in a full store.
	// Both decide results, which old logs must repeat, so they do not follow the layout.
	recordCharge = 96
)

// Footprint estimates the memory that the present keys and leases take, history aside. Unlike
// Bytes it counts their overhead, which for small values is most of it.
func (s *Store) Footprint() int64 {
	keys := s.table.liveKeys
	for _, d := range s.table.deletions {
		keys += d.keys // none of their memory can be freed until it is settled
	}
	return s.table.liveBytes + s.table.liveBytes/32 + keys*keyOverhead + s.table.byKey.LongBounds() + s.leases.Footprint()
}

// ExportBytes estimates a whole export, history aside, and errs on the large side.
func (s *Store) ExportBytes() int64 {
	const recordPrefix = 2 * usualRecordPrefix
	keys := s.table.liveKeys
	for _, d := range s.table.deletions {
		keys += d.keys
	}
	return s.table.liveBytes + keys*recordPrefix + s.SmallStateBytes()
}

// SmallStateBytes is the same for the leases, sessions and kept results, which end an export.
func (s *Store) SmallStateBytes() int64 {
	return int64(s.leases.ExportBytes() + s.sessions.ExportBytes())
}

// KeptResultBytes is the part of that which an entry can limit.
func (s *Store) KeptResultBytes() int64 { return int64(s.sessions.KeptBytes()) }

// HistoryLimit is the most history that may be kept.
func (s *Store) HistoryLimit() int64 { return s.historyLimit }

// HistoryBytes is how much of it there is now.
func (s *Store) HistoryBytes() int64 { return max(0, s.spent-s.compactedSpent) }

// checkReach refuses an operation whose ranges, in all its branches, cover too many keys. Only a
// deletion by itself can be done in slices: see deletion.go.
func (s *Store) checkReach(o *request.Operation) error {
	if left := s.maxKeys; left > 0 && !s.withinReach(o, &left) {
		return api.ErrTooManyKeys
	}
	return nil
}

func (s *Store) withinReach(o *request.Operation, left *int64) bool {
	t := o.Txn
	if t == nil {
		return s.picksFromLine(o) || s.spend(o.Key, o.End, left)
	}
	for i := range t.Compares {
		if !s.spend(t.Compares[i].Key, t.Compares[i].End, left) {
			return false
		}
	}
	for _, ops := range [...][]request.Operation{t.Success, t.Failure} {
		for i := range ops {
			if !s.withinReach(&ops[i], left) {
				return false
			}
		}
	}
	return true
}

// spend takes a range's keys from left, and reports whether there were enough. Only keys that
// exist count, since replicas forget deleted ones at different times.
func (s *Store) spend(key, end []byte, left *int64) bool {
	if len(end) > 0 {
		*left -= s.table.countLive(key, end)
	}
	return *left >= 0
}

// leaseIsFull reports whether a put would add a key to a lease that has as many as one write may
// cover: they all go in one revision when it ends. Old is the key's present version, or nil. A
// transaction is checked before any of it runs, so its other puts can take the lease a little further.
func (s *Store) leaseIsFull(lease int64, old *record) bool {
	if s.maxKeys <= 0 || old != nil && old.Lease == lease || s.table.attached.Get(lease).keys < s.maxKeys {
		return false
	}
	s.table.releaseHidden(lease)
	return s.table.attached.Get(lease).keys >= s.maxKeys
}

// ResultOf returns the kept result of the command's identity, if it has run. It changes nothing.
func (s *Store) ResultOf(c *api.Command) (_ Result, ran bool) {
	if !s.Whole() || c.Session == 0 {
		return Result{}, false
	}
	kept, owner, ran := s.sessions.ResultOf(c)
	if !ran {
		return Result{}, false
	}
	if user, refusal := s.auth.Identify(c.Credential); refusal != nil || user.ID() != owner {
		return Result{}, false // the log will say what this sender gets
	}
	return resultFrom(kept), true
}
