package node

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/disk"
	"github.com/quarrystone/steadyhand/internal/members"
	"github.com/quarrystone/steadyhand/internal/peer"
	"github.com/quarrystone/steadyhand/internal/ports"
	"github.com/quarrystone/steadyhand/internal/storage"
	"github.com/quarrystone/steadyhand/internal/wire"
)

const (
	// listenTime lets every member that is up call this one a few times.
	listenTime  = 200 * time.Millisecond
	remindEvery = 10 * time.Second
)

// identify finds out who a replica of an existing cluster is: from its data folder, or else
// from the members, who keep calling everyone in their roster. So it works whichever of those
// in --initial-cluster are left, and without a quorum. It returns nil if ctx ends first.
func (n *node) identify(ctx context.Context, folder disk.FS, listeners []net.Listener) (*cluster, error) {
	switch owner, err := storage.Owner(folder); {
	case err != nil:
		return nil, err
	case owner.ClusterID == n.cluster.id && owner.MemberID == n.cluster.self:
		return n.cluster, nil // a founder, with the founders' flags
	case owner.MemberID != 0:
		return &cluster{id: owner.ClusterID, self: owner.MemberID}, nil
	}
	mine := members.Find(n.cluster.roster, n.cluster.self).PeerUrls
	var found *cluster
	decideAt, remindAt := time.Time{}, time.Now()
	for i := 0; ctx.Err() == nil; i++ {
		if found != nil && time.Now().After(decideAt) {
			return found, nil
		}
		if time.Now().After(remindAt) {
			remindAt = time.Now().Add(remindEvery)
			n.log.Info("waiting to be called by the cluster; if this lasts, check that `member list` has this replica", "peer_urls", mine)
		}
		// The first to call may have an old roster, in which another member had this address.
		hello := n.overhear(ctx, listeners[i%len(listeners)])
		if !invites(hello, mine) {
			continue
		}
		if found == nil {
			decideAt = time.Now().Add(listenTime)
		}
		if found == nil || hello.Roster.Version > found.roster.Version {
			found = &cluster{id: hello.ClusterId, self: hello.To, roster: hello.Roster}
		}
	}
	return nil, nil
}

// overhear returns the next caller's greeting, or nil if none comes soon.
func (n *node) overhear(ctx context.Context, listener net.Listener) *wire.Hello {
	if l, ok := listener.(interface{ SetDeadline(time.Time) error }); ok {
		_ = l.SetDeadline(time.Now().Add(listenTime / 4))
		defer func() { _ = l.SetDeadline(time.Time{}) }()
	}
	conn, err := listener.Accept()
	if err != nil {
		return nil
	}
	if conn = ports.Handshake(ctx, listener, conn); conn == nil || !n.admitsPeer(conn, peerURLsOf(n.cluster.roster)) {
		return nil
	}
	hello, err := peer.Overhear(conn)
	if err != nil {
		return nil
	}
	return hello
}

// invites reports whether a greeting is for the member at one of the given peer URLs.
func invites(h *wire.Hello, peerURLs []string) bool {
	return members.WellFormed(h.GetRoster()) && slices.ContainsFunc(members.Find(h.Roster, h.To).GetPeerUrls(), func(listed string) bool {
		address, err := ports.HostPort(listed)
		return err == nil && slices.ContainsFunc(peerURLs, func(u string) bool { own, _ := ports.HostPort(u); return own == address })
	})
}

// SetRoster implements replica.Effects. A replica that is not a member calls nobody.
func (e effects) SetRoster(roster *wire.Roster) {
	n := e.node
	addresses := map[uint64]string{}
	for _, m := range roster.Members {
		if m.Id == n.cluster.self || len(m.PeerUrls) == 0 || members.Find(roster, n.cluster.self) == nil {
			continue
		}
		var err error
		if addresses[m.Id], err = ports.HostPort(m.PeerUrls[0]); err != nil {
			n.log.Warn("a member cannot be called", "error", err)
		}
	}
	if n.foundsAlone && len(addresses) > 0 {
		n.foundsAlone = false // once is enough
		n.log.Warn("this replica's flags name it alone, so on an empty disk it could found a second cluster: " +
			"add --initial-cluster-state existing to them")
	}
	n.cluster.roster = roster
	n.transport.SetPeers(addresses, roster)
	n.starvation.setQuorum(len(members.Voters(roster))/2 + 1)
}
