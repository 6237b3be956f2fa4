package share

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHoldersThatHaveGoneCostBoundedMemory(t *testing.T) {
	l := NewLedger(1 << 40)
	var claims []Claim
	for i := range uint32(20 * maxIdle) {
		claim, _ := l.Claim(Holder{Tenant: User(i)}, 1)
		claims = append(claims, claim)
	}
	for _, claim := range claims {
		l.Return(claim)
	}
	if most := max(len(l.tenants.rows), len(l.tenants.spare), len(l.clients.rows), len(l.clients.spare)); most > maxIdle {
		t.Errorf("%d rows are kept", most)
	}
}

// There are more holders than idle rows, so rows pass from one to another while claims are out.
func TestEveryClaimCountsAgainstItsOwnHolder(t *testing.T) {
	type taken struct {
		Claim
		holder Holder
	}
	random := rand.New(rand.NewPCG(1, 2))
	l := NewLedger(1 << 40)
	parties, clients := map[Tenant]int64{}, map[Holder]int64{}
	var out []taken
	for range 200_000 {
		h := Holder{User(random.Uint32N(2 * maxIdle)), random.Uint64N(2)}
		if i := random.IntN(2 * maxIdle); i < len(out) {
			gone := out[i]
			out = slices.Delete(out, i, i+1)
			l.Return(gone.Claim)
			parties[gone.holder.Tenant] -= gone.Amount()
			clients[gone.holder] -= gone.Amount()
			if clients[gone.holder] == 0 {
				delete(clients, gone.holder)
			}
		} else {
			claim, _ := l.Claim(h, 1+random.Int64N(100))
			out = append(out, taken{claim, h})
			parties[h.Tenant] += claim.Amount()
			clients[h] += claim.Amount()
		}
		got := [3]int64{l.tenants.find(h.Tenant).held, l.clients.find(h).held, int64(l.Clients())}
		if want := [3]int64{parties[h.Tenant], clients[h], int64(len(clients))}; got != want {
			t.Fatalf("the party's, the client's and the number of clients are %v, want %v", got, want)
		}
	}
}

func TestAReturningHolderAllocatesNothing(t *testing.T) {
	l := NewLedger(limit)
	var turns Turns[Claim]
	allocations := testing.AllocsPerRun(10, func() {
		for client := range uint64(300) {
			h := Holder{User(1), client}
			claim, _ := l.Claim(h, 16)
			turns.Push(h, claim)
			l.Return(turns.Pop())
		}
	})
	if allocations != 0 {
		t.Errorf("300 calls made %v allocations", allocations)
	}
}

func TestAFifoKeepsItsOrderAsItGrowsAndShrinks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var f fifo[int]
	var want []int
	for round := range 200 {
		for range random.IntN(500) {
			want = append(want, random.Int())
			f.push(want[len(want)-1])
		}
		unwanted := func(item int) bool { return item%(1+round%5) == 0 }
		f.deleteFunc(unwanted)
		want = slices.DeleteFunc(want, unwanted)
		for range random.IntN(len(want) + 1) {
			if got := f.pop(); got != want[0] {
				t.Fatalf("got %d, want %d", got, want[0])
			}
			want = want[1:]
		}
		if f.len() != len(want) || len(f.ring) > max(keptPlaces, 8*len(want)) {
			t.Fatalf("%d items in %d places, want %d items", f.len(), len(f.ring), len(want))
		}
	}
}

func TestAHolderWhoseRowWasDroppedGetsOneThatCanBeFound(t *testing.T) {
	l := NewLedger(1 << 40)
	var claims []Claim
	for i := range uint32(maxIdle + 1) {
		claim, _ := l.Claim(Holder{Tenant: User(i)}, 1)
		claims = append(claims, claim)
	}
	for _, claim := range slices.Backward(claims) { // So the row that was opened last is dropped first.
		l.Return(claim)
	}
	last := Holder{Tenant: User(maxIdle)}
	if l.Force(last, 5); l.clients.find(last).held != 5 || l.tenants.find(last.Tenant).held != 5 {
		t.Errorf("it holds %+v, and its tenant %+v", l.clients.find(last), l.tenants.find(last.Tenant))
	}
}
