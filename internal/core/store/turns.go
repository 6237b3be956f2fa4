package store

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
func (s *Store) unclaimed(key []byte) (_ contender, found bool) {
	c := s.latestContender(key)
	return c, c.server != 0
}

// evict deletes those of some keys that have been neither claimed nor written since, in one revision.
func (s *Store) evict(turns []*wire.MissedTurn) {
	s.writeRev = s.rev + 1
	for _, turn := range turns {
		if c, found := s.unclaimed(turn.Key); found && c.written == turn.Written && !s.departures.evicted.full() {
			e := s.find(turn.Key)
			s.departures.evicted.add(eviction{string(turn.Key), s.live(e).Lease, c.create})
			s.change(e, record{}, nil)
		}
	}
}
