package store

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/intact/intacttest"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

// storeWithVictim returns a store, and the present record of its key 5, which has had an earlier value.
func storeWithVictim(t *testing.T) (*Store, *record) {
	s := newStore(t)
	for i := range 20 {
		must[*pb.PutResponse](t, s, putOf(keyName(i%10), 24))
	}
	return s, s.table.live(s.table.find(keyName(5)))
}

// B1503.
func TestNoFlippedBitOfARecordIsServedOrExported(t *testing.T) {
	s, r := storeWithVictim(t)
	read := func(request proto.Message) func() {
		return func() {
			c := command(request)
			finish(s.Read(c.Op, c.Body), 3)
		}
	}
	uses := map[string]func(){
		"a get":         read(&pb.RangeRequest{Key: keyName(5)}),
		"a list":        read(everything()),
		"HashKV":        read(&pb.HashKVRequest{}),
		"an event":      func() { Change{&s.table, r}.AppendEvent(nil, false) },
		"an export":     func() { _, _ = s.Export(nil, make([]byte, 0, 4096)) },
		"a lean export": func() { _, _ = s.ExportLean(nil, make([]byte, 0, 4096)) },
	}
	parts := map[string][]byte{
		"value": r.Value(), "key": s.table.keyOf(r), "hash": intacttest.BytesOf(&r.Hash), "lease": intacttest.BytesOf(&r.Lease),
		"version": intacttest.BytesOf(&r.Version), "creation": intacttest.BytesOf(&r.Create),
	}
	for name, use := range uses {
		if intacttest.Notices(use) {
			t.Fatalf("%s finds damage in a sound store", name)
		}
		for part, memory := range parts {
			intacttest.EachFlip(memory, func(bit int) {
				if !intacttest.Notices(use) {
					t.Fatalf("%s does not notice bit %d of the %s", name, bit, part)
				}
			})
		}
	}
	for part, memory := range map[string][]byte{"revision": intacttest.BytesOf(&r.Rev), "position": intacttest.BytesOf(&r.Seq), "end": intacttest.BytesOf(&r.Until)} {
		intacttest.EachFlip(memory, func(bit int) {
			if !intacttest.Notices(uses["an export"]) {
				t.Fatalf("an export does not notice bit %d of the %s", bit, part)
			}
		})
	}
}

// B1741. A watcher is matched by the key alone, so it would miss the event, and be told of later progress.
func TestNoEventIsPassedOverForItsDamagedKey(t *testing.T) {
	s, r := storeWithVictim(t)
	intacttest.EachFlip(s.table.keyOf(r), func(bit int) {
		if !intacttest.Notices(func() { s.ChangeAt(r.Seq).Key() }) {
			t.Fatalf("bit %d of the key is not noticed", bit)
		}
	})
}

// Either would write a result that depends on the damage, and give it a sound hash.
func TestAWriteDoesNotActOnADamagedValue(t *testing.T) {
	for name, request := range map[string]proto.Message{
		"a put that keeps the value": &pb.PutRequest{Key: keyName(5), IgnoreValue: true},
		"a comparison": &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: keyName(5), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: bytes.Repeat([]byte("x"), 24)}}},
			Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(keyName(1), 1)}}},
		},
	} {
		s, r := storeWithVictim(t)
		r.Value()[7] ^= 2
		if !intacttest.Notices(func() { apply(s, entryOf(command(request))) }) {
			t.Errorf("%s does not notice", name)
		}
	}
}

// The only checksum that has the version has the value too, and a comparison is not charged for reading that.
func TestAComparisonDoesNotActOnADamagedVersion(t *testing.T) {
	s, r := storeWithVictim(t)
	request := &pb.TxnRequest{Compare: []*pb.Compare{{Key: keyName(5), Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: 3}}}}
	r.Version ^= 1
	var outcome error
	intacttest.Notices(func() {
		if must[*pb.TxnResponse](t, s, request).Succeeded {
			outcome = errors.New("a key at version 2 passed for one at version 3")
		}
	})
	r.Version ^= 1
	knownbug.Expect(t, "B2562", "passed for one", outcome)
}

func TestHashKVGoesOnWhereTheLastLeftOffInALargeStore(t *testing.T) {
	s := newStore(t)
	setLimits(s, 1<<30, 1<<30)
	const keys = checksAHash + 1000
	for first := 0; first < keys; first += 100 {
		txn := new(pb.TxnRequest)
		for i := range 100 {
			txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(fmt.Append(nil, first+i), 1)}})
		}
		must[*pb.TxnResponse](t, s, txn)
	}
	hashKV := func() { must[*pb.HashKVResponse](t, s, &pb.HashKVRequest{}) }
	last := s.table.live(s.table.find(fmt.Append(nil, keys-1))).Value()
	last[0] ^= 1
	if intacttest.Notices(hashKV) {
		t.Error("one HashKV read the whole store")
	}
	if !intacttest.Notices(hashKV) {
		t.Error("two did not")
	}
	last[0] ^= 1
}
