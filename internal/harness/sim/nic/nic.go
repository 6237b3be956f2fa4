// Package nic models network cards, and TCP connections over them, in simulated time.
//
// A card sends at a rate, from one finite queue that all of its machine's connections share. A
// connection delivers messages in order, within a congestion window, and sends again what is lost.
// So a backlog on one connection delays the others by no more than the card's queue, and a burst on
// many connections at once overflows it.
package nic

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	packetBytes = 1448
	// headerBytes is what Ethernet, IP and TCP add to a packet.
	headerBytes = 66
	// segmentBytes is the most that the kernel hands to a card at once. It is lost or kept whole.
	segmentBytes = 64 << 10
	// smallQueueBytes is how much one connection may have in the card's queue (TCP small queues).
	smallQueueBytes = 256 << 10

	firstWindow   = 10 * packetBytes
	largestWindow = 4 << 20
	// mostBackoffs is how often a retransmission timeout doubles.
	mostBackoffs = 6
)

// A Clock is the simulation's time.
type Clock interface {
	Now() time.Duration
	After(d time.Duration, f func())
}

// A Network joins cards. Its own capacity is unlimited.
type Network struct {
	Clock Clock
	Rand  *rand.Rand
	// Latency is the least time one way. Jitter is the mean of an exponential extra.
	Latency, Jitter time.Duration
}

// A Card is one machine's way out. The zero value has no limits. Its fields may be changed at any time.
type Card struct {
	// BytesASecond, if not zero, is its rate.
	BytesASecond float64
	// SegmentTime is a further cost for each segment, which limits a virtual card's small packets.
	SegmentTime time.Duration
	// QueueSegments, if not zero, is how many may wait. Further ones are dropped.
	QueueSegments int
	// Loss is the share of segments that are lost, in either direction.
	Loss float64
	// Delay is added to all that it sends.
	Delay time.Duration
	// Out and In are the faulty paths to and from other cards. The key nil stands for every card that is not listed.
	Out, In map[*Card]*Path

	// Dropped counts the segments that found the queue full, and Sent the bytes that left.
	Dropped, Sent int

	queue   []queued
	waiting int // segments
	left    int // bytes
	freeAt  time.Duration
}

type queued struct {
	leaves          time.Duration
	segments, bytes int
}

// Left counts the bytes that have left by now, which unlike Sent leaves out those that are still in the queue.
func (c *Card) Left(now time.Duration) int {
	for len(c.queue) > 0 && c.queue[0].leaves <= now {
		c.waiting -= c.queue[0].segments
		c.left += c.queue[0].bytes
		c.queue = c.queue[1:]
	}
	return c.left
}

// enqueue takes a number of like segments, and returns when the last leaves, unless the queue is full.
func (c *Card) enqueue(bytes, segments int, now time.Duration) (leaves time.Duration, taken bool) {
	c.Left(now)
	if c.QueueSegments > 0 && c.waiting+segments > c.QueueSegments {
		c.Dropped += segments
		return 0, false
	}
	bytes = segments * onWire(bytes)
	c.Sent += bytes
	c.freeAt = max(c.freeAt, now) + time.Duration(segments)*c.SegmentTime
	if c.BytesASecond > 0 {
		c.freeAt += time.Duration(float64(bytes) / c.BytesASecond * float64(time.Second))
	}
	c.queue = append(c.queue, queued{c.freeAt, segments, bytes})
	c.waiting += segments
	return c.freeAt, true
}

func packets(bytes int) int { return (bytes + packetBytes - 1) / packetBytes }

func onWire(bytes int) int { return bytes + headerBytes*packets(bytes) }

// Options describe a connection.
type Options struct {
	// MinTimeout is the least retransmission timeout.
	MinTimeout time.Duration
	// BufferBytes, if not zero, is how much may wait to be sent. Beyond it messages are dropped.
	BufferBytes int
	// ReceiveBytes, if not zero, is the receive window: how much may be sent that has not been Read.
	ReceiveBytes int
	// SendBytes, if not zero, is the socket's buffer: how much may be sent that has not been acknowledged.
	SendBytes int
	// SlowAfterIdle halves the window for each timeout's length in which nothing is sent, as Linux does by default.
	SlowAfterIdle bool
	// SmallSegments keeps a segment to what the card sends in a millisecond, or to one packet, as Linux does.
	SmallSegments bool
	// Arriving, if not nil, is called when bytes arrive that end no message.
	Arriving func()
	// Weight, if above one, is how many like connections this one stands for on its card.
	Weight int
}

// A Conn is one direction of a TCP connection.
type Conn struct {
	net      *Network
	from, to *Card
	options  Options

	unsent      []message
	unsentBytes int
	flights     []flight // segments that are not acknowledged, oldest first
	flightBytes int
	unreadBytes int // of whole messages that have been sent

	window, threshold int
	shrunkAt          time.Duration
	losses            int           // of the next segment, in a row
	stalledUntil      time.Duration // by a loss
	wakeAt            time.Duration // when pump is next due, if that is still to come
	lastArrival       time.Duration
	sentAt            time.Duration

	sent, lost uint64
	delivered  uint64 // bytes that takeAcknowledgements has seen
}

type message struct {
	size, bytes int // in all, and left to send
	written     time.Duration
	deliver     func()
}

type flight struct {
	bytes                  int
	written, leaves, acked time.Duration
}

// Connect returns a connection from one card to another.
func (n *Network) Connect(from, to *Card, options Options) *Conn {
	options.Weight = max(options.Weight, 1)
	return &Conn{net: n, from: from, to: to, options: options, window: firstWindow, threshold: largestWindow}
}

// Packets counts those sent, and those of them that had to be sent again.
func (c *Conn) Packets() (sent, lost uint64) { return c.sent, c.lost }

// Unsent is the bytes that wait for the window or the card.
func (c *Conn) Unsent() int { return c.unsentBytes }

// Delivered counts the bytes that have been acknowledged.
func (c *Conn) Delivered() uint64 {
	bytes := c.delivered
	for _, f := range c.flights {
		if f.acked > c.net.Clock.Now() {
			break
		}
		bytes += uint64(f.bytes)
	}
	return bytes
}

// Progress returns the bytes that have been given to the card, and those of them that have yet to leave it.
func (c *Conn) Progress() (sent, inCard uint64) {
	for i := len(c.flights) - 1; i >= 0 && c.flights[i].leaves > c.net.Clock.Now(); i-- {
		inCard += uint64(c.flights[i].bytes)
	}
	return c.delivered + uint64(c.flightBytes), inCard
}

// Holds reports whether anything that was sent before a time has yet to leave the card.
func (c *Conn) Holds(before time.Duration) bool {
	for _, f := range c.flights {
		if f.leaves > c.net.Clock.Now() {
			return f.written < before
		}
	}
	return len(c.unsent) > 0 && c.unsent[0].written < before
}

// Send has deliver called when the message has arrived, unless the buffer is full.
func (c *Conn) Send(bytes int, deliver func()) {
	if c.options.BufferBytes > 0 && c.unsentBytes >= c.options.BufferBytes {
		return
	}
	if c.options.SlowAfterIdle && len(c.unsent) == 0 {
		c.takeAcknowledgements(c.net.Clock.Now())
		idle := max(c.net.Clock.Now()-c.sentAt, 0)
		halvings := idle / (c.roundTrip() + c.options.MinTimeout)
		c.window = max(c.window>>halvings, min(c.window, firstWindow))
	}
	bytes = max(bytes, 1)
	c.unsent = append(c.unsent, message{bytes, bytes, c.net.Clock.Now(), deliver})
	c.unsentBytes += bytes
	if c.losses == 1 && c.window > packetBytes {
		// This message's acknowledgement will show that the one before it is missing.
		c.stalledUntil = min(c.stalledUntil, c.net.Clock.Now()+c.roundTrip())
	}
	c.pump()
}

// Read says that the receiver has taken a message of this size from its socket.
func (c *Conn) Read(bytes int) {
	c.unreadBytes -= bytes
	c.pump()
}

func (c *Conn) roundTrip() time.Duration {
	return 2*(c.net.Latency+c.net.Jitter) + max(0, c.from.freeAt-c.net.Clock.Now())
}

// pump sends as much as it may, and has itself called when it may send more.
func (c *Conn) pump() {
	now := c.net.Clock.Now()
	c.takeAcknowledgements(now)
	for len(c.unsent) > 0 && (c.options.ReceiveBytes == 0 || c.unreadBytes < c.options.ReceiveBytes) {
		at := c.nextChance(now)
		if at <= now {
			c.sendSegment(now)
			continue
		}
		if c.wakeAt <= now || at < c.wakeAt {
			c.wakeAt = at
			c.net.Clock.After(at-now, c.pump)
		}
		return
	}
}

// takeAcknowledgements grows the window, as long as it is what holds the connection back.
func (c *Conn) takeAcknowledgements(now time.Duration) {
	limited := 2*(c.flightBytes+c.unsentBytes) > c.window
	for len(c.flights) > 0 && c.flights[0].acked <= now {
		bytes := c.flights[0].bytes
		c.flights = c.flights[1:]
		c.flightBytes -= bytes
		c.delivered += uint64(bytes)
		if c.window >= c.threshold {
			bytes = 1 + bytes*packetBytes/c.window
		}
		if limited || c.window < firstWindow {
			c.window = min(c.window+bytes, largestWindow)
		}
	}
}

// room is how much more may be in flight.
func (c *Conn) room() int {
	return min(c.window, cmp.Or(c.options.SendBytes, c.window)) - c.flightBytes
}

func (c *Conn) nextChance(now time.Duration) time.Duration {
	at := c.stalledUntil
	if c.room() < min(c.unsentBytes, packetBytes) {
		at = max(at, c.flights[0].acked)
	}
	inCard := 0
	for i := len(c.flights) - 1; i >= 0 && c.flights[i].leaves > now; i-- {
		inCard += c.flights[i].bytes
		if inCard >= smallQueueBytes {
			return max(at, c.flights[i].leaves)
		}
	}
	return at
}

func (c *Conn) sendSegment(now time.Duration) {
	n := c.net
	bytes := min(c.unsentBytes, segmentBytes, c.room())
	if c.options.SmallSegments && c.from.BytesASecond > 0 {
		bytes = min(bytes, max(int(c.from.BytesASecond/1000), packetBytes))
	}
	c.sentAt = now
	c.sent += uint64(packets(bytes))
	leaves, taken := c.from.enqueue(bytes, c.options.Weight, now)
	loss := 1 - (1-c.from.Loss)*(1-c.to.Loss)
	if !taken || loss > 0 && n.Rand.Float64() < loss {
		c.lose(bytes, now)
		return
	}
	crossed, carried := pathBetween(c.from, c.to).carry(c.options.Weight*onWire(bytes), leaves, n.Rand)
	if !carried {
		c.lose(bytes, now)
		return
	}
	arrives := crossed + c.from.Delay + n.Latency + time.Duration(n.Rand.ExpFloat64()*float64(n.Jitter))
	c.lastArrival = max(c.lastArrival, arrives)
	acknowledged := c.lastArrival + c.to.Delay + n.Latency + n.Jitter + pathBetween(c.to, c.from).wait(now)
	c.flights = append(c.flights, flight{bytes, c.unsent[0].written, leaves, acknowledged})
	c.flightBytes += bytes
	c.unsentBytes -= bytes
	c.losses = 0
	if c.options.Arriving != nil && bytes < c.unsent[0].bytes {
		n.Clock.After(c.lastArrival-now, c.options.Arriving)
	}
	for bytes > 0 {
		m := &c.unsent[0]
		part := min(bytes, m.bytes)
		bytes -= part
		m.bytes -= part
		if m.bytes == 0 {
			n.Clock.After(c.lastArrival-now, m.deliver)
			c.unreadBytes += m.size
			*m = message{}
			c.unsent = c.unsent[1:]
		}
	}
}

// lose holds the connection up for as long as TCP takes to notice. That is a round trip if later
// data shows the gap. If there is none, or if it is a retransmission that was lost, it is a timeout.
func (c *Conn) lose(bytes int, now time.Duration) {
	c.lost += uint64(packets(bytes))
	c.losses++
	wait := c.roundTrip()
	if now-c.shrunkAt > wait {
		c.shrunkAt = now
		c.window = max(c.window*7/10, 2*packetBytes)
		c.threshold = c.window
	}
	if c.losses > 1 {
		c.window = packetBytes
	}
	if c.losses > 1 || c.unsentBytes == bytes {
		wait += c.options.MinTimeout << min(max(c.losses-2, 0), mostBackoffs)
	}
	c.stalledUntil = now + wait
}
