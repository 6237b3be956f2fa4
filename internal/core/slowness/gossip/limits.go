package gossip

import "time"

const (
	// busyFor is how long after a client's request probes keep their fast pace. It spans the gaps between
	// the renewals of a lone lease with a TTL of up to 15 s, which clients renew at each third.
	busyFor = 5 * time.Second
	// assessEvery is the least time between two looks at the evidence. It is a fifth of the default time between
	// busy probes, so it adds little to a verdict's delay, and a look is not made at each of thousands of steps.
	assessEvery = time.Millisecond

	// longWriteLingers outlasts the accusations that a long write draws.
	longWriteLingers = time.Second

	// linkTestLasts spans two whole windows of the link's gauge, wherever those begin.
	linkTestLasts = 350 * time.Millisecond
	// A test offers this many times the rate that it has to beat, so that a link which can beat it is seen to.
	linkTestMargin = 1.2
	// A step sends at most maxPaddings of paddingBytes. At one step in assessEvery, that could fill 10 Gbit/s.
	paddingBytes = 32 << 10
	maxPaddings  = 64
)
