package sim

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

// Each page goes to a follower, which is then cut off for a while, and the leader changes too.
func TestAListKeepsItsRevisionAtEveryReplicaUntilItStops(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.Retention = mvcc.Policy{Period: time.Second}
	c := founded(t, Config{Limits: limits, Load: Load{Every: 100 * ms, MaxOutstanding: 40}})
	c.Run(2 * time.Second)
	page := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: 1, Revision: c.Leader().process.store.Revision()}
	for i := range 5 {
		served := followers(c)[i%4]
		if err := settle(t, c, served, command(api.Op_OP_RANGE, page)); err != nil {
			t.Fatalf("page %d: %v", i, err)
		}
		c.Run(time.Second)
		isolate(c, true, served)
		c.Leader().Pause(3 * time.Second)
		c.Run(10 * time.Second)
		isolate(c, false, served)
		c.Run(3 * time.Second)
	}
	c.Run(mvcc.ReaderTimeout)
	for _, m := range c.Machines {
		if err := settle(t, c, m, command(api.Op_OP_RANGE, page)); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			t.Errorf("a list that had stopped got %v", err)
		}
	}
	c.Finish()
}

func TestTrimmingByTimeKeepsThePromisesUnderFaults(t *testing.T) {
	if raceDetector {
		t.Skip("a simulation is one goroutine, and the detector only slows it")
	}
	for seed := range uint64(12) {
		cfg := randomConfig(seed)
		cfg.Load.Ranges, cfg.Limits.DeleteSliceKeys = 0.6, 3
		cfg.Limits.HistoryBytes = 1 << 20
		cfg.Limits.Retention = mvcc.Policy{Period: time.Second}
		if result := run(cfg, nil, false); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

func TestAListKeepsItsRevisionWhenTheReplicaThatServedItRestarts(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.Retention = mvcc.Policy{Period: time.Second}
	c := founded(t, Config{Replicas: 3, Limits: limits, Load: Load{Every: 100 * ms, MaxOutstanding: 40}})
	c.Run(2 * time.Second)
	page := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: 1, Revision: c.Leader().process.store.Revision()}
	if err := settle(t, c, c.Machines[0], command(api.Op_OP_RANGE, page)); err != nil {
		t.Fatal(err)
	}
	for _, m := range c.Machines {
		c.Run(7 * time.Second)
		m.Kill()
		m.Start()
	}
	c.Run(7 * time.Second)
	if err := settle(t, c, c.Leader(), command(api.Op_OP_RANGE, page)); err != nil {
		t.Errorf("the next page got %v", err)
	}
	c.Run(mvcc.ReaderTimeout + 5*time.Second)
	if err := settle(t, c, c.Leader(), command(api.Op_OP_RANGE, page)); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		t.Errorf("a list that had stopped got %v", err)
	}
}

// B2370.
func TestAListKeepsItsRevisionWhenAllReplicasRestart(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.Retention = mvcc.Policy{Period: time.Second}
	c := founded(t, Config{Replicas: 3, Limits: limits, Load: Load{Every: 100 * ms, MaxOutstanding: 40}})
	c.Run(10 * time.Second)
	if c.Leader().process.store.Compacted() <= 1 {
		t.Error("a new cluster, which can have no old lists, trims nothing")
	}
	page := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: 1, Revision: c.Leader().process.store.Revision()}
	if err := settle(t, c, c.Machines[0], command(api.Op_OP_RANGE, page)); err != nil {
		t.Fatal(err)
	}
	c.Run(10 * time.Second)
	for _, m := range c.Machines {
		m.Kill()
	}
	for _, m := range c.Machines {
		m.Start()
	}
	c.Run(15 * time.Second)
	if err := settle(t, c, c.Leader(), command(api.Op_OP_RANGE, page)); err != nil {
		t.Errorf("the next page got %v", err)
	}
	c.Run(mvcc.ReaderTimeout + 5*time.Second)
	if err := settle(t, c, c.Leader(), command(api.Op_OP_RANGE, page)); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		t.Errorf("a list that had stopped got %v", err)
	}
}
