package watch

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

func on(key string, start int64) *pb.WatchCreateRequest {
	r := &pb.WatchCreateRequest{Key: []byte(key), StartRevision: start}
	if key[len(key)-1] == '/' {
		r.RangeEnd = []byte(key[:len(key)-1] + "0")
	}
	return r
}

func refused(reason string) *pb.WatchResponse {
	return &pb.WatchResponse{WatchId: -1, Created: true, Canceled: true, CancelReason: reason}
}

// summarise returns the revisions of the events, and the compaction revision if canceled.
func summarise(responses []*pb.WatchResponse) (revisions []int64, compacted int64) {
	for _, r := range responses {
		compacted = max(compacted, r.CompactRevision)
		for _, e := range r.Events {
			revisions = append(revisions, e.Kv.ModRevision)
		}
	}
	return revisions, compacted
}

func TestCreateAndCancel(t *testing.T) {
	c := newRig(t, 0).client()
	c.watch(&pb.WatchCreateRequest{WatchId: 1})
	c.watch(on("k", 0))
	if h := c.responses[0].Header; h.ClusterId != 1 || h.MemberId != 2 || h.RaftTerm != 3 || h.Revision != 1 {
		t.Errorf("header = %v", h)
	}
	c.watch(on("k", 0))
	c.watch(&pb.WatchCreateRequest{WatchId: 2})
	c.watch(&pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("k")})
	c.watch(on("k", -1))
	c.unwatch(2)
	c.unwatch(2)
	c.Request(nil)
	c.expect(t,
		&pb.WatchResponse{WatchId: 1, Created: true}, &pb.WatchResponse{Created: true}, &pb.WatchResponse{WatchId: 2, Created: true},
		refused(reasonDuplicateID), refused(reasonEmptyRange), refused("etcdserver: mvcc: required revision has been compacted"),
		&pb.WatchResponse{WatchId: 2, Canceled: true})
}

func TestQuietKeysOutliveTrimming(t *testing.T) {
	r := newRig(t, 10_000)
	r.put("old/a", 1)
	r.put("once/a", 1)
	r.put("gone/a", 1)
	r.put("twice/a", 1)
	r.put("reborn/a", 1)
	start := r.put("once/a", 1)
	deleted := r.delete("gone/a", "")
	r.put("twice/a", 1)
	r.put("twice/a", 1)
	r.delete("reborn/a", "")
	r.put("reborn/a", 1)
	for range 1000 {
		r.put("noise", 100)
	}
	recent := r.put("old/b", 1)
	expect := func(key string, canceled bool, want ...int64) {
		t.Helper()
		c := r.client()
		defer c.Close()
		c.watch(on(key, start))
		r.settle()
		if got, compacted := summarise(c.take()); !slices.Equal(got, want) || canceled != (compacted == r.store.Compacted()) {
			t.Errorf("%s: got revisions %v and compaction at %d", key, got, compacted)
		}
	}
	for range 2 { // before and after tidying
		expect("twice/a", true)
		expect("old/a", false)
		expect("old/", false, recent)
		expect("never", false)
		expect("never/", false)
		expect("once/", false, start)
		expect("gone/a", false, deleted)
		expect("reborn/", true)
		expect("noise", true)
	}

	for i := range 200 { // so many deletions that the first are forgotten
		r.put(fmt.Sprint("lock", i), 1)
		r.delete(fmt.Sprint("lock", i), "")
	}
	r.settle()
	expect("old/a", false)
	expect("gone/a", true)
	expect("gone/", true)
	r.put("gone/a", 1)
	expect("gone/a", true)

	r.apply(api.Op_OP_COMPACT, &pb.CompactionRequest{Revision: start + 1})
	expect("old/a", true)
}

func TestMovingQuietWatchersDoNotReadTheHistory(t *testing.T) {
	r := newRig(t, 0)
	for i := range 20_000 {
		r.put(fmt.Sprint("busy/", i), 1)
	}
	c := r.client()
	for i := range 600 {
		c.watch(on([]string{fmt.Sprint("quiet", i), fmt.Sprint("quiet", i, "/")}[i%2], 2))
	}
	if pumps := r.settle(); pumps > 20 {
		t.Errorf("took %d pumps of 1,000 records", pumps)
	}
}

func TestLongCatchUp(t *testing.T) {
	for _, history := range []int64{1000, 1 << 30} {
		r := newRig(t, history)
		var want []int64
		for i := range 5000 {
			want = append(want, r.put(fmt.Sprint("k/", i*7%5000), 300))
		}
		c := r.client()
		c.room = 1
		c.watch(on("k/", 2))
		for r.settle(); c.room == 0; r.settle() {
			c.resume(1)
		}
		if got, compacted := summarise(c.take()); !slices.Equal(got, want) {
			t.Errorf("history %d: got %d events, and compaction at %d", history, len(got), compacted)
		}
	}
}

func TestFragments(t *testing.T) {
	r := newRig(t, 0)
	for i := range 10 {
		r.put(fmt.Sprint("k/", i), 600_000)
	}
	whole, pieces := r.client(), r.client()
	request := on("k/", 0)
	request.PrevKv = true
	whole.watch(request)
	request.Fragment, pieces.room = true, 2
	pieces.watch(request)
	r.delete("k/", "k0")
	r.put("k/next", 1)
	r.settle()
	pieces.askProgress()
	pieces.resume(100)
	r.settle()
	for c, want := range map[*client]string{whole: "0 10 1 ", pieces: "0 3+ 3+ 3+ 1 1 0 "} {
		got := ""
		for _, response := range c.take() {
			got += fmt.Sprint(len(response.Events), map[bool]string{true: "+ ", false: " "}[response.Fragment])
		}
		if got != want {
			t.Errorf("events in each response: got %q, want %q", got, want)
		}
	}
}

type resuming struct{ *client }

func (resuming) Resumes() bool { return true }
func (resuming) Leaving() bool { return false }

func TestAClientThatWillResumeIsToldHowFarItHasGot(t *testing.T) {
	r := newRig(t, 1<<20)
	current, lagging, other := r.client(), r.client(), r.client()
	current.Close()
	lagging.Close()
	current.Stream, lagging.Stream = r.Open(resuming{current}), r.Open(resuming{lagging})
	current.watch(on("quiet", 0))
	other.watch(on("quiet", 0))
	revision := r.put("k", 1)
	r.settle()
	lagging.watch(on("k", 1))
	r.EndAll(errNotReading)
	if last := current.responses[len(current.responses)-1]; last.WatchId != -1 || last.Header.Revision != revision || current.ended == nil {
		t.Errorf("the stream ended with %v, after %v", current.ended, last)
	}
	lagging.expect(t, &pb.WatchResponse{Created: true})
	other.expect(t, &pb.WatchResponse{Created: true})
}

func TestProgress(t *testing.T) {
	r := newRig(t, 0)
	r.ProgressEvery = time.Second
	c := r.client()
	c.askProgress()
	c.watch(on("k", 3)) // Unanswered at revision 1; answered at 2, after which a client resumes at 3.
	c.askProgress()
	r.settle()
	c.expect(t, &pb.WatchResponse{Created: true})
	r.put("other", 1)
	r.settle()
	c.expect(t, &pb.WatchResponse{WatchId: -1})

	c.watch(&pb.WatchCreateRequest{Key: []byte("p"), ProgressNotify: true})
	r.put("p", 1)
	r.settle()
	c.take()
	r.Pump(time.Second, 1)
	r.Pump(2*time.Second-1, 1)
	c.expect(t)
	r.Pump(2*time.Second, 1)
	c.expect(t, &pb.WatchResponse{WatchId: 1})
}

func TestStreamLimits(t *testing.T) {
	r := newRig(t, 0)
	c := r.client()
	for range maxWatchers {
		c.watch(on("k", 0))
	}
	c.take()
	c.room = 1
	c.watch(on("k", 0))
	c.expect(t, refused(reasonTooMany))
	for range maxWaiting + 1 {
		c.watch(on("k", 0))
	}
	if c.ended != errNotReading || len(r.lanes) != 0 {
		t.Errorf("a stream that does not read ended with %v", c.ended)
	}
}

func TestHubSurvivesAReset(t *testing.T) {
	r, why := newRig(t, 0), errors.New("catching up")
	old := r.client()
	old.watch(on("k", 0))
	r.put("k", 1)
	r.put("k", 1)
	r.settle()
	r.EndAll(why)
	r.store.Reset()
	old.watch(on("k", 0))
	c := r.client()
	c.watch(on("k", 0))
	r.put("k", 1)
	r.settle()
	if got, _ := summarise(c.take()); old.ended != why || !slices.Equal(got, []int64{2}) {
		t.Errorf("the old stream ended with %v, and the new one got %v", old.ended, got)
	}
}

type discard struct{}

func (discard) Send(_, _ []byte) bool { return true }
func (discard) End(error)             {}

// BenchmarkPump reports the time in Pump for one put, beside 10,000 watchers of other ranges.
func BenchmarkPump(b *testing.B) {
	for _, watchers := range []int{0, 1, 3000} {
		b.Run(fmt.Sprint(watchers, " watchers"), func(b *testing.B) {
			r := newRig(b, 1<<20)
			for i := range 5000 {
				c := client{Stream: r.Open(discard{})}
				c.watch(on(fmt.Sprint("k/", i), 0))
				c.watch(on(fmt.Sprint("k/", i, "/"), 0))
				if i < watchers {
					c.watch(on("k/2500x/", 0))
				}
			}
			var pumping time.Duration
			for b.Loop() {
				r.put("k/2500x/key", 1024)
				start := time.Now()
				for r.Pump(0, 1000) {
				}
				pumping += time.Since(start)
				r.store.CollectGarbage(10)
			}
			b.ReportMetric(float64(pumping)/float64(b.N), "ns/op")
		})
	}
}

func TestAMovedWatchOutlivesACompactionThatTookNothingOfIts(t *testing.T) {
	r := newRig(t, 0)
	resumed := func(key string, start int64) *client {
		c, request := r.client(), on(key, start)
		request.ProgressNotify = true
		api.MarkResumed(request)
		c.watch(request)
		r.settle()
		return c
	}
	from := r.put("quiet", 1) + 1
	once := r.put("once", 1)
	r.put("twice", 1)
	r.put("twice", 1)
	last := r.put("other", 1)
	r.apply(api.Op_OP_COMPACT, &pb.CompactionRequest{Revision: last})
	r.settle()
	for key, want := range map[string][]int64{"quiet": nil, "absent": nil, "once": {once}} {
		if got, compacted := summarise(resumed(key, from).take()); !slices.Equal(got, want) || compacted != 0 {
			t.Errorf("%s: events at %v, compacted at %d; want events at %v", key, got, compacted, want)
		}
	}
	if got, compacted := summarise(resumed("twice", from).take()); len(got) > 0 || compacted != last {
		t.Errorf("a watch that lost an event got %v, and was compacted at %d", got, compacted)
	}

	c := resumed("quiet", last+1)
	c.take()
	r.now += r.ProgressEvery
	r.settle()
	c.expect(t, &pb.WatchResponse{})
}

func TestUnreadRepliesCountAgainstTheirParty(t *testing.T) {
	const limit = 1 << 20
	r := newRig(t, 0)
	r.Limit(Limits{EventBytes: limit, WatcherBytes: limit})
	ask := func(party share.Tenant, requests int) *client {
		c := r.client()
		c.For(share.Holder{Tenant: party})
		c.room = 1
		for range requests {
			c.watch(on("k", -1))
		}
		return c
	}
	held := 0
	for range 100 {
		for _, response := range ask(10, 1000).waiting {
			held += len(response)
		}
	}
	if held > limit/4 {
		t.Errorf("%d bytes of refusals wait for one party's streams", held)
	}
	for party, requests := range map[share.Tenant]int{10: 5, 11: 100} {
		c := ask(party, requests)
		if c.resume(1000); c.ended != nil || len(c.take()) != requests {
			t.Errorf("a modest stream of party %d ended with %v", party, c.ended)
		}
	}
}

func TestOnlyAWatcherThatHasNeverCaughtUpAsksForItsHistory(t *testing.T) {
	r := newRig(t, 1<<20)
	slow := r.client()
	slow.room = 1
	slow.watch(&pb.WatchCreateRequest{Key: []byte("k")})
	listed := r.put("k", 1)
	r.put("k", 1)
	r.settle()
	slow.resume(10)
	r.settle()
	if read := r.store.Horizon().Read; read != 0 {
		t.Errorf("a slow watcher keeps revision %d", read)
	}
	r.client().watch(&pb.WatchCreateRequest{Key: []byte("k"), StartRevision: listed + 1})
	r.settle()
	if read := r.store.Horizon().Read; read != listed {
		t.Errorf("a watcher that follows a list at %d keeps revision %d", listed, read)
	}
}
