package catchup

import (
	"fmt"
	"time"
)

// progressInterval is the time between two lines in the log about a long copy.
const progressInterval = 10 * time.Second

// A course tells an operator how a copy is going, and what held it up.
type course struct {
	began, steppedAt, diskWait time.Duration
	sweptBefore                int64
	fetches, abandoned         int
	stateBytes                 int64 // by the donor's estimate

	tiedAt, receivedAt time.Duration // when the small state began, and ended

	loggedAt    time.Duration
	loggedBytes int64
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
	if since := v.Now - c.loggedAt; since >= progressInterval {
		bytes := f.disk.File().Bytes
		f.log.Info("still copying state", "received", f.progress(), "bytes_a_second", int64(float64(bytes-c.loggedBytes)/since.Seconds()))
		c.loggedAt = v.Now
		c.loggedBytes = bytes
	}
}
