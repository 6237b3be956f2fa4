package watch

// A KeySweep goes round the keys and ranges that are watched, a few at a time. The zero value is ready.
type KeySweep struct{ keys, ranges sweep }

// A sweep is a place among the groups of one kind.
type sweep struct {
	lane int
	from span
}

// keysARange is how many keys can be looked up in the time that a range takes.
const keysARange = 4

// Next visits up to budget keys, which have no end, and then fewer ranges. It visits none twice.
func (s *KeySweep) Next(h *Hub, budget int, visit func(key, end string)) {
	s.keys.next(h, (*index).keysFrom, budget, visit)
	s.ranges.next(h, (*index).rangesFrom, budget/keysARange, visit)
}

func (s *sweep) next(h *Hub, ascend func(*index, span, func(*group) bool), budget int, visit func(key, end string)) {
	for ; s.lane < len(h.lanes); s.lane++ {
		ascend(&h.lanes[s.lane].current, s.from, func(g *group) bool {
			s.from = g.span
			budget--
			if budget >= 0 {
				visit(g.key, g.end)
			}
			return budget >= 0
		})
		if budget < 0 {
			return
		}
		s.from = span{}
	}
	*s = sweep{}
}

func (x *index) keysFrom(from span, visit func(*group) bool) {
	x.ordered.Ascend(from.key, func(_ string, g *group) bool { return visit(g) })
}

func (x *index) rangesFrom(from span, visit func(*group) bool) { x.ranges.ascend(from, visit) }

func (g *group) ascend(from span, visit func(*group) bool) (more bool) {
	for ; g != nil; g = g.right {
		if !g.less(from) && (!g.left.ascend(from, visit) || !visit(g)) {
			return false
		}
	}
	return true
}
