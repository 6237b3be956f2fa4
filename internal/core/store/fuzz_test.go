package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/api"
)

func sampleRequests() []proto.Message {
	a, b := []byte("a"), []byte("b")
	return []proto.Message{
		&pb.LeaseGrantRequest{ID: 1, TTL: 5}, &pb.PutRequest{Key: a, Value: b, Lease: 1}, putOf(b, 3), putOf(b, 4),
		&pb.DeleteRangeRequest{Key: b, RangeEnd: []byte{0}, PrevKv: true}, &pb.CompactionRequest{Revision: 3}, everything(),
		&pb.TxnRequest{Compare: []*pb.Compare{{Key: a, RangeEnd: b}}, Success: ops(everything()), Failure: ops(txnOf(putOf(b, 1)), everything())},
		&pb.LeaseKeepAliveRequest{ID: 1}, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}, &pb.LeaseLeasesRequest{}, &pb.LeaseRevokeRequest{ID: 2},
	}
}

func sampleStore(t testing.TB) *Store {
	s := newStore(t)
	for i, request := range sampleRequests() {
		send(s, command(request), 7, uint64(i+1), 1, 0)
	}
	return s
}

func FuzzCommand(f *testing.F) {
	responses := map[api.Op]proto.Message{}
	for _, request := range sampleRequests() {
		c, response := encode(request)
		responses[c.Op] = response
		f.Add(uint8(c.Op), c.Body)
	}
	f.Fuzz(func(t *testing.T, op uint8, body []byte) {
		s, c := sampleStore(t), &api.Command{Op: api.Op(op), Body: body}
		before := s.Hash()
		kind, err := Check(c.Op, body)
		read := finish(s.Read(c.Op, body), 1)
		got := apply(s, entryOf(c))
		switch {
		case err != nil && (got.Err != err || read.Err != err):
			t.Fatalf("Check gave %v, Apply %v and Read %v", err, got.Err, read.Err)
		case (got.Err != nil || kind != Write) && s.Hash() != before:
			t.Fatalf("a read or failure (%v) changed the state", got.Err)
		case got.Err == nil && responses[c.Op] == nil:
			decode(t, got, new(emptypb.Empty)) // any well-formed message
		case got.Err == nil:
			decode(t, got, proto.Clone(responses[c.Op]))
		}
		tidy(s)
		audit(t, s)
		transfer(t, s, newStore(t), nil, 200)
	})
}

// FuzzImport mends the checksum, to reach the code behind it.
func FuzzImport(f *testing.F) {
	for _, size := range []int{200, 4096} {
		chunk, _ := sampleStore(f).Export(nil, make([]byte, 0, size))
		f.Add(chunk.Data[:len(chunk.Data)-crc32.Size])
		chunk, _ = sampleStore(f).Export(sampleStore(f).Rewind(), make([]byte, 0, size))
		f.Add(chunk.Data[:len(chunk.Data)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s := newStore(t)
		_, _ = s.Export(data, nil)
		_, final, err := s.Import(binary.LittleEndian.AppendUint32(slices.Clip(data), crc32.Checksum(data, castagnoli)))
		tidy(s)
		audit(t, s)
		if err == nil && final {
			for _, request := range sampleRequests() {
				run(t, s, request)
			}
			elapse(s, 7000)
			tidy(s)
			audit(t, s)
		}
	})
}

func TestImportRefusesDamage(t *testing.T) {
	from, s := sampleStore(t), newStore(t)
	first, _ := from.Export(nil, make([]byte, 0, 200))
	second, _ := from.Export(first.Next, nil)
	for i := range first.Data {
		damaged := slices.Clone(first.Data)
		damaged[i] ^= 4
		for _, data := range [][]byte{damaged, first.Data[:i], second.Data} {
			if _, _, err := s.Import(data); !errors.Is(err, ErrCorrupt) || !s.Whole() {
				t.Fatalf("byte %d: got %v", i, err)
			}
		}
	}
	if _, err := s.Export(second.Next, nil); !errors.Is(err, ErrCursorAhead) {
		t.Errorf("exporting from a later cursor gave %v", err)
	}

	fill(s, 2, 1) // another history
	if _, _, err := s.Import(first.Data); err != nil {
		t.Fatal(err)
	}
	if _, _, err := s.Import(second.Data); !errors.Is(err, ErrCorrupt) || s.Whole() {
		t.Errorf("a diverged store's import gave %v", err)
	}

	apply(from, nil)
	if _, _, err := from.Import(second.Data); !errors.Is(err, ErrCursorAhead) || !from.Whole() {
		t.Errorf("importing an older state gave %v", err)
	}
}

// The key comes back before the end, so the final hash would not reveal the lost deletion.
func TestImportNoticesADeletionForgottenMidway(t *testing.T) {
	from, s := newStore(t), newStore(t)
	for _, s := range []*Store{from, s} {
		setLimits(s, 400, 0)
		fill(s, 4, 1)
	}
	must[proto.Message](t, from, &pb.DeleteRangeRequest{Key: keyName(3)})
	for range 5 {
		must[proto.Message](t, from, putOf(keyName(2), 1))
	}
	first, _ := from.Export(nil, make([]byte, 0, 1))
	if _, _, err := s.Import(first.Data); err != nil {
		t.Fatal(err)
	}
	tidy(from)
	must[proto.Message](t, from, putOf(keyName(3), 1))
	rest, err := from.Export(first.Next, nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := s.Import(rest.Data); !errors.Is(err, ErrNotEmpty) {
		t.Errorf("got %v", err)
	}
}
