package watch

import (
	"cmp"
	"hash/maphash"

	"github.com/tidwall/btree"
)

// A span is an etcd key range: one key if end is empty, and all from key if end is "\x00".
type span struct{ key, end string }

const unbounded = "\x00"

func (s span) contains(key []byte) bool {
	if s.end == "" {
		return s.key == string(key)
	}
	return s.key <= string(key) && before(key, s.end)
}

// everything is the span of all keys.
var everything = span{end: unbounded}

// overlaps reports whether s has any key of a span that has an end.
func (s span) overlaps(wide span) bool {
	return s.contains([]byte(wide.key)) || wide.contains([]byte(s.key))
}

func before(key []byte, end string) bool { return end == unbounded || string(key) < end }

func laterEnd(a, b string) string {
	if a == unbounded || b == unbounded {
		return unbounded
	}
	return max(a, b)
}

// A group is the up-to-date watchers of one span. They share each encoded event.
type group struct {
	span
	watchers []*watcher

	// In the present round:
	changes   []uint64 // the positions matched
	first     int64    // the revision of the first
	bytes     int      // of their events
	oversized bool     // they are too many or too large, so the list is incomplete

	// As a node of index.ranges:
	left, right *group
	priority    uint64
	lastEnd     string // in this subtree
}

// An index finds the groups that a key concerns.
type index struct {
	keys    map[string]*group
	ordered btree.Map[string, *group] // the same groups, for a deletion of a range
	ranges  *group                    // a treap by span, in which lastEnd prunes the search
	// seed makes the priorities. They decide no result, and a client that knew them could make the tree a list.
	seed maphash.Seed
}

func (x *index) empty() bool { return len(x.keys) == 0 && x.ranges == nil }

func (x *index) add(w *watcher) {
	g := x.find(w.span)
	if g == nil {
		g = &group{span: w.span, lastEnd: w.end}
		if w.end == "" {
			x.keys[w.key] = g
			x.ordered.Set(w.key, g)
		} else {
			g.priority = maphash.Comparable(x.seed, g.span)
			below, above := x.ranges.split(g.span)
			x.ranges = join(join(below, g), above)
		}
	}
	w.group, w.slot = g, len(g.watchers)
	g.watchers = append(g.watchers, w)
}

// remove moves the group's last watcher into w's slot.
func (x *index) remove(w *watcher) {
	g, n := w.group, len(w.group.watchers)-1
	last := g.watchers[n]
	g.watchers[w.slot], last.slot = last, w.slot
	g.watchers[n] = nil
	g.watchers, w.group = g.watchers[:n], nil
	switch {
	case n > 0:
	case g.end == "":
		delete(x.keys, g.key)
		x.ordered.Delete(g.key)
	default:
		x.ranges = x.ranges.without(g)
	}
}

func (x *index) find(s span) *group {
	if s.end == "" {
		return x.keys[s.key]
	}
	g := x.ranges
	for g != nil && g.span != s {
		if s.less(g.span) {
			g = g.left
		} else {
			g = g.right
		}
	}
	return g
}

// match appends the groups whose span contains a key.
func (x *index) match(key []byte, groups []*group) []*group {
	if g := x.keys[string(key)]; g != nil {
		groups = append(groups, g)
	}
	return x.ranges.match(key, groups)
}

func (g *group) match(key []byte, groups []*group) []*group {
	for ; g != nil && before(key, g.lastEnd); g = g.right {
		groups = g.left.match(key, groups)
		if g.key > string(key) {
			break
		}
		if before(key, g.end) {
			groups = append(groups, g)
		}
	}
	return groups
}

// someWatchers returns up to so many of the watchers that overlap a span that has an end, and whether those are all.
func (x *index) someWatchers(wide span, most int) (watchers []*watcher, all bool) {
	all = true
	x.overlapping(wide, func(g *group) bool {
		taken := min(len(g.watchers), most-len(watchers))
		watchers = append(watchers, g.watchers[:taken]...)
		all = taken == len(g.watchers)
		return all
	})
	return watchers, all
}

// overlapping visits the groups that overlap a span that has an end, until visit returns false. Visit must not add or remove any.
func (x *index) overlapping(wide span, visit func(*group) bool) {
	more := true
	x.ordered.Ascend(wide.key, func(key string, g *group) bool {
		if !before([]byte(key), wide.end) {
			return false
		}
		more = visit(g)
		return more
	})
	if more {
		x.ranges.overlapping(wide, visit)
	}
}

func (g *group) overlapping(wide span, visit func(*group) bool) (more bool) {
	for ; g != nil && before([]byte(wide.key), g.lastEnd); g = g.right {
		if !g.left.overlapping(wide, visit) || !before([]byte(g.key), wide.end) {
			return false
		}
		if g.overlaps(wide) && !visit(g) {
			return false
		}
	}
	return true
}

func (s span) less(other span) bool {
	return cmp.Or(cmp.Compare(s.key, other.key), cmp.Compare(s.end, other.end)) < 0
}

func (g *group) refresh() *group {
	g.lastEnd = g.end
	if g.left != nil {
		g.lastEnd = laterEnd(g.lastEnd, g.left.lastEnd)
	}
	if g.right != nil {
		g.lastEnd = laterEnd(g.lastEnd, g.right.lastEnd)
	}
	return g
}

func (g *group) split(at span) (below, above *group) {
	switch {
	case g == nil:
		return nil, nil
	case g.less(at):
		g.right, above = g.right.split(at)
		return g.refresh(), above
	default:
		below, g.left = g.left.split(at)
		return below, g.refresh()
	}
}

func join(below, above *group) *group {
	switch {
	case below == nil || above == nil:
		return cmp.Or(below, above)
	case below.priority > above.priority:
		below.right = join(below.right, above)
		return below.refresh()
	default:
		above.left = join(below, above.left)
		return above.refresh()
	}
}

func (g *group) without(victim *group) *group {
	switch {
	case g == victim:
		return join(g.left, g.right)
	case victim.less(g.span):
		g.left = g.left.without(victim)
	default:
		g.right = g.right.without(victim)
	}
	return g.refresh()
}
