package node

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/server/ports"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// A peer is trusted completely, so whoever reaches a peer port without TLS can read and change everything, whatever the users may do.
// Such a port is *open* if it is beyond loopback, and the operator has not declared its network trusted.
//
// Authentication and an open port are refused together wherever an operator could bring them together: at a start, at
// `auth enable`, and when a member is added or given another URL. A replica that is already serving never stops for this,
// or one command through an older program could stop the cluster. It reports a trouble instead.

// openPortError explains a refusal. The subject is a member or an address.
func openPortError(subject string) error {
	return fmt.Errorf("%s takes peers beyond loopback without TLS, so whoever reaches it could read and change everything in spite of authentication: "+
		"use https between peers, or if only members can reach that network, start every replica with --trust-peer-network or ETCD_TRUST_PEER_NETWORK=true", subject)
}

// firstOpenURL returns the first of some peer URLs whose port is open by this replica's flags, or "".
func (n *node) firstOpenURL(peerURLs []string) string {
	i := slices.IndexFunc(peerURLs, func(u string) bool { return !ports.IsHTTPS(u) && beyondLoopback(u) })
	if i < 0 || n.cfg.Security.TrustPeerNetwork {
		return ""
	}
	return peerURLs[i]
}

// findOpenPort returns an address at which this replica's peer port is open, or "". One that is only advertised counts, since a proxy may lead from it.
func (n *node) findOpenPort() string {
	for _, l := range n.peerListeners {
		if !ports.IsSecure(l) && !ports.IsLoopback(l) && !n.cfg.Security.TrustPeerNetwork {
			return l.Addr().String()
		}
	}
	return n.firstOpenURL(n.flags.member().GetPeerUrls())
}

// checkPeerPort returns why this replica may not begin to serve, if it may not.
func (n *node) checkPeerPort(authEnabled bool) error {
	if authEnabled && n.openPeerPort != "" {
		return fmt.Errorf("authentication is on, and %w", openPortError(n.openPeerPort))
	}
	return nil
}

// checkPeerPortAtStart lets a replica go on if the end of its log, which it has yet to apply, turns authentication off.
// That may have been answered just before it stopped. If it is never committed, the replica exits before it serves.
func (n *node) checkPeerPortAtStart(st *store.Store, recovered datadir.Recovered) error {
	refusal := n.checkPeerPort(st.Auth().Enabled())
	if refusal == nil {
		return nil
	}
	applied, _ := st.Applied()
	var entries []*wire.Entry
	var terms []uint64
	for _, logged := range recovered.Entries {
		if logged.GetIndex() > applied {
			e := new(wire.Entry)
			if e.UnmarshalVTUnsafe(logged.GetData()) != nil {
				return refusal
			}
			entries, terms = append(entries, e), append(terms, logged.GetTerm())
		}
	}
	return n.checkPeerPort(st.AuthAfter(entries, terms).Enabled())
}

// publishStatus runs on the loop. Before the replica first serves it checks the peer port again, since it may have learnt of the users only by catching up.
func (n *node) publishStatus(changed bool) error {
	current := n.replica.Status()
	if current.Serving && !n.hasServed {
		if err := errors.Join(n.checkPeerPort(n.RecentAuth().Enabled()), n.checkOutgrownFlags(current)); err != nil {
			return err
		}
		n.hasServed = true
	}
	n.publish(current, changed)
	return nil
}

// refuseOpenPort returns an error for a command that would bring authentication and an open port together.
// It leaves a caller who is not root to the store, which denies that.
func (n *node) refuseOpenPort(c *api.Command) error {
	var request interface {
		proto.Message
		GetPeerURLs() []string
	}
	switch c.Op {
	case api.Op_OP_MEMBER_ADD, api.Op_OP_STANDBY_ADD:
		request = new(pb.MemberAddRequest)
	case api.Op_OP_MEMBER_UPDATE:
		request = new(pb.MemberUpdateRequest)
	case api.Op_OP_AUTH_ENABLE:
	default:
		return nil
	}
	users, open := n.RecentAuth(), ""
	if request == nil && !users.Enabled() {
		open = n.anyOpenPort()
	} else if user, err := users.Identify(c.Credential); users.Enabled() && err == nil && user.Unlimited() && request != nil && proto.Unmarshal(c.Body, request) == nil {
		open = n.firstOpenURL(request.GetPeerURLs())
	}
	if open == "" {
		return nil
	}
	return status.Error(codes.FailedPrecondition, "steadyhand: "+openPortError(open).Error())
}

// anyOpenPort returns this replica's open port, or else a member that has one, or "". Each member says whether its own is open,
// since only it knows its listeners and flags. This replica judges the URLs too, for members that have not been heard or are older.
func (n *node) anyOpenPort() string {
	if n.openPeerPort != "" {
		return n.openPeerPort
	}
	known, _ := n.Status()
	isOpen := func(m service.Member) bool { return m.Vitals.GetOpenPeerPort() || n.firstOpenURL(m.PeerURLs) != "" }
	if i := slices.IndexFunc(known.Members, isOpen); i >= 0 {
		return "the member " + known.Label(known.Members[i].ID)
	}
	return ""
}
