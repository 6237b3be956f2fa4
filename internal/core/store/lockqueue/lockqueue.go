// Package lockqueue is the store's part in etcd's Lock and Election services, which package locks serves.
//
// A lock is a queue, or line, of keys NAME/LEASE, and the oldest key holds it. The keys are ordinary ones, and belong to the store.
// This package keeps what they cannot say: which of them a failed call may still withdraw, which wait for a turn that
// nobody has claimed, and which left their lines without any client's delete. It reads the keys through Keys, and writes none.
// The services ask about all that with the special comparisons of package api, which Holds answers.
//
// Invariants:
//   - Every withdrawable key exists and has a lease. The store reports each change that could break this.
//   - Nobody holds a lock by an unclaimed key, so a tick may evict one at any time.
//   - A record of an eviction or a withdrawal lasts only until a client's delete covers its key, or its lease ends.
//     A call puts its key back only while there is one, so it never undoes an Unlock.
//   - Those sets are replicated: they are in Hash and in every export. The timing of turns is local, and acts only through a logged tick.
//
// For example, a waiter's replica is killed:
//
//  1. The waiter's transaction has put l/7 behind l/3. AfterTxn has marked it as withdrawable and unclaimed.
//  2. The holder deletes l/3. After each tick TimeTurns finds l/7 first, and after 3 s MissedTurns names it.
//  3. The leader puts that in a tick. On every replica Evict records the eviction, and the store deletes l/7.
//  4. Had the replica only been frozen, its call would find that api.NotEvicted fails, and put l/7 back.
package lockqueue

import (
	"bytes"
	"slices"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// A Key is the present version of one key. Created and Modified are revisions.
type Key struct{ Created, Modified, Version, Lease int64 }

// Keys reads the keys that exist now. Ranges are as in etcd.
type Keys interface {
	Find(name []byte) (_ Key, found bool)
	// Each visits a range in order, until visit returns false. A name is valid until the store next changes.
	Each(from, end []byte, visit func(name []byte, k Key) bool)
	Count(from, end []byte) int64
	// CountCost is the work of one Count, in keys visited.
	CountCost() int
}

// Rules says what is in force for the entry that is being applied, so that an old log replays as it first ran.
type Rules struct {
	// Entry is the entry's edition of version.Rules, and Cluster the cluster version.
	Entry, Cluster uint32
}

func (r Rules) marksKeys() bool          { return r.Entry >= version.FirstRules }
func (r Rules) hasTickets() bool         { return r.Cluster >= version.Third }
func (r Rules) recordsWithdrawals() bool { return r.Cluster >= version.Fourth }

// Queues is what one store knows of all its locks' lines. It belongs to the store's goroutine.
type Queues struct {
	keys         Keys
	withdrawable withdrawableSet
	departures   departures
	turns        missedTurns
}

// New returns the queues of an empty store.
func New(keys Keys) Queues { return Queues{keys: keys, withdrawable: newWithdrawableSet()} }

// Hash summarises the replicated part. It is 0 while that is empty.
func (q *Queues) Hash() uint64 { return q.withdrawable.hash + q.departures.hash() }

// Len counts the withdrawable keys, and the records of each kind.
func (q *Queues) Len() (withdrawable, evictions, withdrawals int) {
	return q.withdrawable.keys.Len(), q.departures.evicted.byName.Len(), q.departures.withdrawn.byName.Len()
}

// Holds answers a comparison. Known is false unless it is one of this package's under the rules.
func (q *Queues) Holds(c *request.Comparison, rules Rules) (holds, known bool) {
	switch {
	case c.Result == api.Withdrawable && rules.marksKeys():
		return q.IsWithdrawable(c.Key), true
	case c.Result == api.LacksTicket && rules.hasTickets():
		return !q.hasTicket(c.Key, c.Number, rules), true
	case (c.Result == api.NotEvicted || c.Result == api.NotPutBack) && rules.hasTickets():
		_, exists := q.keys.Find(c.Key)
		return !q.departures.mayUndo(c) || exists == (c.Result == api.NotEvicted), true
	case c.Result == api.MayBeWithdrawn && rules.recordsWithdrawals():
		return q.departures.withdrawn.has(c.Key, c.Number) || c.Number <= q.departures.unrecorded, true
	}
	return false, false
}

// IsWithdrawable is api.Withdrawable.
func (q *Queues) IsWithdrawable(name []byte) bool {
	key, found := q.keys.Find(name)
	return found && q.withdrawable.has(newContender(name, key.Created))
}

// latestContender returns the zero value unless a key is withdrawable, and a service made its latest write.
func (q *Queues) latestContender(name []byte) contender {
	if key, found := q.keys.Find(name); found {
		if c, _ := q.withdrawable.keys.Get(newContender(name, key.Created)); c.written == key.Modified {
			return c
		}
	}
	return contender{}
}

// hasTicket is the opposite of api.LacksTicket.
func (q *Queues) hasTicket(name []byte, ticket int64, rules Rules) bool {
	return ticket != 0 && q.latestContender(name).ticket == rules.keptTicket(ticket)
}

// ShowsTicket reports whether a transaction only undoes the write whose ticket it has, and so needs no credential.
func (q *Queues) ShowsTicket(t *request.Txn, rules Rules) bool {
	if len(t.Compares) != 1 || len(t.Failure) != 1 {
		return false
	}
	shown, undo := &t.Compares[0], &t.Failure[0]
	onlyDeletes := undo.Kind == request.OpDelete && bytes.Equal(undo.Key, shown.Key) && len(undo.End) == 0 && !undo.PrevKV
	return onlyDeletes && shown.Result == api.LacksTicket && q.hasTicket(shown.Key, shown.Number, rules)
}

// BeforeTxn is given each transaction that has been decided, and will run. It reports whether that is a withdrawal.
// If so, its delete is not a client's, and must not be passed to NoteDelete.
func (q *Queues) BeforeTxn(t *request.Txn, rules Rules) (withdraws bool) {
	c := withdrawalIn(t)
	if c == nil || !rules.recordsWithdrawals() || !q.IsWithdrawable(c.Key) {
		return false
	}
	key, _ := q.keys.Find(c.Key)
	afterPutBack := c.Result == api.Withdrawable && c.Number == api.AfterPutBack
	q.departures.noteWithdrawal(eviction{string(c.Key), key.Lease, key.Created}, key.Version > 1, afterPutBack)
	return true
}

// AfterTxn is given each transaction that has just run, with its sender's session and the revision of any writes that it made.
func (q *Queues) AfterTxn(t *request.Txn, rules Rules, session uint64, revision int64) {
	i := slices.IndexFunc(t.Compares, func(c request.Comparison) bool { return c.Result == api.Contending })
	switch {
	case !rules.marksKeys():
	case i >= 0:
		q.noteContender(&t.Compares[i], rules, session|1, revision)
	case q.withdrawable.keys.Len() > 0:
		t.EachPut(func(name []byte) { // A client's own mutex takes the key over.
			if key, found := q.keys.Find(name); found && key.Lease != 0 {
				q.withdrawable.remove(newContender(name, key.Created))
			}
		})
	}
}

// noteContender follows a service's own transaction. Server is never 0, which marks a key as claimed.
func (q *Queues) noteContender(contending *request.Comparison, rules Rules, server uint64, revision int64) {
	name, ticket := contending.Key, contending.Number
	delete(q.turns.suspects, serverOf(server))
	key, found := q.keys.Find(name)
	if !found || key.Lease == 0 {
		return
	}
	c, known := q.withdrawable.keys.Get(newContender(name, key.Created))
	if !known && key.Created != revision {
		return
	}
	if !known {
		c = newContender(name, key.Created)
	}
	if rules.hasTickets() && key.Modified == revision {
		waits := c.server != 0 || !known && q.keys.Count(lineOf(name)) > 1
		if c.ticket, c.written = rules.keptTicket(ticket), key.Modified; waits {
			c.server = server
		}
	}
	if willClaim := ticket != 0 && ticket%2 == 0; !willClaim {
		c.server = 0
	}
	q.withdrawable.add(c)
}

// NoteDetached is told that a key, which was created at a revision, has been deleted or has left its lease.
func (q *Queues) NoteDetached(name []byte, created int64) {
	q.withdrawable.remove(newContender(name, created))
}

// NoteRangeDetached is NoteDetached for every key of a range.
func (q *Queues) NoteRangeDetached(from, end []byte) { q.withdrawable.removeRange(from, end) }

// NoteDelete is told of a client's delete, whether or not that finds any key.
func (q *Queues) NoteDelete(from, end []byte) {
	q.departures.evicted.noteDelete(from, end)
	q.departures.withdrawn.noteDelete(from, end)
}

// NoteEndOf is told that a lease has ended.
func (q *Queues) NoteEndOf(lease int64) {
	q.departures.evicted.noteEndOf(lease)
	q.departures.withdrawn.noteEndOf(lease)
}

// An export has the withdrawable keys in one place, and the records in another.

// WithdrawableStage encodes the withdrawable keys as they are now, a part at a time.
func (q *Queues) WithdrawableStage(rules Rules) func([]byte, int) ([]byte, bool) {
	return q.withdrawable.stage(rules.hasTickets())
}

// ImportWithdrawable replaces the withdrawable keys by what WithdrawableStage wrote.
func (q *Queues) ImportWithdrawable(d *codec.Decoder, format uint8) {
	q.withdrawable = restoreWithdrawableSet(d, format)
}

// AppendRecords encodes the records of evictions and withdrawals.
func (q *Queues) AppendRecords(b []byte, rules Rules) []byte {
	if rules.hasTickets() {
		b = q.departures.evicted.export(b)
	}
	if rules.recordsWithdrawals() {
		b = codec.AppendNumbers(q.departures.withdrawn.export(b), q.departures.unrecorded)
	}
	return b
}

// ImportRecords replaces the records by what AppendRecords wrote. It reads nothing from a format that has none.
func (q *Queues) ImportRecords(d *codec.Decoder, format uint8) {
	q.departures = departures{}
	if format >= version.ThirdState {
		q.departures.evicted = restoreEvictions(d)
	}
	if format >= version.FourthState {
		q.departures.withdrawn, q.departures.unrecorded = restoreEvictions(d), d.Int()
	}
}
