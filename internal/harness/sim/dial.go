package sim

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/sim/nic"
	"github.com/quarrystone/steadyhand/internal/server/hedge"
	"github.com/quarrystone/steadyhand/routing"
)

const (
	// clientTimeout is TCP's least on a connection that nobody has tuned.
	clientTimeout = 200 * time.Millisecond
	// frameBytes is what the native protocol adds to a body, and noticeBytes the size of a notice.
	frameBytes  = 40
	noticeBytes = 60
	noticeEvery = time.Second
	// electionTime is how long a server hides the lack of a leader from its clients.
	electionTime = 200 * time.Millisecond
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
	notice   func(routing.Notice)
	closed   bool

	turn           time.Duration // its offset for periodic notices
	held           []func()      // writes that wait for the link
	verdictChanges int           // the machine's, as of its last notice
}

// A task is a call that waits for the loop.
type task struct {
	call  *service.Call
	bytes int
	at    time.Duration // when it was read
}

// Dial connects a client, whose own machine has no limits. It gets a notice after the handshake,
// and from then on as a native client does.
func (m *Machine) Dial(notice func(routing.Notice)) *Connection {
	r, card := m.c.rack, new(nic.Card)
	options := nic.Options{MinTimeout: clientTimeout, Weight: r.Scale}
	conn := &Connection{
		machine: m, notice: notice, turn: m.c.upTo(noticeEvery),
		up: r.network.Connect(card, m.Card, options), down: r.network.Connect(m.Card, card, options),
	}
	accept := func() {
		m.threads.clients = append(m.threads.clients, conn)
		conn.sendNotice()
	}
	greet := func() { conn.up.Send(frameBytes, func() { m.threads.clientsIn.Do(r.scaled(1, acceptWork), accept) }) }
	conn.up.Send(1, func() { conn.down.Send(1, greet) })
	return conn
}

// Close ends the notices and the answers. Calls that were made still run.
func (conn *Connection) Close() { conn.closed = true }

// work is what a frame costs the machine to read or write.
func (conn *Connection) work(bytes int) time.Duration {
	return conn.machine.c.rack.scaled(1, clientPacketWork+copyWork(bytes))
}

// Ping asks for a notice.
func (conn *Connection) Ping() {
	conn.up.Send(frameBytes, func() { conn.machine.threads.clientsIn.Do(conn.work(frameBytes), conn.sendNotice) })
}

// Probe asks for an answer as soon as all that was sent before has been read.
func (conn *Connection) Probe(echoed func()) {
	t, work := conn.machine.threads, conn.work(frameBytes)
	write := func() { conn.writeAnswer(linkowner.Answers, service.Answer{}, func(service.Answer) { echoed() }) }
	conn.up.Send(frameBytes, func() { t.clientsIn.Do(work, func() { t.clientsOut.Do(work, write) }) })
}

// A Hedge says that a call is a second copy. Its replica either acknowledges it with a notice or declines it, in
// which case Declined is called instead of the call's Done.
type Hedge struct {
	routing.Guess
	Declined func()
}

// Call sends a call, whose Done is called when the answer has come back. A machine that is down
// refuses it, and one whose process ends never answers. For a first copy, h is nil.
func (conn *Connection) Call(call service.Call, h *Hedge) {
	m, done := conn.machine, call.Done
	bytes := frameBytes + len(call.Command.Body)
	urgency := linkowner.Answers
	if service.IsRenewal(call.Command) {
		urgency = linkowner.Renewals
	}
	var arrivedAt time.Duration
	reply := func(a service.Answer) output {
		return output{m.threads.clientsOut, conn.work(frameBytes + len(a.Body)), func() { conn.writeAnswer(urgency, a, done) }}
	}
	refuse := func(a service.Answer) {
		o := reply(a)
		o.thread.Do(o.work, o.do)
	}
	read := func() {
		call.Tracing.Socket = m.c.now - arrivedAt
		p, class, began := m.process, hedge.ClassOf(call.Command.Op), m.c.now
		if h != nil && p != nil && !p.hedges.Admits(class, h.Member, h.Waited, began) {
			declined := func(service.Answer) { h.Declined() }
			m.threads.clientsOut.Do(conn.work(frameBytes), func() { conn.writeAnswer(linkowner.Answers, service.Answer{}, declined) })
			return
		}
		if h != nil {
			conn.sendNotice()
		}
		switch {
		case p == nil:
			refuse(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
		case p.taskBytes*m.c.rack.Scale > backlogBytes && !service.IsRenewal(call.Command):
			err := rpctypes.ErrGRPCRequestTooManyRequests
			refuse(service.Answer{Err: err, Outcome: service.Refused, RetryAfter: backlogRest})
		default:
			p.hedges.Began(class, began)
			call.Done = func(a service.Answer) {
				p.hedges.Ended(class, began, m.c.now)
				p.outputs = append(p.outputs, reply(a))
			}
			p.tasks = append(p.tasks, task{&call, bytes, began})
			p.taskBytes += bytes
			p.wake(m.c.now)
		}
	}
	conn.up.Send(bytes, func() {
		arrivedAt = m.c.now
		m.threads.clientsIn.Do(conn.work(bytes), read)
	})
}

// unread is how long clients' input has waited in the sockets, and then for the loop. Without Hardware it never does.
func (p *process) unread() time.Duration {
	if p.threads == nil {
		return 0
	}
	wait := p.threads.clientsIn.Wait()
	if len(p.tasks) > 0 {
		wait += p.c.now - p.tasks[0].at
	}
	return wait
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
		t.call.Queued = p.c.now - t.at
		p.replica.Submit(t.call, kind, now)
	}
}

// notify brings the notice up to date, as package native does. It goes to every connection if the
// replica's ability to serve has changed, and otherwise to those whose turn has come since the last
// call, so that each gets one in noticeEvery.
func (p *process) notify() {
	t, s, now := p.threads, p.status, p.c.now
	if s.Leader != 0 {
		p.ledAt = now
	}
	before := t.notice
	t.notice = routing.Notice{
		Member: p.id, Term: s.Term, Applied: s.Applied, Serving: s.Serving, HasLeader: now-p.ledAt < electionTime, Zone: s.Zone,
	}
	for _, member := range s.Members {
		if member.Slow != "" && !member.Harmless {
			t.notice.Slow = append(t.notice.Slow, member.ID)
		}
	}
	if !slices.Equal(before.Slow, t.notice.Slow) {
		t.verdictChanges++
	}
	toAll := before.Serving != t.notice.Serving || before.HasLeader != t.notice.HasLeader
	t.clients = slices.DeleteFunc(t.clients, func(conn *Connection) bool { return conn.closed })
	for _, conn := range t.clients {
		if toAll || (now+conn.turn)/noticeEvery != (p.noticeAt+conn.turn)/noticeEvery {
			conn.sendNotice()
		}
	}
	p.noticeAt = now
}

func (conn *Connection) sendNotice() {
	conn.machine.threads.clientsOut.Do(conn.work(noticeBytes), func() {
		conn.machine.threads.link.toClient(conn, linkowner.Answers, conn.writeNotice)
	})
}

func (conn *Connection) writeNotice() {
	t := conn.machine.threads
	notice := t.notice
	conn.verdictChanges = t.verdictChanges
	conn.write(linkowner.Answers, noticeBytes, func() {
		if !conn.closed {
			conn.notice(notice)
		}
	})
}

// writeAnswer sends an answer, behind a notice if the verdicts have changed since the last.
func (conn *Connection) writeAnswer(class linkowner.Class, a service.Answer, done func(service.Answer)) {
	conn.machine.threads.link.toClient(conn, class, func() {
		if conn.verdictChanges != conn.machine.threads.verdictChanges {
			conn.writeNotice()
		}
		conn.write(class, frameBytes+len(a.Body), func() {
			if !conn.closed {
				done(a)
			}
		})
	})
}

func (conn *Connection) write(class linkowner.Class, bytes int, deliver func()) {
	conn.machine.threads.link.wrote(class, conn.machine.c.rack.Scale*linkowner.OnWire(bytes))
	conn.down.Send(bytes, deliver)
}

// MoveLeader has this machine, if it leads, make one attempt to hand over to another.
func (m *Machine) MoveLeader(to *Machine) {
	if p := m.process; p != nil {
		p.post(input{do: func(now time.Duration) { _ = p.replica.MoveLeader(to.id, now) }})
	}
}
