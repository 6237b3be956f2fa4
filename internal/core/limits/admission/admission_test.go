package admission

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	ms         = time.Millisecond
	callBytes  = 1000
	batchBytes = 64 * callBytes
)

// A cluster is frontends in front of one bottleneck, in steps of a millisecond.
type cluster struct {
	now      time.Duration
	capacity int           // calls that the bottleneck passes in a step
	base     time.Duration // from there back to the frontend
	timeout  time.Duration // if not zero, a frontend drops what it would not answer in this time
	sync     time.Duration // as the frontends are told
	doors    []*door

	queue, passed []*batch
	credit        int

	answered, refused int
	longestQueue      int // at the bottleneck, in calls
}

type door struct {
	*Controller
	waiting []Ticket
	next    uint64
}

type batch struct {
	door   *door
	calls  []Ticket
	flight Flight
	due    time.Duration
}

func newCluster() *cluster {
	c := &cluster{now: time.Second, capacity: 100, base: 3 * ms}
	for range 4 {
		c.doors = append(c.doors, &door{Controller: New(Bytes{1 << 30, 1 << 30}, batchBytes)})
	}
	return c
}

// run offers each frontend so many calls a step, from a hundred clients, and counts afresh.
func (c *cluster) run(length time.Duration, calls int) {
	c.answered, c.refused, c.longestQueue = 0, 0, 0
	for end := c.now + length; c.now < end; c.now += ms {
		c.pass()
		for _, d := range c.doors {
			for range calls {
				d.next++
				c.offer(d, share.Holder{Client: d.next % 100})
			}
			if c.now%time.Second == 0 {
				d.Remeasure(c.now)
			}
			d.SetSyncTime(c.sync, c.now)
			c.expire(d)
			c.forward(d)
		}
	}
}

func (c *cluster) offer(d *door, h share.Holder) bool {
	ticket, admitted := d.Admit(Ordinary, h, callBytes, c.now)
	if !admitted {
		c.refused++
		return false
	}
	d.waiting = append(d.waiting, ticket)
	return true
}

// takes admits a call that is never answered.
func (c *Controller) takes(class Class, h share.Holder, bytes int, now time.Duration) bool {
	_, admitted := c.Admit(class, h, bytes, now)
	return admitted
}

func (c *cluster) expire(d *door) {
	for c.timeout > 0 && len(d.waiting) > int(c.timeout/ms)*c.capacity/len(c.doors) {
		d.Drop(d.waiting[0], c.now)
		d.waiting = d.waiting[1:]
	}
}

func (c *cluster) forward(d *door) {
	for len(d.waiting) > 0 && d.Room(Ordinary) > 0 {
		n := min(len(d.waiting), (min(d.Room(Ordinary), batchBytes)+callBytes-1)/callBytes)
		flight := d.Sent(Bytes{Ordinary: n * callBytes}, c.now)
		c.queue = append(c.queue, &batch{door: d, calls: d.waiting[:n], flight: flight})
		d.waiting = d.waiting[n:]
	}
}

func (c *cluster) pass() {
	c.credit += c.capacity
	for len(c.queue) > 0 && c.credit >= len(c.queue[0].calls) {
		b := c.queue[0]
		c.credit -= len(b.calls)
		b.due = c.now + c.base
		c.queue, c.passed = c.queue[1:], append(c.passed, b)
	}
	queued := 0
	for _, b := range c.queue {
		queued += len(b.calls)
	}
	c.credit = min(c.credit, queued)
	c.longestQueue = max(c.longestQueue, queued)
	for len(c.passed) > 0 && c.passed[0].due <= c.now {
		b := c.passed[0]
		c.passed = c.passed[1:]
		b.door.Applied(b.flight, c.now)
		for _, ticket := range b.calls {
			b.door.Release(ticket, c.now)
			c.answered++
		}
	}
}

// queueTime is how long the longest queue at the bottleneck took to pass.
func (c *cluster) queueTime() time.Duration { return time.Duration(c.longestQueue/c.capacity) * ms }

func TestALastingOverloadKeepsBothQueuesShort(t *testing.T) {
	c := newCluster()
	c.run(time.Second, 10)
	c.run(time.Minute, 50)
	c.run(5*time.Second, 50)
	if c.answered < 5000*c.capacity*95/100 || c.queueTime() > 4*targetDelay {
		t.Errorf("%d were answered, and they queued for up to %v", c.answered, c.queueTime())
	}
	c.run(time.Second, 10)
	c.run(time.Second, 10)
	if held := c.doors[0].Held(Ordinary); c.refused > 0 || held > 100*callBytes || c.doors[0].Overloaded(c.now) {
		t.Errorf("in the second second afterwards %d were refused, and %d bytes are held", c.refused, held)
	}
}

func TestAQueueThatDeadlinesKeepShortIsAnOverload(t *testing.T) {
	c := newCluster()
	c.timeout = 500 * ms
	c.run(3*time.Second, 50)
	if c.refused == 0 {
		t.Error("half of the calls time out, and none is refused")
	}
}

func TestAPauseDoesNotEndAnOverload(t *testing.T) {
	c := newCluster()
	c.run(3*time.Second, 50)
	c.capacity = 0
	c.run(time.Second, 50)
	if !c.doors[0].Overloaded(c.now) {
		t.Error("the door takes everything again")
	}
}

func TestAStallRefusesNothing(t *testing.T) {
	for _, stall := range []time.Duration{20 * ms, 400 * ms, 3 * time.Second} {
		c := newCluster()
		c.run(time.Second, 20)
		c.capacity = 0
		c.run(stall, 20)
		during := c.refused
		c.capacity = 100
		c.run(20*time.Second, 20)
		if during+c.refused > 0 || c.queueTime() > 4*targetDelay {
			t.Errorf("after %v: %d refused, and the backlog queued for %v", stall, during+c.refused, c.queueTime())
		}
	}
}

func TestABurstThatDrainsRefusesNothing(t *testing.T) {
	c := newCluster()
	c.run(time.Second, 20)
	c.run(600*ms, 100)
	during := c.refused
	c.run(15*time.Second, 20)
	if during+c.refused > 0 {
		t.Errorf("%d were refused", during+c.refused)
	}
}

func TestALongerWayIsNotTakenForAQueue(t *testing.T) {
	c := newCluster()
	c.run(time.Second, 20)
	c.base = 60 * ms
	c.run(15*time.Second, 20)
	c.run(time.Second, 20)
	if held := c.doors[0].Held(Ordinary); c.refused > 0 || held > 2*60*20*callBytes {
		t.Errorf("%d were refused, and %d bytes are held", c.refused, held)
	}
}

func TestSlowDisksOpenTheWindow(t *testing.T) {
	c := newCluster()
	c.run(time.Second, 15)
	c.base = 200 * ms
	c.sync = 100 * ms
	c.run(time.Second, 15)
	if waiting := len(c.doors[0].waiting); waiting > 0 {
		t.Errorf("%d calls still wait at the door", waiting)
	}
}

func TestANarrowerBottleneckClosesTheWindow(t *testing.T) {
	c := newCluster()
	c.run(3*time.Second, 50)
	c.capacity = 10
	c.run(3*time.Second, 50)
	c.run(time.Second, 50)
	// Each frontend's least window is in the base that it measures, and as much again in what it gains.
	if least := time.Duration(len(c.doors)*batchBytes/2/callBytes/c.capacity) * ms; c.queueTime() > 3*(targetDelay+least) {
		t.Errorf("writes queue for %v", c.queueTime())
	}
}

func TestANewLeaderGetsASmallWindow(t *testing.T) {
	c := newCluster()
	c.run(3*time.Second, 50)
	d := c.doors[0]
	before := d.window.size
	d.NewLeader()
	if before <= 2*batchBytes || d.window.size > 2*batchBytes {
		t.Errorf("the window was %d and is %d", before, d.window.size)
	}
}

func TestOverloadFallsOnThoseWhoCauseIt(t *testing.T) {
	c := newCluster()
	c.run(3*time.Second, 50)
	d, flooder := c.doors[0], share.Address(nil)
	for client := range uint64(10_000) {
		c.offer(d, share.Holder{Tenant: flooder, Client: client % 100})
	}
	if c.offer(d, share.Holder{Tenant: flooder, Client: 1}) {
		t.Error("a client over its share was admitted")
	}
	if !c.offer(d, share.Holder{Tenant: flooder, Client: 100}) {
		t.Error("a modest client of the same party was refused")
	}
	for range 1000 {
		if !c.offer(d, share.Holder{Tenant: share.User(1)}) {
			t.Fatal("another party was refused within its share")
		}
	}
	if !d.takes(Renewal, share.Holder{Tenant: flooder, Client: 1}, callBytes, c.now) || d.Room(Renewal) <= 0 {
		t.Error("a renewal was held up")
	}
}

func TestAReplicaThatIsBehindLearnsNoBase(t *testing.T) {
	for _, behind := range []bool{false, true} {
		c := New(Bytes{1 << 30, 1 << 30}, batchBytes)
		now := time.Second
		fly := func(takes time.Duration) {
			flight := c.Sent(Bytes{Ordinary: callBytes}, now)
			now += takes
			c.Applied(flight, now)
		}
		fly(3 * ms)
		c.SetBehind(behind)
		for range 50 {
			fly(300 * ms)
		}
		if rose := c.window.base > 3*ms; rose == behind {
			t.Errorf("behind %v: the base is %v", behind, c.window.base)
		}
	}
}

// On a starved host every write is late with no queue, and marking them all would hold clients below capacity.
func TestDelayIsCongestionOnlyBeyondTheUsualUnlessProcessorsAreSaturated(t *testing.T) {
	c := New(Bytes{1 << 20, 1 << 20}, 256<<10)
	now := time.Duration(0)
	roundTrip := func(takes time.Duration) {
		flight := c.Sent(Bytes{Ordinary: 1000}, now)
		now += takes
		c.Applied(flight, now)
	}
	roundTrip(3 * ms)
	if c.Congested(40*ms) || !c.Congested(60*ms) {
		t.Error("on quiet machines, the limit is not about 56 ms")
	}
	for range 50 {
		roundTrip(60 * ms)
	}
	if c.Congested(100*ms) || !c.Congested(200*ms) {
		t.Error("where writes take 60 ms, the limit is not about 170")
	}
	c.SetSaturated(true)
	if c.Congested(20*ms) || !c.Congested(40*ms) {
		t.Error("with saturated processors, the limit is not about 28 ms")
	}
	for range 10 {
		now += 50 * ms
		c.SetSyncTime(300*ms, now)
	}
	if c.Congested(600 * ms) {
		t.Error("waiting for slow disks was taken for congestion")
	}
}

func TestASwampedDoorTakesRenewalsAndLittleElse(t *testing.T) {
	c := New(Bytes{1 << 30, 1 << 30}, batchBytes)
	admitted := func(class Class, now time.Duration) (n int) {
		for client := range uint64(100) {
			if c.takes(class, share.Holder{Client: client}, callBytes, now) {
				n++
			}
		}
		return n
	}
	swamp(c)
	if calls, renewals := admitted(Ordinary, 0), admitted(Renewal, 0); calls == 0 || calls > 5 || renewals != 100 {
		t.Errorf("it took %d calls and %d renewals, of a hundred each", calls, renewals)
	}
	if c.StayAway(Ordinary, 0) != swampedLasts || c.StayAway(Renewal, 0) != api.RetryAfter {
		t.Error("the wrong clients are to stay away")
	}
	if calls := admitted(Ordinary, swampedLasts); calls != 100 {
		t.Errorf("afterwards it took %d", calls)
	}
}

// swamp has a crowd swamp a frontend at time zero, and then be answered.
func swamp(c *Controller) {
	for client := range uint64(crowd) {
		ticket, _ := c.Admit(Ordinary, share.Holder{Client: client}, callBytes, 0)
		defer c.Release(ticket, 0)
	}
	c.Swamp(0)
}

func TestAFewHeavyClientsDoNotSwampADoor(t *testing.T) {
	c := New(Bytes{1 << 30, 1 << 30}, batchBytes)
	for i := range uint64(600) {
		c.takes(Ordinary, share.Holder{Client: i % 3}, 16*callBytes, 0)
	}
	if c.Swamp(0); !c.takes(Ordinary, share.Holder{Client: 3}, callBytes, 0) {
		t.Error("a client that held nothing was refused")
	}
}

func TestSwampingEndsWithTheLoadThoughRenewalsStayLate(t *testing.T) {
	c := New(Bytes{1 << 30, 1 << 30}, batchBytes)
	swamp(c)
	const loadEnds = 10 * time.Second
	for now := time.Second; now < 2*loadEnds; now += time.Second {
		for now <= loadEnds && c.takes(Ordinary, share.Holder{}, callBytes, now) {
		}
		if c.Swamp(now); c.CPUOverloaded(now) != (now < loadEnds+swampedLasts) {
			t.Errorf("at %v, swamped is %v", now, c.CPUOverloaded(now))
		}
	}
}

func TestACrowdThatIsBeingAnsweredShutsOutNoLightClient(t *testing.T) {
	c := New(Bytes{1 << 30, 1 << 30}, batchBytes)
	for i := range uint64(1000) {
		h := share.Holder{Client: i % 50}
		if ticket, _ := c.Admit(Ordinary, h, callBytes, 0); i >= 200 {
			c.Release(ticket, 0)
		}
	}
	var err error
	if c.Swamp(interval); !c.takes(Ordinary, share.Holder{Client: 50}, callBytes, interval) {
		err = errors.New("one late renewal had a client that held nothing refused")
	}
	if err != nil {
		t.Error(err)
	}
}

func TestLightClientsGetOnlyATrickleFromASwampedDoor(t *testing.T) {
	c := New(Bytes{1 << 30, 1 << 30}, batchBytes)
	swamp(c)
	for range 10_000 {
		c.takes(Ordinary, share.Holder{}, callBytes, 0)
	}
	for _, now := range []time.Duration{0, interval} {
		if c.takes(Ordinary, share.Holder{}, callBytes, now) {
			t.Error("the heavy client was let in")
		}
		held := c.Held(Ordinary)
		for client := range uint64(100) {
			c.takes(Ordinary, share.Holder{Client: 1 + client}, callBytes, now)
		}
		if taken := c.Held(Ordinary) - held; taken != batchBytes/swampedPart {
			t.Errorf("at %v, light clients got %d bytes", now, taken)
		}
	}
}

// A crowd that stays away as it is told sends little, but says how much it holds back.
func TestAProbeIsServedBesideACrowdThatStaysAway(t *testing.T) {
	c := New(Bytes{1 << 30, 1 << 30}, batchBytes)
	swamp(c)
	for client := range uint64(500) {
		c.HeldBack(share.Holder{Client: client}, 10, 2*callBytes, 0)
		c.takes(Ordinary, share.Holder{Client: client}, 2*callBytes, 0)
	}
	if !c.takes(Ordinary, share.Holder{Client: 500}, callBytes, time.Second) {
		t.Error("a client's one small call was refused")
	}
	if c.takes(Ordinary, share.Holder{Client: 499}, callBytes, time.Second) {
		t.Error("one of the crowd was let in")
	}
}
