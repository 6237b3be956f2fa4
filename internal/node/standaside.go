package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/peer"
)

// standAsideFor is how long a replica with another cluster's folder stays after the last call from a restored one.
const standAsideFor = 2 * time.Second

func (n *node) greet(h *wire.Hello) {
	h.Restored = n.restored
	n.endorse(h)
}

// standAside is for a founder whose data folder has been refused. A restored cluster's first election takes every
// member, unless it has shown that it holds another history. So this one answers probes to show that, and does
// nothing else. It returns once no restored member calls.
func (s *setup) standAside(ctx context.Context, refusal error) {
	n, closeAll, err := s.open(*s.flags)
	if err != nil {
		return
	}
	defer closeAll()
	called := make(chan struct{}, 1)
	foreign := lineage.Restored(0, 1, 1).Encode() // no state has this digest
	n.transport = peer.New(peer.Config{
		Secure: n.keys.dialPeer, ClusterID: n.cluster.id, ID: n.cluster.self, ClientURLs: n.cfg.AdvertiseClientURLs, Log: n.log,
		Deliver: func(from uint64, m *wire.Message, _ int) {
			if !m.Report.GetProbe() || m.Lineage.GetOrigin() == 0 {
				return
			}
			n.transport.Send(from, wire.Log, &wire.Message{ToBoot: m.Boot, Lineage: foreign, Echo: &wire.Echo{SentAt: m.Report.SentAt}})
			select {
			case called <- struct{}{}:
			default:
			}
		},
	})
	effects{node: n}.SetRoster(n.cluster.roster)
	why := fmt.Sprintf("%v. If this replica was meant to be restored, stop it, move the folder aside, and start it on an empty one", refusal)
	stop, err := n.standBy(why, n.servePeer)
	if err != nil {
		return
	}
	defer stop()
	ctx, cancel := context.WithCancel(ctx)
	var calling sync.WaitGroup
	defer calling.Wait()
	defer cancel()
	calling.Go(func() { n.transport.Run(ctx) })
	for complain := sync.OnceFunc(func() { n.log.Error(why) }); ; complain() {
		select {
		case <-called:
		case <-time.After(standAsideFor):
			return
		case <-ctx.Done():
			return
		}
	}
}
