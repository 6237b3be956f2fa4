package load

import "time"

// These are as in package client.
const (
	answersAWidening = 16
	reserveShare     = 4
	patienceShare    = 8
	throttleLasts    = 1500 * time.Millisecond

	commandsPerRetry = 20
	retryBurst       = 5
	probePeriod      = 900 * time.Millisecond
	calmAfter        = 500 * time.Millisecond
)

// A throttle keeps each connection to as many calls in flight as there was room for at the last
// refusal, and widens as answers come. The zero value is off.
type throttle struct {
	room, answers int
	refusedAt     time.Duration
}

func (t *throttle) on() bool { return t.room > 0 }

func (t *throttle) allows(inFlight int) bool { return !t.on() || inFlight < t.room }

func (t *throttle) refused(inFlight int, now time.Duration) {
	t.room, t.answers, t.refusedAt = max(inFlight, 1), 0, now
}

// answered is told of any other answer, and whether calls are being held back.
func (t *throttle) answered(holding bool, now time.Duration) {
	calm := now-t.refusedAt >= throttleLasts
	switch {
	case calm && !holding:
		*t = throttle{}
	case t.on() && holding:
		t.answers++
		if calm || t.answers >= max(t.room, answersAWidening) {
			t.room, t.answers = t.room+1, 0
		}
	}
}

// patience is how long a call may be kept out.
func patience(shedding bool) time.Duration {
	if shedding {
		return Timeout / patienceShare
	}
	return Timeout - Timeout/reserveShare
}

// A retryBudget keeps retries to a trickle while commands fail, and lets successes pay for them afterwards.
type retryBudget struct {
	spent               int // in commands
	retriedAt, failedAt time.Duration
}

func (b *retryBudget) earn(commands int) { b.spent = max(0, b.spent-commands) }

func (b *retryBudget) ready() bool { return b.spent <= (retryBurst-1)*commandsPerRetry }

func (b *retryBudget) nextProbe() time.Duration { return b.retriedAt + probePeriod }

func (b *retryBudget) succeeded(now time.Duration) {
	if now-b.failedAt >= calmAfter {
		b.earn(2 * commandsPerRetry)
	}
}

func (b *retryBudget) allow(now time.Duration) bool {
	switch {
	case b.ready():
		b.spent += commandsPerRetry
	case now < b.nextProbe():
		return false
	}
	b.retriedAt = now
	return true
}
