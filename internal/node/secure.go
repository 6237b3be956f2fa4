package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/server/login"
	"github.com/quarrystone/steadyhand/internal/server/ports"
)

// Security is how a replica protects its connections. A URL's scheme decides whether it uses TLS.
type Security struct {
	Clients, Peers secure.Settings
	// AnyPeerName accepts any certificate from the peers' CA, whichever hosts it names.
	AnyPeerName bool
	// TrustPeerNetwork allows authentication beside a peer port without TLS: see peerport.go.
	TrustPeerNetwork bool
	// AuthToken is the value of --auth-token.
	AuthToken string
}

// loadTokenKeys completes c.Login.
func (c *Config) loadTokenKeys() (err error) {
	if c.Login.JWT, err = login.ParseTokenOptions(c.Security.AuthToken); err != nil {
		return fmt.Errorf("--auth-token: %w", err)
	}
	if jwt := c.Login.JWT; jwt != nil && len(jwt.Ignored) > 0 {
		c.Log.Warn("ignoring unknown options of --auth-token", "options", jwt.Ignored)
	}
	return nil
}

// ClientLimits bound what clients can hold. Zero leaves one at its built-in value.
type ClientLimits struct {
	Connections int // over all protocols
	Streams     int // on one connection
}

// keys are nil for a side that has no https URL.
type keys struct{ clients, peers *secure.Keys }

func peerURLsOf(roster *wire.Roster) (urls []string) {
	for _, m := range roster.Members {
		urls = append(urls, m.PeerUrls...)
	}
	return urls
}

func (c *Config) loadKeys(cluster *cluster) (k keys, err error) {
	if err := c.loadTokenKeys(); err != nil {
		return k, err
	}
	clients, peers := &c.Security.Clients, &c.Security.Peers
	peerURLs := append(peerURLsOf(cluster.roster), c.ListenPeerURLs...)
	clientTLS := slices.ContainsFunc(slices.Concat(c.ListenClientURLs, c.ListenMetricsURLs), ports.IsHTTPS)
	peerTLS := slices.ContainsFunc(peerURLs, ports.IsHTTPS)
	switch {
	case clientTLS && (clients.CertFile == "" || clients.KeyFile == ""):
		return k, errors.New("an https URL for clients needs --cert-file and --key-file")
	case clients.TrustedCAFile == "" && (clients.CertAuth || clients.CRLFile != "" || len(clients.Proxies)+len(clients.AllowedHostnames) > 0):
		return k, errors.New("checking clients' certificates needs --trusted-ca-file")
	case peerTLS && slices.ContainsFunc(peerURLs, func(u string) bool { return !ports.IsHTTPS(u) }):
		return k, errors.New("--listen-peer-urls and --initial-cluster must be all https or all http")
	case peerTLS && (peers.CertFile == "" || peers.KeyFile == "" || peers.TrustedCAFile == ""):
		return k, errors.New("https between peers needs --peer-cert-file, --peer-key-file and --peer-trusted-ca-file")
	}
	if clientTLS {
		if k.clients, err = secure.Load(*clients, c.Log); err != nil {
			return k, fmt.Errorf("TLS for clients: %w", err)
		}
	} else if clients.CertFile != "" || clients.TrustedCAFile != "" {
		c.Log.Warn("the TLS flags for clients have no effect, because no URL is https")
	}
	if peerTLS {
		if k.peers, err = secure.Load(*peers, c.Log); err != nil {
			return k, fmt.Errorf("TLS between peers: %w", err)
		}
	} else if peers.CertFile != "" || peers.TrustedCAFile != "" {
		c.Log.Warn("the TLS flags for peers have no effect, because no URL is https")
	}
	return k, nil
}

// watch reloads the keys until stop is called.
func (k keys) watch() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	for _, side := range []*secure.Keys{k.clients, k.peers} {
		if side != nil {
			watching.Go(func() { side.Watch(ctx) })
		}
	}
	return func() { cancel(); watching.Wait() }
}

func (k keys) dialPeer(ctx context.Context, socket net.Conn, address string) (net.Conn, error) {
	if k.peers == nil {
		return socket, nil
	}
	return k.peers.Dial(ctx, socket, address)
}

// admitsPeer reports whether a connection to a peer URL is from one of the members that this
// replica knows of. That keeps out a client whose certificate has the same CA.
// A member added meanwhile gets in once this replica has heard of it, if need be by an endorsement.
func (n *node) admitsPeer(conn net.Conn, peerURLs []string) bool {
	return n.keys.peers == nil || n.cfg.Security.AnyPeerName || n.keys.peers.Admits(conn, addressesOf(peerURLs))
}

func addressesOf(peerURLs []string) (addresses []string) {
	for _, u := range peerURLs {
		address, _ := ports.HostPort(u)
		addresses = append(addresses, address)
	}
	return addresses
}

func (n *node) servePeer(ctx context.Context, conn net.Conn) {
	var peerURLs []string
	status, _ := n.Status()
	for _, m := range status.Members {
		peerURLs = append(peerURLs, m.PeerURLs...)
	}
	if len(status.Members) == 0 { // an added member, restarted before it had any state
		peerURLs = peerURLsOf(n.flags.roster)
	}
	if n.admitsPeer(conn, peerURLs) {
		n.transport.ServeConn(ctx, conn)
	} else {
		n.hearOut(conn, peerURLs)
	}
}

// warnIfExposed says which addresses let strangers in. Whether clients must log in is known only
// once the replica serves.
func (n *node) warnIfExposed(ctx context.Context, clients, peers []net.Listener) {
	for _, l := range peers {
		if !ports.IsSecure(l) && !ports.IsLoopback(l) && !n.cfg.Security.TrustPeerNetwork {
			n.log.Warn("listening for peers beyond loopback without TLS: whoever can reach this address can read and change everything", "address", l.Addr())
		}
	}
	for status, changed := n.Status(); !status.Serving; status, changed = n.Status() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
	for _, l := range clients {
		switch secured := ports.IsSecure(l); {
		case ports.IsLoopback(l):
		case !n.RecentAuth().Enabled() && (!secured || n.cfg.Security.Clients.TrustedCAFile == ""):
			n.log.Warn("listening for clients beyond loopback with neither client certificates nor authentication: whoever can reach this address can read and change everything", "address", l.Addr())
		case !secured:
			n.log.Warn("listening for clients beyond loopback without TLS: passwords and data cross the network in the clear", "address", l.Addr())
		}
	}
}
