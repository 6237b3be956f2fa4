package wal

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// readBytes is the size of the buffers used to read a segment.
const readBytes = 256 << 10

// A found is a segment file, as recovery finds it.
type found struct {
	segment
	salt     uint64
	intact   bool     // the header is
	format   uint32   // the header's
	recorded int64    // the size in the header
	corrupt  bool     // the frame at length is bad, and was not torn
	opening  *opening // nil if unwritten, torn or corrupt
}

// examine reads a segment's header and opening. With distrust it first makes
// sure that what can be read is what the disk holds: the last program may have
// been killed before a sync, or seen one fail.
func examine(fs vfs.FS, number uint64, owner Owner, distrust bool) (*found, error) {
	file, err := fs.Open(segmentName(number))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if distrust {
		if err := errors.Join(file.Sync(), file.DropCache()); err != nil {
			return nil, err
		}
	}
	f := &found{segment: segment{number: number}}
	if f.size, err = file.Size(); err != nil {
		return nil, err
	}
	b := make([]byte, headerBytes+openingBytes)
	if _, err := file.ReadAt(b, 0); err != nil && err != io.EOF {
		return nil, err
	}
	h, err := decodeHeader(b)
	switch {
	case err != nil && err != errMalformed:
		return nil, err
	case err == nil && h.owner != owner:
		return nil, &OwnerError{Found: h.owner, Wanted: owner}
	case err != nil || h.number != number:
		f.salt = le.Uint64(b[headerBytes:]) // the first frame's: good enough to salvage a vote
		return f, nil
	}
	f.salt, f.intact, f.format, f.recorded = h.salt, true, h.format, h.size
	first, err := readFrame(bytes.NewReader(b[headerBytes:]), f.salt, headerBytes, min(f.size, int64(len(b))))
	if o, err := decodeOpening(first.payload); err == nil {
		f.opening, f.after = &o, o.last.Index
	}
	f.corrupt = first.corrupt
	return f, err
}

// records passes on the records after the opening, up to offset limit or the
// first bad frame, and leaves in f.length the end of the last one accepted.
func (f *found) records(fs vfs.FS, limit int64, visit func(Record) error) error {
	f.length = headerBytes + openingBytes
	return f.furtherRecords(fs, limit, visit)
}

// furtherRecords is records, from f.length on.
func (f *found) furtherRecords(fs vfs.FS, limit int64, visit func(Record) error) error {
	file, err := fs.Open(segmentName(f.number))
	if err != nil {
		return err
	}
	defer file.Close()
	limit = min(limit, f.size)
	in := bufio.NewReaderSize(io.NewSectionReader(file, f.length, f.size), int(min(f.size, readBytes)))
	for {
		next, err := readFrame(in, f.salt, f.length, limit)
		if next.payload == nil {
			f.corrupt = next.corrupt
			return err
		}
		r, err := decodeRecord(next.payload)
		if err != nil {
			return Damage("it holds a malformed record")
		}
		if err := visit(r); err != nil {
			return err
		}
		f.length += next.bytes
	}
}

// salvage searches from an offset for frames, wherever they lie. It returns the
// most that any of them says was synced, and passes on the states among them.
func (f *found) salvage(fs vfs.FS, from int64, visit func(State)) (synced int64, err error) {
	if f.salt == 0 {
		return 0, nil
	}
	file, err := fs.Open(segmentName(f.number))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	salt := le.AppendUint64(nil, f.salt)
	buffer := make([]byte, min(f.size, readBytes))
	for from+frameHeaderBytes <= f.size {
		window := buffer[:min(f.size-from, readBytes)]
		if _, err := file.ReadAt(window, from); err != nil {
			return 0, err
		}
		for rest := window; ; rest = rest[1:] {
			i := bytes.Index(rest, salt)
			if i < 0 {
				break
			}
			rest = rest[i:]
			at := from + int64(len(window)-len(rest))
			next, err := readFrame(io.NewSectionReader(file, at, f.size), f.salt, at, f.size)
			if err != nil {
				return 0, err
			}
			synced = max(synced, next.synced)
			if at == headerBytes {
				if o, err := decodeOpening(next.payload); err == nil {
					visit(o.state)
				}
			} else if r, err := decodeRecord(next.payload); err == nil && r.State != nil {
				visit(*r.State)
			}
		}
		from += int64(len(window) - len(salt) + 1)
	}
	return synced, nil
}
