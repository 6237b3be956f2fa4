package h2

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// A busybody is a Handler that always has more to do, until it is stopped.
type busybody struct {
	stream  *Stream
	stopped *atomic.Bool
}

func (busybody) Close() {}

func (b busybody) Step() {
	if !b.stopped.Load() {
		time.Sleep(100 * time.Microsecond)
		time.AfterFunc(time.Microsecond, func() { b.stream.Wake(poll.Prompt) })
	}
}

func TestANewcomersPostponableCallWaitsForACrowd(t *testing.T) {
	bubbled(t, testLimits, func(t *testing.T, f *fixture) {
		var stopped atomic.Bool
		defer stopped.Store(true)
		later := f.methods["/t/Step"]
		later.Postponable = true
		f.methods["/t/Later"] = later
		f.methods["/t/Busy"] = Method{Streaming: true, Start: func(s *Stream) { s.Handle(busybody{s, &stopped}) }}
		for range 200 * poll.ShardCount() {
			f.pipe(opening().open(1, "/t/Busy"))
		}
		time.Sleep(100 * time.Millisecond)

		began := time.Now()
		c := f.pipe(opening().open(1, "/t/Later").send(1, 0, 0).open(3, "/t/Later").cancel(3).open(5, "/t/Step").send(5, 0, 0))
		if first := next[*http2.DataFrame](t, c).StreamID; first != 5 || time.Since(began) > time.Second {
			t.Fatalf("stream %d was answered first, after %v", first, time.Since(began))
		}
		if open := f.handlers.Load(); open != 2 {
			t.Errorf("%d handlers are open, although one of three calls was cancelled", open)
		}
		second := next[*http2.DataFrame](t, c).StreamID
		if took := time.Since(began); second != 1 || took < 2*time.Second || took > 4*time.Second {
			t.Errorf("stream %d was answered next, after %v", second, took)
		}
	})
}

func TestAPostponableCallWaitsUntilACrowdHasRepliedOrGone(t *testing.T) {
	acknowledgement := script{}.frame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	for name, proceed := range map[string]func(rawClient){
		"replies": func(c rawClient) { _, _ = c.Write(acknowledgement) },
		"goes":    func(c rawClient) { _ = c.Close() },
	} {
		bubbled(t, testLimits, func(t *testing.T, f *fixture) {
			later := f.methods["/t/Step"]
			later.Postponable = true
			f.methods["/t/Later"] = later
			for range 300 * poll.ShardCount() {
				c := f.pipe(opening())
				time.AfterFunc(time.Second, func() { proceed(c) })
			}
			began := time.Now()
			next[*http2.DataFrame](t, f.pipe(opening().open(1, "/t/Later").send(1, 0, 0)))
			if took := time.Since(began); took.Round(time.Second) != time.Second {
				t.Errorf("beside a crowd that %s after a second, the call took %v", name, took)
			}
		})
	}
}
