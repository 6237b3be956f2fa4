package lease

import "github.com/quarrystone/steadyhand/internal/base/splitmix"

// displacedKept is how many displaced stamps are remembered at least, and half as many as at most. It is part of the state machine.
const displacedKept = 1 << 15

// A Displaced stamp is one that its lease no longer carries, since another sender has renewed it, or it has ended.
type Displaced struct {
	Lease int64
	Stamp
}

type leaseSession struct {
	lease   int64
	session uint64
}

func (d Displaced) key() leaseSession { return leaseSession{d.Lease, d.Sender &^ userMask} }

func (d Displaced) hash() uint64 { return splitmix.Hash(uint64(d.Lease), d.Sender, d.Sequence) }

// displacedStamps remembers the latest of them, so that a late copy is known whatever came between.
// Adding the same stamps in the same order to an empty one gives the same generations.
type displacedStamps struct{ older, newer generation }

type generation struct {
	list   []Displaced // only grows, so a snapshot shares it
	latest map[leaseSession]int32
	hash   uint64
}

func (s *displacedStamps) add(d Displaced) {
	if d.Stamp == (Stamp{}) {
		return
	}
	if len(s.newer.list)%displacedKept == 0 {
		s.older = s.newer
		s.newer = generation{latest: map[leaseSession]int32{}}
	}
	g := &s.newer
	g.latest[d.key()] = int32(len(g.list))
	g.list = append(g.list, d)
	g.hash += d.hash()
}

func (s *displacedStamps) covers(renewal Displaced) bool {
	return s.newer.covers(renewal) || s.older.covers(renewal)
}

func (g *generation) covers(renewal Displaced) bool {
	i, found := g.latest[renewal.key()]
	return found && g.list[i].Covers(renewal.Stamp)
}

func (s *displacedStamps) len() int { return len(s.older.list) + len(s.newer.list) }

func (s *displacedStamps) hash() uint64 { return s.older.hash + s.newer.hash }
