package drift

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"
)

const origin = 1_800_000_000 * time.Second

// exchange has messages go both ways for ten minutes, except for a minute in the middle.
func exchange(offset func(time.Duration) time.Duration) *Samples {
	var s Samples
	r := rand.New(rand.NewPCG(1, 2))
	for at := time.Duration(0); at < 10*time.Minute; at += 20 * time.Millisecond {
		if at/time.Minute == 5 {
			continue
		}
		there := at + time.Millisecond + time.Duration(r.ExpFloat64()*5e6)
		back := at + 3*time.Millisecond + time.Duration(r.ExpFloat64()*5e6)
		s.FromReference(origin+at, origin+there+offset(there))
		s.ToReference(origin+at+offset(at), origin+back)
	}
	return &s
}

func TestTheTrueOffsetIsAlwaysWithinTheBounds(t *testing.T) {
	for name, offset := range map[string]func(time.Duration) time.Duration{
		"level":   func(time.Duration) time.Duration { return 0 },
		"gaining": func(at time.Duration) time.Duration { return time.Second + at/30_000 },
		"slewed":  func(at time.Duration) time.Duration { return -(at - 330*time.Second).Abs() / 2500 },
	} {
		o, err := exchange(offset).Offset()
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for at := -time.Minute; at < 11*time.Minute; at += 37 * time.Millisecond {
			got, within := o.At(origin + at + offset(at))
			if (got - offset(at)).Abs() > within {
				t.Fatalf("%s: at %v the offset is %v, and not within %v of %v", name, at, offset(at), within, got)
			}
		}
		if s := o.Summary(); s.Within > 3*time.Millisecond {
			t.Errorf("%s: messages that take 1 and 3 ms at best gave %+v", name, s)
		}
	}
}

func TestWhatCannotBeMeasuredIsAnError(t *testing.T) {
	jumping := exchange(func(at time.Duration) time.Duration { return at.Truncate(time.Minute) / 1000 })
	if _, err := jumping.Offset(); !errors.Is(err, ErrInconsistent) {
		t.Errorf("a clock that jumps: %v", err)
	}
	var oneWay Samples
	oneWay.FromReference(origin, origin)
	if _, err := oneWay.Offset(); !errors.Is(err, ErrUnmeasured) {
		t.Errorf("messages in one direction: %v", err)
	}
}
