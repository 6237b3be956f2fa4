package client

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestAPastPageIsFetchedDuringItsRoundAndStaysLinearizable(t *testing.T) {
	const round, transfer, stale, current = 4 * time.Millisecond, 3 * time.Millisecond, 8, 9
	for _, refusal := range []error{nil, rpctypes.ErrGRPCCompacted, rpctypes.ErrGRPCPermissionDenied} {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			cli := c.client(withoutHedging)
			home := c.home(cli)
			serve := func(call *service.Call) { // as a replica that has yet to hear of the refusal's cause
				request := new(pb.RangeRequest)
				if err := proto.Unmarshal(call.Command.Body, request); err != nil || string(request.RangeEnd) != "z" || request.Revision != 7 {
					t.Errorf("a replica is asked for %v", request)
				}
				response := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: stale}}
				var answer service.Answer
				var delay time.Duration
				if !request.KeysOnly {
					response.Kvs, response.Count = []*mvccpb.KeyValue{{Value: []byte("v")}}, 1000
					delay += transfer
				}
				if !request.Serializable {
					response.Header.Revision, answer.Err = current, refusal
					delay += round
				}
				answer.Body, _ = proto.Marshal(response)
				time.AfterFunc(delay, func() { call.Done(answer) })
			}
			c.locked(func() { home.script = serve })

			began := time.Now()
			page, err := cli.Get(t.Context(), "a", clientv3.WithRange("z"), clientv3.WithLimit(500), clientv3.WithRev(7))
			if took := time.Since(began); !errors.Is(err, rpctypes.Error(refusal)) || took >= round+transfer {
				t.Fatalf("got %v after %v, and want %v after %v", err, took, refusal, round)
			}
			if err == nil && (page.Header.Revision != current || len(page.Kvs) != 1 || page.Count != 1000) {
				t.Errorf("got %v", page)
			}
		})
	}
}
