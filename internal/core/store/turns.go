package store

import (
	"bytes"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// A key that the Lock or Election service has put behind others is unclaimed until the service logs that it is about to
// tell its caller of the turn. So nobody holds a lock by an unclaimed key, and a tick may evict one at any time.
// Which it names is up to the leader: see missedturns.go.

// keptEvictions is how many revisions of evictions are remembered. It is part of the state machine.
const keptEvictions = 4096

// evictions are the revisions at which ticks have evicted keys, oldest first. They are replicated state.
type evictions struct {
	revisions []int64
	hash      uint64
}

func (e *evictions) add(revision int64) {
	if len(e.revisions) == keptEvictions {
		e.hash -= mix(uint64(e.revisions[0]))
		e.revisions = e.revisions[1:]
	}
	e.revisions = append(e.revisions, revision)
	e.hash += mix(uint64(revision))
}

func (e *evictions) has(revision int64) bool {
	_, found := slices.BinarySearch(e.revisions, revision)
	return found
}

func (e *evictions) export(b []byte) []byte {
	return codec.AppendNumbers(codec.AppendNumbers(b, int64(len(e.revisions))), e.revisions...)
}

func restoreEvictions(d *codec.Decoder) (e evictions) {
	for n := d.Count(); n > 0; n-- {
		e.add(d.Int())
	}
	return e
}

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
		if c, found := s.unclaimed(turn.Key); found && c.written == turn.Written {
			s.change(s.find(turn.Key), record{}, nil)
		}
	}
	if s.rev == s.writeRev {
		s.evictions.add(s.rev)
	}
}
