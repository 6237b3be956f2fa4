package poll

import (
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"
)

// connect returns the two ends of a TCP connection.
func connect(t *testing.T) (near net.Conn, far *Socket) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), accepted.Close() })
	return near, NewSocket(accepted)
}

func TestASocketIsReadOnlyBetweenAddAndRemove(t *testing.T) {
	type input struct {
		data   string
		hungUp bool
	}
	var p *Poller[*Socket]
	inputs := make(chan input, 8)
	p = New(func(s *Socket, in Input) {
		p.Remove(s)
		inputs <- input{string(in.Data), in.HungUp}
	})
	var running sync.WaitGroup
	running.Go(p.Run)
	defer running.Wait()
	defer p.Close()

	near, far := connect(t)
	expect := func(want input) {
		t.Helper()
		if !p.Add(far, far) {
			t.Fatal("the socket was not taken")
		}
		if got := <-inputs; got != want {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
	near.Write([]byte("a"))
	expect(input{data: "a"})
	near.Write([]byte("b"))
	if got, err := io.ReadAll(io.LimitReader(far, 1)); string(got) != "b" {
		t.Fatalf("an ordinary read got %q, %v", got, err)
	}
	near.Close()
	expect(input{hungUp: true})
}

func TestReadingAllocatesNothing(t *testing.T) {
	_, far := connect(t)
	r := newReader()
	if n := testing.AllocsPerRun(100, func() { r.read(far) }); n != 0 {
		t.Errorf("%v allocations a read", n)
	}
}

func TestTryWriteStopsAtAFullSocket(t *testing.T) {
	near, far := connect(t)
	data, sent := make([]byte, 1<<20), 0
	for n := len(data); n == len(data); sent += n {
		n = far.TryWrite(data)
	}
	far.Close()
	if got, err := io.Copy(io.Discard, near); got != int64(sent) || sent == 0 {
		t.Errorf("%d bytes were taken, and %d arrived: %v", sent, got, err)
	}
}

// readAfterASlowRound returns how much of a backlog a poller then takes at once.
func readAfterASlowRound(t *testing.T, less bool) int {
	near, far := connect(t)
	var p *Poller[*Socket]
	var sizes []int
	done := make(chan struct{})
	p = New(func(s *Socket, in Input) {
		if sizes = append(sizes, len(in.Data)); len(sizes) == 1 {
			_, _ = near.Write(make([]byte, ReadBytes))
			time.Sleep(2 * slowRound)
		} else {
			p.Remove(s)
			close(done)
		}
	})
	p.ReadLessWhenSlow(less)
	var running sync.WaitGroup
	running.Go(p.Run)
	defer running.Wait()
	defer p.Close()
	near.Write([]byte("a"))
	p.Add(far, far)
	<-done
	return sizes[1]
}

func TestASlowPollerTakesLessFromEachSocket(t *testing.T) {
	if n := readAfterASlowRound(t, true); n > ReadBytes/4 {
		t.Errorf("it read %d bytes at once", n)
	}
	if n := readAfterASlowRound(t, false); n <= ReadBytes/4 {
		t.Errorf("without being told to, it read only %d bytes", n)
	}

	r := newReader()
	if r.resize(time.Hour); len(r.buffer) != leastReadBytes {
		t.Errorf("at worst it reads %d bytes", len(r.buffer))
	}
	for range 6 {
		r.resize(time.Millisecond)
	}
	if len(r.buffer) != ReadBytes {
		t.Errorf("once it is quick again it reads %d bytes", len(r.buffer))
	}
}

func TestAnEstablishedSocketIsReadAheadOfACrowdThatComesOrGoes(t *testing.T) {
	const crowd, bystander = 500, -1
	for _, leaving := range []bool{false, true} {
		var p *Poller[int]
		sockets, reads := map[int]*Socket{}, make(chan int, crowd+1)
		closing := false
		p = New(func(conn int, in Input) {
			closing = closing || Closing()
			if len(in.Data) == 0 {
				p.Remove(sockets[conn])
			}
			reads <- conn
		})
		var clients []net.Conn
		for conn := crowd - 1; conn >= bystander; conn-- {
			near, far := connect(t)
			far.established.Store(leaving || conn == bystander)
			if leaving && conn != bystander {
				near.Close()
			} else {
				near.Write([]byte("a"))
				clients = append(clients, near)
			}
			sockets[conn] = far
			p.Add(far, conn)
		}
		var running sync.WaitGroup
		running.Go(p.Run)
		await := func(n int) (order []int) {
			for range n {
				order = append(order, <-reads)
			}
			return order
		}
		if place := slices.Index(await(crowd+1), bystander); place < 0 || place > crowd/5 {
			t.Errorf("leaving %v: the bystander was read in place %d", leaving, place)
		}
		for _, near := range clients {
			near.Write([]byte("b"))
		}
		if again := slices.Compact(slices.Sorted(slices.Values(await(len(clients))))); len(again) != len(clients) {
			t.Errorf("%d of %d sockets were read again", len(again), len(clients))
		}
		p.Close()
		running.Wait()
		if closing != leaving || Closing() {
			t.Errorf("leaving %v: Closing was %v meanwhile, and is %v", leaving, closing, Closing())
		}
	}
}

func TestNewSocketsAreReadToTheirEnds(t *testing.T) {
	const crowd = 4 * othersTurn
	for name, client := range map[string]struct {
		bytes                    int
		endsAtOnce, endsDeferred bool
	}{
		"more than one read": {bytes: ReadBytes + 1},
		"ends at once":       {bytes: 1, endsAtOnce: true},
		"ends when deferred": {bytes: 1, endsDeferred: true},
	} {
		t.Run(name, func(t *testing.T) {
			var p *Poller[*Socket]
			var clients []net.Conn
			hangUp := sync.OnceFunc(func() {
				for _, near := range clients {
					near.Close()
				}
			})
			ends := client.endsAtOnce || client.endsDeferred
			read, finished := map[*Socket]int{}, make(chan struct{}, crowd)
			p = New(func(s *Socket, in Input) {
				if client.endsDeferred {
					hangUp()
				}
				read[s] += len(in.Data)
				if read[s] == client.bytes && (!ends || len(in.Data) == 0) {
					p.Remove(s)
					finished <- struct{}{}
				}
			})
			for range crowd {
				near, far := connect(t)
				_ = far.Conn.(*net.TCPConn).SetReadBuffer(4 * ReadBytes)
				near.Write(make([]byte, client.bytes))
				clients = append(clients, near)
				p.Add(far, far)
			}
			if client.endsAtOnce {
				hangUp()
			}
			var running sync.WaitGroup
			running.Go(p.Run)
			defer running.Wait()
			defer p.Close()
			for n := range crowd {
				select {
				case <-finished:
				case <-time.After(10 * time.Second):
					t.Fatalf("only %d of %d sockets were", n, crowd)
				}
			}
		})
	}
}
