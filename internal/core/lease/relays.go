package lease

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

const (
	// RelayPingInterval is how often a relay shows each voter that it is running.
	RelayPingInterval = 500 * time.Millisecond
	// silentAfter is less than any lease has left when a renewal is due.
	silentAfter = 3 * RelayPingInterval
	// So many relays are followed, and so many of those can be waited for at once.
	maxSilentRelays = 64
)

// Relays knows which relays are connected but silent, as a frozen one is. Renewals may be waiting in those.
// A relay is named by the session of its renewals. Times are offsets on this replica's monotonic clock. The zero value is ready.
//
// One that has stopped or been killed is not waited for, since its clients know at once, and move.
type Relays struct{ list []relay }

type relay struct {
	session      uint64
	heardAt      time.Duration
	awaitedUntil time.Duration // it has until then to work off what waited in it, and its clients to move
	gone         bool
}

func (rs *Relays) find(session uint64) int {
	return slices.IndexFunc(rs.list, func(r relay) bool { return r.session == session })
}

// Heard is told of a relay's ping.
func (rs *Relays) Heard(session uint64, now time.Duration) {
	if i := rs.find(session); i >= 0 {
		rs.list[i].heardAt = now
		rs.list[i].gone = false
	} else if len(rs.list) < service.MaxRelays {
		rs.list = append(rs.list, relay{session: session, heardAt: now})
	}
}

// Gone is told that a relay's connection has ended.
func (rs *Relays) Gone(session uint64, now time.Duration) {
	if i := rs.find(session); i >= 0 {
		rs.list[i].gone = true
	}
	rs.list = slices.DeleteFunc(rs.list, func(r relay) bool { return r.gone && now >= r.awaitedUntil })
}

// Awaited returns those whose leases a tick should spare. A time in which this replica did not run is nobody's silence.
func (rs *Relays) Awaited(k *Timekeeper, now time.Duration) (sessions []uint64) {
	for i := range rs.list {
		r := &rs.list[i]
		if !r.gone && k.Witnessed(r.heardAt, now) > silentAfter {
			r.awaitedUntil = now + returnWithin
		}
		if now < r.awaitedUntil && len(sessions) < maxSilentRelays {
			sessions = append(sessions, r.session)
		}
	}
	return sessions
}
