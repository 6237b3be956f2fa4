package catchup

import (
	"fmt"
	"time"
)

// progressInterval is the time over which a catch-up is judged, and between two lines in the log about it.
const progressInterval = 10 * time.Second

// A course tells an operator how a copy is going, and what held it up.
type course struct {
	began, steppedAt, diskWait time.Duration
	sweptBefore                int64
	fetches, abandoned         int
	stateBytes                 int64 // by the donor's estimate

	tiedAt, receivedAt time.Duration // when the small state began, and ended
}

// A gain weighs what a catch-up brings against what the writes add meanwhile. It starts afresh whenever nothing more is wanted.
type gain struct {
	since, steppedAt time.Duration
	brought, added   float64 // bytes, since then
	growth           float64 // bytes a second, by the latest piece
	trouble          string  // from the last whole interval
}

// progress says how much of a copy has come.
func (f *Fetcher) progress() string {
	file, whole := f.disk.File(), f.copy.course.stateBytes
	if !file.Base || file.Bytes > whole { // Nobody knows how much has changed.
		return fmt.Sprintf("%d MB", file.Bytes/1e6)
	}
	return fmt.Sprintf("%d of about %d MB", file.Bytes/1e6, whole/1e6)
}

func (f *Fetcher) followCourse(v *View) {
	c := &f.copy.course
	if f.stream.outstanding() == 0 && f.room() <= 0 {
		c.diskWait += v.Now - c.steppedAt
	}
	c.steppedAt = v.Now
}

// restartGain is told that the catch-up has all that there is to fetch for now.
func (f *Fetcher) restartGain(now time.Duration) { f.gain = gain{since: now, steppedAt: now} }

// followGain reports on a long catch-up, once in each interval.
func (f *Fetcher) followGain(v *View) {
	g := &f.gain
	paused := v.Now-g.steppedAt >= longStall
	if fetching := f.copy.phase == Receiving || !f.Copying() && v.Leader != nil && !v.needsNoEntries() && !v.level(); paused || !fetching {
		f.restartGain(v.Now)
		return
	}
	g.added += g.growth * (v.Now - g.steppedAt).Seconds()
	g.steppedAt = v.Now
	if v.Now-g.since < progressInterval {
		return
	}
	seconds := (v.Now - g.since).Seconds()
	brought, added := g.brought/seconds, g.added/seconds
	*g = gain{since: v.Now, steppedAt: v.Now, growth: g.growth}
	if f.Copying() {
		f.log.Info("still copying state", "received", f.progress(), "bytes_a_second", int64(brought))
	} else {
		f.log.Info("still catching up", "entries_left", v.Leader.Report.Applied-v.Commit, "bytes_a_second", int64(brought))
	}
	if brought <= added {
		g.trouble = fmt.Sprintf("its catch-up is not gaining: it takes in %.1f MB a second, and the writes add %.1f", brought/1e6, added/1e6)
	}
}

// Troubles says what an operator should know of the catch-up.
func (f *Fetcher) Troubles() []string {
	if f.gain.trouble == "" {
		return nil
	}
	return []string{f.gain.trouble}
}
