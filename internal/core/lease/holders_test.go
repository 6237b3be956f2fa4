package lease

import (
	"math/rand/v2"
	"strconv"
	"testing"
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
