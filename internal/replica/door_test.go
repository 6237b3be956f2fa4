package replica

import (
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/store"
)

func TestABadTokenIsNoRefusalOnceACopyMayHaveRunUnseen(t *testing.T) {
	c, refused := new(call), store.Result{Err: rpctypes.ErrGRPCInvalidAuthToken}
	if a := c.answerFor(refused); a.Outcome != service.Final || a.Err != refused.Err {
		t.Errorf("with every copy seen, the answer is %+v", a)
	}
	d := door{calls: map[identity]*call{{1, 1}: c}}
	d.doubtCalls()
	if a := c.answerFor(refused); a.Outcome != service.Unknown || a.Err == refused.Err {
		t.Errorf("after a jump, the answer is %+v", a)
	}
	if a := c.answerFor(store.Result{Body: []byte("kept")}); a.Outcome != service.Final || string(a.Body) != "kept" {
		t.Errorf("after a jump, a kept result gave %+v", a)
	}
}
