package main

import (
	"errors"
	"math"

	"github.com/spf13/pflag"

	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/node"
)

// clientTLSFlags are those of whatever listens for clients.
func clientTLSFlags(f *pflag.FlagSet, s *secure.Settings) {
	f.StringVar(&s.CertFile, "cert-file", "", "the certificate for https client URLs; like the other TLS files, it is reloaded when it changes")
	f.StringVar(&s.KeyFile, "key-file", "", "the key of --cert-file")
	f.StringVar(&s.TrustedCAFile, "trusted-ca-file", "", "let in only clients with a certificate from these CAs")
	f.BoolVar(&s.CertAuth, "client-cert-auth", false, "take the common name in a client's certificate for its user name")
	f.StringVar(&s.CRLFile, "client-crl-file", "", "a list of revoked client certificates")
	f.StringSliceVar(&s.AllowedHostnames, "client-cert-allowed-hostname", nil, "let in only client certificates for one of these hosts")
	f.StringSliceVar(&s.CipherSuites, "cipher-suites", nil, "the cipher suites allowed in TLS 1.2")
	f.StringVar(&s.MinVersion, "tls-min-version", "TLS1.2", "TLS1.2 or TLS1.3")
	f.StringVar(&s.MaxVersion, "tls-max-version", "", "TLS1.2 or TLS1.3")
}

func securityFlags(f *pflag.FlagSet, cfg *node.Config) {
	clientTLSFlags(f, &cfg.Security.Clients)
	f.IPNetSliceVar(&cfg.RelayNetworks, "relay-networks", nil,
		"networks from which only relays connect, such as 10.0.0.7/32: their clients count one by one under load")
	f.StringSliceVar(&cfg.Security.Clients.Proxies, "relay-cert-cn", nil, "the common names of relays, which may speak for their clients' certificates")

	peers := &cfg.Security.Peers
	f.StringVar(&peers.CertFile, "peer-cert-file", "", "the certificate for https peer URLs")
	f.StringVar(&peers.KeyFile, "peer-key-file", "", "the key of --peer-cert-file")
	f.StringVar(&peers.TrustedCAFile, "peer-trusted-ca-file", "", "the CAs of the peers' certificates")
	f.Bool("peer-client-cert-auth", false, "always on: peers that use TLS check each other")
	f.StringVar(&peers.ClientCertFile, "peer-client-cert-file", "", "a certificate to show instead when calling a peer")
	f.StringVar(&peers.ClientKeyFile, "peer-client-key-file", "", "the key of --peer-client-cert-file")
	f.StringVar(&peers.CRLFile, "peer-crl-file", "", "a list of revoked peer certificates")
	f.StringSliceVar(&peers.AllowedCNs, "peer-cert-allowed-cn", nil, "let in only peers with one of these common names")
	f.StringSliceVar(&peers.AllowedHostnames, "peer-cert-allowed-hostname", nil, "let in only peer certificates for one of these hosts")
	f.BoolVar(&cfg.Security.AnyPeerName, "peer-skip-client-san-verification", false, "let in a peer whose certificate names no member's host")
	f.BoolVar(&cfg.Security.TrustPeerNetwork, "trust-peer-network", false,
		"only members can reach the peer URLs, so allow authentication although they are beyond loopback and have no TLS")

	f.IntVar(&cfg.Login.BcryptCost, "bcrypt-cost", 10, "the cost of hashing a new password, from 4 to 31")
	f.StringVar(&cfg.Security.AuthToken, "auth-token", "simple", "the kind of token: simple, or jwt,sign-method=METHOD,priv-key=FILE,pub-key=FILE,ttl=DURATION")
	f.IntVar(&cfg.Login.TokenSeconds, "auth-token-ttl", 300, "how many seconds a simple token lasts unused, at least")

	limits := &cfg.ClientLimits
	f.IntVar(&limits.Connections, "max-connections", 0, "hang up on clients beyond this many (default: as many as there are file descriptors for)")
	f.IntVar(&limits.Streams, "max-concurrent-streams", 0, "the gRPC calls, or native watches, that one connection may have open (default: 16384 calls, and its share of the watches)")
}

// settleSecurity checks the flags, and gives the peers those that both sides share.
func settleSecurity(cfg *node.Config) error {
	const year = 365 * 24 * 60 * 60
	clients, peers, limits := &cfg.Security.Clients, &cfg.Security.Peers, cfg.ClientLimits
	peers.CipherSuites, peers.MinVersion, peers.MaxVersion = clients.CipherSuites, clients.MinVersion, clients.MaxVersion
	switch {
	case cfg.Login.BcryptCost < 4 || cfg.Login.BcryptCost > 31:
		return errors.New("--bcrypt-cost must be from 4 to 31")
	case cfg.Login.TokenSeconds < 0 || cfg.Login.TokenSeconds > year:
		return errors.New("--auth-token-ttl must be from one second to a year, or 0 for the default")
	case limits.Connections < 0:
		return errors.New("--max-connections must not be negative")
	case limits.Streams < 0 || int64(limits.Streams) > math.MaxUint32:
		return errors.New("--max-concurrent-streams is out of range")
	}
	return nil
}
