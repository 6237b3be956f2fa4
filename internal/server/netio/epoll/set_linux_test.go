package epoll

import (
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// rounds returns how long a set takes over so many rounds of a socket that is always ready, once it has been idle.
func rounds(t *testing.T, others int64, n int, more bool) time.Duration {
	s, err := New()
	if err != nil {
		t.Fatal(err)
	}
	var pipe [2]int
	_ = unix.Pipe(pipe[:])
	defer func() { _, _ = unix.Close(pipe[0]), unix.Close(pipe[1]) }()
	if err := s.Add(int32(pipe[0]), unix.EPOLLIN); err != nil {
		t.Fatal(err)
	}
	done := make(chan struct{})
	var running sync.WaitGroup
	defer running.Wait()
	defer s.Close()
	running.Go(func() {
		s.Run(func(ready []unix.EpollEvent) bool {
			if n -= len(ready); n == 0 {
				close(done)
			}
			return more
		})
	})
	time.Sleep(10 * time.Millisecond)
	s.size.Add(others)
	began := time.Now()
	_, _ = unix.Write(pipe[1], []byte("a"))
	<-done
	return time.Since(began)
}

func TestOnlyACrowdWithoutABacklogIsLeftToGather(t *testing.T) {
	const few, many = 20, 5000
	if took := rounds(t, busySockets, few+1, false); took < few*gatherTime {
		t.Errorf("a crowd had %d rounds in %v", few, took)
	}
	if took := rounds(t, busySockets, many+1, true); took >= many*gatherTime {
		t.Errorf("a backlog took %v", took)
	}
	if took := rounds(t, 0, many+1, false); took >= many*gatherTime {
		t.Errorf("a lone socket took %v", took)
	}
}

func TestARestingSetIsWokenByItsTimerAndThenBySockets(t *testing.T) {
	const rest = 30 * time.Millisecond
	s, err := New()
	if err != nil {
		t.Fatal(err)
	}
	var pipe [2]int
	_ = unix.Pipe(pipe[:])
	defer func() { _, _ = unix.Close(pipe[0]), unix.Close(pipe[1]) }()
	if err := s.Add(int32(pipe[0]), unix.EPOLLIN); err != nil {
		t.Fatal(err)
	}
	rested := make(chan bool, 1)
	var running sync.WaitGroup
	defer running.Wait()
	defer s.Close()
	running.Go(func() {
		s.Run(func([]unix.EpollEvent) bool {
			var asked [1]byte
			if _, _ = unix.Read(pipe[0], asked[:]); asked[0] == 'r' {
				s.Rest(rest)
			}
			rested <- s.Rested()
			return false
		})
	})
	send := func(text string) bool {
		_, _ = unix.Write(pipe[1], []byte(text))
		return <-rested
	}
	began := time.Now()
	if send("r-") { // A round reads one byte, so the other waits for the rest to end, however late the next is sent.
		t.Error("the first round followed a rest")
	}
	if followed := send("-"); !followed || time.Since(began) < rest {
		t.Errorf("a rest of %v ended after %v, and Rested was %v", rest, time.Since(began), followed)
	}
	if <-rested || send("r") {
		t.Error("it rested unasked")
	}
	time.Sleep(2 * rest) // This rest ends with nothing to read.
	send("-")
}
