package bandwidth

import (
	"math"
	"testing"
	"time"
)

const (
	rate  = 100e6
	step  = time.Millisecond
	lasts = 2 * time.Second
)

func newScheduler(floors ...float64) *Scheduler {
	s := New(Config{Step: step, MostBacklog: 200 * time.Millisecond, Floors: floors})
	s.SetRate(rate, 0)
	return s
}

// run offers each class a share of the rate, from callers that wake only every so often. It returns
// the share that each got, and the longest backlog.
func run(s *Scheduler, wakeEvery time.Duration, offered ...float64) (got []float64, longest time.Duration) {
	sent := make([]float64, len(offered))
	for now := time.Duration(0); now <= lasts; now += wakeEvery {
		for class := Class(len(offered) - 1); class >= 0; class-- { // The order of asking must not matter.
			for {
				since := time.Duration(sent[class] / (offered[class] * rate) * float64(time.Second))
				bytes := min(int(offered[class]*rate*now.Seconds()-sent[class]), s.Piece(1, math.MaxInt))
				if bytes <= 0 || s.Ask(class, since, now) > now {
					break
				}
				s.Spend(class, bytes, now)
				sent[class] += float64(bytes)
				longest = max(longest, s.Backlog(now))
			}
		}
	}
	for class := range sent {
		got = append(got, sent[class]/rate/lasts.Seconds())
	}
	return got, longest
}

func TestClassesGoInOrderAndKeepTheirFloors(t *testing.T) {
	for name, test := range map[string]struct{ floors, offered, want []float64 }{
		"all fits":                {[]float64{0, 0, 0}, []float64{0.3, 0.3, 0.3}, []float64{0.3, 0.3, 0.3}},
		"the last takes the rest": {[]float64{0, 0, 0}, []float64{0.3, 0.3, 5}, []float64{0.3, 0.3, 0.4}},
		"the last alone":          {[]float64{0, 0, 0.1}, []float64{0, 0, 5}, []float64{0, 0, 1}},
		"no floor":                {[]float64{0, 0, 0}, []float64{0.3, 5, 5}, []float64{0.3, 0.7, 0}},
		"floors":                  {[]float64{0, 0.2, 0.1}, []float64{5, 5, 5}, []float64{0.7, 0.2, 0.1}},
		"an unused floor":         {[]float64{0, 0.2, 0.1}, []float64{5, 0.05, 0}, []float64{0.95, 0.05, 0}},
	} {
		for _, wakeEvery := range []time.Duration{step / 20, step} {
			got, longest := run(newScheduler(test.floors...), wakeEvery, test.offered...)
			for class := range got {
				if math.Abs(got[class]-test.want[class]) > 0.01 {
					t.Errorf("%s, waking every %v: got %.3f, want %v", name, wakeEvery, got, test.want)
				}
			}
			if longest > 6*step {
				t.Errorf("%s, waking every %v: a backlog of %v", name, wakeEvery, longest)
			}
		}
	}
}

func TestFiguresTellWhoWaitsAndWhatIsSpare(t *testing.T) {
	s := newScheduler(0, 0, 0.1)
	run(s, step/4, 0.2, 0.3, 5)
	for class, want := range []float64{0.7, 0.4, 0} {
		if got := s.Spare(Class(class), lasts) / rate; math.Abs(got-want) > 0.02 {
			t.Errorf("class %d has %.2f to spare, want %v", class, got, want)
		}
	}
	if first, last := s.Waited(0, lasts), s.Waited(2, lasts); first > step || last < lasts/2 {
		t.Errorf("the first class waited %v, and the last %v", first, last)
	}
	if later := lasts + 2*window; s.Waited(2, later) != 0 || s.Spare(2, later) != rate {
		t.Errorf("at rest, the wait is %v and %v is spare", s.Waited(2, later), s.Spare(2, later))
	}
}

func TestWithoutARateItOnlyMeasures(t *testing.T) {
	s := newScheduler(0, 0)
	s.Spend(0, rate, 0)
	s.SetRate(0, 0)
	s.Spend(0, rate, 0)
	if s.Ask(1, 0, 0) != 0 || s.Backlog(0) != 0 || !math.IsInf(s.Spare(1, 0), 1) || s.Used(0, 0) == 0 || s.Piece(1, 7) != 7 {
		t.Errorf("%+v", s)
	}
}

func TestWorkThatDoesNotAskIsForgottenInTime(t *testing.T) {
	s := newScheduler(0, 0)
	s.Spend(0, 60*rate, 0)
	if got, want := s.Ask(1, 0, 0), 200*time.Millisecond-step; got != want {
		t.Errorf("ready at %v, want %v", got, want)
	}
}

func TestANewRateAppliesToTheBacklogAndTheFloors(t *testing.T) {
	s := newScheduler(0, 0.5)
	s.Spend(0, rate/10, 0)
	s.Spend(1, rate/100, 0)
	s.SetRate(2*rate, 0)
	if backlog, ready := s.Backlog(0), s.Ask(1, 0, 0); backlog != 55*time.Millisecond || ready != 10*time.Millisecond {
		t.Errorf("the backlog is %v, and the floor allows a piece at %v", backlog, ready)
	}
}

func TestEverySpendAfterOneAskCountsAgainstTheFloor(t *testing.T) {
	s := newScheduler(0, 0.5)
	s.Spend(0, rate/10, 0)
	for range 4 {
		s.Spend(1, rate/1000, 0)
	}
	if ready := s.Ask(1, 0, 0); ready != 8*time.Millisecond {
		t.Errorf("the floor allows a piece at %v", ready)
	}
}
