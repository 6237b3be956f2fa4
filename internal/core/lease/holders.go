package lease

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/steadyhand/internal/base/intact"
	"github.com/quarrystone/steadyhand/internal/base/splitmix"
)

// holders has a string for each slot of the records, which have no pointers and fill one cache line each.
// Its pages too are copied on the first write after a snapshot. One that has never had a holder is nil, or missing.
type holders struct {
	pages  [][]holder
	shared []bool

	count, bytes int
	hash         uint64
}

type holder struct {
	name string
	hash uint64 // so that ending the lease need not load the name
}

func (h *holders) at(slot int32) holder {
	if n := int(slot / pageRecords); n < len(h.pages) && h.pages[n] != nil {
		return h.pages[n][slot%pageRecords]
	}
	return holder{}
}

// swap returns what the slot had.
func (h *holders) swap(slot int32, next holder) holder {
	was := h.at(slot)
	if was.name == "" && next.name == "" {
		return was
	}
	n := int(slot / pageRecords)
	for len(h.pages) <= n {
		h.pages, h.shared = append(h.pages, nil), append(h.shared, false)
	}
	if h.pages[n] == nil || h.shared[n] {
		own := make([]holder, pageRecords)
		copy(own, h.pages[n])
		h.pages[n], h.shared[n] = own, false
	}
	h.pages[n][slot%pageRecords] = next
	h.count += min(len(next.name), 1) - min(len(was.name), 1)
	h.bytes += len(next.name) - len(was.name)
	h.hash += next.hash - was.hash
	return was
}

// remove gives a slot to the last one's holder. It keeps up to one empty page.
func (h *holders) remove(slot, last int32) {
	if moved := h.swap(last, holder{}); slot != last {
		h.swap(slot, moved)
	}
	if keep := int(last/pageRecords) + 2; keep < len(h.pages) {
		h.pages, h.shared = slices.Delete(h.pages, keep, len(h.pages)), h.shared[:keep]
	}
}

func (h *holders) snapshot() holders {
	for n := range h.shared {
		h.shared[n] = true
	}
	return holders{pages: slices.Clone(h.pages)}
}

// SetHolder notes who holds a lease, in any form. It does nothing if there is no such lease, or the name is empty.
func (t *Table) SetHolder(id int64, name string) {
	if slot, found := t.slots.Lookup(id); found && name != "" {
		t.holders.swap(slot, holder{name, holderHash(id, name)})
	}
}

func holderHash(id int64, name string) uint64 {
	return splitmix.Hash(uint64(id), xxhash.Sum64String(name))
}

// Holder returns that of a lease, or "".
func (t *Table) Holder(id int64) string {
	if slot, found := t.slots.Lookup(id); found {
		return t.holders.at(slot).name
	}
	return ""
}

// Holders returns how many leases have one, and the sum of their lengths.
func (t *Table) Holders() (count, bytes int) { return t.holders.count, t.holders.bytes }

// HolderAt returns that of the lease which At does, or "". It panics if that has been damaged.
func (s *Snapshot) HolderAt(i int) string {
	h := s.holders.at(int32(i))
	intact.Require(h == holder{} || h.hash == holderHash(s.At(i).ID, h.name), damagedLease)
	return h.name
}
