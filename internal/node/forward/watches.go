package forward

import (
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/relay/feeds"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// placesLast is how long the answer to a probe is good for a return to the replica.
const placesLast = watching.ProbeInterval

// watches overhears a stream's requests and responses, and so knows what to ask of its next source.
// It relies on a source answering creations in order.
type watches struct {
	byID            map[int64]*watch   // that the client has seen created, and whose IDs are taken
	unanswered      []*pb.WatchRequest // creations, and the cancellations behind them
	unansweredBytes int64
	recreating      int              // so many answers come before theirs
	places          []*service.Place // for the watches whose creation is about to be reported
	replies         [][]byte         // that no source will give

	// A new source would number watches from zero again. So after a move they are numbered here.
	numbering bool
	nextID    int64
	claimed   map[int64]bool // the IDs in unanswered creations, while numbering

	fragmenting bool      // the client has part of a revision
	owed        int       // progress requests of the client's
	answers     int       // how many of those it has had answered
	toldThrough int64     // the revision of the last answer to one
	probedAt    time.Time // zero unless a progress request of the Switch's is unanswered
	probed      bool      // one has been made of this source
	placedAt    time.Time // when one was last answered
}

type watch struct {
	create *pb.WatchCreateRequest
	cursor watching.Cursor
	place  *service.Place // nil unless it is at the replica
	leapt  int64          // where a place last took the cursor, which the client was not told

	answersBefore int // to progress requests, which speak for no later watch

	canceling bool
	ended     bool // as compacted
	orphaned  bool // it ended at an earlier source, so the present one does not know its ID
}

// A verdict is what becomes of a response.
type verdict uint8

const (
	show verdict = iota
	hide
	giveUp // a watch could not be moved
)

func (ws *watches) anyCreated() bool           { return len(ws.byID) > 0 }
func (ws *watches) track(place *service.Place) { ws.places = append(ws.places, place) }

// ask notes a client's request, and returns it as the source is to get it.
func (ws *watches) ask(r *pb.WatchRequest) *pb.WatchRequest {
	switch {
	case r.GetCreateRequest() != nil:
		if ws.numbering {
			r = ws.number(r)
		}
		ws.keep(r)
	case r.GetCancelRequest() != nil && len(ws.unanswered) > 0:
		ws.keep(r)
	case r.GetCancelRequest() != nil:
		ws.cancel(r.GetCancelRequest().WatchId)
	case r.GetProgressRequest() != nil && len(ws.byID)+len(ws.unanswered) > 0:
		ws.owed++
	}
	return r
}

func (ws *watches) keep(r *pb.WatchRequest) {
	ws.unanswered = append(ws.unanswered, r)
	ws.unansweredBytes += requestBytes(r)
}

func (ws *watches) takeUnanswered() *pb.WatchRequest {
	r := queue.TakeFirst(&ws.unanswered)
	ws.unansweredBytes -= requestBytes(r)
	return r
}

func requestBytes(r *pb.WatchRequest) int64 {
	return int64(service.WatchRequestBytes(r) + service.DecodedWatchOverhead)
}

func (ws *watches) number(r *pb.WatchRequest) *pb.WatchRequest {
	if r.GetCreateRequest().WatchId == 0 {
		for ws.byID[ws.nextID] != nil || ws.claimed[ws.nextID] {
			ws.nextID++
		}
		r = proto.CloneOf(r) // An earlier source may still be reading it.
		r.GetCreateRequest().WatchId = ws.nextID
		ws.nextID++
	}
	if ws.claimed == nil {
		ws.claimed = map[int64]bool{}
	}
	ws.claimed[r.GetCreateRequest().WatchId] = true
	return r
}

func (ws *watches) cancel(id int64) {
	switch w := ws.byID[id]; {
	case w == nil:
	case w.orphaned:
		ws.confirmCancellation(id)
	default:
		w.canceling = true
	}
}

func (ws *watches) confirmCancellation(id int64) {
	ws.replies = append(ws.replies, encode(&pb.WatchResponse{WatchId: id, Canceled: true}, ws.byID[id].cursor.Next-1))
	delete(ws.byID, id)
}

// takeReplies returns the responses that are due from the Switch itself. None may come between fragments.
func (ws *watches) takeReplies() (replies [][]byte) {
	if !ws.fragmenting {
		replies, ws.replies = ws.replies, nil
	}
	return replies
}

// isNotice reports whether a response tells only of progress.
func isNotice(r watching.Response) bool { return r == watching.Response{Revision: r.Revision} }

// take notes a response of the present source.
func (ws *watches) take(id int64, r watching.Response) verdict {
	if r.Created {
		return ws.takeCreation(id, r)
	}
	if id == api.WholeStream && isNotice(r) {
		return ws.takeProgress(r)
	}
	w := ws.byID[id]
	if w == nil {
		return show
	}
	step := w.cursor.Take(r)
	ws.fragmenting = step == watching.Fragment
	w.ended = step == watching.Ended
	if w.ended && !r.Compacted {
		delete(ws.byID, id)
	}
	return show
}

func (ws *watches) takeCreation(id int64, r watching.Response) verdict {
	var place *service.Place
	if !r.Canceled && len(ws.places) > 0 {
		place = queue.TakeFirst(&ws.places)
	}
	if ws.recreating > 0 {
		ws.recreating--
		if r.Canceled {
			return giveUp
		}
		ws.byID[id].place = place
		return hide
	}
	create := ws.takeUnanswered().GetCreateRequest()
	delete(ws.claimed, create.WatchId)
	if !r.Canceled {
		w := &watch{create: feeds.Trim(create, id), cursor: watching.Cursor{Next: create.StartRevision, Floor: api.FloorOf(create)}, place: place}
		w.cursor.Take(r)
		w.answersBefore = ws.answers
		if ws.byID == nil {
			ws.byID = map[int64]*watch{}
		}
		ws.byID[id] = w
		if create.WatchId == 0 {
			ws.nextID = id + 1
		}
	}
	for len(ws.unanswered) > 0 && ws.unanswered[0].GetCancelRequest() != nil {
		ws.cancel(ws.takeUnanswered().GetCancelRequest().WatchId)
	}
	return show
}

func (ws *watches) takeProgress(r watching.Response) verdict {
	if isAmbiguous := ws.byID[api.WholeStream] != nil; isAmbiguous { // It may be only that watch's notice.
		return show
	}
	if !ws.probedAt.IsZero() && ws.recreating == 0 {
		ws.probedAt, ws.placedAt = time.Time{}, time.Now()
		for _, w := range ws.byID {
			w.leap(r.Revision + 1)
		}
		return hide
	}
	if ws.probed && ws.owed == 0 {
		return hide
	}
	ws.owed = max(ws.owed-1, 0)
	ws.answers++
	ws.toldThrough = r.Revision
	return show
}

func (w *watch) leap(next int64) {
	if next > w.cursor.Next {
		w.cursor.Next, w.leapt = next, next
	}
}

// knowsPlaces reports whether the cursors are recent enough for the stream to leave a source that gives no places.
func (ws *watches) knowsPlaces() bool {
	areRecent := time.Since(ws.placedAt) < placesLast
	return !ws.fragmenting && (areRecent || !ws.anyCreated())
}

// beginProbe reports whether the source is to be asked for progress. It answers no request while it has no watch.
func (ws *watches) beginProbe() bool {
	if time.Since(ws.probedAt) < watching.ProbeInterval {
		return false
	}
	ws.probedAt, ws.probed = time.Now(), true
	return true
}

func (ws *watches) leapToPlaces() {
	for _, w := range ws.byID {
		if w.place != nil {
			w.leap(w.place.Next())
		}
		if ws.answers > w.answersBefore {
			w.leap(ws.toldThrough + 1)
		}
	}
}

// restart is for a change of source. It returns the requests that take up the watches there, and then those to ask again.
func (ws *watches) restart() (again, unanswered []*pb.WatchRequest) {
	ws.leapToPlaces()
	for id, w := range ws.byID {
		w.place, w.orphaned = nil, w.ended
		switch {
		case w.canceling:
			ws.confirmCancellation(id)
		case w.ended:
		case id == 0: // No request can name that ID, but a source gives it to the first that names none.
			again = slices.Insert(again, 0, w.cursor.Request(proto.CloneOf(w.create)))
		default:
			again = append(again, w.cursor.Request(proto.CloneOf(w.create)))
		}
	}
	unanswered = ws.unanswered
	if ws.owed > 0 {
		unanswered = append(unanswered, watching.ProgressRequest)
	}
	*ws = watches{
		byID: ws.byID, recreating: len(again), replies: ws.replies,
		numbering: ws.nextID > 0, nextID: ws.nextID, answers: ws.answers, toldThrough: ws.toldThrough,
	}
	return again, unanswered
}

// partingNotices tells a client that will resume by itself what the present source takes it to know.
func (ws *watches) partingNotices() (notices [][]byte) {
	for id, w := range ws.byID {
		isUntold := w.leapt == w.cursor.Next && w.leapt-1 > ws.toldThrough
		if isUntold && !w.ended && !ws.fragmenting {
			notices = append(notices, encode(&pb.WatchResponse{WatchId: id}, w.leapt-1))
		}
	}
	return notices
}

// encode leaves the rest of the header to the server.
func encode(r *pb.WatchResponse, revision int64) []byte {
	r.Header = &pb.ResponseHeader{Revision: revision}
	encoded, _ := proto.Marshal(r) // It has no strings.
	return encoded
}
