package quota

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

// A count adds up the keys of a prefix, a slice at a time.
type count struct {
	next  string // the keys before this one are in found, as they are now
	found Usage
	// again says that found includes keys which have since been deleted in bulk. The count goes on, and another follows.
	// If it began again at once, a series of deletions could keep it from ever ending.
	again bool
}

// usage is what the prefix is held to.
func (p *prefix) usage() Usage {
	if p.count == nil {
		return p.used
	}
	return Usage{max(p.used.Bytes, p.count.found.Bytes), max(p.used.Keys, p.count.found.Keys)}
}

// NoteChange is told by how much a put or a delete of one key changes the store.
func (t *Table) NoteChange(key []byte, by Usage) {
	p := t.covering(key)
	if p == nil {
		return
	}
	p.used, t.total = p.used.Plus(by), t.total.Plus(by)
	if c := p.count; c != nil && string(key) < c.next {
		c.found = c.found.Plus(by)
	}
}

// NoteRangeDeleted is told of an etcd range whose keys have gone without a NoteChange for each.
func (t *Table) NoteRangeDeleted(key, end []byte) {
	first, _ := t.search(string(key))
	if first > 0 && t.prefixes[first-1].covers(key) {
		first--
	}
	for _, p := range t.prefixes[first:] {
		switch {
		case !index.Unbounded(end) && p.Prefix >= string(end):
			return
		case p.count == nil:
			p.count = &count{next: p.Prefix}
			t.counting++
		case p.count.next > max(p.Prefix, string(key)):
			p.count.again = true
		}
	}
}

// Counting reports whether Count has work to do.
func (t *Table) Counting() bool { return t.counting > 0 }

// Count visits about budget keys for the counts that are under way. Turn picks the first, so that none waits for ever.
func (t *Table) Count(budget int64, turn uint64) {
	if t.counting == 0 {
		return
	}
	waiting := slices.DeleteFunc(slices.Clone(t.prefixes), func(p *prefix) bool { return p.count == nil })
	first := int(turn % uint64(len(waiting)))
	for i := 0; i < len(waiting) && budget > 0; i++ {
		p := waiting[(first+i)%len(waiting)]
		for p.count != nil && budget > 0 {
			budget = t.advance(p, budget)
		}
	}
}

// advance goes on with one count, and returns what is left of the budget.
func (t *Table) advance(p *prefix, budget int64) int64 {
	c, ended := p.count, true
	t.keys([]byte(c.next), func(key []byte, bytes int64) bool {
		if !p.covers(key) {
			return false
		}
		if budget <= 0 {
			c.next, ended = string(key), false
			return false
		}
		c.found = c.found.Plus(Usage{bytes, 1})
		budget--
		return true
	})
	if ended {
		t.total = t.total.Plus(c.found.Minus(p.used))
		p.used, p.count = c.found, &count{next: p.Prefix}
		if !c.again {
			p.count = nil
			t.counting--
		}
	}
	return budget
}

// A Trial adds up what one command would do to each prefix, before any of it runs. Its zero value is empty.
type Trial struct{ changes []change }

type change struct {
	prefix *prefix
	by     Usage
}

// Reset empties the trial, and keeps its memory.
func (r *Trial) Reset() { r.changes = r.changes[:0] }

// Add notes the change of one key.
func (r *Trial) Add(t *Table, key []byte, by Usage) {
	p := t.covering(key)
	if p == nil || p.WarnOnly {
		return
	}
	for i := len(r.changes) - 1; i >= 0; i-- {
		if r.changes[i].prefix == p {
			r.changes[i].by = r.changes[i].by.Plus(by)
			return
		}
	}
	r.changes = append(r.changes, change{p, by})
}

// Refusal returns an error if the changes would add to what then is over a limit. So a prefix that is over can always shrink.
func (r *Trial) Refusal() error {
	for _, c := range r.changes {
		after, limit := c.prefix.usage().Plus(c.by), c.prefix.Limit
		switch {
		case c.by.Bytes > 0 && limit.Bytes > 0 && after.Bytes > limit.Bytes:
			return c.prefix.Exceeded(limit.Bytes, "bytes")
		case c.by.Keys > 0 && limit.Keys > 0 && after.Keys > limit.Keys:
			return c.prefix.Exceeded(limit.Keys, "keys")
		}
	}
	return nil
}
