package node

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func TestALongStartShowsItsProgress(t *testing.T) {
	st := store.New()
	defer st.Close()
	synctest.Test(t, func(t *testing.T) {
		var reports []string
		progress := &loadProgress{total: 5000, reportedAt: time.Now(), report: func(s string) { reports = append(reports, s) }}
		l := newLoader(st, progress.add)
		for index := range uint64(5) {
			time.Sleep(time.Second)
			l.ApplyEntry(&raftpb.Entry{Index: new(index + 1), Term: new(uint64(1)), Data: make([]byte, 1000)})
		}
		l.close()
		if want := []string{"40% of 5.0 kB", "80% of 5.0 kB"}; !slices.Equal(reports, want) {
			t.Errorf("it reported %q, want %q", reports, want)
		}
	})
}

// BenchmarkLoad starts from a base of 1.5 GB in 1.2 million keys, which were written in random order.
func BenchmarkLoad(b *testing.B) {
	const keys, valueBytes = 1_200_000, 1220
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	folder, err := vfs.OS(b.TempDir())
	check(err)
	defer folder.Close()
	source, value := store.New(), make([]byte, valueBytes)
	for i := range uint64(keys) {
		body, err := proto.Marshal(&pb.PutRequest{Key: fmt.Appendf(nil, "/registry/pods/%016x", splitmix.Hash(i)), Value: value})
		check(err)
		source.Apply(i+1, 1, &wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{{Op: api.Op_OP_PUT, Body: body}}}}}, nil)
	}
	chain, _, err := checkpoint.Load(folder, nil)
	check(err)
	for chunk := (store.Chunk{}); !chunk.Final; {
		write := checkpointer.Chunk{Begin: chunk.Next == nil, Base: true}
		chunk, err = source.Export(chunk.Next, make([]byte, 0, 256<<10))
		check(err)
		if write.Data = chunk.Data; chunk.Final {
			write.Commit = &checkpoint.Meta{Index: keys, Term: 1, Cursor: chunk.Next}
		}
		check(write.WriteTo(chain))
	}
	hash := source.Hash()
	b.SetBytes(source.Bytes())
	source.Close()
	var loading atomic.Bool
	loading.Store(true)
	for b.Loop() {
		loaded := store.New()
		stop := populateAhead(loaded, &loading)
		l := newLoader(loaded, func(int) {})
		_, _, err := checkpoint.Load(folder, l)
		l.close()
		b.StopTimer()
		if check(err); loaded.Hash() != hash {
			b.Fatal("the states differ")
		}
		stop()
		loaded.Close()
		b.StartTimer()
	}
}
