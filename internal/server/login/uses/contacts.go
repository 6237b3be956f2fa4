package uses

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// A member that has no news does not answer. But it asks as often as it is asked, so its questions show that it is in touch.
const (
	// A member is out of touch after longestSilence.
	longestSilence = time.Second
	// It must then be heard for catchUpTime, since what comes first may have waited out the silence.
	catchUpTime = 500 * time.Millisecond
)

// A contact is how well this table knows another member's.
type contact struct {
	heardAt    time.Time
	resumedAt  time.Time // when it last showed that news had piled up
	informedAt time.Time // when none was last outstanding
}

// SetQuorum names the other voters, and how many of those must be in touch for an expiry to be certain. At first none must.
func (t *Table) SetQuorum(voters []uint64, needed int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.voters, t.needed = voters, needed
}

// MayHaveMissedUse reports whether a token was still alive when the table fell out of touch with a majority.
func (t *Table) MayHaveMissedUse(token api.Token, now time.Time) bool {
	return t.informedAt(now).Before(t.deadline(keyOf(token)))
}

func (t *Table) heard(member uint64, hasMore bool, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	c, known := t.contacts[member]
	if hasMore || known && now.Sub(c.heardAt) > longestSilence {
		c.resumedAt = now
	}
	if c.heardAt = now; now.Sub(c.resumedAt) >= catchUpTime {
		c.informedAt = now
	}
	t.contacts[member] = c
}

// informedAt returns when the table last had the news of a majority.
func (t *Table) informedAt(now time.Time) time.Time {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.needed == 0 {
		return now
	}
	times := make([]time.Time, max(len(t.voters), t.needed))
	for i, voter := range t.voters {
		times[i] = t.contacts[voter].informedAt
	}
	slices.SortFunc(times, time.Time.Compare)
	if at := times[len(times)-t.needed]; now.Sub(at) > longestSilence {
		return at
	}
	return now
}
