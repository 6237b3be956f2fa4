package watching

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

func TestACursorNeverGoesBack(t *testing.T) {
	c := Cursor{Floor: 7}
	for i, step := range []struct {
		response Response
		want     Step
		next     int64
	}{
		{Response{Revision: 5, Created: true, Canceled: true}, Refused, 0},
		{Response{Revision: 5, Created: true}, Created, 8},
		{Response{Revision: 7, LastEvent: 7}, Stale, 8},
		{Response{Revision: 12, LastEvent: 9}, Events, 10},
		{Response{Revision: 13, LastEvent: 13, Fragment: true}, Fragment, 10},
		{Response{Revision: 6, Created: true}, Recreated, 10},
		{Response{Revision: 8}, Stale, 10},
		{Response{Revision: 12}, Progress, 13},
		{Response{Revision: 20, Canceled: true, Compacted: true}, Ended, 13},
	} {
		if got := c.Take(step.response); got != step.want || c.Next != step.next {
			t.Fatalf("response %d is step %d, to %d; want %d, to %d", i, got, c.Next, step.want, step.next)
		}
		create := c.Request(new(pb.WatchCreateRequest)).GetCreateRequest()
		if create.StartRevision != step.next || api.IsResumed(create) != (i > 0) {
			t.Fatalf("after response %d it asks for %v", i, create)
		}
	}
}

func TestShunnedConnectionsAreForgivenTogether(t *testing.T) {
	var s Shunned[string]
	s.Add("a", 0, time.Second)
	s.Add("b", time.Second/2, time.Second)
	if !s.Has("a", time.Second) || s.Has("c", time.Second) {
		t.Errorf("after a second: %v", s)
	}
	s.Prolong(2*time.Second, time.Hour)
	s.Add("c", 2*time.Second, time.Second)
	if s.Has("a", 2*time.Second) || s.Has("b", 2*time.Second) || !s.Has("c", 2*time.Second) {
		t.Errorf("after two: %v", s)
	}
}
