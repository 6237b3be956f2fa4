package client

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"path"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/dial"
	"github.com/quarrystone/steadyhand/api/tlsconn"
)

// An address is a parsed endpoint.
type address struct {
	network, target string
	tls             *tls.Config // nil for plain text
}

// parseAddress reads an endpoint as clientv3 does: https and unixs always use TLS, http never
// does, and the rest do if there is a configuration for it.
func parseAddress(endpoint string, config *tls.Config) address {
	a := address{network: "tcp", target: endpoint}
	secure := config != nil
	switch scheme, rest, _ := strings.Cut(endpoint, ":"); scheme {
	case "http", "https":
		a.target, _, _ = strings.Cut(strings.TrimPrefix(rest, "//"), "/")
		secure = scheme == "https"
	case "unix", "unixs":
		a.network, a.target = "unix", strings.TrimPrefix(rest, "//")
		secure = secure || scheme == "unixs"
	}
	if !secure {
		return a
	}
	return a.withTLS(config)
}

// addressOf is parseAddress for a client's endpoint. As in clientv3, one that began with TLS keeps it, whatever Sync brings.
func addressOf(endpoint string, cfg *clientv3.Config) address {
	a := parseAddress(endpoint, cfg.TLS)
	plain := func(first string) bool { return parseAddress(first, cfg.TLS).tls == nil }
	if a.tls != nil || slices.ContainsFunc(cfg.Endpoints, plain) {
		return a
	}
	return a.withTLS(cfg.TLS)
}

func (a address) withTLS(config *tls.Config) address {
	if a.tls = config.Clone(); a.tls == nil {
		a.tls = new(tls.Config)
	}
	a.tls.NextProtos = nil // Offering HTTP/2 would promise to speak it.
	if a.tls.ServerName == "" {
		a.tls.ServerName = path.Base(a.target)
		if host, _, err := net.SplitHostPort(a.tls.ServerName); err == nil {
			a.tls.ServerName = host
		}
	}
	return a
}

type dialFunc func(ctx context.Context, network, target string) (net.Conn, error)

// dialSocket leaves TCP keep-alives off, since notices show that a connection is alive.
func dialSocket(ctx context.Context, network, target string) (net.Conn, error) {
	d := &net.Dialer{KeepAlive: -1, Timeout: dial.Timeout}
	if network == "tcp" {
		return dial.TCP(ctx, d, target)
	}
	return d.DialContext(ctx, network, target)
}

// connect opens a connection and sends the preface. The connection is closed when ctx ends, which
// the caller must see to even after an error.
func (a address) connect(ctx context.Context, open dialFunc) (net.Conn, error) {
	socket, err := open(ctx, a.network, a.target)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	conn := socket
	if a.tls != nil {
		if conn, err = tlsconn.Client(ctx, socket, a.tls); err != nil {
			return nil, err
		}
	}
	_, err = io.WriteString(conn, api.Preface)
	return conn, err
}
