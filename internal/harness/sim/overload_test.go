package sim

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// An offering is a call made straight at a frontend, outside the checked history.
type offering struct {
	service.Answer
	done bool
	at   time.Duration
}

func offer(c *Cluster, m *Machine, call service.Call) *offering {
	kind, err := store.Check(call.Command.Op, call.Command.Body)
	if err != nil {
		panic(err)
	}
	o, p := new(offering), m.process
	call.Done = func(a service.Answer) { *o = offering{a, true, c.now} }
	p.post(input{do: func(now time.Duration) { p.replica.Submit(&call, kind, now) }})
	return o
}

func putOf(key, valueBytes int) *api.Command {
	return command(api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Appendf(nil, "k%06d", key), Value: make([]byte, valueBytes)})
}

func settle(t *testing.T, c *Cluster, m *Machine, command *api.Command) error {
	t.Helper()
	o := offer(c, m, service.Call{Command: command})
	within(t, c, time.Second, "an answer", func() bool { return o.done })
	return o.Err
}

// A rise in load excuses nothing. Package scenario has the leader that pauses only because it has
// reached a quota which all the replicas share.
func TestALeaderThatPausesIsReplacedAtAnyLoad(t *testing.T) {
	for name, test := range map[string]struct {
		every, pause time.Duration
		replaced     bool
	}{
		"pauses at the usual load": {3 * ms, 60 * ms, true},
		"pauses in a surge":        {250 * time.Microsecond, 60 * ms, true},
		"a freeze in a surge":      {250 * time.Microsecond, time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := busy()
			cfg.Load.ValueBytes = 8 << 10
			c, _ := warm(t, cfg)
			leader := c.Leader()
			c.clients.load.Every = test.every
			c.Run(200 * ms)
			repeat(c, 100*ms, func() { leader.Pause(test.pause) })
			c.Run(1500 * ms)
			if replaced := c.Elections() > 1; replaced != test.replaced || !replaced && verdicts(c) > 0 {
				t.Errorf("%d elections and %d verdicts%s", c.Elections(), verdicts(c), c.describe())
			}
		})
	}
}

func TestWritesPastTheirDeadlineStayOutOfTheLog(t *testing.T) {
	const writes, valueBytes = 100, 100 << 10
	c := founded(t, Config{})
	door, before := followers(c)[0], c.Leader().Status().Revision
	for _, m := range c.Machines {
		m.HangDisk(500 * ms)
	}
	var all []*offering
	for i := range writes {
		all = append(all, offer(c, door, service.Call{Command: putOf(i, valueBytes), Timeout: 200 * ms}))
	}
	c.Run(2 * time.Second)
	unknown := 0
	for _, o := range all {
		if !o.done || o.Outcome == service.Final {
			t.Fatalf("a write ended with %+v", o)
		} else if o.Outcome == service.Unknown {
			unknown++
		}
	}
	if applied := int(c.Leader().Status().Revision - before); applied > unknown || unknown > writes/5 {
		t.Errorf("of %d writes, %d were forwarded and %d applied", writes, unknown, applied)
	}
}

func TestRenewalsOvertakeQueuedWrites(t *testing.T) {
	c := founded(t, Config{})
	door := followers(c)[0]
	var writes []*offering
	for i := range 150 {
		writes = append(writes, offer(c, door, service.Call{Command: putOf(i, 100<<10)}))
	}
	c.Run(ms)
	renewal := offer(c, door, service.Call{Command: command(api.Op_OP_LEASE_RENEW, &pb.LeaseKeepAliveRequest{ID: 1})})
	within(t, c, 2*time.Second, "every answer", func() bool { return renewal.done && writes[len(writes)-1].done })
	if middle := writes[len(writes)/2]; renewal.at >= middle.at {
		t.Errorf("the renewal was answered at %v, and half the writes by %v", renewal.at, middle.at)
	}
}

func TestARepeatOfAnAppliedWriteNeedsNoLog(t *testing.T) {
	c := founded(t, Config{})
	write := func(sequence uint64) service.Call {
		put := putOf(1, 1)
		put.Session, put.Sequence = 7, sequence
		return service.Call{Command: put, Repeat: true}
	}
	first := offer(c, followers(c)[0], write(1))
	c.Run(50 * ms)
	for _, m := range c.Machines {
		m.HangDisk(time.Second)
	}
	again, fresh := offer(c, followers(c)[1], write(1)), offer(c, followers(c)[1], write(2))
	if c.Run(50 * ms); first.Body == nil || !bytes.Equal(again.Body, first.Body) || fresh.done {
		t.Errorf("the first got %+v, its repeat %+v, and another write %+v", first, again, fresh)
	}
}

func TestOneClientCannotTakeEveryLongRead(t *testing.T) {
	c := founded(t, Config{})
	door := c.Leader()
	for i := range 3000 {
		offer(c, door, service.Call{Command: putOf(i, 1)})
	}
	c.Run(100 * ms)
	read := func(client uint64) *offering {
		return offer(c, door, service.Call{Client: client, Command: command(api.Op_OP_RANGE, &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})})
	}
	var greedy []*offering
	for range 100 {
		greedy = append(greedy, read(1))
	}
	modest := read(2)
	c.Run(time.Second)
	earlier := 0
	for _, o := range append(greedy, modest) {
		if len(o.Body) == 0 {
			t.Fatalf("a read ended with %+v", o)
		} else if o.at < modest.at {
			earlier++
		}
	}
	if earlier > 10 {
		t.Errorf("the modest client waited for %d of the greedy one's reads", earlier)
	}
}

// Tiny keys are far below the quota when their overhead has used up the memory.
func TestTheMemoryBudgetRefusesGrowthButNotDeletes(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.StateBytes = 20 << 10
	c := founded(t, Config{Limits: limits})
	door, keys := followers(c)[0], 0
	for ; keys < 1000 && settle(t, c, door, putOf(keys, 1)) == nil; keys++ {
	}
	if err := settle(t, c, door, putOf(keys, 1)); !errors.Is(err, rpctypes.ErrGRPCNoSpace) || keys < 50 || keys > 200 {
		t.Fatalf("after %d keys: %v", keys, err)
	}
	if c.Run(time.Second); len(door.Status().Alarms) != 1 {
		t.Errorf("alarms: %v", door.Status().Alarms)
	}
	for _, command := range []*api.Command{
		putOf(0, 1),
		command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("k000010")}),
		putOf(keys, 1),
	} {
		if err := settle(t, c, door, command); err != nil {
			t.Errorf("%v: %v", command.Op, err)
		}
	}
}

// A receiver that gives up on a donor is still sent all that it asked for. If that delays the next
// donor's pieces, it gives up again, and the link fills with waste.
func TestACopyOverANarrowLinkWastesLittle(t *testing.T) {
	const keys, valueBytes = 300, 100 << 10
	limits := replica.DefaultLimits()
	limits.RetainedLogBytes = 1 << 20
	c := founded(t, Config{Limits: limits})
	m := followers(c)[0]
	m.Kill()
	for i := range keys {
		if err := settle(t, c, c.Leader(), putOf(i, valueBytes)); err != nil {
			t.Fatal(err)
		}
	}
	m.BytesASecond = 20 << 20
	m.Start()
	began := c.Now()
	repeat(c, 500*ms, func() { m.bulkUntil = max(m.bulkUntil, c.Now()) + 150*ms }) // a lost packet
	c.RunUntil(time.Minute, func() bool { return m.Status().Serving })
	t.Logf("%d MB were sent for %d, in %v", m.bulkBytes/1e6, keys*valueBytes/1000_000, c.Now()-began)
	if !m.Status().Serving || m.bulkBytes > 3*keys*valueBytes/2 {
		t.Fail()
	}
}

func TestACopyThatNeverGainsCostsBoundedDisk(t *testing.T) {
	c := founded(t, tight())
	m := followers(c)[0]
	m.Kill()
	c.Run(3 * time.Second)
	m.BytesASecond = 60 << 10
	m.Start()
	for range 60 {
		if c.Run(time.Second); m.Status().Serving || m.Disk.Used() > 2<<20 {
			t.Fatalf("at %v it uses %d bytes of disk, and is waiting for: %q", c.Now(), m.Disk.Used(), m.Status().Waiting)
		}
	}
	if m.bulkBytes < 3<<20 {
		t.Errorf("it was sent only %d bytes", m.bulkBytes)
	}
	m.BytesASecond = 0
	c.Finish()
}
