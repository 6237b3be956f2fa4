package ports

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/etcdapi"
	"github.com/quarrystone/steadyhand/internal/native"
)

const http2Preface = "PRI * HT"

// AcceptClients hands each connection, up to a limit, to the server of its protocol, until ctx ends.
func AcceptClients(ctx context.Context, listeners []net.Listener, limit int, nativeServer *native.Server, etcdServer *etcdapi.Server, httpServer *http.Server) {
	clients := &headcount{limit: limit, native: nativeServer}
	Accept(ctx, listeners, clientRoom(limit), etcdServer.Preoccupied, func(l net.Listener, socket net.Conn) {
		leave, room := clients.enter()
		if !room {
			socket.Close()
			return
		}
		conn := Handshake(ctx, l, socket)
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
			nativeServer.ServeConn(conn)
		case api.IsOtherPreface(greeting):
			refuseVersion(conn, greeting)
			leave()
		case string(greeting) == http2Preface:
			etcdServer.ServeConn(conn, greeting, leave)
		case answersAsHTTP1(greeting):
			ServeHTTP(httpServer, &rewoundConn{conn, greeting, leave})
		default:
			hangUp(conn)
			leave()
		}
	})
}

// hangUp closes a connection in order. Closing it with input unread would reset it.
func hangUp(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite()
	}
	_, _ = io.CopyN(io.Discard, conn, maxHTTPHeaderBytes)
}

// answersAsHTTP1 reports whether a greeting begins with a method, or is TLS, whose clients can tell from
// an HTTP error that they have the wrong scheme. Anything else may be a damaged HTTP/2 preface, which
// RFC 9113 answers by closing the connection.
func answersAsHTTP1(greeting []byte) bool {
	const tlsHandshake = 0x16
	switch method, _, _ := strings.Cut(string(greeting), " "); method {
	case "GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "CONNECT", "TRACE":
		return true
	}
	return greeting[0] == tlsHandshake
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
