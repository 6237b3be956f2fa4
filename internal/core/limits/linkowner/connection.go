package linkowner

// Progress is the kernel's account of one connection to a peer.
type Progress struct {
	// Sent counts the bytes that TCP has passed on, those that it has sent again included. It never falls.
	Sent uint64
	// Packets counts the packets that they went in, and may wrap around.
	Packets uint32
	// InDevice is the memory of the packets that wait in the network device's queue now.
	InDevice uint64
}

// A Connection follows a peer's connection that carries probes, and so always has something to show how long the device's queue is.
// It never goes by acknowledgements, which loss and distance delay on a link that is idle.
type Connection struct {
	// PacketOverhead is the most that InDevice counts for a packet, on top of its data.
	PacketOverhead uint64
	// Progress must be brought up to date before each look.
	Progress Progress

	last Progress
}

// look reports whether the device holds more than all that was sent since the last look, and so something from before it.
func (c *Connection) look() (queued bool) {
	now, before := c.Progress, c.last
	c.last = now
	return now.InDevice > now.Sent-before.Sent+c.PacketOverhead*uint64(now.Packets-before.Packets)
}
