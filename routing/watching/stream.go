package watching

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
)

// An Ending is what the end of a stream means for its watches.
type Ending uint8

// The endings.
const (
	Final     Ending = iota // they end too
	Elsewhere               // any replica may take them up, even this one a little later
	NoRoom                  // another may have room. Watches that have begun wait for it, and new ones are refused once all have none
)

// EndingOf classifies the error with which a replica ended a stream.
func EndingOf(err error) Ending {
	switch status.Code(err) {
	case codes.Unavailable:
		return Elsewhere
	case codes.ResourceExhausted:
		return NoRoom
	}
	return Final
}

// Shunned is the connections that have lately turned a watch away. They are forgiven together. The zero value is empty.
type Shunned[C comparable] struct {
	connections []C
	until       time.Duration
}

// Add shuns c, and those that are shunned already, for some time from now.
func (s *Shunned[C]) Add(c C, now, backoff time.Duration) {
	if now >= s.until {
		s.connections = nil
	}
	s.connections = append(s.connections, c)
	s.until = now + backoff
}

// Prolong keeps those that are shunned now so for some time longer.
func (s *Shunned[C]) Prolong(now, backoff time.Duration) {
	if now < s.until {
		s.until = now + backoff
	}
}

// Has reports whether c is shunned.
func (s *Shunned[C]) Has(c C, now time.Duration) bool {
	return now < s.until && slices.Contains(s.connections, c)
}

// Credit is the bytes of one stream's responses that have been consumed, and that the replica has yet to be told of.
type Credit uint64

// Consume counts a response, and returns the credit to send now, if any.
func (c *Credit) Consume(bytes int) (due uint64) {
	*c += Credit(bytes)
	if *c < api.WatchWindowBytes/4 {
		return 0
	}
	due = uint64(*c)
	*c = 0
	return due
}
