package lease

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/intact/intacttest"
)

// B2561.
func TestNoFlippedBitOfALeaseIsActedOn(t *testing.T) {
	uses := map[string]func(*Table){
		"a look":       func(table *Table) { table.Get(2) },
		"a list":       func(table *Table) { table.IDAt(1) },
		"a snapshot":   func(table *Table) { s := table.Snapshot(); s.At(1) },
		"a renewal":    func(table *Table) { table.Renew(2, Stamp{Sender: 1, Sequence: 9}, true) },
		"a first key":  func(table *Table) { table.SetKeyed(2, true) },
		"its removal":  func(table *Table) { table.Remove(2) },
		"another's":    func(table *Table) { table.Remove(1) },
		"a long tick":  func(table *Table) { table.Advance(LongestTickMillis) },
		"its deadline": func(table *Table) { table.clock += 100_000; table.AnyDue(table.clock) },
	}
	for name, use := range uses {
		// The fields lie end to end, so these are all their bits.
		for bit := -1; bit < 8*(len(intacttest.BytesOf(new(Lease)))-1); bit++ {
			table := NewTable(0)
			table.Grant(Lease{ID: 1, TTL: 60}, false)
			table.Grant(Lease{ID: 2, TTL: 60, Owner: 7}, false)
			if bit >= 0 {
				intacttest.BytesOf(&table.records.at(1).Lease)[bit/8] ^= 1 << (bit % 8)
			}
			if noticed := intacttest.Notices(func() { use(table) }); noticed != (bit >= 0) {
				t.Fatalf("%s, with bit %d flipped, notices damage: %t", name, bit, noticed)
			}
		}
	}
}
