package frontend

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A writeQueue holds the writes that wait at the frontend for a batch. Those to be sent again come first, and
// then tenants take turns, and within a tenant its clients.
type writeQueue struct {
	again []*call
	fresh share.Turns[*call]
}

func (q *writeQueue) len() int { return len(q.again) + q.fresh.Len() }

func (q *writeQueue) push(c *call) { q.fresh.Push(c.Holder(), c) }

// pushFront takes over calls.
func (q *writeQueue) pushFront(calls []*call) {
	if len(calls) > 0 {
		q.again = append(calls, q.again...)
	}
}

func (q *writeQueue) pop() *call {
	if len(q.again) == 0 {
		return q.fresh.Pop()
	}
	c := q.again[0]
	q.again[0], q.again = nil, q.again[1:]
	return c
}

func (q *writeQueue) deleteFunc(unwanted func(*call) bool) {
	q.again = slices.DeleteFunc(q.again, unwanted)
	q.fresh.DeleteFunc(unwanted)
}
