package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/replica"
)

// A Result is what became of one seed.
type Result struct {
	Violation *Violation // nil if every promise was kept
	Reached   map[string]int
	// Digest sums up every message and its time, so two runs that differ at all differ in it.
	Digest uint64
}

// Seed makes up a cluster, its load and some seconds of faults, runs them, heals the
// cluster and checks it. A panic is a violation like any other. Trace may be nil.
func Seed(seed uint64, trace io.Writer, verbose bool) Result {
	return run(randomConfig(seed), trace, verbose)
}

// SeedWithChanges is like Seed, but an operator adds, promotes and removes members among the faults.
func SeedWithChanges(seed uint64, trace io.Writer, verbose bool) Result {
	cfg := randomConfig(seed)
	cfg.Spares = 2 + int(seed%4)
	return run(cfg, trace, verbose)
}

// SeedWithUsers is like Seed, but with authentication on, and an administrator who keeps changing
// who may do what. In every fourth seed the members change too.
func SeedWithUsers(seed uint64, trace io.Writer, verbose bool) Result {
	cfg := randomConfig(seed)
	if cfg.Load.Users = true; seed%4 == 0 {
		cfg.Spares = 3
	}
	return run(cfg, trace, verbose)
}

func run(cfg Config, trace io.Writer, verbose bool) Result {
	return play(cfg, trace, verbose, func(c *Cluster) {
		newChaos(c).run()
		c.Finish()
	})
}

func play(cfg Config, trace io.Writer, verbose bool, story func(*Cluster)) (result Result) {
	cfg.Trace, cfg.Verbose, cfg.Fail = trace, verbose, func(v Violation) { panic(v) }
	c := New(cfg)
	defer c.Close()
	defer func() {
		result = Result{Reached: c.Reached, Digest: c.digest}
		switch cause := recover().(type) {
		case nil:
		case Violation:
			result.Violation = &cause
		default:
			result.Violation = &Violation{"no panic", c.now, fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	c.trace("--", "%d replicas, trusting disks %v, latency %v, fsync %v, drift %v\n%+v\n%+v\n%+v",
		cfg.Replicas, cfg.TrustDisk, cfg.Latency, cfg.Fsync, cfg.Drift, cfg.Limits, cfg.Noise, cfg.Load)
	c.Reached[fmt.Sprintf("cluster of %d", cfg.Replicas)]++
	story(c)
	return result
}

// randomConfig has limits so small that a few hundred requests reach them all.
func randomConfig(seed uint64) Config {
	const ms, kb = time.Millisecond, 1 << 10
	r := rand.New(rand.NewPCG(seed, 0))
	batch := pick(r, kb/2, kb, 4*kb)
	window, log := batch*pick(r, 2, 4, 16), int64(pick(r, 4*kb, 16*kb, 64*kb))
	probes := pick(r, 30*ms, 70*ms, 70*ms, 100*ms)
	noise := func() float64 { return pick(r, 0, 0, 0, 0.002, 0.03) }
	cfg := Config{
		Seed: seed, Replicas: pick(r, 1, 3, 3, 3, 3, 3, 5, 5, 5, 5, 5, 7), TrustDisk: r.IntN(4) == 0,
		SegmentBytes: int64(pick(r, 4*kb, 16*kb)),
		Limits: replica.Limits{
			FrontendBytes: pick(r, 4*kb, 32*kb), RenewalBytes: 4 * kb, BatchBytes: batch, WindowBytes: window, BacklogBytes: window * pick(r, 2, 4),
			RetainedLogBytes: pick(r, 2*kb, 8*kb, 64*kb), FetchBytes: batch * pick(r, 1, 4), CopyBytesASecond: pick(r, 64*kb, 1024*kb),
			MinLogBytes: log, MaxLogBytes: log * pick[int64](r, 1, 4), HeavyLogBytesASecond: []int64{0, kb / 4, 4 * kb}[seed/7%3],
			ModestDiskBytesASecond: []int64{256 * kb, 4096 * kb}[seed/21%2],
			HistoryBytes:           int64(pick(r, kb, 8*kb, 1024*kb)), QuotaBytes: 1 << 30,
			BatchSpacing: pick(r, 0, 300*time.Microsecond, 5*ms), BusyProbeEvery: probes, IdleProbeEvery: probes,
			CallTimeout: pick(r, 300*ms, time.Second, 7*time.Second),
		},
		Latency: pick(r, 100*time.Microsecond, ms, 4*ms), Fsync: pick(r, 100*time.Microsecond, ms, 10*ms),
		Drift: pick(r, 0, 0, 0.05),
		Noise: Noise{Loss: noise(), Duplication: noise(), Reordering: noise()},
		Load: Load{
			Every: pick(r, 10*ms, 25*ms, 25*ms, 100*ms), MaxOutstanding: 40, Burst: pick(r, 0, 20), ValueBytes: pick(r, 16, 200, 600),
			Stock: pick(r, 0, 0.3), HedgeAfter: pick(r, 0, 3*ms, 50*ms), Watchers: 2, LeaseHolders: pick(r, 0, 1, 3),
		},
	}
	cfg.Limits.LinkBytesASecond = pick[int64](r, 0, 0, 0, 1, 1, 200*kb) // spread the largest batches, or all
	cfg.Load.Jobs = pick(r, 0, 0.2, 0.6)
	cfg.Load.Costly = pick(r, 0, 0, 0, 0, 0.05, 0.3)
	cfg.Records = r.IntN(4) != 0
	cfg.StateDelay = pick(r, 0, 50*time.Microsecond, 50*time.Microsecond, ms, 4*ms)
	cfg.Limits.DirectFrom = pick(r, 0, ms, time.Hour) // every follower bypasses the leader, the far ones, or none
	if cfg.Load.Costly > 0 {
		cfg.Limits.MaxCost = smallMaxCost
	}
	return cfg
}
