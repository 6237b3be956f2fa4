package quota

import (
	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

// A Reserve is the room beyond a full store's limit, which only leases and the small keys of leases may use. So whoever fills
// the store does not take everyone else's locks away. Each is charged to the user who made it, until it ends or the store has room again.
//
// A user may hold at most half of what the others leave, so nobody can exhaust the reserve. Without authentication,
// all clients are one user. The zero value is empty.
type Reserve struct {
	leases btree.Map[int64, uint32] // the user of each
	keys   btree.Map[string, charge]
	byUser map[uint32]int64 // has no zeros
	used   int64
	hash   uint64
}

// A charge is what one key has drawn. If several users have enlarged it, the last is charged for all.
type charge struct {
	user  uint32
	bytes int64
}

// ReserveBytes is the size of the reserve of a store that holds so much. Even the smallest store has room for some locks.
func ReserveBytes(store Usage) int64 {
	return min(max((store.Bytes+store.Keys*EntryBytes)/reservePart, maxReserveBytes/reservePart), maxReserveBytes)
}

// Used is what has been drawn.
func (r *Reserve) Used() int64 { return r.used }

// Hash summarises the reserve in constant time. It is 0 while nothing is drawn.
func (r *Reserve) Hash() uint64 { return r.hash }

// HasKeys reports whether ReturnKey could have anything to do.
func (r *Reserve) HasKeys() bool { return r.keys.Len() > 0 }

// ChargeOf is what a key has drawn, or 0.
func (r *Reserve) ChargeOf(key []byte) int64 {
	c, _ := r.keys.Get(string(key))
	return c.bytes
}

// Allows reports whether a user may draw so many bytes more, from a reserve of a size.
func (r *Reserve) Allows(user uint32, bytes, size int64) bool {
	own := r.byUser[user]
	return own+bytes <= (size-(r.used-own))/2
}

// TakeLease draws EntryBytes for a new lease.
func (r *Reserve) TakeLease(user uint32, id int64) {
	r.leases.Set(id, user)
	r.account(uint64(id), charge{user, EntryBytes}, 1)
}

// ReturnLease is told of every lease that ends.
func (r *Reserve) ReturnLease(id int64) {
	if user, found := r.leases.Delete(id); found {
		r.account(uint64(id), charge{user, EntryBytes}, -1)
	}
}

// TakeKey draws bytes for a key, beside any that it has.
func (r *Reserve) TakeKey(user uint32, key []byte, bytes int64) {
	old, _ := r.keys.Get(string(key))
	r.ReturnKey(key)
	c := charge{user, old.bytes + bytes}
	r.keys.Set(string(key), c)
	r.account(xxhash.Sum64(key), c, 1)
}

// ReturnKey is told of every key that is deleted. Overwriting a key returns nothing, or it could be used to draw without limit.
func (r *Reserve) ReturnKey(key []byte) {
	if c, found := r.keys.Delete(string(key)); found {
		r.account(xxhash.Sum64(key), c, -1)
	}
}

// ReturnRange is ReturnKey for all the keys of an etcd range.
func (r *Reserve) ReturnRange(key, end []byte) {
	EachInRange(&r.keys, key, end, func(name string) { r.ReturnKey([]byte(name)) })
}

// EachInRange visits a map's keys in an etcd range that has an end. Visit may change the map.
func EachInRange[V any](m *btree.Map[string, V], key, end []byte, visit func(string)) {
	var names []string
	m.Ascend(string(key), func(name string, _ V) bool {
		within := index.Unbounded(end) || name < string(end)
		if within {
			names = append(names, name)
		}
		return within
	})
	for _, name := range names {
		visit(name)
	}
}

func (r *Reserve) account(subject uint64, c charge, sign int64) {
	if r.byUser == nil {
		r.byUser = map[uint32]int64{}
	}
	if r.byUser[c.user] += sign * c.bytes; r.byUser[c.user] == 0 {
		delete(r.byUser, c.user)
	}
	r.used += sign * c.bytes
	r.hash += uint64(sign) * splitmix.Hash(subject, uint64(c.user), uint64(c.bytes))
}

// Append encodes the reserve for an export.
func (r *Reserve) Append(b []byte) []byte {
	b = codec.AppendNumbers(b, int64(r.leases.Len()))
	r.leases.Scan(func(id int64, user uint32) bool {
		b = codec.AppendNumbers(b, id, int64(user))
		return true
	})
	b = codec.AppendNumbers(b, int64(r.keys.Len()))
	r.keys.Scan(func(key string, c charge) bool {
		b = codec.AppendNumbers(codec.AppendBlob(b, []byte(key)), int64(c.user), c.bytes)
		return true
	})
	return b
}

// Import fills an empty reserve from what Append wrote.
func (r *Reserve) Import(d *codec.Decoder) {
	for range d.Count() {
		id := d.Int()
		r.TakeLease(uint32(d.Uint()), id)
	}
	for range d.Count() {
		key := d.OwnBlob()
		r.TakeKey(uint32(d.Uint()), key, d.Int())
	}
}
