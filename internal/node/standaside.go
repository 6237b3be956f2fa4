package node

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lineage"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/peer"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// standAsideFor is how long a replica with another cluster's folder stays after the last call from a restored one.
const standAsideFor = 2 * time.Second

func (n *node) greet(h *wire.Hello) {
	h.Restored = n.restored
	n.endorse(h)
}

// noteForeignCall keeps the time at which a restored member of the cluster that the flags would found has called this one.
func (n *node) noteForeignCall(h *wire.Hello) {
	if from := h.From; h.Restored && h.ClusterId == n.flags.id && h.To == n.flags.self && members.Find(n.flags.roster, from) != nil {
		n.inbox.Put(event{do: func(now time.Duration) { n.restoredCalls[from] = now }}, eventOverhead)
	}
}

// superseded reports whether the folder is of a cluster that a restored majority has replaced. The folder itself need not
// show that: it may record no token, or the flags may give none. One member restored by mistake stops nobody.
func (n *node) superseded(now time.Duration) bool {
	if len(n.restoredCalls) <= len(n.flags.roster.Members)/2 {
		return false
	}
	maps.DeleteFunc(n.restoredCalls, func(_ uint64, at time.Duration) bool { return now-at > standAsideFor })
	status := n.status.Load()
	return len(n.restoredCalls) > len(n.flags.roster.Members)/2 && (!status.Serving || status.CutOff)
}

func (n *node) errSuperseded() error {
	return fmt.Errorf("data folder %s: %w, %x, and most members of the one in the flags have been restored", n.cfg.DataDir, datadir.ErrOtherCluster, n.cluster.id)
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
