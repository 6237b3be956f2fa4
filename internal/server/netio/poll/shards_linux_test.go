package poll

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func startShards[C any](t *testing.T, count int, receive func(C, Input), flush FlushFunc[C]) *Shards[C] {
	s := NewShards(count, receive, func() FlushFunc[C] { return flush })
	t.Cleanup(s.StopReading)
	t.Cleanup(s.StopWriting)
	return s
}

func TestAShardThatIsHeldUpDelaysNoOther(t *testing.T) {
	const count = 3
	arrived, resume := make(chan struct{}, 2*count), make(chan struct{})
	holdUp := func() {
		arrived <- struct{}{}
		<-resume
	}
	s := startShards(t, count, func(int, Input) { holdUp() }, func(int, Urgency) { holdUp() })
	defer s.StopReading()
	defer close(resume)
	for conn := range count {
		near, far := connect(t)
		poller, flusher := s.Assign(far)
		poller.Add(far, conn)
		near.Write([]byte("a"))
		flusher.Schedule(conn, new(Listing), Prompt)
	}
	for n := range 2 * count {
		select {
		case <-arrived:
		case <-time.After(10 * time.Second):
			t.Fatalf("only %d pollers and flushers ran at once", n)
		}
	}
}

func TestAwaitFlushedWaitsForEveryShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const conns = 10
		var flushed atomic.Int32
		s := startShards(t, 3, nil, func(conn int, _ Urgency) {
			time.Sleep(time.Duration(conn) * time.Second)
			flushed.Add(1)
		})
		for conn := range conns {
			_, flusher := s.Assign(nil)
			flusher.Schedule(conn, new(Listing), Background+Urgency(conn%3))
		}
		s.AwaitFlushed()
		if n := flushed.Load(); n != conns {
			t.Errorf("%d of %d connections had been flushed", n, conns)
		}
		s.StopWriting()
		s.AwaitFlushed() // The bubble fails if this blocks.
	})
}

func TestAnAnswerOvertakesABroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order []Urgency
		s := startShards(t, 1, nil, func(_ int, u Urgency) {
			order = append(order, u)
			time.Sleep(time.Second)
		})
		_, flusher := s.Assign(nil)
		for conn := range 100 {
			flusher.Schedule(conn, new(Listing), Background)
		}
		synctest.Wait()
		flusher.Schedule(0, new(Listing), Prompt)
		s.AwaitFlushed()
		if place := slices.Index(order, Prompt); place < 0 || place > backgroundTurn {
			t.Errorf("the answer was written in place %d", place)
		}
	})
}

func TestNewcomersAreAnsweredAheadOfEventsAndBehindOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 1000
		var order []string
		s := startShards(t, 1, nil, func(conn string, _ Urgency) {
			order = append(order, conn)
			time.Sleep(time.Second)
		})
		_, flusher := s.Assign(nil)
		for range crowd {
			flusher.Schedule("event", new(Listing), Background)
		}
		synctest.Wait()
		newcomer := new(Socket)
		for range crowd {
			flusher.Schedule("newcomer", new(Listing), newcomer.AnswerUrgency())
		}
		flusher.Schedule("last newcomer", new(Listing), newcomer.AnswerUrgency())
		time.Sleep(10 * time.Second)
		flusher.Schedule("bystander", new(Listing), Prompt)
		s.AwaitFlushed()
		if place := slices.Index(order, "bystander"); place < 0 || place > crowd/10 {
			t.Errorf("the bystander was answered in place %d", place)
		}
		if events := slices.Index(order, "last newcomer") - crowd; events < crowd/50 || events > crowd/10 {
			t.Errorf("%d events were written before the last newcomer's answer", events)
		}
	})
}
