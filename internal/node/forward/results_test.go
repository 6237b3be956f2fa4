package forward

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestAHedgedWriteThatRanAndFailedDoesNotWaitForTheReplica(t *testing.T) {
	for _, result := range []error{
		rpctypes.ErrGRPCLeaseNotFound, rpctypes.ErrGRPCLeaseExist, rpctypes.ErrGRPCCompacted,
		rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCNoSpace, // B1406
	} {
		r := newRig(t)
		var got []service.Answer
		r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_PUT}, Done: func(a service.Answer) { got = append(got, a) }})
		r.setBehind(true)
		r.peers.calls[0].Done(service.Answer{Err: status.ErrorProto(status.Convert(result).Proto()), Conclusive: true})
		if len(got) != 1 || !errors.Is(got[0].Err, result) {
			t.Errorf("once a peer has answered %q, the client has %v", result, got)
		}
		r.replica.calls[0].Done(service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown})
		if len(got) != 1 {
			t.Errorf("the client has the answers %v", got)
		}
	}
}

// B2300
func TestAPeersOwnRefusalLeavesAHedgedWriteToTheReplica(t *testing.T) {
	for _, refusal := range []error{rpctypes.ErrGRPCTooManyOps, rpctypes.ErrGRPCNoSpace} {
		r := newRig(t)
		var got []service.Answer
		r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_PUT}, Done: func(a service.Answer) { got = append(got, a) }})
		r.setBehind(true)
		r.peers.calls[0].Done(service.Answer{Err: refusal})
		r.replica.calls[0].Done(service.Answer{})
		if len(got) != 1 || got[0].Err != nil {
			t.Errorf("a peer answered %q and the write ran, and the client has %v", refusal, got)
		}
	}
}
