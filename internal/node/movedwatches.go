package node

import (
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

const (
	// watchesMoveAfter is less than any verdict has lasted when its replica sends watches away.
	watchesMoveAfter = 200 * time.Millisecond
	// watchesArriveFor is how long the last of them may take, once the trouble is over.
	watchesArriveFor = 10 * time.Second
	// leastJump is less than any revision that has been taken from the clock.
	leastJump = 1e15
)

// movedWatches spares the watches that another replica, or a relay, has sent away. Had they stayed they would not have
// noticed a client's Compact. They resume with requests like those of new watches, so while any may be arriving, all
// count as resumed: they end as compacted only if an event that they need is gone.
type movedWatches struct {
	arrivals atomic.Pointer[arrivals]

	// These belong to the caller of observe.
	history       uint64
	firstRevision int64 // that this run has served in that history; a watch from before may be of another
	troubled      bool
	calmAt        time.Time
}

// arrivals are the watches that start after a revision of one history, and come by a time.
type arrivals struct {
	history uint64
	after   int64
	until   time.Time
}

func (a *arrivals) include(r *pb.WatchRequest, history uint64) bool {
	return a != nil && history == a.history && r.GetCreateRequest().GetStartRevision() > a.after && time.Now().Before(a.until)
}

func (m *movedWatches) observe(s *service.Status, aRelayIsTroubled bool, now time.Time) {
	if s.HistoryID != m.history {
		m.history, m.firstRevision = s.HistoryID, 0
	}
	reusesRevisions := len(s.Ancestry) > 1 && s.Revision < leastJump
	if m.firstRevision == 0 && s.Serving && !reusesRevisions {
		m.firstRevision = s.Revision
	}
	troubled := s.CutOff || slices.ContainsFunc(s.Members, func(m service.Member) bool { return m.Slow != "" && !m.Harmless })
	if !troubled || !m.troubled {
		m.calmAt = now
	}
	m.troubled = troubled
	if m.firstRevision != 0 && (aRelayIsTroubled || now.Sub(m.calmAt) >= watchesMoveAfter) {
		m.arrivals.Store(&arrivals{history: m.history, after: m.firstRevision, until: now.Add(watchesArriveFor)})
	}
}

// mark returns a request as a hub in that history is to get it. Clients of etcd's API that do not resume are never sent away.
func (m *movedWatches) mark(r *pb.WatchRequest, sink service.WatchSink, history uint64) *pb.WatchRequest {
	if s, ok := sink.(service.ResumingSink); ok && !s.Resumes() || !m.arrivals.Load().include(r, history) {
		return r
	}
	r = proto.CloneOf(r)
	api.MarkResumed(r.GetCreateRequest())
	return r
}
