package wal

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// maxBookmarks covers a few peers, each of which may ask again for a window of pieces that it has been sent.
const maxBookmarks = 256

var errEnough = errors.New("enough has been read")

// A Span is some committed entries of one term. The term tells them from any that they replaced.
type Span struct {
	After, Last, Term uint64
	// Bytes is about how much of them is wanted.
	Bytes int
}

// A Reader reads synced entries back while the log is being written. It is for one goroutine, which may be any.
//
// It holds no segment back. One that is recycled under it has another salt, so the read fails and is never wrong.
type Reader struct {
	log       *Log
	bookmarks []bookmark // where the latest reads ended, so that the next need not search
}

// A bookmark is the place of the record that has an entry.
type bookmark struct {
	index, segment uint64
	offset         int64
}

// NewReader returns a Reader of l.
func (l *Log) NewReader() *Reader { return &Reader{log: l} }

// Read returns the first entries of a span: at least one, or an error.
func (r *Reader) Read(span Span) ([]*raftpb.Entry, error) {
	r.log.mu.Lock()
	live := slices.Clone(r.log.live)
	r.log.mu.Unlock()

	from := r.start(span.After, live)
	c := collector{span: span}
	for _, s := range live {
		if s.number < from.segment {
			continue
		}
		f, err := examine(r.log.fs, s.number, r.log.owner, false)
		if err != nil {
			return nil, err
		}
		f.length = headerBytes + openingBytes
		if s.number == from.segment {
			f.length = from.offset
		}
		err = f.furtherRecords(r.log.fs, s.length, func(record Record) error { return c.take(record, f) })
		switch {
		case errors.Is(err, errEnough):
			r.bookmarks = append(r.bookmarks[max(len(r.bookmarks)+1-maxBookmarks, 0):], c.end)
			return c.entries, nil
		case err != nil:
			return nil, err
		case f.length < s.length:
			return nil, fmt.Errorf("the log file %s cannot be read at byte %d", segmentName(s.number), f.length)
		}
	}
	return nil, fmt.Errorf("entry %d is not in the log", c.next())
}

// start returns the latest place from which all the entries after an index are still to come.
func (r *Reader) start(after uint64, live []segment) (best bookmark) {
	for _, s := range live {
		if s.after <= after {
			best = bookmark{segment: s.number, offset: headerBytes + openingBytes}
		}
	}
	for _, b := range r.bookmarks {
		if b.index <= after && b.segment == best.segment && b.offset > best.offset {
			best = b
		}
	}
	return best
}

// A collector picks a span's entries from records.
type collector struct {
	span    Span
	entries []*raftpb.Entry
	bytes   int64
	end     bookmark
}

func (c *collector) next() uint64 { return c.span.After + uint64(len(c.entries)) + 1 }

func (c *collector) take(record Record, in *found) error {
	for _, e := range record.Entries {
		if PositionOf(e) != (Position{c.next(), c.span.Term}) {
			continue
		}
		c.bytes += EntryBytes(e)
		if len(c.entries) > 0 && c.bytes > int64(c.span.Bytes) {
			return errEnough
		}
		c.entries = append(c.entries, e)
		c.end = bookmark{index: e.GetIndex(), segment: in.number, offset: in.length}
		if e.GetIndex() == c.span.Last {
			return errEnough
		}
	}
	return nil
}
