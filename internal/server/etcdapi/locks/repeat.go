package locks

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A call that has joined its line would lose its place by failing, so it repeats a step that an overload or an outage stops.

// repeatEvery is the pause between the attempts at one step.
const repeatEvery = 50 * time.Millisecond

// step runs a transaction that is harmless to repeat, for a call that has joined.
func (s *Service) step(ctx context.Context, req *pb.TxnRequest) (resp *pb.TxnResponse, err error) {
	err = repeat(ctx, func() (again bool, err error) {
		resp, err = s.txn(ctx, req)
		return refused(err) || errors.Is(err, rpctypes.ErrGRPCTimeout), err
	})
	return resp, err
}

// refused reports whether an error says that a step was not applied, and might be later.
func refused(err error) bool {
	return errors.Is(err, service.ErrTryElsewhere) || errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests)
}

// repeat calls attempt until that wants no other, or the caller leaves. A server that keeps turning steps away has
// stopped serving, and the caller is better off elsewhere. So repeat gives up writeTimeout after the first such answer.
func repeat(ctx context.Context, attempt func() (again bool, _ error)) error {
	var turnedAwayAt time.Time
	for {
		again, err := attempt()
		switch turnedAway := errors.Is(err, service.ErrTryElsewhere); {
		case !again:
			return err
		case turnedAway && turnedAwayAt.IsZero():
			turnedAwayAt = time.Now()
		case turnedAway && time.Since(turnedAwayAt) >= writeTimeout:
			return err
		}
		select {
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case <-time.After(repeatEvery):
		}
	}
}
