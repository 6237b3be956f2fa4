package sim

import (
	"math/rand/v2"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/harness/sim/cpu"
	"github.com/quarrystone/steadyhand/internal/harness/sim/nic"
	"github.com/quarrystone/steadyhand/internal/server/hedge"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
	"github.com/quarrystone/steadyhand/routing"
)

// What work costs on a healthy core. These are fitted to real replicas, and
// TestTheModelMatchesRealReplicas in package scenario holds them to that.
const (
	// On the loop.
	stepWork      = 8 * time.Microsecond
	messageWork   = 3 * time.Microsecond
	submitWork    = 2500 * time.Nanosecond // a call, with its answer or its read
	proposeWork   = 300 * time.Nanosecond  // a command that the leader is forwarded
	applyWork     = 2200 * time.Nanosecond
	applyByteWork = 1 * time.Nanosecond

	// On other threads.
	wakeWork         = 20 * time.Microsecond // each time that one of them wakes
	peerWakeWork     = 12 * time.Microsecond
	peerPacketWork   = 8 * time.Microsecond
	clientPacketWork = 9 * time.Microsecond
	acceptWork       = 60 * time.Microsecond
	copyKilobyteWork = 500 * time.Nanosecond // to or from a socket or a file
	runtimeWork      = 55 * time.Microsecond // Go's scheduler, each time that the loop wakes
	garbageWork      = 2 * time.Microsecond  // the collector, for each command applied
)

// These are as in packages node and peer.
const (
	clientSlice = 500 * time.Microsecond
	socketBytes = 4 << 20
	peerTimeout = 11 * time.Millisecond // TCP's least, as tuned
)

var laneBytes = [wire.Lanes]int{wire.Control: 1 << 20, wire.Log: 32 << 20, wire.Bulk: 16 << 20}

// Hardware gives machines processors and network cards of limited capacity, so that load has a cost
// and can be told from a fault. It is for measuring, with clients that use Dial.
//
// It replaces Machine.CPU, Config.Noise and all of a Link but Cut. The ledger is off, since it
// keeps and applies every entry once more.
type Hardware struct {
	// Scale is how many real commands a simulated one stands for. It multiplies what a command
	// costs processors and cards, so a run at a tenth of the rate with a Scale of ten loads them
	// alike, and takes far less time. Limits in bytes should be divided by it.
	Scale int
	// Jitter is the mean of an exponential extra on Config.Latency.
	Jitter time.Duration
	// Card is what each machine starts with.
	Card nic.Card
	// OldKernel has peers' connections wait as long as clients' before they send again, as before Linux 6.15.
	OldKernel bool
	// StatedLink is the rate that the operator has given for each link, in bytes a second, or zero.
	StatedLink int64
}

// A rack is the part of Hardware that machines share.
type rack struct {
	Hardware
	network nic.Network
	// entries has what it costs to apply each entry, by index. A later term's replaces an earlier one's.
	entries []entryCost
}

type entryCost struct {
	term            uint64
	commands, bytes int
}

// threads are those of a server. They and its connections outlast a process, for simplicity.
type threads struct {
	loop                  *cpu.Thread
	clientsIn, clientsOut *cpu.Thread
	background            *cpu.Thread // the runtime and the disk's writers, for which nothing waits

	peers [][wire.Lanes]peerLane // by the recipient's index
	link  *ownedLink

	clients        []*Connection
	notice         routing.Notice // the latest
	verdictChanges int
}

// A peerLane is one connection to a peer, with the goroutines at its two ends.
type peerLane struct {
	conn           *nic.Conn
	writer, reader *cpu.Thread
	watched        *linkowner.Connection
}

// metering is what a process needs on Hardware.
type metering struct {
	tasks     []task // clients' calls that wait for the loop
	taskBytes int
	hedges    hedge.Gate
	outputs   []output // of the turn in progress
	charged   uint64   // the last entry whose applying has been paid for
	noticeAt  time.Duration
	ledAt     time.Duration // when a leader was last known
}

// An output is something that the loop hands to another thread.
type output struct {
	thread *cpu.Thread
	work   time.Duration
	do     func()
}

func (c *Cluster) installHardware() {
	c.rack = &rack{Hardware: *c.cfg.Hardware}
	c.rack.Scale = max(c.rack.Scale, 1)
	c.rack.network = nic.Network{
		Clock: c, Rand: rand.New(rand.NewPCG(c.cfg.Seed, 2)), Latency: c.cfg.Latency, Jitter: c.rack.Jitter,
	}
	c.ledger.closed = true
	for _, m := range c.Machines {
		card := c.rack.Card
		m.Card = &card
		m.Cores = cpu.New(c, c.upTo(cpu.Period))
		thread := m.Cores.NewThread
		m.threads = &threads{
			loop: thread(0), background: thread(0),
			clientsIn: thread(wakeWork), clientsOut: thread(wakeWork),
			link: &ownedLink{c: c, owner: linkowner.New(c.rack.StatedLink), bulk: map[*linkowner.Connection]*line{}},
		}
	}
	for _, from := range c.Machines {
		from.threads.peers = make([][wire.Lanes]peerLane, len(c.Machines))
		for _, to := range c.Machines {
			for lane, limit := range laneBytes {
				options := nic.Options{MinTimeout: peerTimeout, BufferBytes: limit + socketBytes, ReceiveBytes: socketBytes}
				if c.rack.OldKernel {
					options.MinTimeout = clientTimeout
				}
				from.threads.peers[to.index][lane] = peerLane{
					conn:    c.rack.network.Connect(from.Card, to.Card, options),
					writer:  from.Cores.NewThread(peerWakeWork),
					watched: new(linkowner.Connection),
					reader:  to.Cores.NewThread(peerWakeWork),
				}
			}
		}
	}
}

// Steal has the host take each of the machine's cores away for a share of the time, independently.
func (m *Machine) Steal(seed uint64, mean time.Duration, share float64) {
	t := m.threads
	core := func(n uint64) *cpu.Pauses { return cpu.NewPauses(m.c, seed<<8+n, mean, share) }
	t.loop.Steal, t.clientsIn.Steal, t.clientsOut.Steal = core(0), core(1), core(2)
	writers, readers := core(3), core(4)
	for _, peer := range m.c.Machines {
		for lane := range wire.Lanes {
			t.peers[peer.index][lane].writer.Steal = writers
			peer.threads.peers[m.index][lane].reader.Steal = readers
		}
	}
}

// scaled returns what so many simulated commands, or bytes of them, cost at a price for one.
func (r *rack) scaled(n int, price time.Duration) time.Duration {
	return time.Duration(n*r.Scale) * price
}

func copyWork(bytes int) time.Duration { return time.Duration(bytes) * copyKilobyteWork >> 10 }

// meteredTurn is turn on Hardware. As in a server, the loop takes all its peers' messages, then
// clients' calls for one slice, and then steps. What it sends leaves when the turn is paid for.
func (p *process) meteredTurn() {
	c, loop := p.c, p.threads.loop
	ready := loop.ReadyAt()
	if ready > c.now {
		p.busyUntil = ready
		p.wake(ready)
		return
	}
	if c.now > p.busyUntil {
		p.threads.background.Spend(runtimeWork)
	}
	p.busyUntil = c.now
	now := p.clock()
	for _, in := range p.inbox {
		if in.message == nil {
			in.do(now)
			continue
		}
		p.spend(messageWork + c.rack.scaled(forwarded(in.message).Calls(), proposeWork))
		p.hedges.Heard(in.from, c.now)
		p.replica.Receive(in.from, in.message, now)
	}
	clear(p.inbox)
	p.inbox = p.inbox[:0]
	p.runTasks()

	p.spend(stepWork)
	now = p.loopClock()
	next := p.replica.Step(now)
	p.chargeApplying()
	if p.replica.StatusChanged() || now-p.statusAt >= statusEvery {
		p.status, p.statusAt = p.replica.Status(), now
		p.notify()
	}
	p.flushOutputs()
	if p.endIfOutdated() || p.startAgainIfStranded() {
		return
	}
	if len(p.tasks) > 0 {
		next = now
	}
	p.wake(c.now + time.Duration(float64(next-p.clock())/p.rate) + 1)
}

// spend has the loop do some work.
func (p *process) spend(work time.Duration) { p.busyUntil = p.threads.loop.Spend(work) }

// loopClock is the time as the loop would read it, after the work that it has done in this turn.
func (p *process) loopClock() time.Duration {
	return time.Duration(float64(max(p.c.now, p.busyUntil)-p.startedAt)*p.rate) + p.jumped
}

// chargeApplying has the loop pay for the entries that it has applied since the last call.
func (p *process) chargeApplying() {
	r := p.c.rack
	applied, _ := p.store.Applied()
	if !p.store.Whole() || p.charged == 0 {
		p.charged = applied // a copied or recovered state was paid for in bytes, or not at all
	}
	for ; p.charged < applied; p.charged++ {
		e := r.entries[p.charged+1]
		p.spend(r.scaled(e.commands, applyWork) + r.scaled(e.bytes, applyByteWork))
		p.threads.background.Spend(r.scaled(e.commands, garbageWork))
	}
}

// chargeLogging pays for writing a record, and notes what its entries will cost to apply.
func (p *process) chargeLogging(record wal.Record) {
	r := p.c.rack
	if record.Reset != nil {
		p.charged = 0
	}
	for _, e := range record.Entries {
		p.threads.background.Spend(copyWork(len(e.Data) * r.Scale))
		for uint64(len(r.entries)) <= e.GetIndex() {
			r.entries = append(r.entries, entryCost{})
		}
		known := &r.entries[e.GetIndex()]
		if known.term >= e.GetTerm() {
			continue
		}
		var decoded wire.Entry
		if err := decoded.UnmarshalVTUnsafe(e.Data); err != nil {
			panic(err)
		}
		*known = entryCost{term: e.GetTerm(), bytes: len(e.Data)}
		for _, b := range decoded.Batches {
			known.commands += b.Calls()
		}
	}
}

// chargeChunk pays for exporting or importing part of a checkpoint, and for writing it.
func (p *process) chargeChunk(chunk checkpointer.Chunk) {
	bytes := len(chunk.Data) * p.c.rack.Scale
	p.spend(copyWork(bytes))
	p.threads.background.Spend(copyWork(bytes))
}

func (p *process) flushOutputs() {
	outputs := p.outputs
	if len(outputs) == 0 {
		return
	}
	p.outputs = nil
	p.c.agenda.add(p.busyUntil, func() {
		if !p.alive() {
			return
		}
		for _, o := range outputs {
			o.thread.Do(o.work, o.do)
		}
	})
}

// sendMetered passes a message through this machine's sending thread and card, and the
// recipient's receiving thread.
func (p *process) sendMetered(to *Machine, lane wire.Lane, m *wire.Message) {
	c := p.c
	if c.cfg.Verbose {
		c.trace(p.name, "-> %s %s", to.name, summary(m))
	}
	if c.Link(p.Machine, to).Cut {
		return
	}
	data, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	bytes := len(data) + (c.rack.Scale-1)*payloadBytes(m)
	work := peerPacketWork + copyWork(bytes)
	way := p.threads.peers[to.index][lane]
	read := func() {
		received := new(wire.Message)
		if err := received.UnmarshalVTUnsafe(data); err != nil {
			panic(err)
		}
		if to.process != nil {
			to.process.post(input{from: p.id, message: received})
		}
	}
	write := func() { p.threads.link.toPeer(way, lane, linkowner.ClassOf(lane, m), bytes, work, read) }
	p.outputs = append(p.outputs, output{way.writer, work, write})
}

// payloadBytes is the part of a message that grows with the number of commands.
func payloadBytes(m *wire.Message) (n int) {
	switch {
	case m.Detour != nil:
		return payloadBytes(m.Detour.Message)
	case m.Padding != nil: // It may stand for another message.
		if original := new(wire.Message); original.UnmarshalVTUnsafe(m.Padding.Data) == nil {
			return payloadBytes(original)
		}
	case m.Raft != nil:
		for _, e := range m.Raft.Entries {
			n += len(e.Data)
		}
	case m.Forward != nil, m.Copy != nil, m.Piece != nil:
		return m.SizeVT()
	}
	return n
}
