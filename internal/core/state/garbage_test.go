package state

import "testing"

func TestAShortReadAllocatesOnlyItsResponse(t *testing.T) {
	const count = 200
	d := newDriver(t)
	d.post(Requests{Entries: []*Apply{put(1, 100)}})
	reads := gets(count, 1)
	allocations := testing.AllocsPerRun(20, func() {
		freed := d.bytes
		d.reads, d.bytes = d.reads[:0], 0
		if d.post(Requests{Reads: reads, FreedBytes: freed}); len(d.reads) != count || d.bytes < 100*count {
			t.Fatalf("%d reads came back, with %d bytes", len(d.reads), d.bytes)
		}
	})
	if allocations > count+count/10 {
		t.Errorf("%d reads allocate %v objects", count, allocations)
	}
}
