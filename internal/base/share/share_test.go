package share

import (
	"net"
	"testing"
	"time"
)

const limit = 1 << 20

// fill has h take all that it can, and returns how much that was.
func fill(l *Ledger, h Holder) (taken int64) {
	for l.Take(h, 16) {
		taken += 16
	}
	return taken
}

func TestAPartyThatIsAloneHasMostOfTheLimit(t *testing.T) {
	l := NewLedger(limit)
	for client := uint64(0); l.Take(Holder{User(1), client % 3000}, 16); {
		client++
	}
	if l.Total() < limit*4/5 {
		t.Errorf("3,000 clients of one user got %d of %d", l.Total(), limit)
	}
	if got := fill(NewLedger(limit), Holder{}); got < limit*2/3 {
		t.Errorf("one client got %d of %d", got, limit)
	}
}

func TestTheGreedyLeaveRoomForOthers(t *testing.T) {
	parties, clients := NewLedger(limit), NewLedger(limit)
	for i := range uint32(50) {
		fill(parties, Holder{Tenant: User(i)})
		fill(clients, Holder{User(1), uint64(i)})
	}
	if !parties.Take(Holder{Tenant: User(99)}, 512) || !clients.Take(Holder{User(1), 99}, 512) {
		t.Error("fifty greedy holders left no room for one more")
	}
	for client := range uint64(100_000) {
		fill(clients, Holder{User(1), client})
	}
	if got := fill(clients, Holder{Tenant: User(2)}); got < limit/16 {
		t.Errorf("a user with many clients left %d for another", got)
	}
}

func TestCompetitorsEndWithEqualShares(t *testing.T) {
	l := NewLedger(limit)
	a, b := Holder{Tenant: User(1)}, Holder{Tenant: User(2)}
	fill(l, a)
	for range limit {
		l.Release(a, 16)
		fill(l, a)
		fill(l, b)
	}
	if l.tenants.find(b.Tenant).held < limit/3 {
		t.Errorf("the latecomer has %d, against %d", l.tenants.find(b.Tenant).held, l.tenants.find(a.Tenant).held)
	}
}

func TestStrangersHaveLittle(t *testing.T) {
	l := NewLedger(limit)
	for client := range uint64(1000) {
		fill(l, Holder{Unauthenticated, client})
	}
	if got := l.Total(); got == 0 || got > limit/strangersPart+16 {
		t.Errorf("strangers got %d of %d", got, limit)
	}
}

func TestReleasingForgetsTheHolder(t *testing.T) {
	l := NewLedger(limit)
	l.Release(Holder{User(1), 2}, fill(l, Holder{User(1), 2}))
	if l.Total() != 0 || l.tenants.opened+l.clients.opened != 0 {
		t.Errorf("left over: %+v", l)
	}
}

func TestAddresses(t *testing.T) {
	of := func(ip string, port int) Tenant { return Address(&net.TCPAddr{IP: net.ParseIP(ip), Port: port}) }
	if of("10.0.0.1", 1) != of("10.0.0.1", 2) || of("2001:db8::1", 1) != of("2001:db8::2", 1) {
		t.Error("one host is two parties")
	}
	if of("10.0.0.1", 1) == of("10.0.0.2", 1) || of("2001:db8::1", 1) == of("2001:db9::1", 1) {
		t.Error("two hosts are one party")
	}
	if of("0.0.0.1", 1).IsUser() || of("::1", 1).IsUser() || Unauthenticated.IsUser() || !User(1).IsUser() {
		t.Error("the kinds are mixed up")
	}
}

func TestAnAllowanceSpacesRequestsOut(t *testing.T) {
	var a Allowance
	now := time.Unix(1000, 0)
	burst := 0
	for a.TrySpend(now, 0) {
		burst++
	}
	var wait time.Duration
	for range 2500 {
		wait = a.Spend(now, 0)
	}
	if burst != 2501 || wait != time.Second {
		t.Errorf("a burst of %d, and then a wait of %v", burst, wait)
	}
}

func BenchmarkTakeAndRelease(b *testing.B) {
	l := NewLimit(limit)
	for client := uint64(0); b.Loop(); client++ {
		h := Holder{User(1), client % 3000}
		l.Take(h, 16)
		l.Release(h, 16)
	}
}

func TestTurnsGoByPartyAndThenByClient(t *testing.T) {
	var turns Turns[string]
	for _, item := range []string{"a1x", "a1y", "a1z", "a2x", "b1x", "b1y", "c1!", "a2!"} {
		turns.Push(Holder{Tenant(item[0]), uint64(item[1])}, item)
	}
	turns.DeleteFunc(func(item string) bool { return item[2] == '!' })
	got := ""
	for turns.Len() > 0 {
		got += turns.Pop() + " "
	}
	if got != "a1x b1x a2x b1y a1y a1z " || turns.tenants.opened+turns.clients.opened != 0 {
		t.Errorf("got %q, leaving %+v", got, turns)
	}
}

func BenchmarkPushAndPop(b *testing.B) {
	var turns Turns[int]
	for client := uint64(0); b.Loop(); client++ {
		turns.Push(Holder{User(1), client % 3000}, 0)
		if client%16 == 15 {
			for turns.Len() > 0 {
				turns.Pop()
			}
		}
	}
}
