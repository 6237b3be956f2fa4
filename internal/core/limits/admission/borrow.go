package admission

import "github.com/quarrystone/steadyhand/internal/base/share"

// Borrow counts a call that has yet to be admitted against its holder's share of memory, and against no other limit.
// It reports whether there was room.
func (c *Controller) Borrow(class Class, h share.Holder, bytes int) bool {
	return c.held[class].Take(h, int64(bytes))
}

// Repay undoes a Borrow.
func (c *Controller) Repay(class Class, h share.Holder, bytes int) {
	c.held[class].Release(h, int64(bytes))
}
