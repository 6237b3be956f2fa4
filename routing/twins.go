package routing

import "slices"

// An endpoint may be a load balancer, which gives each connection to another replica. A client with only one or two endpoints
// would then wait on a frozen replica, with nothing else to dial. So its owner adds twins: further endpoints with the same address.
//
// A twin is dialled only once everything has fallen silent, and otherwise by the usual rules. It takes the place of the silent
// connection, so a client holds no more connections for having twins, and a sole replica that is merely slow gets no more dials.

// Twins returns how many twins to add for each of so many addresses. That makes as many endpoints as a client may be dialling at once.
func Twins(addresses int) int { return max((LeastConnections+maxExtraDials)/max(addresses, 1)-1, 0) }

// AddTwin adds an endpoint that has the address of another, last in the order of preference.
func (r *Router[T]) AddTwin(value T) *Endpoint[T] {
	e := &Endpoint[T]{Value: value, state: Absent, twin: true}
	r.endpoints = append(r.endpoints, e)
	return e
}

// IsTwin reports whether e came from AddTwin.
func (e *Endpoint[T]) IsTwin() bool { return e.twin }

// addresses counts the endpoints that are not twins.
func (r *Router[T]) addresses() (n int) {
	for _, e := range r.endpoints {
		if !e.twin {
			n++
		}
	}
	return n
}

// mayDial is false for a twin, unless every connection is silent, or there is none and a dial has run out of time.
func (r *Router[T]) mayDial(e *Endpoint[T]) bool {
	wasLate := func(e *Endpoint[T]) bool { return e.lateDials > 0 }
	return e.phase == disconnected && (!e.twin || r.Best() == Silent || r.Best() == Absent && slices.ContainsFunc(r.endpoints, wasLate))
}
