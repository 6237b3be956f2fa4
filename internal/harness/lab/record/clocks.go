package record

import (
	"fmt"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/drift"
)

const (
	// MaxClockError is the most that measured clocks are allowed between any two times. A larger
	// allowance would hide too much, so an offset that is known less well is an error.
	MaxClockError = 50 * time.Millisecond
	// sampleEvery spaces the writes that are remembered for comparing clocks, to bound the memory.
	sampleEvery = 5 * time.Millisecond
)

// Clocks is what is known of the generators' clocks. The zero value says that they agreed exactly.
type Clocks struct {
	// Error is the most by which any two differed, after Offsets have been taken off.
	Error time.Duration
	// Offsets says, by part, how far its clock was ahead of part 1's.
	Offsets map[int]*drift.Offset
}

// MeasureClocks compares each part's clock with part 1's, throughout the run.
//
// Every value names the write that made it, so one part's write and another's sight of that value
// are a message between the two. That rests on no promise of the cluster's: a faulty one can show
// a value late, which only loosens a bound, but none can show it before it has been made up.
func MeasureClocks(paths []string) (Clocks, error) {
	headers, err := readHeaders(paths)
	if err != nil || len(paths) == 1 {
		return Clocks{}, err
	}
	writes, err := sampleWrites(paths, headers)
	if err != nil {
		return Clocks{}, err
	}
	samples := make([]drift.Samples, len(paths)+1)
	for i, path := range paths {
		reader := headers[i].Part
		_, _, err := read(path, func(o checker.Op) bool {
			w, known := writes[valueID{o.Key, o.Value}]
			seen := known && o.Outcome == checker.OK && (o.Kind == checker.Get || o.Kind == checker.WatchEvent)
			switch {
			case !seen || w.part == reader:
			case w.part == 1:
				samples[reader].FromReference(w.sent, o.Done)
			case reader == 1:
				samples[w.part].ToReference(w.sent, o.Done)
			}
			return true
		})
		if err != nil {
			return Clocks{}, err
		}
	}
	clocks := Clocks{Offsets: map[int]*drift.Offset{}}
	for part := 2; part <= len(paths); part++ {
		offset, err := samples[part].Offset()
		if err == nil && offset.Summary().Within > MaxClockError/2 {
			err = drift.ErrUnmeasured
		}
		if err != nil {
			return Clocks{}, fmt.Errorf("parts 1 and %d: %w", part, err)
		}
		clocks.Offsets[part] = offset
	}
	return clocks, nil
}

type valueID struct {
	key   checker.Key
	value uint64
}

type sampledWrite struct {
	part int
	sent time.Duration
}

func sampleWrites(paths []string, headers []Header) (map[valueID]sampledWrite, error) {
	writes := map[valueID]sampledWrite{}
	for i, path := range paths {
		var next time.Duration
		_, _, err := read(path, func(o checker.Op) bool {
			puts := o.Kind == checker.Put || o.Kind == checker.Swap || o.Kind == checker.Increment || o.Kind == checker.Fenced
			if puts && o.Outcome == checker.OK && o.Sent >= next {
				writes[valueID{o.Key, o.Value}] = sampledWrite{headers[i].Part, o.Sent}
				next = o.Sent + sampleEvery
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return writes, nil
}

// estimate converts a time of some part's to the likeliest time on part 1's clock.
func (c Clocks) estimate(part int, t time.Duration) time.Duration {
	estimate, _ := c.convert(part, t)
	return estimate
}

func (c Clocks) convert(part int, t time.Duration) (estimate, within time.Duration) {
	if c.Offsets[part] == nil || t == 0 { // some kinds of op leave a time out
		return t, 0
	}
	offset, within := c.Offsets[part].At(t)
	return t - offset, min(within, MaxClockError/2)
}

// correct gives an op the earliest and latest times on part 1's clock between which it can have run.
func (c Clocks) correct(part int, o checker.Op) checker.Op {
	sent, early := c.convert(part, o.Sent)
	done, late := c.convert(part, o.Done)
	o.Sent, o.Done = sent-early, done+late
	return o
}
