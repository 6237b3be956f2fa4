package locks

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestOnlyLoadKeepsAWaiterAtAServerWhoseStepsFail(t *testing.T) {
	deadline := status.FromContextError(context.DeadlineExceeded).Err()
	for _, each := range []struct {
		failure, want error
		after         time.Duration
	}{
		{service.ErrTryElsewhere, service.ErrTryElsewhere, writeTimeout},
		{rpctypes.ErrGRPCTimeout, rpctypes.ErrGRPCTimeout, writeTimeout},
		{rpctypes.ErrGRPCRequestTooManyRequests, deadline, time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			err := repeat(ctx, func() (bool, error) { return true, each.failure })
			if took := time.Since(began); !errors.Is(err, each.want) || took != each.after {
				t.Errorf("on %q it gave up after %v, with %v", each.failure, took, err)
			}
		})
	}
}
