package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/etcdapi"
	"github.com/quarrystone/steadyhand/internal/etcdapi/gateway"
	"github.com/quarrystone/steadyhand/internal/native"
	"github.com/quarrystone/steadyhand/internal/secure"
)

const (
	// greetingTimeout is how long a new connection has to show which protocol it speaks.
	greetingTimeout = 10 * time.Second
	http2Preface    = "PRI * HT"
)

func listen(flag string, urls []string, keys *secure.Keys) (listeners []net.Listener, err error) {
	for _, u := range urls {
		address, err := hostPort(u)
		if err != nil {
			return listeners, fmt.Errorf("%s: %w", flag, err)
		}
		l, err := net.Listen("tcp", address)
		if err != nil {
			return listeners, fmt.Errorf("%s: %w", flag, err)
		}
		if isHTTPS(u) {
			l = secureListener{l.(*net.TCPListener), keys}
		}
		listeners = append(listeners, l)
	}
	if len(listeners) == 0 {
		return nil, fmt.Errorf("%s is empty", flag)
	}
	return listeners, nil
}

func closeAll(listeners []net.Listener) {
	for _, l := range listeners {
		l.Close()
	}
}

// accept serves each connection on its own goroutine, until ctx and all of them have ended.
// It closes at once those whose descriptors are not below limit. Serve must begin with handshake.
// While busy, unless that is nil, connections are left waiting in the kernel.
func accept(ctx context.Context, listeners []net.Listener, limit uint64, busy func() bool, serve func(net.Listener, net.Conn)) {
	defer context.AfterFunc(ctx, func() { closeAll(listeners) })()
	var wg sync.WaitGroup
	for _, l := range listeners {
		wg.Go(func() {
			for {
				for busy != nil && busy() && ctx.Err() == nil {
					time.Sleep(50 * time.Millisecond)
				}
				switch conn, err := l.Accept(); {
				case err == nil && beyond(conn, limit):
					conn.Close()
				case err == nil:
					wg.Go(func() { serve(l, conn) })
				case errors.Is(err, net.ErrClosed):
					return
				default: // out of descriptors, most likely
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	wg.Wait()
}

// serveClients speaks the native protocol, gRPC and plain HTTP on the same ports.
func (n *node) serveClients(ctx context.Context, listeners []net.Listener) {
	nativeServer, etcdServer := native.NewServer(n, n.log), etcdapi.NewServer(n, n.log)
	nativeServer.LimitUnsent(n.cfg.Budget.UnsentBytes)
	nativeServer.LimitStreams(n.cfg.ClientLimits.Streams)
	etcdServer.LimitStreams(n.cfg.ClientLimits.Streams)
	httpServer := &http.Server{
		Handler: n.httpHandler(etcdServer), ConnContext: gateway.ConnContext,
		ReadHeaderTimeout: greetingTimeout, IdleTimeout: time.Minute,
	}
	n.monitor.servers.Store(&clientServers{nativeServer, etcdServer})
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() {
		n.steerStockClients(ctx, etcdServer)
		nativeServer.Close()
		etcdServer.Close()
		httpServer.Close()
	})
	acceptClients(ctx, listeners, n.cfg.ClientLimits.Connections, nativeServer, etcdServer, httpServer)
}

// acceptClients hands each connection, up to a limit, to the server of its protocol, until ctx ends.
func acceptClients(ctx context.Context, listeners []net.Listener, limit int, nativeServer *native.Server, etcdServer *etcdapi.Server, httpServer *http.Server) {
	clients := &headcount{limit: limit, native: nativeServer}
	accept(ctx, listeners, descriptorLimit(), etcdServer.Preoccupied, func(l net.Listener, socket net.Conn) {
		leave, room := clients.enter()
		if !room {
			socket.Close()
			return
		}
		conn := handshake(ctx, l, socket)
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
		default:
			_ = httpServer.Serve(&oneConn{conn: &rewoundConn{conn, greeting, leave}, address: conn.LocalAddr()})
		}
	})
}

// readGreeting reads the bytes that tell a connection's protocol. Once ctx has ended it fails even
// if they came, because conn is then being closed, and the native server's poller would wait for
// ever on a descriptor that was closed behind its back.
func readGreeting(ctx context.Context, conn net.Conn) ([]byte, error) {
	greeting := make([]byte, len(api.Preface))
	_ = conn.SetReadDeadline(time.Now().Add(greetingTimeout))
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	_, err := io.ReadFull(conn, greeting)
	if !stop() {
		return nil, ctx.Err()
	}
	_ = conn.SetReadDeadline(time.Time{})
	return greeting, err
}

func (n *node) httpHandler(etcdServer *etcdapi.Server) http.Handler {
	mux := http.NewServeMux()
	gateway.AddProbes(mux, n)
	gateway.AddAPI(mux, etcdServer.Local(), n.cfg.Gateway)
	n.addDiagnostics(mux)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		http.Error(w, "steadyhand: "+r.URL.Path+" is not implemented", http.StatusNotImplemented)
	})
	return mux
}

// oneConn is a listener that yields one connection, already accepted.
type oneConn struct {
	conn    net.Conn
	address net.Addr
}

func (l *oneConn) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *oneConn) Close() error   { return nil }
func (l *oneConn) Addr() net.Addr { return l.address }
