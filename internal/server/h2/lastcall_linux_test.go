package h2

import (
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
)

func (f *fixture) dismissAll() {
	f.findAllMobile()
	f.DismissMobile(func(net.Addr, bool) {}, errElsewhere)
}

func TestADismissedClientIsToldWhichOfItsCallsNeverArrived(t *testing.T) {
	t.Parallel()
	f := start(t, testLimits, true)
	client := f.play(t, opening().call(1, "/t/Hold", nil).openAsEtcd(3, "/t/Hold").ping("are you?"))
	running := <-f.held
	next[*http2.PingFrame](t, client)
	f.dismissAll()
	if got := next[*http2.GoAwayFrame](t, client).LastStreamID; got != maxStreamID {
		t.Fatalf("the GOAWAY names stream %d", got)
	}
	for i := range uint32(leastUnreadCalls) {
		expectBounce(t, client, 5+2*i)
	}
	ended := next[*http2.HeadersFrame](t, client)
	for ended.StreamID > 3 {
		ended = next[*http2.HeadersFrame](t, client)
	}
	if ended.StreamID != 3 || !ended.StreamEnded() {
		t.Fatalf("got %v, and not the end of the call whose request is missing", ended)
	}
	running.Reply([]byte("done"))
	if answer := next[*http2.DataFrame](t, client); answer.StreamID != 1 {
		t.Errorf("got %v, and not the answer to the call that had started", answer)
	}
}

func TestAClientThatHasYetToGetItsDismissalIsStillRead(t *testing.T) {
	t.Parallel()
	f := start(t, testLimits, true)
	client := f.play(t, opening().ping("are you?"))
	next[*http2.PingFrame](t, client)
	for served := f.list(false)[0].raw; served.Unacknowledged() < 128<<10; time.Sleep(100 * time.Millisecond) {
		served.TryWrite(make([]byte, 256<<10)) // which the client never reads
	}
	f.dismissAll()
	time.Sleep(2 * lastCallEvery)
	_, _ = client.Write(script{}.call(1, "/t/Hold", nil))
	select {
	case <-f.held:
	case <-time.After(10 * time.Second):
		t.Error("its call was dropped, though it might have been too large for gRPC to repeat")
	}
}

func TestADismissedClientsLostPacketsAreSentAgainEachSecond(t *testing.T) {
	const tcpMaxRetransmitTimeout = 44
	f := start(t, testLimits, true)
	next[*http2.PingFrame](t, f.play(t, opening().ping("are you?")))
	f.dismissAll()
	socket, err := f.list(false)[0].raw.SyscallConn()
	must(t, err)
	must(t, socket.Control(func(fd uintptr) {
		millis, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpMaxRetransmitTimeout)
		if isOldKernel := errors.Is(err, unix.ENOPROTOOPT); !isOldKernel && millis != 1000 {
			t.Errorf("it may wait for %d ms: %v", millis, err)
		}
	}))
}

func TestAbandoningEndsTheCallsThatHavePartlyArrived(t *testing.T) {
	f := start(t, testLimits, true)
	client := f.play(t, opening().openAsEtcd(1, "/t/Hold").send(1, 30_000, 20_000).ping("are you?"))
	next[*http2.PingFrame](t, client)
	f.findAllMobile()
	f.AbandonMobile(func(net.Addr, bool) {}, errElsewhere)
	if ended := next[*http2.HeadersFrame](t, client); !ended.StreamEnded() {
		t.Errorf("got %v, and not the end of the call", ended)
	}
}

func TestAnAbandonedClientWhoseAnswerNeedsMoreWindowIsReadBeforeThoseWhoLeft(t *testing.T) {
	const waiting, leaving = 48, 8 * unmutedAtOnce
	f := start(t, testLimits, true)
	var clients []rawClient
	for i := range waiting + leaving {
		c := f.play(t, opening().call(1, "/t/Hold", nil))
		if call := <-f.held; i < waiting {
			call.Reply(make([]byte, defaultWindow))
		} else {
			call.Reply()
		}
		next[*http2.HeadersFrame](t, c)
		clients = append(clients, c)
	}
	f.findAllMobile()
	f.AbandonMobile(func(net.Addr, bool) {}, errElsewhere)
	for _, c := range clients[:waiting] {
		_, _ = c.Write(appendWords(appendWords(nil, http2.FrameWindowUpdate, 0, 100), http2.FrameWindowUpdate, 1, 100))
	}
	for _, c := range clients[waiting:] {
		_ = c.Conn.(*net.TCPConn).CloseWrite()
	}
	for f.Conns() > waiting+leaving/8 {
		time.Sleep(time.Millisecond)
	}
	f.shards.AwaitFlushed()
	if slices.ContainsFunc(f.list(false), (*conn).hasUnsent) {
		t.Error("an answer still waits, though most of those who left have been seen off")
	}
}
