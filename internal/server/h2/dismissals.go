package h2

// Dismissals returns a function for each client, which sends it away and recalls its calls. Those that seem to have no other endpoint come last.
func (s *Server) Dismissals(err error) []func() {
	var first, last []func()
	for _, c := range s.list(false) {
		dismiss := func() {
			c.goAway()
			c.recall(err, false)
		}
		if c.hasNoOtherEndpoint() {
			last = append(last, dismiss)
		} else {
			first = append(first, dismiss)
		}
	}
	return append(first, last...)
}
