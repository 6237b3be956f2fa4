package h2

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errElsewhere = status.Error(codes.Unavailable, "elsewhere")

func (s script) openAsEtcd(stream uint32, path string) script {
	return s.frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, stream, appendField(headersFor(path), "client-api-version", "3.6"))
}

// findAllMobile takes every client for one that has been served elsewhere.
func (f *fixture) findAllMobile() {
	for _, c := range f.list(false) {
		c.mu.Lock()
		c.failoverProbe.mobile = true
		c.mu.Unlock()
	}
	f.anyMobile.Store(true)
}

func expectBounce(t *testing.T, c rawClient, stream uint32) {
	t.Helper()
	if ended := next[*http2.HeadersFrame](t, c); ended.StreamID != stream || !ended.StreamEnded() {
		t.Fatalf("got %v, and not the end of stream %d", ended, stream)
	}
	frame, err := c.ReadFrame()
	must(t, err)
	if reset, ok := frame.(*http2.RSTStreamFrame); !ok || reset.StreamID != stream || reset.ErrCode != http2.ErrCodeRefusedStream {
		t.Fatalf("got %v, and not the refusal of stream %d", frame, stream)
	}
}

// A proxy might repeat a refused call by itself, and also pass on the error, on which its client repeats it too.
func TestABounceIsARefusalTooUnlessItGoesThroughAProxy(t *testing.T) {
	f := start(t, testLimits, true)
	bounce := func(s script) rawClient {
		c := f.play(t, s.openAsEtcd(1, "/t/Hold").frame(http2.FrameData, http2.FlagDataEndStream, 1, make([]byte, MessageHeadBytes)))
		(<-f.held).Redirect(errElsewhere)
		return c
	}
	expectBounce(t, bounce(opening()), 1)

	proxy := bounce(appendSettings(opening(), http2.Setting{ID: http2.SettingEnablePush}))
	next[*http2.HeadersFrame](t, proxy)
	_, _ = proxy.Write(script{}.ping("are you?"))
	if frame, err := proxy.ReadFrame(); err != nil || frame.Header().Type != http2.FramePing {
		t.Errorf("the proxy then got %v: %v", frame, err)
	}
}

// gRPC repeats no large call, and none a second time. Their clients do, if they end with the right error.
func TestNoneOfACrowdWithLargeRequestsIsAbandoned(t *testing.T) {
	const crowd = 100
	f := start(t, testLimits, true)
	var conns []*grpc.ClientConn
	for range crowd {
		conn := f.dial(t)
		must(t, conn.Invoke(t.Context(), "/t/Echo", []byte{}, new([]byte)))
		conns = append(conns, conn)
	}
	f.findAllMobile()
	var unread []grpc.ClientStream
	f.AbandonMobile(func(net.Addr, bool) {
		for _, conn := range conns[len(unread):] {
			call, err := conn.NewStream(t.Context(), new(grpc.StreamDesc), "/t/Hold")
			must(t, err)
			must(t, call.SendMsg(make([]byte, 300_000)))
			unread = append(unread, call)
		}
	}, errElsewhere)
	for _, call := range unread {
		if err := call.RecvMsg(new([]byte)); !errors.Is(err, errElsewhere) {
			t.Fatalf("a call ended with %v", err)
		}
	}
	for f.Conns() > 0 {
		time.Sleep(time.Millisecond)
	}
	if len(unread) != crowd || len(f.held) > 0 {
		t.Errorf("%d of %d calls began though they were bounced", len(f.held), len(unread))
	}
}

func TestACallBeyondThoseThatWereBouncedUnreadIsServed(t *testing.T) {
	f := start(t, testLimits, true)
	c := f.play(t, opening().ping("are you?"))
	next[*http2.PingFrame](t, c)
	f.findAllMobile()
	f.AbandonMobile(func(net.Addr, bool) {}, errElsewhere)
	for i := range uint32(leastUnreadCalls) {
		expectBounce(t, c, 2*i+1)
	}
	const beyond = 2*leastUnreadCalls + 1
	_, _ = c.Write(script{}.call(beyond-2, "/t/Echo", nil).call(beyond, "/t/Echo", nil))
	if answer := next[*http2.DataFrame](t, c); answer.StreamID != beyond {
		t.Errorf("got %v", answer)
	}
}
