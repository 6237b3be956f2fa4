package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/tunnel"
)

// ErrNotNative ends calls, and new watches, once every endpoint has refused the native protocol for two seconds,
// both directly and in a gRPC stream, and none has ever taken it.
var ErrNotNative = status.Error(codes.FailedPrecondition, // the code that clientv3 gives any watch's error
	"steadyhand: the endpoint speaks only HTTP, and does not pass the gRPC stream "+tunnel.FullMethod+
		" to a replica or a relay that knows it; pass that or plain TCP through, or use clientv3.New")

const (
	// An HTTP server may wait for the end of a line, or for 24 bytes, before it objects. So it is sent both if it has said nothing for promptAfter.
	promptAfter = 200 * time.Millisecond
	// reopenRest is the least time between two attempts to have an endpoint count its tunnel as a user's.
	reopenRest = 10 * time.Second
	// A proxy may be starting, or lead elsewhere next time. So its refusals are believed only after notNativeAfter, and never if it has worked.
	notNativeAfter = 2 * time.Second
)

// connect returns a connection to a replica or a relay, and what has been read from it. It tunnels if the endpoint is a proxy.
func (l *link) connect(ctx context.Context) (net.Conn, []byte, error) {
	conn, first, err := l.connectDirectly(ctx)
	// Some proxies hang up without a word.
	hungUp := conn != nil && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET))
	if !hungUp && !errors.Is(err, ErrNotNative) {
		return conn, first, err
	}
	_ = conn.Close()
	stream, streamErr := l.openTunnel(ctx)
	switch {
	case streamErr != nil && hungUp:
		return nil, nil, err
	case streamErr != nil: // Either it knows no gRPC, or it has just stopped.
		return l.connectDirectly(ctx)
	}
	conn, first, streamErr = l.enterTunnel(ctx, stream)
	if status.Code(streamErr) == codes.Unimplemented {
		return nil, nil, ErrNotNative
	}
	return conn, first, streamErr
}

// connectDirectly returns the connection even with an error, if the preface was sent.
func (l *link) connectDirectly(ctx context.Context) (net.Conn, []byte, error) {
	conn, err := l.endpoint.address.connect(ctx, l.router.dial)
	if err != nil {
		return nil, nil, err
	}
	prompted := make(chan struct{})
	prompt := time.AfterFunc(promptAfter, func() {
		defer close(prompted)
		harmless := &api.Request{Command: &api.Command{Body: bytes.Repeat([]byte("\r\n"), 8)}}
		_, _ = conn.Write(api.AppendFrame(nil, api.Kind_KIND_PING, harmless)) // The read reports any failure.
	})
	first := make([]byte, len(statusLine))
	if _, err = io.ReadFull(conn, first); err == nil && isHTTP(first) {
		err = ErrNotNative
	}
	if !prompt.Stop() {
		<-prompted
	}
	return conn, first, err
}

const statusLine = "HTTP/"

// isHTTP reports whether the first bytes from a server begin a status line, or HTTP/2's SETTINGS or GOAWAY. In
// either of those the place of a native frame's kind has zero, which is no kind.
func isHTTP(first []byte) bool {
	const settings, goAway = "\x04\x00", "\x07\x00"
	return string(first) == statusLine || string(first[3:]) == settings || string(first[3:]) == goAway
}

// openTunnel opens a stream on a gRPC connection of its own, which is closed when ctx ends.
func (l *link) openTunnel(ctx context.Context) (grpc.ClientStream, error) {
	r, a := l.router, l.endpoint.address
	security, authority := insecure.NewCredentials(), a.target
	if a.tls != nil {
		security = credentials.NewTLS(a.tls)
	}
	if a.network == "unix" {
		authority = "localhost"
	}
	conn, err := grpc.NewClient("passthrough:///"+authority, append([]grpc.DialOption{
		grpc.WithTransportCredentials(security),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return r.dial(ctx, a.network, a.target) }),
	}, r.tunnelOptions...)...)
	if err != nil {
		return nil, err
	}
	r.readers.Go(func() {
		<-ctx.Done()
		_ = conn.Close()
	})
	r.mu.Lock()
	token := string(r.pool.latestToken)
	r.mu.Unlock()
	l.shownToken = token
	var md metadata.MD
	// It may be one that no header can hold.
	if token != "" && !strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		md = metadata.Pairs(rpctypes.TokenFieldNameGRPC, token)
	}
	return conn.NewStream(metadata.NewOutgoingContext(ctx, md), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, tunnel.FullMethod)
}

// enterTunnel is connectDirectly within a stream.
func (l *link) enterTunnel(ctx context.Context, stream grpc.ClientStream) (net.Conn, []byte, error) {
	_ = stream.SendMsg(wrapperspb.Bytes([]byte(api.Preface))) // RecvMsg reports any failure.
	var first wrapperspb.BytesValue
	err := stream.RecvMsg(&first)
	if l.asStranger = err == nil && len(first.Value) == 0; l.asStranger {
		err = stream.RecvMsg(&first)
	}
	if err != nil {
		return nil, nil, err
	}
	outer, inner := net.Pipe()
	context.AfterFunc(ctx, func() { _ = inner.Close() })
	l.router.readers.Go(func() { tunnel.Send(stream, outer) })
	l.router.readers.Go(func() { tunnel.Receive(stream, outer) })
	return inner, first.Value, nil
}

// tokenInUse has tunnels name a token from now on, and opens afresh those that count as a stranger's.
func (r *router) tokenInUse(token []byte, now time.Time) {
	r.pool.latestToken = token
	for _, e := range r.pool.endpoints {
		if l := e.link; l == nil || !l.ready() || !l.asStranger || l.shownToken == string(token) {
			continue
		}
		if now.Sub(e.reopenedAt) >= reopenRest || e.reopenedLogins != r.account.logins {
			e.reopenedAt, e.reopenedLogins = now, r.account.logins
			r.policy.Reset(e.route)
			r.abandonTransfer(e.link)
			r.schedulePlan(now)
		}
	}
}

// refusals follow an endpoint's answers to the native protocol.
type refusals struct {
	first, latest time.Time // of those in a row
	hasWorked     bool
}

// note is told why a connection ended.
func (f *refusals) note(err error, now time.Time) {
	if !errors.Is(err, ErrNotNative) {
		*f = refusals{hasWorked: f.hasWorked}
		return
	}
	f.first, f.latest = earlier(f.first, now), now
}

// onlyHTTP reports whether ErrNotNative applies.
func (p *pool) onlyHTTP() bool {
	mayBeNative := func(e *endpoint) bool {
		return e.refusals.hasWorked || e.refusals.latest.Sub(e.refusals.first) < notNativeAfter
	}
	return len(p.endpoints) > 0 && !slices.ContainsFunc(p.distinct(), mayBeNative)
}
