package h2

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var testLimits = Limits{MessageBytes: 1 << 20, Streams: 8, WriteStall: time.Minute, CallStall: time.Hour}

// identify takes the header "user" for the number of one, and other callers for a tenant without a name.
func identify(ctx context.Context) share.Holder {
	if user := metadata.ValueFromIncomingContext(ctx, "user"); len(user) > 0 {
		return share.Holder{Tenant: share.User(uint32(user[0][0]))}
	}
	return share.Holder{}
}

type fixture struct {
	*Server
	address  string
	held     chan *Stream // the calls to /t/Hold
	echoes   sync.WaitGroup
	handlers atomic.Int64 // that are not closed
}

func newFixture(limits Limits) *fixture {
	f := &fixture{held: make(chan *Stream, 1<<16)}
	limits.Calls = cmp.Or(limits.Calls, share.NewLimit(32<<20))
	limits.Bytes = cmp.Or(limits.Bytes, share.NewLimit(64<<20))
	limits.Unauthenticated = cmp.Or(limits.Unauthenticated, new(share.Allowance))
	if limits.Identify == nil {
		limits.Identify = identify
	}
	f.Server = NewServer(map[string]Method{
		"/t/Hold": {Start: func(s *Stream) { f.held <- s }},
		"/t/Keep": {HandlerBytes: 1, Start: func(s *Stream) { f.held <- s }},
		"/t/Echo": {Start: func(s *Stream) {
			request, _ := s.Recv()
			s.Reply(request[:len(request)/2], nil, request[len(request)/2:])
		}},
		"/t/Step": {Streaming: true, Start: func(s *Stream) {
			s.Handle(&parrot{s, f})
			f.handlers.Add(1)
			f.held <- s
		}},
		"/t/Chat": {Streaming: true, Start: func(s *Stream) {
			f.echoes.Go(func() {
				request, err := s.Recv()
				for ; err == nil && s.Send(request) == nil; request, err = s.Recv() {
				}
				s.Finish(nil)
			})
		}},
	}, limits)
	return f
}

// close checks that the accounts balance.
func (f *fixture) close(t *testing.T) {
	f.Close()
	f.echoes.Wait()
	if n := f.handlers.Load(); n != 0 {
		t.Errorf("%d handlers are left", n)
	}
	if n := f.limits.Bytes.Total() | f.limits.Calls.Total(); n != 0 || f.Conns() != 0 {
		t.Errorf("%d bytes and %d connections are left", n, f.Conns())
	}
}

// opaque hides a connection from the poller.
type opaque struct{ net.Conn }

func start(t *testing.T, limits Limits, polled bool) *fixture {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	f := newFixture(limits)
	f.address = l.Addr().String()
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			if !polled {
				conn = opaque{conn}
			}
			if !f.Serve(Socket{Conn: conn}) {
				conn.Close()
			}
		}
	}()
	t.Cleanup(func() { l.Close(); f.close(t) })
	return f
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type bytesCodec struct{}

func (bytesCodec) Name() string                  { return "proto" }
func (bytesCodec) Marshal(v any) ([]byte, error) { return v.([]byte), nil }
func (bytesCodec) Unmarshal(b []byte, v any) error {
	*v.(*[]byte) = bytes.Clone(b)
	return nil
}

func (f *fixture) dial(t *testing.T) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+f.address,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodec(bytesCodec{})))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func pattern(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(i*7 + i>>8 + n)
	}
	return b
}

func TestMessagesOfEverySizePassBothWaysAtOnce(t *testing.T) {
	sizes := []int{0, 1, maxFrameBytes - MessageHeadBytes, maxFrameBytes, defaultWindow + 1, 1 << 20, 3, 1 << 20, 1 << 20, 200}
	for _, polled := range []bool{true, false} {
		conn := start(t, testLimits, polled).dial(t)
		var callers sync.WaitGroup
		for range 3 {
			chat, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/t/Chat")
			must(t, err)
			callers.Go(func() {
				for _, n := range sizes {
					_ = chat.SendMsg(pattern(n))
				}
				_ = chat.CloseSend()
			})
			callers.Go(func() {
				var echoed, chatted []byte
				for _, n := range sizes {
					err := errors.Join(conn.Invoke(t.Context(), "/t/Echo", pattern(n), &echoed), chat.RecvMsg(&chatted))
					if err != nil || !bytes.Equal(echoed, pattern(n)) || !bytes.Equal(chatted, echoed) {
						t.Errorf("%d bytes came back as %d and %d: %v", n, len(echoed), len(chatted), err)
					}
				}
				if err := chat.RecvMsg(&chatted); err != io.EOF {
					t.Errorf("the stream ended with %v", err)
				}
			})
		}
		callers.Wait()
	}
}

func TestACallCarriesItsContextAndItsError(t *testing.T) {
	f := start(t, testLimits, true)
	conn, done := f.dial(t), make(chan error)
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "token", "t"), time.Hour)
	defer cancel()
	call := func() { done <- conn.Invoke(ctx, "/t/Hold", []byte{}, new([]byte)) }

	go call()
	text := "100% naïve\n" + strings.Repeat("long ", 100) + "."
	(<-f.held).Finish(status.Error(codes.NotFound, text))
	if st := status.Convert(<-done); st.Code() != codes.NotFound || st.Message() != text {
		t.Errorf("the error came as %v", st)
	}

	go call()
	served := (<-f.held).NewContext()
	if deadline, _ := served.Deadline(); time.Until(deadline).Round(time.Hour) != time.Hour || metadata.ValueFromIncomingContext(served, "token")[0] != "t" {
		t.Errorf("the context is %v", served)
	}
	cancel()
	<-served.Done()
	<-done

	if err := conn.Invoke(t.Context(), "/t/Echo", pattern(1<<20+1), new([]byte)); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("too large a request got %v", err)
	}
}

// A script is what a client sends, frame by frame.
type script []byte

func opening() script { return appendSettings([]byte(http2.ClientPreface)) }

func (s script) frame(kind http2.FrameType, flags http2.Flags, stream uint32, payload []byte) script {
	return appendFrame(s, kind, flags, stream, payload)
}

func headersFor(path string) []byte {
	return fields(":method", "POST", ":scheme", "http", ":path", path, "content-type", "application/grpc")
}

func fields(namesAndValues ...string) (block []byte) {
	for i := 0; i < len(namesAndValues); i += 2 {
		block = appendField(block, namesAndValues[i], namesAndValues[i+1])
	}
	return block
}

func (s script) open(stream uint32, path string) script {
	return s.frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, stream, headersFor(path))
}

func (s script) call(stream uint32, path string, request []byte) script {
	message := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...)
	return s.open(stream, path).frame(http2.FrameData, http2.FlagDataEndStream, stream, message)
}

func (s script) cancel(stream uint32) script {
	return appendWords(s, http2.FrameRSTStream, stream, uint32(http2.ErrCodeCancel))
}

func (s script) ping(payload string) script { return s.frame(http2.FramePing, 0, 0, []byte(payload)) }

type rawClient struct {
	net.Conn
	*http2.Framer
}

func (f *fixture) play(t *testing.T, s script) rawClient {
	conn, err := net.Dial("tcp", f.address)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, _ = conn.Write(s) // The server may hang up part of the way through.
	return rawClient{conn, http2.NewFramer(nil, conn)}
}

// next skips to a frame of the given type.
func next[F http2.Frame](t *testing.T, c rawClient) F {
	t.Helper()
	for {
		frame, err := c.ReadFrame()
		must(t, err)
		if wanted, ok := frame.(F); ok {
			return wanted
		}
	}
}

func TestAbandoningLeavesTheCallsThatWereRead(t *testing.T) {
	f := start(t, testLimits, true)
	c := f.play(t, opening().call(1, "/t/Hold", nil).call(3, "/t/Hold", nil))
	taken, bounced := <-f.held, <-f.held
	bounced.MayBounce(7)
	bounced.Finish(status.Error(codes.Unavailable, "elsewhere"))
	for range 2 {
		if taken.conn.isMobile() {
			t.Fatal("the trial did not wait for the client's answers")
		}
		_, _ = c.Write(script{}.frame(http2.FramePing, http2.FlagPingAck, 0, next[*http2.PingFrame](t, c).Data[:]))
	}
	_, _ = c.Write(script{}.ping("are you?"))
	next[*http2.PingFrame](t, c)
	f.AbandonMobile(func(net.Addr, bool) {}, errElsewhere)
	_, _ = c.Write(script{}.call(5, "/t/Hold", nil).ping("are you?"))
	next[*http2.GoAwayFrame](t, c)
	expectBounce(t, c, 5)
	next[*http2.PingFrame](t, c)
	taken.Reply([]byte("late"))
	if data := next[*http2.DataFrame](t, c); data.StreamID != 1 || len(f.held) > 0 {
		t.Errorf("got %v, and %d more calls began", data, len(f.held))
	}
}

func TestAbandonedConnectionsAreClosedAFewAtATime(t *testing.T) {
	const rests = 3
	f := start(t, testLimits, true)
	var clients []rawClient
	for range rests*unmutedAtOnce + 1 {
		c := f.play(t, opening())
		next[*http2.SettingsFrame](t, c)
		clients = append(clients, c)
	}
	for _, c := range f.list(false) {
		c.mu.Lock()
		c.failoverProbe.mobile = true
		c.mu.Unlock()
	}
	began := time.Now()
	f.AbandonMobile(func(net.Addr, bool) {}, nil)
	for _, c := range clients {
		next[*http2.GoAwayFrame](t, c)
		c.Close()
	}
	for deadline := time.Now().Add(time.Minute); f.Conns() > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d are still open", f.Conns())
		}
	}
	if took := time.Since(began); took < rests*unmuteEvery {
		t.Errorf("all were closed within %v, ahead of any call of those who stay", took)
	}
}

func TestATrialWaitsForRequestsThatAreOnTheirWay(t *testing.T) {
	for name, c := range map[string]struct {
		then   script
		mobile bool
	}{
		"it was another call": {script{}.frame(http2.FrameData, http2.FlagDataEndStream, 3, make([]byte, MessageHeadBytes)), true},
		"it is never known":   {script{}.cancel(3), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, testLimits, true)
			client := f.play(t, opening().call(1, "/t/Hold", nil))
			bounced := <-f.held
			bounced.MayBounce(7)
			bounced.Finish(status.Error(codes.Unavailable, "elsewhere"))
			var pings [][8]byte
			// readPings reads until the trial has sent so many, and everything written so far has been handled.
			readPings := func(n int) {
				_, _ = client.Write(script{}.ping("are you?"))
				for answered := false; !answered || len(pings) < n; {
					if ping := next[*http2.PingFrame](t, client); ping.IsAck() {
						answered = true
					} else {
						pings = append(pings, ping.Data)
					}
				}
			}
			for i, s := range []script{script{}.open(3, "/t/Hold"), nil, c.then} {
				readPings(i + 1)
				_, _ = client.Write(s.frame(http2.FramePing, http2.FlagPingAck, 0, pings[i][:]))
				if readPings(0); bounced.conn.isMobile() != (i == 2 && c.mobile) {
					t.Fatalf("the wrong finding after %d answers", i+1)
				}
			}
		})
	}
}

func TestARequestThatWasSlowToSendIsNotBounced(t *testing.T) {
	const length = uncreditedBytes
	f := start(t, testLimits, true)
	c := f.play(t, opening().open(1, "/t/Hold").frame(http2.FrameData, 0, 1, binary.BigEndian.AppendUint32([]byte{0}, length)).ping("are you?"))
	next[*http2.PingFrame](t, c)
	time.Sleep(time.Second)
	_, _ = c.Write(script{}.frame(http2.FrameData, http2.FlagDataEndStream, 1, make([]byte, length)))
	if (<-f.held).MayBounce(7) {
		t.Error("it would have to be sent three times")
	}
}

func TestCancelledCallsCountUntilTheyFinish(t *testing.T) {
	f, s := start(t, testLimits, true), opening()
	for i := range uint32(testLimits.Streams + 1) {
		s = s.call(2*i+1, "/t/Hold", nil).cancel(2*i + 1)
	}
	c := f.play(t, s)
	if reset := next[*http2.RSTStreamFrame](t, c); reset.ErrCode != http2.ErrCodeRefusedStream || len(f.held) != testLimits.Streams {
		t.Fatalf("%v after %d calls", reset, len(f.held))
	}
	(<-f.held).Finish(nil)
	_, _ = c.Write(script{}.call(101, "/t/Echo", nil))
	next[*http2.DataFrame](t, c)
}

func TestCallsThatOnlyOpenShareALimit(t *testing.T) {
	limits := testLimits
	limits.Streams, limits.Calls = 1000, share.NewLimit(1<<20)
	f, s := start(t, limits, true), opening()
	headers := appendField(headersFor("/t/Hold"), "padding", strings.Repeat("x", 10<<10))
	for i := range uint32(200) {
		s = s.frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 2*i+1, headers)
	}
	greedy := f.play(t, s.ping("are you?"))
	for refused := false; !refused; {
		frame, err := greedy.ReadFrame()
		must(t, err)
		if _, all := frame.(*http2.PingFrame); all {
			t.Fatal("2 MiB of headers are held")
		}
		reset, _ := frame.(*http2.RSTStreamFrame)
		refused = reset != nil && reset.ErrCode == http2.ErrCodeRefusedStream
	}
	next[*http2.DataFrame](t, f.play(t, opening().call(1, "/t/Echo", nil)))
}

// bandwidthProbe is the PING that grpc-go sends whenever it receives data.
const bandwidthProbe = "\x02\x04\x10\x10\x09\x0e\x07\x07"

// An answer that was on its way when an echo was asked for says nothing of what the client has sent since.
func TestAnEchoNeedsAPingThatFollowsIt(t *testing.T) {
	f := start(t, testLimits, true)
	c := f.play(t, opening().call(1, "/t/Hold", nil))
	s := <-f.held
	defer s.Finish(nil)
	first, ping := s.Echo(), next[*http2.PingFrame](t, c).Data
	second, third := s.Echo(), s.Echo()
	answer := script{}.frame(http2.FramePing, http2.FlagPingAck, 0, ping[:])
	_, _ = c.Write(answer)
	<-first
	next[*http2.PingFrame](t, c)
	select {
	case <-second:
		t.Error("an earlier PING's answer counted")
	default:
	}
	_, _ = c.Write(answer.ping("are you?"))
	<-second
	<-third
	if !next[*http2.PingFrame](t, c).IsAck() {
		t.Error("two echoes did not share a PING")
	}
}

func TestEveryPingIsAnswered(t *testing.T) {
	c := start(t, testLimits, true).play(t, opening().ping(bandwidthProbe).ping("are you?"))
	if ack := next[*http2.PingFrame](t, c); string(ack.Data[:]) != bandwidthProbe {
		t.Errorf("the first answer is to %q", ack.Data)
	}
}

func TestMalformedHeadersEndOnlyTheirCall(t *testing.T) {
	f := start(t, testLimits, true)
	for _, field := range [][]string{
		{"\u017fteadyhand-request-id", "me:1:0"}, {"to\u212aen", "t"}, {"Token", "t"}, {"", "t"}, {"a b", "t"},
		{"a:b", "t"}, {"token", "a\nb"}, {"token", "a\x00"}, {"token", " a"}, {"token", "a\t"}, {"te", "gzip"},
		{"connection", "close"}, {":authority", "late"}, {"content-length", "-1"},
	} {
		block := append(headersFor("/t/Chat"), fields(field...)...)
		s := opening().frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, block)
		c := f.play(t, s.frame(http2.FrameData, 0, 1, nil).call(3, "/t/Echo", nil))
		resets := 0
		for answered := false; !answered; {
			frame, err := c.ReadFrame()
			must(t, err)
			if reset, ok := frame.(*http2.RSTStreamFrame); ok && reset.ErrCode == http2.ErrCodeProtocol {
				resets++
			}
			answered = frame.Header().StreamID == 3
		}
		if resets != 1 {
			t.Errorf("%q drew %d resets", field, resets)
		}
	}
}

func TestAClientThatTakesNothingCostsLittle(t *testing.T) {
	limits := testLimits
	limits.Bytes = share.NewLimit(2 << 20)
	f, s := start(t, limits, true), script(appendSettings(opening(), http2.Setting{ID: http2.SettingInitialWindowSize}))
	for i := range uint32(limits.Streams) {
		s = s.call(2*i+1, "/t/Hold", nil)
	}
	f.play(t, s)
	held := 0
	for range limits.Streams {
		stream := <-f.held
		stream.Reply(pattern(1 << 20))
		stream.conn.mu.Lock()
		held += stream.unsentBytes
		stream.conn.mu.Unlock()
	}
	if held > 2<<20 {
		t.Errorf("%d bytes are held", held)
	}
}

func TestAnErrorNeedsNoWindow(t *testing.T) {
	f := start(t, testLimits, true)
	s := script(appendSettings(opening(), http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxWindow}))
	c := f.play(t, s.call(1, "/t/Hold", nil).call(3, "/t/Hold", nil))
	(<-f.held).Reply(pattern(2 * defaultWindow))
	for received := 0; received < defaultWindow; {
		received += len(next[*http2.DataFrame](t, c).Data())
	}

	// The connection's window is now zero. A ping's answer goes first in a write, so only the second
	// is certain to come after the error.
	(<-f.held).Finish(status.Error(codes.NotFound, "no"))
	for range 2 {
		_, _ = c.Write(script{}.ping("are you?"))
		frame, err := c.ReadFrame()
		must(t, err)
		if frame.Header().Type == http2.FrameHeaders && frame.Header().StreamID == 3 {
			_, _ = c.Write(appendWords(nil, http2.FrameWindowUpdate, 0, defaultWindow))
			next[*http2.DataFrame](t, c) // The first call has kept its place.
			return
		}
	}
	t.Error("the error waits for the connection's window")
}

func TestAClientThatStopsReadingIsDropped(t *testing.T) {
	limits := testLimits
	limits.WriteStall = 50 * time.Millisecond
	f, s := start(t, limits, true), appendSettings(opening(), http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxWindow})
	f.play(t, script(appendWords(s, http2.FrameWindowUpdate, 0, maxWindow-defaultWindow)).call(1, "/t/Hold", nil))
	for stream, message := <-f.held, pattern(1<<20); stream.Send(message) == nil; {
	}
}

func violations() map[string]script {
	flood := opening().frame(http2.FrameHeaders, 0, 1, nil)
	for range MaxHeaderBytes/frameHeadBytes + 1 {
		flood = flood.frame(http2.FrameContinuation, 0, 1, nil)
	}
	indexed := append(appendLiteral(appendLiteral([]byte{0x40}, "x"), strings.Repeat("y", 3000)), bytes.Repeat([]byte{0x80 | 62}, 100)...)
	return map[string]script{
		"a frame too large":     appendFrameHead(opening(), http2.FrameData, 0, 1, maxFrameBytes+1),
		"an even stream":        opening().open(2, "/t/Echo"),
		"data before headers":   opening().frame(http2.FrameData, 0, 1, nil),
		"padding past the end":  opening().open(1, "/t/Echo").frame(http2.FrameData, http2.FlagDataPadded, 1, []byte{1}),
		"a short priority":      opening().frame(http2.FrameHeaders, http2.FlagHeadersPriority, 1, []byte{1}),
		"interrupted headers":   opening().frame(http2.FrameHeaders, 0, 1, nil).ping("are you?"),
		"endless headers":       flood,
		"headers that expand":   opening().frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, indexed),
		"an unknown index":      opening().frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, []byte{0xfe}),
		"a window past its end": appendWords(opening(), http2.FrameWindowUpdate, 0, maxWindow),
		"a short ping":          opening().ping("?"),
	}
}

func TestAViolationEndsItsConnectionWithAReason(t *testing.T) {
	f := start(t, testLimits, true)
	for name, s := range violations() {
		t.Run(name, func(t *testing.T) {
			c := f.play(t, s)
			if goAway := next[*http2.GoAwayFrame](t, c); goAway.ErrCode == http2.ErrCodeNo {
				t.Error(goAway)
			}
			if frame, err := c.ReadFrame(); err == nil {
				t.Errorf("then came %v", frame)
			}
		})
	}
}

// FuzzClient checks that no input makes the server panic, leak, or send what a client cannot parse.
func FuzzClient(f *testing.F) {
	for _, s := range violations() {
		f.Add([]byte(s[len(opening()):]), uint8(0))
	}
	narrow := script(appendSettings(nil, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3}))
	f.Add(appendWords(narrow.call(1, "/t/Echo", pattern(9)).call(3, "/t/Hold", nil).cancel(3), http2.FrameWindowUpdate, 1, 99), uint8(7))
	f.Add([]byte(script{}.call(1, "/t/Chat", pattern(9)).ping(bandwidthProbe).open(3, "/t/Chat").call(5, "/t/None", nil)), uint8(1))
	f.Fuzz(func(t *testing.T, input []byte, step uint8) {
		server := newFixture(Limits{
			MessageBytes: 100, Streams: 3, Bytes: share.NewLimit(200), WriteStall: time.Minute, CallStall: time.Hour,
		})
		near, far := net.Pipe()
		parsed := make(chan error)
		go func() {
			frames := http2.NewFramer(nil, near)
			_, err := frames.ReadFrame()
			for ; err == nil; _, err = frames.ReadFrame() {
			}
			near.Close()
			parsed <- err
		}()
		server.Serve(Socket{Conn: far, Received: opening()})
		for len(input) > 0 {
			n := min(len(input), 256-int(step))
			_, _ = near.Write(input[:n])
			input = input[n:]
		}
		for len(server.held) > 0 {
			(<-server.held).Reply(pattern(50))
		}
		server.close(t)
		if err := <-parsed; err != io.EOF && err != io.ErrUnexpectedEOF {
			t.Error(err)
		}
	})
}
