package lease

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/intact"
)

func TestHoldersFollowTheirLeasesAndSnapshotsKeepThem(t *testing.T) {
	const leases = 5 * pageRecords
	nameOf := func(id int64) string {
		if id <= 2*pageRecords {
			return ""
		}
		return strconv.FormatInt(id, 10)
	}
	table := NewTable(0)
	empty := table.Hash()
	for id := int64(1); id <= leases; id++ {
		table.Grant(Lease{ID: id, TTL: 5}, false)
		before := table.Hash()
		if table.SetHolder(id, nameOf(id)); (table.Hash() == before) != (nameOf(id) == "") {
			t.Fatalf("the hash does not follow the holder of %d", id)
		}
	}
	snapshot := table.Snapshot()
	for _, i := range rand.Perm(leases) {
		id := int64(i + 1)
		if now, then := table.Holder(id), snapshot.HolderAt(i); now != nameOf(id) || then != now {
			t.Fatalf("lease %d is held by %q, and in the snapshot by %q", id, now, then)
		}
		table.Remove(id)
	}
	if count, bytes := table.Holders(); count != 0 || bytes != 0 || table.Hash() != empty || len(table.holders.pages) > 2 {
		t.Errorf("%d holders of %d bytes are left, in %d pages", count, bytes, len(table.holders.pages))
	}
}

// B1740. Its reader would refuse the whole state.
func TestAnExportNoticesADamagedLease(t *testing.T) {
	for name, flip := range map[string]func(*Table){
		"nothing":           nil,
		"a deadline":        func(table *Table) { table.records.at(0).Deadline ^= 1 },
		"a displaced stamp": func(table *Table) { table.displaced.newer.list[0].Sequence ^= 1 },
		"a holder":          func(table *Table) { table.holders.pages[0][1].name = "clienu" },
		"a lease that has since been renewed": func(table *Table) {
			table.records.at(0).Deadline ^= 1
			table.Renew(1, Stamp{Sender: 1, Sequence: 1}, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			table := NewTable(0)
			for id := int64(1); id <= 3; id++ {
				table.Grant(Lease{ID: id, TTL: 60}, false)
				table.SetHolder(id, "client")
			}
			table.AddDisplaced(Displaced{Lease: 9, Stamp: Stamp{Sender: 1, Sequence: 1}})
			defer func() {
				if _, noticed := recover().(intact.Damage); noticed != (flip != nil) {
					t.Errorf("damage was noticed: %v", noticed)
				}
			}()
			if flip != nil {
				flip(table)
			}
			snapshot := table.Snapshot()
			for i := range snapshot.Len() + snapshot.Displaced() {
				snapshot.Check(i)
			}
			for i := range snapshot.Len() {
				snapshot.HolderAt(i)
			}
		})
	}
}
