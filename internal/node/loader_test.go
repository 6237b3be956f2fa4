package node

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// The loader learns late that a chunk does not fit. The blame must still fall on that chunk's
// file, and the files before it must be kept.
func TestTheLoaderKeepsTheFilesBeforeOneThatDoesNotFit(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	folder, err := vfs.OS(t.TempDir())
	check(err)
	defer folder.Close()
	source, loaded := store.New(), store.New()
	defer source.Close()
	defer loaded.Close()
	chain, _, err := checkpoint.Load(folder, replica.Machine(source))
	check(err)
	var cursor store.Cursor
	var hashes []uint64
	for file := range uint64(4) {
		for i := range uint64(3000) {
			body, err := proto.Marshal(&pb.PutRequest{Key: fmt.Append(nil, i*file), Value: make([]byte, 2000+i%9)})
			check(err)
			source.Apply(1+file*3000+i, 1, &wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{{Op: api.Op_OP_PUT, Body: body}}}}}, nil)
		}
		for n, final := 0, false; !final; n++ {
			chunk, err := source.Export(cursor, make([]byte, 0, 64<<10))
			check(err)
			if cursor, final = chunk.Next, chunk.Final; file == 2 && n == 5 {
				continue // the file's sums will be sound, but the store will find the gap
			}
			write := checkpointer.Chunk{Begin: n == 0, Base: file == 0, Data: chunk.Data}
			if final {
				write.Commit = &checkpoint.Meta{Index: (file + 1) * 3000, Term: 1, Cursor: cursor}
			}
			check(write.WriteTo(chain))
		}
		hashes = append(hashes, source.Hash())
	}

	l := newLoader(loaded, func(int) {})
	_, damage, err := checkpoint.Load(folder, l)
	l.close()
	check(err)
	if len(damage) != 1 || !strings.Contains(damage[0], "003 cannot be imported") {
		t.Errorf("the damage is %q, want the third file's", damage)
	}
	if !loaded.Whole() || loaded.Hash() != hashes[1] {
		t.Error("the store is not as the second file left it")
	}
}

// A new leader's entry is empty, and one that cannot be decoded is applied as if it were.
func TestTheLoaderReplaysEveryKindOfEntry(t *testing.T) {
	body, err := proto.Marshal(&pb.PutRequest{Key: []byte("key"), Value: []byte("value")})
	if err != nil {
		t.Fatal(err)
	}
	put, err := proto.Marshal(&wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{{Op: api.Op_OP_PUT, Body: body}}}}})
	if err != nil {
		t.Fatal(err)
	}
	loaded := store.New()
	defer loaded.Close()
	before := loaded.Revision()
	l := newLoader(loaded, func(int) {})
	for i, data := range [][]byte{nil, put, {0xff}, put, nil} {
		l.ApplyEntry(&raftpb.Entry{Index: new(uint64(i + 1)), Term: new(uint64(7)), Data: data})
	}
	l.close()
	if index, term := loaded.Applied(); index != 5 || term != 7 || loaded.Revision() != before+2 {
		t.Errorf("it ends at entry %d of term %d with %d puts, want 5, 7 and 2", index, term, loaded.Revision()-before)
	}
}
