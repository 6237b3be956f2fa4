package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A Scrubber reads back, once and a piece at a time, the synced records that a restart would replay. It is for one
// goroutine, which may be any. Like a Reader it holds no segment back, and passes over one that is released.
//
// Finished segments are read from the disk. The newest is read from the cache as far as that has it, since a commit would
// wait for pages that were dropped.
type Scrubber struct {
	log  *Log
	left []segment // as they were when it began, so that it ends however fast the log grows
	at   *found    // in the first of those
}

// NewScrubber returns a Scrubber of the segments that a checkpoint at index covered does not make needless.
func (l *Log) NewScrubber(covered uint64) *Scrubber {
	l.filing.Lock() // A postponed Resume may be listing the segments.
	defer l.filing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	first := 0
	for i, s := range l.live {
		if s.after <= covered {
			first = i
		}
	}
	return &Scrubber{log: l, left: slices.Clone(l.live[first:])}
}

// Check reads about so many bytes, and reports whether it has reached its end. Damage is a sentence, and ends it too.
// The log then leaves a damaged segment at its next write, so that a checkpoint can make that needless.
func (s *Scrubber) Check(bytes int) (ended bool, found string) {
	if len(s.left) == 0 {
		return true, s.checkReady()
	}
	current := s.left[0]
	err := s.read(current, int64(bytes))
	if errors.Is(err, errEnough) {
		return false, ""
	}
	s.dropCache(current)
	s.left, s.at = s.left[1:], nil
	if errors.Is(err, fs.ErrNotExist) {
		err = Damage("is missing")
	} else if isDamage(err) {
		err = Damage(fmt.Sprintf("cannot be read (%v)", err))
	}
	if what, damaged := errors.AsType[Damage](err); damaged && s.log.condemn(current.number) {
		return true, fmt.Sprintf("The log file %s %v.", segmentName(current.number), what)
	}
	return false, ""
}

// read returns errEnough if there is more of the segment, and nil at the end of a sound one.
func (s *Scrubber) read(current segment, bytes int64) (err error) {
	if s.at == nil {
		s.dropCache(current)
		if s.at, err = examine(s.log.fs, current.number, s.log.owner, false); err != nil {
			return err
		}
		if s.at.opening == nil {
			return Damage("has a corrupt beginning")
		}
		if len(s.left) == 1 && s.at.size < current.size { // Only the newest must keep its unused end.
			return Damage("has been cut short")
		}
		s.at.length = headerBytes + openingBytes
	}
	from := s.at.length
	err = s.at.furtherRecords(s.log.fs, current.length, func(Record) error {
		if s.at.length-from >= bytes {
			return errEnough
		}
		return nil
	})
	if err == nil && s.at.length < current.length {
		return Damage(fmt.Sprintf("is corrupt at byte %d", s.at.length))
	}
	return err
}

// dropCache also follows the reading, which leaves the file cached in large pieces that a later commit would write whole.
func (s *Scrubber) dropCache(current segment) {
	if len(s.left) == 1 {
		return
	}
	if file, err := s.log.fs.Open(segmentName(current.number)); err == nil {
		_ = file.DropCache() // If it fails, the cache is checked in the disk's place.
		file.Close()
	}
}

// checkReady examines the segment that the writer will use next, without which a restart would take the log for damaged too.
// It holds no record yet, so one that is not sound is made again under the same number.
func (s *Scrubber) checkReady() (found string) {
	l := s.log
	l.filing.Lock()
	defer l.filing.Unlock()
	if !l.resumed {
		return ""
	}
	l.mu.Lock()
	next := l.ready
	l.mu.Unlock()
	if next != nil {
		f, err := examine(l.fs, next.number, l.owner, false)
		if err == nil && f.intact && !f.corrupt && f.size >= f.recorded || err != nil && !isDamage(err) || !l.takeBack(next) {
			return ""
		}
		next.file.Close()
		l.nextNumber = next.number
	}
	number := l.nextNumber
	if l.pointer != vfs.NumberedName(pointerPrefix, number) { // or else this one has been taken back, now or earlier
		return ""
	}
	_ = l.failUnlessFull(l.makeReady(l.nextSize(), false)) // Prepare tries again.
	return fmt.Sprintf("The log file %s, which was ready for use, is missing or damaged.", segmentName(number))
}

// takeBack reports whether a segment was still waiting for the writer, which will then not use it.
func (l *Log) takeBack(next *tip) bool {
	l.claiming.Lock()
	defer l.claiming.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ready != next {
		return false
	}
	l.ready = nil
	return true
}

// isDamage tells the errors of reading a file that speak of the file from those that speak of the process, such as a lack of descriptors.
func isDamage(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// condemn reports whether a segment is still part of the log. If so the writer leaves it, and it is never used again.
func (l *Log) condemn(number uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	live := slices.ContainsFunc(l.live, func(s segment) bool { return s.number == number })
	if live && !slices.Contains(l.condemned, number) {
		l.condemned = append(l.condemned, number)
	}
	if live {
		l.leave.Store(number)
	}
	return live
}
