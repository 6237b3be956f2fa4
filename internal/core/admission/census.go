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
)

// A census counts the bytes of each client's recent calls, refused ones too, to tell a crowd from its bystanders.
type census struct {
	present, former count // each for swampedLasts
	endsAt          time.Duration
}

type count struct {
	bytes map[share.Holder]int
	total int
}

// note counts a call, and reports whether its client is light.
func (c *census) note(h share.Holder, bytes int, now time.Duration) (light bool) {
	if now >= c.endsAt {
		if c.former = c.present; now >= c.endsAt+swampedLasts {
			c.former = count{}
		}
		c.present, c.endsAt = count{bytes: map[share.Holder]int{}}, now+swampedLasts
	}
	own, known := c.present.bytes[h]
	if own += bytes; !known && len(c.present.bytes) == maxCounted {
		return false
	}
	c.present.bytes[h] = own
	c.present.total += bytes
	clients := max(len(c.present.bytes), len(c.former.bytes))
	return lightPart*(own+c.former.bytes[h]) <= (c.present.total+c.former.total)/clients
}
