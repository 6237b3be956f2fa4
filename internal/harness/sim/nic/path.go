package nic

import (
	"cmp"
	"math/rand/v2"
	"time"
)

// longestQueue is how much may wait for a narrow path. Further segments are dropped.
const longestQueue = 200 * time.Millisecond

// A Path is a faulty stretch of the network, one way. Several pairs of cards may share it. A nil Path is sound.
type Path struct {
	Delay time.Duration
	// Loss is the share of segments that are lost.
	Loss float64
	// BytesASecond, if not zero, is its rate.
	BytesASecond float64

	freeAt time.Duration
}

func pathBetween(from, to *Card) *Path { return cmp.Or(pathFor(from.Out, to), pathFor(to.In, from)) }

func pathFor(paths map[*Card]*Path, other *Card) *Path {
	if p, listed := paths[other]; listed {
		return p
	}
	return paths[nil]
}

// carry takes bytes that reach the path at some time, and returns when they have crossed, unless they are lost.
func (p *Path) carry(bytes int, at time.Duration, dice *rand.Rand) (crossed time.Duration, carried bool) {
	if p == nil {
		return at, true
	}
	if p.freeAt-at > longestQueue || p.Loss > 0 && dice.Float64() < p.Loss {
		return 0, false
	}
	if p.BytesASecond > 0 {
		p.freeAt = max(p.freeAt, at) + time.Duration(float64(bytes)/p.BytesASecond*float64(time.Second))
	}
	return at + p.wait(at), true
}

// wait is what the path would now add to an acknowledgement.
func (p *Path) wait(now time.Duration) time.Duration {
	if p == nil {
		return 0
	}
	return p.Delay + max(p.freeAt-now, 0)
}
