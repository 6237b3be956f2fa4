package etcdimport

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func changeKey(rev uint64) []byte {
	return binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint64(nil, rev), '_'), 0)
}

// databaseOf makes a database that has these changes, by revision, and is compacted at one.
func databaseOf(t *testing.T, changes map[uint64]*mvccpb.KeyValue, compacted uint64) string {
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
	return path
}

func loadOf(t *testing.T, changes map[uint64]*mvccpb.KeyValue, compacted uint64) (*store.Store, error) {
	st := store.New()
	t.Cleanup(st.Close)
	return st, Load(t.Context(), databaseOf(t, changes, compacted), st, func(int, int) {})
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

func TestHistoryBeyondTheLimitIsTrimmedAsItIsLoaded(t *testing.T) {
	const last, keys, valueBytes, limit = 2001, 10, 1000, 100 << 10
	changes := map[uint64]*mvccpb.KeyValue{2: {Key: []byte("old"), CreateRevision: 2, Version: 1}}
	for rev := uint64(3); rev <= last; rev++ {
		changes[rev] = &mvccpb.KeyValue{Key: []byte{byte(rev % keys)}, Value: make([]byte, valueBytes), CreateRevision: 3, Version: int64(rev)}
	}
	for _, compacted := range []uint64{0, 5, last - 5} {
		st := store.New()
		t.Cleanup(st.Close)
		st.LimitHistory(limit)
		if err := Load(t.Context(), databaseOf(t, changes, compacted), st, func(int, int) {}); err != nil {
			t.Fatal(err)
		}
		if st.HistoryBytes() > limit+2*valueBytes || st.Revision() != last || st.Bytes() != 3+keys*(1+valueBytes) {
			t.Errorf("%d bytes of history, and %d of keys at revision %d", st.HistoryBytes(), st.Bytes(), st.Revision())
		}
		if at := st.Compacted(); at < int64(compacted) || at > max(int64(compacted), last-limit/valueBytes/2) {
			t.Errorf("etcd was compacted at %d, and the store is at %d", compacted, at)
		}
	}
}

// importRole imports the user u, whose role r has those permissions.
func importRole(t *testing.T, permissions ...*authpb.Permission) *store.Store {
	path := databaseOf(t, nil, 0)
	db, err := bbolt.Open(path, 0o600, nil)
	if err != nil {
		t.Fatal(err)
	}
	err = db.Update(func(tx *bbolt.Tx) error {
		users, _ := tx.CreateBucket([]byte("authUsers"))
		roles, _ := tx.CreateBucket([]byte("authRoles"))
		user, _ := proto.Marshal(&authpb.User{Name: []byte("u"), Roles: []string{"r"}})
		role, _ := proto.Marshal(&authpb.Role{Name: []byte("r"), KeyPermission: permissions})
		return errors.Join(users.Put([]byte("u"), user), roles.Put([]byte("r"), role))
	})
	st := store.New()
	t.Cleanup(st.Close)
	if err := errors.Join(err, db.Close(), Load(t.Context(), path, st, func(int, int) {})); err != nil {
		t.Fatal(err)
	}
	return st
}

func TestAPermissionWithAnEmptyKeyGrantsNothing(t *testing.T) {
	st := importRole(t,
		&authpb.Permission{PermType: authpb.Permission_READ, RangeEnd: []byte{0}},
		&authpb.Permission{PermType: authpb.Permission_WRITE, RangeEnd: []byte("m")},
		&authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte("own")})
	for key, want := range map[string]bool{"a": false, "own": true, "z": false} {
		s := st.Auth()
		if reads, writes := s.MayRead(s.User("u"), []byte(key), nil), s.MayWrite(s.User("u"), []byte(key), nil); reads != want || writes != want {
			t.Errorf("%q may be read: %t, and written: %t", key, reads, writes)
		}
	}
}

func TestARangeIsImportedWithOnePermission(t *testing.T) {
	st := importRole(t,
		&authpb.Permission{PermType: authpb.Permission_READ, Key: []byte("a")},
		&authpb.Permission{PermType: authpb.Permission_READ, Key: []byte("a"), RangeEnd: []byte("b")},
		&authpb.Permission{PermType: authpb.Permission_WRITE, Key: []byte("a"), RangeEnd: []byte("b")},
		&authpb.Permission{PermType: authpb.Permission_READ, Key: []byte("a")})
	request, _ := proto.Marshal(&pb.AuthRoleGetRequest{Role: "r"})
	response, err := st.Auth().Query(nil, api.Op_OP_AUTH_ROLE_GET, request)
	var role pb.AuthRoleGetResponse
	if err := errors.Join(err, proto.Unmarshal(response, &role)); err != nil {
		t.Fatal(err)
	}
	got := role.Perm
	if len(got) != 2 || got[0].PermType != authpb.Permission_READ || got[1].PermType != authpb.Permission_READWRITE {
		t.Errorf("the role has %v", got)
	}
}

func TestAPermissionOfAnUnknownTypeAddsNothing(t *testing.T) {
	s := importRole(t,
		&authpb.Permission{PermType: authpb.Permission_READ, Key: []byte("a")}, &authpb.Permission{PermType: 3, Key: []byte("a")},
		&authpb.Permission{PermType: 3, Key: []byte("b")}, &authpb.Permission{PermType: authpb.Permission_READ, Key: []byte("b")}).Auth()
	for _, key := range []string{"a", "b"} {
		if reads, writes := s.MayRead(s.User("u"), []byte(key), nil), s.MayWrite(s.User("u"), []byte(key), nil); !reads || writes {
			t.Errorf("%q may be read: %t, and written: %t", key, reads, writes)
		}
	}
}
