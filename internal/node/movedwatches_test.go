package node

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestWhichWatchesCountAsMoved(t *testing.T) {
	const history, jump = 7, 1_800_000_000_000_000
	slow := []service.Member{{Slow: "cpu"}}
	for name, c := range map[string]struct {
		first, start int64
		members      []service.Member
		ancestry     api.Ancestry
		relay        bool
		ago          time.Duration
		newHistories uint64
		want         bool
	}{
		"beside a slow member":     {first: 10, start: 11, members: slow, want: true},
		"beside a cut-off relay":   {first: 10, start: 11, relay: true, want: true},
		"in good health":           {first: 10, start: 11},
		"from now":                 {first: 10, members: slow},
		"long after":               {first: 10, start: 11, members: slow, ago: time.Minute},
		"just after a risk":        {first: 10, start: 11, members: slow, newHistories: 1},
		"from before a restore":    {first: jump, start: 11, members: slow, ancestry: api.Ancestry{1, 2}},
		"from after it":            {first: jump, start: jump + 1, members: slow, ancestry: api.Ancestry{1, 2}, want: true},
		"if it kept the revisions": {first: 10, start: 11, members: slow, ancestry: api.Ancestry{1, 2}},
	} {
		var m movedWatches
		status := &service.Status{HistoryID: history, Ancestry: c.ancestry, Serving: true, Revision: c.first, Members: c.members}
		m.observe(status, c.relay, time.Now().Add(-c.ago-time.Second))
		status.Revision += 100
		m.observe(status, c.relay, time.Now().Add(-c.ago))
		request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{StartRevision: c.start}}}
		if got := api.IsResumed(m.mark(request, nil, history+c.newHistories).GetCreateRequest()); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
