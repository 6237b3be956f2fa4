// Package etcdexport writes a store as a snapshot of etcd, for `etcdutl snapshot restore`.
package etcdexport

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// transactionBytes bounds what the database holds in memory.
const transactionBytes = 32 << 20

var buckets = []string{"key", "meta", "lease", "alarm", "cluster", "members", "members_removed", "auth", "authUsers", "authRoles"}

// Save writes the keys and their history, the leases, and the users and roles of a store that nothing else is using.
// The file appears only once it is whole, and until then needs twice its size. Progress is told the bytes of keys and values done.
func Save(ctx context.Context, path string, st *store.Store, progress func(bytes int64)) (size int64, err error) {
	scratch, err := os.MkdirTemp(filepath.Dir(path), filepath.Base(path)+".*.part")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(scratch)
	db, err := bbolt.Open(filepath.Join(scratch, "db"), 0o600, &bbolt.Options{NoSync: true, NoGrowSync: true})
	if err != nil {
		return 0, err
	}
	defer db.Close()
	if err := fill(ctx, db, st, progress); err != nil {
		return 0, err
	}
	err = snapshot.WriteFile(path, func(file io.Writer) error {
		return db.View(func(tx *bbolt.Tx) error {
			size = tx.Size()
			sum := sha256.New()
			if _, err := tx.WriteTo(io.MultiWriter(file, sum)); err != nil {
				return err
			}
			_, err := file.Write(sum.Sum(nil))
			return cmp.Or(err, ctx.Err())
		})
	})
	return size, err
}

func fill(ctx context.Context, db *bbolt.DB, st *store.Store, progress func(bytes int64)) error {
	w := &writer{ctx: ctx, db: db, progress: progress}
	w.err = db.Update(func(tx *bbolt.Tx) (err error) {
		for _, name := range buckets {
			_, failure := tx.CreateBucket([]byte(name))
			err = errors.Join(err, failure)
		}
		return err
	})
	st.TidyAll()
	writeChanges(w, st)
	writeLeases(w, maps.Collect(st.LeaseView().TTLs()))
	writeAuth(w, st.Auth())
	w.commit()
	return w.err
}

// revisionKey is how etcd names a change: by its revision, and its place in that revision.
func revisionKey(revision int64, place uint64) []byte {
	key := binary.BigEndian.AppendUint64(make([]byte, 0, 18), uint64(revision))
	return binary.BigEndian.AppendUint64(append(key, '_'), place)
}

func writeChanges(w *writer, st *store.Store) {
	var (
		encoded  []byte
		watched  pb.WatchResponse
		revision int64 = 1 // that of an empty store
		place    uint64
	)
	for change := range st.Changes(0) {
		if change.Deleted() && change.Revision() < st.Compacted() {
			continue // etcd would take the key's next surviving change for its creation
		}
		place++
		if change.Revision() != revision {
			revision = change.Revision()
			place = 0
		}
		key := revisionKey(revision, place)
		if change.Deleted() {
			w.putMessage("key", append(key, 't'), &mvccpb.KeyValue{Key: change.Key()})
		} else {
			encoded = change.AppendEvent(encoded[:0], false)
			if err := proto.Unmarshal(encoded, &watched); err != nil {
				w.err = err
				return
			}
			w.putMessage("key", key, watched.Events[0].Kv)
		}
		if w.err != nil {
			return
		}
	}
	if st.Compacted() > 0 {
		w.put("meta", []byte("scheduledCompactRev"), revisionKey(st.Compacted(), 0))
		w.put("meta", []byte("finishedCompactRev"), revisionKey(st.Compacted(), 0))
	}
	// An empty change tells etcd of revisions that were used up since the last. A compaction would too,
	// but `etcdutl snapshot restore --bump-revision` counts from the last change alone.
	if st.Revision() > revision {
		w.put("key", revisionKey(st.Revision(), 0), nil)
	}
}

// writeLeases goes in the database's order, where negative IDs come last. In any other, each insertion moves all that follow it.
func writeLeases(w *writer, ttls map[int64]int64) {
	unsigned := func(a, b int64) int { return cmp.Compare(uint64(a), uint64(b)) }
	for _, id := range slices.SortedFunc(maps.Keys(ttls), unsigned) {
		w.putMessage("lease", binary.BigEndian.AppendUint64(nil, uint64(id)), &leasepb.Lease{ID: id, TTL: ttls[id]})
	}
}

func writeAuth(w *writer, state *auth.State) {
	if state == nil {
		return
	}
	users, roles := state.Export()
	for _, user := range users {
		w.putMessage("authUsers", user.Name, user)
	}
	for _, role := range roles {
		w.putMessage("authRoles", role.Name, role)
	}
	if state.Enabled() {
		w.put("auth", []byte("authEnabled"), []byte{1})
	}
	w.put("auth", []byte("authRevision"), binary.BigEndian.AppendUint64(nil, state.Revision()))
}

// A writer gathers records into transactions. After an error it does nothing.
type writer struct {
	ctx      context.Context
	db       *bbolt.DB
	progress func(bytes int64)
	err      error

	pending               []record
	bytes, committedBytes int64
}

type record struct {
	bucket     string
	key, value []byte
}

func (w *writer) putMessage(bucket string, key []byte, m proto.Message) {
	value, err := proto.Marshal(m)
	w.err = cmp.Or(w.err, err)
	w.put(bucket, key, value)
}

func (w *writer) put(bucket string, key, value []byte) {
	w.pending = append(w.pending, record{bucket, key, value})
	w.bytes += int64(len(key) + len(value))
	if w.bytes-w.committedBytes >= transactionBytes {
		w.commit()
	}
}

func (w *writer) commit() {
	w.err = cmp.Or(w.err, w.ctx.Err())
	if w.err == nil {
		w.err = w.db.Update(w.storePending)
	}
	w.pending = w.pending[:0]
	w.committedBytes = w.bytes
	w.progress(w.bytes)
}

func (w *writer) storePending(tx *bbolt.Tx) error {
	for _, r := range w.pending {
		bucket := tx.Bucket([]byte(r.bucket))
		bucket.FillPercent = 1 // The records come in order.
		if err := bucket.Put(r.key, r.value); err != nil {
			return err
		}
	}
	return nil
}
