package lockqueue

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
)

// PrefixBytes is as much of a key as the set copies.
const PrefixBytes = 256

// A withdrawableSet holds the keys for which api.Withdrawable holds. It is replicated state, but
// changes with no revision or event, so that a client's mutex that finds its key still only reads.
//
// Every key in it exists and has a lease, which bounds the set. A key never returns to it.
type withdrawableSet struct {
	keys *btree.BTreeG[contender]
	hash uint64
}

// A contender names one life of one key, since a revision adds at most one to the set.
type contender struct {
	prefix []byte
	create int64
	// ticket is that of the write at the revision written, as keptTicket has it. Both are 0 before version.Third.
	ticket, written int64
	// server is the session of that write while the key is unclaimed, and otherwise 0. See turns.go.
	server uint64
}

func newContender(key []byte, create int64) contender {
	return contender{prefix: contenderPrefix(key), create: create}
}

func contenderPrefix[K string | []byte](key K) K { return key[:min(len(key), PrefixBytes)] }

func (c contender) less(other contender) bool {
	return cmp.Or(bytes.Compare(c.prefix, other.prefix), cmp.Compare(c.create, other.create)) < 0
}

func (c contender) hash() uint64 {
	return splitmix.Hash(xxhash.Sum64(c.prefix)+uint64(c.ticket), uint64(c.create+c.written)+c.server)
}

func newWithdrawableSet() withdrawableSet {
	return withdrawableSet{keys: btree.NewBTreeGOptions(contender.less, btree.Options{NoLocks: true})}
}

func (w *withdrawableSet) has(c contender) bool {
	_, found := w.keys.Get(c)
	return found
}

func (w *withdrawableSet) add(c contender) {
	c.prefix = bytes.Clone(c.prefix)
	if old, replaced := w.keys.Set(c); replaced {
		w.hash -= old.hash()
	}
	w.hash += c.hash()
}

func (w *withdrawableSet) remove(c contender) {
	if old, found := w.keys.Delete(c); found {
		w.hash -= old.hash()
	}
}

// removeRange may also remove keys that differ from a bound only beyond their prefix.
func (w *withdrawableSet) removeRange(key, end []byte) {
	var within []contender
	w.keys.Ascend(newContender(key, 0), func(c contender) bool {
		if !index.Unbounded(end) && bytes.Compare(c.prefix, end) >= 0 {
			return false
		}
		within = append(within, c)
		return true
	})
	for _, c := range within {
		w.remove(c)
	}
}

// stage is the set's part of a smallExport. It takes a copy of the tree, which shares its nodes until they change.
func (w *withdrawableSet) stage(withTickets bool) func([]byte, int) ([]byte, bool) {
	keys := w.keys.Copy()
	var next contender
	return func(b []byte, limit int) (_ []byte, done bool) {
		done = true
		keys.Ascend(next, func(c contender) bool {
			next = c
			done = len(b) < limit
			if done {
				b = codec.AppendBlob(codec.AppendNumbers(b, c.create), c.prefix)
			}
			if done && withTickets {
				b = codec.AppendNumbers(b, c.ticket, c.written, int64(c.server))
			}
			return done
		})
		if done {
			b = codec.AppendNumbers(b, 0)
		}
		return b, done
	}
}

func restoreWithdrawableSet(d *codec.Decoder, format uint8) withdrawableSet {
	w := newWithdrawableSet()
	if format < version.FirstState {
		return w
	}
	for create := d.Int(); create != 0 && !d.Short(); create = d.Int() {
		c := newContender(d.Blob(), create)
		if format >= version.ThirdState {
			c.ticket, c.written, c.server = d.Int(), d.Int(), d.Uint()
		}
		w.add(c)
	}
	return w
}

// keptTicket returns what the set keeps of a ticket. From version.Fourth that is a digest, since the set is in
// every backup, and a ticket deletes its key without a credential.
func (r Rules) keptTicket(ticket int64) int64 {
	if ticket == 0 || r.Cluster < version.Fourth {
		return ticket
	}
	var text [8]byte
	binary.BigEndian.PutUint64(text[:], uint64(ticket))
	sum := sha256.Sum256(text[:])
	return int64(binary.BigEndian.Uint64(sum[:]) | 1)
}

// BeginFourth is for the entry at which version.Fourth begins, when the store is at the given revision.
// It replaces the tickets by their digests, and notes that no withdrawal has been recorded so far.
func (q *Queues) BeginFourth(rules Rules, revision int64) {
	q.departures.unrecorded = revision
	for _, c := range q.withdrawable.keys.Items() {
		c.ticket = rules.keptTicket(c.ticket)
		q.withdrawable.add(c)
	}
}
