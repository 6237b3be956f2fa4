// Package index lays out the store's keys and their versions in the arena, and finds them by hash,
// by key and by the order of writing.
//
// Invariants:
//   - No index has a Go pointer for each key, so the collector has little to scan.
//   - An Entry or a Record is removed from its indexes before its slot is freed.
//   - The indexes' shapes differ between replicas, and what they find does not depend on them.
package index

import (
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

// A Record is one version of a key, or a marker of its deletion. It lives in the arena,
// followed by its value. Only Until, Prev and cell change after it is written.
type Record struct {
	Rev     int64
	Until   int64     // revision of the record that replaced it, or 0
	Version int64     // 0 in a deletion marker
	Prev    arena.Ref // the key's previous record, while that is held
	Entry   arena.Ref
	Seq     uint64 // counts all records ever written, so it is the same on every replica
	length  uint32 // of the value
	cell    uint32 // its place in the BySeq
	Spent   int64  // history cost of all records up to and including this one
	Create  int64
	Lease   int64
	Hash    uint64
	PrevRev int64 // the key did not change after this revision until this record
}

// Deleted reports whether this is a marker.
func (r *Record) Deleted() bool { return r.Version == 0 }

// Size is the length of the value.
func (r *Record) Size() int64 { return int64(r.length) }

// Value shares the arena's memory.
func (r *Record) Value() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(r)), RecordBytes+r.Size())[RecordBytes:]
}

// HashWith returns what Hash should be.
func (r *Record) HashWith(key, value []byte) uint64 {
	return splitmix.Hash(xxhash.Sum64(key), xxhash.Sum64(value), uint64(r.Rev), uint64(r.Create), uint64(r.Version), uint64(r.Lease))
}

// An Entry is a key that has at least one record. It lives in the arena, followed by the key.
type Entry struct {
	Head                 arena.Ref // the newest record
	collision            arena.Ref // the next entry in its bucket of the ByHash
	LeasePrev, LeaseNext arena.Ref // the other keys attached to head's lease
	length, hash         uint32    // of the key
}

// Size is the length of the key.
func (e *Entry) Size() int64 { return int64(e.length) }

// Key shares the arena's memory.
func (e *Entry) Key() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(e)), EntryBytes+e.Size())[EntryBytes:]
}

const (
	RecordBytes = int64(unsafe.Sizeof(Record{}))
	EntryBytes  = int64(unsafe.Sizeof(Entry{}))
)

// NewEntry stores a key, which is in no index and has no record.
func NewEntry(a *arena.Arena, key []byte) arena.Ref {
	at := arena.Allocate[Entry](a, arena.EntrySlot, len(key))
	e := arena.View[Entry](a, at)
	*e = Entry{length: uint32(len(key))}
	copy(e.Key(), key)
	return at
}

// NewRecord stores a copy of a record, and its value.
func NewRecord(a *arena.Arena, r *Record, value []byte) arena.Ref {
	at := arena.Allocate[Record](a, arena.RecordSlot, len(value))
	stored := arena.View[Record](a, at)
	*stored = *r
	stored.length = uint32(len(value))
	copy(stored.Value(), value)
	return at
}

// PrefetchEntry asks for an entry and as much as most keys take.
func PrefetchEntry(a *arena.Arena, at arena.Ref) {
	if at != 0 {
		prefetch.Slice(a.At(at), int(EntryBytes)+32)
	}
}

// PrefetchRecord asks for a record's header.
func PrefetchRecord(a *arena.Arena, at arena.Ref) {
	if at != 0 {
		prefetch.Value(arena.View[Record](a, at))
	}
}
