package etcdapi

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

func TestANewcomerWhoTookAnothersPlaceIsLetInWhenThatOneReturns(t *testing.T) {
	t.Parallel()
	f := &fixture{fakeBackend: newFakeBackend()}
	relay := struct{ service.Backend }{f.fakeBackend}
	f.serve(t, NewServer(relay, slog.New(slog.DiscardHandler)))
	f.answerAll(t, service.Answer{})
	f.server.Adopt(Starved)
	f.keepAdopting(t, Starved)
	f.server.expectBack(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(f.address)), true)
	ctx, cancel := context.WithTimeout(t.Context(), maxParkTime/2)
	defer cancel()
	newcomer := promptClient(t, f)
	put := async(func() (any, error) { return newcomer.Put(ctx, "k", "v") })
	for f.inLobby() == 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	f.dial(t).Connect()
	if err := <-put; err != nil {
		t.Error(err)
	}
}

type connFrom struct {
	net.Conn
	host byte
}

func (c connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, c.host)} }

func TestAPlaceIsKeptWhileItsClientMayBeWaitingToBeAccepted(t *testing.T) {
	s := start(t).server
	s.callGate.adopt(Starved)
	s.goodbyes = make(chan struct{})
	defer func() { s.parkedConns = parkedConns{} }()
	synctest.Test(t, func(t *testing.T) {
		s.starvedAt = time.Now()
		for host := range byte(3) {
			s.expectBack(connFrom{host: host}.RemoteAddr(), true)
		}
		for host, c := range []struct {
			after time.Duration
			why   string
			kept  bool
		}{
			{GoodbyeTime + time.Second, "nobody was being accepted", true},
			{placeKept - time.Second, "others were still being accepted", true},
			{placeKept + time.Second, "nobody had come for long", false},
		} {
			for began := time.Now(); time.Since(began) < c.after; time.Sleep(50 * time.Millisecond) {
				s.PutsOffAccepting()
				s.Adopt(Starved)
			}
			if kept := s.parkedConns.enter(h2.Socket{Conn: connFrom{host: byte(host)}}); kept != c.kept {
				t.Errorf("%s, and kept is %v", c.why, kept)
			}
		}
	})
}

func TestAGuestThatHasBackedOffHasItsWholeWaitAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l parkedConns
		socket := h2.Socket{Conn: fromHost{host: 1}}
		l.expect(hostOf(socket.RemoteAddr()))
		l.enter(socket)
		l.dismiss(0)
		time.Sleep(time.Minute)
		l.enter(socket)
		if l.dismiss(maxParkTime); len(l.waiting) == 0 {
			t.Error("it is closed as it arrives, and so backs off further")
		}
	})
}
