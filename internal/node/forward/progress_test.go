package forward

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/routing/watching"
)

func TestProgressDoesNotGoBackWhenAStreamReturns(t *testing.T) {
	r := newRig(t)
	r.watch("quiet")
	r.put("other")
	r.replica.step(allTasks)
	r.setBehind(true)
	r.peers.step(allTasks)

	r.setBehind(false) // The Switch asks for progress, and then the client does.
	told := r.put("other")
	r.stream.Request(watching.ProgressRequest)
	r.peers.step(allTasks)
	lacked := r.replica.tasks
	r.replica.tasks = nil
	r.setBehind(false)
	r.stream.Request(watching.ProgressRequest)
	r.replica.tasks = append(r.replica.tasks, lacked...)
	r.replica.step(allTasks)

	if got := r.responses[1:]; len(got) != 2 || got[0].Header.Revision != told || got[1].Header.Revision != told {
		t.Errorf("got %v, want two notices of revision %d", got, told)
	}
}

func TestProgressSpeaksForNoLaterWatch(t *testing.T) {
	r := newRig(t)
	r.watch("quiet")
	missed := r.put("k")
	r.stream.Request(watching.ProgressRequest)
	r.replica.step(allTasks)

	r.full = true // The watch is created, and is sent nothing.
	r.stream.Request((&watching.Cursor{Next: missed}).Request(&pb.WatchCreateRequest{Key: []byte("k")}))
	r.replica.step(allTasks)
	r.full, r.responses = false, nil
	r.setBehind(true)
	r.peers.step(allTasks)

	if len(r.responses) != 1 || len(r.responses[0].Events) != 1 {
		t.Errorf("got %v, want the event at %d", r.responses, missed)
	}
}

type leaving struct{ *rig }

func (leaving) Resumes() bool { return true }
func (leaving) Leaving() bool { return true }

func TestAStreamLeavesThoughItsSourceGivesNoNotice(t *testing.T) {
	for _, forwarded := range []bool{false, true} {
		r := newRig(t)
		r.stream.Close()
		r.stream = r.OpenWatch(leaving{r}, nil, share.Holder{Tenant: share.User(1)})
		r.watch("quiet")
		place := r.put("other")
		r.replica.step(allTasks)
		r.setBehind(forwarded)
		r.responses = nil
		r.stream.Request(watching.ProgressRequest)
		if r.ended != nil {
			t.Fatal("a stream that may be up to date did not wait for its notice")
		}
		r.stream.Request(watching.ProgressRequest)
		if r.ended == nil || len(r.responses) != 1 || r.responses[0].Header.Revision != place {
			t.Errorf("the stream got %v and ended with %v, and its place is %d", r.responses, r.ended, place)
		}
	}
}
