package sim

import (
	"io"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

// seedAcrossZones is like Seed, but some followers share the leader's zone, and the others bypass it. Which ones do changes with the leader.
func seedAcrossZones(seed uint64, trace io.Writer, verbose bool) Result {
	cfg := randomConfig(seed)
	cfg.Replicas = max(cfg.Replicas, 3)
	cfg.Latency = ms / 10
	cfg.Limits.DirectFrom = ms
	cfg.Spares = int(seed%2) * 3
	cfg.Load.Users = seed%3 == 0
	return play(cfg, trace, verbose, func(c *Cluster) {
		zones, distance := pick(c.rand, 2, 3), pick(c.rand, ms, 4*ms)
		for _, from := range c.Machines {
			for _, to := range c.Machines {
				if from.index%zones != to.index%zones {
					c.Link(from, to).distance = distance/2 + c.upTo(distance)
				}
			}
		}
		newChaos(c).run()
		c.Finish()
	})
}

func TestSeedsAcrossZones(t *testing.T) {
	testSeeds(t, seedAcrossZones, seedsToRun(20), []string{"voter polled for a read", "entries released to far followers"})
}

func TestCallsGatherForLongerOnlyWhereTheQuorumIsFar(t *testing.T) {
	for latency, want := range map[time.Duration]time.Duration{ms / 10: 800 * time.Microsecond, ms: 1200 * time.Microsecond} {
		t.Run(latency.String(), func(t *testing.T) {
			cfg := busy()
			cfg.Latency = latency
			c, _ := warm(t, cfg)
			for _, m := range c.Machines {
				if got := m.process.replica.Gathering().Period; got != want {
					t.Errorf("the period is %v, want %v", got, want)
				}
			}
		})
	}
}

func TestBatchesGoSoonerOnlyAcrossZonesAndWithProcessorsToSpare(t *testing.T) {
	for name, test := range map[string]struct {
		latency time.Duration
		used    float64
		want    int
	}{
		"far and idle":  {ms, 1.5, 3},
		"far and busy":  {ms, 1.9, 1},
		"near and idle": {ms / 10, 1.5, 1},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := busy()
			cfg.Latency = test.latency
			c, _ := warm(t, cfg)
			for _, m := range c.Machines {
				m.process.usage = health.Processor{Used: test.used, Cores: 3}
				if got := m.process.replica.Gathering().Batches; got != test.want {
					t.Errorf("%d batches may go in a period, want %d", got, test.want)
				}
			}
		})
	}
}
