package native

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.uber.org/goleak"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A backend records what it is given, and leaves the answering to the test.
type backend struct {
	mu      sync.Mutex
	status  service.Status
	changed chan struct{}
	calls   []*service.Call
	sources []*source
}

type source struct {
	service.WatchSink
	resumed, closed chan struct{}
	credential      []byte
}

func (*source) Request(*pb.WatchRequest) {}
func (s *source) Resume()                { s.resumed <- struct{}{} }
func (s *source) Close()                 { close(s.closed) }

func (b *backend) Submit(c *service.Call) {
	if string(c.Command.Body) == "panic" {
		panic("a bug")
	}
	if c.Command.Op == api.Op_OP_AUTHORIZE { // authentication is off
		c.Done(service.Answer{})
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.calls = append(b.calls, c)
}

func (b *backend) OpenWatch(sink service.WatchSink, credential []byte, _ share.Holder) service.WatchStream {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sources = append(b.sources, &source{sink, make(chan struct{}, 10), make(chan struct{}), credential})
	return b.sources[len(b.sources)-1]
}

func (b *backend) Status() (*service.Status, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	status := b.status
	return &status, b.changed
}

func (*backend) AcceptRisk(context.Context, []byte, []byte, int64) error { return nil }

// Party takes any token for its user's, if the status says that authentication is on.
func (b *backend) Tenant(credential []byte, address share.Tenant) share.Tenant {
	status, _ := b.Status()
	token, ok := api.ParseToken(credential)
	switch {
	case !status.AuthEnabled:
		return address
	case !ok:
		return share.Unauthenticated
	}
	return share.User(token.User)
}

// A rig is a server in simulated time, with a check at the end that nothing is still counted.
type rig struct {
	*testing.T
	*backend
	server *Server
}

func simulate(t *testing.T, test func(rig)) {
	synctest.Test(t, func(t *testing.T) {
		b := &backend{changed: make(chan struct{}), status: service.Status{Members: []service.Member{{ID: 1, Name: "a"}}}}
		s := NewServer(b, slog.New(slog.DiscardHandler))
		defer func() {
			s.Close()
			bytes := s.unsentBytes.Load() + s.unsentRoom.Total() + s.frameRoom.Total()
			if s.Clients() != 0 || bytes != 0 || s.streams.Total() != 0 {
				t.Errorf("left over: %d clients, %d bytes, %d streams", s.Clients(), bytes, s.streams.Total())
			}
			for _, source := range b.sources {
				<-source.closed
			}
		}()
		synctest.Wait()
		test(rig{t, b, s})
	})
}

// A peer is the client's end of a connection that has no buffer.
type peer struct {
	rig
	conn   net.Conn
	frames *api.FrameReader
}

func (r rig) connect() peer {
	near, far := net.Pipe()
	go r.server.ServeConn(far)
	synctest.Wait()
	return peer{r, near, api.NewFrameReader(near, api.MaxServerFrameBytes)}
}

// write returns when the server has done all that it will with the bytes.
func (p peer) write(bytes []byte) {
	go p.conn.Write(bytes)
	synctest.Wait()
}

func (p peer) request(n int) {
	for i := range n {
		p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Id: uint64(i)}))
	}
}

func (p peer) control(c *api.WatchControl) {
	p.write(api.AppendFrame(nil, api.Kind_KIND_WATCH_CONTROL, c))
}

// read decodes the next frame of the given kind.
func (p peer) read(want api.Kind, into interface{ UnmarshalVTUnsafe([]byte) error }) {
	p.Helper()
	defer synctest.Wait()
	for {
		kind, message, err := p.frames.Next()
		if err != nil {
			p.Fatalf("waiting for %v: %v", want, err)
		} else if kind == want {
			into.UnmarshalVTUnsafe(slices.Clone(message))
			return
		}
	}
}

func (p peer) notice() *api.Notice {
	n := new(api.Notice)
	p.read(api.Kind_KIND_NOTICE, n)
	return n
}

func (p peer) answer() *api.Answer {
	a := new(api.Answer)
	p.read(api.Kind_KIND_ANSWER, a)
	return a
}

func TestNotices(t *testing.T) {
	simulate(t, func(r rig) {
		p, other, start := r.connect(), r.connect(), time.Now()
		if n := p.notice(); len(n.Members) != 1 || time.Since(start) != 0 {
			r.Errorf("first notice = %v after %v", n, time.Since(start))
		}
		other.notice()
		p.notice()
		start = time.Now()
		if other.notice(); time.Since(start) == 0 {
			r.Error("periodic notices are not spread out")
		}
		if n := p.notice(); len(n.Members) != 0 || time.Since(start) != noticePeriod {
			r.Errorf("periodic notice = %v after %v", n, time.Since(start))
		}
		become := func(m service.Member) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.status.Members = []service.Member{m}
			close(r.changed)
			r.changed = make(chan struct{})
		}
		start = time.Now()
		slow := service.Member{ID: 1, Name: "a", Slow: "disk", Evidence: "300 ms"}
		slow.ClientURLs = []string{"http://a"}
		become(slow)
		if n := p.notice(); len(n.Members) != 1 || n.Members[0].Evidence != "300 ms" || time.Since(start) != 0 {
			r.Errorf("after a new address: %v after %v", n, time.Since(start))
		}
	})
}

// B2171: thousands of clients that are all sent the members at once are all late with their calls.
func TestASwapOfVotesReachesEachClientInItsTurn(t *testing.T) {
	simulate(t, func(r rig) {
		become := func(m service.Member) {
			r.mu.Lock()
			r.status.Members = []service.Member{m}
			close(r.changed)
			r.changed = make(chan struct{})
			r.mu.Unlock()
			synctest.Wait()
		}
		var peers []peer
		for range noticeTurns {
			peers = append(peers, r.connect())
			peers[len(peers)-1].notice()
		}
		// tell returns how many connections were sent the change at each instant.
		tell := func(m service.Member) map[time.Duration]int {
			start, told := time.Now(), make(chan time.Duration, len(peers))
			for _, p := range peers {
				go func() {
					for n := new(api.Notice); len(n.Members) == 0 || n.Members[0].Learner != m.Learner || n.Members[0].Standby != m.Standby; {
						kind, message, err := p.frames.Next()
						if n = new(api.Notice); err != nil || kind != api.Kind_KIND_NOTICE || n.UnmarshalVTUnsafe(message) != nil {
							return
						}
					}
					told <- time.Since(start)
				}()
			}
			become(m)
			time.Sleep(noticePeriod)
			if synctest.Wait(); len(told) != len(peers) {
				r.Fatalf("%d of %d connections had heard of %+v after %v", len(told), len(peers), m, noticePeriod)
			}
			counts := map[time.Duration]int{}
			for range peers {
				counts[<-told]++
			}
			return counts
		}
		voter := service.Member{ID: 1, Name: "a"}
		learner, standby := voter, voter
		learner.Learner, standby.Learner, standby.Standby = true, true, true
		for _, m := range []service.Member{standby, voter} {
			if counts := tell(m); len(counts) != noticeTurns {
				r.Errorf("the connections did not take turns to hear of %+v: %v", m, counts)
			}
		}
		for _, m := range []service.Member{learner, voter} { // These change whom a client may call.
			if counts := tell(m); counts[0] != len(peers) {
				r.Errorf("not every connection heard of %+v at once: %v", m, counts)
			}
		}
	})
}

func TestAVerdictWaitsForAFrameThatIsSentAnyway(t *testing.T) {
	simulate(t, func(r rig) {
		judge := func(verdicts ...string) {
			r.mu.Lock()
			r.status.Members = nil
			for i, verdict := range verdicts {
				r.status.Members = append(r.status.Members, service.Member{ID: uint64(i + 1), Slow: verdict, Harmless: verdict == "disk"})
			}
			close(r.changed)
			r.changed = make(chan struct{})
			r.mu.Unlock()
			synctest.Wait()
		}
		judge("", "", "")
		busy, idle := r.connect(), r.connect()
		busy.notice()
		idle.notice()
		busy.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Id: 7, Command: &api.Command{}}))

		start := time.Now()
		judge("", "cpu", "disk")
		r.calls[0].Done(service.Answer{})
		if n := busy.notice(); !slices.Equal(n.Slow, []uint64{2}) || time.Since(start) != 0 {
			r.Errorf("with an answer: %v after %v", n, time.Since(start))
		}
		busy.answer()
		if n := idle.notice(); !slices.Equal(n.Slow, []uint64{2}) || time.Since(start) == 0 {
			r.Errorf("to an idle client: %v after %v, want it in its turn", n, time.Since(start))
		}
	})
}

func TestAPingBringsANoticeAtOnce(t *testing.T) {
	simulate(t, func(r rig) {
		p := r.connect()
		p.notice()
		start := time.Now()
		p.write(api.AppendFrame(nil, api.Kind_KIND_PING, &api.Request{}))
		if p.notice(); time.Since(start) != 0 {
			r.Errorf("it came after %v", time.Since(start))
		}
	})
}

func TestAHedgeIsDeclinedInASharedStall(t *testing.T) {
	simulate(t, func(r rig) {
		const first, waited = 2, 10 * time.Millisecond
		p := r.connect()
		hedge := &api.Request{Id: 9, Hedge: true, WaitedUs: uint32(waited.Microseconds()), WaitedFor: first}
		time.Sleep(time.Second)
		p.request(1)
		time.Sleep(waited)
		r.server.hedges.Heard(first, r.server.clock())
		p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, hedge))
		if a := p.answer(); a.Id != hedge.Id || a.Outcome != api.Outcome_OUTCOME_DECLINED || len(r.calls) != 1 {
			r.Errorf("the answer is %v, and the backend has %d calls", a, len(r.calls))
		}

		r.calls[0].Done(service.Answer{})
		time.Sleep(2 * waited)
		r.server.hedges.Heard(first, r.server.clock())
		p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, hedge))
		if len(r.calls) != 2 {
			r.Error("it was not run after the stall either")
		}
	})
}

func TestCallsAndAnswersKeepTheirFields(t *testing.T) {
	simulate(t, func(r rig) {
		p := r.connect()
		for _, body := range []string{"first", "other"} {
			p.write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Id: 7, TimeoutMs: 40, Command: &api.Command{Body: []byte(body)}}))
		}
		if call := r.calls[0]; string(call.Command.Body) != "first" || call.Timeout != 40*time.Millisecond {
			r.Errorf("call = %+v", call)
		}
		r.calls[0].Done(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused, RetryAfter: time.Microsecond, Index: 9})
		a := p.answer()
		if a.Id != 7 || a.Failure.Err().Error() != api.ErrNotServing.Error() || a.Outcome != api.Outcome_OUTCOME_REFUSED || a.RetryAfterMs != 1 || a.Index != 9 {
			r.Errorf("answer = %v", a)
		}
	})
}

func TestBadFramesGetAReason(t *testing.T) {
	open := string(api.AppendFrame(nil, api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Open: true}))
	for stream, want := range map[string]string{
		"\x7f\x00\x00\x00\x01":             "too large",
		"\x00\x00\x00\x00\x63":             "no such kind",
		"\x00\x00\x00\x01\x01\xff":         "KIND_REQUEST",
		"\x00\x00\x00\x03\x02\x1a\x01\xff": "KIND_WATCH_CONTROL",
		open + open:                        "already open",
	} {
		simulate(t, func(r rig) {
			p := r.connect()
			p.write([]byte(stream))
			var reason api.Failure
			if p.read(api.Kind_KIND_GOODBYE, &reason); !strings.Contains(reason.Message, want) {
				r.Errorf("%q: %v, want %q", stream, &reason, want)
			}
			io.Copy(io.Discard, p.conn) // Ends only if the server closes.
		})
	}
}

// B1502.
func TestADamagedRequestIsNotRun(t *testing.T) {
	put := api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Id: 1, Command: &api.Command{Op: api.Op_OP_PUT, Body: []byte("aabb")}})
	simulate(t, func(r rig) {
		p := r.connect()
		p.write(slices.Concat(put, bytes.Replace(put, []byte("aabb"), []byte("bbaa"), 1), put))
		var reason api.Failure
		if p.read(api.Kind_KIND_GOODBYE, &reason); !strings.Contains(reason.Message, "damaged") || len(r.calls) != 1 {
			r.Errorf("%d calls ran, and the connection ended with %v", len(r.calls), &reason)
		}
		io.Copy(io.Discard, p.conn) // Ends only if the server closes.
	})
}

func TestCallsInFlightAreLimited(t *testing.T) {
	simulate(t, func(r rig) {
		r.server.limits.calls = 3
		p := r.connect()
		if p.request(4); len(r.calls) != 3 {
			r.Fatalf("%d calls in flight", len(r.calls))
		}
		r.calls[0].Done(service.Answer{})
		if p.answer(); len(r.calls) != 4 {
			r.Errorf("an answer did not make room")
		}
	})
}

func TestClientThatStopsReading(t *testing.T) {
	simulate(t, func(r rig) {
		stuck, healthy := r.connect(), r.connect()
		stuck.request(100)
		body := make([]byte, 1<<20)
		for _, call := range r.calls {
			call.Done(service.Answer{Body: body})
		}
		if held := r.server.unsentBytes.Load(); held > int64(defaultLimits.backlogBytes+2<<20) {
			r.Errorf("%d bytes held", held)
		}
		// The reader was already waiting for one more frame.
		if stuck.request(2); len(r.calls) != 101 {
			r.Errorf("%d calls were read", len(r.calls))
		}
		healthy.request(1)
		if r.calls[101].Done(service.Answer{Body: body}); len(healthy.answer().Body) != len(body) {
			r.Error("another client suffered")
		}
		go io.Copy(io.Discard, healthy.conn)
		if time.Sleep(2 * defaultLimits.writeStall); r.server.Clients() != 1 || r.server.unsentBytes.Load() != 0 {
			r.Errorf("%d clients and %d bytes remain", r.server.Clients(), r.server.unsentBytes.Load())
		}
	})
}

func TestManyClientsThatStopReadingShareALimit(t *testing.T) {
	simulate(t, func(r rig) {
		r.server.LimitUnsent(4 << 20)
		var last peer
		for i := range 20 {
			last = r.connect()
			last.request(1)
			r.calls[i].Done(service.Answer{Body: make([]byte, 1<<20)})
		}
		if held, a := r.server.unsentBytes.Load(), last.answer(); held > 9<<20 || a.Outcome != api.Outcome_OUTCOME_UNKNOWN {
			r.Errorf("%d bytes held, and the last answer's outcome is %v", held, a.Outcome)
		}
	})
}

func TestWatchFlowControl(t *testing.T) {
	simulate(t, func(r rig) {
		p := r.connect()
		p.control(&api.WatchControl{Stream: 1, Open: true})
		p.control(&api.WatchControl{Stream: 2, Open: true})
		busy, quiet := r.sources[0], r.sources[1]
		if busy.Send([]byte("h"), make([]byte, api.WatchWindowBytes)) || quiet.Send([]byte("h"), nil) {
			r.Fatal("there is room on a congested connection")
		}
		p.read(api.Kind_KIND_WATCH_DATA, new(api.WatchData))
		p.read(api.Kind_KIND_WATCH_DATA, new(api.WatchData))
		if len(busy.resumed) != 0 || len(quiet.resumed) != 1 {
			r.Fatalf("without credit, resumed %d and %d times; want 0 and 1", len(busy.resumed), len(quiet.resumed))
		}
		if p.control(&api.WatchControl{Stream: 1, Credit: 1 << 60}); len(busy.resumed) != 1 {
			r.Error("credit did not resume the stream")
		}
		if busy.Send(nil, make([]byte, api.WatchWindowBytes)) {
			r.Error("excess credit widened the window")
		}
	})
}

// A chargedSource counts how often it is told that its responses have been written.
type chargedSource struct {
	*source
	written int
}

func (s *chargedSource) Written() { s.written++ }

func TestASourceLearnsThatAPausedStreamHoldsNothing(t *testing.T) {
	simulate(t, func(r rig) {
		p := r.connect()
		p.control(&api.WatchControl{Stream: 1, Open: true})
		charged := &chargedSource{source: r.sources[0]}
		sink := charged.WatchSink.(*stream)
		sink.source = charged
		written := func() int {
			sink.conn.mu.Lock()
			defer sink.conn.mu.Unlock()
			return charged.written
		}
		sink.Send([]byte("h"), nil)
		p.read(api.Kind_KIND_WATCH_DATA, new(api.WatchData))
		sink.Send([]byte("h"), make([]byte, api.WatchWindowBytes))
		if synctest.Wait(); written() != 0 {
			r.Error("it was told before the response that filled the sink was written")
		}
		p.read(api.Kind_KIND_WATCH_DATA, new(api.WatchData))
		if synctest.Wait(); written() != 1 || len(charged.resumed) != 0 {
			r.Errorf("it was told %d times, and resumed %d times; want 1 and 0", written(), len(charged.resumed))
		}
	})
}

func TestWatchStreamsAreLimited(t *testing.T) {
	simulate(t, func(r rig) {
		r.server.limits.streams = 1
		p := r.connect()
		p.control(&api.WatchControl{Stream: 1, Open: true})
		p.control(&api.WatchControl{Stream: 2, Open: true})
		var data api.WatchData
		if p.read(api.Kind_KIND_WATCH_DATA, &data); data.Stream != 2 || status.Code(data.End.Err()) != codes.ResourceExhausted {
			r.Errorf("got %v", &data)
		}
		p.control(&api.WatchControl{Stream: 1, Close: true})
		if p.control(&api.WatchControl{Stream: 3, Open: true}); len(r.sources) != 2 {
			r.Error("closing a stream did not make room")
		}
	})
}

// FuzzServeConn checks that no input panics the server, hangs it or leaks from its accounts.
func FuzzServeConn(f *testing.F) {
	f.Add(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Id: 1, Command: &api.Command{Body: []byte("x")}}))
	f.Add(api.AppendFrame(api.AppendFrame(nil, api.Kind_KIND_INSPECT, &api.Request{}), api.Kind_KIND_ACCEPT_RISK, &api.Request{}))
	f.Add(api.AppendFrame(api.AppendFrame(nil, api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Open: true, Request: []byte{0x1a, 0}}),
		api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Credit: 5, Close: true}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		simulate(t, func(r rig) { r.connect().write(stream) })
	})
}

// The frontend, the log and a relay's link all reckon with a command's body alone.
func TestACommandCarriesNothingBesideItsBody(t *testing.T) {
	simulate(t, func(r rig) {
		command := &api.Command{Op: api.Op_OP_PUT, Body: []byte("body"), Session: 7}
		want := command.SizeVT()
		command.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 1<<20)))
		r.connect().write(api.AppendFrame(nil, api.Kind_KIND_REQUEST, &api.Request{Command: command}))
		if got := r.calls[0].Command; got.SizeVT() != want || string(got.Body) != "body" || cap(got.Body) > 1<<10 {
			t.Errorf("the command has %d bytes, and its body holds on to %d", got.SizeVT(), cap(got.Body))
		}
	})
}

func TestOneConnectionTakesAWatchForEachOfManyWorkers(t *testing.T) {
	simulate(t, func(r rig) {
		const workers = 20000
		var frames []byte
		for id := range uint64(workers) {
			frames = api.AppendFrame(frames, api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Stream: id, Open: true})
		}
		if r.connect().write(frames); len(r.sources) != workers {
			r.Errorf("%d watches were opened", len(r.sources))
		}
	})
}
