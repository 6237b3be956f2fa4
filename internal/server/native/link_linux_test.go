package native

import (
	"log/slog"
	"net"
	"testing"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/netio/egress"
)

func TestOnlyRenewalsAreTakenAheadOfTheOtherAnswers(t *testing.T) {
	c := &conn{queue: []outgoing{{id: 1}, {id: 2, renews: true}, {id: 3}}}
	if b, ok := c.takeRenewals(); !ok || len(b.frames) != 1 || b.frames[0].id != 2 || len(c.queue) != 2 || c.queue[1].id != 3 {
		t.Errorf("it took %v, and left %v", b.frames, c.queue)
	}
	if _, ok := c.takeRenewals(); ok || c.writing {
		t.Error("with no renewal left, it became the writer")
	}
}

type answeringBackend struct{ *backend }

func (answeringBackend) Submit(c *service.Call) { c.Done(service.Answer{Body: make([]byte, 1<<20)}) }

func TestAClientOnThisMachineDoesNotWaitForTheLink(t *testing.T) {
	s := NewServer(answeringBackend{&backend{changed: make(chan struct{})}}, slog.New(slog.DiscardHandler))
	s.SendBy(egress.New(1)) // The answer would take days.
	defer s.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, _ := listener.Accept()
	s.ServeConn(far)
	near.Write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Id: 1}))
	frames := api.NewFrameReader(near, api.MaxServerFrameBytes)
	for kind := api.Kind_KIND_NOTICE; kind != api.Kind_KIND_ANSWER; {
		if kind, _, err = frames.Next(); err != nil {
			t.Fatal(err)
		}
	}
}
