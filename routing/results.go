package routing

// The cluster keeps no large result for a retry, and not all of a burst's. The only copy of one is then on the connection
// that the write was sent on, and that connection looks slow for carrying it. So a connection is not closed in favour of a
// better one while it owes an answer to a retained call. It gets no further calls meanwhile, and is still closed if it falls silent.

// Retain says that only a connection which has a copy of c may be able to answer it. That holds until End.
func (r *Router[T]) Retain(c *Call[T]) {
	if !c.retained {
		c.retained = true
		r.countOwed(c, 1)
	}
}

// End records that nobody waits for c any more. It must come before c is begun again, and may be called many times.
func (r *Router[T]) End(c *Call[T]) {
	if c.retained {
		c.retained = false
		r.countOwed(c, -1)
	}
}

// OwesResult reports whether e's connection has an unanswered copy of a retained call.
func (e *Endpoint[T]) OwesResult() bool { return e.owedResults > 0 }

func (r *Router[T]) countOwed(c *Call[T], change int) {
	for _, s := range c.copies {
		if s.generation == s.to.generation {
			r.changeOwed(s.to, change)
		}
	}
}

func (r *Router[T]) changeOwed(e *Endpoint[T], change int) {
	if e.owedResults += change; e.owedResults == 0 && (e.surplus || e.state == NotServing) {
		r.due = 0
	}
}
