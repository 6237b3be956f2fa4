package routing

import "slices"

// An endpoint may be a load balancer, which gives each connection to another replica. A client with only one or two endpoints
// would then wait on a frozen replica, with nothing else to dial. So its owner adds aliases: further endpoints with the same address.
//
// An alias is dialled only once everything has fallen silent, and otherwise by the usual rules. It takes the place of the silent
// connection, so a client holds no more connections for having aliases, and a sole replica that is merely slow gets no more dials.

// Aliases returns how many aliases to add for each of so many addresses. That makes as many endpoints as a client may be dialling at once.
func Aliases(addresses int) int { return max((LeastConnections+maxExtraDials)/max(addresses, 1)-1, 0) }

// AddAlias adds an endpoint that has the address of another, last in the order of preference.
func (r *Router[T]) AddAlias(value T) *Endpoint[T] {
	e := &Endpoint[T]{Value: value, state: Absent, alias: true}
	r.endpoints = append(r.endpoints, e)
	return e
}

// IsAlias reports whether e came from AddAlias.
func (e *Endpoint[T]) IsAlias() bool { return e.alias }

// addresses counts the endpoints that are not aliases.
func (r *Router[T]) addresses() (n int) {
	for _, e := range r.endpoints {
		if !e.alias {
			n++
		}
	}
	return n
}

// mayDial is false for an alias, unless every connection is silent, or there is none and a dial has run out of time.
func (r *Router[T]) mayDial(e *Endpoint[T]) bool {
	wasLate := func(e *Endpoint[T]) bool { return e.lateDials > 0 }
	return e.phase == disconnected && (!e.alias || r.Best() == Silent || r.Best() == Absent && slices.ContainsFunc(r.endpoints, wasLate))
}
