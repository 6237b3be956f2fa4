package lease

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/splitmix"
)

// A Stall is a tick that counted for more than UsualTickMillis, from one reading of the clock to another. Nobody could renew
// during it, and a holder that has backed off may need as long again to come back. Until then it ends no lease.
//
// So a stall gives a lease back no more than it took, and only for a time that does not grow with the TTL.
type Stall struct{ From, To int64 }

func (s Stall) recentAt(clock int64) bool {
	return clock-s.To <= max(s.To-s.From, returnWithin.Milliseconds())
}

// stalls are the recent ones, oldest first. They are replicated state, and at most 21.
type stalls []Stall

// since is what they have counted beyond the usual against a lease that was renewed at some time.
func (ss stalls) since(renewedAt int64) (millis int64) {
	for _, s := range ss {
		if renewedAt < s.From {
			millis += s.To - s.From - UsualTickMillis
		}
	}
	return millis
}

func (ss stalls) hash() (sum uint64) {
	for _, s := range ss {
		sum += splitmix.Hash(uint64(s.From), uint64(s.To))
	}
	return sum
}

// NoteTick is told of a tick that has moved the clock, or of each Stall of a snapshot.
func (t *Table) NoteTick(from, to int64) {
	t.stalls = slices.DeleteFunc(t.stalls, func(s Stall) bool { return !s.recentAt(t.clock) })
	if to-from > UsualTickMillis {
		t.stalls = append(t.stalls, Stall{from, to})
	}
}

// Stalls is the number of recent ones.
func (t *Table) Stalls() int { return len(t.stalls) }
