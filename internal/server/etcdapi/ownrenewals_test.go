package etcdapi

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/peer"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// Unlike KeepAlive's, the streams of KeepAliveOnce have a deadline, require no leader, and follow each other at once.
func TestHastyRenewalsWithAPasswordGetPastACutOffMemberWhileUsersAreOff(t *testing.T) {
	healthy, cutOff := start(t), start(t)
	healthy.answerAll(t, service.Answer{Err: rpctypes.ErrGRPCAuthNotEnabled})
	cutOff.answerAll(t, service.Answer{Err: rpctypes.ErrGRPCAuthNotEnabled, Outcome: service.Refused})
	cli := inStepWith(t, healthy.address, cutOff.address)
	cutOff.keepAdopting(t, CutOff)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	const attempts = 6
	for range attempts {
		stream, err := pb.NewLeaseClient(cli.ActiveConnection()).LeaseKeepAlive(ctx)
		if err != nil {
			t.Fatal(err)
		}
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1})
		_, _ = stream.Recv()
		// Asking any sooner would stop gRPC from repeating a refused stream.
		if reached, ok := peer.FromContext(stream.Context()); ok && reached.Addr.String() == healthy.address {
			return
		}
	}
	t.Errorf("%d streams in a row went to the member that is cut off", attempts)
}
