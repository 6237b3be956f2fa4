package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/replica"
)

func setRoundTrip(c *Cluster, m *Machine, roundTrip time.Duration) {
	for _, l := range c.Links(m) {
		l.Delay = roundTrip / 2
	}
}

// smallPieces has as many pieces to a window as the default limits have, at a 64th of the size.
func smallPieces(replicas, spares int) Config {
	l := replica.DefaultLimits()
	l.BatchBytes, l.FetchBytes, l.RetainedLogBytes, l.HistoryBytes = 4<<10, 128<<10, 512<<10, 64<<10
	l.BusyProbeEvery = 20 * ms
	return Config{Replicas: replicas, Spares: spares, Limits: l}
}

// writeUntil puts about 80 kB a second, which is 20 pieces.
func writeUntil(c *Cluster, door *Machine, limit time.Duration, done func() bool) bool {
	for i, end := 0, c.Now()+limit; c.Now() < end && !done(); i++ {
		offer(c, door, service.Call{Command: putOf(i%200, 2000)})
		c.Run(25 * ms)
	}
	return done()
}

func never() bool { return false }

func TestAFarFollowerCatchesUpUnderLoad(t *testing.T) {
	for _, roundTrip := range []time.Duration{150 * ms, 500 * ms, time.Second} {
		for _, test := range []struct {
			name     string
			replicas int
			down     time.Duration
		}{
			{"entries", 3, 3 * time.Second},
			{"state", 3, 10 * time.Second},
			{"many donors", 5, 10 * time.Second},
		} {
			t.Run(fmt.Sprint(test.name, " at ", roundTrip), func(t *testing.T) {
				t.Parallel()
				c := founded(t, smallPieces(test.replicas, 0))
				leader, others := c.Leader(), followers(c)
				m := others[0]
				m.Kill()
				setRoundTrip(c, m, roundTrip)
				writeUntil(c, leader, test.down, never)
				m.Start()
				if !writeUntil(c, leader, 5*time.Second+40*roundTrip, func() bool { return m.Status().Serving }) {
					t.Fatalf("it does not serve after %d copies%s", c.Reached["state copied"], c.describe())
				}
			})
		}
	}
}

// The link has no limit, and the leader's own appends would keep up.
func TestAFarFollowerCatchesUpThoughAWindowIsWrittenInARoundTrip(t *testing.T) {
	t.Parallel()
	cfg := smallPieces(3, 0)
	cfg.Limits.FetchBytes = 64 << 10
	c := founded(t, cfg)
	leader, m := c.Leader(), followers(c)[0]
	m.Kill()
	setRoundTrip(c, m, time.Second)
	writeUntil(c, leader, 3*time.Second, never)
	m.Start()
	if !writeUntil(c, leader, time.Minute, func() bool { return m.Status().Serving }) {
		t.Errorf("after a minute it has applied %d of %d", m.Status().Applied, leader.Status().Applied)
	}
}

func TestAFarLearnerIsPromotedUnderLoad(t *testing.T) {
	for _, roundTrip := range []time.Duration{150 * ms, 500 * ms, time.Second} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			c := founded(t, smallPieces(3, 1))
			leader, m := c.Leader(), c.Machines[3]
			setRoundTrip(c, m, roundTrip)
			add(t, c, m, false)
			m.Start()
			if !writeUntil(c, leader, 5*time.Second+20*roundTrip, func() bool { return !m.Member().Learner }) {
				t.Fatalf("it is still a learner%s", c.describe())
			}
		})
	}
}

func TestAFarLearnerWithASlowDiskIsNotPromoted(t *testing.T) {
	t.Parallel()
	c := founded(t, smallPieces(3, 1))
	leader, m := c.Leader(), c.Machines[3]
	setRoundTrip(c, m, 150*ms)
	m.Fsync = time.Second
	add(t, c, m, false)
	m.Start()
	if writeUntil(c, leader, 20*time.Second, func() bool { return !m.Member().Learner }) {
		t.Fatalf("it was promoted%s", c.describe())
	}
}

// The near donor is below the idle pace, but gives far more than a window in each of the learner's round trips.
func TestACopyDoesNotTryADonorThatIsTooFarToBeFaster(t *testing.T) {
	t.Parallel()
	copyTakes := func(roundTrip time.Duration) time.Duration {
		c := founded(t, smallPieces(3, 1))
		leader, m, near, learner := c.Leader(), followers(c)[0], followers(c)[1], c.Machines[3]
		setRoundTrip(c, learner, roundTrip)
		add(t, c, learner, true)
		learner.Start()
		c.Run(20 * time.Second)
		m.Kill()
		for i := range 2000 {
			if err := settle(t, c, leader, putOf(i, 2000)); err != nil {
				t.Fatal(err)
			}
		}
		c.Run(10 * time.Second)
		c.Link(near, m).BulkBytesASecond, c.Link(learner, m).BulkBytesASecond = 1<<20, 1<<20
		m.Start()
		began := c.Now()
		c.RunUntil(time.Minute, func() bool { return m.Status().Serving })
		return c.Now() - began
	}
	near, far := copyTakes(0), copyTakes(time.Second)
	t.Logf("beside a near learner %v, beside a far one %v", near, far)
	if far > near*3/2 {
		t.Fail()
	}
}
