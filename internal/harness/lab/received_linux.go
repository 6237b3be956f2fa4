package lab

import (
	"math"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
)

// A receipt is how many commands the replicas had received by some time, and how often the
// leader had changed.
type receipt struct {
	at      time.Duration
	total   uint64
	changes int
}

func (c *conductor) noteReceived() {
	c.receipts = append(c.receipts, receipt{time.Since(c.start), c.cluster.Received(), c.cluster.LeaderChanges()})
}

// during returns the commands that the replicas received for each one offered, and the changes
// of leader, over the shortest stretch between two receipts that covers the span.
func (c *conductor) during(m *meter.Meter, from, to time.Duration) (received float64, changes int) {
	first, last := c.receipts[0], c.receipts[0]
	for _, r := range c.receipts {
		if r.at <= from {
			first = r
		}
		if last.at < to {
			last = r
		}
	}
	offered := m.Between(first.at, last.at)
	received = float64(last.total-first.total) / float64(max(1, offered.Answered+offered.Failed))
	return math.Round(1000*received) / 1000, last.changes - first.changes
}
