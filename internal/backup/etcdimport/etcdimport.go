// Package etcdimport reads a snapshot of an etcd cluster, version 3.4 or later, into a store.
package etcdimport

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// A snapshot is a database of whole blocks, and then its SHA-256 sum.
	blockBytes = 512
	// A change's key is its revision, a separator and its place in that revision, and then
	// deletionMark if it is one.
	changeKeyBytes = 17
	deletionMark   = 't'
	// newestStorage is the latest version of etcd 3 whose database is known to be laid out so.
	newestStorage = 7
)

// ErrNoSum means that a file does not end in a sum, as one copied from etcd's data folder does not.
var ErrNoSum = errors.New("the file has no checksum, so it is not a whole snapshot from `etcdctl snapshot save`")

// CheckSum checks the sum that ends a snapshot of the given size.
func CheckSum(in io.Reader, size int64) error {
	if size%blockBytes != sha256.Size {
		return ErrNoSum
	}
	sum, want := sha256.New(), make([]byte, sha256.Size)
	if _, err := io.CopyN(sum, in, size-sha256.Size); err != nil {
		return err
	}
	if _, err := io.ReadFull(in, want); err != nil {
		return err
	}
	if !bytes.Equal(sum.Sum(nil), want) {
		return errors.New("the snapshot is damaged: its SHA-256 sum is wrong")
	}
	return nil
}

// Load fills an empty store with the keys and their history, the leases, and the users and roles.
// The same file always gives the same state. Progress is told how many changes are done, and of how many.
func Load(ctx context.Context, path string, st *store.Store, progress func(done, all int)) (err error) {
	// The library trusts the file, which is mapped into memory.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the snapshot is damaged: %v", cause)
		}
	}()
	if info, err := os.Stat(path); err != nil {
		return err
	} else if info.Size() == 0 {
		return errors.New("the file is empty")
	}
	db, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("this is not a snapshot of etcd, or etcd has it open: %w", err)
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error {
		keys, meta := tx.Bucket([]byte("key")), tx.Bucket([]byte("meta"))
		if keys == nil || meta == nil {
			return errors.New("this database is not etcd's")
		}
		if err := checkVersion(meta.Get([]byte("storageVersion"))); err != nil {
			return err
		}
		if err := loadChanges(ctx, keys, st, progress); err != nil {
			return err
		}
		return errors.Join(loadCompaction(meta, st), loadLeases(tx, st), loadAuth(tx, st))
	})
}

// checkVersion accepts none, as before etcd 3.6.
func checkVersion(text []byte) error {
	var minor int
	if _, err := fmt.Sscanf(string(text), "3.%d", &minor); text != nil && (err != nil || minor > newestStorage) {
		return fmt.Errorf("the snapshot is from etcd %s, and this version of Steadyhand reads those up to 3.%d", text, newestStorage)
	}
	return nil
}

func loadChanges(ctx context.Context, keys *bbolt.Bucket, st *store.Store, progress func(done, all int)) error {
	done, all := 0, keys.Stats().KeyN
	var kv mvccpb.KeyValue
	return keys.ForEach(func(key, value []byte) error {
		if done++; done%1024 == 0 || done == all {
			progress(done, all)
		}
		if len(key) == changeKeyBytes && len(value) == 0 {
			// A restore with --bump-revision leaves this at the new revision. No history leads up to it.
			return st.CompactAt(int64(binary.BigEndian.Uint64(key)))
		}
		deletion := len(key) == changeKeyBytes+1 && key[changeKeyBytes] == deletionMark
		if len(key) != changeKeyBytes && !deletion || proto.Unmarshal(value, &kv) != nil || deletion != (kv.Version == 0) {
			return fmt.Errorf("the snapshot is damaged: the change %x is malformed", key)
		}
		kv.ModRevision = int64(binary.BigEndian.Uint64(key)) // a deletion has it nowhere else
		return errors.Join(st.LoadChange(&kv), ctx.Err())
	})
}

// loadCompaction takes a compaction that has only begun as done, since it has already left holes.
func loadCompaction(meta *bbolt.Bucket, st *store.Store) (err error) {
	for _, name := range []string{"finishedCompactRev", "scheduledCompactRev"} {
		if value := meta.Get([]byte(name)); len(value) >= 8 && err == nil {
			err = st.CompactAt(int64(binary.BigEndian.Uint64(value)))
		}
	}
	return err
}

func loadLeases(tx *bbolt.Tx, st *store.Store) error {
	return each(tx, "lease", func(value []byte) error {
		const idField, ttlField = 1, 2
		fields := map[protowire.Number]int64{}
		for len(value) > 0 {
			number, kind, size := protowire.ConsumeField(value)
			if size < 0 {
				return errors.New("the snapshot is damaged: a lease is malformed")
			}
			if kind == protowire.VarintType {
				v, _ := protowire.ConsumeVarint(value[protowire.SizeTag(number):])
				fields[number] = int64(v)
			}
			value = value[size:]
		}
		return st.LoadLease(fields[idField], fields[ttlField])
	})
}

// each visits the values in a bucket, which need not exist.
func each(tx *bbolt.Tx, bucket string, visit func(value []byte) error) error {
	if b := tx.Bucket([]byte(bucket)); b != nil {
		return b.ForEach(func(_, value []byte) error { return visit(value) })
	}
	return nil
}

func loadAuth(tx *bbolt.Tx, st *store.Store) error {
	var users []*authpb.User
	var roles []*authpb.Role
	err := errors.Join(
		each(tx, "authUsers", func(value []byte) error {
			users = append(users, new(authpb.User))
			return proto.Unmarshal(value, users[len(users)-1])
		}),
		each(tx, "authRoles", func(value []byte) error {
			roles = append(roles, new(authpb.Role))
			return proto.Unmarshal(value, roles[len(roles)-1])
		}))
	if err != nil {
		return fmt.Errorf("the snapshot is damaged: a user or role is malformed: %w", err)
	}
	for _, role := range roles {
		role.KeyPermission = mergeDuplicates(role.KeyPermission)
	}
	var enabled bool
	var revision uint64
	if settings := tx.Bucket([]byte("auth")); settings != nil {
		enabled = bytes.Equal(settings.Get([]byte("authEnabled")), []byte{1})
		if value := settings.Get([]byte("authRevision")); len(value) == 8 {
			revision = binary.BigEndian.Uint64(value)
		}
	}
	if enabled || len(users)+len(roles) > 0 {
		st.SetAuth(auth.Import(enabled, revision, users, roles).WithoutEmptyKeys())
	}
	return nil
}

// mergeDuplicates leaves one permission for each range. etcd can store several, of which a later grant would replace only the first.
func mergeDuplicates(permissions []*authpb.Permission) (merged []*authpb.Permission) {
	seen := map[[2]string]*authpb.Permission{}
	for _, p := range permissions {
		keys := [2]string{string(p.Key), string(p.RangeEnd)}
		if first := seen[keys]; first == nil {
			seen[keys], merged = p, append(merged, p)
		} else if !grants(first) {
			first.PermType = p.PermType
		} else if grants(p) && first.PermType != p.PermType {
			first.PermType = authpb.Permission_READWRITE
		}
	}
	return merged
}

// grants is false for a type that etcd stores, but does not know.
func grants(p *authpb.Permission) bool { return authpb.Permission_Type_name[int32(p.PermType)] != "" }
