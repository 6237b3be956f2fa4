package sim

import (
	"bytes"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// heavilyWritten returns three replicas whose history is several times the log between two checkpoints, and
// a way to overwrite a few keys until a condition holds.
func heavilyWritten(t *testing.T) (c *Cluster, write func(limit time.Duration, done func() bool)) {
	cfg := tight()
	cfg.Replicas, cfg.Load = 3, Load{}
	cfg.Limits.HistoryBytes, cfg.Limits.HeavyLogBytesASecond = 256<<10, 64<<10
	c = founded(t, cfg)
	key := 0
	write = func(limit time.Duration, done func() bool) {
		for end := c.Now() + limit; c.Now() < end && !done(); c.Run(8 * ms) {
			key++
			offer(c, c.Leader(), service.Call{Command: putOf(key%3, 2<<10)})
		}
	}
	write(5*time.Second, never)
	return c, write
}

func leanFiles(c *Cluster) int {
	return c.Reached["lean checkpoint written, base=false"] + c.Reached["lean checkpoint written, base=true"]
}

func historyOf(m *Machine) (events []byte) {
	for change := range m.store.Changes(m.store.PositionOf(m.store.Compacted())) {
		events = change.AppendEvent(events, change.Revision() > m.store.Compacted())
	}
	return events
}

func cutAllPower(t *testing.T, c *Cluster) {
	t.Helper()
	for _, m := range c.Machines {
		m.PowerOff()
	}
	for _, m := range c.Machines {
		m.Start()
	}
	within(t, c, 5*time.Second, "the return", c.Whole)
}

func TestHeavyWritesReachTheDiskAboutOnce(t *testing.T) {
	t.Parallel()
	c, write := heavilyWritten(t)
	logged := func() int { return c.ledger.committed[len(c.ledger.committed)-1].total }
	m := c.Machines[0]
	logBefore, filesBefore := logged(), m.checkpointBytes
	write(5*time.Second, never)
	if log, files := logged()-logBefore, m.checkpointBytes-filesBefore; files > log/4 || m.Disk.Used() > int64(log)*2/3 {
		t.Errorf("%d bytes of log took %d of checkpoints, and the folder has %d", log, files, m.Disk.Used())
	}
}

func TestAPowerCutAfterALeanCheckpointLosesNoHistory(t *testing.T) {
	t.Parallel()
	c, write := heavilyWritten(t)
	for range 3 {
		before := leanFiles(c)
		if write(10*time.Second, func() bool { return leanFiles(c) > before }); leanFiles(c) == before {
			t.Fatal("no lean checkpoint was written")
		}
		c.Run(20 * ms)
		want := historyOf(c.Leader())
		cutAllPower(t, c)
		for _, m := range c.Machines {
			if !bytes.Equal(historyOf(m), want) {
				t.Fatalf("the history of %s has changed", m.name)
			}
		}
	}
}

// The replica applies entries that its own disk lacks, and those must not count.
func TestALeanCheckpointWaitsForItsOwnLog(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < 250*ms; offset += 50 * ms {
		c, write := heavilyWritten(t)
		m := followers(c)[0]
		write(offset, never)
		m.logHungUntil = c.Now() + 100*ms
		write(90*ms, never)
		m.PowerOff()
		m.Start()
		if m.store.LacksHistory() {
			t.Errorf("it lacks history after a power cut at %v", offset)
		}
	}
}

// Its result is kept for a retry, and so is part of the state.
func TestATransactionThatReadsThePastIsReplayedAsItRan(t *testing.T) {
	t.Parallel()
	for wait := time.Duration(0); wait < 250*ms; wait += 40 * ms {
		c, write := heavilyWritten(t)
		write(wait, never)
		leader := c.Leader()
		past := &pb.RangeRequest{Key: []byte("k000000"), Revision: leader.store.Compacted() + 2}
		txn := command(api.Op_OP_TXN, &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestRange{RequestRange: past}},
			{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("other")}}},
		}})
		txn.Session, txn.Sequence = 7, 1
		txn.Born, _ = leader.store.Applied()
		answer := func() []byte {
			o := offer(c, c.Leader(), service.Call{Command: proto.CloneOf(txn)})
			within(t, c, time.Second, "an answer", func() bool { return o.done })
			return o.Body
		}
		want, before := answer(), leanFiles(c)
		write(time.Second, func() bool { return leanFiles(c) > before })
		cutAllPower(t, c)
		if got := answer(); len(want) < 2<<10 || !bytes.Equal(got, want) {
			t.Errorf("after %v, the retry got %d bytes, and the first call %d", wait, len(got), len(want))
		}
	}
}

// Renewals and ticks add to the log, but never push the history past a lean file.
func TestTheLogIsFreedWhenHeavyWritesStop(t *testing.T) {
	t.Parallel()
	c, _ := heavilyWritten(t)
	absent := command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: bytes.Repeat([]byte("x"), 1<<10)})
	for range 200 {
		offer(c, c.Leader(), service.Call{Command: proto.CloneOf(absent)})
		c.Run(100 * ms)
	}
	for _, m := range c.Machines {
		for _, q := range m.process.replica.Figures().Queues {
			if q.Name == "log_since_checkpoint" && q.Depth > c.cfg.Limits.MaxLogBytes {
				t.Errorf("%s keeps %d bytes of log", m.name, q.Depth)
			}
		}
	}
}

// Only damage can leave such a file in the chain with too short a log. Here it is put there by hand.
func TestAReplicaDoesNotServeAHollowHistory(t *testing.T) {
	t.Parallel()
	c, write := heavilyWritten(t)
	m := followers(c)[0]
	m.PowerOff()
	names, _ := m.Disk.List()
	for _, number := range vfs.Numbers(names, "checkpoint-deferred-") {
		_ = m.Disk.Rename(vfs.NumberedName("checkpoint-deferred-", number), vfs.NumberedName("checkpoint-", number))
	}
	m.flips++
	m.Start()
	c.Run(2 * time.Second)
	if !m.store.LacksHistory() || m.Status().Serving {
		t.Fatalf("it lacks history: %v%s", m.store.LacksHistory(), c.describe())
	}
	write(5*time.Second, c.Whole)
	c.Run(100 * ms)
	if !c.Whole() || !bytes.Equal(historyOf(m), historyOf(c.Leader())) {
		t.Errorf("it does not serve the leader's history%s", c.describe())
	}
}

// A start imports every hollow record of the chain, however small each is.
func TestALongHistoryDoesNotLetAChainOfLeanFilesGrow(t *testing.T) {
	t.Parallel()
	cfg := tight()
	cfg.Replicas, cfg.Load = 1, Load{}
	cfg.Limits.MinLogBytes, cfg.Limits.MaxLogBytes = 32<<10, 32<<10
	cfg.Limits.HistoryBytes, cfg.Limits.HeavyLogBytesASecond = 1<<20, 64<<10
	c := founded(t, cfg)
	for range 8000 {
		offer(c, c.Leader(), service.Call{Command: putOf(0, 2<<10)})
		c.Run(8 * ms)
	}
	const filesAHistory = 32
	bases := c.Reached["lean checkpoint written, base=true"]
	if files := leanFiles(c); files > bases*5*filesAHistory || files < bases*filesAHistory || bases == 0 {
		t.Errorf("%d of %d lean files were bases", bases, files)
	}
}
