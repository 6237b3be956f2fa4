package datadir

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// A replay feeds the log's committed entries to a Machine that starts at a
// checkpoint, holding only the unapplied entries and a bounded tail.
type replay struct {
	machine    Machine
	reload     func() error // takes the machine back to the checkpoint
	checkpoint wal.Position
	tailLimit  int64

	state     wal.State
	base      wal.Position // never beyond applied
	entries   []*raftpb.Entry
	applied   uint64
	tailBytes int64 // of the entries up to applied
	logBytes  int64
	// matches says that the log passes through the checkpoint's position. The
	// checkpoint can be ahead of the log, or disagree with it, because entries
	// are applied without waiting for the local disk.
	matches bool
}

func (r *replay) last() wal.Position {
	if n := len(r.entries); n > 0 {
		return wal.PositionOf(r.entries[n-1])
	}
	return r.base
}

func (r *replay) visit(record wal.Record) error {
	last := r.last().Index
	if p := record.Reset; p != nil {
		if p.Index > r.checkpoint.Index {
			return wal.Damage(fmt.Sprintf("it continues from a checkpoint at entry %d, which is missing", p.Index))
		}
		last = p.Index
	}
	if len(record.Entries) > 0 && record.Entries[0].GetIndex() > last+1 {
		return wal.Damage(fmt.Sprintf("entry %d is missing", last+1))
	}
	if record.Reset != nil {
		if r.applied > r.checkpoint.Index {
			if err := r.reload(); err != nil {
				return err
			}
		}
		r.reset(*record.Reset)
	}
	if len(record.Entries) > 0 {
		r.append(record.Entries)
	}
	if record.State != nil {
		r.state = *record.State
		r.state.Commit = min(r.state.Commit, r.last().Index)
		r.apply()
	}
	r.trim()
	return nil
}

func (r *replay) reset(p wal.Position) {
	r.base, r.entries, r.applied = p, nil, r.checkpoint.Index
	r.tailBytes, r.logBytes, r.matches = 0, 0, p == r.checkpoint
}

func (r *replay) append(entries []*raftpb.Entry) {
	first := entries[0].GetIndex()
	if r.applied > r.checkpoint.Index && first <= r.applied {
		// Committed entries can only have been written again unchanged.
		entries = entries[min(r.applied+1-first, uint64(len(entries))):]
		first = r.applied + 1
	}
	for n := len(r.entries) - 1; n >= 0 && r.entries[n].GetIndex() >= first; n-- {
		if r.entries[n].GetIndex() <= r.applied {
			r.tailBytes -= wal.EntryBytes(r.entries[n])
		}
		r.entries = r.entries[:n]
	}
	r.matches = r.matches && first > r.checkpoint.Index
	for _, e := range entries {
		r.matches = r.matches || wal.PositionOf(e) == r.checkpoint
		if e.GetIndex() <= r.base.Index { // the term before it is unknown, so it can only be the base
			r.base = wal.PositionOf(e)
			continue
		}
		r.entries = append(r.entries, e)
		if e.GetIndex() <= r.applied {
			r.tailBytes += wal.EntryBytes(e)
		} else {
			r.logBytes += wal.EntryBytes(e)
		}
	}
}

func (r *replay) apply() {
	for ; r.matches && r.applied < r.state.Commit; r.applied++ {
		e := r.entries[r.applied-r.base.Index]
		r.machine.ApplyEntry(e)
		r.tailBytes += wal.EntryBytes(e)
	}
}

func (r *replay) trim() {
	for r.tailBytes > r.tailLimit {
		r.base = wal.PositionOf(r.entries[0])
		r.tailBytes -= wal.EntryBytes(r.entries[0])
		r.entries[0], r.entries = nil, r.entries[1:]
	}
}
