package explain

import (
	"bytes"
	"log/slog"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/base/callstats"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/observe/activity"
)

func newObserver(relay bool) (*Observer, *bytes.Buffer) {
	log := new(bytes.Buffer)
	return New(Config{Log: slog.New(slog.NewTextHandler(log, nil)), Relay: relay, Members: func() []string { return []string{"r1", "r2"} }}), log
}

func putFrom(port int, key string) *service.Call {
	body, _ := proto.Marshal(&pb.PutRequest{Key: []byte(key), Value: make([]byte, 100)})
	from := service.SenderAt(&net.TCPAddr{IP: net.IP{192, 0, 2, 1}, Port: port}, nil)
	return &service.Call{Command: &api.Command{Op: api.Op_OP_PUT, Body: body}, Client: uint64(port), From: from}
}

// serve has a call take at least so long.
func (o *Observer) serve(c *service.Call, took time.Duration) {
	c.Tracing = service.Tracing{Client: took}
	t := o.Begin(c, 0)
	o.Answered(t, service.Answer{})
	o.End(t)
}

func (o *Observer) slowCalls(withhold time.Duration) *api.Activity {
	a := new(api.Activity)
	o.AddSlow(a, withhold)
	return a
}

func TestStagesAddUpWhateverTheBackendClaims(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		duration := func(name string) time.Duration { return time.Duration(rapid.Int64Range(0, 1e9).Draw(t, name)) }
		o, _ := newObserver(rapid.Bool().Draw(t, "relay"))
		call := putFrom(1, "k")
		call.Tracing.Client, call.Tracing.Relayed = duration("age"), rapid.Bool().Draw(t, "relayed")
		trace := o.Begin(call, arrival.Now()-duration("unread"))
		o.Answered(trace, service.Answer{Timing: new(service.ParseTiming(rapid.SliceOf(rapid.Byte()).Draw(t, "stages")))})
		if trace.Total() != trace.AnsweredAt-trace.Began || slices.Min(trace.Stages[:]) < 0 {
			t.Fatalf("a call of %v has the stages %v", trace.AnsweredAt-trace.Began, trace.Stages)
		}
	})
}

func TestTheLogIsBoundedAndCountsWhatItLeavesOut(t *testing.T) {
	o, log := newObserver(false)
	for port := 1; port <= 1000; port++ {
		o.serve(putFrom(port, "k"), time.Duration(port)*time.Second)
		o.serve(putFrom(port, "listed, and not logged"), slowTime)
	}
	o.endSecond(arrival.Now())
	lines := slices.Collect(strings.Lines(log.String()))
	if len(lines) != activity.NotableASecond || !strings.Contains(lines[0], "caller=192.0.2.1:1000 ") || !strings.HasSuffix(log.String(), " left_out=996\n") {
		t.Errorf("the log has:\n%s", log)
	}
	if f := o.Figures(); f.Slow != 2000 || f.Kinds[service.WriteCall].Stage(service.StageSync).Count() != 2000 {
		t.Errorf("%d calls were slow, and %d are in a stage that they skipped", f.Slow, f.Kinds[service.WriteCall].Stage(service.StageSync).Count())
	}
}

// B2334.
func TestWhatAStrangerSaysOfItsAgeHidesNoSlowCall(t *testing.T) {
	o, _ := newObserver(false)
	for i := range 2 * activity.NotableASecond {
		forged := putFrom(2+i, "forged")
		forged.Tenant = share.Unauthenticated
		o.serve(forged, time.Hour)
	}
	o.serve(putFrom(1, "victim"), slowTime)
	o.endSecond(arrival.Now())
	if slow := o.slowCalls(0).Slow; len(slow) != 1 || slow[0].Client != "192.0.2.1:1" {
		t.Errorf("the slow calls are %v", slow)
	}
}

func TestOneClientsSlowCallsHideNoOthers(t *testing.T) {
	o, _ := newObserver(false)
	o.serve(putFrom(1, "victim"), slowTime)
	for i := range 100 {
		o.serve(putFrom(1+callstats.Stripes, "hog"), time.Duration(i)*time.Second)
	}
	o.endSecond(arrival.Now())
	if slow := o.slowCalls(0).Slow; len(slow) != 2 || slow[1].Client != "192.0.2.1:1" || slow[0].Took < int64(99*time.Second) {
		t.Errorf("the slow calls are %v", slow)
	}
}

func TestSecondsAreForgottenAndLateOnesWithheld(t *testing.T) {
	o, _ := newObserver(false)
	start := arrival.Now() - time.Hour
	o.began = start
	for i := range 3600 {
		o.serve(putFrom(1, "k"), time.Second)
		o.endSecond(start + time.Duration(i+1)*time.Second)
	}
	if a := o.slowCalls(0); len(a.Slow) != 300 || a.CallsWithheld || len(o.LastMinute()) != 60 {
		t.Errorf("it keeps %d slow calls, and %d seconds", len(a.Slow), len(o.LastMinute()))
	}
	if a := o.slowCalls(200 * time.Second); len(a.Slow) == 0 || len(a.Slow) > 200 || !a.CallsWithheld {
		t.Errorf("it shows %d slow calls to one who was last known to be root 200 s ago", len(a.Slow))
	}
}

func TestABusySecondTracesFewCallsButEverySlowOne(t *testing.T) {
	const calls, slowEvery = 1_200_000, 10_000
	o, _ := newObserver(false)
	o.slowAfter.Store(int64(time.Hour)) // so that no pause of this test makes a call slow
	call, traced := putFrom(1, "k"), 0
	for i := range calls {
		call.Client, call.Tracing = uint64(i), service.Tracing{}
		trace := o.Begin(call, 0)
		if i%slowEvery == 0 { // It proves slow only in the backend.
			call.Tracing.Began -= 2 * time.Hour
			trace = o.Reconsider(call, api.Op_OP_LEASE_RENEW, nil, 0)
		}
		if trace != nil {
			traced++
		}
		o.Answered(trace, service.Answer{})
		o.End(trace)
	}
	kinds := &o.Figures().Kinds
	quick, slow := kinds[service.WriteCall].Calls.Count(), kinds[service.RenewalCall].Calls.Count()
	if math.Abs(float64(quick)/calls-1) > 0.25 || slow != calls/slowEvery || traced > calls/100 {
		t.Errorf("%d traces count %d quick calls, and %d slow ones", traced, quick, slow)
	}
}

func TestInAnOverloadOnlyTheSlowestAreAllTraced(t *testing.T) {
	const calls = 100_000
	o, log := newObserver(false)
	call := putFrom(1, "k")
	overload := func() (traced int) {
		log.Reset()
		for i := range calls {
			call.Tracing = service.Tracing{Client: time.Second + time.Duration(i)*time.Second/calls}
			if trace := o.Begin(call, 0); trace != nil {
				traced++
				o.End(trace)
			}
		}
		o.endSecond(arrival.Now())
		return traced
	}
	overload()
	if traced := overload(); traced > 4*slowCallsASecond || !strings.Contains(log.String(), "took=\"2.0 s\"") {
		t.Errorf("%d calls were traced, and the log has: %s", traced, log)
	}
	o.endSecond(arrival.Now())
	if after := time.Duration(o.slowAfter.Load()); after != slowTime {
		t.Errorf("after a quiet second, calls are traced from %v", after)
	}
}

func BenchmarkTrace(b *testing.B) {
	for name, wanted := range map[string]bool{"traced": true, "sampled": false} {
		b.Run(name, func(b *testing.B) {
			o, _ := newObserver(false)
			call, answer := putFrom(1, "/registry/pods/default/web-0"), service.Answer{Timing: new(service.Timing)}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if i%30_000 == 0 || wanted {
					o.stripes[1].begun.Store(0)
				}
				call.Tracing = service.Tracing{}
				if t := o.Begin(call, 0); t != nil {
					o.Answered(t, answer)
					o.End(t)
				}
			}
		})
	}
}
