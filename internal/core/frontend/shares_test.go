package frontend

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestOneUserCannotFillTheDoor(t *testing.T) {
	const limit = 1 << 20
	for _, op := range []api.Op{api.Op_OP_PUT, api.Op_OP_LEASE_RENEW} {
		f := New(Config{Room: admission.Bytes{limit, limit}, BatchBytes: limit})
		f.view.Serving = true
		for client := range uint64(10_000) {
			c := &service.Call{Command: &api.Command{Op: op}, Tenant: share.User(1), Client: client}
			_, _ = f.admit(c, store.Write, time.Second)
		}
		_, err := f.admit(&service.Call{Command: &api.Command{Op: op}, Tenant: share.User(2)}, store.Write, time.Second)
		if err != nil || f.HeldBytes() < limit*4/5 || f.HeldBytes() > limit {
			t.Errorf("%v: one user holds %d of %d, and another gets %v", op, f.HeldBytes(), limit, err)
		}
	}
}

func TestPartiesTakeTurnsAtABatch(t *testing.T) {
	var q writeQueue
	write := func(user uint32) *call { return &call{Call: &service.Call{Tenant: share.User(user)}} }
	first, other, lost := write(1), write(2), write(1)
	q.push(first)
	for range 1000 {
		q.push(write(1))
	}
	q.push(other)
	q.pushFront([]*call{lost})
	for i, want := range []*call{lost, first, other} {
		if q.pop() != want {
			t.Errorf("the wrong write is in place %d", i)
		}
	}
}
