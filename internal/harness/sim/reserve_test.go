package sim

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

var floodSeeds = flag.Uint64("flood-seeds", 6, "how many floods each test of small disks tries")

const floodValueBytes = 8 << 10

// floodCommands each make the i'th command of a flood.
var floodCommands = []func(i int) *api.Command{
	func(i int) *api.Command { return putOf(i%50, floodValueBytes) },
	func(i int) *api.Command { return putOf(100_000+i, floodValueBytes) },
	func(i int) *api.Command {
		return command(api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Appendf(nil, "k%06d", i%50), Value: make([]byte, floodValueBytes), PrevKv: true})
	},
	func(int) *api.Command {
		return command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: make([]byte, floodValueBytes)})
	},
	func(int) *api.Command { return command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{TTL: 1000}) },
	func(int) *api.Command { // It puts nothing, but has a large result.
		return command(api.Op_OP_TXN, &pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("k000004")}}},
			{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte("none")}}},
		}})
	},
}

// floodDisks sends one kind of command to every replica, whatever the answers.
// If the commands have sessions, those acknowledge nothing.
func floodDisks(c *Cluster, seed uint64, lasts time.Duration) {
	next, sessions := floodCommands[seed%uint64(len(floodCommands))], pick(c.rand, 0, 3, 300)
	born := c.Leader().Status().Applied
	for i, end := 0, c.Now()+lasts; c.Now() < end; i++ {
		command := next(i)
		if sessions > 0 {
			command.Session, command.Sequence, command.Born = uint64(1+i%sessions), uint64(1+i/sessions), born
		}
		offer(c, c.Machines[i%len(c.Machines)], service.Call{Command: command})
		c.Run(25 * ms)
	}
}

func grantSomeLeases(t *testing.T, c *Cluster) {
	t.Helper()
	for range pick(c.rand, 0, 1, 1500) {
		if err := persist(t, c, command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{TTL: 100_000})); err != nil {
			t.Fatal(err)
		}
	}
}

func eachFlood(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Helper()
	for seed := range *floodSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func TestNoFloodStopsWritesOfTheSameSizeOnDisksAtTheirLimit(t *testing.T) {
	eachFlood(t, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, put := onSmallDisks(t, 3<<20+random.Int64N(5<<20), 2<<20)
		c.rand = random
		grantSomeLeases(t, c)
		for keys := 0; put(keys) == nil; {
			keys++
		}
		floodDisks(c, seed, 25*time.Second)
		if err := answerWithin(c, 5*time.Second, putOf(0, floodValueBytes)); err != nil {
			t.Fatalf("an overwrite gave %v", err)
		}
		requireADeleteMakesRoom(t, c, put)
	})
}

func TestNoFloodTakesTheRoomOfADeleteOnDisksThatHaveShrunk(t *testing.T) {
	eachFlood(t, func(t *testing.T, seed uint64) {
		c, put := onSmallDisks(t, 0, 2<<20)
		c.rand = rand.New(rand.NewPCG(seed, 0))
		grantSomeLeases(t, c)
		for i := range 250 + c.rand.IntN(500) {
			if err := put(i % 250); err != nil {
				t.Fatal(err)
			}
		}
		c.Run(time.Second)
		left := pick[int64](c.rand, 150<<10, 400<<10, 1<<20, 1900<<10)
		for _, m := range c.Machines {
			m.Disk.SetCapacity(m.Disk.Used() + left + c.rand.Int64N(left/4)) // Another program has taken the rest.
		}
		floodDisks(c, seed, time.Minute)
		c.Run(10 * time.Second)
		deleteAllAndWriteAgain(t, c, put)
		within(t, c, 5*time.Second, "the return", c.Whole)
	})
}

// shrunkUnderLeases has 100 KB of them, and so much room left.
func shrunkUnderLeases(t *testing.T, left int64) (c *Cluster, put func(key int) error) {
	t.Helper()
	c, put = onSmallDisks(t, 0, 2<<20)
	mustPutAll(t, func(int) error {
		return persist(t, c, command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{TTL: 100_000}))
	}, 2500)
	mustPutAll(t, put, 250)
	c.Run(time.Second)
	for _, m := range c.Machines {
		m.Disk.SetCapacity(m.Disk.Used() + left)
	}
	return c, put
}

// Ticks alone fill the log, and each increment that frees it repeats the leases.
func TestTimeAloneNeverFillsDisksThatHaveShrunk(t *testing.T) {
	t.Parallel()
	c, put := shrunkUnderLeases(t, 300<<10)
	c.Run(10 * time.Minute)
	requireADeleteMakesRoom(t, c, put)
}

func TestARestartBesideANewlyShortDiskStopsNoDeleteForLong(t *testing.T) {
	t.Parallel()
	c, short, roomy := besideANewlyShortDisk(t)
	putUntilBehind(t, c, short, 3)
	roomy.PowerOff()
	roomy.Start()
	deletion := command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("none")})
	if err := answerWithin(c, 5*time.Second, deletion); err != nil {
		t.Fatal(err)
	}
}

func TestOneElectionAdmitsARestartBesideANewlyShortDiskThatNeedsACopy(t *testing.T) {
	t.Parallel()
	c, short, roomy := besideANewlyShortDisk(t)
	putUntilBehind(t, c, short, 100)
	roomy.PowerOff()
	roomy.Start()
	if err := answerWithin(c, 5*time.Second, command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("none")})); err != nil {
		t.Fatal(err)
	}
	term := c.Leader().Status().Term
	requirePuts(t, c, 20, nil)
	if now := c.Leader().Status().Term; now != term {
		t.Errorf("the term went on from %d to %d", term, now)
	}
}

func TestDisksThatAllFallShortStopNoDeleteForLongAndKeepTheHistoryMeanwhile(t *testing.T) {
	t.Parallel()
	c, _, _ := besideANewlyShortDisk(t)
	for _, m := range c.Machines {
		m.Disk.SetCapacity(m.Disk.Used() + 1<<20)
	}
	history := c.Leader().store.HistoryLimit()
	var puts []*offering
	for key := range 200 {
		puts = append(puts, offer(c, c.Machines[key%3], service.Call{Command: putOf(key, 10<<10), Client: 7}))
		c.Run(20 * ms)
	}
	if !slices.ContainsFunc(puts, func(o *offering) bool { return !o.done }) {
		t.Fatal("no put waits")
	}
	for range 10 {
		c.Run(500 * ms)
		if err := answerWithin(c, 500*ms, command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("none")})); err != nil {
			t.Fatal(err)
		}
	}
	if limit := c.Leader().store.HistoryLimit(); limit < history {
		t.Errorf("the history's limit fell from %d to %d", history, limit)
	}
	for _, m := range c.Machines {
		m.Disk.SetCapacity(0)
	}
	requirePuts(t, c, 2, nil)
	for i, o := range puts {
		if !o.done || errors.Is(o.Err, rpctypes.ErrGRPCNoSpace) {
			t.Fatalf("put %d: done %v, with %v", i, o.done, o.Err)
		}
	}
}

// Package client takes a refusal with a RetryAfter for overload, and then holds back its reads and deletes too.
func TestAPutThatIsHeldBackDoesNotSendItsClientAway(t *testing.T) {
	t.Parallel()
	c, _, _ := besideANewlyShortDisk(t)
	for _, m := range c.Machines {
		m.Disk.SetCapacity(m.Disk.Used() + 1<<20)
	}
	for key := range 200 {
		offer(c, c.Machines[key%3], service.Call{Command: putOf(key, 10<<10), Client: 7})
		c.Run(20 * ms)
	}
	for _, m := range c.Machines {
		put := putOf(0, 1)
		put.Session, put.Born = 9, m.Status().Applied
		named, unnamed := offer(c, m, service.Call{Command: put}), offer(c, m, service.Call{Command: putOf(0, 1)})
		within(t, c, time.Second, "the answers", func() bool { return named.done && unnamed.done })
		if !errors.Is(named.Err, rpctypes.ErrGRPCRequestTooManyRequests) || named.Outcome != service.Refused || named.RetryAfter != 0 || named.Full {
			t.Errorf("a put with a session got %+v", named.Answer)
		}
		if unnamed.Outcome != service.Refused || unnamed.RetryAfter == 0 {
			t.Errorf("a put without a session got %+v", unnamed.Answer)
		}
	}
}
