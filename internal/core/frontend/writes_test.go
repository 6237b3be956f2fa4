package frontend

import (
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestABadTokenIsNoRefusalOnceACopyMayHaveRunUnseen(t *testing.T) {
	c, refused := new(call), store.Result{Err: rpctypes.ErrGRPCInvalidAuthToken}
	if a := c.answerFor(refused); a.Outcome != service.Final || a.Err != refused.Err {
		t.Errorf("with every copy seen, the answer is %+v", a)
	}
	d := Frontend{calls: pendingWrites{byIdentity: map[identity]*call{{1, 1}: c}}}
	d.MarkMayHaveRun()
	if a := c.answerFor(refused); a.Outcome != service.Unknown || a.Err == refused.Err {
		t.Errorf("after a jump, the answer is %+v", a)
	}
	if a := c.answerFor(store.Result{Body: []byte("kept")}); a.Outcome != service.Final || string(a.Body) != "kept" {
		t.Errorf("after a jump, a kept result gave %+v", a)
	}
}

func TestResultsHeldBackByASlowWriteAreReleasedGradually(t *testing.T) {
	var d Frontend
	write := func() *call {
		c := &call{Call: &service.Call{Command: new(api.Command)}}
		d.lend(c, 1, 0)
		return c
	}
	slow := write()
	for range 100 * service.ReleasedAWrite {
		write().Call = nil
	}
	slow.Call = nil
	lowest := uint64(1)
	for range 102 {
		c := write()
		if next := c.Command.LowestUnanswered; next > lowest+service.ReleasedAWrite {
			t.Fatalf("one write released %d results", next-lowest)
		}
		lowest, c.Call = c.Command.LowestUnanswered, nil
	}
	if lowest != d.lentSequence {
		t.Errorf("results from %d on are still kept, at %d", lowest, d.lentSequence)
	}
}

func TestALentWriteIsNotAnsweredByAClientsNamesake(t *testing.T) {
	f := New(Config{Incarnation: 7})
	lent := &call{Call: &service.Call{Command: &api.Command{Session: f.cfg.Incarnation, Sequence: 1}}}
	f.calls.add(lent)
	if f.callFor(&wire.Batch{Incarnation: 9}, lent.Command) != nil {
		t.Error("a command from another door answers it")
	}
	if f.callFor(&wire.Batch{Incarnation: f.cfg.Incarnation}, lent.Command) != lent {
		t.Error("its own copy does not answer it")
	}
}
