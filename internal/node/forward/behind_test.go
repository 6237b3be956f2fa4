package forward

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestAStreamOutlastsItsReplicaFallingBehind(t *testing.T) {
	for name, prepare := range map[string]func(*rig){
		"before its watch is created": func(*rig) {},
		"while it is full": func(r *rig) {
			r.full = true
			r.replica.step(allTasks)
		},
	} {
		r := newRig(t)
		r.watch("k")
		prepare(r)
		written := r.put("k")
		r.replica.hub.EndAll(api.ErrNotServing)
		r.setBehind(true)
		r.full = false
		r.stream.Resume()
		r.peers.step(allTasks)
		if r.ended != nil || len(r.responses) != 2 || len(r.responses[1].Events) != 1 || r.responses[1].Events[0].Kv.ModRevision != written {
			t.Errorf("%s: it got %v, and ended with %v", name, r.responses, r.ended)
		}
	}
}

// A refusing replica is not behind.
type refusing struct{ unpublished }

func (r refusing) FreshStatus(ctx context.Context) *service.Status { return r.side.FreshStatus(ctx) }

func TestTheRefusalOfAReplicaThatIsNotBehindIsPassedOn(t *testing.T) {
	r := newRig(t)
	r.cfg.Replica = refusing{unpublished{r.replica}}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var got service.Answer
	r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_PUT}, Done: func(a service.Answer) {
		got = a
		stop()
	}})
	if r.Run(ctx); !errors.Is(got.Err, api.ErrNotServing) || got.Outcome != service.Refused || len(r.peers.calls) > 0 {
		t.Errorf("got %v, and %d calls were forwarded", got, len(r.peers.calls))
	}
}
