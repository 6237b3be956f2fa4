package throttle

import "time"

const (
	// burst is how much of its rate an idle user saves up, so that calls which come in clumps within a second are not delayed.
	burst = time.Second
	// maxDelay is the longest that a call waits for its turn. It is far below any usual timeout, so a refusal still reaches its caller.
	maxDelay = burst / 4
	// maxDebt bounds what peers' reports can make a user owe, since a slow link can deliver them long after their time.
	// The price is that a user who bursts at five replicas in the same instant, again and again, can get about twice its rate.
	maxDebt = 2 * burst
	// stepsPerCall is how many steps a waiter takes as a rule: it looks at its line twice, and claims its turn or withdraws. One is to spare.
	stepsPerCall = 4
	// RoomPart is the part of the frontend's room that waiting calls may have beside it. By default that holds some of the largest requests.
	RoomPart = 8
	// reportEvery is the least time between reports to the peers. Within it each replica can let through what the others have,
	// which the user then repays. It is a small part of maxDelay, so that repaying only delays calls.
	reportEvery = maxDelay / 16
)
