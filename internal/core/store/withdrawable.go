package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

const (
	// withdrawableRules and withdrawableFormat are the first rules, and the first format of the state, that have the set.
	withdrawableRules  = 3
	withdrawableFormat = 10
	// contenderPrefixBytes is as much of a key as the set copies.
	contenderPrefixBytes = 256
)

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

func contenderPrefix[K string | []byte](key K) K { return key[:min(len(key), contenderPrefixBytes)] }

func (c contender) less(other contender) bool {
	return cmp.Or(bytes.Compare(c.prefix, other.prefix), cmp.Compare(c.create, other.create)) < 0
}

func (c contender) hash() uint64 {
	return mix(xxhash.Sum64(c.prefix)+uint64(c.ticket), uint64(c.create+c.written)+c.server)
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
	if format < withdrawableFormat {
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

func (s *Store) isWithdrawable(key []byte) bool {
	r := s.live(s.find(key))
	return r != nil && s.withdrawable.has(newContender(key, r.Create))
}

// updateWithdrawable is given each transaction that has just run.
func (s *Store) updateWithdrawable(t *request.Txn) {
	i := slices.IndexFunc(t.Compares, func(c request.Comparison) bool { return c.Result == api.Contending })
	switch {
	case s.rules < withdrawableRules:
	case i >= 0:
		s.noteContender(t.Compares[i].Key, t.Compares[i].Number)
	case s.withdrawable.keys.Len() > 0:
		t.EachPut(func(key []byte) {
			if r := s.live(s.find(key)); r != nil && r.Lease != 0 {
				s.withdrawable.remove(newContender(key, r.Create))
			}
		})
	}
}

func (s *Store) noteContender(key []byte, ticket int64) {
	server := s.running.GetSession() | 1
	delete(s.turns.suspects, server)
	r := s.live(s.find(key))
	if r == nil || r.Lease == 0 {
		return
	}
	c, known := s.withdrawable.keys.Get(newContender(key, r.Create))
	if !known && r.Create != s.writeRev {
		return
	}
	if !known {
		c = newContender(key, r.Create)
	}
	if s.runs(version.Third) && r.Rev == s.writeRev {
		waits := c.server != 0 || !known && s.countLive(lineOf(key)) > 1
		if c.ticket, c.written = s.keptTicket(ticket), r.Rev; waits {
			c.server = server
		}
	}
	if willClaim := ticket != 0 && ticket%2 == 0; !willClaim {
		c.server = 0
	}
	s.withdrawable.add(c)
}

// latestContender returns the zero value unless a key is withdrawable, and a service made its latest write.
func (s *Store) latestContender(key []byte) contender {
	if r := s.live(s.find(key)); r != nil {
		if c, _ := s.withdrawable.keys.Get(newContender(key, r.Create)); c.written == r.Rev {
			return c
		}
	}
	return contender{}
}

// hasTicket is the opposite of api.LacksTicket.
func (s *Store) hasTicket(key []byte, ticket int64) bool {
	return ticket != 0 && s.latestContender(key).ticket == s.keptTicket(ticket)
}

// keptTicket returns what the set keeps of a ticket. From version.Fourth that is a digest, since the set is in
// every backup, and a ticket deletes its key without a credential.
func (s *Store) keptTicket(ticket int64) int64 {
	if ticket == 0 || !s.runs(version.Fourth) {
		return ticket
	}
	var text [8]byte
	binary.BigEndian.PutUint64(text[:], uint64(ticket))
	sum := sha256.Sum256(text[:])
	return int64(binary.BigEndian.Uint64(sum[:]) | 1)
}

// digestTickets is for the entry at which version.Fourth begins.
func (s *Store) digestTickets() {
	for _, c := range s.withdrawable.keys.Items() {
		c.ticket = s.keptTicket(c.ticket)
		s.withdrawable.add(c)
	}
}

// showsTicket reports whether a command only undoes the write whose ticket it has. If so, it has been parsed.
func (s *Store) showsTicket(c *api.Command) bool {
	if !s.runs(version.Third) || c.GetOp() != api.Op_OP_TXN {
		return false
	}
	const besideKeys = 48 // which leaves a stranger little to have parsed
	if key := request.LikelyKey(c); len(c.Body) > 2*len(key)+besideKeys || !s.isWithdrawable(key) {
		return false
	}
	_, err := s.request.Parse(c.Op, c.Body, request.Limits{Bytes: len(c.Body), TxnOps: 1})
	t := &s.request.Txn
	if err != nil || len(t.Compares) != 1 || len(t.Failure) != 1 {
		return false
	}
	shown, undo := &t.Compares[0], &t.Failure[0]
	onlyDeletes := undo.Kind == request.OpDelete && bytes.Equal(undo.Key, shown.Key) && len(undo.End) == 0 && !undo.PrevKV
	return onlyDeletes && shown.Result == api.LacksTicket && s.hasTicket(shown.Key, shown.Number)
}
