// Package secure turns etcd's TLS flags into connections. It reads the files again while running,
// so certificates, CAs and revocation lists can be replaced without a restart.
package secure

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/tlsutil"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const complainEvery = 10 * time.Second

// Settings describe one kind of connection: those of clients, or those between peers.
type Settings struct {
	CertFile, KeyFile string
	// ClientCertFile and ClientKeyFile, if set, are shown instead when dialling.
	ClientCertFile, ClientKeyFile string
	// TrustedCAFile, if set, makes a certificate necessary. CRLFile lists those revoked.
	TrustedCAFile, CRLFile string
	// If either of these is set, the certificate of whoever dials, or is dialled, must match one entry.
	AllowedCNs, AllowedHostnames []string

	// CertAuth makes a certificate's common name a user's name. Proxies are the common names of
	// those who may speak for other users.
	CertAuth bool
	Proxies  []string

	CipherSuites           []string
	MinVersion, MaxVersion string
}

// Keys are the files of some Settings, as last read. Their methods are safe for concurrent use.
type Keys struct {
	settings     Settings
	log          *slog.Logger
	base         *tls.Config
	current      atomic.Pointer[loaded]
	changing     sync.Mutex // orders the changes of current
	turns        *turns
	open         *openConns
	complainedAt atomic.Int64
}

// Load reads the files.
func Load(s Settings, log *slog.Logger) (*Keys, error) {
	// Without tickets, every connection is checked against the present CAs and lists.
	base := &tls.Config{SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
	var minErr, maxErr, suitesErr error
	base.MinVersion, minErr = tlsutil.GetTLSVersion(cmp.Or(s.MinVersion, "TLS1.2"))
	base.MaxVersion, maxErr = tlsutil.GetTLSVersion(s.MaxVersion)
	if len(s.CipherSuites) > 0 {
		base.CipherSuites, suitesErr = tlsutil.GetCipherSuites(s.CipherSuites)
	}
	if err := errors.Join(minErr, maxErr, suitesErr); err != nil {
		return nil, err
	}
	if base.MaxVersion != 0 && base.MaxVersion < base.MinVersion {
		return nil, errors.New("--tls-max-version is below --tls-min-version")
	}
	k := &Keys{settings: s, log: log, base: base, turns: newTurns(), open: newOpenConns()}
	k.publish(new(loaded))
	if _, err := k.reload(); err != nil {
		return nil, err
	}
	return k, nil
}

func (s *Settings) checkAllowed(state tls.ConnectionState) error {
	if len(s.AllowedCNs)+len(s.AllowedHostnames) == 0 {
		return nil
	}
	if len(state.VerifiedChains) > 0 && s.allows(state.VerifiedChains[0][0]) {
		return nil
	}
	return errors.New("the certificate has none of the allowed names")
}

func (s *Settings) allows(cert *x509.Certificate) bool {
	return slices.Contains(s.AllowedCNs, cert.Subject.CommonName) ||
		slices.ContainsFunc(s.AllowedHostnames, func(host string) bool { return cert.VerifyHostname(host) == nil })
}

// checkOwnNames refuses allowed names that cover only the certificate for dialling. Otherwise a cluster that
// is given them one replica at a time would work until the last, and then no two could connect.
func (s *Settings) checkOwnNames(own ownCertificates) error {
	if s.allows(own.dialling[0].Leaf) && !s.allows(own.serving[0].Leaf) {
		return fmt.Errorf("%s has an allowed name, but %s has none, and peers check both: allow its name too, on every replica", s.ClientCertFile, s.CertFile)
	}
	return nil
}

var errBrokenPEM = errors.New("the file is damaged or cut short")

// decodePEM returns the contents of a file's blocks, and the text after the last. Package pem would pass over a broken block.
func decodePEM(data []byte) (blocks [][]byte, rest []byte, err error) {
	block, rest := pem.Decode(data)
	for ; block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block.Bytes)
	}
	if bytes.Count(data, []byte("-----BEGIN")) != len(blocks) || bytes.Count(data, []byte("-----END")) != len(blocks) {
		return nil, nil, errBrokenPEM
	}
	return blocks, rest, nil
}

// ClientConfig returns the present settings for dialling. The caller must not modify them.
func (k *Keys) ClientConfig() *tls.Config { return k.current.Load().client }

// Dial shakes hands on a new connection to host:port.
func (k *Keys) Dial(ctx context.Context, socket net.Conn, address string) (net.Conn, error) {
	config := k.ClientConfig().Clone()
	config.ServerName, _, _ = net.SplitHostPort(address)
	conn, err := tlsconn.Client(ctx, socket, config)
	if err == nil {
		err = k.track(conn)
	}
	if err != nil {
		k.complain(socket, err)
		return nil, err
	}
	return conn, nil
}

// Accept shakes hands on an incoming TCP connection. The result's remote address tells
// service.CallerOf whose it is.
func (k *Keys) Accept(ctx context.Context, socket net.Conn) (net.Conn, error) {
	return k.accept(ctx, socket, k.current.Load().server)
}

// AcceptPreferringHTTP2 is Accept for a port that serves all its requests over HTTP/2 too. It reports whether the client offered HTTP/1.1.
func (k *Keys) AcceptPreferringHTTP2(ctx context.Context, socket net.Conn) (conn net.Conn, offeredHTTP1 bool, err error) {
	conn, err = k.accept(ctx, socket, &tls.Config{
		SessionTicketsDisabled: true,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			offeredHTTP1 = slices.Contains(hello.SupportedProtos, "http/1.1")
			return k.current.Load().http2First, nil
		},
	})
	return conn, offeredHTTP1, err
}

func (k *Keys) accept(ctx context.Context, socket net.Conn, config *tls.Config) (net.Conn, error) {
	address := share.Address(socket.RemoteAddr())
	defer k.turns.leave(address)
	conn, err := tlsconn.Server(ctx, socket, config, k.turns.join(address))
	if err == nil {
		err = k.track(conn)
	}
	if err != nil {
		k.complain(socket, err)
		return nil, err
	}
	if chains := conn.State().VerifiedChains; len(chains) > 0 {
		name := chains[0][0].Subject.CommonName
		caller := &service.Caller{Proxy: name != "" && slices.Contains(k.settings.Proxies, name)}
		if k.settings.CertAuth && !caller.Proxy {
			caller.Certified = api.Vouch(name)
		}
		conn.Remote = &service.CertifiedAddr{TCPAddr: socket.RemoteAddr().(*net.TCPAddr), Caller: caller}
	}
	return conn, nil
}

// Admits reports whether an accepted connection's certificate is good for the host of one of some
// addresses. A list of allowed names takes the place of this check.
func (k *Keys) Admits(conn net.Conn, addresses []string) bool {
	cert := conn.(*tlsconn.Conn).State().PeerCertificates[0]
	if len(k.settings.AllowedCNs)+len(k.settings.AllowedHostnames) > 0 || namesOneOf(cert, addresses) {
		return true
	}
	k.complain(conn, fmt.Errorf("the certificate %q names no member's host", cert.Subject.CommonName))
	return false
}

// complain logs a failed handshake, but not each one, nor a port scan or a lost connection.
func (k *Keys) complain(socket net.Conn, err error) {
	var broken *net.OpError
	if errors.Is(err, io.EOF) || errors.Is(err, context.Canceled) || errors.As(err, &broken) && broken.Op != "remote error" {
		return
	}
	if last, now := k.complainedAt.Load(), time.Now().UnixNano(); now-last > int64(complainEvery) && k.complainedAt.CompareAndSwap(last, now) {
		k.log.Warn("a TLS handshake failed", "with", socket.RemoteAddr(), "error", err)
	}
}
