package load

import (
	"fmt"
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
	var put func()
	put = func() {
		if c.Now()-l.began >= lasts {
			return
		}
		i := l.rand.IntN(hog.Keys)
		request := &pb.PutRequest{Key: fmt.Appendf(nil, "hog%07d", i), Value: value}
		if hog.IgnoreValue && written[i] {
			request.Value, request.IgnoreValue = nil, true
		}
		sender.begin(api.Op_OP_PUT, encode(request), c.Now()+Timeout, func(a *service.Answer) {
			if a != nil && a.Err == nil {
				written[i] = true
				l.HogBytes += hog.ValueBytes
			}
			c.After(time.Millisecond, put)
		})
	}
	for range hog.Open {
		put()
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
