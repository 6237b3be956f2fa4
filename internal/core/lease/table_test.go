package lease

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"
)

func contents(s Snapshot) map[int64]Lease {
	leases := map[int64]Lease{}
	for i := range s.Len() {
		leases[s.At(i).ID] = s.At(i)
	}
	return leases
}

// One table is sifted at random and rebuilt from snapshots, as a replica's may be, and the other never is.
func TestHowLeasesAreFiledChangesNoOutcome(t *testing.T) {
	rng, plain, busy := rand.New(rand.NewPCG(1, 2)), NewTable(0), NewTable(0)
	keyed, expired := map[int64]bool{}, 0
	snapshot, then := busy.Snapshot(), map[int64]Lease{}
	for step := range 300_000 {
		id, action, number := 1+rng.Int64N(5000), rng.IntN(8), rng.Int64N(1200)
		if action == 0 {
			keyed[id] = !keyed[id]
		}
		for _, table := range []*Table{plain, busy} {
			switch {
			case action == 0:
				table.SetKeyed(id, keyed[id])
			case !table.Has(id):
				table.Grant(Lease{ID: id, TTL: 2 + number%3, Owner: uint32(id % 3)}, keyed[id])
			case action == 1:
				table.Remove(id)
			default:
				table.Renew(id, Stamp{Sender: uint64(number % 2), Sequence: uint64(number)}, true)
			}
			if step%700 == 0 || step%20_000 < 4 {
				expired += tick(t, table, number)
			}
		}
		if step%50 == 0 {
			busy.Sift(rng.IntN(40))
		}
		if step%9000 == 0 {
			if !maps.Equal(contents(snapshot), then) {
				t.Fatal("a snapshot changed")
			}
			source := busy.Snapshot()
			then, busy = contents(source), NewTable(busy.clock)
			for i := range source.Displaced() {
				busy.AddDisplaced(source.DisplacedAt(i))
			}
			for _, l := range then {
				busy.Add(l, keyed[l.ID])
			}
			snapshot = busy.Snapshot()
		}
		if plain.Hash() != busy.Hash() || plain.Keyed() != busy.Keyed() {
			t.Fatalf("the tables differ after step %d", step)
		}
	}
	if expired < 10*ExpiriesPerTick {
		t.Errorf("only %d leases expired", expired)
	}
}

func tick(t *testing.T, table *Table, millis int64) (expired int) {
	table.Advance(millis)
	due := 0
	for _, l := range contents(table.Snapshot()) {
		if l.Deadline <= table.clock {
			due++
		}
	}
	for id := range table.Expiring(table.clock, Order{KeyedFirst: true, TakeTurns: true}, func([]int64) {}) {
		if l, _ := table.Get(id); l.Deadline > table.clock {
			t.Fatalf("%+v expired at %d", l, table.clock)
		}
		table.Remove(id)
		expired++
	}
	if expired != min(due, ExpiriesPerTick) || table.Due(table.clock) != due-expired {
		t.Fatalf("of %d leases that were due, %d expired and %d still are", due, expired, table.Due(table.clock))
	}
	return expired
}

func TestALeaseFillsOneCacheLine(t *testing.T) {
	if size := unsafe.Sizeof(record{}); size > 64 {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestAJumpOfTheClockCountsLittleEvenWhileCommitsAreSlow(t *testing.T) {
	var k Timekeeper
	k.Paced(time.Second, 0)
	for now := time.Duration(0); now <= 2*time.Second; now += 100 * time.Millisecond {
		k.Running(now)
	}
	if counted := k.Count(0, 2*time.Second); counted != 2*time.Second {
		t.Errorf("a wait of 2 s counted for %v", counted)
	}
	k.Running(5 * time.Second)
	if counted := k.Count(2*time.Second, 5*time.Second); counted != usualTick {
		t.Errorf("a jump of 3 s counted for %v", counted)
	}
}
