package replica

import (
	"hash/crc32"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// When the leader's link has a queue, clients hedge, and a second door forwards the same write. Logging it
// again would lengthen the queue, and so bring more hedges: a link that is 70% full would stay full.
// So the leader leaves out a write whose first copy that door has yet to apply. That copy answers both
// doors. If it does not, the second sends its own again, as it does whatever was lost.

const (
	// writesKept is how long, at least, a write is remembered after it has been applied here. Another door's copy may be on its way.
	writesKept = 50 * time.Millisecond
	// reusedUpTo is the most writes for which a map is kept. Clearing one costs as much as it has ever held.
	reusedUpTo = 1 << 14
)

// A writeKey is the same for two copies of a write that may share an answer.
type writeKey struct {
	identity
	credential uint32 // a checksum
}

// takenWrites is those that the leader has lately taken. It forgets a generation at a time.
type takenWrites struct {
	// young and old give, for each write, an index that is no later than its own.
	young, old map[writeKey]uint64
	last       uint64        // of the entries that may hold the old ones
	since      time.Duration // when that was last seen unapplied, or else when they became old
}

// age is given the leader's applied index, and that of its next entry. On a narrow link a large write can be in the log for seconds.
func (t *takenWrites) age(now time.Duration, applied, next uint64) {
	if len(t.old) > 0 && applied < t.last {
		t.since = now
	}
	if t.young != nil && now-t.since < writesKept {
		return
	}
	if t.old == nil || len(t.old) > reusedUpTo {
		t.old = map[writeKey]uint64{}
	}
	clear(t.old)
	t.young, t.old, t.last, t.since = t.old, t.young, next, now
}

// dropDuplicates returns a door's batch without the writes that are on their way to it, and notes the rest.
// The door had applied the given index when it sent the batch.
func (r *Replica) dropDuplicates(b *wire.Batch, applied uint64) *wire.Batch {
	t, next := &r.leaderState.taken, r.memLog.last().Index+1
	t.age(r.now, r.applied(), next)
	var rest []*api.Command // nil until one is dropped
	for i, c := range b.Commands {
		duplicate := false
		if c.Session != b.Boot { // or else only this door has it
			key := writeKey{identity{c.Session, c.Sequence}, crc32.Checksum(c.Credential, castagnoli)}
			if duplicate = max(t.young[key], t.old[key]) > applied; !duplicate {
				t.young[key] = next
			}
		}
		if duplicate && rest == nil {
			rest = append(make([]*api.Command, 0, len(b.Commands)), b.Commands[:i]...)
		} else if !duplicate && rest != nil {
			rest = append(rest, c)
		}
	}
	if rest == nil {
		return b
	}
	return withCommands(b, rest)
}
