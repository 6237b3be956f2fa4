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
	return errors.Is(err, service.ErrTryElsewhere) || refusedForLoad(err)
}

// refusedForLoad is for the load of the server, or of the caller's own user.
func refusedForLoad(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || service.IsOverRate(err)
}

// repeat calls attempt until that wants no other, or the caller leaves. A server whose steps keep failing for any
// reason but load may be cut off, and the caller is better off elsewhere. So repeat gives up writeTimeout after the first such failure.
func repeat(ctx context.Context, attempt func() (again bool, _ error)) error {
	var failedAt time.Time
	for {
		again, err := attempt()
		switch unwell := !refusedForLoad(err); {
		case !again:
			return err
		case unwell && failedAt.IsZero():
			failedAt = time.Now()
		case unwell && time.Since(failedAt) >= writeTimeout:
			return err
		}
		select {
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case <-time.After(repeatEvery):
		}
	}
}
