package client

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
)

// ErrNotNative ends calls, and new watches, while every endpoint answers the native protocol in HTTP.
var ErrNotNative = status.Error(codes.FailedPrecondition, // the code that clientv3 gives any watch's error
	"steadyhand: the endpoint speaks only HTTP, as a gRPC proxy or etcd does; "+
		"client.New needs plain TCP to a replica or a relay, so pass that through, or use clientv3.New")

// An HTTP server may wait for the end of a line, or for 24 bytes, before it objects. So it is sent both if it has said nothing for promptAfter.
const promptAfter = 200 * time.Millisecond

// promptHTTP sends them in a ping, which is harmless to a replica.
func (l *link) promptHTTP() {
	l.router.mu.Lock()
	defer l.router.unlock()
	if l.received.Load() == 0 {
		l.enqueue(api.Kind_KIND_PING, &api.Request{Command: &api.Command{Body: bytes.Repeat([]byte("\r\n"), 8)}})
	}
}

// isHTTP reports whether the first bytes from a server are a status line, or HTTP/2's SETTINGS or GOAWAY. In
// either of those the place of a native frame's kind has zero, which is no kind.
func isHTTP(first []byte) bool {
	const settings, goAway = "\x04\x00", "\x07\x00"
	return len(first) >= 5 && (string(first[:5]) == "HTTP/" || string(first[3:5]) == settings || string(first[3:5]) == goAway)
}

// onlyHTTP reports whether every endpoint's latest connection was answered in HTTP.
func (p *pool) onlyHTTP() bool {
	mayBeNative := func(e *endpoint) bool { return !errors.Is(e.failure, ErrNotNative) }
	return len(p.endpoints) > 0 && !slices.ContainsFunc(p.endpoints, mayBeNative)
}
