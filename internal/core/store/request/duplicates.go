package request

import (
	"bytes"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// CheckDuplicates refuses a list that puts a key twice, or both puts and deletes it. It sorts the
// keys that are put, after which each put is one bit of a set and each deletion is a run of bits.
func CheckDuplicates(ops []Operation) error {
	if len(ops) == 0 || len(ops) == 1 && ops[0].Kind != OpTxn {
		return nil
	}
	var few [8][]byte
	keys := appendPutKeys(few[:0], ops)
	if len(keys) == 0 {
		return nil
	}
	slices.SortFunc(keys, bytes.Compare)
	writes := newWriteSet(len(keys))
	if !writes.collect(ops, keys) {
		return rpctypes.ErrGRPCDuplicateKey
	}
	return nil
}

func appendPutKeys(keys [][]byte, ops []Operation) [][]byte {
	for i := range ops {
		switch o := &ops[i]; o.Kind {
		case OpPut:
			keys = append(keys, o.Key)
		case OpTxn:
			keys = appendPutKeys(appendPutKeys(keys, o.Txn.Success), o.Txn.Failure)
		}
	}
	return keys
}

// A keySet has a bit for each place in the sorted list of keys that a transaction puts.
type keySet []uint64

func (s keySet) has(i int) bool { return s[i/64]>>(i%64)&1 != 0 }

// addRun adds the places from one up to another.
func (s keySet) addRun(from, to int) {
	for from < to {
		n := min(to-from, 64-from%64)
		s[from/64] |= ^uint64(0) >> (64 - n) << (from % 64)
		from += n
	}
}

// A writeSet is the keys that a list of operations may write, in any of its branches.
type writeSet struct{ put, deleted keySet }

func newWriteSet(keys int) writeSet {
	words := (keys + 63) / 64
	both := make(keySet, 2*words)
	return writeSet{put: both[:words], deleted: both[words:]}
}

// collect fills an empty set, and reports whether the list is free of duplicates. It has the same
// blind spots as etcd: it overlooks a deletion that runs to the end of the keys, and one in a nested
// transaction after the one with the put. So a key can change twice in one revision, and the rest of
// the store allows for that.
func (w *writeSet) collect(ops []Operation, keys [][]byte) bool {
	for i := range ops {
		if o := &ops[i]; o.Kind == OpDelete {
			w.addDeletion(o, keys)
		}
	}
	for i := range ops {
		if o := &ops[i]; o.Kind == OpTxn && !w.addTxn(o.Txn, keys) {
			return false
		}
	}
	for i := range ops {
		if ops[i].Kind != OpPut {
			continue
		}
		place, _ := slices.BinarySearchFunc(keys, ops[i].Key, bytes.Compare)
		if w.put.has(place) || w.deleted.has(place) {
			return false
		}
		w.put.addRun(place, place+1)
	}
	return true
}

func (w *writeSet) addDeletion(o *Operation, keys [][]byte) {
	from, found := slices.BinarySearchFunc(keys, o.Key, bytes.Compare)
	if len(o.End) > 0 {
		to, _ := slices.BinarySearchFunc(keys, o.End, bytes.Compare)
		w.deleted.addRun(from, to)
	} else if found {
		w.deleted.addRun(from, from+1)
	}
}

// addTxn adds both branches. Only one of them runs, so they may write the same keys.
func (w *writeSet) addTxn(t *Txn, keys [][]byte) bool {
	success, failure := newWriteSet(len(keys)), newWriteSet(len(keys))
	if !success.collect(t.Success, keys) || !failure.collect(t.Failure, keys) {
		return false
	}
	for i := range w.put {
		put := success.put[i] | failure.put[i]
		if put&(w.put[i]|w.deleted[i]) != 0 {
			return false
		}
		w.put[i] |= put
		w.deleted[i] |= success.deleted[i] | failure.deleted[i]
	}
	return true
}
