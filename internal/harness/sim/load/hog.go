package load

import (
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// startHog has the Hog write until the load ends. Its values are smaller than the real ones by the scale, and its calls as many.
func (l *Load) startHog(lasts time.Duration) {
	hog, c := l.cfg.Hog, l.cluster
	if hog.Open == 0 {
		return
	}
	sender := newClient(l, uint64(len(l.clients)+1))
	value, written := make([]byte, hog.ValueBytes/l.scale), make([]bool, hog.Keys)
	pick := func() int { return l.rand.IntN(hog.Keys) }
	if hog.Zipf > 0 {
		zipf := rand.NewZipf(l.rand, hog.Zipf, 1, uint64(hog.Keys-1))
		pick = func() int { return int(zipf.Uint64()) }
	}
	var every time.Duration // for each of its open puts
	if hog.BytesASecond > 0 {
		every = time.Duration(float64(hog.Open*hog.ValueBytes) / hog.BytesASecond * float64(time.Second))
	}
	var put func()
	put = func() {
		if c.Now()-l.began >= lasts {
			return
		}
		i, nextAt := pick(), c.Now()+every
		request := &pb.PutRequest{Key: fmt.Appendf(nil, "hog%07d", i), Value: value}
		if hog.IgnoreValue && written[i] {
			request.Value, request.IgnoreValue = nil, true
		}
		sender.begin(api.Op_OP_PUT, encode(request), c.Now()+Timeout, func(a *service.Answer) {
			if a != nil && a.Err == nil {
				written[i] = true
				l.HogBytes += hog.ValueBytes
			}
			c.After(max(nextAt-c.Now(), time.Millisecond), put)
		})
	}
	for i := range hog.Open {
		c.After(every*time.Duration(i)/time.Duration(hog.Open), put)
	}
	for at := hog.PastReadEvery; 0 < at && at < lasts; at += hog.PastReadEvery {
		c.After(at, func() {
			sender.begin(api.Op_OP_TXN, encode(&pb.TxnRequest{Success: []*pb.RequestOp{
				{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("past"), Revision: c.Machines[0].Status().Revision}}},
				{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("past")}}},
			}}), c.Now()+Timeout, func(*service.Answer) {})
		})
	}
}
