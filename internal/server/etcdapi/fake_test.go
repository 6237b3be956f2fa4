package etcdapi

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A fakeBackend leaves every call and watch for the test to answer.
type fakeBackend struct {
	calls   chan *service.Call
	watches chan *fakeWatch

	mu      sync.Mutex
	status  service.Status
	changed chan struct{}
}

type fakeWatch struct {
	sink     service.WatchSink
	requests chan *pb.WatchRequest
	resumed  chan struct{}
	closed   chan struct{}
}

func newFakeBackend() *fakeBackend {
	return &fakeBackend{
		calls:   make(chan *service.Call, 1000),
		watches: make(chan *fakeWatch, 10),
		status:  service.Status{HeaderClusterID: 7, MemberID: 8, Leader: 8, Term: 9, Serving: true},
		changed: make(chan struct{}),
	}
}

func (b *fakeBackend) Submit(c *service.Call) {
	if c.Command.Op == api.Op_OP_AUTHORIZE { // authentication is off
		c.Done(service.Answer{})
		return
	}
	b.calls <- c
}

func (b *fakeBackend) AcceptRisk(context.Context, []byte, []byte, int64) error { return nil }

func (*fakeBackend) Tenant(_ []byte, address share.Tenant) share.Tenant { return address }

func (b *fakeBackend) Snapshot(context.Context, []byte, bool, io.Writer) error { return nil }
func (b *fakeBackend) MoveLeader(context.Context, []byte, uint64) error        { return nil }

func (b *fakeBackend) FreshStatus(context.Context) *service.Status {
	st, _ := b.Status()
	return st
}

func (b *fakeBackend) OpenWatch(sink service.WatchSink, _ []byte, _ share.Holder) service.WatchStream {
	w := &fakeWatch{sink, make(chan *pb.WatchRequest, 10), make(chan struct{}, 1000), make(chan struct{})}
	b.watches <- w
	return w
}

func (b *fakeBackend) Status() (*service.Status, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return new(b.status), b.changed
}

func (b *fakeBackend) update(change func(*service.Status)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change(&b.status)
	close(b.changed)
	b.changed = make(chan struct{})
}

// answerAll gives every call the same answer until the test ends.
func (b *fakeBackend) answerAll(t testing.TB, a service.Answer) {
	go func() {
		for {
			select {
			case c := <-b.calls:
				c.Done(a)
			case <-t.Context().Done():
				return
			}
		}
	}()
}

func (w *fakeWatch) Request(r *pb.WatchRequest) { w.requests <- r }
func (w *fakeWatch) Resume()                    { w.resumed <- struct{}{} }
func (w *fakeWatch) Close()                     { close(w.closed) }

type fixture struct {
	*fakeBackend
	server  *Server
	address string
}

// start applies the settings before it serves. To the race detector, a later one would not come before the calls that follow it.
func start(t testing.TB, settings ...func(*Server)) *fixture {
	f := &fixture{fakeBackend: newFakeBackend()}
	server := NewServer(f.fakeBackend, slog.New(slog.DiscardHandler))
	for _, set := range settings {
		set(server)
	}
	f.serve(t, server)
	return f
}

func withMemory(messageBytes, callBytes int) func(*Server) {
	return func(s *Server) { s.LimitMemory(messageBytes, callBytes) }
}

func withCrowd(clients int) func(*Server) {
	return func(s *Server) { s.crowd = clients }
}

func (f *fixture) serve(t testing.TB, server *Server) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f.server, f.address = server, l.Addr().String()
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			f.server.ServeConn(conn, nil, nil)
		}
	}()
	t.Cleanup(func() {
		l.Close()
		f.server.Close()
	})
}

func (f *fixture) dial(t testing.TB) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+f.address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func encode(m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return b
}

// async makes a call in the background, and delivers its error.
func async[T any](call func() (T, error)) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := call()
		done <- err
	}()
	return done
}

// The server takes a backend that is no Maintainer for a relay's.
var _ service.Maintainer = (*fakeBackend)(nil)
