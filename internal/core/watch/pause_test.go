package watch

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

func TestAFullStreamOutlastsAPause(t *testing.T) {
	r := newRig(t, 1<<20)
	c := r.client()
	c.room = 1
	c.watch(on("k", 0))
	r.Pause(api.ErrNotServing)
	r.Unpause()
	knownbug.Expect(t, "B270", "is not serving", c.ended)
}

func TestAPausedWatchOutlivesACompactionThatTookNothingOfIts(t *testing.T) {
	r := newRig(t, 0)
	r.put("quiet", 1)
	r.settle()
	c := r.client()
	c.watch(on("quiet", 0))
	r.settle()
	r.Pause(api.ErrNotServing)
	r.put("other", 1)
	r.apply(api.Op_OP_COMPACT, &pb.CompactionRequest{Revision: r.put("other", 1)})
	r.Unpause()
	r.settle()
	after := r.put("quiet", 1)
	r.settle()
	if got, compacted := summarise(c.take()); !slices.Equal(got, []int64{after}) || compacted != 0 {
		t.Errorf("events at %v, compacted at %d; want an event at %d", got, compacted, after)
	}
}
