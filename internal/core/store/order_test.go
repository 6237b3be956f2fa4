package store

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/pipeline"
)

func TestKeysThatAreOrderedAtTheEndOfAnImportAreFoundAndChanged(t *testing.T) {
	const keys = 40_000 // several partitions
	key := func(i int) []byte {
		hash := mix(uint64(i))
		return fmt.Appendf(nil, "/%s/%x", strings.Repeat("long", int(hash%3)*50), hash>>(hash%48))
	}
	from, to := newStore(t), newStore(t)
	change := func(s *Store, first, end int) {
		for i := first; i < end; i++ {
			must[proto.Message](t, s, putOf(key(i), 8))
			if i%3 == 0 {
				must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: key(i / 2)})
			}
		}
	}
	compare := func() {
		audit(t, to)
		for i := range 2000 {
			request := &pb.RangeRequest{Key: key(i * 31), RangeEnd: []byte{0}, Limit: 5}
			if got, want := must[proto.Message](t, to, request), must[proto.Message](t, from, request); !proto.Equal(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	}
	change(from, 0, keys)
	to.Importer().PostponeOrder()
	transfer(t, from, to, nil, 64<<10)
	to.Importer().Order(pipeline.Each)
	compare()
	change(from, keys, 2*keys)
	change(to, keys, 2*keys)
	compare()
}
