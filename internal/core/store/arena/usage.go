package arena

// MapAhead makes the arena map its small pages one region before it needs them, and report each such region.
func (a *Arena) MapAhead(report func(region []byte)) { a.ahead = report }

// LimitRegions bounds how much is mapped at a time. Zero is no limit.
func (a *Arena) LimitRegions(bytes int) { a.regionLimit = bytes }

// Used is the size of the slots that are allocated.
func (a *Arena) Used() int { return a.used }

// Freed is the size of all the slots that have ever been freed.
func (a *Arena) Freed() int64 { return a.freed }

// Resident is how much of the pages may be in memory.
func (a *Arena) Resident() int { return a.resident }

// Ahead is how much more may be in memory, that is not yet in any page.
func (a *Arena) Ahead() int { return len(a.pools[0].spare) + len(a.reserve) }

// Mapped returns the number of regions, and their size.
func (a *Arena) Mapped() (regions, bytes int) { return len(a.regions), a.mapped }

// Pages exceeds the number of every page. Page 0 stands for none.
func (a *Arena) Pages() int { return a.pages.Len() }

// A PageUsage describes a page at one moment.
type PageUsage struct {
	Kind      Kind
	SlotBytes uint32
	Slots     uint32 // those allocated
	Extent    uint32 // offset of the first slot never used
	Draining  bool
}

// Page describes a page.
func (a *Arena) Page(number uint32) PageUsage {
	p := a.pages.At(number)
	return PageUsage{Kind: p.kind, SlotBytes: p.slotBytes, Slots: p.used, Extent: p.fresh, Draining: p.draining}
}
