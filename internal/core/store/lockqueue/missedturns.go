package lockqueue

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const (
	// A key may be at the head of its line for claimMillis without claiming its turn, beyond any lag of expiry.
	// For suspectMillis after a server has missed one turn, or until it writes again, its other keys have only suspectClaimMillis.
	claimMillis, suspectClaimMillis = 3000, 200
	suspectMillis                   = 60_000
	// No tick counts for more than turnTickMillis of those, so that a claim also has many commits, however slow they are.
	turnTickMillis = 100

	// The search for heads of lines looks at about visitsPerTick keys for each tick, and at no more than longestLine at once.
	visitsPerTick, longestLine = 4096, 1 << 16
	// Further heads are timed while the keys of those that are have fewer than timedBytes.
	timedBytes = 256 << 10
	// evictionsPerTick is the most keys that one tick names.
	evictionsPerTick = 256
)

// missedTurns finds the unclaimed keys that hold up their lines, as those of a server that was killed do.
// It differs between replicas. Nothing that is replicated depends on it, but through a logged tick.
type missedTurns struct {
	clock    int64
	credit   int       // visits that the search has left
	next     contender // where it goes on
	line     []byte    // the latest that it has looked at
	heads    map[string]head
	bytes    int              // of the keys of heads
	suspects map[uint64]int64 // by serverOf: when it last missed a turn
	missed   []*wire.MissedTurn
}

// A head is an unclaimed key that has been first in its line since some time.
type head struct {
	contender
	since int64
}

// serverOf keeps the first 20 bits of a session, which all the sessions of one server share. If two servers have the same by chance,
// one that dies is only found out more slowly, or a live one is hurried until its next write.
func serverOf(session uint64) uint64 { return session >> 44 << 44 }

// SessionOf returns a session for a server that needs one for each user, as a relay does. All count as that server's, so
// its death holds up a line only once. Both arguments must be random.
func SessionOf(server, user uint64) uint64 { return serverOf(server) | user&^serverOf(user) | 1 }

// MissedTurns returns the keys that the next tick should evict. They never change.
func (q *Queues) MissedTurns() []*wire.MissedTurn { return q.turns.missed }

// TimeTurns follows each tick, which counted elapsedMillis and spared leases for lagMillis.
// Nothing is evicted unless putsAllowed, since a waiter that was only held up could not put its key back.
func (q *Queues) TimeTurns(elapsedMillis, lagMillis int64, putsAllowed bool) {
	m := &q.turns
	m.clock += min(elapsedMillis, turnTickMillis)
	m.missed = nil
	if !putsAllowed || q.departures.evicted.full() {
		return
	}
	q.findHeads()
	maps.DeleteFunc(m.suspects, func(_ uint64, at int64) bool { return m.clock-at > suspectMillis })
	var late []string
	for key, h := range m.heads {
		if m.clock-h.since >= m.timeout(h.server)+lagMillis {
			late = append(late, key)
		}
	}
	slices.Sort(late)
	for _, key := range late[:min(len(late), evictionsPerTick)] {
		if c, found := q.unclaimed([]byte(key)); found && c.written == m.heads[key].written {
			m.missed = append(m.missed, &wire.MissedTurn{Key: []byte(key), Written: c.written})
			m.suspects[serverOf(c.server)] = m.clock
		} else {
			delete(m.heads, key)
			m.bytes -= len(key)
		}
	}
}

func (m *missedTurns) timeout(session uint64) int64 {
	if _, suspect := m.suspects[serverOf(session)]; suspect {
		return suspectClaimMillis
	}
	return claimMillis
}

// findHeads goes on round the lines that have unclaimed keys.
func (q *Queues) findHeads() {
	m := &q.turns
	m.credit = min(m.credit, 0) + visitsPerTick
	done := true
	q.withdrawable.keys.Ascend(m.next, func(c contender) bool {
		if m.next, done = c, m.credit > 0; !done {
			return false
		}
		if m.credit--; c.server != 0 {
			q.timeHeadOfLine(q.wholeKey(c))
		}
		return true
	})
	if done {
		m.next, m.line = contender{}, nil
	}
}

// wholeKey returns a contender's key, or only its prefix if too many others have that.
func (q *Queues) wholeKey(c contender) []byte {
	if len(c.prefix) < PrefixBytes {
		return c.prefix
	}
	key := c.prefix
	q.keys.Each(c.prefix, []byte{0}, func(name []byte, k Key) bool {
		q.turns.credit--
		found := k.Created == c.create
		if found {
			key = bytes.Clone(name)
		}
		return !found && q.turns.credit > -longestLine
	})
	return key
}

// timeHeadOfLine starts to time the head of a key's line, if that is unclaimed.
func (q *Queues) timeHeadOfLine(key []byte) {
	m := &q.turns
	if m.line != nil && bytes.Equal(m.line, key[:bytes.LastIndexByte(key, '/')+1]) {
		return
	}
	from, end := lineOf(key)
	m.line = from
	m.credit -= q.keys.CountCost()
	length := q.keys.Count(from, end)
	if length == 0 || length > longestLine {
		return
	}
	m.credit -= int(length)
	var first []byte
	oldest := int64(math.MaxInt64)
	q.keys.Each(from, end, func(name []byte, k Key) bool {
		if k.Created < oldest {
			first, oldest = name, k.Created
		}
		return true
	})
	// A key of a line within this one is first in both, if it is first here.
	if c, found := q.unclaimed(first); found {
		m.time(string(first), c)
	}
}

func (m *missedTurns) time(key string, c contender) {
	if m.heads == nil {
		m.heads, m.suspects = map[string]head{}, map[uint64]int64{}
	}
	old, known := m.heads[key]
	if old.written == c.written || !known && m.bytes >= timedBytes {
		return
	}
	if !known {
		m.bytes += len(key)
	}
	m.heads[key] = head{c, m.clock}
}
