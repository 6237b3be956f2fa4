package serving

import "time"

const (
	// A replica is behind once it has lacked for behindAfter an entry that a quorum has applied, and then for as long as it lags.
	// That leaves most of the five seconds within which its clients are promised to have moved.
	behindAfter = time.Second
	// It is lagging after laggingAfter. A write that it takes then waits for all that it lacks, which may come at a tenth of the speed.
	laggingAfter = 200 * time.Millisecond
	// It stays either for behindAtLeast after it has caught up, since moving its watches is not free.
	behindAtLeast = time.Second
	// A replica that is behind stays so for unheardLasts without hearing a quorum. A starved or lossy one often goes that long.
	unheardLasts = 2 * time.Second
	// sampleQuorumEvery is how often a replica that keeps up takes a new target. A lag may go unnoticed for that much longer.
	sampleQuorumEvery = 50 * time.Millisecond

	// leftBehindAfter is how long a replica serves while the others go on and its disk keeps it from following.
	// Its clients need the rest of their leases' time to renew them elsewhere.
	leftBehindAfter = 1500 * time.Millisecond

	// accusationsLinger is how long after a replica has caught up its peers may still accuse it of the absence.
	accusationsLinger = time.Second
)
