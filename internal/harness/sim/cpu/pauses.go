package cpu

import (
	"math/rand/v2"
	"time"
)

// Pauses is an endless series of stops. Their lengths and the gaps between them are exponential.
// It is drawn from its own seed, so it is the same whatever the process under it does.
type Pauses struct {
	clock     Clock
	rand      *rand.Rand
	mean, off time.Duration
	ahead     []pause // those drawn that have not ended
	drawnTo   time.Duration
}

type pause struct{ from, until time.Duration }

// NewPauses returns stops of the given mean length that take up a share of the time, from now on.
// The share must be between zero and one.
func NewPauses(clock Clock, seed uint64, mean time.Duration, share float64) *Pauses {
	return &Pauses{
		clock: clock, rand: rand.New(rand.NewPCG(seed, 0)), drawnTo: clock.Now(),
		mean: mean, off: time.Duration(float64(mean) * (1 - share) / share),
	}
}

// gap returns the first stretch without a pause from the given time on, which must not be past.
func (s *Pauses) gap(at time.Duration) (from, until time.Duration) {
	if s == nil {
		return at, never
	}
	for len(s.ahead) > 0 && s.ahead[0].until <= s.clock.Now() {
		s.ahead = s.ahead[1:]
	}
	for i := 0; ; i++ {
		if i == len(s.ahead) {
			begins := s.drawnTo + s.draw(s.off)
			s.drawnTo = begins + s.draw(s.mean)
			s.ahead = append(s.ahead, pause{begins, s.drawnTo})
		}
		if at < s.ahead[i].from {
			return at, s.ahead[i].from
		}
		at = max(at, s.ahead[i].until)
	}
}

func (s *Pauses) draw(mean time.Duration) time.Duration {
	return 1 + time.Duration(s.rand.ExpFloat64()*float64(mean))
}
