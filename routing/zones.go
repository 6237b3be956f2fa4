package routing

import (
	"cmp"
	"slices"
)

// A client that has a zone prefers the endpoints there, when they are as healthy as the others. That takes two rules:
//
//   - Its order of preference begins with one in its zone. But the second is in another, since a zone's replicas often go slow
//     together, and a hedge must not then wait for a dial. An endpoint whose zone is unknown comes before those known to be
//     elsewhere, so that a client which rebalances tries each until it has found its own zone.
//   - A call in another zone counts as runFactor calls. So a busy client still spills over, and leaves a replica that stops answering.

// A place is where an endpoint is. Lower is better. For a client without a zone, every endpoint is unplaced.
type place int8

const (
	near place = iota - 1
	unplaced
	elsewhere
)

// locate records e's zone, which may be empty.
func (r *Router[T]) locate(e *Endpoint[T], zone string) {
	is := elsewhere
	if zone == r.config.Zone {
		is = near
	}
	if r.config.Zone != "" && e.place != is {
		e.place = is
		r.orderByZone()
	}
}

func (r *Router[T]) orderByZone() {
	slices.SortFunc(r.endpoints, func(a, b *Endpoint[T]) int {
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.draw, b.draw))
	})
	second := slices.IndexFunc(r.endpoints, func(e *Endpoint[T]) bool { return e.place == elsewhere })
	if second < 0 {
		second = slices.IndexFunc(r.endpoints, func(e *Endpoint[T]) bool { return e.place == unplaced })
	}
	if second > 1 && r.endpoints[0].place == near {
		e := r.endpoints[second]
		r.endpoints = slices.Insert(slices.Delete(r.endpoints, second, second+1), 1, e)
	}
	r.due = 0
}

// weight is how many calls one call to e counts as.
func (e *Endpoint[T]) weight() int {
	if e.place == elsewhere {
		return runFactor
	}
	return 1
}
