package diskowner

import (
	"math"
	"time"
)

// This file says how fast clients may write to this disk. The log itself never waits, so their writes must wait before it.

// writers is the state behind WriteRate.
type writers struct {
	// carried is what the disk took while a checkpoint had less than it demanded, whatever the cause. It then grows again.
	carried            float64
	period             tally   // of the log and the checkpoint together
	demanded, received float64 // by the checkpoint, in that period
	interrupted        bool    // they have not both been at work throughout it

	rate float64
	at   time.Duration
}

// WriteRate is the bytes a second that clients may write, or zero for any number. Each byte of the checkpoint lets them write so many,
// which is infinite if none is under way. It is called at each step.
//
//   - The writes and the checkpoint together stay within a stated rate, so that nobody's write finds a queue at the disk.
//   - A rate that was not stated may be far too low. The checkpoint then counts on its greatest floor, so writes wait only if its room is short.
//   - Once the rate holds writers back, it needs the time of one base to rise by the disk's whole rate. A quorum's files end at
//     different moments, and the last would otherwise be overrun.
func (o *Owner) WriteRate(writesAByte float64, baseBytes int64, now time.Duration) float64 {
	w, capacity := &o.writers, o.gauge.capacity()
	elapsed := (now - w.at).Seconds()
	w.demanded += o.demand.Least * elapsed
	w.interrupted = w.interrupted || math.IsInf(writesAByte, 1) || o.demand.Alone
	w.review(capacity, now)

	part := 1 / (1 + 1/writesAByte)
	rate := w.carried * max(part, mostFloors*writesAByte)
	if o.gauge.stated > 0 {
		rate = min(rate, part*capacity)
	}
	if usual := o.UsualLogRate(now); w.rate > 0 && w.rate < min(2*outrun*usual, capacity) {
		rate = min(rate, max(w.rate, usual)+elapsed*w.carried*w.carried/float64(max(baseBytes, 1)))
	}
	w.rate, w.at = max(rate, leastForWriters*w.carried), now
	if math.IsInf(w.rate, 1) {
		return 0
	}
	return w.rate
}

// review believes in no less than half an ample share of the disk, so that a disk which has hung holds nobody back once it works again.
func (w *writers) review(capacity float64, now time.Duration) {
	if w.carried == 0 {
		w.carried, w.period.began = capacity, now
	}
	if now-w.period.began < provingPeriod {
		return
	}
	if rate := w.period.rate(now); !w.interrupted && w.received < cutFactor*w.demanded {
		w.carried = usablePart * rate
	} else {
		w.carried = max(w.carried/cutFactor, rate)
	}
	w.carried = min(max(w.carried, ampleShare*capacity/2), capacity)
	w.period, w.demanded, w.received, w.interrupted = tally{began: now}, 0, 0, false
}

// Capacity is the disk's rate when it is well, as far as that is known.
func (o *Owner) Capacity() float64 { return o.gauge.capacity() }

// CarriesOnce is the rate of writes beyond which the disk cannot take both the log, and a copy that outruns it.
func (o *Owner) CarriesOnce() float64 { return (1 - mostFloors) * o.gauge.capacity() }
