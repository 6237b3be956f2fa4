package peer

import (
	"sync/atomic"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// traffic counts the messages of one route.
type traffic struct {
	sentBytes, receivedBytes atomic.Uint64
	undeliverable            atomic.Uint64
}

// discard drops what waits on a lane that has no connection.
func (r *route) discard(lane wire.Lane) {
	dropped := r.lanes[lane].Take(nil)
	r.traffic.undeliverable.Add(uint64(len(dropped)))
}

// Traffic returns the counts for each peer, since its addresses last changed.
func (t *Transport) Traffic() (all []service.PeerTraffic) {
	for id, r := range t.peers.Load().routes {
		all = append(all, service.PeerTraffic{
			ID:            id,
			SentBytes:     r.traffic.sentBytes.Load(),
			ReceivedBytes: r.traffic.receivedBytes.Load(),
			Undeliverable: r.traffic.undeliverable.Load(),
		})
	}
	return all
}
