package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// slowestOfLightWrites makes twenty small writes a second, through every replica in turn.
func slowestOfLightWrites(c *Cluster, length time.Duration, meanwhile func()) (slowest time.Duration, failed int) {
	sent := map[*offering]time.Duration{}
	for end := c.Now() + length; c.Now() < end; c.Run(50 * ms) {
		sent[offer(c, c.Machines[len(sent)%len(c.Machines)], service.Call{Command: putOf(1, 100)})] = c.Now()
		meanwhile()
	}
	c.Run(3 * time.Second)
	for o, at := range sent {
		if !o.done || o.Err != nil {
			failed++
		}
		slowest = max(slowest, o.at-at)
	}
	return slowest, failed
}

func TestProbesDoNotFillLinksThatAreAllNarrow(t *testing.T) {
	for _, mbit := range []float64{1.5, 2} {
		t.Run(fmt.Sprint(mbit, " Mbit"), func(t *testing.T) {
			t.Parallel()
			c := founded(t, Config{Hardware: &Hardware{Scale: 1}})
			slowestOfLightWrites(c, time.Second, func() {})
			for _, m := range c.Machines {
				m.Card.BytesASecond = mbit * 1e6 / 8
			}
			slowest, failed := slowestOfLightWrites(c, 30*time.Second, func() {})
			if t.Log(slowest); slowest > time.Second || failed > 0 {
				t.Errorf("%d writes failed, and one took %v", failed, slowest)
			}
		})
	}
}

func TestLossOnEveryLinkHasNoMajorityCallItselfSlow(t *testing.T) {
	for _, loss := range []float64{0.05, 0.08} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			t.Parallel()
			c := founded(t, Config{Latency: 2 * ms, Hardware: &Hardware{Scale: 1, OldKernel: true}})
			slowestOfLightWrites(c, 14*time.Second, func() {})
			for _, m := range c.Machines {
				m.Card.Loss = loss
			}
			var moments [6]int // by how many replicas then sent their clients away
			slowestOfLightWrites(c, 20*time.Second, func() {
				lasting := 0
				for _, m := range c.Machines {
					if m.Status().Members[m.index].Lasting {
						lasting++
					}
				}
				moments[lasting]++
			})
			if t.Log(moments); moments[3]+moments[4]+moments[5] > 0 {
				t.Errorf("moments by the number of lasting verdicts on oneself: %v", moments)
			}
		})
	}
}
