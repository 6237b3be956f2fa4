package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// The patterns below write outside the workload's keys, and clients' answers are not checked. The
// ledger still compares every replica's state with its own at every step.
const (
	ballastKeys = 1000
	ballast     = checker.Key(1 << 25)
	churned     = checker.Key(1 << 26)
)

func putCommand(key checker.Key, bytes int, lease int64) *api.Command {
	return command(api.Op_OP_PUT, &pb.PutRequest{Key: keyBytes(key), Value: make([]byte, bytes), Lease: lease})
}

func deleteCommand(from, to checker.Key) *api.Command {
	return command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: keyBytes(from), RangeEnd: keyBytes(to)})
}

// writePatterns give the commands of the nth step, of which there are 200 a second.
var writePatterns = map[string]func(c *Cluster, n checker.Key) []*api.Command{
	"new names": func(_ *Cluster, n checker.Key) []*api.Command {
		return []*api.Command{putCommand(churned+n+100, 100, 0), deleteCommand(churned+n, churned+n+1)}
	},
	"bulk deletions": func(_ *Cluster, n checker.Key) []*api.Command {
		if n%100 == 99 {
			return []*api.Command{deleteCommand(churned, churned+n)}
		}
		return []*api.Command{putCommand(churned+n, 100, 0)}
	},
	"leases that expire": func(_ *Cluster, n checker.Key) []*api.Command {
		id := int64(n + 1)
		grant := command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: id, TTL: leaseSeconds})
		return []*api.Command{grant, putCommand(churned+n, 100, max(id-20, 1))}
	},
	"frequent compaction": func(c *Cluster, n checker.Key) []*api.Command {
		compact := command(api.Op_OP_COMPACT, &pb.CompactionRequest{Revision: c.ledger.store.Revision()})
		return []*api.Command{putCommand(churned+n+100, 100, 0), deleteCommand(churned+n, churned+n+1), compact}
	},
	"values larger than a chunk": func(_ *Cluster, n checker.Key) []*api.Command {
		if n%10 != 0 {
			return nil
		}
		return []*api.Command{putCommand(churned+n+100, 20<<10, 0), deleteCommand(churned, churned+n)}
	},
	// Each of these commands is a few bytes in the log, and makes a record of two kilobytes.
	"puts that keep their values": func(_ *Cluster, n checker.Key) []*api.Command {
		key := churned + n%20
		if n < 20 {
			return []*api.Command{putCommand(key, 2<<10, 0)}
		}
		return []*api.Command{command(api.Op_OP_PUT, &pb.PutRequest{Key: keyBytes(key), IgnoreValue: true})}
	},
}

// churning returns three replicas that have long been under a write pattern. A whole copy of their
// state takes seconds, in which their history turns over many times.
func churning(t *testing.T, pattern func(*Cluster, checker.Key) []*api.Command) *Cluster {
	const kb = 1 << 10
	limits := replica.DefaultLimits()
	limits.BatchBytes, limits.FetchBytes, limits.CopyBytesASecond = 4*kb, 16*kb, 128*kb
	limits.RetainedLogBytes, limits.HistoryBytes = 128*kb, 16*kb
	limits.MinLogBytes, limits.MaxLogBytes = 32*kb, 1024*kb
	c := founded(t, Config{Replicas: 3, Limits: limits})
	send := func(cmd *api.Command) {
		c.clients.submit(&request{command: cmd, finish: func(*checker.Op, service.Answer) {}}, nil, c.Leader())
	}
	for key := range checker.Key(ballastKeys) {
		send(putCommand(ballast+key, 500, 0))
		c.Run(ms)
	}
	var step func(n checker.Key)
	step = func(n checker.Key) {
		for _, cmd := range pattern(c, n) {
			send(cmd)
		}
		c.After(5*ms, func() { step(n + 1) })
	}
	step(0)
	c.Run(3 * time.Second)
	return c
}

func TestCopiesConvergeUnderAnyWritePattern(t *testing.T) {
	const limit = 15 * time.Second
	current := func(c *Cluster, m *Machine) func() bool {
		revision := c.ledger.store.Revision()
		return func() bool { return m.Status().Serving && m.store.Revision() >= revision }
	}
	for name, pattern := range writePatterns {
		t.Run(name+"/wiped", func(t *testing.T) {
			c := churning(t, pattern)
			m := followers(c)[0]
			m.PowerOff()
			m.Replace(vfs.NewMem())
			c.Run(10 * time.Second)
			m.Start()
			within(t, c, limit, "catching up", current(c, m))
		})
		t.Run(name+"/cut off", func(t *testing.T) {
			c := churning(t, pattern)
			m := followers(c)[0]
			isolate(c, true, m)
			c.Run(20 * time.Second)
			isolate(c, false, m)
			caughtUp := current(c, m)
			within(t, c, limit, "catching up", func() bool {
				if m.store.Bytes() < ballastKeys*500 {
					t.Fatal("it discarded its state")
				}
				return caughtUp()
			})
			// What it wrote meanwhile is a chain of checkpoints that can be loaded.
			m.PowerOff()
			m.Start()
			within(t, c, limit, "restarting", current(c, m))
			if c.Reached["damage found"] > 0 {
				t.Error("its checkpoints could not be loaded")
			}
		})
		t.Run(name+"/checkpoints", func(t *testing.T) {
			c := churning(t, pattern)
			written := func() int {
				return c.Reached["checkpoint written, base=true"] + c.Reached["checkpoint written, base=false"]
			}
			for range 2 {
				before := written()
				within(t, c, 2*limit, "a round of checkpoints", func() bool { return written() >= before+3 })
			}
		})
	}
}

func TestACrashDuringASweepingCopyLeavesTheOldCheckpoints(t *testing.T) {
	c := churning(t, writePatterns["values larger than a chunk"])
	m := followers(c)[0]
	isolate(c, true, m)
	c.Run(10 * time.Second)
	revision := m.store.Revision()
	isolate(c, false, m)
	within(t, c, 5*time.Second, "beginning a copy", func() bool { return !m.store.Whole() })
	c.Run(20 * ms)
	isolate(c, true, m)
	m.PowerOff()
	m.Start()
	c.Run(time.Second)
	if !m.store.Whole() || m.store.Revision() != revision || c.Reached["damage found"] > 0 {
		t.Fatalf("it restarted at revision %d, having been at %d", m.store.Revision(), revision)
	}
	isolate(c, false, m)
	within(t, c, 15*time.Second, "catching up", c.Whole)
}
