package routing

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	ms       = time.Millisecond
	replicas = 5
	oneWay   = 100 * time.Microsecond
	// dialPackets is what opening and closing a connection costs, beside its first notice.
	dialPackets = 10
)

// A fleet is a model of many clients and five replicas, in simulated time. It has no consensus: a call takes
// about 3.5 ms once its replica and the leader are both running. That is enough to show what each rule is for.
type fleet struct {
	rng     *rand.Rand
	now     time.Duration
	events  eventHeap
	clients []*fleetClient
	servers [replicas]server
	// stall returns when the cluster as a whole next makes progress.
	stall func(time.Duration) time.Duration
	// distance is added to each way between a client and a replica, and twice to each call's work.
	distance time.Duration
	// The clients share a processor, which spends packetCost on each packet in turn.
	packetCost, busyUntil time.Duration

	calls    []*fleetCall
	copies   [100][replicas]int // sent in each second
	dials    [100]int           // likewise
	switches int                // copies sent to another replica than the one before
	lastTo   int
	pings    int
	verdicts []uint64
}

type server struct {
	runs  func(time.Duration) time.Duration // returns when it is next running
	extra time.Duration                     // added to every call
	loss  float64                           // of packets; a loss holds its connection up for 200 ms
}

type fleetClient struct {
	fleet     *fleet
	router    *Router[int]
	conns     [replicas]*fleetConn
	calls     []*fleetCall // unanswered
	plannedAt time.Duration
}

type fleetConn struct {
	endpoint        *Endpoint[int]
	upAt, downAt    time.Duration // when the last packet arrives, in each direction
	verdictsNoticed []uint64
}

type fleetCall struct {
	route          Call[int]
	began, latency time.Duration
	lookAt         time.Duration
}

type event struct {
	at time.Duration
	do func()
}

type eventHeap []event

func (h eventHeap) Len() int           { return len(h) }
func (h eventHeap) Less(i, j int) bool { return h[i].at < h[j].at }
func (h eventHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)        { *h = append(*h, e.(event)) }

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func always(t time.Duration) time.Duration { return t }

// stopped returns a schedule that does not run from one time until another.
func stopped(from, until time.Duration) func(time.Duration) time.Duration {
	return func(t time.Duration) time.Duration {
		if t >= from && t < until {
			return until
		}
		return t
	}
}

// periodic returns a schedule that does not run for the first part of every period.
func periodic(pause, period time.Duration) func(time.Duration) time.Duration {
	return func(t time.Duration) time.Duration { return max(t, t-t%period+pause) }
}

// noisy returns a schedule that is stopped for a tenth of the time, in pauses of 4 ms on average.
func (f *fleet) noisy() func(time.Duration) time.Duration {
	var edges []time.Duration
	for t := f.now; t < f.now+time.Minute; {
		t += f.exponential(36 * ms)
		edges = append(edges, t)
		t += f.exponential(4 * ms)
		edges = append(edges, t)
	}
	return func(t time.Duration) time.Duration {
		if i, _ := slices.BinarySearch(edges, t); i%2 == 1 {
			return edges[i]
		}
		return t
	}
}

func (f *fleet) exponential(mean time.Duration) time.Duration { return scale(mean, f.rng.ExpFloat64()) }

// newFleet returns a fleet that has been running for three seconds.
func newFleet(clients int, callsASecond float64) *fleet {
	return newFleetWith(Config{Connections: 2, DialTimeout: 2 * time.Second}, clients, callsASecond)
}

func newFleetWith(config Config, clients int, callsASecond float64) *fleet {
	f := &fleet{rng: rand.New(rand.NewPCG(1, 2)), stall: always}
	for i := range f.servers {
		f.servers[i].runs = always
	}
	for range clients {
		c := &fleetClient{fleet: f, router: New[int](config, f.rng), plannedAt: Never}
		for i := range replicas {
			c.router.Identify(c.router.Add(i), uint64(i+1))
		}
		f.clients = append(f.clients, c)
		c.plan()
		c.offer(scale(time.Second, 1/callsASecond))
	}
	f.run(3 * time.Second)
	return f
}

func (f *fleet) at(t time.Duration, do func()) { heap.Push(&f.events, event{max(t, f.now), do}) }

func (f *fleet) run(d time.Duration) {
	end := f.now + d
	for f.events[0].at < end {
		e := heap.Pop(&f.events).(event)
		f.now = e.at
		e.do()
	}
	f.now = end
}

func (c *fleetClient) offer(gap time.Duration) {
	f := c.fleet
	f.at(f.now+f.exponential(gap), func() {
		call := &fleetCall{began: f.now, latency: Never}
		f.calls = append(f.calls, call)
		c.calls = append(c.calls, call)
		c.router.Begin(&call.route, uint64(len(f.calls)), Write, 0)
		c.look(call)
		c.offer(gap)
	})
}

func (c *fleetClient) look(call *fleetCall) {
	f := c.fleet
	to, next := c.router.Route(&call.route, f.now, nil)
	if to != nil {
		c.send(c.conns[to.Value], call)
	}
	call.lookAt = next
	if next != Never {
		f.at(next, func() {
			if call.latency == Never && call.lookAt == next {
				c.look(call)
			}
		})
	}
	c.schedulePlan()
}

func (c *fleetClient) schedulePlan() {
	due := max(c.router.Due(), c.fleet.now)
	if due >= c.plannedAt {
		return
	}
	c.plannedAt = due
	c.fleet.at(due, func() {
		if c.plannedAt == due {
			c.plannedAt = Never
			c.plan()
		}
	})
}

func (c *fleetClient) plan() {
	f := c.fleet
	plan := c.router.Plan(f.now)
	for _, e := range slices.Concat(plan.Close, plan.Expired) {
		c.conns[e.Value] = nil
	}
	for _, e := range plan.Dial {
		f.dials[f.now/time.Second]++
		f.process(dialPackets)
		conn := &fleetConn{endpoint: e}
		c.conns[e.Value] = conn
		c.up(conn, f.now+ms, func() {
			c.notice(conn)
			c.noticeEverySecond(conn, scale(time.Second, f.rng.Float64()))
		})
	}
	for _, e := range plan.Ping {
		f.pings++
		conn := c.conns[e.Value]
		c.up(conn, f.now, func() { c.notice(conn) })
	}
	for _, e := range plan.Probe {
		conn := c.conns[e.Value]
		c.up(conn, f.now, func() { c.down(conn, func() { c.router.Echoed(e, f.now) }) })
	}
	if plan.RouteCalls {
		for _, call := range c.calls {
			c.look(call)
		}
	}
	c.schedulePlan()
}

// process returns how long the clients' processor needs to get through so many more packets.
func (f *fleet) process(packets int) time.Duration {
	f.busyUntil = max(f.busyUntil, f.now) + time.Duration(packets)*f.packetCost
	return f.busyUntil - f.now
}

// cross returns when a packet that is sent at t arrives, behind the one that arrives at last.
func (c *fleetClient) cross(conn *fleetConn, t time.Duration, last *time.Duration) time.Duration {
	t += oneWay + c.fleet.distance + c.fleet.process(1)
	if c.fleet.rng.Float64() < c.fleet.servers[conn.endpoint.Value].loss {
		t += 200 * ms
	}
	*last = max(*last, t)
	return *last
}

// onServer runs do on conn's replica, as soon after t as that is running.
func (c *fleetClient) onServer(conn *fleetConn, t time.Duration, do func()) {
	f := c.fleet
	f.at(t, func() {
		if next := f.servers[conn.endpoint.Value].runs(f.now); next > f.now {
			c.onServer(conn, next, do)
		} else if c.conns[conn.endpoint.Value] == conn {
			do()
		}
	})
}

func (c *fleetClient) up(conn *fleetConn, t time.Duration, do func()) {
	c.onServer(conn, c.cross(conn, t, &conn.upAt), do)
}

func (c *fleetClient) down(conn *fleetConn, do func()) {
	c.fleet.at(c.cross(conn, c.fleet.now, &conn.downAt), func() {
		if c.conns[conn.endpoint.Value] == conn {
			do()
			c.schedulePlan()
		}
	})
}

func (c *fleetClient) notice(conn *fleetConn) {
	f := c.fleet
	conn.verdictsNoticed = f.verdicts
	n := Notice{
		Member: uint64(conn.endpoint.Value + 1), Applied: uint64(f.now), Serving: true, HasLeader: true, Slow: f.verdicts,
	}
	c.down(conn, func() {
		c.router.Noticed(conn.endpoint, n, f.now)
		c.plan()
	})
}

func (c *fleetClient) noticeEverySecond(conn *fleetConn, first time.Duration) {
	c.onServer(conn, c.fleet.now+first, func() {
		c.notice(conn)
		c.noticeEverySecond(conn, time.Second)
	})
}

func (c *fleetClient) send(conn *fleetConn, call *fleetCall) {
	f, to, hedge := c.fleet, conn.endpoint.Value, call.route.Copies() > 1
	f.copies[f.now/time.Second][to]++
	if to != f.lastTo {
		f.switches++
		f.lastTo = to
	}
	answer := func() {
		if !slices.Equal(conn.verdictsNoticed, f.verdicts) {
			c.notice(conn)
		}
		c.down(conn, func() { c.answered(conn, call) })
	}
	c.up(conn, f.now, func() {
		if hedge {
			c.notice(conn)
		}
		done := f.stall(f.now+ms) + 1800*time.Microsecond + f.exponential(ms/2) + f.servers[to].extra + 2*f.distance
		c.onServer(conn, done, answer)
	})
}

func (c *fleetClient) answered(conn *fleetConn, call *fleetCall) {
	now := c.fleet.now
	if call.latency != Never {
		c.router.Answered(conn.endpoint, call.route.id, nil, Final, now)
		return
	}
	c.router.Answered(conn.endpoint, call.route.id, &call.route, Final, now)
	call.latency = now - call.began
	c.calls = slices.DeleteFunc(c.calls, func(other *fleetCall) bool { return other == call })
}

// p99 is of the calls that began in a span of time. It runs the fleet until they have had time to end.
func (f *fleet) p99(from, until time.Duration) time.Duration {
	f.run(max(until+100*ms-f.now, 0))
	var latencies []time.Duration
	for _, call := range f.between(from, until) {
		latencies = append(latencies, call.latency)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func (f *fleet) between(from, until time.Duration) []*fleetCall {
	index := func(t time.Duration) int {
		i, _ := slices.BinarySearchFunc(f.calls, t, func(c *fleetCall, t time.Duration) int { return int(c.began - t) })
		return i
	}
	return f.calls[index(from):index(until)]
}

// worstP99 is the highest of any 100 ms in a span of time.
func (f *fleet) worstP99(from, until time.Duration) (worst time.Duration) {
	for t := from; t < until; t += 100 * ms {
		worst = max(worst, f.p99(t, t+100*ms))
	}
	return worst
}

// load returns, for a span of whole seconds, the copies for each call, each replica's share of them, and the dials.
func (f *fleet) load(from, until time.Duration) (copiesPerCall float64, shares [replicas]float64, dials int) {
	f.run(max(until-f.now, 0))
	total := 0.0
	for second := from / time.Second; second < until/time.Second; second++ {
		dials += f.dials[second]
		for i, n := range f.copies[second] {
			shares[i] += float64(n)
			total += float64(n)
		}
	}
	for i := range shares {
		shares[i] /= total
	}
	return total / float64(len(f.between(from, until))), shares, dials
}
