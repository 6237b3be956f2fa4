// Package drift bounds the offset between two machines' clocks, as it changes over a run.
//
// Nothing arrives before it is sent. So each message from the reference machine gives an upper
// bound on how far the other clock is ahead, and each message back gives a lower one. Between
// messages, the bounds move apart as fast as two clocks can drift.
package drift

import (
	"errors"
	"slices"
	"time"
)

const (
	// The bounds are kept for each step of the other machine's clock. In one step the offset
	// changes by at most driftInStep, which is 500 ppm: the fastest that ntpd slews a clock, and
	// several times the error of a crystal.
	step        = 100 * time.Millisecond
	driftInStep = step / 2000
)

// ErrInconsistent means that no steadily running clocks could have made the measurements.
var ErrInconsistent = errors.New("the clocks drifted apart by more than 500 ppm, or one of them jumped")

// ErrUnmeasured means that messages did not go both ways.
var ErrUnmeasured = errors.New("too little passed between the machines to compare their clocks")

// Samples collects messages between the reference machine and another. The zero value is empty.
type Samples struct {
	// These have the least apparent delay in each step, in each direction.
	inward, outward map[int64]time.Duration
}

// FromReference notes a message that was sent by the reference clock, and received by the other.
func (s *Samples) FromReference(sent, received time.Duration) {
	keepLeast(&s.inward, received, received-sent)
}

// ToReference notes a message that was sent by the other clock, and received by the reference.
func (s *Samples) ToReference(sent, received time.Duration) {
	keepLeast(&s.outward, sent, received-sent)
}

func keepLeast(delays *map[int64]time.Duration, at, delay time.Duration) {
	if *delays == nil {
		*delays = map[int64]time.Duration{}
	}
	i := int64(at / step)
	least, known := (*delays)[i]
	if !known || delay < least {
		(*delays)[i] = delay
	}
}

// An Offset says how far a clock was ahead of the reference at each time.
type Offset struct {
	first           int64 // the step at which the slices begin
	inward, outward []time.Duration
}

// Offset works out the tightest bounds that the samples allow.
func (s *Samples) Offset() (*Offset, error) {
	if len(s.inward) == 0 || len(s.outward) == 0 {
		return nil, ErrUnmeasured
	}
	var steps []int64
	for i := range s.inward {
		steps = append(steps, i)
	}
	for i := range s.outward {
		steps = append(steps, i)
	}
	first, last := slices.Min(steps), slices.Max(steps)
	o := &Offset{first: first, inward: envelope(s.inward, first, last), outward: envelope(s.outward, first, last)}
	for i := range o.inward {
		if o.inward[i]+o.outward[i] < 0 {
			return nil, ErrInconsistent
		}
	}
	return o, nil
}

// envelope returns, for each step, the least of all the delays when each is increased by the drift
// that could have happened between it and any moment of that step.
func envelope(delays map[int64]time.Duration, first, last int64) []time.Duration {
	const unknown = time.Duration(1 << 62)
	bounds := slices.Repeat([]time.Duration{unknown}, int(last-first+1))
	for i, delay := range delays {
		bounds[i-first] = delay + driftInStep
	}
	for i := 1; i < len(bounds); i++ {
		bounds[i] = min(bounds[i], bounds[i-1]+driftInStep)
	}
	for i := len(bounds) - 2; i >= 0; i-- {
		bounds[i] = min(bounds[i], bounds[i+1]+driftInStep)
	}
	return bounds
}

// At returns the offset when the other clock read t, and the most by which that can be wrong.
func (o *Offset) At(t time.Duration) (offset, within time.Duration) {
	wanted := int64(t/step) - o.first
	i := min(max(wanted, 0), int64(len(o.inward)-1))
	stepsOutside := time.Duration(max(wanted-i, i-wanted))
	return (o.inward[i] - o.outward[i]) / 2, (o.inward[i]+o.outward[i]+1)/2 + stepsOutside*driftInStep
}

// A Summary describes an offset where it was measured well: in the half of the steps in which its
// error was at most Within.
type Summary struct {
	First, Last, Within time.Duration
}

// Summary describes o.
func (o *Offset) Summary() Summary {
	offsets, errs := make([]time.Duration, len(o.inward)), make([]time.Duration, len(o.inward))
	for i := range offsets {
		offsets[i], errs[i] = o.At(time.Duration(o.first+int64(i)) * step)
	}
	median := slices.Sorted(slices.Values(errs))[len(errs)/2]
	s := Summary{Within: median}
	found := false
	for i, offset := range offsets {
		if errs[i] > median {
			continue
		}
		if !found {
			s.First, found = offset, true
		}
		s.Last = offset
	}
	return s
}
