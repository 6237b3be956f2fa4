package encodings

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

func TestOnlyTheCanonicalFormIsDecoded(t *testing.T) {
	const header, succeeded = "\x0a\x02\x18\x05", "\x10\x01"
	err := Decode([]byte(header+succeeded+"\x1a\x06\x12\x04"+header), new(pb.TxnResponse))
	if err != nil {
		t.Error(err)
	}
	for name, data := range map[string]string{
		"two headers":        header + succeeded + "\x0a\x02\x08\x07",
		"two nested headers": header + "\x1a\x0a\x12\x08" + header + header,
		"a repeated number":  header + succeeded + succeeded,
		"the wrong order":    succeeded + header,
		"a default":          header + "\x10\x00",
		"a padded number":    header + "\x10\x81\x00",
		"a padded length":    "\x0a\x82\x00\x18\x05",
		"an unknown field":   header + "\x78\x01",
	} {
		err := proto.Unmarshal([]byte(data), new(pb.TxnResponse))
		if err != nil {
			t.Errorf("%s: even a lax decoder says %v", name, err)
		}
		if Decode([]byte(data), new(pb.TxnResponse)) == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestScramblingChangesTheFormButNotTheMeaning(t *testing.T) {
	for i := range int64(200) {
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("k"), Lease: -i}}}
		txn := &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte("k"), TargetUnion: &pb.Compare_Version{Version: i}}},
			Failure: []*pb.RequestOp{put, put},
		}
		data, err := Scramble(txn)
		if err != nil {
			t.Fatal(err)
		}
		got := new(pb.TxnRequest)
		err = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, got)
		if err != nil || !proto.Equal(got, txn) {
			t.Fatalf("%v became %v: %v", txn, got, err)
		}
		if Decode(data, got) == nil {
			t.Fatalf("%v stayed canonical", txn)
		}
	}
}
