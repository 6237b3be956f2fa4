package differential

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

// patience is how long any one answer may take. It only turns a hang into a failure.
const patience = time.Minute

const (
	// plainGRPC is the third way of connecting, beside the two clients.
	plainGRPC target.Client = "grpc"
	// These two variants of it have a test each.
	scrambledGRPC target.Client = "scrambled"
	relayedGRPC   target.Client = "relayed"
)

var ways = []target.Client{plainGRPC, target.Stock, target.Native}

// A side is one of the two servers.
type side struct {
	name string
	driver
	raw     *rawDriver
	watcher *watcher
}

// A pair is a new etcd and a new Steadyhand, which are given the same requests. It fails the
// test at their first difference.
type pair struct {
	t               *testing.T
	etcd, steady    *side
	logs            func() []string // of Steadyhand's replicas
	started         time.Time
	revision        int64
	latestStart     int64          // of any watch
	replayingPrev   map[int64]bool // the new watches that start at a revision and want previous values
	events, refused int            // how much has been compared
}

func newPair(t *testing.T, way target.Client) *pair {
	etcdWay := way
	switch way {
	case target.Native:
		etcdWay = target.Stock
	case relayedGRPC:
		etcdWay = plainGRPC
	}
	replicas, logs := target.SteadyhandWithLogs(t, target.Options{})
	return &pair{
		t:             t,
		etcd:          newSide(t, "etcd", etcdWay, target.Etcd(t, target.Options{})),
		steady:        newSide(t, "Steadyhand", way, replicas),
		logs:          logs,
		started:       time.Now(),
		revision:      1,
		replayingPrev: map[int64]bool{},
	}
}

func newSide(t *testing.T, name string, way target.Client, endpoints []string) *side {
	s := &side{name: name, raw: newRawDriver(t, endpoints)}
	s.driver = newDriver(t, way, endpoints, s.raw)
	s.watcher = &watcher{
		responses: make(chan *pb.WatchResponse, 1024),
		open:      map[int64]*watchState{},
		recreated: map[int64]bool{},
		record:    map[int64][]*pb.WatchResponse{},
	}
	var err error
	if s.watcher.send, err = s.watch(t.Context(), s.watcher.responses); err != nil {
		t.Fatal(err)
	}
	return s
}

func (p *pair) onBoth(f func(*side) error) {
	p.t.Helper()
	for _, s := range []*side{p.etcd, p.steady} {
		if err := f(s); err != nil {
			p.t.Fatalf("%s, at revision %d: %v", s.name, p.revision, err)
		}
	}
}

// do sends a request to both servers, and returns their answer: nil if it is an error.
func (p *pair) do(req proto.Message) proto.Message {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	defer cancel()
	if mayBeStale(req) {
		p.settle()
	}
	want, wantErr := p.askEtcd(ctx, req)
	got, gotErr := p.steady.do(ctx, req)
	if ctx.Err() != nil || describeError(wantErr) != describeError(gotErr) {
		p.t.Fatalf("at revision %d, %s\n      etcd: %s\nSteadyhand: %s", p.revision, describe(req), describeError(wantErr), describeError(gotErr))
	}
	if wantErr != nil {
		p.refused++
		return nil
	}
	p.compare(req, want, got)
	p.revision = max(p.revision, headerOf(want).GetRevision())
	return want
}

// compare takes the request, or words, for what is being compared.
func (p *pair) compare(what any, want, got proto.Message) {
	p.t.Helper()
	p.normalize(want)
	p.normalize(got)
	if !proto.Equal(want, got) {
		if req, ok := what.(proto.Message); ok {
			what = describe(req)
		}
		p.t.Fatalf("at revision %d, %s\n(-etcd +Steadyhand):\n%.4000s", p.revision, what, gocmp.Diff(want, got, protocmp.Transform()))
	}
}

// normalize removes what two etcd clusters would not agree on either.
func (p *pair) normalize(resp proto.Message) {
	if h := headerOf(resp); h != nil {
		h.ClusterId, h.MemberId, h.RaftTerm = min(h.ClusterId, 1), min(h.MemberId, 1), min(h.RaftTerm, 1)
	}
	normalizeMaintenance(resp)
	switch r := resp.(type) {
	case *pb.LeaseTimeToLiveResponse:
		slices.SortFunc(r.Keys, bytes.Compare)
		// A lease is dated from the tick before its grant, and ticks are at most 500 ms apart. What is left is rounded down.
		oldest := time.Since(p.started) + 500*time.Millisecond
		if used := r.GrantedTTL - r.TTL; r.TTL > 0 && used >= 0 && used <= int64(math.Ceil(oldest.Seconds())) {
			r.TTL = r.GrantedTTL
		}
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(r.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
	}
}

// mayBeStale reports whether a follower may answer from a state that is a little old.
func mayBeStale(req proto.Message) bool {
	switch r := req.(type) {
	case *pb.RangeRequest:
		return r.Serializable
	case *rangeStream:
		return r.Serializable
	case *pb.TxnRequest:
		ops := slices.Concat(r.Success, r.Failure)
		return len(ops) > 0 && !slices.ContainsFunc(ops, func(op *pb.RequestOp) bool {
			return !op.GetRequestRange().GetSerializable()
		})
	}
	return false
}

// settle waits until every replica has applied everything, as the single etcd always has.
func (p *pair) settle() {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	defer cancel()
	for _, conn := range p.steady.raw.conns {
		if _, err := pb.NewKVClient(conn).Range(ctx, &pb.RangeRequest{Key: []byte("a")}); err != nil {
			p.t.Fatal(err)
		}
	}
}

func (p *pair) createWatch(r *pb.WatchCreateRequest) {
	p.t.Helper()
	p.settle()
	var acks []*pb.WatchResponse
	p.onBoth(func(s *side) error {
		ack, err := s.watcher.create(r)
		acks = append(acks, ack)
		return err
	})
	p.compare(r, acks[0], acks[1])
	p.replayingPrev[acks[0].WatchId] = r.PrevKv && r.StartRevision > 0
	p.latestStart = max(p.latestStart, r.StartRevision)
}

// compareWatches brings every watch up to date, and compares what they have received.
func (p *pair) compareWatches() {
	p.t.Helper()
	p.drainWatches()
	p.compareRecords()
}

func (p *pair) drainWatches() {
	p.t.Helper()
	// A new revision tells this round's progress notices from the last one's, and etcd sends
	// none while a watch starts in the future.
	for goal := max(p.revision+1, p.latestStart); p.revision < goal; {
		if p.do(&pb.PutRequest{Key: []byte("c"), Value: []byte("barrier")}) == nil {
			p.t.Fatal("a plain put was refused")
		}
	}
	p.onBoth(func(s *side) error { return s.watcher.drain(p.revision) })
}

func (p *pair) compareRecords() {
	p.t.Helper()
	want, got := p.etcd.watcher.record, p.steady.watcher.record
	for _, id := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got))) {
		for i := range max(len(want[id]), len(got[id])) {
			if p.replayingPrev[id] {
				p.completePrevious(at(want[id], i).GetEvents())
			}
			p.compare(fmt.Sprintf("response %d of watch %d", i, id), at(want[id], i), at(got[id], i))
			p.events++
		}
		delete(want, id)
		delete(got, id)
	}
	clear(p.replayingPrev)
}

// allowForAMove is for the newest watch, which starts before the compacted revision and has been drained. etcd has ended it.
// If a busy machine had just made a replica slow when it was asked for, Steadyhand may take it for a watch that has moved, as docs/history.md says.
// It must then get every event from its start, and those are taken from etcd's watch 0.
func (p *pair) allowForAMove(r *pb.WatchCreateRequest, compacted int64, asked time.Time) {
	p.t.Helper()
	id := p.steady.watcher.created.WatchId
	ending := p.etcd.watcher.record[id]
	if p.steady.watcher.open[id] == nil || len(ending) == 0 || !slices.ContainsFunc(p.logs(), troubledSince(asked.Add(-movesLast))) {
		return
	}
	if err := p.steady.watcher.cancel(id); err != nil {
		p.t.Fatal(err)
	}
	var want []*pb.WatchResponse
	for _, e := range p.etcd.watcher.past {
		if e = proto.CloneOf(e); !r.PrevKv || e.Kv.ModRevision <= compacted {
			e.PrevKv = nil
		}
		if asksFor(r, e) {
			want = append(want, &pb.WatchResponse{Events: []*mvccpb.Event{e}})
		}
	}
	p.etcd.watcher.record[id] = append(want, ending[len(ending)-1]) // which answers the cancellation
}

func asksFor(r *pb.WatchCreateRequest, e *mvccpb.Event) bool {
	filter := pb.WatchCreateRequest_NOPUT
	if e.Type == mvccpb.Event_DELETE {
		filter = pb.WatchCreateRequest_NODELETE
	}
	key, from, end := string(e.Kv.Key), cmp.Or(string(r.Key), "\x00"), string(r.RangeEnd)
	inRange := key == from || key > from && (end == "\x00" || key < end)
	return inRange && e.Kv.ModRevision >= r.StartRevision && !slices.Contains(r.Filters, filter)
}

// completePrevious makes up for a race in etcd, which starts a watch before noting that it wants
// previous values. On a busy machine its first events can lack them, so this asks etcd for them.
func (p *pair) completePrevious(events []*mvccpb.Event) {
	for _, e := range events {
		if e.PrevKv != nil || e.Kv.CreateRevision == e.Kv.ModRevision {
			continue
		}
		resp, err := pb.NewKVClient(p.etcd.raw.next()).Range(p.t.Context(), &pb.RangeRequest{Key: e.Kv.Key, Revision: e.Kv.ModRevision - 1})
		if err == nil && len(resp.Kvs) == 1 {
			e.PrevKv = resp.Kvs[0]
		}
	}
}

func at(responses []*pb.WatchResponse, i int) *pb.WatchResponse {
	if i < len(responses) {
		return responses[i]
	}
	return nil
}

func headerOf(resp proto.Message) *pb.ResponseHeader {
	return resp.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader()
}

var filler = regexp.MustCompile(`[xy]{20,}`)

func describe(m proto.Message) string {
	return fmt.Sprintf("%T %.3000s", m, filler.ReplaceAllString(fmt.Sprint(m), "..."))
}

// describeError includes the type, on which errors.Is with etcd's client depends.
func describeError(err error) string {
	if err == nil {
		return "no error"
	}
	return fmt.Sprintf("%T %v: %v", err, status.Code(err), err)
}
