package feeds

import (
	"hash/maphash"
	"maps"
	"time"
)

// A relay that is cut off sends away the watches of etcd's Go client, and one that knows no other endpoint comes back.
// It does so with the very request that begins a new watch, which a compaction meanwhile would end. So the relay
// remembers where each one stood, and takes it up as if it had been kept: as resumed, and only in the same history.

const (
	// partedFor is how long each is remembered, not counting the time for which the relay is cut off. A client that was
	// cut off too hears that its stream has ended only at TCP's next retransmission, which may be two minutes later.
	partedFor = 150 * time.Second
	// partedSweep is how often those that are older are dropped.
	partedSweep = 10 * time.Second
	maxParted   = watchBytes / watchOverheadBytes
)

type parted struct {
	seed          maphash.Seed
	places        map[uint64]time.Duration // when each was noted, by served
	served, swept time.Duration            // a clock that stands still while the relay is cut off
	advancedAt    time.Duration
}

func (p *parted) digest(s spec, next int64) uint64 {
	return maphash.Comparable(p.seed, [3]uint64{maphash.String(p.seed, s.key), maphash.String(p.seed, s.end), uint64(next)})
}

// rememberParted notes the watches of a stream that is closing. One that is neither resumed nor shown by a probe to have
// caught up is left out, since a replica may have been about to end it as compacted.
func (set *Set) rememberParted(s *stream) {
	if !set.cutOff() || !s.resumes() {
		return
	}
	p := &set.parted
	if p.places == nil {
		p.seed = maphash.MakeSeed()
		p.places = map[uint64]time.Duration{}
	}
	for _, w := range s.watches {
		if w.topic.ended || len(p.places) >= maxParted {
			continue
		}
		if cursor := s.feed.cursorOf(w.topic); cursor.Resumed {
			p.places[p.digest(w.topic.spec, cursor.Next)] = p.served
		}
	}
}

// has reports whether a new watch begins where one was sent away. etcd's older clients begin a revision sooner.
func (p *parted) has(t *topic) bool {
	if p.places == nil || t.cursor.Next == 0 {
		return false
	}
	_, at := p.places[p.digest(t.spec, t.cursor.Next)]
	_, before := p.places[p.digest(t.spec, t.cursor.Next+1)]
	return at || before
}

func (p *parted) advance(now time.Duration, cutOff bool) {
	if !cutOff {
		p.served += now - p.advancedAt
	}
	p.advancedAt = now
	if p.served-p.swept < partedSweep {
		return
	}
	p.swept = p.served
	maps.DeleteFunc(p.places, func(_ uint64, noted time.Duration) bool { return p.served-noted > partedFor })
	if len(p.places) == 0 {
		p.places = nil
	}
}
