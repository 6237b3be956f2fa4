package sim

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/harness/sim/nic"
)

// sendBufferBytes is the data that Linux's largest send buffer, of 4 MiB by default, keeps in flight.
const sendBufferBytes = 2800 << 10

// UseTCP has a link's messages go over one modelled connection for each lane, with a socket's buffers and a
// congestion window. They leave by a card that other links may share. This replaces all of the Link but Cut.
// Unlike Hardware it keeps every check on, and shows a replica nothing of its kernel.
func (c *Cluster) UseTCP(from, to *Machine, card *nic.Card, roundTrip time.Duration) {
	network := &nic.Network{Clock: c, Rand: c.rand, Latency: max(roundTrip/2, c.cfg.Latency)}
	for lane := range wire.Lanes {
		c.Link(from, to).conns[lane] = network.Connect(card, new(nic.Card), nic.Options{
			MinTimeout: retransmitAfter, BufferBytes: laneBytes[lane] + socketBytes, SendBytes: sendBufferBytes,
			SlowAfterIdle: true, SmallSegments: true, Arriving: func() { noteArriving(from, to, lane) },
		})
	}
}
