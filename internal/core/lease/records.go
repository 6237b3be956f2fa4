package lease

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/internal/base/intact"
)

const pageRecords = 128

// A record fills one cache line.
type record struct {
	Lease
	bucket int64 // of the wheel, or ordered
	place  int32 // in that bucket
	keyed  bool
	sum    uint16 // the Lease's checksum
}

// checksum changes with any one bit of the lease. It is no part of the replicated state, and far cheaper than hash.
func (l *Lease) checksum() uint16 {
	flags := protowire.EncodeBool(l.Scaled) | protowire.EncodeBool(l.Chosen)<<8 | uint64(l.Reprieves)<<16
	sum := uint64(l.ID^l.TTL^l.Deadline) ^ l.Renewal.Sender ^ l.Renewal.Sequence ^ uint64(l.Owner) ^ flags
	sum ^= sum >> 32
	return uint16(sum ^ sum>>16)
}

// A page is a slice, since the check of a pointer for nil would load its first record, and miss the cache.
type page []record

// records is an array without holes, whose pages are copied on the first write after a snapshot.
type records struct {
	pages  []page
	shared []bool // for each page: a snapshot may have it
	len    int32
}

// at returns a record whose Lease must not be changed. No snapshot reads its other fields, but for sum.
func (r *records) at(slot int32) *record { return &r.pages[slot/pageRecords][slot%pageRecords] }

// checked is at, for a caller that acts on the Lease. It panics if that has been damaged: see package intact.
func (r *records) checked(slot int32) *record {
	rec := r.at(slot)
	intact.Require(rec.sum == rec.checksum(), damagedLease)
	return rec
}

// edit returns a record that may be changed. Earlier pointers to its page may no longer be used.
func (r *records) edit(slot int32) *record {
	if n := slot / pageRecords; r.shared[n] {
		r.pages[n], r.shared[n] = slices.Clone(r.pages[n]), false
	}
	return r.at(slot)
}

func (r *records) push(rec record) (slot int32) {
	slot = r.len
	if int(slot/pageRecords) == len(r.pages) {
		r.pages, r.shared = append(r.pages, make(page, pageRecords)), append(r.shared, false)
	}
	r.len++
	*r.edit(slot) = rec
	return slot
}

// pop drops the last record. It keeps up to one empty page.
func (r *records) pop() {
	r.len--
	if last := len(r.pages) - 1; int(r.len/pageRecords) < last-1 {
		r.pages[last] = nil
		r.pages, r.shared = r.pages[:last], r.shared[:last]
	}
}

func (r *records) snapshot() Snapshot {
	for n := range r.shared {
		r.shared[n] = true
	}
	return Snapshot{records: records{pages: slices.Clone(r.pages), len: r.len}}
}

// A Snapshot is the leases as they were at one moment, in an order that differs between replicas.
type Snapshot struct {
	Stalls []Stall

	records      records
	holders      holders
	older, newer []Displaced

	// unchecked is the table's hash of its leases and displaced stamps, less those that have been checked.
	unchecked uint64
}

// Len is the number of leases.
func (s *Snapshot) Len() int { return int(s.records.len) }

// At returns one of them.
func (s *Snapshot) At(i int) Lease { return s.records.checked(int32(i)).Lease }

// damagedLease is found as a lease is used, or by an export, whose reader would find the same too late.
const damagedLease intact.Damage = "a lease"

// Check must be called once for each i below Len plus Displaced, in order. The last call panics unless the leases
// and the displaced stamps still add up to the hash that the table kept as they were written.
func (s *Snapshot) Check(i int) {
	if i < s.Len() {
		s.unchecked -= s.records.at(int32(i)).hash()
	} else {
		s.unchecked -= s.DisplacedAt(i - s.Len()).hash()
	}
	intact.Require(s.unchecked == 0 || i+1 < s.Len()+s.Displaced(), damagedLease)
}

// Displaced is the number of displaced stamps.
func (s *Snapshot) Displaced() int { return len(s.older) + len(s.newer) }

// DisplacedAt returns one of them, counting from the oldest.
func (s *Snapshot) DisplacedAt(i int) Displaced {
	if i < len(s.older) {
		return s.older[i]
	}
	return s.newer[i-len(s.older)]
}
