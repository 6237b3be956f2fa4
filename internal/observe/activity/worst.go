package activity

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

const (
	// NotableASecond is how many clients' slow calls one second keeps, and how many clients' costly ones.
	NotableASecond = 4
	// NotableFor is how long they are kept.
	NotableFor = 5 * time.Minute
)

// SetSubject describes a call whose command has that operation and body.
func SetSubject(s *service.Subject, c *service.Call, op api.Op, body []byte) {
	key, ranged := request.Subject(op, body)
	s.Set(c, op, len(body), key, ranged)
}

// A Worst holds the calls that are highest by some measure. It has one for each client, so that none can hide the others.
// The zero value is empty.
type Worst[T any] struct {
	measures [NotableASecond]int64 // zero for a free place
	holders  [NotableASecond]share.Holder
	calls    [NotableASecond]T
}

// Offer returns the place in which to describe a call, or nil if it is not among the worst. The measure is positive.
func (w *Worst[T]) Offer(holder share.Holder, measure int64) *T {
	place := 0
	for i := range w.measures {
		if w.holders[i] == holder {
			place = i
			break
		}
		if w.measures[i] < w.measures[place] {
			place = i
		}
	}
	if measure <= w.measures[place] {
		return nil
	}
	w.measures[place], w.holders[place] = measure, holder
	return &w.calls[place]
}

// Take returns the calls in no order, and forgets them.
func (w *Worst[T]) Take() (taken []T) {
	for i, measure := range w.measures {
		if measure > 0 {
			taken = append(taken, w.calls[i])
		}
	}
	*w = Worst[T]{}
	return taken
}
