package linkowner

import "slices"

// Progress is the kernel's account of one connection to a peer. Its counts never fall.
type Progress struct {
	// Sent counts the bytes that TCP has passed on for the first time, and Acked those that the peer's kernel has acknowledged.
	Sent, Acked uint64
	// Packets counts all that it has sent, and may wrap around.
	Packets uint32
	// InDevice is about how many bytes wait in the network device's queue now.
	InDevice uint64
}

// A Connection follows one connection to a peer, from look to look.
//
// Nobody can afford to ask the kernel about thousands of clients' sockets. But the device sends in order, so the
// bytes of a connection to a peer serve as markers: once one is acknowledged, the link has sent all that
// had gone to clients before it.
type Connection struct {
	// Marks says that the connection carries probes, and so always has markers on their way.
	Marks bool
	// Progress must be brought up to date before each look.
	Progress Progress

	seen  bool
	last  Progress
	marks []mark // oldest first; only the first is wholly acknowledged
}

// A mark says how much had been sent on a connection, and to clients, at one look.
type mark struct {
	sent      uint64
	toClients float64
}

// delivered returns what the link has sent for the connection since the last look.
func (c *Connection) delivered() float64 {
	if !c.seen {
		c.seen, c.last = true, c.Progress
	}
	return float64(c.Progress.Acked-c.last.Acked) + headerBytes*float64(c.Progress.Packets-c.last.Packets)
}

// inDevice is the bytes that have yet to leave. The kernel's figure includes overheads, so the acknowledgements must bear it out.
func (c *Connection) inDevice() uint64 {
	return min(c.Progress.InDevice, c.Progress.Sent-c.Progress.Acked)
}

// queued reports whether some of those were sent before the last look.
func (c *Connection) queued() bool { return c.inDevice() > c.Progress.Sent-c.last.Sent }

// advance ends a look, by which so much had gone to clients. If a marker has arrived, it returns how much of that has left.
func (c *Connection) advance(toClients float64) (left float64, arrived bool) {
	now, before := c.Progress, c.last
	c.last = now
	if !c.Marks {
		return 0, false
	}
	c.marks = append(c.marks[:min(len(c.marks), mostMarks-1)], mark{now.Sent, toClients})
	first := 0
	for first+1 < len(c.marks) && c.marks[first+1].sent < now.Acked {
		first++
	}
	c.marks = append(c.marks[:0], c.marks[first:]...)
	if now.Acked == before.Acked || len(c.marks) < 2 || now.Acked <= c.marks[0].sent {
		return 0, false
	}
	from, to := c.marks[0], c.marks[1]
	return from.toClients + (to.toClients-from.toClients)*float64(now.Acked-from.sent)/float64(to.sent-from.sent), true
}

// leftAtMost is the most of what went to clients that can have left, if the next marker has not. It follows advance.
func (c *Connection) leftAtMost() float64 {
	next := slices.IndexFunc(c.marks[:len(c.marks)-1], func(m mark) bool { return m.sent > c.Progress.Acked })
	if next < 0 {
		next = len(c.marks) - 1
	}
	return c.marks[next].toClients
}
