package relay

import (
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/share"
)

const (
	// probeQuiet is how long a feed may be quiet before it asks for progress. Under heavy writes
	// history holds only seconds, and the feed should be within it when it has to move.
	probeQuiet  = 2 * time.Second
	creditBytes = api.WatchWindowBytes / 4
	wholeStream = -1 // the watch ID of an answer to a progress request
)

var errTooManyFeeds = status.Error(codes.ResourceExhausted, "steadyhand: too many watches")

var progressRequest = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}

// watches is the part of a relay that holds its feeds.
type watches struct {
	feeds    map[uint64]*feed // by stream number
	shared   map[string]*feed // by shape: the one that the others like it will join
	heldRoom *share.Ledger
	feedRoom *share.Ledger // the streams that the voters let the links have
}

func newWatches(endpoints int) watches {
	const streamsALink, leastVoters = 1 << 14, 3
	return watches{
		feeds: map[uint64]*feed{}, shared: map[string]*feed{}, heldRoom: share.NewLedger(backlogBytes),
		feedRoom: share.NewLedger(int64(streamsALink * max(endpoints, leastVoters))),
	}
}

// A feed is one watch stream at a voter, and the clients' streams that it serves.
//
// Every watch starts on a feed of its own, so a voter checks its credential and its start, and
// catches it up. It joins another only when both are shown to be at the same place.
type feed struct {
	relay      *Relay
	link       *link
	id         uint64
	credential []byte
	holder     share.Holder // of the stream that began it
	streams    map[*stream]struct{}
	consumed   int // bytes not yet credited

	// The rest is for a single watch. For a plain stream, create is nil.
	create *pb.WatchCreateRequest
	shape  string // the request, but for its start, and the credential
	// Every event before next has been delivered, and there is none from quietFrom up to it.
	quietFrom, next int64
	announced       bool // its streams have seen the watch created
	created         bool // at this voter
	caughtUp        bool
	heardAt         time.Time

	probing           bool
	asking, answering []*stream // wait for the next probe; for the one that is out
}

func (r *Relay) newFeed(s *stream, create *pb.WatchCreateRequest) *feed {
	f := &feed{relay: r, credential: s.credential, holder: s.holder, create: create}
	f.streams = map[*stream]struct{}{s: {}}
	if s.feed = f; create == nil {
		return f
	}
	f.quietFrom, f.next, create.StartRevision = create.StartRevision, create.StartRevision, 0
	shape, _ := proto.Marshal(create) // It has no strings, which alone can fail.
	key, _ := (&api.WatchControl{Request: shape, Credential: f.credential}).MarshalVT()
	f.shape, f.asking = string(key), slices.Repeat([]*stream{s}, s.owed)
	return f
}

// resumption is the request that carries on from where f is.
func (f *feed) resumption() *pb.WatchCreateRequest {
	create := proto.CloneOf(f.create)
	create.StartRevision = f.next
	return create
}

// open starts f at a voter.
func (r *Relay) open(f *feed) {
	l := r.linkForFeed()
	if l == nil {
		f.end(api.ErrNotServing)
		return
	}
	if !r.feedRoom.Take(f.holder, 1) {
		f.end(errTooManyFeeds)
		return
	}
	r.lastID++
	f.link, f.id, f.consumed, f.heardAt = l, r.lastID, 0, r.now
	f.created, f.probing, f.asking, f.answering = false, false, append(f.answering, f.asking...), nil
	r.feeds[f.id] = f
	l.feeds++
	l.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Stream: f.id, Open: true, Credential: f.credential})
	if f.create != nil {
		f.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: f.resumption()}})
	}
}

func (f *feed) send(request *pb.WatchRequest) {
	body, _ := proto.Marshal(request) // It has no strings.
	f.link.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Stream: f.id, Request: body})
}

func (f *feed) consume(bytes int) {
	if f.consumed += bytes; f.consumed >= creditBytes {
		f.link.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Stream: f.id, Credit: uint64(f.consumed)})
		f.consumed = 0
	}
}

// shut closes the stream at the voter.
func (f *feed) shut() {
	if r := f.relay; r.feeds[f.id] == f {
		delete(r.feeds, f.id)
		f.link.feeds--
		r.feedRoom.Release(f.holder, 1)
		f.link.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Stream: f.id, Close: true})
	}
}

func (f *feed) remove(s *stream) {
	delete(f.streams, s)
	if s.feed = nil; len(f.streams) == 0 {
		f.shut()
		f.unshare()
	}
}

func (f *feed) unshare() {
	if f.relay.shared[f.shape] == f {
		delete(f.relay.shared, f.shape)
	}
}

func (f *feed) end(err error) {
	for s := range f.streams {
		s.end(err)
	}
}

// ask has s told of progress by a probe that is sent after now. Probes go one at a time, so
// however many share the feed, a voter answers at most one for each round trip.
func (f *feed) ask(s *stream) {
	f.asking = append(f.asking, s)
	f.probe()
}

func (f *feed) probe() {
	if f.created && !f.probing {
		f.probing, f.asking, f.answering = true, f.answering[:0], f.asking
		f.send(progressRequest)
	}
}

func (r *Relay) watched(l *link, data *api.WatchData) error {
	f := r.feeds[data.Stream]
	switch {
	case f == nil || f.link != l:
		return nil
	case data.End != nil:
		// An end that the voter chose may be a revoked credential, so the clients start afresh.
		f.end(data.End.Err())
		return nil
	case f.create == nil && (f.created || !f.announced):
		for s := range f.streams {
			s.pass(data.Response)
		}
		return nil
	}
	resp := new(pb.WatchResponse)
	if err := proto.Unmarshal(data.Response, resp); err != nil {
		return err
	}
	f.heardAt = r.now
	f.consume(len(data.Response))
	f.take(resp, data.Response)
	return nil
}

// take moves f's place past a response, and passes that on.
func (f *feed) take(resp *pb.WatchResponse, encoded []byte) {
	revision := resp.Header.GetRevision()
	switch {
	case resp.Created && f.announced && resp.Canceled:
		// Its token has expired since it began, most likely. Each client can do better itself.
		f.end(status.Error(codes.Unavailable, "steadyhand: the watch could not be moved: "+resp.CancelReason))
	case resp.Canceled || resp.CompactRevision != 0:
		f.finish(encoded)
	case resp.Created:
		if f.holder.Party == share.Strangers {
			f.relay.proven.add(f.credential)
		}
		if f.created = true; f.next == 0 {
			f.quietFrom, f.next = revision+1, revision+1
		}
		if !f.announced {
			f.announced = true
			f.broadcast(encoded)
		}
		if len(f.asking) > 0 && f.create != nil {
			f.probe()
		}
	case len(resp.Events) > 0:
		f.next = resp.Events[len(resp.Events)-1].Kv.GetModRevision() + 1
		f.quietFrom = f.next
		f.broadcast(encoded)
	case resp.WatchId == wholeStream:
		f.next, f.caughtUp = max(f.next, revision+1), true
		f.answerProgress(encoded)
	case revision+1 >= f.next: // a periodic notice
		f.next = revision + 1
		f.broadcast(encoded)
	}
}

func (f *feed) broadcast(response []byte) {
	for s := range f.streams {
		s.deliver(response)
	}
}

func (f *feed) answerProgress(response []byte) {
	for _, s := range f.answering {
		if s.feed == f && s.owed > 0 {
			s.owed--
			s.deliver(response)
		}
	}
	clear(f.answering)
	if f.probing, f.answering = false, f.answering[:0]; len(f.asking) > 0 && len(f.streams) > 0 {
		f.probe()
	}
}

// finish passes on the watch's last response. A client may go on to use its stream for others: the
// first gets the voter's stream, and the rest must open another, lest a watch's ID be used twice.
func (f *feed) finish(response []byte) {
	f.unshare()
	f.create, f.created = nil, true
	for i, s := range slices.Collect(maps.Keys(f.streams)) {
		if s.full = !s.sink.Send(response, nil); i > 0 {
			s.end(api.ErrNotServing)
		}
	}
}

// moveFeeds reopens elsewhere the feeds at a voter that is no longer suitable.
func (r *Relay) moveFeeds() {
	for _, f := range slices.Collect(maps.Values(r.feeds)) {
		if r.suitable(f.link) {
			continue
		}
		if f.shut(); f.create != nil {
			r.open(f)
		} else {
			f.end(api.ErrNotServing)
		}
	}
}

// tendFeeds keeps the feeds' places fresh, and merges those that are alike.
func (r *Relay) tendFeeds() {
	for _, f := range r.feeds {
		if f.create == nil {
			continue
		}
		if r.now.Sub(f.heardAt) > probeQuiet || len(f.streams) > 0 && !f.caughtUp {
			f.probe()
		}
		switch other := r.shared[f.shape]; {
		case !f.caughtUp || other == f:
		case other == nil:
			r.shared[f.shape] = f
		case other.quietFrom <= f.next && f.next <= other.next:
			other.absorb(f)
		case f.next > other.next:
			other.probe()
		}
	}
}

// absorb takes over the streams of a feed whose next event is the same as f's.
func (f *feed) absorb(other *feed) {
	for s := range other.streams {
		other.remove(s)
		s.feed, f.streams[s] = f, struct{}{}
		for range s.owed {
			f.ask(s)
		}
	}
}
