package h2

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/quarrystone/steadyhand/internal/server/poll"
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
