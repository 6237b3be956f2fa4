package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

func moveLeader(c *Cluster, to *Machine) error {
	p := c.Leader().process
	defer p.wake(c.now)
	return p.replica.MoveLeader(to.id, p.clock())
}

func TestTheLeaderMovesAtTheFirstAttempt(t *testing.T) {
	c, healthy := warm(t, busy())
	for i := range 8 {
		heir, elections := followers(c)[i%4], c.Elections()
		if err := moveLeader(c, heir); err != nil {
			t.Fatal(err)
		}
		if p99 := c.Measure(time.Second); p99 > 2*healthy+10*ms || c.Leader() != heir || c.Elections() != elections+1 {
			t.Fatalf("p99 is %v, against %v when healthy, after %d elections%s", p99, healthy, c.Elections()-elections, c.describe())
		}
	}
	c.Finish()
}

// One run has too few requests for a p99, so this takes it over twenty.
func TestAnHeirThatFreezesDelaysUnderOneRequestInAHundred(t *testing.T) {
	var late, all atomic.Int64
	t.Cleanup(func() { // after the subtests, which run in parallel
		if late.Load()*100 > all.Load() {
			t.Errorf("%d of %d requests took over 100 ms", late.Load(), all.Load())
		}
	})
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			cfg := busy()
			cfg.Seed = seed + 1
			c, _ := warm(t, cfg)
			heir := followers(c)[0]
			heir.Pause(3 * time.Second)
			if err := moveLeader(c, heir); err != nil {
				t.Fatal(err)
			}
			first := len(c.clients.requests)
			c.Run(time.Second)
			for _, r := range c.clients.requests[first:] {
				end := c.now
				if r.done && r.op.Outcome == checker.OK {
					end = r.op.Done
				}
				if end-r.op.Sent > 100*ms {
					late.Add(1)
				}
				all.Add(1)
			}
		})
	}
}

func TestAnHeirThatFreezesCostsOneShortPause(t *testing.T) {
	c, healthy := warm(t, busy())
	leader, heir := c.Leader(), followers(c)[0]
	heir.Pause(3 * time.Second)
	if err := moveLeader(c, heir); err != nil {
		t.Fatal(err)
	}
	// These clients never hedge, so a request sent to the heir before the verdict waits for its retry.
	// How many there are is chance. Every other request must be prompt.
	frozenAt, first := c.now, len(c.clients.requests)
	c.Run(time.Second)
	for _, r := range c.clients.requests[first:] {
		took := c.now - r.op.Sent
		if r.done && r.op.Outcome == checker.OK {
			took = r.op.Done - r.op.Sent
		}
		limit := 100 * ms
		if r.copies > 1 && r.op.Sent < frozenAt+35*ms {
			limit += silenceRetry
		}
		if took > limit {
			t.Errorf("a request sent %v after the freeze took %v", r.op.Sent-frozenAt, took)
		}
	}
	if c.Leader() != leader {
		t.Errorf("the leader changed%s", c.describe())
	}
	if moveLeader(c, heir) == nil {
		t.Error("a second attempt was not refused")
	}
	requireRecovery(t, c, healthy) // it wakes to invitations that are out of date
	c.Finish()
}

// B1961. Only the leader hears that its successor stands, and steps down. Its followers need not wait for its silence.
func TestALeaderThatHasSteppedDownIsForgottenAtOnce(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 5; seed++ {
		c := founded(t, Config{Seed: seed, Replicas: 5})
		c.Run(2 * time.Second)
		old, successor, others := c.Leader(), followers(c)[0], followers(c)[1:]
		term := old.Status().Term
		for _, m := range others {
			c.Link(successor, m).Cut = true
		}
		if err := moveLeader(c, successor); err != nil {
			t.Fatal(err)
		}
		within(t, c, 50*ms, "the leader's vote", func() bool { return old.Status().Term > term })
		successor.Kill()
		began := c.now
		within(t, c, 2*time.Second, "an election", func() bool { return c.Leader() != nil })
		if took := c.now - began; took > group.LeaderTimeout/2 {
			t.Errorf("seed %d: there was no leader for %v", seed, took)
		}
	}
}
