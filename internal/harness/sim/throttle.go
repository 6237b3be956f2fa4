package sim

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// rationPeriod is the time by which Linux, like a cloud, rations a disk.
const rationPeriod = 100 * time.Millisecond

// A throttle lets writes through at once until the period's ration is used up. The rest wait for later periods, in order.
type throttle struct {
	paidUntil time.Duration
}

// throttleDelay returns how long a write of so many simulated bytes waits for the machine's DiskBytesASecond.
func (p *process) throttleDelay(bytes int64) time.Duration {
	if p.DiskBytesASecond == 0 {
		return 0
	}
	bytes *= int64(p.c.rack.Scale)
	t, now := &p.throttle, p.c.now
	t.paidUntil = max(t.paidUntil, now.Truncate(rationPeriod)) + time.Duration(float64(bytes)/p.DiskBytesASecond*float64(time.Second))
	return max(t.paidUntil.Truncate(rationPeriod)-now, 0)
}

func (p *process) throttleLog(records []wal.Record) time.Duration {
	var bytes int64
	for _, r := range records {
		for _, e := range r.Entries {
			bytes += wal.EntryBytes(e)
		}
	}
	return p.throttleDelay(bytes)
}
