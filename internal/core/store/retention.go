package store

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

// This file joins the store to its mvcc.Retention, which is local, and obeys the leader's, which is logged.

// Retain sets the policy behind Horizon. It outlasts a Reset, and by itself trims nothing.
func (s *Store) Retain(p mvcc.Policy) { s.retention.SetPolicy(p) }

// Horizon is what this replica wants of the history.
func (s *Store) Horizon() mvcc.Horizon { return s.retention.Horizon() }

// NoteReader says that a list, or a watch that follows one, has made progress at a revision and will need it again.
func (s *Store) NoteReader(rev int64) { s.retention.NoteRead(s.loggedTime(), rev) }

func (s *Store) loggedTime() time.Duration { return time.Duration(s.clock) * time.Millisecond }

func (s *Store) moment() mvcc.Moment {
	return mvcc.Moment{
		Clock: s.loggedTime(), Revision: s.rev, Compacted: s.compacted, ByClient: s.explicit > 0 && s.explicit == s.compacted,
		LastCompaction: time.Duration(s.explicitAt) * time.Millisecond,
		LiveBytes:      s.table.liveBytes, PastBytes: s.added - s.table.liveBytes,
	}
}

// trimTo obeys a tick. A deletion stays for its watchers until it is settled.
func (s *Store) trimTo(rev int64) {
	if len(s.table.deletions) > 0 {
		rev = min(rev, s.table.deletions[0].rev-1)
	}
	if rev > 0 {
		s.raiseCompacted(min(rev, s.rev))
	}
}
