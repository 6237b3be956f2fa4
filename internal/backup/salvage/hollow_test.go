package salvage

import (
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const (
	// leanAt is the entry after which leanFolder has its checkpoint, and compactionAt the one that makes up for it.
	leanAt       = 10
	compactionAt = 21
)

// leanFolder returns a folder with a lean checkpoint of one key, and the log up to an entry. Any further commands come just before the compaction.
func leanFolder(t *testing.T, lastEntry uint64, further ...*api.Command) string {
	path := t.TempDir()
	folder, err := vfs.OS(path)
	must(t, err)
	files, _, err := datadir.Open(folder, datadir.Identity{ClusterID: 1, MemberID: 1}, datadir.Options{SegmentBytes: 1 << 16}, machine{})
	must(t, err)
	first := newFirstRun()
	defer first.Close()
	var lean store.Chunk
	for index := 1; index < compactionAt; index++ {
		first.log(0, command(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k"), Value: []byte("v")}))
		if index == leanAt {
			lean, err = first.ExportLean(nil, nil)
			must(t, err)
		}
	}
	for _, c := range further {
		first.log(0, c)
	}
	first.log(0, command(api.Op_OP_COMPACT, &pb.CompactionRequest{Revision: lean.OmittedUntil + 1}))
	must(t, files.Log.Write([]wal.Record{{Entries: first.entries[:lastEntry], State: &wal.State{Term: 1, Commit: lastEntry, NoKnownLoss: true}}}))
	must(t, files.Log.Sync())
	must(t, files.Checkpoints.Begin(true))
	must(t, files.Checkpoints.Append(lean.Data))
	must(t, files.Checkpoints.Commit(checkpoint.Meta{Index: leanAt, Term: 1, Cursor: lean.Next}))
	must(t, files.Close())
	must(t, folder.Close())
	return path
}

func TestASalvageRefusesAWriteThatReadHollowHistory(t *testing.T) {
	txn := command(api.Op_OP_TXN, &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k"), Revision: 3}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("other")}}},
	}})
	st := store.New()
	defer st.Close()
	_, err := Run(t.Context(), Request{Folders: []string{leanFolder(t, compactionAt, txn)}, AllowStale: true}, st)
	if !errors.Is(err, errMisread) {
		t.Errorf("the salvage ended with %v", err)
	}
}

func TestASalvageKeepsNoHollowHistory(t *testing.T) {
	for name, request := range map[string]Request{
		"the log ends early":               {Folders: []string{leanFolder(t, leanAt+5)}},
		"the log ends with the checkpoint": {Folders: []string{leanFolder(t, leanAt)}},
		"the compaction is left out": {
			Folders: []string{leanFolder(t, compactionAt)}, Without: []store.Place{{Index: compactionAt, Term: 1, Position: 1}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			st := store.New()
			defer st.Close()
			request.AllowStale = true
			_, err := Run(t.Context(), request, st)
			must(t, err)
			const oldestWhole = leanAt + 2 // the first put took revision 2
			if st.LacksHistory() || st.Compacted() != oldestWhole {
				t.Errorf("the history begins at revision %d, want %d; it is hollow: %v", st.Compacted(), oldestWhole, st.LacksHistory())
			}
			if kv := get(t, st, "k"); string(kv.GetValue()) != "v" {
				t.Errorf("the key is %v", kv)
			}
		})
	}
}
