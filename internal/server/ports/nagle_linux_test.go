package ports

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
	"github.com/quarrystone/steadyhand/internal/server/netio/rawtcp"
)

// A tellingListener also hands its connections to the test.
type tellingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l tellingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn
	}
	return conn, err
}

type idleBackend struct{ service.Backend }

func (idleBackend) Status() (*service.Status, <-chan struct{}) { return new(service.Status), nil }

// Under Nagle's algorithm, a request's body is not sent until its headers are acknowledged.
func TestHTTP1HeadersAreAcknowledgedBeforeTheAnswer(t *testing.T) {
	raw, err := rawtcp.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := tellingListener{raw, make(chan net.Conn, 1)}
	httpServer := NewHTTPServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		socket, _ := (<-l.accepted).(syscall.Conn).SyscallConn()
		quick := 0
		_ = socket.Control(func(fd uintptr) { quick, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK) })
		if quick != 1 {
			t.Error("acknowledgements wait for the answer")
		}
	}))
	defer httpServer.Close()
	etcdServer := etcdapi.NewServer(idleBackend{}, slog.New(slog.DiscardHandler))
	defer etcdServer.Close()

	ctx, stop := context.WithCancel(t.Context())
	var accepting sync.WaitGroup
	defer accepting.Wait()
	defer stop()
	accepting.Go(func() { AcceptClients(ctx, []net.Listener{l}, 0, nil, nil, nil, etcdServer, httpServer) })
	response, err := http.Get("http://" + l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
}
