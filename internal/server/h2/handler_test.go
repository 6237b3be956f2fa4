package h2

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// A parrot is a Handler that sends each request back.
type parrot struct {
	stream  *Stream
	fixture *fixture
}

func (p *parrot) Close() { p.fixture.handlers.Add(-1) }

func (p *parrot) Step() {
	for {
		request, found, _ := p.stream.Poll()
		if !found {
			return
		}
		p.stream.Push(request)
	}
}

func TestAHandlerIsClosedHoweverItsCallEnds(t *testing.T) {
	timed := slices.Concat(headersFor("/t/Step"), fields("grpc-timeout", "1M"))
	for name, end := range map[string]func(rawClient, *Stream){
		"cancelled": func(c rawClient, _ *Stream) { _, _ = c.Write(script(nil).cancel(1)) },
		"hung up":   func(c rawClient, _ *Stream) { c.Close() },
		"finished":  func(_ rawClient, s *Stream) { s.Finish(nil) },
		"timed out": func(rawClient, *Stream) { time.Sleep(time.Minute) },
	} {
		limits := testLimits
		limits.WriteStall = time.Hour // The client reads nothing, so the connection's writer is blocked throughout.
		bubbled(t, limits, func(t *testing.T, f *fixture) {
			c := f.pipe(opening().frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, timed))
			s := <-f.held
			synctest.Wait()
			before := f.handlers.Load()
			end(c, s)
			synctest.Wait()
			if after := f.handlers.Load(); before != 1 || after != 0 {
				t.Errorf("%s: %d handlers were open before, and %d after", name, before, after)
			}
		})
	}
}

func TestAHandlerGetsEveryRequestOverManyTurns(t *testing.T) {
	bubbled(t, testLimits, func(t *testing.T, f *fixture) {
		var requests, responses []byte
		for i := range 5 * turnWork {
			requests = append(requests, 0, 0, 0, 0, 1, byte(i))
		}
		c := f.pipe(opening().open(1, "/t/Step").frame(http2.FrameData, 0, 1, requests))
		must(t, c.SetReadDeadline(time.Now().Add(time.Second)))
		for len(responses) < len(requests) {
			responses = append(responses, next[*http2.DataFrame](t, c).Data()...)
		}
		if !bytes.Equal(requests, responses) {
			t.Error("the responses differ from the requests")
		}
	})
}

// dataOrder has the first streams lend events and the rest answer, all while the writer is blocked. It returns the order of their frames.
func dataOrder(t *testing.T, events, answers int) (streams []uint32) {
	limits := testLimits
	limits.Streams = events + answers
	bubbled(t, limits, func(t *testing.T, f *fixture) {
		s := script(appendWords(opening(), http2.FrameWindowUpdate, 0, 1<<30))
		for i := range uint32(limits.Streams) {
			s = s.open(2*i+1, "/t/Step")
		}
		c := f.pipe(s)
		synctest.Wait()
		for range events {
			(<-f.held).Lend(pattern(1000))
		}
		for range answers {
			(<-f.held).Push(pattern(1000))
		}
		for range limits.Streams {
			streams = append(streams, next[*http2.DataFrame](t, c).StreamID)
		}
	})
	return streams
}

func TestAnAnswerOvertakesItsConnectionsEventsButDoesNotStarveThem(t *testing.T) {
	if order := dataOrder(t, 50, 1); order[0] != 101 {
		t.Errorf("the answer came in place %d", slices.Index(order, 101))
	}
	if place := slices.Index(dataOrder(t, 1, 500), 1); place > poll.WriteBytes/1000 {
		t.Errorf("the event came in place %d", place)
	}
}

func TestARestingConnectionIsNotVisitedUntilItMayStall(t *testing.T) {
	for name, stall := range map[string]func(rawClient, *Stream){
		"half a request": func(c rawClient, _ *Stream) { _, _ = c.Write(script(nil).send(1, 99, 9)) },
		"an unread end":  func(_ rawClient, s *Stream) { s.Reply(nil) },
	} {
		bubbled(t, testLimits, func(t *testing.T, f *fixture) {
			c := f.pipe(script(appendSettings(opening(), http2.Setting{ID: http2.SettingInitialWindowSize})).open(1, "/t/Step"))
			resets := 0
			listen := func() {
				must(t, c.SetReadDeadline(time.Now().Add(2*testLimits.CallStall)))
				for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
					if frame.Header().Type == http2.FrameRSTStream {
						resets++
					}
				}
			}
			listen()
			if n := len(f.unsettled.list()); n != 0 || resets != 0 {
				t.Errorf("at rest, %d connections are visited, and %d calls were reset", n, resets)
			}
			stall(c, <-f.held)
			listen()
			if resets != 1 {
				t.Errorf("%s led to %d resets", name, resets)
			}
		})
	}
}

func TestWhatWasLentIsChargedOrDroppedWhenItsCallEnds(t *testing.T) {
	const size = 1 << 20
	for _, room := range []bool{true, false} {
		bubbled(t, testLimits, func(t *testing.T, f *fixture) {
			f.pipe(opening().open(1, "/t/Step"))
			s, limit := <-f.held, f.limits.Bytes
			synctest.Wait()
			if !room {
				limit.Force(share.Holder{Tenant: 7}, limit.Capacity())
				defer limit.Release(share.Holder{Tenant: 7}, limit.Capacity())
			}
			s.Lend(pattern(size))
			s.Finish(nil)
			_, charged := limit.Held(share.Holder{})
			if kept := !s.Drained(); kept != room || (charged >= size) != room {
				t.Errorf("with room %v, kept is %v, and %d bytes are charged", room, kept, charged)
			}
		})
	}
}
