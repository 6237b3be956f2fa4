package routing

import "time"

// A median follows the median of recent latencies. Its steps are in proportion to the time between samples, so
// that the thousands of samples from one stall move it no further than the few that a quiet client has.
type median struct {
	value, sampledAt time.Duration
	calm             time.Duration // about the least that value has lately been
	lateRun          int           // samples in a row beyond calmLimit
}

const (
	// A median changes by a factor of e in medianTime at the quickest, and by maxMedianStep for one sample.
	medianTime    = 250 * time.Millisecond
	maxMedianStep = 0.125
	// Its calm value rises by a factor of e in calmTime, so that a lasting change comes to be usual.
	calmTime = 30 * time.Second
	// A client that is short of CPU reads its answers in bursts, which move the median little. So many late ones in a row count too.
	overloadRun = 16
)

func (m *median) observe(latency time.Duration, queued bool, now time.Duration) {
	elapsed := float64(now - m.sampledAt)
	step := 1 + min(elapsed/float64(medianTime), maxMedianStep)
	m.sampledAt = now
	switch {
	case m.value == 0:
		m.value, m.calm = latency, latency
	case latency > m.value:
		m.value = min(scale(m.value, step), latency)
	default:
		m.value = max(scale(m.value, 1/step), latency)
	}
	if !queued { // An overload does not become usual, however long it lasts.
		m.calm = scale(m.calm, 1+elapsed/float64(calmTime))
	}
	m.calm = min(m.calm, m.value)
	m.lateRun++
	if latency <= m.calmLimit() {
		m.lateRun = 0
	}
}

// overloaded reports whether most calls would be late by the standard of calm times. Only the copies that win are
// sampled, so that is so wherever they go.
func (m *median) overloaded() bool { return m.value > m.calmLimit() || m.lateRun >= overloadRun }

func (m *median) calmLimit() time.Duration { return max(scale(m.calm, lateFactor), minHedgeDelay) }

// backoffLasts is for how many times its latency a call that was late everywhere is remembered.
const backoffLasts = 4

// A backoff remembers that two replicas were both late with the same call. The cause is then in the cluster, the network or this
// client, and hedges would add to it. A quiet client's median would take seconds to show that. The zero value puts off nothing.
type backoff struct {
	took, until time.Duration
}

// begin is told how long the quicker of the two copies took.
func (b *backoff) begin(took, now time.Duration) { b.took, b.until = took, now+backoffLasts*took }

func (b *backoff) end() { b.until = 0 }

// delay is the least that a call must have taken to be late.
func (b *backoff) delay(now time.Duration) time.Duration {
	if now >= b.until {
		return 0
	}
	return min(2*b.took, maxHedgeDelay)
}
