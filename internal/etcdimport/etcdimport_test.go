package etcdimport

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/store"
)

func changeKey(rev uint64) []byte {
	return binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint64(nil, rev), '_'), 0)
}

// loadOf imports a database that has these changes, by revision, and is compacted at one.
func loadOf(t *testing.T, changes map[uint64]*mvccpb.KeyValue, compacted uint64) (*store.Store, error) {
	path := filepath.Join(t.TempDir(), "db")
	db, err := bbolt.Open(path, 0o600, nil)
	if err != nil {
		t.Fatal(err)
	}
	err = db.Update(func(tx *bbolt.Tx) error {
		keys, _ := tx.CreateBucket([]byte("key"))
		meta, _ := tx.CreateBucket([]byte("meta"))
		err := meta.Put([]byte("scheduledCompactRev"), changeKey(compacted))
		for rev, kv := range changes {
			value, _ := proto.Marshal(kv)
			err = errors.Join(err, keys.Put(changeKey(rev), value))
		}
		return err
	})
	if err := errors.Join(err, db.Close()); err != nil {
		t.Fatal(err)
	}
	st := store.New()
	t.Cleanup(st.Close)
	return st, Load(t.Context(), path, st, func(int, int) {})
}

// `etcdutl snapshot restore --bump-revision` leaves an empty record at the new revision.
func TestASnapshotOfAnEtcdThatWasBumped(t *testing.T) {
	changes := map[uint64]*mvccpb.KeyValue{2: {Key: []byte("a"), CreateRevision: 2, Version: 1}, 1002: {}}
	for _, compacted := range []uint64{1002, 2} {
		if st, err := loadOf(t, changes, compacted); err != nil || st.Revision() != 1002 || st.Compacted() != 1002 || st.Bytes() != 1 {
			t.Errorf("revision %d, compacted at %d, %d bytes: %v", st.Revision(), st.Compacted(), st.Bytes(), err)
		}
	}
	changes[1003] = &mvccpb.KeyValue{Key: []byte("b"), CreateRevision: 1003, Version: 1}
	if st, err := loadOf(t, changes, 1002); err != nil || st.Revision() != 1003 || st.Compacted() != 1002 || st.Bytes() != 2 {
		t.Errorf("with a later write, revision %d, compacted at %d, %d bytes: %v", st.Revision(), st.Compacted(), st.Bytes(), err)
	}
	changes[1004] = &mvccpb.KeyValue{Key: []byte("c")}
	if _, err := loadOf(t, changes, 1002); err == nil {
		t.Error("a put without a version was taken")
	}
}
