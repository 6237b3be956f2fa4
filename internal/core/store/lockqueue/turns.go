package lockqueue

import (
	"bytes"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A key that the Lock service has put behind others is unclaimed until the service logs that it is about to
// tell its caller of the turn. So nobody holds a lock by an unclaimed key, and a tick may evict one at any time.
// Which it names is up to the leader: see missedturns.go.

// lineOf returns the range of the line in which NAME/LEASE stands. Any other key stands alone.
func lineOf(key []byte) (from, end []byte) {
	slash := bytes.LastIndexByte(key, '/')
	if slash < 0 {
		return key, nil
	}
	return key[:slash+1], append(key[:slash:slash], '/'+1)
}

// unclaimed returns a key's place in its line, if it has yet to claim that.
func (q *Queues) unclaimed(key []byte) (_ contender, found bool) {
	c := q.latestContender(key)
	return c, c.server != 0
}

// Evict records the eviction of a key that a tick names, and reports whether the store must now delete it.
// It spares a key that has been claimed or written since the leader chose it.
func (q *Queues) Evict(turn *wire.MissedTurn) bool {
	c, found := q.unclaimed(turn.Key)
	if !found || c.written != turn.Written || q.departures.evicted.full() {
		return false
	}
	key, _ := q.keys.Find(turn.Key)
	q.departures.evicted.add(eviction{string(turn.Key), key.Lease, c.create})
	return true
}
