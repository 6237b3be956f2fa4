package store

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// This file prepares the state from which a new cluster starts, of Steadyhand or of etcd. None of it may be used on the
// store of a running replica.

const (
	// MaxFoundingRevision leaves room to count on.
	MaxFoundingRevision = 1 << 62
	// A new cluster's log begins at a multiple of foundingIndex.
	foundingIndex = 1 << 32
)

// LimitHistory sets the history's limit, until the first tick.
func (s *Store) LimitHistory(bytes int64) { s.historyLimit = bytes }

// LoadChange adds one change from another system's history, with the revisions that it had
// there. Changes must come in order. A version of 0 is a deletion. What is beyond the history's limit is trimmed.
func (s *Store) LoadChange(kv *mvccpb.KeyValue) error {
	switch {
	case len(kv.Key) == 0:
		return errors.New("a key is empty")
	case max(len(kv.Key), len(kv.Value)) > service.MaxRequestBytes:
		return fmt.Errorf("the key %.100q or its value is over the limit of %d bytes", kv.Key, service.MaxRequestBytes)
	case kv.ModRevision < s.rev || kv.ModRevision > MaxFoundingRevision:
		return fmt.Errorf("revision %d comes after %d", kv.ModRevision, s.rev)
	}
	if kv.ModRevision > s.rev && s.HistoryBytes() > s.historyLimit {
		s.trim(int(s.nextSeq - s.historySeq))
		s.TidyAll()
	}
	e := s.table.find(kv.Key)
	if e == 0 {
		e = s.table.addEntry(kv.Key)
	}
	if s.writeRev = kv.ModRevision; kv.Version == 0 {
		s.change(e, record{}, nil)
	} else {
		s.change(e, record{Create: kv.CreateRevision, Version: kv.Version, Lease: kv.Lease}, kv.Value)
	}
	return nil
}

// LoadLease adds a lease, with its whole time to live ahead of it.
func (s *Store) LoadLease(id, ttl int64) error {
	if s.leases.Has(id) || id == 0 || ttl > maxLeaseSeconds {
		return fmt.Errorf("lease %x, of %d seconds, is repeated or invalid", id, ttl)
	}
	s.leases.Grant(lease.Lease{ID: id, TTL: max(ttl, minLeaseSeconds), Scaled: true}, s.table.hasKeys(id))
	return nil
}

// TidyAll leaves Tidy nothing to do.
func (s *Store) TidyAll() {
	for s.CollectGarbage(prefetch.Window) {
	}
}

// CompactAt makes rev the oldest revision that can be read or watched, and the present one if
// the store has not got so far.
func (s *Store) CompactAt(rev int64) error {
	if rev < 0 || rev > MaxFoundingRevision {
		return fmt.Errorf("revision %d is out of range", rev)
	}
	if rev <= s.explicit {
		return nil
	}
	s.rev = max(s.rev, rev)
	err := s.compact(rev)
	s.TidyAll()
	return err
}

// Refound makes the state that of a new cluster, whose log begins after the position returned.
// The index never falls, because sessions are dated by it. The old members, and their alarms, are dropped.
func (s *Store) Refound() (index, term uint64) {
	s.index, s.term, s.alarms = s.index-s.index%foundingIndex+foundingIndex, 1, alarms{}
	s.ForgetRoster()
	origin := s.digest()
	s.lineage = lineage.Restored(origin, s.index, s.term).From(s.lineage)
	s.auth = s.auth.InHistory(origin) // Old tokens are void even before a leader has named the history.
	s.setTokenSecret(auth.Secret{})
	return s.index, s.term
}
