package feeds

import (
	"bytes"
	"container/list"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// maxCreating is the most topics that a feed asks for at once. A replica ends a stream that has too many replies waiting.
const maxCreating = 1024

// A feed is one stream at a replica, or the need for one. This file has its members and its requests.
type feed struct {
	set     *Set
	holder  share.Holder // of the stream that began it
	streams []*stream    // it is gone once it has none
	pool    *pool        // nil while it is one stream's own
	visitAt queue.Slot

	topics map[int64]*topic // of the watches that its streams have seen created, and that have not ended
	weight int              // of those watches
	header header           // the latest that it has seen
	busy   busyTopic

	// Only a stream's own feed has these. There, a topic's ID is that of its watch; see idAtReplica.
	queue        []request         // not yet acted on
	fragmenting  *topic            // has passed on part of a response, so nothing may come before the rest
	held         []encodedResponse // responses not yet looked at, while the stream is full; the replica stops a window later
	awaitedBytes int               // of the events for which there was no room, until it has a link again

	// A probe is a request for progress. One is out at a time, however many streams ask.
	probing           bool
	asking, answering []*stream // wait for the next probe; for the one that is out
	answers           int
	through           int64         // the revision of the latest answer
	freshAt           time.Duration // when that came, or the stream at the replica was opened

	// Its stream at a replica.
	link       *link // nil if it has none
	inLink     *list.Element
	id         uint64
	credential []byte     // with which that was opened
	moving     []*topic   // yet to be asked for there
	creating   []creation // asked for, in order
	created    int        // how many of topics are known to be there
	credit     watching.Credit

	shunned          watching.Shunned[*link]
	waiting, joining bool // for its turn at a link; at a pool
}

// A creation is a request that a replica has yet to answer: for a topic, or else for a watch's guard.
type creation struct {
	topic   *topic
	guarded *watch
	guard   int64
}

// newFeed returns one to which s must be added.
func (set *Set) newFeed(s *stream) *feed {
	f := &feed{set: set, holder: *s.holder.Load(), topics: map[int64]*topic{}}
	set.feedRoom.Force(f.holder, 1)
	set.visits.Set(&f.visitAt, f, set.host.Now()+watching.ProbeInterval/2)
	return f
}

// idAtReplica gives a watch whose client chose the ID -1 another, or its notices would pass for the whole stream's.
func (set *Set) idAtReplica(id int64) int64 {
	if id == api.WholeStream {
		return set.alias
	}
	return id
}

// add takes in a stream that is on no feed, with its watches and its wish for progress.
func (f *feed) add(s *stream) {
	s.feed = f
	s.slot = len(f.streams)
	f.streams = append(f.streams, s)
	for _, w := range s.watches {
		t := w.topic
		if t.ended {
			continue
		}
		t.id = f.set.idAtReplica(w.id)
		if f.pool != nil {
			t.id = f.set.newID()
			f.pool.unmerged = append(f.pool.unmerged, t)
		}
		f.addTopic(t)
		if f.link != nil {
			f.moving = append(f.moving, t)
		}
	}
	for range s.owed {
		f.asking = append(f.asking, s)
	}
}

// addTopic takes in a topic that has one watch.
func (f *feed) addTopic(t *topic) {
	f.topics[t.id] = t
	f.addWeight(t.spec.weight())
}

func (f *feed) addWeight(n int) {
	f.weight += n
	if f.link != nil {
		f.link.load += n
	}
}

// remove undoes add. It leaves each of the stream's watches with a topic of its own, at its place.
func (f *feed) remove(s *stream) {
	for _, w := range s.watches {
		if t := w.topic; !t.ended {
			f.unsubscribe(w)
			w.setTopic(t.spec, *f.cursorOf(t))
		}
	}
	isLeaving := func(other *stream) bool { return other == s }
	f.asking = slices.DeleteFunc(f.asking, isLeaving)
	f.answering = slices.DeleteFunc(f.answering, isLeaving)

	last := len(f.streams) - 1
	f.streams[s.slot] = f.streams[last]
	f.streams[s.slot].slot = s.slot
	f.streams[last] = nil
	f.streams = f.streams[:last]
	s.feed = nil
	if f.gone() {
		f.shut()
		f.set.pools.withdraw(f)
		f.set.visits.Delete(&f.visitAt)
		f.set.feedRoom.Release(f.holder, 1)
	}
}

// moveTo takes s from its feed to another.
func (s *stream) moveTo(to *feed) {
	s.set.work++
	to.header.update(s.feed.header)
	s.feed.remove(s)
	to.add(s)
}

func (f *feed) gone() bool { return len(f.streams) == 0 }

// eachStream allows do to remove the stream that it is given.
func (f *feed) eachStream(do func(*stream)) {
	for i := len(f.streams) - 1; i >= 0; i-- {
		do(f.streams[i])
	}
}

// unsubscribe takes w from its topic, and the topic from f if no other needs it.
func (f *feed) unsubscribe(w *watch) {
	t := w.topic
	t.remove(w)
	f.addWeight(-t.spec.weight())
	if w.guard != 0 {
		f.pool.unused = append(f.pool.unused, w.guard)
		w.guard = 0
	}
	if len(t.watches) == 0 {
		f.removeTopic(t)
	}
}

func (f *feed) removeTopic(t *topic) {
	delete(f.topics, t.id)
	if f.isCreated(t) {
		f.created--
	}
	if f.fragmenting == t {
		f.fragmenting = nil
	}
	if f.pool != nil {
		f.pool.forget(t)
	}
	if len(f.topics) == 0 { // A replica answers no probe once it has no watch.
		f.probing, f.asking, f.answering = false, nil, nil
	}
}

func (f *feed) has(t *topic) bool { return f.topics[t.id] == t }

// isCreated reports whether the replica that f is at has created t.
func (f *feed) isCreated(t *topic) bool { return f.link != nil && t.createdOn == f.id }

// cursorOf brings t's cursor up to the feed's progress. An answer to a probe thus costs nothing for each topic.
// One that it covers has caught up, so it is resumed from then on.
func (f *feed) cursorOf(t *topic) *watching.Cursor {
	if f.answers > t.answers {
		t.cursor.Take(watching.Response{Revision: f.through})
		t.cursor.Resumed = true
	}
	return &t.cursor
}

// full reports whether f must wait for its client. A pool waits for none.
func (f *feed) full() bool { return f.pool == nil && !f.gone() && f.streams[0].full }

func (f *feed) needsLink() bool {
	return f.link == nil && !f.gone() && !f.full() && len(f.topics)+len(f.queue) > 0 && !f.awaitsRoom()
}

// proceed does whatever can be done about the topics that are moving, and about its clients' requests.
func (f *feed) proceed() {
	if f.gone() {
		return
	}
	for len(f.moving) > 0 && len(f.creating) < maxCreating {
		if t := queue.TakeFirst(&f.moving); f.has(t) {
			f.create(t)
		}
	}
	for len(f.moving) == 0 && len(f.queue) > 0 && f.mayStart(f.queue[0]) {
		f.start(queue.TakeFirst(&f.queue))
	}
	if f.needsLink() {
		f.set.mover.await(f)
	}
	if len(f.asking) > 0 || f.pool.hasUnmerged() {
		f.probe()
	}
}

// mayStart keeps the responses in the order of the requests. Only a creation can follow one that is unanswered,
// and only if its ID does not depend on the answer. One with long keys follows fewer, since a replica holds them all during its read.
func (f *feed) mayStart(q request) bool {
	switch {
	case q.create == nil:
		return len(f.creating) == 0 && f.fragmenting == nil && !f.full()
	case f.link == nil || len(f.creating) == 0:
		return f.link != nil
	}
	last := f.creating[len(f.creating)-1].topic
	followsOn := !last.cursor.Created && last.watches[0].numbered && last.id != 0
	return len(f.creating)*q.create.topic.spec.weight() < maxCreating && (!q.create.numbered || followsOn)
}

func (f *feed) start(q request) {
	w := q.create
	if w == nil {
		f.streams[0].act(q)
		return
	}
	if w.numbered {
		w.id = f.freeID(w.stream)
	}
	w.topic.id = f.set.idAtReplica(w.id)
	f.create(w.topic)
}

// freeID numbers a watch as a replica would have, had the stream never moved. No request can name
// the ID 0, but it comes up only once, and is what a replica gives the first that names none.
func (f *feed) freeID(s *stream) int64 {
	id := s.nextID
	if len(f.creating) > 0 {
		id = f.creating[len(f.creating)-1].topic.id + 1
	}
	for s.watches[id] != nil {
		id++
	}
	return id
}

// create asks for a topic. Its guards go first, so a refusal of any comes before its first event.
func (f *feed) create(t *topic) {
	t.credential = t.watches[0].stream.credential
	for _, w := range t.watches {
		f.guard(w)
	}
	f.creating = append(f.creating, creation{topic: t})
	request := f.cursorOf(t).Request(t.spec.request(t.id))
	switch {
	case t.cursor.Next != 0:
	case t.cursor.Floor > 0:
		api.SetFloor(request.GetCreateRequest(), t.cursor.Floor)
	default:
		api.MarkLinearizable(request.GetCreateRequest())
	}
	f.send(t.credential, t.watches[0].stream.nameClient(request))
}

// guard has the replica check w's permission from now on, unless its topic's is the same.
func (f *feed) guard(w *watch) {
	w.guard = 0
	if bytes.Equal(w.stream.credential, w.topic.credential) {
		return
	}
	w.guard = f.set.newID()
	f.creating = append(f.creating, creation{guarded: w, guard: w.guard})
	f.send(w.stream.credential, w.stream.nameClient(new(watching.Cursor).Request(w.topic.spec.guard().request(w.guard))))
}

func (f *feed) cancel(id int64) {
	if f.link != nil {
		f.send(f.credential, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
	}
}

// probe waits until the replica has been asked for all the topics, since its answer speaks for no others.
func (f *feed) probe() {
	if f.link != nil && len(f.topics) > 0 && len(f.moving) == 0 && !f.probing {
		f.probing = true
		f.asking, f.answering = nil, f.asking
		f.send(f.credential, watching.ProgressRequest)
	}
}

func (f *feed) send(credential []byte, request *pb.WatchRequest) {
	body, _ := proto.Marshal(request) // It has no strings.
	if len(credential) > 0 && len(body) > api.SmallFrameBytes/2 {
		f.link.Control(&api.WatchControl{Credential: credential, Receipt: f.set.host.Receipt(credential, api.Scope{})})
	}
	control := &api.WatchControl{Stream: f.id, Request: body}
	if !bytes.Equal(credential, f.credential) {
		control.OwnCredential = true
		control.Credential = credential
		control.Receipt = f.set.host.Receipt(credential, api.Scope{})
	}
	if ofRange := f.set.receiptToCreate(credential, request.GetCreateRequest()); ofRange != nil {
		control.Receipt = ofRange
	}
	f.link.Control(control)
}
