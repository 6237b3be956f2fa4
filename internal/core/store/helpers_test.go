package store

import (
	"bytes"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

func newStore(t testing.TB) *Store {
	s := New()
	t.Cleanup(s.Close)
	return s
}

// encode returns a request as a command without identity, and an empty response to it.
func encode(request proto.Message) (*api.Command, proto.Message) {
	c := new(api.Command)
	var response proto.Message
	switch request.(type) {
	case *pb.RangeRequest:
		c.Op, response = api.Op_OP_RANGE, new(pb.RangeResponse)
	case *pb.PutRequest:
		c.Op, response = api.Op_OP_PUT, new(pb.PutResponse)
	case *pb.DeleteRangeRequest:
		c.Op, response = api.Op_OP_DELETE_RANGE, new(pb.DeleteRangeResponse)
	case *pb.TxnRequest:
		c.Op, response = api.Op_OP_TXN, new(pb.TxnResponse)
	case *pb.CompactionRequest:
		c.Op, response = api.Op_OP_COMPACT, new(pb.CompactionResponse)
	case *pb.LeaseGrantRequest:
		c.Op, response = api.Op_OP_LEASE_GRANT, new(pb.LeaseGrantResponse)
	case *pb.LeaseRevokeRequest:
		c.Op, response = api.Op_OP_LEASE_REVOKE, new(pb.LeaseRevokeResponse)
	case *pb.LeaseKeepAliveRequest:
		c.Op, response = api.Op_OP_LEASE_RENEW, new(pb.LeaseKeepAliveResponse)
	case *pb.LeaseTimeToLiveRequest:
		c.Op, response = api.Op_OP_LEASE_TIME_TO_LIVE, new(pb.LeaseTimeToLiveResponse)
	case *pb.LeaseLeasesRequest:
		c.Op, response = api.Op_OP_LEASE_LIST, new(pb.LeaseLeasesResponse)
	case *pb.AlarmRequest:
		c.Op, response = api.Op_OP_ALARM, new(pb.AlarmResponse)
	case *pb.HashRequest:
		c.Op, response = api.Op_OP_HASH, new(pb.HashResponse)
	case *pb.HashKVRequest:
		c.Op, response = api.Op_OP_HASH_KV, new(pb.HashKVResponse)
	}
	c.Body, _ = proto.Marshal(request)
	return c, response
}

func command(request proto.Message) *api.Command {
	c, _ := encode(request)
	return c
}

func entryOf(commands ...*api.Command) *wire.Entry {
	return &wire.Entry{Batches: []*wire.Batch{{Commands: commands}}}
}

// apply runs an entry as the store's next, and returns the last result. The size of a deletion's
// slices stays as the previous entry had it, unless this one sets it.
func apply(s *Store, e *wire.Entry) (last Result) {
	if e != nil {
		e.DivideSessions, e.Rules = true, version.Rules
		if e.DeleteSliceKeys == 0 {
			e.DeleteSliceKeys = s.sliceKeys
		}
	}
	s.Apply(s.index+1, 1, e, func(_ *wire.Batch, _ int, r Result) { last = r })
	return last
}

func finish(r *Reading, budget int) Result {
	for {
		if result, done := r.Step(budget); done {
			return result
		}
	}
}

// run sends a request the way a replica would.
func run(t failer, s *Store, request proto.Message) (proto.Message, error) {
	t.Helper()
	c, response := encode(request)
	kind, err := Check(c.Op, c.Body)
	if err != nil {
		return nil, err
	}
	if kind == Write {
		return decode(t, apply(s, entryOf(c)), response)
	}
	return decode(t, finish(s.Read(c.Op, c.Body), 3), response)
}

func decode(t failer, r Result, response proto.Message) (proto.Message, error) {
	t.Helper()
	if r.Err != nil {
		return nil, r.Err
	}
	if err := proto.Unmarshal(r.Body, response); err != nil {
		t.Fatalf("undecodable response: %v", err)
	}
	return response, nil
}

func must[R proto.Message](t failer, s *Store, request proto.Message) R {
	t.Helper()
	response, err := run(t, s, request)
	if err != nil {
		t.Fatalf("%T: %v", request, err)
	}
	return response.(R)
}

func keyName(i int) []byte { return fmt.Appendf(nil, "/registry/key/%09d", i) }

func putOf(key []byte, size int) *pb.PutRequest {
	return &pb.PutRequest{Key: key, Value: bytes.Repeat([]byte{'v'}, size)}
}

func everything() *pb.RangeRequest { return &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}} }

func elapse(s *Store, millis int64) {
	for ; millis > 0; millis -= lease.UsualTickMillis {
		apply(s, &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), ElapsedMs: min(millis, lease.UsualTickMillis)}})
	}
}

func setLimits(s *Store, history, quota int64) {
	apply(s, &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), HistoryBytes: history, QuotaBytes: quota}})
}

func tidy(s *Store) {
	for s.CollectGarbage(1000) {
	}
}

// transfer exports from a cursor until the importer is whole.
func transfer(t failer, from, to *Store, at Cursor, chunkBytes int) Cursor {
	t.Helper()
	buf := make([]byte, 0, chunkBytes)
	for {
		chunk, err := from.Export(at, buf)
		if err != nil {
			t.Fatalf("Export: %v", err)
		}
		var final bool
		if at, final, err = to.Import(chunk.Data); err != nil {
			t.Fatalf("Import: %v", err)
		}
		if final {
			return at
		}
	}
}

// audit checks that the indexes agree and that no slot has leaked.
func audit(t failer, s *Store) {
	t.Helper()
	keys, records, listed := 0, 0, 0
	s.table.bySeq.Ascend(0, func(uint64, ref) bool { listed++; return true })
	s.table.byKey.Ascend(nil, func(e ref) bool {
		keys++
		if s.table.find(s.table.entry(e).Key()) != e {
			t.Fatalf("key %q is not found by its hash", s.table.entry(e).Key())
		}
		for at := s.table.entry(e).Head; at != 0; at = s.table.record(at).Prev {
			if got, _ := s.table.bySeq.Get(s.table.record(at).Seq); got != at {
				t.Fatalf("record %d is not listed", s.table.record(at).Seq)
			}
			records++
		}
		return true
	})
	for lease, a := range s.table.attached.All() {
		index := s.table.largeLeases[lease]
		if (index != nil) != (a.keys > fewLeaseKeys) || index != nil && int64(index.entries.Len()) != a.keys {
			t.Fatalf("lease %d has %d keys, and the wrong index", lease, a.keys)
		}
		for e := a.first; e != 0 && index != nil; e = s.table.entry(e).LeaseNext {
			if index.first(s.table.entry(e).Key()) != e {
				t.Fatalf("key %q is not in the index of its lease", s.table.entry(e).Key())
			}
		}
	}
	slots := -s.table.bySeq.Slots() - s.table.byHash.Slots() - s.table.byKey.Slots()
	for number := range uint32(s.table.arena.Pages()) {
		slots += int(s.table.arena.Page(number).Slots)
	}
	if records != listed || slots != records+keys {
		t.Fatalf("%d keys reach %d records, but %d are listed and %d slots are used", keys, records, listed, slots)
	}
}
