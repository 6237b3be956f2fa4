package reconfig

import "time"

const (
	// drainTime is the longest that a removal waits for the member to hand over and answer its clients.
	// A healthy member needs a handover and one commit.
	drainTime = time.Second
	// quorumTimeout is how long a change that would cost the quorum waits for absent members before
	// it is refused. A pause of 300 ms, the leader's or a member's, is enough to make one look absent.
	quorumTimeout = 2 * time.Second
	// requestKept is how long a request's roll call, and its wait for a member to drain, are remembered. That outlasts a
	// frontend's attempts at one request, which end after 7 s by default, so retries begin neither again.
	requestKept = 10 * time.Second
	// Beyond maxRollCalls, the oldest begins again. Only root can start one.
	maxRollCalls = 64
	// inStepWithin is how far a learner's disk and store may be behind the leader's for a promotion, beyond what its
	// distance explains. It is also the lag from which the leader sends a follower no entries.
	inStepWithin = 100 * time.Millisecond
	// tendEvery is short beside that, so that a learner is promoted while it is still in step.
	tendEvery = 20 * time.Millisecond

	// lately is how long an accusation or an overload goes on counting. It joins up the spells of a fault that comes every
	// few seconds, and is too short for the rare pauses of a healthy machine to add up.
	lately = 3 * time.Second
	// swapTimeout is how long a swap may take before it is abandoned. Each step takes a few round
	// trips, or an election. This allows for a standby that is as far behind as standbyLag, and for several attempts to hand over.
	swapTimeout = 10 * time.Second
	// standbyLag is how far a standby may be behind the leader and still be chosen. It gets its entries at second hand.
	standbyLag = 10 * inStepWithin

	// settledAfter is how long a zone must keep the lead for its return to have been worth while, and the longest wait for the
	// next. A zone that is never fit to lead then costs clients two changes of leader in that time, of about 20 ms each.
	settledAfter = 10 * time.Minute
)
