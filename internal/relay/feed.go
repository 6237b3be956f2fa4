package relay

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// backlogBytes limits what is held, over all feeds, for clients that are not reading. Beyond
	// its share such a feed leaves its voter, and reads the history when its client is ready.
	backlogBytes = 128 << 20
	creditBytes  = api.WatchWindowBytes / 4
	// maxCreating is the most watches that a feed asks for at once. A voter ends a stream that has too many replies waiting.
	maxCreating = 1024
	wholeStream = -1 // the watch ID of an answer to a progress request
)

var errTooManyFeeds = status.Error(codes.ResourceExhausted, "steadyhand: too many watches")

var progressRequest = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}

// watches is the part of a relay that holds its feeds.
type watches struct {
	feeds    map[*feed]struct{}
	linked   map[uint64]*feed // by stream number
	shared   map[shape]*feed  // the one that the others like it will join
	servedAt time.Time        // when there was last a voter to take a feed
	alias    int64            // see idAtVoter
	parted   parted

	watchRoom, requestRoom *share.Limit
	heldRoom               *share.Ledger
	feedRoom               *share.Ledger // the voters' streams, which they may count against the relay as one party
}

func newWatches(endpoints int) watches {
	const feedsAVoter, leastVoters = 1 << 14, 3
	return watches{
		feeds: map[*feed]struct{}{}, linked: map[uint64]*feed{}, shared: map[shape]*feed{}, alias: math.MinInt64 + rand.Int64N(1<<62),
		watchRoom: share.NewLimit(watchBytes), requestRoom: share.NewLimit(requestBytes), heldRoom: share.NewLedger(backlogBytes),
		feedRoom: share.NewLedger(int64(feedsAVoter * max(endpoints, leastVoters))),
	}
}

// idAtVoter gives a watch whose client chose the ID -1 another, or its notices would pass for the whole stream's.
// That one is random, and no client is shown it.
func (w *watches) idAtVoter(id int64) int64 {
	if id == wholeStream {
		return w.alias
	}
	return id
}

// A shape is a digest of all that a feed of one watch is, but for its place.
type shape [sha256.Size]byte

// A feed is the watches of one client's stream, or of several that are alike. It knows each one's place in history,
// so it can leave a voter at any time, and have another create them again under the same IDs.
//
// Every stream starts on a feed of its own, so a voter checks its credential and its start, and catches it
// up. It joins another only when both have one watch, and are shown to be at the same place.
type feed struct {
	relay      *Relay
	credential []byte
	holder     share.Holder // of the stream that began it
	streams    map[*stream]struct{}

	watches     map[int64]*watch // that its streams have seen created
	live        int              // of those, not ended
	nextID      int64            // for a watch whose client chose none
	queue       []request        // not yet acted on; a shared feed has none
	header      *pb.ResponseHeader
	fragmenting *watch // has passed on part of a response, so nothing may come before the rest

	through  int64 // the revision of the latest answer to a probe
	answers  int
	caughtUp bool
	freshAt  time.Time // when all places were last brought up to date
	offered  bool      // it is in Relay.shared
	shape    *shape    // nil until it is needed

	asking, answering []*stream // wait for the next probe; for the one that is out

	// Its stream at a voter.
	link     *link // nil if it has none
	id       uint64
	moving   []*watch // yet to be asked for there
	creating []*watch // asked for, in order
	probing  bool
	held     [][]byte // responses not yet looked at, while its one stream is full; the voter stops a window later
	consumed int      // bytes not yet credited

	shunned   []*link // have turned it away
	shunnedAt time.Time
}

type watch struct {
	create   *pb.WatchCreateRequest // without its start and its ID; shared
	id       int64
	numbered bool // its client left the ID to the server
	resumed  bool // see api.MarkResumed
	created  bool // as its client has seen
	ended    bool // by a voter; its ID is taken until the client cancels it

	// Every event before next has been delivered, and there is none from quietFrom up to it. See also feed.place.
	quietFrom, next int64
	known           int64 // where its client would resume without a notice, if that is its start or follows an event
	answers         int   // the feed's, at its creation

	joined map[*stream]int64 // in place of known, for the streams that have joined since its last event
}

// knownTo returns where the client of s would resume w without a notice.
func (w *watch) knownTo(s *stream) int64 {
	if known, ok := w.joined[s]; ok {
		return known
	}
	return w.known
}

func (r *Relay) newFeed(s *stream) *feed {
	f := &feed{relay: r, credential: s.credential, holder: *s.holder.Load(), streams: map[*stream]struct{}{s: {}}, watches: map[int64]*watch{}}
	s.feed, r.feeds[f] = f, struct{}{}
	r.feedRoom.Force(f.holder, 1)
	return f
}

// place returns the first revision that w still needs.
func (f *feed) place(w *watch) int64 {
	if f.answers > w.answers {
		return max(w.next, f.through+1)
	}
	return w.next
}

// split gives one of the streams that share f a feed of its own, at the same place.
func (f *feed) split(s *stream) {
	watches := map[int64]*watch{}
	for id, w := range f.watches {
		copied := *w
		copied.next, copied.known, copied.answers, copied.joined = f.place(w), w.knownTo(s), 0, nil
		watches[id] = &copied
	}
	f.remove(s)
	own := f.relay.newFeed(s)
	own.watches, own.live, own.nextID, own.header = watches, f.live, f.nextID, f.header
	own.asking = slices.Repeat([]*stream{s}, s.owed)
}

func (f *feed) remove(s *stream) {
	delete(f.streams, s)
	for _, w := range f.watches {
		delete(w.joined, s)
	}
	if s.feed = nil; len(f.streams) == 0 {
		f.shut()
		f.unshare()
		delete(f.relay.feeds, f)
		f.relay.feedRoom.Release(f.holder, 1)
	}
}

// owner returns the stream of a feed that is not shared.
func (f *feed) owner() *stream {
	for s := range f.streams {
		return s
	}
	return nil
}

// full is never true of a feed that is shared.
func (f *feed) full() bool { return len(f.streams) == 1 && f.owner().full }

// proceed does whatever can be done about the watches that are moving, and about its client's requests.
func (f *feed) proceed() {
	if len(f.streams) == 0 {
		return
	}
	if f.link == nil && (f.live > 0 || len(f.queue) > 0) && !f.full() {
		f.open()
	}
	for len(f.moving) > 0 && len(f.creating) < maxCreating {
		f.create(takeFirst(&f.moving))
	}
	for len(f.moving) == 0 && len(f.queue) > 0 && f.mayStart(f.queue[0]) {
		f.start(takeFirst(&f.queue))
	}
	if len(f.asking) > 0 {
		f.probe()
	}
}

func takeFirst[T any](list *[]T) (first T) {
	first, (*list)[0] = (*list)[0], first
	if *list = (*list)[1:]; len(*list) == 0 {
		*list = nil
	}
	return first
}

// mayStart keeps the responses in the order of the requests. Only a creation can follow one that is unanswered,
// and only if its ID does not depend on the answer.
func (f *feed) mayStart(q request) bool {
	switch {
	case q.create == nil:
		return len(f.creating) == 0 && f.fragmenting == nil && !f.full()
	case f.link == nil || len(f.creating) == 0:
		return f.link != nil
	}
	last := f.creating[len(f.creating)-1]
	return len(f.creating) < maxCreating && (!q.create.numbered || last.numbered && !last.created && last.id != 0)
}

func (f *feed) start(q request) {
	if w := q.create; w != nil {
		if w.numbered {
			w.id = f.freeID()
		}
		f.create(w)
		return
	}
	s := f.owner()
	s.release(0, overheadBytes)
	switch w := f.watches[q.id]; {
	case q.refusal != "":
		refusal := &pb.WatchResponse{WatchId: wholeStream, Created: true, Canceled: true, CancelReason: q.refusal}
		s.deliver(f.compose(refusal, f.header.GetRevision()))
	case !q.cancel:
		s.owe()
	case w != nil:
		if f.forget(w); f.link != nil {
			f.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: f.relay.idAtVoter(w.id)}}})
		}
		s.deliver(f.compose(&pb.WatchResponse{WatchId: w.id, Canceled: true}, f.header.GetRevision()))
	}
}

// freeID numbers a watch as a voter would have, had the stream never moved. No request can name
// the ID 0, but it comes up only once, and is what a voter gives the first that names none.
func (f *feed) freeID() int64 {
	id := f.nextID
	if len(f.creating) > 0 {
		id = f.creating[len(f.creating)-1].id + 1
	}
	for f.watches[id] != nil {
		id++
	}
	return id
}

func (f *feed) create(w *watch) {
	create := proto.CloneOf(w.create)
	if create.WatchId, create.StartRevision = f.relay.idAtVoter(w.id), w.next; w.created {
		create.StartRevision = f.place(w)
	}
	if w.created || w.resumed {
		api.MarkResumed(create)
	}
	f.creating = append(f.creating, w)
	f.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
}

func (f *feed) forget(w *watch) {
	f.finish(w)
	delete(f.watches, w.id)
	f.owner().release(bytesOf(w.create), 0)
}

// finish notes that w will have no more responses. A voter answers no probe once it has no watch.
func (f *feed) finish(w *watch) {
	if w.ended {
		return
	}
	if w.ended = true; f.fragmenting == w {
		f.fragmenting = nil
	}
	if f.live--; f.live == 0 {
		f.probing, f.asking, f.answering = false, nil, nil
		for s := range f.streams {
			s.owed = 0
		}
	}
}

// compose encodes a response that the relay gives in a voter's stead.
func (f *feed) compose(resp *pb.WatchResponse, revision int64) []byte {
	h := f.header
	resp.Header = &pb.ResponseHeader{ClusterId: h.GetClusterId(), MemberId: h.GetMemberId(), RaftTerm: h.GetRaftTerm(), Revision: revision}
	encoded, _ := proto.Marshal(resp) // Its one string is a constant.
	return encoded
}

func (f *feed) send(request *pb.WatchRequest) {
	body, _ := proto.Marshal(request) // It has no strings.
	if len(f.credential) > 0 && len(body) > api.SmallFrameBytes/2 {
		f.link.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Credential: f.credential, Receipt: f.relay.receiptFor(f.credential, api.Scope{})})
	}
	f.link.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Stream: f.id, Request: body})
}

// ask has s told of progress by a probe that is sent after now. Probes go one at a time, so
// however many share the feed, a voter answers at most one for each round trip.
func (f *feed) ask(s *stream) {
	f.asking = append(f.asking, s)
	f.probe()
}

// probe waits until the voter has all the watches, since its answer speaks for no others.
func (f *feed) probe() {
	if f.link != nil && f.live > 0 && len(f.moving) == 0 && !f.probing {
		f.probing, f.asking, f.answering = true, nil, f.asking
		f.send(progressRequest)
	}
}

func (r *Relay) watched(l *link, data *api.WatchData) error {
	f := r.linked[data.Stream]
	switch {
	case f == nil || f.link != l:
	case data.End != nil:
		f.ended(data.End.Err())
	case !f.full():
		return f.take(data.Response)
	case r.heldRoom.Take(f.holder, heldBytes(data.Response)):
		f.held = append(f.held, data.Response)
	default:
		f.part()
	}
	return nil
}

func heldBytes(response []byte) int64 { return int64(len(response) + overheadBytes) }

func (f *feed) takeHeld() []byte {
	response := takeFirst(&f.held)
	f.relay.heldRoom.Release(f.holder, heldBytes(response))
	return response
}

func (f *feed) resume() {
	for len(f.held) > 0 && !f.full() {
		if l, err := f.link, f.take(f.takeHeld()); err != nil {
			f.relay.fail(l, err)
		}
	}
	f.proceed()
}

// take moves f past a response, and passes that on.
func (f *feed) take(encoded []byte) error {
	resp := new(pb.WatchResponse)
	if err := proto.Unmarshal(encoded, resp); err != nil {
		return err
	}
	if f.consumed += len(encoded); f.consumed >= creditBytes {
		f.link.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Stream: f.id, Credit: uint64(f.consumed)})
		f.consumed = 0
	}
	revision := resp.Header.GetRevision()
	if revision >= f.header.GetRevision() {
		f.header = resp.Header
	}
	whole := resp.WatchId == wholeStream
	if resp.WatchId == f.relay.alias {
		resp.WatchId = wholeStream
		encoded, _ = proto.Marshal(resp) // It has just been decoded.
	}
	switch w := f.watches[resp.WatchId]; {
	case resp.Created && len(f.creating) > 0:
		f.created(takeFirst(&f.creating), resp, encoded)
	case whole:
		f.answerProgress(revision, encoded)
	case w == nil: // Its client has canceled it.
	case resp.Canceled || resp.CompactRevision != 0:
		f.finish(w)
		f.broadcast(encoded)
	case resp.Fragment:
		f.fragmenting = w
		f.broadcast(encoded)
	case len(resp.Events) > 0:
		w.next = resp.Events[len(resp.Events)-1].Kv.GetModRevision() + 1
		w.known, w.joined = w.next, nil
		if w.quietFrom, f.fragmenting = w.next, nil; f.live == 1 {
			f.freshAt = f.relay.now
		}
		f.broadcast(encoded)
	case revision+1 >= f.place(w): // a periodic notice
		w.next = revision + 1
		f.broadcast(encoded)
	}
	f.proceed()
	return nil
}

// created takes the answer to a request for w.
func (f *feed) created(w *watch, resp *pb.WatchResponse, encoded []byte) {
	switch {
	case w.created && resp.Canceled:
		// Unless the voter is short of room or behind, the credential has been revoked. Each client can then do better itself.
		err := status.Error(codes.Unavailable, "steadyhand: the watch could not be moved: "+resp.CancelReason)
		f.turnedAway(err, resp.CancelReason != api.ReasonOverShare)
		return
	case w.created:
		return
	case resp.Canceled:
		f.owner().release(bytesOf(w.create), 0)
		f.broadcast(encoded)
		return
	}
	if f.holder.Party == share.Strangers && len(f.held) == 0 {
		f.owner().recognize()
	}
	if old := f.watches[w.id]; old != nil { // It ended at another voter.
		f.forget(old)
	}
	if w.numbered {
		f.nextID = w.id + 1
	}
	if revision := resp.Header.GetRevision(); w.next == 0 {
		w.quietFrom, w.next = revision+1, revision+1
	}
	w.created, w.answers, f.watches[w.id], f.caughtUp = true, f.answers, w, false
	f.live++
	f.broadcast(encoded)
}

func (f *feed) broadcast(response []byte) {
	for s := range f.streams {
		s.deliver(response)
	}
}

// answerProgress passes on the answer to a probe. A stream that one copy of it fills needs no other.
func (f *feed) answerProgress(revision int64, response []byte) {
	f.through, f.caughtUp, f.freshAt = revision, true, f.relay.now
	f.answers++
	answering := f.answering
	f.probing, f.answering = false, nil
	for _, s := range answering {
		if s.feed == f && s.owed > 0 {
			if s.owed--; s.leavesWithoutNotice() {
				s.leave(api.ErrNotServing)
			} else if !s.full {
				s.deliver(response)
			}
		}
	}
}

// only returns the watch of a feed that can be shared just now, or else nil.
func (f *feed) only() *watch {
	busy := len(f.queue)+len(f.moving)+len(f.creating) > 0
	if len(f.watches) != 1 || f.live != 1 || busy || f.link == nil || f.full() {
		return nil
	}
	for _, w := range f.watches {
		if !w.create.Fragment {
			return w
		}
	}
	return nil
}

// merge joins f to another feed that is like it, or else offers it for others to join.
func (f *feed) merge() {
	r, w := f.relay, f.only()
	if w == nil {
		return
	}
	if !f.caughtUp {
		f.probe()
		return
	}
	if f.shape == nil {
		create, _ := proto.Marshal(w.create) // It has no strings, which alone can fail.
		f.shape = new(shape(sha256.Sum256(append(fmt.Appendf(nil, "%d %d %q", w.id, f.nextID, f.credential), create...))))
	}
	other := r.shared[*f.shape]
	if other != nil && other.only() == nil {
		other.unshare()
		other = nil
	}
	if other == nil {
		r.shared[*f.shape], f.offered = f, true
		return
	}
	switch next, theirs := f.place(w), other.only(); {
	case next > other.place(theirs):
		other.probe()
	case theirs.quietFrom <= next:
		other.absorb(f)
	}
}

func (f *feed) unshare() {
	if f.offered {
		delete(f.relay.shared, *f.shape)
	}
	f.shape, f.offered = nil, false
}

// absorb takes over the streams of a feed whose next event is the same as f's.
func (f *feed) absorb(other *feed) {
	w, theirs := f.only(), other.only()
	if w.joined == nil {
		w.joined = map[*stream]int64{}
	}
	for s := range other.streams {
		w.joined[s] = theirs.knownTo(s)
		other.remove(s)
		s.feed, f.streams[s] = f, struct{}{}
		for range s.owed {
			f.ask(s)
		}
	}
}
