package arena

// An Overflow has room for pages outside the memory, as a swap file has. A page keeps its address there.
type Overflow interface {
	// Push takes a page whose contents do not matter, and reports whether it had room.
	Push(page []byte) bool
	// Pop returns the last page that it took to the memory, with so many of its first bytes.
	Pop(page []byte, keptBytes int)
}

type overflow struct {
	to          Overflow
	beyondBytes int
	pages       []uint32 // in the order pushed
	bytes       int      // their part of Resident
}

// OverflowTo puts the further pages elsewhere while so many bytes are in memory.
func (a *Arena) OverflowTo(to Overflow, beyondBytes int) {
	a.overflow.to, a.overflow.beyondBytes = to, beyondBytes
}

// place is for an empty page that is about to be used.
func (a *Arena) place(number uint32) {
	o, s, resident := &a.overflow, a.spans.At(number), int(a.pages.At(number).resident)
	if o.to == nil || s.overflowed || a.resident-o.bytes <= o.beyondBytes || !o.to.Push(s.memory) {
		return
	}
	s.overflowed = true
	o.pages, o.bytes = append(o.pages, number), o.bytes+resident
}

// Recall returns one page to the memory if all would fit there, and reports whether it did.
func (a *Arena) Recall() bool {
	o := &a.overflow
	if len(o.pages) == 0 || a.resident > o.beyondBytes {
		return false
	}
	number := o.pages[len(o.pages)-1]
	s, resident := a.spans.At(number), int(a.pages.At(number).resident)
	o.to.Pop(s.memory, resident)
	s.overflowed = false
	o.pages, o.bytes = o.pages[:len(o.pages)-1], o.bytes-resident
	return true
}
