package uses

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

const forger = 1 << 30

func newTable(run uint64) *Table {
	return New(100*time.Second, run, func(t api.Token) bool { return t.User != forger })
}

func at(second int64) time.Time { return time.Unix(second, 0) }

func tokenOf(user uint32) api.Token { return api.Token{User: user, Expires: 100} }

func TestATokenLastsWhileItIsUsedAndNoLonger(t *testing.T) {
	table := newTable(1)
	for now := int64(0); now <= 990; now += 99 {
		table.Tick(at(now))
		if !table.Use(tokenOf(1), at(now)) {
			t.Fatalf("it had expired at %d", now)
		}
	}
	for range 2 {
		if table.Use(tokenOf(1), at(990+125)) || table.Use(tokenOf(2), at(100)) {
			t.Error("an unused token was accepted")
		}
	}
	table.Tick(at(990 + 125))
	if len(table.entries) != 0 || table.byChange.Len() != 0 {
		t.Error("an expired token takes room")
	}
}

func TestAForgedTokenTakesNoRoom(t *testing.T) {
	table := newTable(1)
	table.Use(tokenOf(forger), at(50))
	defer table.Hold(tokenOf(forger))()
	table.Tick(at(60))
	if len(table.entries) != 0 {
		t.Error("it is in the table")
	}
}

func TestAHeldTokenLastsUntilItsLastRelease(t *testing.T) {
	table := newTable(1)
	table.Hold(tokenOf(1))()
	defer table.Hold(tokenOf(2))()
	table.Hold(tokenOf(2))()
	for now := range int64(1000) {
		table.Tick(at(now))
	}
	if released, held := table.Use(tokenOf(1), at(1000)), table.Use(tokenOf(2), at(1000)); released || !held {
		t.Errorf("accepted: the released token %v, the held one %v", released, held)
	}
}

// ask carries an exchange through, but loses the message with that number.
func ask(asker, asked *Table, lost int) (messages int) {
	for m := asker.Question(0); m != nil; asker, asked = asked, asker {
		if messages++; messages == lost {
			break
		}
		m = asked.Receive(0, m, at(90))
	}
	return messages
}

func TestUsesOutlastLostMessagesAndRestartsInTurn(t *testing.T) {
	const users = 3*usesAtOnce + 1
	first, second := newTable(1), newTable(2)
	for user := range uint32(users) {
		first.Use(tokenOf(user), at(90))
	}
	ask(second, first, 4)
	ask(second, first, 0)
	if messages := ask(second, first, 0); messages != 1 {
		t.Errorf("no news took %d messages", messages)
	}
	first = newTable(3)
	first.Use(tokenOf(users), at(90))
	ask(second, first, 0)
	ask(first, second, 0)
	for user := range uint32(users + 1) {
		if !first.Use(tokenOf(user), at(150)) || !second.Use(tokenOf(user), at(150)) {
			t.Fatalf("the token of user %d has expired", user)
		}
	}
}
