// Package memlog holds the end of a replica's Raft log in memory, and implements raft.Storage on it.
//
// This is all the log that Raft sees, so the consensus loop never reads a disk for a follower that lags. It has no
// snapshot, so the leader never sends one: such a follower fetches what it lacks (package catchup).
//
// Invariants: indexes are consecutive from Base, terms never fall, and only applied entries are trimmed.
//
// For example, with entries 11 to 20 held and 18 applied, Trim(18, 0) leaves Base at 18 and entries 19 and 20.
package memlog

import (
	"hash/crc32"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/intact"
	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// EntryOverhead is about what an entry costs in memory beyond its data.
const EntryOverhead = 128

// EntryBytes is what an entry counts for in every limit on the log's size.
func EntryBytes(e *raftpb.Entry) int { return len(e.Data) + EntryOverhead }

// A Log is the entries after Base. The zero value is an empty log.
type Log struct {
	base    wal.Position // just before the first entry
	entries []heldEntry
	start   int // the running total of bytes before the first entry
	// recovered is the last index whose entry came from the disk when this process began.
	recovered uint64

	applied []appliedMark // the oldest first

	summed [16]summed // the newest first; as many as a busy leader proposes in one step

	initial *raftpb.HardState
	voters  *raftpb.ConfState
}

// A heldEntry is one place in the tail. Raft's form of an entry is five objects, and with tens of thousands of
// entries those would be most of what a garbage collection has to mark. So it is kept only until the entry is applied.
type heldEntry struct {
	raftForm *raftpb.Entry // nil once dropped
	term     uint64
	data     []byte
	sum      uint32        // of term and data
	end      int           // the running total of bytes, up to and including this entry
	cameAt   time.Duration // unless it was recovered
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func entrySum(term uint64, dataSum uint32) uint32 { return dataSum ^ uint32(term^term>>32) }

// Checksum returns the CRC-32C of an entry's data, which must never change. It remembers the latest few, since the log, the leader's
// appends and the check of a follower's gaps all want them, and each pass over a large entry waits for memory.
func (l *Log) Checksum(data []byte) uint32 {
	if len(data) == 0 {
		return 0
	}
	for _, known := range l.summed {
		if known.first == &data[0] && known.length == len(data) {
			return known.sum
		}
	}
	copy(l.summed[1:], l.summed[:])
	l.summed[0] = summed{&data[0], len(data), crc32.Checksum(data, castagnoli)}
	return l.summed[0].sum
}

// A summed is the checksum of the data at an address.
type summed struct {
	first  *byte
	length int
	sum    uint32
}

// Recover starts the log with the entries that were read from the disk, which follow base.
func (l *Log) Recover(base wal.Position, entries []*raftpb.Entry) {
	*l = Log{base: base, voters: raftpb.EnsureConfState(nil)}
	l.Append(entries)
	l.recovered = l.Last().Index
}

// Base is the position just before the first entry held.
func (l *Log) Base() wal.Position { return l.base }

// Recovered reports whether an entry came from the disk when this process began.
func (l *Log) Recovered(index uint64) bool { return index <= l.recovered }

// SetArrival records when a held entry came.
func (l *Log) SetArrival(index uint64, at time.Duration) { l.held(index).cameAt = at }

// Arrival returns what SetArrival was given for a held entry.
func (l *Log) Arrival(index uint64) time.Duration { return l.held(index).cameAt }

// SetInitialState sets what Raft is told of its term, vote and commit index when it starts.
func (l *Log) SetInitialState(state wal.State) {
	l.initial = &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}
}

// ConfState returns the configuration that Raft last gave to SetConfState.
func (l *Log) ConfState() *raftpb.ConfState { return l.voters }

// SetConfState sets the configuration that Raft starts with.
func (l *Log) SetConfState(voters *raftpb.ConfState) { l.voters = voters }

// Last is the position of the last entry, or Base if none is held.
func (l *Log) Last() wal.Position {
	if len(l.entries) == 0 {
		return l.base
	}
	return wal.Position{Index: l.base.Index + uint64(len(l.entries)), Term: l.entries[len(l.entries)-1].term}
}

func (l *Log) held(index uint64) *heldEntry { return &l.entries[index-l.base.Index-1] }

// At returns a held entry. One that has been applied is checked first, since it may have been here for hours, and a peer would log it as it is.
func (l *Log) At(index uint64) *raftpb.Entry {
	e := l.held(index)
	if e.raftForm != nil {
		return e.raftForm
	}
	intact.Require(e.sum == entrySum(e.term, crc32.Checksum(e.data, castagnoli)), "an entry of the log")
	return &raftpb.Entry{Index: new(index), Term: new(e.term), Data: e.data}
}

// Total is the running total of bytes at index, or at the nearest index held.
func (l *Log) Total(index uint64) int {
	if index = min(index, l.Last().Index); index <= l.base.Index {
		return l.start
	}
	return l.held(index).end
}

// BytesAfter is the size of the held entries that follow index.
func (l *Log) BytesAfter(index uint64) int { return l.Total(l.Last().Index) - l.Total(index) }

// Append adds entries, replacing any from the first one's index on.
func (l *Log) Append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if invariant.Enabled {
		l.assertFollows(entries)
	}
	keep := entries[0].GetIndex() - l.base.Index - 1
	l.recovered = min(l.recovered, l.base.Index+keep)
	clear(l.entries[keep:])
	l.entries = l.entries[:keep]
	total := l.Total(l.Last().Index)
	for _, e := range entries {
		total += EntryBytes(e)
		l.entries = append(l.entries, heldEntry{raftForm: e, term: e.GetTerm(), data: e.Data, sum: entrySum(e.GetTerm(), l.Checksum(e.Data)), end: total})
	}
}

// Trim drops the oldest entries until those up to applied fit in keepBytes, and raft's form of the rest of them.
func (l *Log) Trim(applied uint64, keepBytes int) {
	for index := min(applied, l.Last().Index); index > l.base.Index && l.held(index).raftForm != nil; index-- {
		l.held(index).raftForm = nil
	}
	for end := l.Total(applied); end-l.start > keepBytes; {
		l.base = wal.Position{Index: l.base.Index + 1, Term: l.entries[0].term}
		l.start = l.entries[0].end
		l.entries[0] = heldEntry{}
		l.entries = l.entries[1:]
	}
}

// Reset empties the log, which then goes on from base.
func (l *Log) Reset(base wal.Position) { l.base, l.entries = base, nil }

// assertFollows checks entries that are about to be appended.
func (l *Log) assertFollows(entries []*raftpb.Entry) {
	index := entries[0].GetIndex() - 1
	invariant.Ordered("new entries join the tail", l.base.Index, index, l.Last().Index)
	term, _ := l.Term(index)
	for _, e := range entries {
		invariant.Holds("indexes are consecutive", e.GetIndex() == index+1)
		invariant.Ordered("terms never fall along the log", term, e.GetTerm())
		index, term = e.GetIndex(), e.GetTerm()
	}
}

// InitialState implements raft.Storage.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.initial, l.voters, nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if hi > l.Last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	end := min(lo+1, hi)
	for before := l.Total(lo - 1); end < hi && uint64(l.Total(end)-before) <= maxBytes; {
		end++
	}
	entries := make([]*raftpb.Entry, 0, end-lo)
	for index := lo; index < end; index++ {
		entries = append(entries, l.At(index))
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.Last().Index:
		return 0, raft.ErrUnavailable
	}
	return l.held(index).term, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.Last().Index, nil }

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// Snapshot implements raft.Storage.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
