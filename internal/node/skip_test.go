package node

import (
	"errors"
	"log/slog"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// Three puts were acknowledged, but the disk knows only that the first is committed.
func TestASkipBeyondTheCommitIndexIsChecked(t *testing.T) {
	folder := vfs.NewMem()
	n := &node{cluster: &cluster{id: 1, self: 1}, log: slog.New(slog.DiscardHandler)}
	st := store.New()
	defer st.Close()
	files, _, err := n.recoverChecked(t.Context(), folder, st)
	if err != nil {
		t.Fatal(err)
	}
	body, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k")})
	log := wal.Record{State: &wal.State{Term: 1, Commit: 1, Whole: true}}
	for i := range uint64(3) {
		data, _ := proto.Marshal(&wire.Entry{LeaderApplied: i, LeaderRevision: int64(1 + i),
			Batches: []*wire.Batch{{Commands: []*api.Command{{Op: api.Op_OP_PUT, Body: body}}}}})
		log.Entries = append(log.Entries, &raftpb.Entry{Index: new(1 + i), Term: new(uint64(1)), Data: data})
	}
	if err := errors.Join(files.Log.Write([]wal.Record{log}), files.Log.Sync(), files.Close()); err != nil {
		t.Fatal(err)
	}

	for skip, refused := range map[string]bool{"2:1:1": true, "2:1:1:revision": false} {
		var told store.Supervision
		_ = told.AddSkip(skip)
		st.Reset()
		st.Supervise(told)
		files, _, err := n.recoverChecked(t.Context(), folder, st)
		if (err != nil) != refused {
			t.Errorf("%s gave %v", skip, err)
		}
		if err != nil {
			continue
		}
		if index, _ := st.Applied(); files.Close() != nil || index != 1 || st.Revision() != 2 {
			t.Errorf("the replica starts from entry %d and revision %d, which may not be committed", index, st.Revision())
		}
	}
}
