package h2

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/callstats"
)

func TestACallIsCountedUnderTheCodeThatItsClientGets(t *testing.T) {
	for want, end := range map[codes.Code]func(*Stream, context.CancelFunc){
		codes.OK:               func(s *Stream, _ context.CancelFunc) { s.Reply([]byte("ab")) },
		codes.NotFound:         func(s *Stream, _ context.CancelFunc) { s.Finish(status.Error(codes.NotFound, "no")) },
		codes.Unavailable:      func(s *Stream, _ context.CancelFunc) { s.Finish(status.Error(codes.Unavailable, "no")) },
		codes.Canceled:         func(_ *Stream, cancel context.CancelFunc) { cancel() },
		codes.DeadlineExceeded: func(s *Stream, cancel context.CancelFunc) { expire(s); cancel() },
	} {
		var table callstats.Table
		f := start(t, testLimits, true)
		f.mu.Lock()
		f.methods["/t/Count"] = Method{Start: f.methods["/t/Hold"].Start, Stats: table.Method(callstats.Name{}, false)}
		f.mu.Unlock()
		ctx, cancel := context.WithCancel(t.Context())
		go f.dial(t).Invoke(ctx, "/t/Count", []byte("abc"), new([]byte))
		s := <-f.held
		over := make(chan bool, 1)
		s.OnEnd(func(bool) { over <- true })
		end(s, cancel)
		<-over
		s.Finish(nil)
		cancel()

		var ended [len(callstats.Totals{}.Ended)]uint64
		ended[want] = 1
		if got := table.Totals()[0]; got.Begun != 1 || got.Ended != ended {
			t.Errorf("a call that ended with %v is counted as %+v", want, got)
		}
	}
}

func expire(s *Stream) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.deadline = time.Now()
}
