package sim

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// rationPeriod is the time by which Linux, like a cloud, rations a disk.
const rationPeriod = 100 * time.Millisecond

// A throttle lets writes through at once until the period's ration is used up. The rest wait for later periods, in order.
type throttle struct {
	paidUntil time.Duration
	logged    int64
	pacer     checkpointer.Pacer
}

// throttleDelay returns how long a write waits for the machine's DiskBytesASecond.
func (p *process) throttleDelay(bytes int64) time.Duration {
	t, now := &p.throttle, p.c.now
	t.paidUntil = max(t.paidUntil, now.Truncate(rationPeriod)) + time.Duration(float64(bytes)/p.DiskBytesASecond*float64(time.Second))
	return max(t.paidUntil.Truncate(rationPeriod)-now, 0)
}

func (p *process) throttleLog(records []wal.Record) time.Duration {
	if p.DiskBytesASecond == 0 {
		return 0
	}
	var bytes int64
	for _, r := range records {
		for _, e := range r.Entries {
			bytes += wal.EntryBytes(e) * int64(p.c.rack.Scale)
		}
	}
	p.throttle.logged += bytes
	return p.throttleDelay(bytes)
}

// throttleChunk returns how much longer a chunk takes, and the rest that a server would ask for after it.
func (p *process) throttleChunk(chunk checkpointer.Chunk) (delay, rest time.Duration) {
	t, bytes := &p.throttle, len(chunk.Data)*p.c.rack.Scale
	t.pacer.Wrote(bytes, chunk.Behind, t.logged, p.c.now)
	delay = p.throttleDelay(int64(bytes))
	t.pacer.Flushed(p.Fsync+delay, chunk.LoopDelay, p.c.now+delay)
	return delay, t.pacer.Rest(p.c.now + delay)
}
