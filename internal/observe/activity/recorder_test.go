package activity

import (
	"bytes"
	"fmt"
	"math"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func callOf(port int, op api.Op, request proto.Message) *service.Call {
	body, _ := proto.Marshal(request)
	from := service.SenderAt(&net.TCPAddr{IP: net.IP{192, 0, 2, 1}, Port: port}, nil)
	return &service.Call{Command: &api.Command{Op: op, Body: body}, Client: uint64(port), From: from}
}

func putFrom(port int, key string) *service.Call {
	return callOf(port, api.Op_OP_PUT, &pb.PutRequest{Key: []byte(key), Value: make([]byte, 100)})
}

func TestEstimatesAreCloseAndMemoryIsBounded(t *testing.T) {
	const rate = 100_000
	crowd := make([]*service.Call, 10_000)
	for i := range crowd {
		crowd[i] = putFrom(1000+i, fmt.Sprintf("%01000d", i))
	}
	hammerer, scanner := putFrom(1, "hot"), putFrom(2, "scan")
	var r Recorder
	const end = 2 * window
	for now := time.Second; now <= end; now += time.Second {
		for i := range rate {
			if r.Record(crowd[i%len(crowd)], service.Expense{Took: time.Second}); i%4 == 0 {
				r.Record(hammerer, service.Expense{})
			}
		}
		r.Record(scanner, service.Expense{ResponseBytes: 10 << 20})
		r.Advance(now)
	}
	a := r.Calls(nil, end)
	rates := map[string]float64{}
	for _, s := range a.Samples {
		rates[string(s.Key[:3])] += s.Calls / time.Duration(a.Window).Seconds()
	}
	t.Log(rates)
	for key, want := range map[string]float64{"000": rate, "hot": rate / 4, "sca": 1} {
		if math.Abs(rates[key]/want-1) > 0.1 {
			t.Errorf("%s: estimated %.1f calls a second, of %v", key, rates[key], want)
		}
	}
	if len(a.Samples) != 10*samplesASecond || len(a.Costly) != 20 || a.SizeVT() > 1<<20 {
		t.Errorf("%d samples and %d costly calls take %d bytes", len(a.Samples), len(a.Costly), a.SizeVT())
	}
	if got := r.CostlyCalls(); got != 20 {
		t.Errorf("%d calls were costly", got)
	}
	r.Advance(end + NotableFor)
	if a := r.Calls(nil, end+NotableFor); len(a.Samples)+len(a.Costly) > 0 {
		t.Errorf("old calls are kept: %v", a)
	}
}

func TestAScannerLeavesSamplesForAHotKey(t *testing.T) {
	hammerer, scanner := putFrom(1, "hot"), putFrom(2, "scan")
	var r Recorder
	for now := time.Second; now <= window; now += time.Second {
		for range 1000 {
			r.Record(hammerer, service.Expense{})
			r.Record(scanner, service.Expense{ResponseBytes: 4 << 20})
		}
		r.Advance(now)
	}
	samples, rate := 0, 0.0
	for _, s := range r.Calls(nil, window).Samples {
		if string(s.Key) == "hot" {
			samples++
			rate += s.Calls / window.Seconds()
		}
	}
	if t.Logf("%d samples give %.0f calls a second", samples, rate); math.Abs(rate-1000) > 200 || samples < 100 {
		t.Fail()
	}
}

func TestASampleHasAKeyAndNothingElseOfItsRequest(t *testing.T) {
	key, secret := []byte("key"), []byte("secret")
	put, scan := &pb.PutRequest{Key: key, Value: secret}, &pb.RangeRequest{Key: key, RangeEnd: secret}
	only := func(op *pb.RequestOp) *pb.TxnRequest { return &pb.TxnRequest{Success: []*pb.RequestOp{op}} }
	for _, c := range []struct {
		op      api.Op
		request proto.Message
		key     []byte
		ranged  bool
	}{
		{api.Op_OP_PUT, put, key, false},
		{api.Op_OP_RANGE, scan, key, true},
		{api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: key}, key, false},
		{api.Op_OP_TXN, &pb.TxnRequest{Compare: []*pb.Compare{{Key: key, RangeEnd: key, TargetUnion: &pb.Compare_Value{Value: secret}}}}, key, true},
		{api.Op_OP_TXN, only(&pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}), key, false},
		{api.Op_OP_TXN, only(&pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: scan}}), key, true},
		{api.Op_OP_TXN, new(pb.TxnRequest), nil, false},
		{api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: "secret", HashedPassword: "secret"}, nil, false},
	} {
		var r Recorder
		r.Record(callOf(1, c.op, c.request), service.Expense{})
		r.Advance(time.Second)
		if s := r.Calls(nil, time.Second).Samples[0]; !bytes.Equal(s.Key, c.key) || s.Ranged != c.ranged || s.Calls != 1 {
			t.Errorf("%v gave %v", c.request, s)
		}
	}
}

func TestARelayCanNameOnlyAnAddress(t *testing.T) {
	behind := service.SenderAt(&net.TCPAddr{IP: net.ParseIP("2001:db8::1"), Port: 7, Zone: "eth0"}, nil)
	valid := string(behind.AppendClient(nil))
	for relayedFor, want := range map[string]string{valid: "[2001:db8::1]:7 192.0.2.1", valid + "zone": "192.0.2.1:1 ", "odd": "192.0.2.1:1 "} {
		var r Recorder
		c := putFrom(1, "k")
		c.From = service.SenderAt(&net.TCPAddr{IP: net.ParseIP("192.0.2.1"), Port: 1}, []byte(relayedFor))
		r.Record(c, service.Expense{})
		r.Advance(time.Second)
		if s := r.Calls(nil, time.Second).Samples[0]; s.Client+" "+s.Relay != want {
			t.Errorf("%q gave %v", relayedFor, s)
		}
	}
}

func TestRecordingAllocatesNothing(t *testing.T) {
	var r Recorder
	c := putFrom(1, "k")
	if n := testing.AllocsPerRun(1, func() {
		for range 10_000 {
			r.Record(c, service.Expense{Took: time.Second, Cost: costlyWork})
		}
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

// BenchmarkRecord includes the end of each second.
func BenchmarkRecord(b *testing.B) {
	for _, rate := range []int{1000, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(rate, "-a-second"), func(b *testing.B) {
			var r Recorder
			c := putFrom(1, "/registry/pods/default/a")
			b.ReportAllocs()
			for now, left := time.Second, rate; b.Loop(); left-- {
				if r.Record(c, service.Expense{ResponseBytes: 10}); left == 0 {
					r.Advance(now)
					now, left = now+time.Second, rate
				}
			}
		})
	}
}
