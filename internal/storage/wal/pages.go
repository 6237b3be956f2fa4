package wal

import (
	"os"
	"slices"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// kernelPageBytes is the unit in which the kernel caches files. Where that is larger, a commit must find its page cached.
// Writing such pages whole would fill a disk of 125 MB a second with 2,000 small commits.
var kernelPageBytes = int64(os.Getpagesize())

// pages writes the active segment in whole pages. To change part of a page that it has not cached, the kernel
// first reads the rest, so once memory is short a commit would wait for a read in every recycled segment.
//
// A write repeats the bytes before it in its first page, as the kernel would, and ends its last page with zeros.
// A crash may leave any version of a sector, and each has all that was synced.
type pages struct {
	first   []byte // the segment's first page, as far as it is written
	buffer  []byte // from the start of the page in which the written frames end
	written int    // how much of the buffer is in the file
}

// begin turns to a segment that holds only its header.
func (p *pages) begin(header []byte) {
	p.buffer = append(p.buffer[:0], header...)
	p.written = len(header)
}

func (p *pages) unwritten() int64 { return int64(len(p.buffer) - p.written) }

func (p *pages) addFrame(t *tip, payload ...[]byte) {
	p.buffer = appendFrame(p.buffer, t.salt, t.length, t.end+p.unwritten(), payload...)
}

// writeFrames changes nothing if it fails.
func (p *pages) writeFrames(t *tip) (err error) {
	if p.unwritten() == 0 {
		return nil
	}
	start := t.end - int64(p.written)
	if p.buffer, err = t.writePages(p.buffer, start); err != nil {
		return err
	}
	t.end += p.unwritten()
	if start == 0 {
		p.first = append(p.first[:0], p.buffer[:min(t.end, vfs.PageBytes)]...)
	}
	p.written = int(t.end % vfs.PageBytes)
	lastPage := p.buffer[len(p.buffer)-p.written:]
	if cap(p.buffer) > maxKeptBufferBytes {
		p.buffer = nil
	}
	p.buffer = append(p.buffer[:0], lastPage...)
	return nil
}

// writeMark vouches for the newest frames, which must all be synced, until there are newer ones.
func (p *pages) writeMark(t *tip) error {
	p.addFrame(t)
	marked, err := t.writePages(p.buffer, t.end-int64(p.written))
	p.buffer = marked[:p.written]
	return err
}

// recordSize puts in the header that the file has durably grown. The header lies within one
// sector, so a crash leaves the old one or the new.
func (p *pages) recordSize(t *tip, owner Owner) error {
	header := t.header(owner, t.size)
	copy(p.first, header)
	if t.end < vfs.PageBytes {
		copy(p.buffer, header)
	}
	if _, err := t.writePages(p.first, 0); err != nil {
		return err
	}
	t.recorded = t.size
	return nil
}

// writePages writes b at the start of a page, and zeros up to the end of a page or of the file.
// It returns b, which it may have moved to make room for them.
func (t *tip) writePages(b []byte, start int64) ([]byte, error) {
	end := start + int64(len(b))
	zeros := int(max(min(-end&(vfs.PageBytes-1), t.size-end), 0))
	padded := slices.Grow(b, zeros)[:len(b)+zeros]
	clear(padded[len(b):])
	_, err := t.file.WriteAt(padded, start)
	return padded[:len(b)], err
}
