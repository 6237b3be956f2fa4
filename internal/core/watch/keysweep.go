package watch

// A KeySweep goes round the keys that are watched singly, a few at a time. The zero value is ready.
type KeySweep struct {
	lane int
	from string
}

// Next visits up to budget keys, and none twice.
func (s *KeySweep) Next(h *Hub, budget int, visit func(key string)) {
	for ; s.lane < len(h.lanes); s.lane++ {
		h.lanes[s.lane].current.ordered.Ascend(s.from, func(key string, _ *group) bool {
			s.from = key
			budget--
			if budget >= 0 {
				visit(key)
			}
			return budget >= 0
		})
		if budget < 0 {
			return
		}
		s.from = ""
	}
	*s = KeySweep{}
}
