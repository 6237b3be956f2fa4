package checker

import "slices"

// Watched keys must be written only by puts of one key each, without a lease.
type watchBook struct {
	open   map[uint64]*watch
	ranges map[[2]Key][]int64 // the revisions that changed each watched range, in order
}

type watch struct {
	from, to Key
	last     int64   // the last revision delivered, or the one before the start
	owed     []int64 // the later changes
}

func (c *checker) changesIn(from, to Key) []int64 {
	revisions, known := c.watches.ranges[[2]Key{from, to}]
	if !known {
		for key, k := range c.keys {
			if key >= from && key < to {
				for _, ch := range k.changes {
					revisions = append(revisions, ch.revision)
				}
			}
		}
		slices.Sort(revisions)
		c.watches.ranges[[2]Key{from, to}] = revisions
	}
	return revisions
}

// checkWatch requires that a watch delivers its range's changes, all of them, once and in order.
// An event's content is checked like any other sighting.
func (c *checker) checkWatch(o *Op) {
	if c.watches.open == nil {
		c.watches = watchBook{map[uint64]*watch{}, map[[2]Key][]int64{}}
	}
	w := c.watches.open[o.Watch]
	switch {
	case o.Kind == WatchStart:
		w = &watch{from: o.Key, to: o.KeyEnd, last: o.Revision - 1, owed: c.changesIn(o.Key, o.KeyEnd)}
		w.skipThrough(w.last)
		c.watches.open[o.Watch] = w
	case w == nil:
		c.fail(Watches, "watch %x is not open, yet had a %v", o.Watch, o)
	case o.Kind == WatchEnd:
		delete(c.watches.open, o.Watch)
		if o.Outcome == Refused {
			c.WatchesEnded++
		} else if o.Outcome == Unknown {
			c.fail(Watches, "watch %x ended after revision %d without a reason", o.Watch, w.last)
		} else if missed := w.skipThrough(o.Revision); missed > 0 {
			c.fail(Watches, "watch %x fell silent after revision %d, and never got %d changes", o.Watch, w.last, missed)
		}
	case o.Key < w.from || o.Key >= w.to:
		c.fail(Watches, "watch %x got a %v, which is outside its range", o.Watch, o)
	case o.Revision <= w.last:
		c.fail(Watches, "watch %x got revision %d after %d", o.Watch, o.Revision, w.last)
	default:
		c.WatchEvents++
		if missed := w.skipThrough(o.Revision - 1); missed > 0 {
			c.fail(Watches, "watch %x missed %d changes between revisions %d and %d", o.Watch, missed, w.last, o.Revision)
		}
		w.last = o.Revision
		w.skipThrough(o.Revision)
	}
}

// skipThrough drops what is owed up to revision, and returns how much that was.
func (w *watch) skipThrough(revision int64) int {
	n, _ := slices.BinarySearch(w.owed, revision+1)
	w.owed = w.owed[n:]
	return n
}
