package load

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

// A fakeStore serves puts and single reads, and mistreats every hundredth put.
type fakeStore struct {
	pb.KVClient
	flaw    string
	latency time.Duration

	mu             sync.Mutex
	revision, puts int64
	keys           map[string]*mvccpb.KeyValue
}

func (s *fakeStore) Put(_ context.Context, r *pb.PutRequest, _ ...grpc.CallOption) (*pb.PutResponse, error) {
	time.Sleep(s.latency)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.puts++
	s.revision++
	answer := &pb.PutResponse{Header: &pb.ResponseHeader{Revision: s.revision}}
	if s.puts%100 == 0 {
		switch s.flaw {
		case "loses":
			return answer, nil
		case "repeats":
			s.revision++
		case "damages":
			r.Value[len(r.Value)-1] ^= 1
		}
	}
	s.keys[string(r.Key)] = &mvccpb.KeyValue{Key: r.Key, Value: r.Value, ModRevision: s.revision}
	return answer, nil
}

func (s *fakeStore) Range(_ context.Context, r *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: s.revision}}
	if kv := s.keys[string(r.Key)]; kv != nil {
		answer.Kvs = append(answer.Kvs, kv)
	}
	return answer, nil
}

// drive runs ten seconds of load against the store, in simulated time.
func drive(t *testing.T, store *fakeStore, bursts ...scenario.Burst) (g *Generator, ops []checker.Op) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		s := &scenario.Scenario{Seconds: 10, Rate: 500, Keys: 50, ValueBytes: 64, Timeout: 5000,
			Mix: map[string]float64{"put": 1, "get": 1}, Bursts: bursts}
		g, _ = New(Config{Scenario: s, Stock: true, Prefix: "/", Part: 1, Parts: 1, Record: func(o checker.Op) {
			mu.Lock()
			defer mu.Unlock()
			ops = append(ops, o)
		}})
		store.keys = map[string]*mvccpb.KeyValue{}
		for s.Clients = 0; s.Clients < 10; s.Clients++ {
			g.clients = append(g.clients, &clientv3.Client{KV: clientv3.NewKVFromKVClient(store, nil)})
		}
		g.Run(t.Context(), time.Now())
	})
	return g, ops
}

func TestAFlawedStoreIsCaught(t *testing.T) {
	for flaw, want := range map[string]checker.Promise{"": "", "loses": checker.Durable, "repeats": checker.ExactlyOnce, "damages": checker.WellFormed} {
		_, ops := drive(t, &fakeStore{flaw: flaw, latency: time.Millisecond})
		v := checker.Check(checker.History{Ops: slices.Values(ops), Exclusive: true})
		if v.Writes == 0 || want == "" && v.Violations > 0 || want != "" && v.ByPromise[want] == 0 {
			t.Errorf("a store that %q: %d writes, %v", flaw, v.Writes, v.Examples)
		}
	}
}

func TestTheLoadDoesNotWaitForASlowStore(t *testing.T) {
	g, _ := drive(t, &fakeStore{latency: 4 * time.Second}, scenario.Burst{Span: scenario.Span{At: 5, For: 5}, Factor: 3})
	for from, want := range map[time.Duration]int{0: 2500, 5 * time.Second: 7500} {
		s := g.Meter.Between(from, from+5*time.Second)
		if due := s.Answered + s.Failed; due < want*9/10 || due > want*11/10 || s.Failed == 0 {
			t.Errorf("from %v: %+v, want about %d commands, some of them failed for want of room", from, s, want)
		}
	}
}
