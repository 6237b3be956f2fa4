package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A hoard is the memory that its sinks have been given, none of which they pass on.
type hoard struct {
	buffers          map[*byte]bool
	bytes, responses int
	ended            []error
}

func (h *hoard) Send(_, events []byte) bool {
	if len(events) == 0 {
		return true
	}
	h.responses++
	if !h.buffers[unsafe.SliceData(events)] {
		h.buffers[unsafe.SliceData(events)] = true
		h.bytes += len(events)
	}
	return false
}

func (h *hoard) End(err error) { h.ended = append(h.ended, err) }

// unread opens streams that watch "k/" for a user. Their ranges begin at so many different markers.
func (r *rig) unread(user uint32, streams, ranges int) *hoard {
	h := &hoard{buffers: map[*byte]bool{}}
	for i := range streams {
		c := client{Stream: r.Open(h).For(share.Holder{Tenant: share.User(user)})}
		c.watch(&pb.WatchCreateRequest{Key: marker(i % ranges), RangeEnd: []byte("k0"), PrevKv: true})
	}
	return h
}

func marker(i int) []byte { return fmt.Append(nil, "j/", i) }

// putMarked also writes the first 100 markers, so that ranges which begin at different ones have different events.
func (r *rig) putMarked(key string, size int) {
	puts := []*pb.PutRequest{{Key: []byte(key), Value: make([]byte, size)}}
	for i := range 100 {
		puts = append(puts, &pb.PutRequest{Key: marker(i)})
	}
	r.putAll(puts)
}

func (r *rig) putAll(puts []*pb.PutRequest) {
	txn := new(pb.TxnRequest)
	for _, put := range puts {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	r.apply(api.Op_OP_TXN, txn)
}

func (r *rig) fill(keys, size int) {
	for i := range keys {
		r.put(fmt.Sprint("k/", i), size)
	}
	r.settle()
}

// run pumps and tidies in turn, as a replica does, until there is nothing to do.
func (r *rig) run(after func()) {
	for more := true; more; {
		more = r.Pump(r.now, 1000)
		more = r.store.CollectGarbage(1000) || more
		after()
	}
}

func TestUnreadEventsStayWithinTheLimit(t *testing.T) {
	const limit = 8 << 20
	for _, keys := range []int{1, 4} { // less and more than is encoded in one step
		r := newRig(t, 1000)
		r.Limit(Limits{EventBytes: limit, WatcherBytes: 1 << 20})
		r.fill(keys, 400_000)
		r.putMarked("j/", 0)
		r.settle()
		greedy := r.unread(1, 100, 100)
		other := r.client()
		other.watch(&pb.WatchCreateRequest{Key: []byte("k/"), RangeEnd: []byte("k0"), PrevKv: true})
		r.delete("j/", "k0")
		r.run(func() {})
		if greedy.bytes > limit || greedy.bytes == 0 || len(greedy.ended) > 0 {
			t.Errorf("%d keys: unread streams were given %d bytes, and ended with %v", keys, greedy.bytes, greedy.ended)
		}
		if got, _ := summarise(other.take()); len(got) != keys {
			t.Errorf("%d keys: another party got %d events", keys, len(got))
		}
		before := greedy.responses
		r.now += service.UnreadTimeout
		r.run(func() {})
		if len(greedy.ended) == 0 || greedy.ended[0] != errUnread || greedy.responses == before {
			t.Errorf("%d keys: the streams that waited did not get the memory: %v", keys, greedy.ended)
		}
	}
}

func TestWatchersOfOneRangeShareALargeRevision(t *testing.T) {
	r := newRig(t, 1000)
	r.fill(10, 400_000)
	h := r.unread(1, 300, 1)
	r.delete("k/", "k0")
	r.run(func() {})
	if h.responses != 300 || len(h.buffers) != 1 {
		t.Errorf("%d responses were sent, from %d encodings", h.responses, len(h.buffers))
	}
}

func TestACrowdOfWatchersDelaysOnlyItsOwnParty(t *testing.T) {
	const streams = 20_000
	for _, ranges := range []int{1, streams} {
		r := newRig(t, 1000)
		crowd := r.unread(1, streams, ranges)
		other := r.client()
		other.watch(on("k/", 0))
		for range 2 {
			r.put("k/a", 100)
			r.Pump(0, 1000)
			if got, _ := summarise(other.take()); len(got) != 1 {
				t.Errorf("%d ranges: another party had %d events after one pump", ranges, len(got))
			}
		}
		most, before := crowd.responses, crowd.responses
		r.run(func() { most, before = max(most, crowd.responses-before), crowd.responses })
		if most > 3000 || crowd.responses != streams {
			t.Errorf("%d ranges: %d responses were sent, and up to %d in one pump", ranges, crowd.responses, most)
		}
	}
}

func TestAHugeRevisionIsSentInSlicesThoughCompactedAtOnce(t *testing.T) {
	const keys = 30_000
	r := newRig(t, 1000)
	r.fill(keys, 200)
	whole, pieces := r.client(), r.client()
	request := &pb.WatchCreateRequest{Key: []byte("k/"), RangeEnd: []byte("k0"), PrevKv: true}
	whole.watch(request)
	request.Fragment, pieces.room = true, 3
	pieces.watch(request)
	pieces.watch(on("k/next", 0))
	r.delete("k/", "k0")
	r.put("k/next", 2000)
	pumps := 0
	r.run(func() {
		pumps++
		if pieces.room == 0 && pumps%100 == 0 {
			pieces.resume(1)
		}
	})
	for pieces.room == 0 {
		pieces.resume(1)
		r.run(func() {})
	}
	if pumps < keys/1000 {
		t.Errorf("it took only %d pumps", pumps)
	}
	for c, want := range map[*client]int{whole: keys + 1, pieces: keys + 2} {
		events, previous, inFragments := 0, 0, false
		for _, response := range c.take() {
			if inFragments && response.WatchId != 0 || response.Canceled {
				t.Fatalf("out of turn: watch %d, canceled %v", response.WatchId, response.Canceled)
			}
			inFragments = response.Fragment
			for _, e := range response.Events {
				events++
				previous += len(e.PrevKv.GetValue()) / 200
			}
		}
		if events != want || previous != keys {
			t.Errorf("got %d events of %d, with %d previous values", events, want, previous)
		}
	}
	if r.holds.Len() != 0 || r.eventBytes != 0 || r.store.Tidied() < r.store.Head()-1 {
		t.Errorf("%d holds and %d bytes are left", r.holds.Len(), r.eventBytes)
	}
}

func TestARevisionThatCanNeverFitEndsOnlyAWatchWithoutFragments(t *testing.T) {
	r := newRig(t, 0)
	r.Limit(Limits{EventBytes: 4 << 20, WatcherBytes: 1 << 20})
	r.fill(10, 600_000)
	whole, pieces := r.client(), r.client()
	request := &pb.WatchCreateRequest{Key: []byte("k/"), RangeEnd: []byte("k0"), PrevKv: true}
	whole.watch(request)
	request.Fragment = true
	pieces.watch(request)
	r.delete("k/", "k0")
	r.run(func() {})
	last := whole.responses[len(whole.responses)-1]
	if !last.Canceled || last.CompactRevision != r.store.Revision()+1 ||
		!strings.Contains(last.CancelReason, "fragments") {
		t.Errorf("the watch without fragments got %d events, and the reason %q", len(last.Events), last.CancelReason)
	}
	if got, _ := summarise(pieces.take()); len(got) != 10 {
		t.Errorf("the watch with fragments got %d events", len(got))
	}
}

func TestWaitingWatchersHoldOnlySoMuchHistory(t *testing.T) {
	r := newRig(t, 1000)
	r.Limit(Limits{EventBytes: 4 << 20, WatcherBytes: 1 << 20})
	r.fill(4, 400_000)
	r.putMarked("j/", 0)
	r.settle()
	r.unread(1, 10, 10)
	r.delete("j/", "k0")
	r.run(func() {})
	for range 100 {
		r.put("other", 1<<20)
		r.now += time.Millisecond
		r.run(func() {})
	}
	if behind := r.store.Head() - r.store.Tidied(); behind > 66 {
		t.Errorf("%d changes of 1 MiB are held", behind)
	}
}

func TestWatchersAreLimitedByParty(t *testing.T) {
	r := newRig(t, 0)
	r.Limit(Limits{EventBytes: 1 << 20, WatcherBytes: 100 * watcherOverhead})
	refusals := func(user uint32, watchers int) (count int) {
		for range watchers {
			c := r.client()
			c.For(share.Holder{Tenant: share.User(user)}).Request(&pb.WatchRequest{
				RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: on("k", 0)},
			})
			if c.responses[0].CancelReason == reasonOverShare {
				count++
			}
		}
		return count
	}
	if greedy, modest := refusals(1, 200), refusals(2, 5); greedy < 100 || modest > 0 {
		t.Errorf("a greedy user was refused %d watchers, and a modest one %d", greedy, modest)
	}
}

func TestTwoPartiesUnreadEventsLeaveRoomForAThird(t *testing.T) {
	r := newRig(t, 1000)
	r.Limit(Limits{EventBytes: 8 << 20, WatcherBytes: 1 << 20})
	r.unread(2, 100, 100)
	r.unread(3, 100, 100)
	other := r.client()
	other.watch(on("k/", 0))
	for i := range 3 {
		r.putMarked("k/a", 400_000)
		r.run(func() {})
		if got, _ := summarise(other.take()); len(got) != 1 {
			t.Fatalf("of put %d, the party that reads got %d events", i, len(got))
		}
	}
}

func TestMemoryThatIsFreedGoesToALaneThatHasNone(t *testing.T) {
	r := newRig(t, 1000)
	r.Limit(Limits{EventBytes: 8 << 20, WatcherBytes: 1 << 20})
	for i := range 8 {
		r.put(fmt.Sprint("other/", i), 400_000)
	}
	r.unread(2, 100, 100)
	r.unread(3, 100, 100)
	other := r.client()
	other.watch(&pb.WatchCreateRequest{Key: []byte("other/"), RangeEnd: []byte("other0"), PrevKv: true})
	r.putMarked("k/a", 400_000)
	r.run(func() {})
	r.delete("other/", "other0")
	r.run(func() {})
	for range 20 {
		r.now += service.UnreadTimeout / 16
		r.run(func() {})
	}
	if got, _ := summarise(other.take()); len(got) != 8 {
		t.Errorf("the party that reads got %d events", len(got))
	}
}

// Behind a relay with authentication off, all clients are one tenant.
func TestAReaderDoesNotWaitForItsPartysUnreadStreamsInTurn(t *testing.T) {
	r := newRig(t, 1000)
	r.Limit(Limits{EventBytes: 8 << 20, WatcherBytes: 1 << 20})
	r.unread(2, 100, 100)
	reader := r.client()
	reader.For(share.Holder{Tenant: share.User(2), Client: 9})
	reader.watch(&pb.WatchCreateRequest{Key: []byte("k/a")})
	for range 2 {
		r.putMarked("k/a", 400_000)
		r.run(func() {})
	}
	for range 24 {
		r.now += service.UnreadTimeout / 16
		r.run(func() {})
	}
	var late error
	if got, _ := summarise(reader.take()); len(got) != 2 {
		late = fmt.Errorf("it has %d of 2 events after %v", len(got), r.now)
	}
	if late != nil {
		t.Error(late)
	}
}

// lateness reports if a reader of user 2 has to wait for two large events.
func (r *rig) lateness(put func(key string, size int)) error {
	reader := r.client()
	reader.For(share.Holder{Tenant: share.User(2), Client: 1000})
	reader.watch(on("k/a", 0))
	for range 2 {
		put("k/a", 400_000)
		r.run(func() {})
	}
	if got, _ := summarise(reader.take()); len(got) != 2 {
		return fmt.Errorf("it has %d of 2 events", len(got))
	}
	return nil
}

// unreadApart opens a stream on each of 100 connections of user 2.
func (r *rig) unreadApart() (streams []*Stream) {
	h := &hoard{buffers: map[*byte]bool{}}
	for i := range 100 {
		c := client{Stream: r.Open(h).For(share.Holder{Tenant: share.User(2), Client: uint64(i)})}
		c.watch(&pb.WatchCreateRequest{Key: marker(i), RangeEnd: []byte("k0")})
		streams = append(streams, c.Stream)
	}
	return streams
}

func TestAReaderDoesNotWaitAtAllForAnotherConnectionsUnreadStreams(t *testing.T) {
	r := newRig(t, 1000)
	r.Limit(Limits{EventBytes: 8 << 20, WatcherBytes: 1 << 20})
	r.unread(2, 100, 100)
	if err := r.lateness(r.putMarked); err != nil {
		t.Error(err)
	}
}

func TestAResponseThatHasBeenWrittenHoldsNoMemory(t *testing.T) {
	r := newRig(t, 1000)
	r.Limit(Limits{EventBytes: 8 << 20, WatcherBytes: 1 << 20})
	streams := r.unreadApart()
	r.putMarked("k/a", 400_000)
	for range streams {
		r.run(func() {})
		for _, st := range streams {
			st.Written()
		}
	}
	if err := r.lateness(r.putMarked); err != nil || r.eventBytes != 0 {
		t.Errorf("%v, with %d bytes held", err, r.eventBytes)
	}
}

func TestAReaderDoesNotWaitForItsPartysUnreadConnections(t *testing.T) {
	for _, size := range []int{400_000, 1_400_000} { // less and more than is encoded in one step
		r := newRig(t, 1000)
		r.Limit(Limits{EventBytes: 8 << 20, WatcherBytes: 1 << 20})
		streams := r.unreadApart()
		if err := r.lateness(func(key string, _ int) { r.put(key, size) }); err != nil {
			t.Errorf("%d bytes: %v", size, err)
		}
		l := streams[0].lane
		for _, st := range streams {
			st.Close()
		}
		if r.eventBytes != 0 || len(l.payloads) != 0 {
			t.Errorf("%d bytes are left in %d payloads", r.eventBytes, len(l.payloads))
		}
	}
}

func TestAReaderDoesNotWaitForConnectionsThatEachLeaveOtherEventsUnread(t *testing.T) {
	r := newRig(t, 1000)
	r.Limit(Limits{EventBytes: 8 << 20, WatcherBytes: 1 << 20})
	r.unreadApart()
	knownbug.Expect(t, "B199", "it has 1 of 2 events", r.lateness(r.putMarked))
}
