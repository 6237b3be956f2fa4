package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// fallBehind cuts m off for long enough that it has to fetch entries.
func fallBehind(c *Cluster, m *Machine) {
	for _, l := range c.Links(m) {
		l.Cut = true
	}
	writeUntil(c, c.Leader(), 3*time.Second, never)
	for _, l := range c.Links(m) {
		l.Cut = false
	}
}

// loseFetches loses the next n, and runs until they are gone.
func loseFetches(t *testing.T, c *Cluster, n int) {
	t.Helper()
	c.overhear = func(_, _ *Machine, m *wire.Message) {
		if m.Fetch != nil && n > 0 {
			m.Fetch, n = nil, n-1
		}
	}
	within(t, c, 2*time.Minute, "the fetches", func() bool { return n == 0 })
}

func catchesUpWithin(t *testing.T, c *Cluster, m *Machine, limit time.Duration) {
	t.Helper()
	applied := c.Leader().Status().Applied
	within(t, c, limit, "the catch-up", func() bool { return m.Status().Applied >= applied })
}

func TestAFetchThatAnElectionCutsShortIsMadeAgainAtOnce(t *testing.T) {
	t.Parallel()
	c := founded(t, smallPieces(3, 0))
	leader, m, other := c.Leader(), followers(c)[0], followers(c)[1]
	fallBehind(c, m)
	loseFetches(t, c, 8) // so that the last is awaited for seconds
	leader.Kill()
	within(t, c, time.Second, "an election", func() bool { return c.Leader() == other })
	o := offer(c, other, service.Call{Command: putOf(0, 10)})
	within(t, c, time.Second, "a write", func() bool { return o.done })
	if o.Err != nil {
		t.Fatal(o.Err)
	}
}

func TestAnOutageDoesNotLengthenTheWaitForAPiece(t *testing.T) {
	t.Parallel()
	c := founded(t, smallPieces(3, 0))
	m := followers(c)[0]
	fallBehind(c, m)
	loseFetches(t, c, 2)
	catchesUpWithin(t, c, m, time.Second)
}

// Each piece sets the wait anew. The first comes alone, so no other can hide what the pause did to the wait.
func TestAPauseDoesNotLengthenTheWaitForAPiece(t *testing.T) {
	for name, number := range map[string]uint64{"the first piece": 0, "the eighth piece": 7} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := founded(t, smallPieces(3, 0))
			m := followers(c)[0]
			fallBehind(c, m)
			paused := false
			var latest uint64
			c.overhear = func(_, _ *Machine, message *wire.Message) {
				latest = max(latest, message.Fetch.GetNumber())
				if piece := message.Piece; paused {
					message.Piece = nil
				} else if piece != nil && piece.Fetch == latest && piece.Number == number {
					m.Pause(3 * time.Second)
					paused = true
				}
			}
			within(t, c, time.Second, name, func() bool { return paused })
			c.Run(time.Second)
			loseFetches(t, c, 1)
			catchesUpWithin(t, c, m, time.Second)
		})
	}
}

func TestACatchUpDoesNotInheritTheWaitOfTheLast(t *testing.T) {
	t.Parallel()
	c := founded(t, smallPieces(3, 0))
	m := followers(c)[0]
	for _, l := range c.Links(m) {
		l.BulkBytesASecond = 4 << 10
	}
	fallBehind(c, m)
	catchesUpWithin(t, c, m, 5*time.Minute)
	c.Run(5 * time.Second)
	for _, l := range c.Links(m) {
		l.BulkBytesASecond = 0
	}
	fallBehind(c, m)
	loseFetches(t, c, 2)
	catchesUpWithin(t, c, m, time.Second)
}

// Its peers have not restarted, so it knows them to be near.
func TestAFollowerWhosePathsHaveGrownCatchesUpUnderLoad(t *testing.T) {
	for _, roundTrip := range []time.Duration{150 * ms, 500 * ms, time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			c := founded(t, smallPieces(3, 0))
			leader, m := c.Leader(), followers(c)[0]
			c.Run(time.Second)
			fallBehind(c, m)
			setRoundTrip(c, m, roundTrip)
			near := func() bool { return m.Status().Applied+uint64(4*roundTrip/(25*ms)) >= leader.Status().Applied }
			writeUntil(c, leader, 4*roundTrip, never)
			if !writeUntil(c, leader, 5*time.Second+40*roundTrip, near) {
				t.Fatalf("it has not caught up%s", c.describe())
			}
		})
	}
}
