package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/native"
)

const fakeLatency = 3 * time.Millisecond

// What package routing, and the replicas' notices, promise.
const (
	noticePeriod      = time.Second
	urgentDialWait    = 40 * time.Millisecond
	electionGrace     = 500 * time.Millisecond
	replaceSpread     = 1500 * time.Millisecond
	silentAfter       = 2500 * time.Millisecond
	extraLifetime     = 5 * time.Second
	maxRebalanceDelay = 30 * time.Second
)

// A fakeCluster is real native servers over scripted backends that share one tiny store. Tests
// run it in a synctest bubble, so every duration in them is simulated and exact.
type fakeCluster struct {
	t        *testing.T
	replicas []*fakeReplica
	running  sync.WaitGroup

	mu      sync.Mutex
	events  []*mvccpb.Event // the one with revision n is at n-1
	results map[[2]uint64][]byte
}

type fakeReplica struct {
	cluster *fakeCluster
	id      uint64
	name    string
	server  *native.Server

	// Guarded by cluster.mu.
	status   service.Status
	changed  chan struct{}
	script   func(*service.Call) // replaces serve
	received []*service.Call
	dials    int
	down     bool
	thawed   chan struct{} // open while frozen
	delay    time.Duration // of each read and write
	conns    []net.Conn
	streams  []*fakeStream
}

// simulate runs a test against five replicas.
func simulate(t *testing.T, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFakeCluster(t, 5)) })
}

func newFakeCluster(t *testing.T, size int) *fakeCluster {
	c := &fakeCluster{t: t, results: map[[2]uint64][]byte{}}
	var members []service.Member
	for i := range size {
		r := &fakeReplica{cluster: c, id: uint64(i + 1), name: fmt.Sprintf("r%d:2379", i+1), changed: make(chan struct{})}
		members = append(members, service.Member{ID: r.id, Name: r.name, ClientURLs: []string{"http://" + r.name}})
		c.replicas = append(c.replicas, r)
	}
	for _, r := range c.replicas {
		r.status = service.Status{ClusterID: 77, MemberID: r.id, Leader: 1, Term: 4, Applied: 100, Serving: true, Members: members}
		r.server = native.NewServer(r, slog.New(slog.DiscardHandler))
	}
	t.Cleanup(func() {
		for _, r := range c.replicas {
			r.thaw()
			r.server.Close()
		}
		c.running.Wait()
	})
	return c
}

func (c *fakeCluster) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// client returns a client that has its home and its standby.
func (c *fakeCluster) client(opts ...func(*clientv3.Config, *options)) *clientv3.Client {
	cli := c.newClient(opts...)
	time.Sleep(replaceSpread)
	return cli
}

func (c *fakeCluster) newClient(opts ...func(*clientv3.Config, *options)) *clientv3.Client {
	cfg, o := clientv3.Config{Logger: zap.NewNop()}, options{dial: c.dial}
	for _, r := range c.replicas {
		cfg.Endpoints = append(cfg.Endpoints, r.name)
	}
	for _, opt := range opts {
		opt(&cfg, &o)
	}
	cli, err := newClient(cfg, o)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { cli.Close() })
	return cli
}

func withoutHedging(_ *clientv3.Config, o *options) { o.noHedging = true }

func withOneEndpoint(cfg *clientv3.Config, _ *options) { cfg.Endpoints = cfg.Endpoints[:1] }

func (c *fakeCluster) named(name string) *fakeReplica {
	return c.replicas[slices.IndexFunc(c.replicas, func(r *fakeReplica) bool { return r.name == name })]
}

// connected returns the replicas that cli has connections to, home first.
func (c *fakeCluster) connected(cli *clientv3.Client) (replicas []*fakeReplica) {
	synctest.Wait()
	r := cli.Watcher.(*watcher).r
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.pool.links {
		if l == r.pool.primary() {
			replicas = slices.Insert(replicas, 0, c.named(l.endpoint.name))
		} else {
			replicas = append(replicas, c.named(l.endpoint.name))
		}
	}
	return replicas
}

func (c *fakeCluster) home(cli *clientv3.Client) *fakeReplica { return c.connected(cli)[0] }

func (c *fakeCluster) dial(_ context.Context, _, target string) (net.Conn, error) {
	r := c.named(target)
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.dials++; r.down {
		return nil, errors.New("connection refused")
	}
	near, far := net.Pipe()
	r.conns = append(r.conns, far)
	c.running.Go(func() { r.accept(freezable{far, r}) })
	return near, nil
}

func (r *fakeReplica) accept(conn net.Conn) {
	preface := make([]byte, len(api.Preface))
	if _, err := io.ReadFull(conn, preface); err != nil || string(preface) != api.Preface {
		conn.Close()
		return
	}
	r.server.ServeConn(conn)
}

// A freezable connection passes nothing while its replica is frozen.
type freezable struct {
	net.Conn
	r *fakeReplica
}

func (f freezable) wait() {
	var thawed chan struct{}
	var delay time.Duration
	if f.r.cluster.locked(func() { thawed, delay = f.r.thawed, f.r.delay }); thawed != nil {
		<-thawed
	}
	time.Sleep(delay)
}

func (f freezable) Read(p []byte) (int, error)  { defer f.wait(); return f.Conn.Read(p) }
func (f freezable) Write(p []byte) (int, error) { f.wait(); return f.Conn.Write(p) }

func (r *fakeReplica) freeze() { r.cluster.locked(func() { r.thawed = make(chan struct{}) }) }

func (r *fakeReplica) thaw() {
	r.cluster.locked(func() {
		if r.thawed != nil {
			close(r.thawed)
			r.thawed = nil
		}
	})
}

func (r *fakeReplica) kill() {
	r.cluster.locked(func() {
		r.down = true
		for _, conn := range r.conns {
			conn.Close()
		}
	})
}

func (r *fakeReplica) follow(script func(*service.Call)) {
	r.cluster.locked(func() { r.script = script })
}

func (c *fakeCluster) follow(script func(*service.Call)) {
	for _, r := range c.replicas {
		r.follow(script)
	}
}

func ignore(*service.Call) {}

func answer(a service.Answer) func(*service.Call) {
	return func(call *service.Call) { call.Done(a) }
}

func (r *fakeReplica) update(change func(*service.Status)) {
	r.cluster.locked(func() {
		r.status.Members = slices.Clone(r.status.Members)
		change(&r.status)
		close(r.changed)
		r.changed = make(chan struct{})
	})
}

func (c *fakeCluster) update(change func(*service.Status)) {
	for _, r := range c.replicas {
		r.update(change)
	}
}

// verdict is a status change after which just the given replicas are slow.
func verdict(slow ...*fakeReplica) func(*service.Status) {
	return func(s *service.Status) {
		s.Applied++
		for i := range s.Members {
			s.Members[i].Slow = ""
		}
		for _, r := range slow {
			s.Members[r.id-1].Slow = "cpu"
		}
	}
}

func (r *fakeReplica) calls() (calls []*service.Call) {
	r.cluster.locked(func() { calls = slices.Clone(r.received) })
	return calls
}

func (c *fakeCluster) calls() (calls []*service.Call) {
	for _, r := range c.replicas {
		calls = append(calls, r.calls()...)
	}
	return calls
}

func (c *fakeCluster) dials() (n int) {
	c.locked(func() {
		for _, r := range c.replicas {
			n += r.dials
		}
	})
	return n
}

func (c *fakeCluster) revision() (n int) {
	c.locked(func() { n = len(c.events) })
	return n
}

func (r *fakeReplica) Status() (*service.Status, <-chan struct{}) {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	status := r.status
	return &status, r.changed
}

func (r *fakeReplica) AcceptRisk(context.Context, []byte, []byte, int64) error {
	return errors.New("nothing to accept")
}

func (*fakeReplica) Tenant(_ []byte, address share.Tenant) share.Tenant { return address }

func (r *fakeReplica) Submit(call *service.Call) {
	script := r.cluster.serveAfter(fakeLatency)
	r.cluster.locked(func() {
		if r.received = append(r.received, call); r.script != nil {
			script = r.script
		}
	})
	script(call)
}

func (c *fakeCluster) serveAfter(delay time.Duration) func(*service.Call) {
	return func(call *service.Call) {
		c.running.Go(func() {
			time.Sleep(delay)
			call.Done(service.Answer{Body: c.apply(call.Command)})
		})
	}
}

// apply runs a put once for each identity. Lease 404 is missing; all else succeeds emptily.
func (c *fakeCluster) apply(command *api.Command) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	header := &pb.ResponseHeader{Revision: int64(len(c.events))}
	switch command.Op {
	case api.Op_OP_PUT:
		identity := [2]uint64{command.Session, command.Sequence}
		if c.results[identity] == nil {
			put := new(pb.PutRequest)
			proto.Unmarshal(command.Body, put)
			header.Revision++
			c.events = append(c.events, &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: put.Key, Value: put.Value, ModRevision: header.Revision}})
			c.results[identity] = encode(&pb.PutResponse{Header: header})
			for _, r := range c.replicas {
				for _, s := range r.streams {
					s.catchUp()
				}
			}
		}
		return c.results[identity]
	case api.Op_OP_LEASE_RENEW:
		renewal := new(pb.LeaseKeepAliveRequest)
		if proto.Unmarshal(command.Body, renewal); renewal.ID != 404 {
			return encode(&pb.LeaseKeepAliveResponse{Header: header, ID: renewal.ID, TTL: 3})
		}
	}
	return encode(&pb.RangeResponse{Header: header})
}

func encode(m proto.Message) []byte {
	body, _ := proto.Marshal(m)
	return body
}

// A fakeStream serves one watch of one key. It is guarded by the cluster's mutex.
type fakeStream struct {
	cluster        *fakeCluster
	sink           service.WatchSink
	create         *pb.WatchCreateRequest
	next           int64
	sentBytes      int
	paused, closed bool
}

func (r *fakeReplica) OpenWatch(sink service.WatchSink, _ []byte, _ share.Holder) service.WatchStream {
	s := &fakeStream{cluster: r.cluster, sink: sink}
	r.cluster.locked(func() { r.streams = append(r.streams, s) })
	return s
}

func (r *fakeReplica) lastStream() (s *fakeStream) {
	synctest.Wait()
	r.cluster.locked(func() { s = r.streams[len(r.streams)-1] })
	return s
}

func (s *fakeStream) Request(request *pb.WatchRequest) {
	s.cluster.locked(func() {
		now := int64(len(s.cluster.events))
		if create := request.GetCreateRequest(); create != nil {
			if s.create, s.next = create, create.StartRevision; s.next == 0 {
				s.next = now + 1
			}
			s.send(&pb.WatchResponse{Created: true})
			s.catchUp()
		} else if s.next > now {
			s.send(&pb.WatchResponse{WatchId: -1})
		}
	})
}

func (s *fakeStream) send(resp *pb.WatchResponse) {
	resp.Header = &pb.ResponseHeader{Revision: int64(len(s.cluster.events))}
	body := encode(resp)
	s.sentBytes += len(body)
	s.paused = !s.sink.Send(body[:1], body[1:])
}

func (s *fakeStream) catchUp() {
	for ; s.create != nil && !s.paused && !s.closed && s.next <= int64(len(s.cluster.events)); s.next++ {
		if e := s.cluster.events[s.next-1]; string(e.Kv.Key) == string(s.create.Key) {
			s.send(&pb.WatchResponse{Events: []*mvccpb.Event{e}})
		}
	}
}

func (s *fakeStream) Resume() { s.cluster.locked(func() { s.paused = false; s.catchUp() }) }
func (s *fakeStream) Close()  { s.cluster.locked(func() { s.closed = true }) }

// put writes, and returns who answered and how long that took.
func put(t *testing.T, cli *clientv3.Client, key, value string) (member uint64, took time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	start := time.Now()
	resp, err := cli.Put(ctx, key, value)
	if err != nil {
		t.Errorf("put: %v", err)
		return 0, 0
	}
	return resp.Header.MemberId, time.Since(start)
}

// offer starts n writes, one every gap, and returns a function that waits and counts failures.
func offer(cli *clientv3.Client, n int, gap, timeout time.Duration) (wait func() (failed int)) {
	errs := make(chan error, n)
	for range n {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			_, err := cli.Put(ctx, "k", "v")
			errs <- err
		}()
		time.Sleep(gap)
	}
	return func() (failed int) {
		for range n {
			if <-errs != nil {
				failed++
			}
		}
		return failed
	}
}
