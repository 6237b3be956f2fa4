package native

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// A stalledBackend holds up the poller with its first call, as a paused process would be.
type stalledBackend struct {
	*backend
	stalled, resume chan struct{}
}

func (b stalledBackend) Submit(c *service.Call) {
	if b.backend.Submit(c); len(b.calls) == 1 {
		close(b.stalled)
		<-b.resume
	}
}

func TestRequestsOfAClientThatHasHungUpAreDropped(t *testing.T) {
	b := stalledBackend{&backend{changed: make(chan struct{})}, make(chan struct{}), make(chan struct{})}
	s := NewServer(b, slog.New(slog.DiscardHandler))
	s.shards = poll.NewShards(1, (*conn).polled, newFlush) // A pause would hold up them all.
	defer s.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	send := func() net.Conn {
		near, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		far, _ := listener.Accept()
		s.ServeConn(far)
		api.NewFrameReader(near, api.MaxServerFrameBytes).Next() // or closing would reset the connection
		near.Write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Id: 1}))
		return near
	}
	defer send().Close()
	<-b.stalled
	send().Close()
	close(b.resume)
	for s.Clients() > 1 {
		time.Sleep(time.Millisecond)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.calls) != 1 {
		t.Errorf("%d calls were submitted", len(b.calls))
	}
}
