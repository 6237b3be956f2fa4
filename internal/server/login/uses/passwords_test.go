package uses

import (
	"fmt"
	"testing"
	"time"
)

// learn has one table ask another for all its news, and returns how many entries those were.
func learn(asker, teller *Passwords) (entries int) {
	for question := asker.Question(teller.run); question != nil; {
		news := teller.Receive(asker.run, question)
		if news == nil {
			break
		}
		entries += len(news.Passwords)
		question = asker.Receive(teller.run, news)
	}
	return entries
}

func TestAChangedPasswordReplacesTheOldThoughItsReplicasClockIsBehind(t *testing.T) {
	a, b, now := NewPasswords(1), NewPasswords(2), time.Now()
	old, changed := DigestOf([]byte("hash"), "old"), DigestOf([]byte("other hash"), "new")
	a.Add(7, old, now)
	if learn(b, a); !b.Has(7, old) || b.Has(8, old) || b.Has(7, DigestOf([]byte("other hash"), "old")) {
		t.Fatal("the digest does not stand for just its user, hash and password")
	}
	b.Add(7, changed, now.Add(-time.Hour))
	if learn(a, b); !a.Has(7, changed) || a.Has(7, old) {
		t.Error("the old password is still the one remembered")
	}
}

func TestFullTablesOfPasswordsFallSilent(t *testing.T) {
	a, b, now := NewPasswords(1), NewPasswords(2), time.Now()
	const users = maxPasswords + 1000
	for user := range uint32(users) {
		[]*Passwords{a, b}[user%2].Add(user, Digest{1}, now.Add(time.Duration(user)))
	}
	for round := 0; learn(a, b)+learn(b, a) > 0; round++ {
		if round > 3 {
			t.Fatal("they still have news for each other")
		}
	}
	if len(a.entries) > maxPasswords || !a.Has(users-1, Digest{1}) {
		t.Errorf("there are %d entries, or the newest is missing", len(a.entries))
	}
}

func TestAWholeTableOfPasswordsOutlastsItsProcess(t *testing.T) {
	const users = 2*usesAtOnce + 1
	before, after := NewPasswords(1), NewPasswords(2)
	digest := func(user uint32) Digest { return DigestOf([]byte("hash"), fmt.Sprint(user)) }
	for user := range uint32(users) {
		before.Add(user, digest(user), time.Now())
	}
	after.Import([]byte("not a table"))
	after.Import(before.Export())
	for user := range uint32(users) {
		if !after.Has(user, digest(user)) || after.Has(user, digest(user+1)) {
			t.Fatalf("user %d has the wrong digest", user)
		}
	}
}
