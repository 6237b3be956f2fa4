package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
)

// A Scrubber reads a chain's files back from the disk once, a piece at a time, while the chain is being written.
// It is for one goroutine, which may be any. It holds no file back: one that a new base has replaced is passed over.
type Scrubber struct {
	chain  *Chain
	number uint64 // of the file being read, or of the next
	reader *fileReader
}

// NewScrubber returns a Scrubber that is at the chain's base.
func (c *Chain) NewScrubber() *Scrubber { return &Scrubber{chain: c} }

// Covered is the index of the last entry that the chain now holds.
func (s *Scrubber) Covered() uint64 { return s.chain.published.Load().Index }

// Check reads about so many bytes, and reports whether it has reached the chain's end. Damage is a sentence, and ends it too.
// A file that cannot be read for another reason, such as a want of descriptors, is passed over.
func (s *Scrubber) Check(bytes int) (ended bool, found string) {
	latest := s.chain.published.Load()
	if first := max(latest.base, 1); s.number < first {
		s.Close()
		s.number = first
	}
	if s.number > latest.number {
		return true, ""
	}
	err := s.read(bytes)
	if err == nil {
		return false, ""
	}
	s.Close()
	number := s.number
	s.number++
	if errors.Is(err, fs.ErrNotExist) {
		err = damage("is missing")
	} else if errors.Is(err, syscall.EIO) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = damage(fmt.Sprintf("cannot be read (%v)", err))
	}
	if what, damaged := errors.AsType[damage](err); damaged && number >= s.chain.published.Load().base {
		return true, fmt.Sprintf("The checkpoint file %s %v.", fileName(number), what)
	}
	return false, ""
}

func (s *Scrubber) read(bytes int) (err error) {
	if s.reader == nil {
		if s.reader, err = openFile(s.chain.fs, s.number, true); err != nil {
			return err
		}
	}
	for from := s.reader.at; err == nil && s.reader.at-from < int64(bytes)/2; { // Chunks are a little short of a piece.
		_, err = s.reader.next()
	}
	return err
}

// Close lets go of the file being read.
func (s *Scrubber) Close() {
	if s.reader != nil {
		s.reader.file.Close()
		s.reader = nil
	}
}
