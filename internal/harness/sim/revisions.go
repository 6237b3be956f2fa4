package sim

import (
	"fmt"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// timeOfDay is the same on every machine.
func (c *Cluster) timeOfDay() (micros int64) {
	return time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC).Add(c.now).UnixMicro()
}

// A revisionCheck holds the history that follows an accepted risk to revisions above all that were served
// before it. It goes on when the other checks stop.
type revisionCheck struct {
	fail    func(Violation)
	highest int64            // that any replica has served
	before  map[uint64]int64 // the highest when each era was first served
}

// stepped looks at a process after a turn of its loop.
func (r *revisionCheck) stepped(p *process) {
	if !p.status.Serving || p.c.tamper != nil {
		return
	}
	era, revision := lineage.Epoch(p.status.Term), p.status.Revision
	if _, served := r.before[era]; !served {
		r.before[era] = r.highest
	}
	if revision <= r.before[era] {
		detail := fmt.Sprintf("%s serves revision %d after an accepted risk, and %d was served before", p.name, revision, r.before[era])
		r.fail(Violation{"no revision is reused", p.c.now, detail})
	}
	r.highest = max(r.highest, revision)
}
