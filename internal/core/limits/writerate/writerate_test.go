package writerate

import (
	"math"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	rate = 10e6
	tick = 100 * time.Microsecond
)

// A writer keeps so many writes open, and sends the next a pause after each has gone.
type writer struct {
	sender              Sender
	open, bytes, hidden int
	pause               time.Duration

	waiting int
	nextAt  time.Duration
	written int // with the hidden bytes
	longest time.Duration
}

type sent struct {
	by *writer
	at time.Duration
}

func client(tenant share.Tenant, id uint64) Sender {
	return Sender{Holder: share.Holder{Tenant: tenant, Client: id}, Adds: true}
}

// run plays ten seconds, and requires that the writers together keep to the rate and use it.
func run(t *testing.T, writers ...*writer) {
	t.Helper()
	var q Queue[sent]
	goes := func(s sent, advance int, now time.Duration) {
		w := s.by
		w.waiting, w.nextAt = w.waiting-1, now+w.pause
		w.written, w.longest = w.written+w.bytes+w.hidden, max(w.longest, now-s.at)
		q.Charge(w.sender, w.hidden, advance, w.hidden)
	}
	for now := time.Duration(0); now < 10*time.Second; now += tick {
		q.SetRate(rate, 1e6, now)
		for s, advance, ok := q.Pop(); ok; s, advance, ok = q.Pop() {
			goes(s, advance, now)
		}
		for _, w := range writers {
			for ; w.waiting < w.open && now >= w.nextAt; w.waiting++ {
				if q.Pass(w.bytes) {
					goes(sent{w, now}, 0, now)
				} else {
					q.Push(w.sender, sent{w, now}, w.bytes)
				}
			}
		}
	}
	total := 0
	for _, w := range writers {
		total += w.written
	}
	near(t, "all writers", total, 10*rate)
}

func near(t *testing.T, who string, got int, want float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > want/10 {
		t.Errorf("%s wrote %d bytes, and should have written %.0f", who, got, want)
	}
}

func TestASmallWriteWaitsForNoLargeOne(t *testing.T) {
	light := &writer{sender: client(1, 0), open: 1, bytes: 100, pause: 10 * time.Millisecond}
	deletes := &writer{sender: Sender{Holder: client(1, 1).Holder}, open: 1, bytes: 100, pause: 10 * time.Millisecond}
	writers := []*writer{light, deletes}
	for id := range uint64(16) {
		writers = append(writers, &writer{sender: client(1, 1+id), open: 16, bytes: 500e3})
	}
	run(t, writers...)
	if longest := max(light.longest, deletes.longest); longest > time.Millisecond {
		t.Errorf("one waited for %v", longest)
	}
}

func TestTenantsGetEqualBytesAndSoDoTheirClients(t *testing.T) {
	alone := &writer{sender: client(1, 0), open: 100, bytes: 1e3}
	small := &writer{sender: client(2, 0), open: 100, bytes: 1e3}
	large := &writer{sender: client(2, 1), open: 1000, bytes: 100e3}
	run(t, alone, small, large)
	near(t, "the lone client", alone.written, 10*rate/2)
	near(t, "the client with small writes", small.written, 10*rate/4)
	near(t, "the client with large writes", large.written, 10*rate/4)
}

func TestHiddenBytesArePaidByTheirSender(t *testing.T) {
	hider := &writer{sender: client(1, 0), open: 1000, bytes: 50, hidden: 1e6}
	plain := &writer{sender: client(1, 1), open: 100, bytes: 1e3}
	light := &writer{sender: client(1, 2), open: 1, bytes: 100, pause: 10 * time.Millisecond}
	run(t, hider, plain, light)
	near(t, "the plain client", plain.written, 10*rate/2)
	if light.longest > time.Millisecond {
		t.Errorf("a light write waited for %v", light.longest)
	}
}

func TestDueIsWhenTheNextWriteGoes(t *testing.T) {
	var q Queue[int]
	q.SetRate(rate, 0, 0)
	q.Push(client(1, 0), 1, 1e6)
	q.Push(client(1, 0), 2, 1e3)
	q.Push(client(2, 0), 3, 1e6)
	q.DeleteFunc(func(item int) bool { return item == 1 })
	for _, want := range []int{2, 3} {
		at, _ := q.Due()
		q.SetRate(rate, 0, at)
		if got, _, _ := q.Pop(); got != want {
			t.Fatalf("at %v, Pop returned %d", at, got)
		}
	}
	if _, waiting := q.Due(); waiting || q.at > 101*time.Millisecond || len(q.lines)+len(q.tenants) > 0 {
		t.Errorf("at %v, it has %d lines of %d tenants", q.at, len(q.lines), len(q.tenants))
	}
}

func TestEveryWriteGoesOnceTheLimitEnds(t *testing.T) {
	var q Queue[int]
	q.SetRate(1, 0, 0)
	q.Charge(client(1, 0), 1e9, 0, 0)
	q.Push(client(1, 0), 1, 1e6)
	q.SetRate(0, 0, tick)
	if _, _, ok := q.Pop(); !ok || q.InDebt(client(1, 0)) || !q.Pass(1e9) {
		t.Error("a write still waits")
	}
}

func TestFrontendsTogetherKeepToTheRate(t *testing.T) {
	for busy := 1; busy <= 5; busy++ {
		divisions, total := make([]Division, busy), 0
		for now := time.Duration(0); now < 30*time.Second; now += time.Millisecond {
			for i := range divisions {
				bytes := int(divisions[i].Part(rate, 5, now) / 1000)
				total += bytes
				for other := range divisions {
					if other != i {
						divisions[other].OthersWrote(bytes)
					}
				}
			}
		}
		near(t, "the frontends", total, 30*rate)
	}
}
