package ports

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
	"github.com/quarrystone/steadyhand/internal/server/h2"
	"github.com/quarrystone/steadyhand/internal/server/native"
	"github.com/quarrystone/steadyhand/internal/server/netio/rawtcp"
	"github.com/quarrystone/steadyhand/internal/server/netio/unread"
)

const http2Preface = "PRI * HT"

// AcceptClients hands each connection, up to a limit, to the server of its protocol, until ctx ends.
// The gauge, if not nil, is given those of the native protocol and gRPC. Crowded, if not nil, says that memory is short for more.
// The HTTP server must come from AllowHTTP2.
func AcceptClients(
	ctx context.Context, listeners []net.Listener, limit int, crowded func() bool, gauge *unread.Gauge,
	nativeServer *native.Server, etcdServer *etcdapi.Server, httpServer *http.Server,
) {
	clients := &headcount{limit: limit, crowded: crowded, native: nativeServer}
	etcdServer.AcceptTunnels(func(conn net.Conn) { serveTunnel(ctx, conn, clients) })
	all := clientRoom(limit)
	all.busy = etcdServer.PutsOffAccepting
	Accept(ctx, listeners, all, func(l net.Listener, socket net.Conn) {
		leave, room := clients.enter()
		if !room {
			socket.Close()
			return
		}
		var offeredHTTP1 bool
		conn := handshake(ctx, l, socket, func(keys *secure.Keys, ctx context.Context, socket net.Conn) (conn net.Conn, err error) {
			conn, offeredHTTP1, err = keys.AcceptPreferringHTTP2(ctx, socket)
			return conn, err
		})
		if conn == nil {
			leave()
			return
		}
		switch greeting, err := readGreeting(ctx, conn); {
		case err != nil:
			leave()
			conn.Close()
		case string(greeting) == api.Preface:
			leave()
			gauge.Add(socket)
			nativeServer.ServeConn(conn)
		case api.IsOtherPreface(greeting):
			refuseVersion(conn, greeting)
			leave()
		case string(greeting) == http2Preface && offeredHTTP1:
			serveHTTP2(httpServer, &rewoundConn{Conn: conn, unread: greeting, leave: leave})
		case string(greeting) == http2Preface:
			gauge.Add(socket)
			etcdServer.ServeConn(conn, greeting, leave)
		case answersAsHTTP1(greeting):
			ServeHTTP(httpServer, &rewoundConn{Conn: conn, unread: greeting, leave: leave, socket: socket, accepted: rawtcp.Accepted(socket)})
		default:
			hangUp(conn)
			leave()
		}
	})
}

// serveTunnel takes a connection that came in a gRPC stream. It counts like any other, and may speak only the native protocol.
func serveTunnel(ctx context.Context, conn net.Conn, clients *headcount) {
	leave, room := clients.enter()
	if !room {
		conn.Close()
		return
	}
	defer leave()
	switch greeting, err := readGreeting(ctx, conn); {
	case err == nil && string(greeting) == api.Preface:
		leave()
		clients.native.ServeConn(conn)
	case err == nil && api.IsOtherPreface(greeting):
		refuseVersion(conn, greeting)
	default:
		conn.Close()
	}
}

// hangUp closes a connection in order. Closing it with input unread would reset it.
func hangUp(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	}
	_, _ = io.CopyN(io.Discard, conn, h2.MaxHeaderBytes)
}

// answersAsHTTP1 reports whether a greeting is HTTP/1, or so unlike it that an HTTP error is the most helpful
// answer, as for TLS sent to a plain port. What remains is an unknown method. That is how a damaged HTTP/2
// preface looks, and RFC 9113 answers one by closing the connection.
func answersAsHTTP1(greeting []byte) bool {
	method, _, _ := strings.Cut(string(greeting), " ")
	switch method {
	case "GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "CONNECT", "TRACE":
		return true
	}
	return strings.ContainsFunc(method, func(r rune) bool { return r < 'A' || r > 'Z' })
}

// readGreeting reads the bytes that tell a connection's protocol. Once ctx has ended it fails even
// if they came, because conn is then being closed, and the native server's poller would wait for
// ever on a descriptor that was closed behind its back.
func readGreeting(ctx context.Context, conn net.Conn) ([]byte, error) {
	greeting := make([]byte, len(api.Preface))
	_ = conn.SetReadDeadline(time.Now().Add(GreetingTimeout))
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	_, err := io.ReadFull(conn, greeting)
	if !stop() {
		return nil, ctx.Err()
	}
	_ = conn.SetReadDeadline(time.Time{})
	return greeting, err
}
