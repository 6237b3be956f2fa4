// Package differential gives Steadyhand and a real etcd the same requests, and requires the
// same responses, errors and watch events.
package differential

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 4, "sequences for each way of connecting")
	steps     = flag.Int("steps", 1500, "requests in a sequence")
)

const maxOpenWatches = 8

func TestMain(m *testing.M) { localtest.Main(m) }

func eachWay(t *testing.T, test func(*testing.T, *pair, target.Client)) {
	t.Parallel()
	for _, way := range ways {
		t.Run(string(way), func(t *testing.T) {
			t.Parallel()
			test(t, newPair(t, way), way)
		})
	}
}

func everything() *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, PrevKv: true}
}

func TestRandomSequences(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			eachWay(t, func(_ *testing.T, p *pair, way target.Client) { runSequence(p, seed, way) })
		})
	}
}

func runSequence(p *pair, seed uint64, way target.Client) {
	stream := uint64(slices.Index(ways, way))
	g := &generator{Rand: rand.New(rand.NewPCG(seed, stream)), raw: way != target.Stock && way != target.Native}
	p.createWatch(everything()) // Watch 0 stays open, and keeps the stream so.
	for range *steps {
		g.revision = p.revision
		step(p, g)
	}
	p.compareWatches()
	p.t.Logf("%d revisions, %d errors and %d watch responses agreed", p.revision, p.refused, p.events)
}

// step makes one request. What a watch gets before a cancellation or a compaction depends on
// timing, unless it is up to date by then.
func step(p *pair, g *generator) {
	switch {
	case g.oneIn(25):
		r, asked := g.watch(), time.Now()
		p.createWatch(r)
		// The ID of a watch that is about to end may or may not be free for the next.
		if r.StartRevision > 0 && r.StartRevision < g.compacted {
			p.drainWatches()
			p.allowForAMove(r, g.compacted, asked)
			p.compareRecords()
		}
	case g.oneIn(100) || len(p.etcd.watcher.open) > maxOpenWatches:
		p.compareWatches()
		if ids := slices.Sorted(maps.Keys(p.etcd.watcher.open))[1:]; len(ids) > 0 {
			id := pick(g, ids...)
			p.onBoth(func(s *side) error { return s.watcher.cancel(id) })
		}
	default:
		switch r := g.request().(type) {
		case *pb.CompactionRequest:
			p.compareWatches()
			// etcd 3.7.4 loses the key if it compacts at such a revision, and exits on reading it.
			for p.etcd.watcher.recreated[r.Revision] {
				r.Revision++
			}
			if p.do(r) != nil {
				g.compacted = r.Revision
			}
		case *rangeStream:
			// Deliberately different: etcd sorts each chunk on its own, and Steadyhand the whole.
			if r.SortOrder == pb.RangeRequest_NONE {
				r.SortTarget = pb.RangeRequest_KEY
			}
			p.do(r)
		default:
			p.do(r)
		}
	}
}

func TestLongRanges(t *testing.T) {
	eachWay(t, func(t *testing.T, p *pair, _ target.Client) {
		for i := range 300 {
			p.do(&pb.PutRequest{Key: fmt.Appendf(nil, "k%03d", i*7%300), Value: bytes.Repeat([]byte{'v'}, 100*i)})
		}
		for _, limit := range []int64{0, 1, 10, 11, 150, 300, 301} {
			for _, revision := range []int64{0, 151} {
				r := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: limit, Revision: revision}
				p.do(&rangeStream{r})
				p.do(r)
				r.SortTarget, r.SortOrder = pb.RangeRequest_MOD, pb.RangeRequest_DESCEND
				p.do(r)
			}
		}
	})
}

// putLarge writes more than fits in one message.
func putLarge(p *pair) {
	for i := range 7 {
		if p.do(&pb.PutRequest{Key: fmt.Append(nil, "large", i), Value: bytes.Repeat([]byte{byte(i)}, 900<<10)}) == nil {
			p.t.Fatal("the put was refused")
		}
	}
}

var deleteLarge = &pb.DeleteRangeRequest{Key: []byte("large"), RangeEnd: []byte("largf")}

func TestLargeEvents(t *testing.T) {
	eachWay(t, func(t *testing.T, p *pair, _ target.Client) {
		fragmented := everything()
		fragmented.Fragment = true
		p.createWatch(everything())
		p.createWatch(fragmented)
		putLarge(p)
		p.do(deleteLarge)
		fragmented.StartRevision = 1
		p.createWatch(fragmented)
		p.compareWatches()
	})
}

func TestFragmentsEndAtTheSameEvents(t *testing.T) {
	t.Parallel()
	p := newPair(t, plainGRPC)
	putLarge(p)
	r := everything()
	r.Fragment = true
	p.createWatch(r)
	p.do(deleteLarge)
	for i, more := 0, true; more; i++ {
		var fragments []*pb.WatchResponse
		p.onBoth(func(s *side) error {
			select {
			case resp := <-s.watcher.responses:
				fragments = append(fragments, resp)
				return nil
			case <-time.After(patience):
				return fmt.Errorf("fragment %d did not come", i)
			}
		})
		p.compare(fmt.Sprint("fragment ", i), fragments[0], fragments[1])
		if more = fragments[0].Fragment; i == 0 && !more {
			t.Fatal("the response was not fragmented")
		}
	}
}

func TestGrantsChooseAnIDAndRaiseShortTTLs(t *testing.T) {
	eachWay(t, func(t *testing.T, p *pair, _ target.Client) {
		for _, ttl := range []int64{-1, 0, 1, 2, 3, 600} {
			var grants []proto.Message
			p.onBoth(func(s *side) error {
				resp, err := s.do(t.Context(), &pb.LeaseGrantRequest{TTL: ttl})
				if err == nil {
					grant := resp.(*pb.LeaseGrantResponse)
					grant.ID = min(grant.ID, 1) // Any positive ID will do.
					grants = append(grants, grant)
				}
				return err
			})
			p.compare(fmt.Sprint("a grant with TTL ", ttl), grants[0], grants[1])
		}
	})
}

func TestLeaseExpiry(t *testing.T) {
	eachWay(t, func(t *testing.T, p *pair, _ target.Client) {
		p.createWatch(everything())
		p.do(&pb.LeaseGrantRequest{ID: 7, TTL: 5})
		txn := new(pb.TxnRequest)
		for _, key := range []string{"b", "ab", "a"} {
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Lease: 7}}})
		}
		p.do(txn)
		p.onBoth(func(s *side) error { return s.watcher.drain(p.revision + 1) })
		p.compareWatches()
		p.do(&pb.LeaseTimeToLiveRequest{ID: 7, Keys: true})
		p.do(&pb.LeaseKeepAliveRequest{ID: 7})
		p.do(&pb.LeaseRevokeRequest{ID: 7})
		p.do(&pb.LeaseLeasesRequest{})
	})
}

// The texts come from the decoder and differ, so this compares only whether a call is refused.
func TestMalformedRequests(t *testing.T) {
	t.Parallel()
	p := newPair(t, plainGRPC)
	methods := []string{"KV/Range", "KV/Put", "KV/DeleteRange", "KV/Txn", "KV/Compact", "Lease/LeaseGrant",
		"Lease/LeaseRevoke", "Lease/LeaseTimeToLive", "Lease/LeaseLeases", "Maintenance/Status", "KV/NoSuchMethod"}
	for _, method := range methods {
		for _, body := range []string{"\x0a\x7fshort", "\xff", "\x00\x00", "\x0f"} {
			req := new(emptypb.Empty)
			req.ProtoReflect().SetUnknown([]byte(body))
			p.onBoth(func(s *side) error {
				err := s.raw.next().Invoke(t.Context(), "/etcdserverpb."+method, req, new(emptypb.Empty))
				if code := status.Code(err); code != codes.Internal && code != codes.InvalidArgument && code != codes.Unimplemented {
					return fmt.Errorf("%s with %q: %s", method, body, describeError(err))
				}
				return nil
			})
		}
	}
	// Unknown fields are not malformed.
	put := &pb.PutRequest{Key: []byte("a"), Value: []byte("v")}
	put.ProtoReflect().SetUnknown([]byte("\xfa\x7f\x03new"))
	p.do(put)
	p.do(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
}

// Each half of this test ends an etcd 3.7.4 server, so there is nothing to compare with.
func TestSurvivesDeleteThenPut(t *testing.T) {
	t.Parallel()
	if target.IsControl() {
		t.Skip("etcd does not")
	}
	cli, ctx := target.Stock.Connect(t, target.Steadyhand(t, target.Options{})), t.Context()
	if _, err := cli.Put(ctx, "b", "old"); err != nil {
		t.Fatal(err)
	}
	deleteAll := clientv3.OpDelete("a", clientv3.WithFromKey())
	// It may be refused or applied, as long as the replicas live to answer what follows.
	cli.Txn(ctx).Then(deleteAll, clientv3.OpPut("b", "", clientv3.WithIgnoreValue())).Commit()

	txn, err := cli.Txn(ctx).Then(deleteAll, clientv3.OpPut("b", "new")).Commit()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := cli.Compact(ctx, txn.Header.Revision, clientv3.WithCompactPhysical()); err != nil {
		t.Fatal(err)
	}
	if resp, err := cli.Get(ctx, "b"); err != nil || len(resp.Kvs) != 1 || string(resp.Kvs[0].Value) != "new" {
		t.Errorf("Get after compaction = %v, %v", resp, err)
	}
}

// A sort target with no order means ascending. etcd sorts only its first ten keys together, so this
// has fewer.
func TestARangeStreamWithASortTarget(t *testing.T) {
	eachWay(t, func(_ *testing.T, p *pair, _ target.Client) {
		for i := range 9 {
			p.do(&pb.PutRequest{Key: fmt.Appendf(nil, "k%d", i*4%9), Value: fmt.Append(nil, i*7%9)})
		}
		for _, by := range []pb.RangeRequest_SortTarget{pb.RangeRequest_CREATE, pb.RangeRequest_VALUE} {
			p.do(&rangeStream{&pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), SortTarget: by}})
		}
	})
}
