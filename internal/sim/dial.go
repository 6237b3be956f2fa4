package sim

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/sim/nic"
	"github.com/quarrystone/steadyhand/internal/store"
)

const (
	// clientTimeout is TCP's least on a connection that nobody has tuned.
	clientTimeout = 200 * time.Millisecond
	// frameBytes is what the native protocol adds to a body, and noticeBytes the size of a notice.
	frameBytes  = 40
	noticeBytes = 300
	noticeEvery = time.Second
	// backlogBytes is how much a server lets wait for its loop, renewals aside.
	backlogBytes = 32 << 20
	// backlogRest is how long a client is asked to stay away when that is full.
	backlogRest = 100 * time.Millisecond
)

// A Connection joins a client to a machine on Hardware, and stands for Scale real ones. Its traffic
// takes the machine's processor and card like any other. It outlasts the machine's processes.
type Connection struct {
	machine  *Machine
	up, down *nic.Conn
	notice   func(*service.Status)
	closed   bool
}

// A task is a call that waits for the loop.
type task struct {
	call  *service.Call
	bytes int
}

// Dial connects a client, whose own machine has no limits. Unless notice is nil, it gets the replica's
// status at once, every second, and whenever the status changes in a way that clients act on.
func (m *Machine) Dial(notice func(*service.Status)) *Connection {
	r, card := m.c.rack, new(nic.Card)
	options := nic.Options{MinTimeout: clientTimeout, Weight: r.Scale}
	conn := &Connection{
		machine: m, notice: notice,
		up: r.network.Connect(card, m.Card, options), down: r.network.Connect(m.Card, card, options),
	}
	if notice != nil {
		m.threads.clients = append(m.threads.clients, conn)
		conn.up.Send(frameBytes, func() { conn.sendNotice(m.Status()) })
	}
	return conn
}

// Close ends the notices. Calls that were made are still answered.
func (conn *Connection) Close() { conn.closed = true }

// work is what a frame costs the machine to read or write.
func (conn *Connection) work(bytes int) time.Duration {
	return conn.machine.c.rack.scaled(1, clientPacketWork+copyWork(bytes))
}

// Call sends a call, whose Done is called when the answer has come back. A machine that is down
// refuses it, and one whose process ends never answers.
func (conn *Connection) Call(call service.Call) {
	m, done := conn.machine, call.Done
	bytes := frameBytes + len(call.Command.Body)
	reply := func(a service.Answer) output {
		size := frameBytes + len(a.Body)
		write := func() { conn.down.Send(size, func() { done(a) }) }
		return output{m.threads.clientsOut, conn.work(size), write}
	}
	refuse := func(a service.Answer) {
		o := reply(a)
		o.thread.Do(o.work, o.do)
	}
	read := func() {
		p := m.process
		switch {
		case p == nil:
			refuse(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
		case p.taskBytes*m.c.rack.Scale > backlogBytes && !service.IsRenewal(call.Command):
			err := rpctypes.ErrGRPCRequestTooManyRequests
			refuse(service.Answer{Err: err, Outcome: service.Refused, RetryAfter: backlogRest})
		default:
			call.Done = func(a service.Answer) { p.outputs = append(p.outputs, reply(a)) }
			p.tasks = append(p.tasks, task{&call, bytes})
			p.taskBytes += bytes
			p.wake(m.c.now)
		}
	}
	conn.up.Send(bytes, func() { m.threads.clientsIn.Do(conn.work(bytes), read) })
}

// runTasks submits calls, oldest first, for one slice of the loop's time.
func (p *process) runTasks() {
	began, now := p.busyUntil, p.loopClock()
	for len(p.tasks) > 0 && p.busyUntil-began < clientSlice {
		t := p.tasks[0]
		p.tasks[0] = task{}
		p.tasks = p.tasks[1:]
		p.taskBytes -= t.bytes
		kind, err := store.Check(t.call.Command.Op, t.call.Command.Body)
		if err != nil {
			panic(err)
		}
		p.spend(p.c.rack.scaled(1, submitWork))
		p.replica.Submit(t.call, kind, now)
	}
}

// notify sends the status to every connection if it gives clients a reason to move, and otherwise to
// those whose turn has come since the last call, so that each gets it once in noticeEvery.
func (p *process) notify() {
	t, now := p.threads, p.c.now
	equallySlow := func(a, b service.Member) bool { return (a.Slow == "") == (b.Slow == "") }
	changed := p.announced == nil || p.announced.Serving != p.status.Serving ||
		!slices.EqualFunc(p.announced.Members, p.status.Members, equallySlow)
	if changed {
		p.announced = p.status
	}
	open := t.clients[:0]
	for i, conn := range t.clients {
		if conn.closed {
			continue
		}
		open = append(open, conn)
		offset := noticeEvery * time.Duration(i) / time.Duration(len(t.clients))
		if changed || (now+offset)/noticeEvery != (p.noticeAt+offset)/noticeEvery {
			conn.sendNotice(p.status)
		}
	}
	t.clients, p.noticeAt = open, now
}

func (conn *Connection) sendNotice(s *service.Status) {
	deliver := func() {
		if !conn.closed {
			conn.notice(s)
		}
	}
	conn.machine.threads.clientsOut.Do(conn.work(noticeBytes), func() { conn.down.Send(noticeBytes, deliver) })
}

// MoveLeader has this machine, if it leads, make one attempt to hand over to another.
func (m *Machine) MoveLeader(to *Machine) {
	if p := m.process; p != nil {
		p.post(input{do: func(now time.Duration) { _ = p.replica.MoveLeader(to.id, now) }})
	}
}
