package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// entryOverhead is about what an entry costs in memory beyond its data.
const entryOverhead = 128

func entryBytes(e *raftpb.Entry) int { return len(e.Data) + entryOverhead }

// A memLog is the end of the log, in memory. It is all the log that raft sees, so the loop
// never reads a disk for a laggard; and it has no snapshot, so the leader never sends one.
type memLog struct {
	base    wal.Position // just before the first entry
	entries []heldEntry
	start   int // the running total of bytes before the first entry
	// recovered is the last index whose entry came from the disk when this run began.
	recovered uint64

	initial *raftpb.HardState
	voters  *raftpb.ConfState
}

// A heldEntry is one place in the tail. Raft's form of an entry is five objects, and with tens of thousands of
// entries those would be most of what a garbage collection has to mark. So it is kept only until the entry is applied.
type heldEntry struct {
	raftForm *raftpb.Entry // nil once dropped
	term     uint64
	data     []byte
	end      int           // the running total of bytes, up to and including this entry
	cameAt   time.Duration // unless it was recovered
}

func (t *memLog) last() wal.Position {
	if len(t.entries) == 0 {
		return t.base
	}
	return wal.Position{Index: t.base.Index + uint64(len(t.entries)), Term: t.entries[len(t.entries)-1].term}
}

func (t *memLog) held(index uint64) *heldEntry { return &t.entries[index-t.base.Index-1] }

func (t *memLog) at(index uint64) *raftpb.Entry {
	e := t.held(index)
	if e.raftForm != nil {
		return e.raftForm
	}
	return &raftpb.Entry{Index: new(index), Term: new(e.term), Data: e.data}
}

// total is the running total of bytes at index, or at the nearest index held.
func (t *memLog) total(index uint64) int {
	if index = min(index, t.last().Index); index <= t.base.Index {
		return t.start
	}
	return t.held(index).end
}

func (t *memLog) bytesAfter(index uint64) int { return t.total(t.last().Index) - t.total(index) }

// append adds entries, replacing any from the first one's index on.
func (t *memLog) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if invariant.Enabled {
		t.assertFollows(entries)
	}
	keep := entries[0].GetIndex() - t.base.Index - 1
	t.recovered = min(t.recovered, t.base.Index+keep)
	clear(t.entries[keep:])
	t.entries = t.entries[:keep]
	total := t.total(t.last().Index)
	for _, e := range entries {
		total += entryBytes(e)
		t.entries = append(t.entries, heldEntry{raftForm: e, term: e.GetTerm(), data: e.Data, end: total})
	}
}

// trim drops the oldest entries until those up to applied fit in keepBytes, and raft's form of the rest of them.
func (t *memLog) trim(applied uint64, keepBytes int) {
	for index := min(applied, t.last().Index); index > t.base.Index && t.held(index).raftForm != nil; index-- {
		t.held(index).raftForm = nil
	}
	for end := t.total(applied); end-t.start > keepBytes; {
		t.base = wal.Position{Index: t.base.Index + 1, Term: t.entries[0].term}
		t.start = t.entries[0].end
		t.entries[0] = heldEntry{}
		t.entries = t.entries[1:]
	}
}

func (t *memLog) reset(base wal.Position) { t.base, t.entries = base, nil }

// The remaining methods are raft.Storage.

func (t *memLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return t.initial, t.voters, nil
}

func (t *memLog) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if lo <= t.base.Index {
		return nil, raft.ErrCompacted
	}
	if hi > t.last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	end := min(lo+1, hi)
	for before := t.total(lo - 1); end < hi && uint64(t.total(end)-before) <= maxBytes; {
		end++
	}
	entries := make([]*raftpb.Entry, 0, end-lo)
	for index := lo; index < end; index++ {
		entries = append(entries, t.at(index))
	}
	return entries, nil
}

func (t *memLog) Term(index uint64) (uint64, error) {
	switch {
	case index < t.base.Index:
		return 0, raft.ErrCompacted
	case index == t.base.Index:
		return t.base.Term, nil
	case index > t.last().Index:
		return 0, raft.ErrUnavailable
	}
	return t.held(index).term, nil
}

func (t *memLog) LastIndex() (uint64, error)  { return t.last().Index, nil }
func (t *memLog) FirstIndex() (uint64, error) { return t.base.Index + 1, nil }

func (t *memLog) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
