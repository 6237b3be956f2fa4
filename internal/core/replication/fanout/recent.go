package fanout

import "github.com/quarrystone/steadyhand/internal/base/wire"

// recent remembers something of each batch until it is removed or crowded out. It forgets a
// generation at a time, which needs no order and no search. It holds its limit, and two more values at most.
type recent[V any] struct {
	limit                int
	young, old           map[wire.BatchID]sized[V]
	youngBytes, oldBytes int
}

type sized[V any] struct {
	value V
	bytes int
}

func (c *recent[V]) bytes() int { return c.youngBytes + c.oldBytes }

func (c *recent[V]) get(id wire.BatchID) (V, bool) {
	s, ok := c.young[id]
	if !ok {
		s, ok = c.old[id]
	}
	return s.value, ok
}

func (c *recent[V]) put(id wire.BatchID, v V, bytes int) {
	c.remove(id)
	if c.young == nil || c.youngBytes >= c.limit/2 {
		c.old = c.young
		c.oldBytes = c.youngBytes
		c.young = map[wire.BatchID]sized[V]{}
		c.youngBytes = 0
	}
	c.young[id] = sized[V]{v, bytes + overhead}
	c.youngBytes += bytes + overhead
}

func (c *recent[V]) remove(id wire.BatchID) {
	c.youngBytes -= c.young[id].bytes
	c.oldBytes -= c.old[id].bytes
	delete(c.young, id)
	delete(c.old, id)
}
