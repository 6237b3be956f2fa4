package checkpointer

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
)

// A disk can lose what it has stored, and only a restart would otherwise show that, when the replica's memory is gone.
// So the files are read back in rounds, with what the disk has to spare. A new base, from memory, replaces any that is damaged.
// But a round ends at its first damage, and a base may not cover all of a damaged segment. So damage
// is reported until a later round has found none, which shows that a restart would find none either.
//
// Most faults are there from the write, so a base is first read soon after it, and then at intervals that double.
// No round begins sooner than it would last, so a base that is soon replaced anyway is never read.

const (
	// DefaultScrubEvery costs a state of 15 GB about 4 MB a second of reads.
	DefaultScrubEvery = time.Hour
	// leastScrubRest keeps the rounds of a small state from following each other at once.
	leastScrubRest = 5 * time.Second
)

type scrub struct {
	since    time.Duration // when the base was written, or read by the start
	restFrom time.Duration // when that was, or the last round ended
	inRound  bool
	reading  bool
	damaged  bool // and no base has been written since
	unproven bool // a base has, but no round has ended since
	found    uint64
}

// DamagedFiles counts the times that a round has found damage.
func (c *Checkpointer) DamagedFiles() uint64 { return c.scrub.found }

func (c *Checkpointer) stepScrub(v View) {
	s := &c.scrub
	if c.cfg.Scrub == nil || s.reading || s.damaged || v.barsExport() {
		return
	}
	if !s.inRound {
		lasts := time.Duration(float64(c.chainBytes+c.logBytes) / c.cfg.Owner.ScrubRate() * float64(time.Second))
		if s.unproven {
			lasts = 0
		}
		if v.Now < s.restFrom+min(max(s.restFrom-s.since, leastScrubRest+lasts), c.cfg.ScrubEvery) {
			return
		}
	}
	s.inRound, s.reading = true, true
	c.cfg.Owner.Queue(diskowner.Scrub, c.cfg.ChunkBytes, func() { c.cfg.Scrub(c.cfg.ChunkBytes, c.scrubbed) })
}

func (c *Checkpointer) scrubbed(ended bool, damage string, now time.Duration) {
	s := &c.scrub
	s.reading = false
	if ended {
		s.inRound, s.restFrom = false, now
	}
	if ended && damage == "" && s.unproven {
		s.unproven = false
		c.cfg.Log.Info("a new checkpoint has replaced the damaged file")
	}
	if damage != "" {
		s.damaged, s.unproven = true, false
		s.found++
		c.cfg.Log.Warn("a file in the data folder is damaged, and will be replaced from memory; check the disk", "damage", damage)
	}
}

// repairDue reports whether a base should be written for damage alone.
func (c *Checkpointer) repairDue(v View) bool {
	return c.scrub.damaged && !c.shortage() && !v.Copying && v.Applied > 0
}

// rebased is told that a base has joined the chain. Further bases do not put off the round that must prove a repair.
func (c *Checkpointer) rebased(now time.Duration) {
	if s := &c.scrub; !s.unproven {
		s.damaged, s.unproven, s.since, s.restFrom = false, s.damaged, now, now
	}
}
