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
	// maxSilentRelays is how many can be waited for at once.
	maxSilentRelays = 64
)

// Relays knows which relays are connected but silent, as a frozen one is. Renewals may be waiting in those.
// A relay is named by the session of its renewals. Times are offsets on this replica's monotonic clock. The zero value is ready.
//
// One that has stopped or been killed is not waited for, since its clients know at once, and move.
//
// A relay need not be connected to the leader. So a relay names the silent ones behind it in its pings, and each replica names
// all that it knows of in its reports. For example, relay A sends to relay B, which sends to a follower. A freezes. B's next
// ping names A, the follower's HeardOf takes that, and its Awaited goes into its reports. The leader's ToSpare takes those.
type Relays struct {
	list   []relay // those that are connected, or lately were
	behind []relay // the silent ones that those have named
}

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

// HeardOf is told of the silent relays that another relay's ping names. That holds until the sender would be silent itself.
func (rs *Relays) HeardOf(sessions []uint64, now time.Duration) {
	sessions = sessions[:min(len(sessions), maxSilentRelays)]
	rs.behind = slices.DeleteFunc(rs.behind, func(r relay) bool { return now >= r.awaitedUntil || slices.Contains(sessions, r.session) })
	for _, session := range sessions {
		if len(rs.behind) < maxSilentRelays && !rs.hears(session) {
			rs.behind = append(rs.behind, relay{session: session, awaitedUntil: now + silentAfter})
		}
	}
}

// hears reports whether a relay is connected. This process then needs nobody's word on it.
func (rs *Relays) hears(session uint64) bool {
	i := rs.find(session)
	return i >= 0 && !rs.list[i].gone
}

// Awaited returns the relays whose leases should be spared, as far as this process knows.
// A time in which it did not run is nobody's silence.
func (rs *Relays) Awaited(k *Timekeeper, now time.Duration) (sessions []uint64) {
	for i := range rs.list {
		if r := &rs.list[i]; !r.gone && k.Witnessed(r.heardAt, now) > silentAfter {
			r.awaitedUntil = now + returnWithin
		}
	}
	for _, list := range [][]relay{rs.list, rs.behind} {
		for _, r := range list {
			if now < r.awaitedUntil && len(sessions) < maxSilentRelays {
				sessions = append(sessions, r.session)
			}
		}
	}
	return sessions
}

// ToSpare returns the relays whose leases a leader's tick should spare: those that it awaits, and those that its peers have
// reported. A peer counts only for a relay that the leader has no connection from, since every relay seems silent to a slow replica.
func (rs *Relays) ToSpare(k *Timekeeper, reported []uint64, now time.Duration) []uint64 {
	sessions := rs.Awaited(k, now)
	for _, session := range reported {
		if len(sessions) < maxSilentRelays && !slices.Contains(sessions, session) && !rs.hears(session) {
			sessions = append(sessions, session)
		}
	}
	return sessions
}
