package admission

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// A client is light if it asks for at most one part in lightPart as much as the average one.
	lightPart = 4
	// maxCounted bounds the clients in a count. Further ones are not light.
	maxCounted = 1 << 13
	// maxHeldBack bounds by how much one call can raise the average.
	maxHeldBack = 1 << 8
)

// A census counts the bytes of each client's recent calls, refused ones too, to tell a crowd from its bystanders.
type census struct {
	present, former count // each for swampedLasts
	endsAt          time.Duration
}

type count struct {
	clients map[share.Holder]*asked
	total   int
}

// asked is the bytes of one client's calls in a count, and in the count before it.
type asked struct{ bytes, before int }

// HeldBack is told of calls that a client has not sent, and their likely size. A crowd that stays away as it is told
// would otherwise ask for no more than its bystanders.
func (c *Controller) HeldBack(h share.Holder, calls uint32, bytesEach int, now time.Duration) {
	if c.CPUOverloaded(now) {
		c.census.note(h, int(min(calls, maxHeldBack))*bytesEach, now)
	}
}

// note counts a call, and reports whether its client is light.
func (c *census) note(h share.Holder, bytes int, now time.Duration) (light bool) {
	if now >= c.endsAt {
		c.beginCount(now)
	}
	own := c.present.clients[h]
	if own == nil {
		if len(c.present.clients) == maxCounted {
			return false
		}
		own = new(asked)
		if former := c.former.clients[h]; former != nil {
			own.before = former.bytes
		}
		c.present.clients[h] = own
	}
	own.bytes += bytes
	c.present.total += bytes
	clients := max(len(c.present.clients), len(c.former.clients))
	return lightPart*(own.bytes+own.before) <= (c.present.total+c.former.total)/clients
}

func (c *census) beginCount(now time.Duration) {
	c.former = c.present
	if now >= c.endsAt+swampedLasts {
		c.former = count{}
	}
	c.present = count{clients: map[share.Holder]*asked{}}
	c.endsAt = now + swampedLasts
}
