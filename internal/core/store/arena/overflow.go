package arena

// An Overflow has room for pages outside the memory, as a swap file has. A page keeps its address there.
type Overflow interface {
	// Push takes a page, with so many of its first bytes, and reports whether it had room.
	Push(page []byte, keptBytes int) bool
	// Pop returns the last page that it took to the memory, with so many of its first bytes.
	Pop(page []byte, keptBytes int)
}

type overflow struct {
	to          Overflow
	beyondBytes int
	pages       []uint32 // in the order pushed
	bytes       int      // their part of Resident
	searched    uint32   // no earlier page could make way for an index
}

// OverflowTo puts the further pages elsewhere while so many bytes are in memory.
func (a *Arena) OverflowTo(to Overflow, beyondBytes int) {
	a.overflow.to, a.overflow.beyondBytes = to, beyondBytes
}

// place is for an empty page that is about to be used. Keys and records can be checked for damage, and
// indexes cannot. So a page of those makes way for an index, for as long as the memory has one.
func (a *Arena) place(number uint32, kind Kind) {
	o := &a.overflow
	if o.to == nil || a.spans.At(number).overflowed || a.resident-o.bytes <= o.beyondBytes {
		return
	}
	keptBytes := 0
	for ; !kind.checked() && o.searched+1 < uint32(a.pages.Len()) && keptBytes == 0; o.searched++ {
		if p := a.pages.At(o.searched + 1); p.kind.checked() && p.used > 0 && !a.spans.At(o.searched+1).overflowed {
			number, keptBytes = o.searched+1, int(p.fresh)
		}
	}
	if s := a.spans.At(number); o.to.Push(s.memory, keptBytes) {
		s.overflowed = true
		o.pages, o.bytes = append(o.pages, number), o.bytes+int(a.pages.At(number).resident)
	}
}

func (k Kind) checked() bool { return k == RecordSlot || k == EntrySlot }

// Overflowing reports whether any page is outside the memory.
func (a *Arena) Overflowing() bool { return len(a.overflow.pages) > 0 }

// Recall returns one page to the memory if all would fit there, and reports whether it did.
func (a *Arena) Recall() bool {
	o := &a.overflow
	if len(o.pages) == 0 || a.resident > o.beyondBytes {
		return false
	}
	number := o.pages[len(o.pages)-1]
	s, resident := a.spans.At(number), int(a.pages.At(number).resident)
	o.to.Pop(s.memory, resident)
	s.overflowed, o.searched = false, 0
	o.pages, o.bytes = o.pages[:len(o.pages)-1], o.bytes-resident
	return true
}
