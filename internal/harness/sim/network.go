package sim

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/harness/sim/nic"
)

// Noise is the share of messages that the network mishandles, even between faults.
type Noise struct {
	Loss, Duplication, Reordering float64
}

// retransmitAfter is what a lost packet costs its connection.
const retransmitAfter = 200 * time.Millisecond

// A Link is one direction between two machines. Its zero value is healthy.
type Link struct {
	// Cut loses every message.
	Cut bool
	// Delay adds to each message's time.
	Delay time.Duration
	// PacketLoss is the share of messages that TCP has to send again, while later ones wait.
	PacketLoss float64
	// FrozenUntil holds the messages sent before it.
	FrozenUntil time.Duration
	// BulkBytesASecond, if not zero, is its bandwidth for catching up.
	BulkBytesASecond int

	followerBytesASecond int // like BulkBytesASecond, but only while the sender does not lead

	distance    time.Duration         // a delay that no healing ends
	conns       [wire.Lanes]*nic.Conn // see UseTCP
	lastArrival [wire.Lanes]time.Duration
	packets     replica.Packets
}

// Link returns the link that carries from's messages to to.
func (c *Cluster) Link(from, to *Machine) *Link { return &c.links[from.index][to.index] }

// Links returns those to and from m.
func (c *Cluster) Links(m *Machine) (links []*Link) {
	for _, other := range c.Machines {
		if other != m {
			links = append(links, c.Link(m, other), c.Link(other, m))
		}
	}
	return links
}

// transmit carries a message that leaves at the given time. It goes to whichever run of the
// recipient is up when it arrives, which is harsher than TCP.
func (c *Cluster) transmit(from, to *Machine, lane wire.Lane, m *wire.Message, leaves time.Duration) {
	data, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	c.addToDigest(data)
	if c.cfg.Verbose {
		c.trace(from.name, "-> %s %s", to.name, summary(m))
	}
	written := m
	if m.Detour != nil && m.Detour.From == from.id {
		written = m.Detour.Message
	}
	if kind := raftpb.MessageType(written.GetRaft().GetType()); kind == raftpb.MsgVote || kind == raftpb.MsgVoteResp {
		c.eventful = from
	}
	l, noise := c.Link(from, to), c.cfg.Noise
	if l.Cut || c.chance(noise.Loss) {
		return
	}
	deliver := func() { c.deliver(from, to, data) }
	if conn := l.conns[lane]; conn != nil {
		c.agenda.add(leaves, func() { conn.Send(len(data), deliver) })
		return
	}
	arrival := max(leaves, l.FrozenUntil) + c.around(c.cfg.Latency) + l.distance + l.Delay
	if l.packets.Sent++; c.chance(l.PacketLoss) {
		arrival += retransmitAfter
		l.packets.Lost++
	}
	if l.BulkBytesASecond > 0 && lane == wire.Bulk {
		arrival = c.trickle(from, to, max(arrival, l.lastArrival[lane]), len(data), l.BulkBytesASecond)
	}
	if l.followerBytesASecond > 0 && lane == wire.Bulk && !from.leads() {
		// Nothing waits behind it, or the sender would be no better a donor once it led.
		c.agenda.add(c.trickle(from, to, arrival, len(data), l.followerBytesASecond), deliver)
		return
	}
	if to.BytesASecond > 0 && lane == wire.Bulk {
		to.bulkUntil = c.trickle(from, to, max(arrival, to.bulkUntil), len(data), to.BytesASecond)
		arrival, to.bulkBytes = to.bulkUntil, to.bulkBytes+len(data)
	}
	straggle := func() time.Duration {
		return c.upTo(pick(c.rand, 2*time.Millisecond, 20*time.Millisecond, 2*time.Second))
	}
	if c.chance(noise.Duplication) {
		c.agenda.add(arrival+straggle(), deliver)
	}
	if c.chance(noise.Reordering) {
		arrival += straggle()
	} else {
		arrival = max(arrival, l.lastArrival[lane])
		l.lastArrival[lane] = arrival
	}
	c.agenda.add(arrival, deliver)
}

func (c *Cluster) deliver(from, to *Machine, data []byte) {
	p := to.process
	if p == nil {
		return
	}
	received := new(wire.Message)
	if err := received.UnmarshalVTUnsafe(data); err != nil {
		panic(err)
	}
	if c.withheld(from, to, received) {
		return
	}
	if c.overhear != nil {
		c.overhear(from, to, received)
	}
	if c.tamper != nil {
		c.tamper(received)
	}
	p.post(input{from: from.id, message: received, bytes: len(data)})
}

// trickle has a message of the bulk lane arrive at a steady rate from some time on, and returns when it ends.
func (c *Cluster) trickle(from, to *Machine, begins time.Duration, bytes, bytesASecond int) (ends time.Duration) {
	const noticeEvery = 20 * time.Millisecond
	ends = begins + time.Duration(bytes)*time.Second/time.Duration(bytesASecond)
	for at := begins + noticeEvery; at < ends; at += noticeEvery {
		c.agenda.add(at, func() { noteArriving(from, to, wire.Bulk) })
	}
	return ends
}

// noteArriving does what package peer does when bytes come that end no message.
func noteArriving(from, to *Machine, lane wire.Lane) {
	if from.process == nil || to.process == nil {
		return
	}
	if notice := wire.ArrivalNotice(lane, from.process.boot); notice != nil {
		to.process.post(input{from: from.id, message: notice})
	}
}

// Packets implements replica.Effects, with a packet for each message unless there is Hardware.
func (p *process) Packets(to uint64) replica.Packets {
	peer := p.c.machine(to)
	switch {
	case peer == nil:
		return replica.Packets{}
	case p.threads != nil:
		sent, lost := p.threads.peers[peer.index][wire.Log].conn.Packets()
		return replica.Packets{Sent: sent, Lost: lost}
	}
	return p.c.Link(p.Machine, peer).packets
}
