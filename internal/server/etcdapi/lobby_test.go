package etcdapi

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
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
	ctx, cancel := context.WithTimeout(t.Context(), lobbyPatience/2)
	defer cancel()
	newcomer := stockClient(t, f)
	put := async(func() (any, error) { return newcomer.Put(ctx, "k", "v") })
	for f.inLobby() == 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	f.dial(t).Connect()
	if err := <-put; err != nil {
		t.Error(err)
	}
}
