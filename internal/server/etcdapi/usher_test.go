package etcdapi

import (
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// withUsher runs a test on a clock of its own.
func withUsher(t *testing.T, test func(*testing.T, *callGate)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		u, stopped := newUsher(), make(chan struct{})
		go func() { u.run(ctx); close(stopped) }()
		defer func() { cancel(); <-stopped }()
		test(t, u)
	})
}

type waiter chan error

func (w waiter) enter()  { w <- nil }
func (w waiter) bounce() { w <- errTryElsewhere }

func apply(u *callGate, body string, write bool) waiter {
	w := make(waiter, 1)
	u.receive(gatedCall{applicant: w, body: []byte(body), write: write})
	return w
}

func TestDeflectingTakesACallThatKeepsComingBack(t *testing.T) {
	withUsher(t, func(t *testing.T, u *callGate) {
		u.adopt(Deflecting)
		for attempt := range deflections + 1 {
			if err := <-apply(u, "a", true); (err == nil) != (attempt == deflections) {
				t.Errorf("attempt %d got %v", attempt, err)
			}
		}
		if <-apply(u, "b", true) == nil {
			t.Error("another call was let in")
		}
	})
}

func TestWritesAreHeldWhileTheReplicaIsStuck(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*callGate)
		want error
	}{
		"it answers":      {func(u *callGate) { u.writeEnded(true) }, nil},
		"nothing changes": {func(*callGate) {}, nil},
		"it is convicted": {func(u *callGate) { u.adopt(Deflecting) }, errTryElsewhere},
		"it is cut off":   {func(u *callGate) { u.adopt(CutOff) }, errTryElsewhere},
		"it sheds":        {func(u *callGate) { u.adopt(Shedding) }, errTryElsewhere},
	} {
		withUsher(t, func(t *testing.T, u *callGate) {
			u.writeBegan()
			early := apply(u, "early", true)
			time.Sleep(stuckAfter)
			write, read := apply(u, "write", true), apply(u, "read", false)
			time.Sleep(stuckHold / 2)
			if len(early) == 0 || len(read) == 0 || len(write) > 0 {
				t.Fatalf("rulings: early %d, read %d, write %d", len(early), len(read), len(write))
			}
			if c.then(u); <-write != c.want {
				t.Errorf("when %s, the held write should get %v", name, c.want)
			}
		})
	}
}

func TestAnOutageCausesNoStormOfRetries(t *testing.T) {
	withUsher(t, func(t *testing.T, u *callGate) {
		u.adopt(CutOff)
		began := time.Now()
		for attempt := range 100 {
			if <-apply(u, "a", true) == nil || attempt == 0 && time.Since(began) > 0 {
				t.Fatalf("attempt %d was let in, or was the first and had to wait", attempt)
			}
		}
		if took := time.Since(began); took < 30*time.Second {
			t.Errorf("a client's attempts last only %v", took)
		}
		var last waiter
		for range maxHeldCalls {
			last = apply(u, "a", true)
		}
		if len(last) > 0 || <-apply(u, "b", true) != nil {
			t.Error("the limit on held calls is not where it should be")
		}
		if u.adopt(Welcoming); <-last != nil {
			t.Error("a held call was not let in at the end of the outage")
		}
	})
}

type fromHost struct {
	net.Conn
	host byte
}

func (c fromHost) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IP{10, 0, 0, c.host}} }
func (fromHost) Close() error           { return nil }

func TestTheLobbyHoldsThoseSentAwayAndLetsThemInAtAPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients = 500
		var l parkedConns
		closed := 0
		from := func(host byte) h2.Socket {
			return h2.Socket{Conn: fromHost{host: host}, Closed: func() { closed++ }}
		}
		for range clients {
			l.expect(hostOf(from(1).RemoteAddr()))
		}
		for round := range 2 {
			time.Sleep(maxParkTime)
			l.dismiss(maxParkTime)
			for range clients {
				l.enter(from(1))
			}
			if len(l.waiting) != clients || closed != round*clients || l.enter(from(1)) || l.enter(from(2)) {
				t.Fatalf("%d wait, and %d were closed", len(l.waiting), closed)
			}
		}
		began := time.Now()
		for admitted := 0; admitted < clients; time.Sleep(2 * moveEvery) {
			admitted += len(l.admit())
		}
		if took := time.Since(began); took < clients/movesAtOnce*moveEvery*3/4 {
			t.Errorf("all came in within %v", took)
		}
	})
}

func TestCallsDoNotResetEachOthersCountOfBounces(t *testing.T) {
	withUsher(t, func(t *testing.T, u *callGate) {
		u.adopt(Deflecting)
		const calls = 5000
		for round := range 20 { // so that older calls must be forgotten meanwhile
			for attempt := range deflections + 1 {
				for call := range calls {
					if err := <-apply(u, fmt.Sprint(round, call), true); (err == nil) != (attempt == deflections) {
						t.Fatalf("attempt %d of call %d got %v", attempt, call, err)
					}
				}
			}
		}
	})
}
