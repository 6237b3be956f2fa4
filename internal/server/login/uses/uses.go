// Package uses has what replicas tell each other of logins: which simple tokens are in use, and which Passwords were right.
//
// A token lasts until the time that is sealed into it, or until its deadline in a Table if that is later.
// The tables are not in the log, so a use costs no write and needs no quorum. Each replica asks the others what is new in theirs.
//
// Invariants:
//   - A deadline only ever moves later, so tables agree in whatever order they hear of each other.
//   - A token that has expired is never prolonged by being shown.
//   - An expiry is certain only once the table has been in touch with a majority since.
//   - Only genuine tokens take room. Whether one has since been revoked is for the users and roles to say.
package uses

import (
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// maxTokens bounds a table. A token that finds no room expires as if it were unused.
const maxTokens = 1 << 20

// A Table has the deadlines of the tokens in use. Its methods are safe for concurrent use.
type Table struct {
	life    time.Duration
	genuine func(api.Token) bool

	mu      sync.RWMutex
	entries map[key]entry
	*feed[key]
	holds    map[key]int
	heldAt   time.Time          // when the holds last counted as uses
	contacts map[uint64]contact // by member
	voters   []uint64           // the others
	needed   int                // of those, for a majority
}

type key struct {
	user, expires uint32
	seal          [16]byte
}

func keyOf(t api.Token) key { return key{t.User, uint32(t.Expires), t.Seal} }

func (k key) token() api.Token {
	return api.Token{User: k.user, Expires: int64(k.expires), Seal: k.seal}
}

type entry struct {
	deadline int64 // in Unix seconds
	change   uint64
}

// New returns a table in which a token lasts for life after each use, or up to a quarter longer. Run must be random.
func New(life time.Duration, run uint64, genuine func(api.Token) bool) *Table {
	return &Table{
		life: life, feed: newFeed[key](run), genuine: genuine,
		entries: map[key]entry{}, holds: map[key]int{}, contacts: map[uint64]contact{},
	}
}

// Use reports whether a token has yet to expire, and if so prolongs it.
func (t *Table) Use(token api.Token, now time.Time) bool {
	deadline := token.Expiry()
	if deadline.Sub(now) < t.life {
		deadline = t.deadline(keyOf(token))
	}
	left := deadline.Sub(now)
	if left > 0 && left < t.life {
		t.Prolong(token, t.deadlineAfter(now))
	}
	return left > 0
}

func (t *Table) deadline(k key) time.Time {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return time.Unix(max(int64(k.expires), t.entries[k].deadline), 0)
}

// deadlineAfter leaves some slack, so that a busy token changes the table only four times in its life.
func (t *Table) deadlineAfter(use time.Time) time.Time { return use.Add(t.life + t.slack()) }

func (t *Table) slack() time.Duration { return max(t.life/4, time.Second) }

// Prolong makes a token last until a time at least. The caller must know that it is in use.
func (t *Table) Prolong(token api.Token, until time.Time) {
	if !t.genuine(token) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.raise(keyOf(token), until.Unix())
}

// raise needs t.mu.
func (t *Table) raise(k key, deadline int64) {
	old, known := t.entries[k]
	isFull := !known && len(t.entries) >= maxTokens
	if isFull || deadline <= max(old.deadline, int64(k.expires)) {
		return
	}
	t.entries[k] = entry{deadline, t.changed(k, old.change)}
}

// Hold counts a token, which Use has just accepted, as in use until release is called.
func (t *Table) Hold(token api.Token) (release func()) {
	k := keyOf(token)
	t.addHolds(k, 1)
	return func() { t.addHolds(k, -1) }
}

func (t *Table) addHolds(k key, n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holds[k] += n
	if t.holds[k] == 0 {
		delete(t.holds, k)
	}
}

// Tick prolongs the tokens that are held, and forgets those that are known to have expired. Call it several times a second.
func (t *Table) Tick(now time.Time) {
	for _, k := range t.dueHolds(now) {
		t.Prolong(k.token(), t.deadlineAfter(now))
	}
	for informedAt := t.informedAt(now); t.forgetOldest(informedAt); {
	}
}

func (t *Table) dueHolds(now time.Time) (due []key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.heldAt) < t.life/4 {
		return nil
	}
	t.heldAt = now
	for k := range t.holds {
		due = append(due, k)
	}
	return due
}

func (t *Table) forgetOldest(now time.Time) (forgot bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change, k, found := t.byChange.Min()
	if !found || t.entries[k].deadline > now.Unix() {
		return false
	}
	t.byChange.Delete(change)
	delete(t.entries, k)
	return true
}
