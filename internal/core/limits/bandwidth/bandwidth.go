// Package bandwidth shares a rate in bytes, such as a disk's or a network link's, among ordered classes of work.
//
// Whatever lies beneath the process serves bytes in the order in which they came. So a Scheduler hands them
// down no faster than they can be served, and the queue stays in the process, where urgent work can pass.
//
// The Scheduler keeps no queue itself. It tracks the backlog: the time that the resource needs for all that has
// been handed down. The last class may add to a backlog of up to one step, the class before it to one of up to
// two steps, and so on. A class with more work than the resource can serve therefore holds the backlog above the
// limits of all later classes, and they get only their floors. With three classes and a step of 1 ms, the first
// class finds about 2 ms of the others' bytes ahead of it, and one piece.
//
// A caller repeats: Ask; if the answer is later than now, wait until then and ask again; do one piece; Spend.
// Work that must never wait, such as a log's, calls only Spend.
//
// The package reads no clock and takes no lock. Times are offsets on any monotonic clock.
package bandwidth

import (
	"math"
	"time"
)

// A Class is a kind of work. Class 0 goes first.
type Class int

// Config describes a resource, except for its rate, which may change.
type Config struct {
	// Step is the time that one piece takes. It should be no less than the time that a caller needs to wake,
	// or the resource will stand idle while the last class has work.
	Step time.Duration
	// MostBacklog bounds the backlog that is remembered. Work that does not ask can exceed a rate that was set
	// too low, and without a bound the other classes would pay for that long afterwards.
	MostBacklog time.Duration
	// Floors has, for each class, the share of the rate that it gets however much work the earlier classes have.
	Floors []float64
}

// A Scheduler shares one resource. Until it is given a rate it only measures, and nothing waits.
type Scheduler struct {
	step, mostBacklog time.Duration
	rate              float64
	idleAt            time.Duration // when the backlog will be gone
	classes           []account
	windowBegan       time.Duration
}

type account struct {
	floor   float64
	floorAt time.Duration // when the floor allows another piece
	// The figures of the present window, and of the one before.
	bytes, bytesBefore   float64
	waited, waitedBefore time.Duration
}

// New returns a Scheduler with one class for each of the floors.
func New(cfg Config) *Scheduler {
	s := &Scheduler{step: cfg.Step, mostBacklog: cfg.MostBacklog, classes: make([]account, len(cfg.Floors))}
	for class, floor := range cfg.Floors {
		s.classes[class].floor = floor
	}
	return s
}

// SetRate sets the bytes a second to hand down, which should be just under what the resource can serve.
// Zero means that there is no limit.
func (s *Scheduler) SetRate(bytesASecond float64, now time.Duration) {
	backlog := s.Backlog(now)
	s.idleAt = now
	if bytesASecond > 0 {
		s.idleAt += min(time.Duration(float64(backlog)*s.rate/bytesASecond), s.mostBacklog)
	}
	for class := range s.classes {
		if a := &s.classes[class]; a.floorAt > now && bytesASecond > 0 {
			a.floorAt = now + time.Duration(float64(a.floorAt-now)*s.rate/bytesASecond)
		}
	}
	s.rate = bytesASecond
}

// Rate is the latest that was set.
func (s *Scheduler) Rate() float64 { return s.rate }

// SetFloor changes a class's share. The shares should add up to less than one.
func (s *Scheduler) SetFloor(class Class, share float64) { s.classes[class].floor = share }

// Piece is the most that a caller should hand down for one Ask, if it can divide its work. It is at least least,
// and it is most if there is no limit.
func (s *Scheduler) Piece(least, most int) int {
	if s.rate == 0 {
		return most
	}
	return max(least, int(min(s.rate*s.step.Seconds(), float64(most))))
}

// Ask returns now if the class may hand down a piece at once, and otherwise the earliest time at which it may.
// The work has been ready since the given time, which is used only for Waited.
func (s *Scheduler) Ask(class Class, since, now time.Duration) time.Duration {
	if s.rate == 0 {
		return now
	}
	s.turnWindow(now)
	a := &s.classes[class]
	a.waited = max(a.waited, now-since)
	readyAt := s.idleAt - time.Duration(len(s.classes)-int(class))*s.step
	if readyAt <= now {
		a.floorAt = min(a.floorAt, now) // What a class takes of the spare rate is not held against its floor.
	} else if a.floor > 0 {
		readyAt = min(readyAt, a.floorAt)
	}
	return max(readyAt, now)
}

// Spend records that bytes have been handed down, whether or not they were asked for.
func (s *Scheduler) Spend(class Class, bytes int, now time.Duration) {
	s.turnWindow(now)
	a := &s.classes[class]
	a.bytes += float64(bytes)
	if s.rate == 0 {
		return
	}
	takes := float64(bytes) / s.rate * float64(time.Second)
	s.idleAt = min(max(s.idleAt, now)+time.Duration(takes), now+s.mostBacklog)
	if a.floor > 0 {
		a.floorAt = max(a.floorAt, now-s.step) + time.Duration(takes/a.floor) // A caller that woke late keeps a step.
	}
}

// Backlog is how long the resource needs for what has been handed down, if it serves at the rate that was set.
// A delay beyond that was made beneath the process, and is not the load's doing.
func (s *Scheduler) Backlog(now time.Duration) time.Duration { return max(s.idleAt-now, 0) }

// AtLeast raises the backlog to one that has been measured, so that the classes wait until that has drained.
func (s *Scheduler) AtLeast(backlog, now time.Duration) {
	s.idleAt = max(s.idleAt, now+min(backlog, s.mostBacklog))
}

// Waited is the longest that any of the class's work had been ready when it asked, in the last 100 to 200 ms.
func (s *Scheduler) Waited(class Class, now time.Duration) time.Duration {
	s.turnWindow(now)
	return max(s.classes[class].waited, s.classes[class].waitedBefore)
}

// Used is the bytes a second that the class has handed down, over about the last 100 ms.
func (s *Scheduler) Used(class Class, now time.Duration) float64 {
	s.turnWindow(now)
	a := &s.classes[class]
	stillCounts := 1 - float64(now-s.windowBegan)/float64(window)
	return (a.bytes + stillCounts*a.bytesBefore) / window.Seconds()
}

// Spare is the bytes a second that the class could have on top of what it uses: the rate, less the use of this
// class and the earlier ones, and less what the later ones use of their floors. It is infinite if there is no limit.
func (s *Scheduler) Spare(class Class, now time.Duration) float64 {
	if s.rate == 0 {
		return math.Inf(1)
	}
	spare := s.rate
	for other := range Class(len(s.classes)) {
		used := s.Used(other, now)
		if other > class {
			used = min(used, s.classes[other].floor*s.rate)
		}
		spare -= used
	}
	return max(spare, 0)
}

func (s *Scheduler) turnWindow(now time.Duration) {
	windows := (now - s.windowBegan) / window
	if windows <= 0 {
		return
	}
	s.windowBegan += windows * window
	for class := range s.classes {
		a := &s.classes[class]
		if windows > 1 {
			a.bytes, a.waited = 0, 0
		}
		a.bytesBefore, a.waitedBefore = a.bytes, a.waited
		a.bytes, a.waited = 0, 0
	}
}
