package sim

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const ms = time.Millisecond

var (
	traced     = flag.Bool("logs", false, "print the replicas' logs in scripted tests")
	scriptSeed = flag.Uint64("script-seed", 0, "vary the timing of scripted tests")
)

// newCluster returns five replicas, unless cfg says otherwise, that have just started.
func newCluster(t testing.TB, cfg Config) *Cluster {
	if raceDetector {
		t.Skip("a simulation is one goroutine, and the detector only slows it")
	}
	if cfg.Replicas == 0 {
		cfg.Replicas = 5
	}
	if *traced {
		cfg.Trace, cfg.Verbose = os.Stdout, *messages
	}
	cfg.Seed += *scriptSeed
	cfg.Fail = func(v Violation) { t.Fatal(v) }
	c := New(cfg)
	t.Cleanup(c.Close)
	return c
}

// founded returns a cluster in which every replica serves.
func founded(t testing.TB, cfg Config) *Cluster {
	t.Helper()
	c := newCluster(t, cfg)
	within(t, c, 2*time.Second, "the founding", c.Whole)
	return c
}

func within(t testing.TB, c *Cluster, limit time.Duration, what string, done func() bool) {
	t.Helper()
	if !c.RunUntil(limit, done) {
		t.Fatalf("%s took over %v%s", what, limit, c.describe())
	}
}

func followers(c *Cluster) []*Machine {
	leader := c.Leader()
	return slices.DeleteFunc(slices.Clone(c.Machines), func(m *Machine) bool { return m == leader })
}

func isolate(c *Cluster, cut bool, machines ...*Machine) {
	for _, m := range machines {
		for _, l := range c.Links(m) {
			l.Cut = cut
		}
	}
}

func mustPut(t *testing.T, c *Cluster, m *Machine, key uint8) uint64 {
	t.Helper()
	value := c.Put(m, key)
	if value == 0 {
		t.Fatalf("%s did not acknowledge a write%s", m.name, c.describe())
	}
	return value
}

func requireValue(t *testing.T, c *Cluster, key uint8, want uint64) {
	t.Helper()
	for _, m := range c.Machines {
		if got, answered := c.Get(m, key); !answered || got != want {
			t.Errorf("%s: read %d (answered: %v), want %d", m.name, got, answered, want)
		}
	}
}

func requireWaiting(t *testing.T, m *Machine, words ...string) {
	t.Helper()
	for _, word := range words {
		if s := m.Status(); s.Leader != 0 || !strings.Contains(s.Waiting, word) {
			t.Errorf("%s has leader %d and is waiting for %q; want no leader, and %q", m.name, s.Leader, s.Waiting, word)
		}
	}
}

func TestTwoDisksLostWithTheOnlyOtherCopyOnASlowThird(t *testing.T) {
	for _, loss := range []string{"wiped", "rolled back"} {
		t.Run(loss, func(t *testing.T) {
			c := founded(t, Config{})
			leader, f := c.Leader(), followers(c)
			lost, holder, ignorant := []*Machine{leader, f[0]}, f[1], f[2:]
			mustPut(t, c, leader, 1)
			disks := []*vfs.Mem{vfs.NewMem(), vfs.NewMem()}
			if loss == "rolled back" {
				disks = []*vfs.Mem{lost[0].Disk.Clone(), lost[1].Disk.Clone()}
			}
			isolate(c, true, ignorant...)
			value := mustPut(t, c, leader, 1)

			holder.Pause(10 * time.Second)
			holder.Fsync = 100 * ms
			for i, m := range lost {
				m.Replace(disks[i])
				m.Start()
			}
			isolate(c, false, ignorant...)
			c.Run(9 * time.Second)
			requireWaiting(t, ignorant[0], holder.name) // four are up, and none has the write

			within(t, c, 5*time.Second, "the recovery", c.Whole)
			requireValue(t, c, 1, value)
			c.Finish()
		})
	}
}

func TestAWipedMinorityFoundsNothing(t *testing.T) {
	c := founded(t, Config{})
	value := mustPut(t, c, c.Leader(), 1)
	wiped, rest := c.Machines[:2], c.Machines[2:]
	for _, m := range rest {
		m.PowerOff()
	}
	for _, m := range wiped {
		m.Replace(vfs.NewMem())
		m.Start()
	}
	c.Run(20 * time.Second)
	requireWaiting(t, wiped[0], "majority")
	if wiped[0].AcceptRisk() == nil {
		t.Fatal("an operator could make a minority go on")
	}
	rest[0].Start()
	c.Run(20 * time.Second)
	requireWaiting(t, wiped[0], rest[1].name, rest[2].name)

	rest[1].Start()
	rest[2].Start()
	within(t, c, 2*time.Second, "the recovery", c.Whole)
	requireValue(t, c, 1, value)
	c.Finish()
}

// The random seeds leave this case out, since it may rightly need an operator.
func TestDamageBeforeTheFoundingHealsOrAsksForAnOperator(t *testing.T) {
	var healed, asked int
	for seed := range uint64(100) {
		c := newCluster(t, Config{Seed: seed, Replicas: 3 + int(seed%2)*2})
		founding := c.upTo(100 * ms)
		if c.RunUntil(founding, func() bool { return c.eventful != nil }); c.Elections() > 0 {
			continue
		}
		m := pick(c.rand, c.Machines...)
		m.FlipBit()
		m.Start()
		if c.RunUntil(5*time.Second, c.Whole) {
			healed++
			c.Finish()
			continue
		}
		asked++
		for _, m := range c.Machines {
			requireWaiting(t, m, "operator", "accept-risk")
		}
		if err := m.AcceptRisk(); err != nil {
			t.Fatal(err)
		}
		within(t, c, 2*time.Second, "the founding", c.Whole)
	}
	if healed == 0 || asked == 0 {
		t.Errorf("%d clusters healed and %d asked; the test needs both", healed, asked)
	}
}

func TestAllReturnFromAPowerCut(t *testing.T) {
	c := founded(t, Config{Load: Load{Every: 2 * ms, MaxOutstanding: 50, Watchers: 2, LeaseHolders: 2}})
	for range 5 {
		c.Run(700 * ms)
		for _, m := range c.Machines {
			m.PowerOff()
			m.StartAfter(c.upTo(time.Second))
		}
		within(t, c, 2*time.Second, "the return", c.Whole)
	}
	c.Finish() // which finds any lost write
}

func TestAMissingMemberIsWaitedForUntilTheRiskIsAccepted(t *testing.T) {
	c := founded(t, Config{})
	value, missing, m := mustPut(t, c, c.Leader(), 1), c.Machines[4], c.Machines[0]
	if m.AcceptRisk() == nil {
		t.Fatal("a healthy cluster accepted a risk")
	}
	for _, m := range c.Machines {
		if m.PowerOff(); m != missing {
			m.Start()
		}
	}
	c.Run(time.Minute)
	requireWaiting(t, m, missing.name, "accept-risk")
	if _, answered := c.Get(m, 1); answered {
		t.Fatal("an unconfirmed replica answered")
	}

	if err := m.AcceptRisk(); err != nil {
		t.Fatal(err)
	}
	within(t, c, 2*time.Second, "going on", func() bool { return m.Status().Serving })
	missing.Start()
	within(t, c, 2*time.Second, "the member's return", c.Whole)
	requireValue(t, c, 1, value)
}

// The missing member has the only copy of some writes, and the others go on without them.
func TestAMemberWithAConflictingHistoryNeverAnswersFromIt(t *testing.T) {
	for variant := range 16 {
		shortTail, restarts, lostTerms, laterWrites := variant&1 != 0, variant&2 != 0, variant>>2&1, 100*(variant>>3)
		t.Run(fmt.Sprintf("short tail %v, restarts %v, %d terms lost, %d later writes", shortTail, restarts, lostTerms, laterWrites), func(t *testing.T) {
			t.Parallel()
			limits := replica.DefaultLimits()
			if shortTail {
				limits.RetainedLogBytes, limits.MinLogBytes = 1<<10, 1<<10
			}
			c := founded(t, Config{Limits: limits})
			want := mustPut(t, c, c.Leader(), 1)
			missing := forgetWrites(t, c, lostTerms)
			for range laterWrites {
				mustPut(t, c, c.Leader(), 2)
			}
			if isolate(c, false, missing); restarts {
				missing.PowerOff()
				missing.Start()
			}
			for end := c.Now() + 5*time.Second; c.Now() < end; {
				if got, answered := c.Get(missing, 1); answered && got != want {
					t.Fatalf("%s answered %d, where the others say %d", missing.name, got, want)
				}
			}
			if s := missing.Status(); !s.Serving && !strings.Contains(s.Waiting, "differs") {
				t.Errorf("%s neither serves nor says that it differs: %q", missing.name, s.Waiting)
			}
			mustPut(t, c, c.Leader(), 2)
		})
	}
}

// forgetWrites overwrites key 1, and has all but one replica forget that and go on.
func forgetWrites(t *testing.T, c *Cluster, terms int) (missing *Machine) {
	c.Run(100 * ms)
	var old []*vfs.Mem
	for _, m := range c.Machines {
		old = append(old, m.Disk.Clone())
	}
	for range terms {
		leader := c.Leader()
		leader.Stop(leader.Start)
		c.Run(time.Second)
	}
	for range 20 {
		mustPut(t, c, c.Leader(), 1)
	}
	missing = c.Machines[4]
	isolate(c, true, missing)
	for i, m := range c.Machines[:4] {
		m.Replace(old[i])
		m.Start()
	}
	c.Run(time.Second)
	if err := c.Machines[0].AcceptRisk(); err != nil {
		t.Fatal(err)
	}
	c.Run(2 * time.Second)
	return missing
}

func TestADivergedReplicaStopsAnswering(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			c := founded(t, Config{Load: Load{Every: 10 * ms, MaxOutstanding: 50}})
			m := c.Leader()
			if role == "follower" {
				m = followers(c)[0]
			}
			m.tainted = true
			index, term := m.store.Applied()
			stray := command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: -1, TTL: 1000})
			m.store.Apply(index, term, &wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{stray}}}}, nil)

			within(t, c, time.Second, "noticing", func() bool { return strings.Contains(m.Status().Waiting, "differs") })
			c.Run(time.Second)
			if _, answered := c.Get(m, 1); answered || c.Leader() == m {
				t.Fatalf("it goes on%s", c.describe())
			}
			mustPut(t, c, c.Leader(), 1)

			m.Replace(vfs.NewMem()) // as it advises
			m.tainted = false
			m.Start()
			c.Finish()
		})
	}
}

// tight has limits that a few seconds of heavyLoad pass many times over.
func tight() Config {
	l := replica.DefaultLimits()
	l.BatchBytes, l.WindowBytes, l.BacklogBytes, l.RetainedLogBytes, l.FetchBytes = 4<<10, 32<<10, 64<<10, 64<<10, 16<<10
	l.MinLogBytes, l.MaxLogBytes, l.HistoryBytes, l.FrontendBytes = 64<<10, 128<<10, 128<<10, 64<<10
	l.BusyProbeEvery = 20 * ms
	return Config{Limits: l, SegmentBytes: 32 << 10, Load: Load{Every: 3 * ms, MaxOutstanding: 100, ValueBytes: 1000, HedgeAfter: 20 * ms, Watchers: 1}}
}

func TestAFullDiskLeavesTheQuorumAndReturns(t *testing.T) {
	c := founded(t, tight())
	c.Run(time.Second)
	m := c.Leader()
	m.Disk.SetCapacity(1)
	c.Run(3 * time.Second)
	if c.Reached["log waits for room"] == 0 || c.Leader() == m {
		t.Fatalf("the disk did not fill, or its replica still leads%s", c.describe())
	}
	if p99 := c.Measure(time.Second); p99 > 10*ms {
		t.Errorf("p99 is %v with one disk full", p99)
	}
	m.Disk.SetCapacity(0)
	within(t, c, 2*time.Second, "the return", c.Whole)

	for _, other := range slices.DeleteFunc(followers(c), func(f *Machine) bool { return f == m })[:2] {
		other.HangDisk(3 * time.Second)
	}
	mustPut(t, c, c.Leader(), 1) // so its disk counts again
	c.Finish()
}

// The ledger holds every replica's log in memory, and its backlog, to the limits throughout.
func TestALaggardCostsBoundedMemoryAndDisk(t *testing.T) {
	for name, lag := range map[string]func(*Machine, time.Duration){"paused": (*Machine).Pause, "hung disk": (*Machine).HangDisk} {
		t.Run(name, func(t *testing.T) {
			c := founded(t, tight())
			lag(followers(c)[0], 15*time.Second)
			c.Run(15 * time.Second)
			written := c.ledger.committed[len(c.ledger.committed)-1].total
			for _, m := range c.Machines {
				if used := m.Disk.Used(); used > 1<<20 || written < 2<<20 {
					t.Errorf("%s uses %d bytes of disk, after %d of log", m.name, used, written)
				}
			}
			c.Finish()
			if c.Reached["state copied"] == 0 {
				t.Error("somebody kept the whole log for the laggard")
			}
		})
	}
}

func TestAnElectionNeedsNoPatienceAfterDisksHaveHung(t *testing.T) {
	c := founded(t, Config{})
	leader := c.Leader()
	for _, m := range c.Machines {
		m.HangDisk(20 * time.Second)
	}
	c.Run(19 * time.Second)
	leader.Kill()
	c.Run(time.Second)
	within(t, c, 3*time.Second, "the election", func() bool { return c.Leader() != nil })
}

// Without a leader nothing is written, so only a sync that is made to be timed can show that a disk has recovered.
// If that one meets a hang too, another must follow, or every election would allow for the hang.
func TestADiskThatHangsWhileItIsRetimedIsRetimedAgain(t *testing.T) {
	c := founded(t, Config{})
	hung := followers(c)[0]
	hung.HangDisk(3 * time.Second)
	mustPut(t, c, c.Leader(), 1)
	isolate(c, true, hung)
	c.Run(3500 * ms)
	hung.HangDisk(6 * time.Second)
	c.Run(20 * time.Second)

	if delay := hung.process.replica.Figures().DiskDelay; delay > time.Second {
		t.Errorf("14 s after its hang, the disk is still said to take %v", delay)
	}
}

func TestUniformlyDreadfulDisksStillElect(t *testing.T) {
	c := newCluster(t, Config{Fsync: 2 * time.Second})
	within(t, c, time.Minute, "the founding", c.Whole)
	c.Leader().Kill()
	within(t, c, time.Minute, "an election", func() bool { return c.Leader() != nil })
}

// Only a checkpoint frees the log, so a log that took the checkpoint's room would be there for good.
func TestTheLogLeavesRoomForItsCheckpoint(t *testing.T) {
	const capacity = 2 << 20
	cfg := tight()
	cfg.Limits.MaxLogBytes = capacity // so no limit but the disk's is ever reached
	c := founded(t, cfg)
	for _, m := range c.Machines {
		m.Disk.SetCapacity(capacity)
	}
	for range 3 {
		for _, m := range c.Machines {
			m.filesHungUntil = c.now + 10*time.Second
		}
		c.Run(15 * time.Second)
		mustPut(t, c, c.Leader(), 1)
	}
	if written := c.ledger.committed[len(c.ledger.committed)-1].total; written < 3*capacity {
		t.Errorf("only %d bytes of log were written", written)
	}
	c.Finish()
}

// Increments and copies from a peer add to the chain, and only a base shortens it again.
func TestTheChainLeavesRoomForABase(t *testing.T) {
	for spare := int64(512 << 10); spare <= 2<<20; spare *= 2 {
		t.Run(fmt.Sprint(spare), func(t *testing.T) { rewriteOnSmallDisks(t, spare) })
	}
}

// rewriteOnSmallDisks writes every key again and again, on disks that hold the data twice and spare bytes more.
func rewriteOnSmallDisks(t *testing.T, spare int64) {
	const keys, valueBytes = 250, 8300
	const dataBytes = 2 << 20 // with the load's own keys, however many it comes to write
	cfg := tight()
	cfg.Load.Every, cfg.Load.ValueBytes = 100*ms, 80
	c := founded(t, cfg)
	for _, m := range c.Machines {
		m.Disk.SetCapacity(2*dataBytes + spare)
	}
	write := func() {
		for key := range uint8(keys) {
			r := c.clients.put(checker.Put, scripted+checker.Key(key), 0)
			put := decode(r.command.Body, new(pb.PutRequest))
			put.Value = append(put.Value, make([]byte, valueBytes-len(put.Value))...)
			if r.command = command(api.Op_OP_PUT, put); c.call(c.Machines[0], r).Outcome != checker.OK {
				t.Fatalf("a write was not acknowledged%s", c.describe())
			}
		}
	}
	write()
	for _, m := range c.Machines[1:4] {
		m.Pause(3 * time.Second)
		write()
		c.Run(3 * time.Second)
		within(t, c, 20*time.Second, "the return", c.Whole)
	}
	write()
	if got := c.Machines[0].store.Bytes(); got > dataBytes || got < dataBytes*98/100 {
		t.Errorf("the data is %d bytes, which is not what the disks were sized for", got)
	}
	c.Finish()
}

// A checkpoint is due on the damaged disks as soon as they start, and would give up the rest of them.
func TestDamagedDisksAreLeftAloneWhileTheyWaitForAnOperator(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		cfg := tight()
		cfg.Replicas, cfg.Load = replicas, Load{ValueBytes: 1000}
		cfg.Limits.MinLogBytes, cfg.Limits.MaxLogBytes = 1<<20, 1<<20
		c := founded(t, cfg)
		var value uint64
		for range 300 {
			value = mustPut(t, c, c.Leader(), 1)
		}
		c.cfg.Limits.MinLogBytes = 1 << 10
		for _, m := range c.Machines {
			m.PowerOff()
		}
		const name = "log-000000000004"
		hit := c.Machines[:replicas/2+1]
		for _, m := range hit {
			if m.lost, m.flips = true, 1; m.Disk.Rename(name, "elsewhere") != nil {
				t.Fatal("the log is too short")
			}
		}
		for _, m := range c.Machines {
			m.Start()
		}
		c.Run(10 * time.Second)
		requireWaiting(t, hit[0], "operator")
		for _, m := range hit {
			m.Kill()
			_ = m.Disk.Rename("elsewhere", name)
			m.Start()
		}
		within(t, c, 2*time.Second, "the return", c.Whole)
		requireValue(t, c, 1, value)
	}
}

// onSmallDisks returns three replicas with so many bytes of disk, and a way to put one value.
func onSmallDisks(t *testing.T, capacity, historyBytes int64) (c *Cluster, put func(key int) error) {
	cfg := tight()
	cfg.Replicas, cfg.Load, cfg.Limits.HistoryBytes = 3, Load{}, historyBytes
	c = founded(t, cfg)
	for _, m := range c.Machines {
		m.Kill()
		m.Disk.SetCapacity(capacity)
		m.Start()
	}
	within(t, c, 2*time.Second, "the start", c.Whole)
	return c, func(key int) error { return persist(t, c, putOf(key, 8<<10)) }
}

// persist repeats a command until a replica has run or refused it, since writes may wait for a checkpoint.
func persist(t *testing.T, c *Cluster, command *api.Command) error {
	t.Helper()
	for end := c.Now() + 30*time.Second; c.Now() < end; c.Run(10 * ms) {
		if leader := c.Leader(); leader != nil {
			o := offer(c, leader, service.Call{Command: proto.CloneOf(command)})
			if c.RunUntil(time.Second, func() bool { return o.done }) && o.Outcome == service.Final {
				return o.Err
			}
		}
	}
	t.Fatalf("a command had no answer%s", c.describe())
	return nil
}

func mustPutAll(t *testing.T, put func(key int) error, keys int) {
	t.Helper()
	for key := range keys {
		if err := put(key); err != nil {
			t.Fatalf("key %d: %v", key, err)
		}
	}
}

// requireADeleteMakesRoom deletes every key, and writes again.
func requireADeleteMakesRoom(t *testing.T, c *Cluster, put func(key int) error) {
	t.Helper()
	c.Run(10 * time.Second)
	requireValue(t, c, 1, 0)
	deleteAllAndWriteAgain(t, c, put)
	within(t, c, 5*time.Second, "the return", c.Whole)
}

func deleteAllAndWriteAgain(t *testing.T, c *Cluster, put func(key int) error) {
	t.Helper()
	if err := persist(t, c, command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})); err != nil {
		t.Fatalf("the delete gave %v", err)
	}
	c.Run(5 * time.Second)
	for range 10 {
		mustPutAll(t, put, 50)
	}
}

func TestSmallDisksRefuseGrowthWhileADeleteStillFits(t *testing.T) {
	const capacity = 4 << 20
	c, put := onSmallDisks(t, capacity, 2<<20)
	keys, err := 0, put(0)
	for ; err == nil; err = put(keys) {
		keys++
	}
	if held := c.Leader().store.Bytes(); !errors.Is(err, rpctypes.ErrGRPCNoSpace) || held < capacity*2/5 {
		t.Fatalf("with %d bytes, a put gave %v", held, err)
	}
	for range 3 { // Writes that are no larger go on, and their history must not fill the disks either.
		mustPutAll(t, put, keys)
	}
	requireADeleteMakesRoom(t, c, put)
}

func TestDisksThatHaveShrunkBelowABaseStillTakeADelete(t *testing.T) {
	const keys = 200
	c, put := onSmallDisks(t, 0, 2<<20)
	mustPutAll(t, put, keys)
	c.Run(time.Second)
	for _, m := range c.Machines {
		m.Disk.SetCapacity(m.Disk.Used() + 1<<20) // Another program has taken the rest.
	}
	var err error
	for i := 0; i < 10*keys && err == nil; i++ {
		err = put(i % keys)
	}
	if !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
		t.Fatalf("a put gave %v", err)
	}
	requireADeleteMakesRoom(t, c, put)
}

// outgrownFollower has just started again, with no room for a copy beside its checkpoints.
func outgrownFollower(t *testing.T) (*Cluster, *Machine) {
	const capacity, before, after = 6 << 20, 200, 340
	c, put := onSmallDisks(t, capacity, 128<<10)
	away := followers(c)[0]
	chainBytes := func() int64 {
		_, bytes := away.process.files.Checkpoints.Latest()
		return bytes
	}
	for i := 0; chainBytes() < capacity*55/100; i++ { // It stops late in its cycle of checkpoints.
		if err := put(i % before); err != nil || i > 20*before {
			t.Fatalf("put %d gave %v", i, err)
		}
	}
	away.PowerOff()
	mustPutAll(t, put, after)
	away.Start()
	return c, away
}

func TestDiscardedCheckpointsExcuseDamageOnlyUntilTheCopyEnds(t *testing.T) {
	var excused int
	for _, wait := range []time.Duration{0, ms, 4 * ms, 16 * ms, 64 * ms, time.Second} {
		c, away := outgrownFollower(t)
		within(t, c, 30*time.Second, "the discard", func() bool { return c.Reached["checkpoints discarded"] > 0 })
		c.Run(wait)
		away.PowerOff()
		away.Start()
		excused += c.Reached["damage found"]
		within(t, c, 30*time.Second, "the return", c.Whole)
		c.Run(time.Second)

		away.process.files.Checkpoints.SweepAll() // so that the first file is the base
		if err := away.Disk.SyncDir(); err != nil {
			t.Fatal(err)
		}
		away.PowerOff()
		names, _ := away.Disk.List()
		base := vfs.NumberedName("checkpoint-", vfs.Numbers(names, "checkpoint-")[0])
		if err := away.Disk.Remove(base); err != nil {
			t.Fatal(err)
		}
		var failed []string
		c.cfg.Fail = func(v Violation) { failed = append(failed, v.Check) }
		if away.Start(); !slices.Contains(failed, damageCheck) {
			t.Errorf("with a power cut %v into the copy, the later loss of %s was excused", wait, base)
		}
	}
	if excused == 0 {
		t.Error("no power cut came during a copy")
	}
}

func TestAFollowerCatchesUpOnADiskThatSufficesForTheOthers(t *testing.T) {
	c, away := outgrownFollower(t)
	within(t, c, 30*time.Second, "the return", c.Whole)
	if c.Reached["checkpoints discarded"] == 0 {
		t.Error("the copy fitted beside the old checkpoints, so the test shows nothing")
	}
	away.PowerOff()
	away.Start()
	within(t, c, 2*time.Second, "a restart", c.Whole)
	if got, want := away.store.Bytes(), c.Leader().store.Bytes(); got != want {
		t.Errorf("it has %d bytes of %d", got, want)
	}
}

// A full disk makes a checkpoint due early. That it failed must be forgotten though no other is due.
func TestPutsResumeWhenFullDisksHaveRoomAgain(t *testing.T) {
	for _, room := range []int64{1 << 30, 4 << 20} { // ample, and enough
		cfg := tight()
		cfg.Replicas, cfg.Load, cfg.Limits.MinLogBytes, cfg.Limits.MaxLogBytes = 3, Load{}, 16<<20, 16<<20
		c := founded(t, cfg)
		put := func(key int) error { return persist(t, c, putOf(key, 1<<10)) }
		mustPutAll(t, put, 150)
		for _, m := range c.Machines {
			m.Disk.SetCapacity(m.Disk.Used())
		}
		c.Run(40 * time.Second)
		for _, m := range c.Machines {
			m.Disk.SetCapacity(m.Disk.Used() + room)
		}
		c.Run(3 * time.Second)
		if err := put(0); err != nil {
			t.Errorf("with %d bytes free, a put gave %v", room, err)
		}
	}
}

// besideAShortDisk returns three replicas, of which one follower has long had no room for a base, and the other follower.
func besideAShortDisk(t *testing.T) (c *Cluster, short, roomy *Machine) {
	t.Helper()
	c, short, roomy = besideANewlyShortDisk(t)
	c.Run(35 * time.Second)
	return c, short, roomy
}

func besideANewlyShortDisk(t *testing.T) (c *Cluster, short, roomy *Machine) {
	t.Helper()
	cfg := tight()
	cfg.Replicas, cfg.Load, cfg.Limits.HistoryBytes = 3, Load{}, 16<<20
	cfg.Limits.MinLogBytes, cfg.Limits.MaxLogBytes = 16<<20, 16<<20 // or increments would fill the disk
	c = founded(t, cfg)
	put := func(key int) error { return persist(t, c, putOf(key, 10<<10)) }
	mustPutAll(t, put, 200)
	c.Run(time.Second)
	short, roomy = followers(c)[0], followers(c)[1]
	short.Disk.SetCapacity(short.Disk.Used() + 1<<20)
	return c, short, roomy
}

func TestAShortDiskAndAnotherThatCannotAcknowledgeStillTakeADelete(t *testing.T) {
	for name, fault := range map[string]func(*Machine){
		"restart":   func(m *Machine) { m.PowerOff(); m.Start() },
		"hung disk": func(m *Machine) { m.HangDisk(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			c, short, roomy := besideAShortDisk(t)
			for key := 0; short.store.Revision()+3 > c.Leader().store.Revision(); key++ { // until it stops taking entries
				if err := persist(t, c, putOf(key, 10<<10)); err != nil || key > 200 {
					t.Fatalf("put %d gave %v", key, err)
				}
				c.Run(20 * ms)
			}
			fault(roomy)
			late := answerWithin(c, 5*time.Second, command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("none")}))
			if late != nil {
				t.Fatal(late)
			}
		})
	}
}

// It could answer no renewal, and clients that only renew or watch would not leave by themselves.
func TestAShortDiskThatTakesNoEntriesStopsServingUntilItDoes(t *testing.T) {
	t.Parallel()
	for name, remedy := range map[string]func(short, roomy *Machine){
		"it has room":  func(short, _ *Machine) { short.Disk.SetCapacity(0) },
		"it is needed": func(_, roomy *Machine) { roomy.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			c, short, roomy := besideAShortDisk(t)
			putUntilBehind(t, c, short, 3)
			within(t, c, 2*time.Second, "leaving service", func() bool { return !short.Status().Serving })
			remedy(short, roomy)
			c.Run(5 * time.Second)
			if _, answered := c.Get(short, 1); !answered {
				t.Errorf("it answers no read%s", c.describe())
			}
		})
	}
}

// Each checkpoint that fails fills the disk for a moment, in which the replica would take entries if any came.
func TestAShortDiskThatIsFullForMomentsStopsServingToo(t *testing.T) {
	t.Parallel()
	c, short, _ := besideAShortDisk(t)
	putUntilBehind(t, c, short, 3)
	for _, l := range c.Links(short) {
		l.Delay = 20 * ms // so that none comes
	}
	applied, capacity := short.Status().Applied, short.Disk.Used()+1<<20
	for range 6 {
		c.Run(500 * ms)
		short.Disk.SetCapacity(short.Disk.Used())
		c.Run(10 * ms)
		short.Disk.SetCapacity(capacity)
	}
	if s := short.Status(); s.Serving || s.Applied != applied {
		t.Errorf("serving: %v, having applied %d more entries", s.Serving, s.Applied-applied)
	}
}

func TestASlowDiskBesideAShortOneRefusesNoPut(t *testing.T) {
	c, _, roomy := besideAShortDisk(t)
	roomy.Fsync = 1500 * ms
	for range 10 {
		c.Run(time.Second)
		if err := answerWithin(c, 5*time.Second, putOf(0, 10)); err != nil {
			t.Fatalf("a put gave %v", err)
		}
	}
}

// putUntilBehind writes until the short disk has missed so many puts.
func putUntilBehind(t *testing.T, c *Cluster, short *Machine, puts int64) {
	t.Helper()
	for key := 0; short.store.Revision()+puts > c.Leader().store.Revision(); key++ {
		if err := persist(t, c, putOf(key%200, 10<<10)); err != nil || key > 1000 {
			t.Fatalf("put %d gave %v", key, err)
		}
		c.Run(20 * ms)
	}
}

// requirePuts offers a put each second, which must have a prompt answer.
func requirePuts(t *testing.T, c *Cluster, seconds int, want error) {
	t.Helper()
	for i := range seconds {
		c.Run(time.Second)
		if err := answerWithin(c, 500*ms, putOf(0, 10)); !errors.Is(err, want) {
			t.Fatalf("put %d gave %v", i, err)
		}
	}
}

func TestAHungDiskBesideAShortOneRefusesPutsWhileItLastsAndKeepsTheHistory(t *testing.T) {
	t.Parallel()
	c, short, roomy := besideAShortDisk(t)
	history := c.Leader().store.HistoryLimit()
	putUntilBehind(t, c, short, 3)
	roomy.HangDisk(26 * time.Second)
	c.Run(5 * time.Second)
	requirePuts(t, c, 18, rpctypes.ErrGRPCNoSpace)
	if limit := c.Leader().store.HistoryLimit(); limit < history {
		t.Errorf("the history's limit fell from %d to %d", history, limit)
	}
	c.Run(4 * time.Second)
	requirePuts(t, c, 1, nil)
}

// A replica that takes no entries makes no syncs, so it goes on reporting its last.
func TestAShortDiskWhoseLastSyncWasSlowStillTakesADeleteBesideAHungOne(t *testing.T) {
	t.Parallel()
	c, short, roomy := besideANewlyShortDisk(t)
	usual := short.Fsync
	short.Fsync = 3500 * ms
	c.Run(35 * time.Second)
	putUntilBehind(t, c, short, 3)
	c.Run(10 * time.Second)
	short.Fsync = usual
	c.Run(5 * time.Second)
	if delay := short.process.replica.Figures().DiskDelay; delay < 3*time.Second {
		t.Fatalf("its last sync took %v, so the test shows nothing", delay)
	}
	roomy.HangDisk(time.Hour)
	if err := answerWithin(c, 6*time.Second, command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("none")})); err != nil {
		t.Fatal(err)
	}
}

func TestAHungDiskBesideAShortOneThatStillLogsRefusesNoPut(t *testing.T) {
	t.Parallel()
	cfg := tight() // Its checkpoints keep the log short.
	cfg.Replicas, cfg.Load = 3, Load{}
	c := founded(t, cfg)
	mustPutAll(t, func(key int) error { return persist(t, c, putOf(key, 10<<10)) }, 200)
	c.Run(time.Second)
	short, roomy := followers(c)[0], followers(c)[1]
	short.Disk.SetCapacity(short.Disk.Used() + 1<<20)
	c.Run(20 * time.Second)
	roomy.HangDisk(time.Hour)
	requirePuts(t, c, 10, nil)
}

func TestARestartBesideAShortDiskThatNeedsACopyStopsNoDelete(t *testing.T) {
	t.Parallel()
	c, short, roomy := besideAShortDisk(t)
	putUntilBehind(t, c, short, 100) // beyond the leader's tail
	for _, m := range []*Machine{roomy, c.Leader()} {
		for _, end := range []func(){m.PowerOff, m.Kill} {
			end()
			m.Start()
			if err := answerWithin(c, 20*time.Second, command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("none")})); err != nil {
				t.Fatalf("after the restart of %s: %v%s", m.name, err, c.describe())
			}
			c.Run(3 * time.Second)
		}
	}
}

// answerWithin offers a command to the leader until it has a final answer, and returns that.
func answerWithin(c *Cluster, limit time.Duration, command *api.Command) error {
	for end := c.Now() + limit; c.Now() < end; c.Run(10 * ms) {
		if leader := c.Leader(); leader != nil {
			o := offer(c, leader, service.Call{Command: proto.CloneOf(command)})
			if c.RunUntil(end-c.Now(), func() bool { return o.done }) && o.Outcome == service.Final {
				return o.Err
			}
		}
	}
	return fmt.Errorf("there was no answer in %v", limit)
}

func TestAPauseBesideAShortDiskRefusesNoPutAndKeepsTheHistory(t *testing.T) {
	c, _, roomy := besideAShortDisk(t)
	leader := c.Leader()
	history := leader.store.HistoryLimit()
	roomy.Pause(600 * ms)
	c.Run(400 * ms)
	if err := persist(t, c, putOf(0, 10)); err != nil {
		t.Errorf("a put gave %v", err)
	}
	c.Run(time.Second)
	roomy.Pause(5 * time.Second)
	for range 60 {
		if c.Run(100 * ms); leader.store.HistoryLimit() < history {
			t.Fatalf("the history's limit fell from %d to %d", history, leader.store.HistoryLimit())
		}
	}
}
