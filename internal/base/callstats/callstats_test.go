package callstats

import (
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
)

func TestEachCallEndsOnceOnWhicheverConnection(t *testing.T) {
	const connections = 3 * Stripes
	var table Table
	var callers sync.WaitGroup
	for connection := range uint(connections) {
		callers.Go(func() {
			call := table.Method(Name{Method: "Put"}, true).Begin(connection)
			call.Received(3)
			call.Sent(5)
			call.End(99)
			call.End(Outcome(codes.OK))
		})
	}
	callers.Wait()
	all := table.Totals()
	want := Totals{Name: Name{Method: "Put"}, Begun: connections, ReceivedBytes: 3 * connections, SentBytes: 5 * connections}
	want.Ended[codes.Unknown] = connections
	want.Durations = all[0].Durations
	if len(all) != 1 || all[0] != want || all[0].Durations.Count() != connections {
		t.Errorf("the totals are %+v, want %+v", all, want)
	}
}

// BenchmarkCall measures all that counting adds to a timed call.
func BenchmarkCall(b *testing.B) {
	method := new(Table).Method(Name{}, true)
	var connections atomic.Uint32
	b.ReportAllocs()
	b.RunParallel(func(calls *testing.PB) {
		connection := uint(connections.Add(1))
		for calls.Next() {
			call := method.Begin(connection)
			call.Received(100)
			call.Sent(30)
			call.End(Outcome(codes.OK))
		}
	})
}
