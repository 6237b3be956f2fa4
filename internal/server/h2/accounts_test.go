package h2

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

func (s script) openAs(user string, stream uint32, path string) script {
	return s.frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, stream, appendField(headersFor(path), "user", user))
}

// send adds the first so many bytes of a message, and ends the stream if that is all of it.
func (s script) send(stream uint32, length, sent int) script {
	message := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(length)), make([]byte, sent)...)
	for piece := range slices.Chunk(message, maxFrameBytes) {
		s = s.frame(http2.FrameData, 0, stream, piece)
	}
	if sent == length {
		s = s.frame(http2.FrameData, http2.FlagDataEndStream, stream, nil)
	}
	return s
}

// settle plays a script, and waits until the server has read it all.
func (f *fixture) settle(t *testing.T, s script) {
	next[*http2.PingFrame](t, f.play(t, s.ping("are you?")))
}

// checkServes checks that a user can have many calls at once, each with a message that is not small.
func (f *fixture) checkServes(t *testing.T, user string) {
	t.Helper()
	const calls, length = 20, 3 << 10
	s := opening()
	for i := range uint32(calls) {
		s = s.openAs(user, 2*i+1, "/t/Echo")
	}
	for i := range uint32(calls) {
		s = s.send(2*i+1, length, length)
	}
	c := f.play(t, s)
	c.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for answered := 0; answered < calls; {
		frame, err := c.ReadFrame()
		must(t, err)
		switch frame := frame.(type) {
		case *http2.RSTStreamFrame:
			t.Fatalf("a call was refused: %v", frame.ErrCode)
		case *http2.MetaHeadersFrame:
			if last := frame.Fields[len(frame.Fields)-1]; last.Name == "grpc-message" {
				t.Fatal(last.Value)
			}
		case *http2.DataFrame:
			answered++
		}
	}
}

func TestAUserWhoExhaustsALimitHurtsNobodyElse(t *testing.T) {
	const limit, connections = 4 << 20, 4
	for name, hog := range map[string]func(s script, stream uint32) script{
		"calls": func(s script, stream uint32) script { return s.openAs("a", stream, "/t/Echo") },
		"unfinished": func(s script, stream uint32) script {
			return s.openAs("a", stream, "/t/Echo").send(stream, 1<<20, 8<<10)
		},
		"unsent": func(s script, stream uint32) script {
			return s.openAs("a", stream, "/t/Echo").send(stream, 8<<10, 8<<10)
		},
	} {
		t.Run(name, func(t *testing.T) {
			limits := testLimits
			limits.Streams, limits.Bytes = 1000, share.NewLimit(limit)
			hogged := limits.Bytes
			if name == "calls" {
				limits.Calls = share.NewLimit(limit)
				hogged = limits.Calls
			}
			f := start(t, limits, true)
			s := script(appendSettings(opening(), http2.Setting{ID: http2.SettingInitialWindowSize}))
			for i := range uint32(500) {
				s = hog(s, 2*i+1)
			}
			for range connections {
				f.settle(t, s)
			}
			if held := hogged.Total(); held < limit/2 || held > limit {
				t.Errorf("%d bytes are held, with a limit of %d", held, limit)
			}
			f.checkServes(t, "b")
		})
	}
}

func TestARequestCountsWhileItsHandlerKeepsIt(t *testing.T) {
	const limit, length = 4 << 20, 30 << 10
	limits := testLimits
	limits.Streams, limits.Bytes = 1000, share.NewLimit(limit)
	f := start(t, limits, true)
	c, kept := f.play(t, opening()), 0
	for i := range uint32(2 * limit / length) {
		_, _ = c.Write(script{}.openAs("a", 2*i+1, "/t/Keep").send(2*i+1, length, length).ping("are you?"))
		next[*http2.PingFrame](t, c)
		if len(f.held) == 0 {
			continue
		}
		stream := <-f.held
		defer stream.Finish(nil)
		request, _ := stream.Recv()
		kept += len(request)
	}
	if kept == 0 || kept > limit {
		t.Errorf("handlers keep %d bytes, with a limit of %d", kept, limit)
	}
	f.checkServes(t, "b")
}

// pipe connects a client within a bubble, where time passes only when nothing else can happen.
func (f *fixture) pipe(s script) rawClient {
	near, far := net.Pipe()
	f.Serve(Socket{Conn: far})
	go func() { _, _ = near.Write(s) }()
	return rawClient{near, http2.NewFramer(nil, near)}
}

// bubbled runs a test in a bubble. A poller would keep time from passing, so its connections must be pipes.
func bubbled(t *testing.T, limits Limits, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(limits)
		defer f.close(t)
		test(t, f)
	})
}

func TestStalledCallsEndButIdleStreamsDoNot(t *testing.T) {
	bubbled(t, testLimits, func(t *testing.T, f *fixture) {
		s := script(appendSettings(opening(), http2.Setting{ID: http2.SettingInitialWindowSize}))
		s = s.open(1, "/t/Chat").open(3, "/t/Echo").open(5, "/t/Chat").send(5, 99, 9).call(7, "/t/Echo", nil)
		c, began := f.pipe(s), time.Now()
		must(t, c.SetReadDeadline(began.Add(5*testLimits.CallStall)))
		var ended []uint32
		for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
			if frame.Header().Type == http2.FrameRSTStream && time.Since(began) >= testLimits.CallStall {
				ended = append(ended, frame.Header().StreamID)
			}
		}
		slices.Sort(ended)
		if !slices.Equal(ended, []uint32{3, 5, 7}) {
			t.Errorf("the streams that ran out of time are %v", ended)
		}
	})
}

func TestStrangersAreReadOnlyAsFastAsTheirAllowance(t *testing.T) {
	limits := testLimits
	limits.Identify = func(ctx context.Context) share.Holder {
		if user := metadata.ValueFromIncomingContext(ctx, "user"); slices.Contains(user, "a") {
			return share.Holder{Tenant: share.User(1)}
		}
		return share.Holder{Tenant: share.Unauthenticated}
	}
	bubbled(t, limits, func(t *testing.T, f *fixture) {
		calls := func(user string, streams uint32, length int) (s script) {
			s = opening()
			for i := range streams {
				s = s.openAs(user, 2*i+1, "/t/None").send(2*i+1, length, length)
			}
			return s
		}
		took := func(user string, streams uint32, length int) time.Duration {
			began := time.Now()
			next[*http2.PingFrame](t, f.pipe(calls(user, streams, length).ping("are you?")))
			return time.Since(began)
		}
		if d := took("x", 3, 1<<20); d < 100*time.Millisecond {
			t.Errorf("a stranger's 3 MiB were read in %v", d)
		}
		if d := took("x", 1, 100); d != 0 {
			t.Errorf("a login on a new connection waited for %v", d)
		}
		if d := took("a", 8, 1<<20); d != 0 {
			t.Errorf("a user waited for %v", d)
		}
		took("x", 300, requestWindow) // A burst whose token has expired keeps its connection.
		why := next[*http2.GoAwayFrame](t, f.pipe(calls("x", 8, 1<<20))).ErrCode
		if why != http2.ErrCodeEnhanceYourCalm {
			t.Errorf("a stranger that ignores refusals was told %v", why)
		}
	})
}

func TestAGreedyConnectionDoesNotKeepThePoller(t *testing.T) {
	limits := testLimits
	limits.Streams = 1 << 14
	table := appendLiteral(appendLiteral([]byte{0x40}, "x"), strings.Repeat("y", 3000))
	for name, c := range map[string]struct {
		padding     []byte
		calls, most int
	}{
		"many calls":          {nil, 600, turnWork / callWork},
		"headers that expand": {bytes.Repeat([]byte{0x80 | 62}, 4), 60, 12},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, limits, true)
			f.extraTurn <- struct{}{}
			first, block := append(headersFor("/t/Echo"), table...), append(headersFor("/t/Hold"), c.padding...)
			s := opening().frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, first)
			for i := range uint32(c.calls) {
				s = s.frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 2*i+3, block)
				s = s.send(2*i+3, 0, 0)
			}
			greedy := f.play(t, nil)
			f.settle(t, opening())
			next[*http2.SettingsFrame](t, greedy)
			_, _ = greedy.Write(s)
			(<-f.held).Finish(nil)
			f.settle(t, opening())
			if len(f.held) > c.most {
				t.Errorf("%d calls began in one turn", len(f.held))
			}
			<-f.extraTurn
			for range c.calls - 1 {
				(<-f.held).Finish(nil)
			}
			_, _ = greedy.Write(script{}.ping("are you?"))
			next[*http2.PingFrame](t, greedy)
		})
	}
}

func TestUnreadAcknowledgementsShareALimit(t *testing.T) {
	const limit, connections = 1 << 20, 20
	limits := testLimits
	limits.Bytes = share.NewLimit(limit)
	bubbled(t, limits, func(t *testing.T, f *fixture) {
		s := opening()
		for len(s) < maxControlBytes/2 {
			s = s.ping("are you?")
		}
		for range connections {
			f.pipe(s)
			synctest.Wait()
		}
		held := 0
		for _, c := range f.list(false) {
			c.mu.Lock()
			held += len(c.control)
			c.mu.Unlock()
		}
		if held > limit/4+connections*2*controlStepBytes {
			t.Errorf("%d bytes are held, with a limit of %d", held, limit)
		}
	})
}

func TestAClientWhoseShareIsFullMayStillBeOwedFrames(t *testing.T) {
	limits := testLimits
	limits.Bytes = share.NewLimit(1 << 20)
	bubbled(t, limits, func(t *testing.T, f *fixture) {
		limits.Bytes.Force(share.Holder{}, limits.Bytes.Capacity())
		defer limits.Bytes.Release(share.Holder{}, limits.Bytes.Capacity())
		s := opening()
		for len(s) < 8*controlStepBytes {
			s = s.ping("are you?")
		}
		c := f.pipe(s)
		synctest.Wait()
		must(t, c.SetReadDeadline(time.Now().Add(time.Second)))
		for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
			if frame.Header().Type == http2.FrameGoAway {
				t.Errorf("the client got %v", frame)
			}
		}
		if f.Conns() != 1 {
			t.Error("the connection was closed")
		}
	})
}

func TestAnUnreadStreamGivesWayOnlyWhenItsRoomIsWanted(t *testing.T) {
	const length = 12 << 10
	limits := testLimits
	limits.Bytes = share.NewLimit(4 << 20)
	limits.Room, limits.CallStall = NewRoom(limits.Bytes), time.Hour
	bubbled(t, limits, func(t *testing.T, f *fixture) {
		s := script(appendSettings(opening(), http2.Setting{ID: http2.SettingInitialWindowSize}))
		s = s.open(1, "/t/Chat").frame(http2.FrameData, 0, 1, append(binary.BigEndian.AppendUint32([]byte{0}, length), make([]byte, length)...))
		s = s.open(3, "/t/Chat").open(5, "/t/Echo").send(5, length, length) // The last stands for a write.
		c, began := f.pipe(s), time.Now()
		wantedAt, end := began.Add(time.Minute), began.Add(2*time.Minute)
		time.AfterFunc(time.Minute, func() {
			limits.Room.Wait(Claim{Bytes: 4 << 20, Gone: func() bool { return time.Since(wantedAt) > 5*time.Second }, Done: func(bool) {}})
		})
		must(t, c.SetReadDeadline(end))
		var ended []uint32
		for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
			if reset, ok := frame.(*http2.RSTStreamFrame); ok {
				if ended = append(ended, reset.StreamID); time.Now().Before(wantedAt) || reset.ErrCode != http2.ErrCodeRefusedStream {
					t.Errorf("a stream ended after %v with %v", time.Since(began), reset.ErrCode)
				}
			}
		}
		if !slices.Equal(ended, []uint32{1}) {
			t.Errorf("the streams that gave way are %v", ended)
		}
	})
}

func TestAnUnreadStreamGivesNoWayToOneWhoHoldsMore(t *testing.T) {
	const length = 12 << 10
	limits := testLimits
	limits.Bytes = share.NewLimit(4 << 20)
	limits.Room, limits.CallStall = NewRoom(limits.Bytes), time.Hour
	bubbled(t, limits, func(t *testing.T, f *fixture) {
		s := script(appendSettings(opening(), http2.Setting{ID: http2.SettingInitialWindowSize}))
		s = s.open(1, "/t/Chat").frame(http2.FrameData, 0, 1, append(binary.BigEndian.AppendUint32([]byte{0}, length), make([]byte, length)...))
		c, began, hog := f.pipe(s), time.Now(), share.Holder{Tenant: 77}
		limits.Bytes.Force(hog, 3<<20)
		defer limits.Bytes.Release(hog, 3<<20)
		limits.Room.Wait(Claim{Holder: hog, Bytes: 1 << 20, Gone: func() bool { return time.Since(began) > 20*time.Second }, Done: func(bool) {}})
		must(t, c.SetReadDeadline(began.Add(30*time.Second)))
		for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
			if _, reset := frame.(*http2.RSTStreamFrame); reset {
				t.Errorf("the stream was ended after %v", time.Since(began))
			}
		}
	})
}

func TestASlowReaderLeavesRoomForAnothersCostlyWrite(t *testing.T) {
	const limit, cost = 48 << 20, 8 << 20
	room := NewRoom(share.NewLimit(limit))
	reserve := func(h share.Holder) bool { return (&Reservation{Room: room, Holder: h}).Reserve(cost) }
	hog := share.Holder{Tenant: 2, Client: 1}
	for reserve(hog) {
	}
	if !reserve(share.Holder{Tenant: 2, Client: 2}) {
		t.Error("another client of its party has no room")
	}
	for client := range uint64(100) {
		reserve(share.Holder{Tenant: 2, Client: client})
	}
	if !reserve(share.Holder{Tenant: 3}) {
		t.Error("another party has no room")
	}
	for party := range share.Tenant(100) {
		reserve(share.Holder{Tenant: party + 4})
	}
	if held := room.overdraft.Total(); held > limit/overdraftPart+2*cost {
		t.Errorf("the overdraft holds %d bytes", held)
	}
}

// A relay knows a token that was issued elsewhere only once a replica has accepted it, by when its stream has begun.
func TestAStreamLeavesTheStrangersShareOnceItsCallerIsKnown(t *testing.T) {
	for name, accepted := range map[string]bool{"accepted": true, "still a stranger": false} {
		t.Run(name, func(t *testing.T) {
			const streams = 40 // more than are free for a user
			var known atomic.Bool
			limits := testLimits
			limits.Streams = streams
			limits.Identify = func(ctx context.Context) share.Holder {
				if known.Load() {
					return identify(ctx)
				}
				return share.Holder{Tenant: share.Unauthenticated}
			}
			f, s := start(t, limits, true), opening()
			for i := range uint32(streams) {
				s = s.openAs("a", 2*i+1, "/t/Hold").send(2*i+1, 0, 0)
			}
			roomOfStrangers := func() int64 {
				stranger := share.Holder{Tenant: share.Unauthenticated, Client: 1}
				room := f.limits.Calls.TakeUpTo(stranger, f.limits.Calls.Capacity())
				f.limits.Calls.Release(stranger, room)
				return room
			}
			before := roomOfStrangers()
			f.settle(t, s)
			known.Store(accepted)
			for range streams {
				stream := <-f.held
				defer stream.Finish(nil)
				must(t, stream.Send(nil))
			}
			if after := roomOfStrangers(); (after == before) != accepted {
				t.Errorf("strangers had room for %d bytes, and now for %d", before, after)
			}
		})
	}
}
