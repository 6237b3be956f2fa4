package store

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// One donor has forgotten the markers of a large deletion, while the other has yet to write them, and so still sends its keys.
func TestACopyThatChangesDonorsKeepsNoDeletedKey(t *testing.T) {
	const keys = 100
	prompt, late, importer := newStore(t), newStore(t), newStore(t)
	for _, s := range []*Store{prompt, late} {
		setLimits(s, 1000, 0)
		for i := keys + 1; i >= 0; i-- {
			must[*pb.PutResponse](t, s, putOf(keyName(i), 1))
		}
		deletion := entryOf(command(&pb.DeleteRangeRequest{Key: keyName(0), RangeEnd: keyName(keys)}))
		deletion.DeleteSliceKeys = 1
		apply(s, deletion)
		for i := range 10 { // These markers push out the earlier ones.
			must[*pb.PutResponse](t, s, putOf(keyName(2*keys+i), 1))
			must[*pb.DeleteRangeResponse](t, s, &pb.DeleteRangeRequest{Key: keyName(2*keys + i)})
		}
		must[*pb.CompactionResponse](t, s, &pb.CompactionRequest{Revision: s.Revision()})
		if s == prompt {
			tidy(s)
		}
		must[*pb.PutResponse](t, s, putOf(keyName(keys-1), 1))
	}
	var at Cursor
	for _, donor := range []*Store{prompt, late, late} { // a record each, of which the third is deleted
		chunk, err := donor.Export(at, make([]byte, 0, 100))
		if err == nil {
			at, _, err = importer.Import(chunk.Data)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	transfer(t, prompt, importer, at, 0)
	sameHistory(t, importer, prompt)
}
