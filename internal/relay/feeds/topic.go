package feeds

import (
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// A spec is a request for a watch, without its start and its ID. Watches with equal ones get the same events.
type spec struct {
	key, end                   string
	progress, prevKV, fragment bool
	noPut, noDelete            bool
}

func specOf(r *pb.WatchCreateRequest) spec {
	return spec{
		key: string(r.Key), end: string(r.RangeEnd), progress: r.ProgressNotify, prevKV: r.PrevKv, fragment: r.Fragment,
		noPut:    slices.Contains(r.Filters, pb.WatchCreateRequest_NOPUT),
		noDelete: slices.Contains(r.Filters, pb.WatchCreateRequest_NODELETE),
	}
}

func (s spec) request(id int64) *pb.WatchCreateRequest {
	r := &pb.WatchCreateRequest{
		WatchId: id, Key: []byte(s.key), RangeEnd: []byte(s.end), ProgressNotify: s.progress, PrevKv: s.prevKV, Fragment: s.fragment,
	}
	if s.noPut {
		r.Filters = append(r.Filters, pb.WatchCreateRequest_NOPUT)
	}
	if s.noDelete {
		r.Filters = append(r.Filters, pb.WatchCreateRequest_NODELETE)
	}
	return r
}

// Trim returns a request for the same events under an ID, without a start, and with nothing superfluous.
func Trim(r *pb.WatchCreateRequest, id int64) *pb.WatchCreateRequest { return specOf(r).request(id) }

// guard returns the spec of a watch that needs the same permission as s, and is never sent anything.
func (s spec) guard() spec { return spec{key: s.key, end: s.end, noPut: true, noDelete: true} }

// bytes is what a watch counts for in Set.watchRoom.
func (s spec) bytes() int64 { return int64(watchOverheadBytes + keyWeight*(len(s.key)+len(s.end))) }

// weight is what a watch counts for in a pool, on a link and in a move: one, unless its keys are long.
func (s spec) weight() int { return int(s.bytes() / watchOverheadBytes) }

// A watch is one that a client has asked for.
type watch struct {
	stream *stream
	topic  *topic

	id    int64 // as its client knows it
	known int64 // where its client would resume without a notice, if that is its start or follows an event
	guard int64 // the ID of its guard at the replica, or zero
	slot  int32 // in topic.watches

	numbered bool // its client left the ID to the server
}

// notCovered is topic.answers until a replica has created the topic on its feed.
const notCovered = math.MaxInt

// A topic is one watch at a replica, on behalf of some clients' watches, of different streams.
type topic struct {
	spec    spec
	id      int64 // at the replica
	watches []*watch

	cursor  watching.Cursor // it may lack the feed's progress; see feed.cursorOf
	answers int             // the feed's later answers to probes speak for it

	credential []byte // with which it was last asked for
	createdOn  uint64 // the number of the last stream at a replica that has created it
	traffic    traffic
	ended      bool // by a replica; its watches' IDs are taken until their clients cancel them
}

func newWatch(s *stream, from *pb.WatchCreateRequest) *watch {
	w := &watch{stream: s, id: from.WatchId, numbered: from.WatchId == 0, known: from.StartRevision}
	w.setTopic(specOf(from), watching.Cursor{Next: from.StartRevision, Floor: api.FloorOf(from), Resumed: api.IsResumed(from)})
	return w
}

// setTopic gives w a topic to itself, which is on no feed.
func (w *watch) setTopic(s spec, cursor watching.Cursor) {
	t := &topic{spec: s, cursor: cursor, answers: notCovered}
	t.add(w)
}

func (t *topic) add(w *watch) {
	w.topic = t
	w.slot = int32(len(t.watches))
	t.watches = append(t.watches, w)
}

func (t *topic) remove(w *watch) {
	last := len(t.watches) - 1
	t.watches[w.slot] = t.watches[last]
	t.watches[w.slot].slot = w.slot
	t.watches[last] = nil
	t.watches = t.watches[:last]
}

// eachWatch allows do to remove the watch that it is given.
func (t *topic) eachWatch(do func(*watch)) {
	for i := len(t.watches) - 1; i >= 0; i-- {
		do(t.watches[i])
	}
}
