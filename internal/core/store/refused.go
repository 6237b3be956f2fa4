package store

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// Adds reports whether a command is one that an entry with NoPuts refuses. Any goroutine may call it.
func Adds(c *api.Command) bool {
	r := request.Borrow()
	defer r.Release()
	_, err := r.Parse(c.Op, c.Body, request.Limits(HighestRequestLimits))
	return err == nil && adds(c.Op, r)
}

// ShortenRefused is for a command in such an entry. If it Adds, it becomes the shortest that does. It keeps its
// identity, so it gets the result of any earlier copy, and later copies get its refusal.
func ShortenRefused(c *api.Command) {
	if Adds(c) {
		c.Op, c.Body = api.Op_OP_LEASE_GRANT, nil
	}
}
