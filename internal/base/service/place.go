package service

import "sync/atomic"

// A TrackingSink may have to take its watches elsewhere without their source's help.
type TrackingSink interface {
	WatchSink
	// Track is given the place of each watch that is created, in order, before the response that says so is sent.
	Track(*Place)
}

// A Frontier is the revision through which a source has served all its watches that are up to date.
type Frontier struct{ revision atomic.Int64 }

// Advance moves it.
func (f *Frontier) Advance(revision int64) { f.revision.Store(revision) }

// A Place is how far a watch has got, which for a quiet one is much further than its responses show.
// Only the watch's source changes it. Any goroutine may call Next.
type Place struct {
	stoppedAt atomic.Int64
	delivered atomic.Pointer[Frontier] // nil unless the watch is up to date
}

// Follow says that until Stop, the watch has been sent every event up to the revision in delivered.
func (p *Place) Follow(delivered *Frontier) { p.delivered.Store(delivered) }

// Stop leaves the place where it is.
func (p *Place) Stop() {
	p.stoppedAt.Store(p.Next())
	p.delivered.Store(nil)
}

// Next returns a revision before which the watch has been sent all its events. It may be zero.
func (p *Place) Next() int64 {
	if delivered := p.delivered.Load(); delivered != nil {
		revision := delivered.revision.Load()
		if stillFollows := p.delivered.Load() != nil; stillFollows {
			return revision + 1
		}
	}
	return p.stoppedAt.Load()
}
