// Package callstats counts a server's gRPC calls by method and outcome.
//
// Invariants:
//   - A call that has begun ends at most once, so the difference is the calls that are open.
//   - Counting takes no lock and allocates nothing, since calls end on the replica's loop.
//   - Only the server names methods, so no client can add a series.
package callstats

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/steadyhand/internal/base/latency"
)

// Stripes keeps the server's shards off each other's cache lines and locks. It is a multiple of every count of shards.
const Stripes = 12

// An Outcome is one of gRPC's codes, or Trial.
type Outcome codes.Code

// Trial is the outcome of a call that a healthy server bounces, to learn whether its client has other endpoints.
const Trial = Outcome(codes.Unauthenticated + 1)

const outcomes = Trial + 1

func (o Outcome) String() string {
	if o == Trial {
		return "Trial"
	}
	return codes.Code(o).String()
}

// A Name identifies a method.
type Name struct {
	Service, Method string
	Type            string // unary, server_stream or bidi_stream
}

// A Table has the counts of all methods. The zero value is empty, and it is safe for concurrent use.
type Table struct {
	mu      sync.Mutex
	methods map[Name]*Method
}

// Method returns the same counts whenever it is given the same name.
func (t *Table) Method(name Name, timed bool) *Method {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.methods == nil {
		t.methods = map[Name]*Method{}
	}
	if t.methods[name] == nil {
		t.methods[name] = newMethod(timed)
	}
	return t.methods[name]
}

// A Method counts the calls of one kind. A nil one counts nothing.
type Method [Stripes]stripe

type stripe struct {
	begun, receivedBytes atomic.Uint64
	ended                [outcomes]atomic.Uint64
	sentBytes, micros    atomic.Uint64
	buckets              *[latency.Buckets]atomic.Uint64 // nil unless the method is timed
}

func newMethod(timed bool) *Method {
	m := new(Method)
	if timed {
		for i := range m {
			m[i].buckets = new([latency.Buckets]atomic.Uint64)
		}
	}
	return m
}

// epoch lets a call read only the monotonic clock.
var epoch = time.Now()

// Begin counts a call on the connection with that serial number.
func (m *Method) Begin(connection uint) Call {
	if m == nil {
		return Call{}
	}
	call := Call{counts: &m[connection%Stripes]}
	call.counts.begun.Add(1)
	if call.counts.buckets != nil {
		call.began = time.Since(epoch)
	}
	return call
}

// A Call is not safe for concurrent use. The zero value counts nothing, and nor does one that has ended.
type Call struct {
	counts *stripe
	began  time.Duration
}

// Received counts a request.
func (c *Call) Received(bytes int) {
	if c.counts != nil {
		c.counts.receivedBytes.Add(uint64(bytes))
	}
}

// Sent counts a response.
func (c *Call) Sent(bytes int) {
	if c.counts != nil {
		c.counts.sentBytes.Add(uint64(bytes))
	}
}

// End counts the first outcome that it is given.
func (c *Call) End(outcome Outcome) {
	counts := c.counts
	if counts == nil {
		return
	}
	c.counts = nil
	if outcome >= outcomes {
		outcome = Outcome(codes.Unknown)
	}
	counts.ended[outcome].Add(1)
	if counts.buckets != nil {
		took := time.Since(epoch) - c.began
		counts.buckets[latency.BucketOf(took)].Add(1)
		counts.micros.Add(uint64(took.Microseconds()))
	}
}

// Totals are one method's counts since the process began.
type Totals struct {
	Name
	Begun                    uint64
	Ended                    [outcomes]uint64
	ReceivedBytes, SentBytes uint64
	Durations                *latency.Histogram // nil unless the method is timed
}

// Totals returns every method's, in no order.
func (t *Table) Totals() []Totals {
	t.mu.Lock()
	defer t.mu.Unlock()
	var all []Totals
	for name, m := range t.methods {
		totals := Totals{Name: name}
		if m[0].buckets != nil {
			totals.Durations = new(latency.Histogram)
		}
		for i := range m {
			totals.add(&m[i])
		}
		all = append(all, totals)
	}
	return all
}

// add reads the ends first, so that they never outnumber the beginnings.
func (t *Totals) add(s *stripe) {
	for outcome := range s.ended {
		t.Ended[outcome] += s.ended[outcome].Load()
	}
	t.Begun += s.begun.Load()
	t.ReceivedBytes += s.receivedBytes.Load()
	t.SentBytes += s.sentBytes.Load()
	if s.buckets == nil {
		return
	}
	for i := range s.buckets {
		t.Durations.Counts[i] += s.buckets[i].Load()
	}
	t.Durations.Seconds += float64(s.micros.Load()) * 1e-6
}
