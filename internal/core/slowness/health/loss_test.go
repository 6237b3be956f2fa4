package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// lose runs w with every link losing the share that its worse end does. Replica 0 leads, so its
// links are far busier than the others.
func (w *world) lose(length time.Duration, shares [replicas]float64, random *rand.Rand) {
	for end := w.now + length; w.now < end; w.run(5 * ms) {
		for a := range uint64(replicas) {
			for b := range a {
				sent, lost := uint64(4), uint64(0)
				if b == 0 {
					sent = 50
				}
				for range sent {
					if random.Float64() < max(shares[a], shares[b]) {
						lost++
					}
				}
				w.detectors[a].Carried(b, sent, lost, w.now)
				w.detectors[b].Carried(a, sent, lost, w.now)
			}
		}
	}
}

func TestLostPacketsConvictEvenWhenRepliesArePrompt(t *testing.T) {
	for name, c := range map[string]struct {
		before, after [replicas]float64
		length        time.Duration
		want          []uint64
	}{
		"a leader with 0.5%":     {after: [replicas]float64{0: 0.005}, length: time.Second, want: []uint64{0}},
		"a follower with 2%":     {after: [replicas]float64{3: 0.02}, length: 2 * time.Second, want: []uint64{3}},
		"two with 10%":           {after: [replicas]float64{0: 0.1, 3: 0.1}, length: 300 * ms, want: []uint64{0, 3}},
		"a leader with 0.02%":    {after: [replicas]float64{0: 0.0002}, length: time.Minute},
		"0.2% on every link":     {before: everywhere(0.002), after: everywhere(0.002), length: time.Minute},
		"2% on every link":       {before: everywhere(0.02), after: everywhere(0.02), length: time.Minute},
		"one far above the rest": {before: everywhere(0.005), after: [replicas]float64{0.005, 0.1, 0.005, 0.005, 0.005}, length: time.Second, want: []uint64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			w, random := newWorld(fast), rand.New(rand.NewPCG(1, 2))
			w.lose(5*time.Second, c.before, random)
			w.lose(c.length, c.after, random)
			if got := w.everConvicted(); !slices.Equal(got, c.want) {
				t.Fatalf("convicted %v, want %v", got, c.want)
			}
			for _, id := range c.want {
				if v := w.detectors[4].Verdict(id); v.Resource != Network || v.Loss <= v.UsualLoss {
					t.Errorf("the verdict on %d is %q: %s", id, v.Resource, v.Evidence())
				}
			}
			for _, id := range c.want {
				w.timeUntil(t, id, false)
			}
		})
	}
}

func TestOneBurstOfLossIsForgiven(t *testing.T) {
	w := newWorld(fast)
	w.lose(time.Second, everywhere(0), rand.New(rand.NewPCG(1, 2)))
	for _, d := range w.detectors[1:] {
		d.Carried(0, 500, 200, w.now)
	}
	if w.run(time.Second); len(w.convicted) > 0 {
		t.Errorf("convicted %v", w.everConvicted())
	}
}

func everywhere(share float64) [replicas]float64 {
	return [replicas]float64{share, share, share, share, share}
}

func TestLossIsGrossOnlyOnTheWayIn(t *testing.T) {
	for _, inward := range []bool{false, true} {
		w := newWorld(fast)
		random := rand.New(rand.NewPCG(1, 2))
		w.lose(time.Second, [replicas]float64{}, random)
		for range 40 {
			w.lose(5*ms, [replicas]float64{0: 0.2}, random)
			if inward {
				w.detectors[1].SentTo(0, 10, 2, w.now)
			}
		}
		if d := w.detectors[1]; !d.Accused(0) || d.Gross(0, w.now) != inward {
			t.Errorf("inward %v: gross is %v, with the verdict %q", inward, d.Gross(0, w.now), d.Verdict(0).Evidence())
		}
	}
}

func TestOneHealthyWitnessShowsThatLossIsInward(t *testing.T) {
	for name, c := range map[string]struct{ inward, witnessSlow, want bool }{
		"only what it sends is lost": {false, false, false},
		"a healthy witness":          {true, false, true},
		"a slow witness":             {true, true, false},
	} {
		w := newWorld(fast)
		if c.witnessSlow {
			w.machines[1].disk = time.Second
		}
		for range 10 {
			for _, d := range w.detectors[:4] {
				for id := range uint64(4) {
					d.Carried(id, 1000, 0, w.now)
				}
				d.Carried(4, 20, 2, w.now)
			}
			if c.inward {
				w.detectors[1].SentTo(4, 10, 1, w.now)
			}
			w.run(5 * ms)
		}
		if d := w.detectors[0]; !d.Slow(4) || d.Lossy(4, w.now) != c.want {
			t.Errorf("%s: slow %v, lossy %v", name, d.Slow(4), d.Lossy(4, w.now))
		}
	}
}
