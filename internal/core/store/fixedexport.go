package store

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"
)

// A plain export ends only by outrunning the history, which some commands fill far faster than they fill the log. A put that
// keeps a value of 1 MB logs a few bytes. A fixed export instead ends with the state as it was when the export began, and
// the importer goes on from there by the log. It omits nothing, so its importer can serve at once.
//
// Compaction does not wait for it. The records that it has yet to send are set aside as they are freed, up to a limit in bytes.
// Past the limit it is dropped, and the next call fixes a later end, from the same cursor.

// ExportFixed is Export for a copy that need not outrun the writes. All such exports together set aside about so many bytes at most.
func (s *Store) ExportFixed(from Cursor, buf []byte, asideBytes int64) (Chunk, error) {
	s.exporter.asideLimit = asideBytes
	return s.exporter.next(from, buf, fixedExport)
}

// mayFixEnd reports whether an export can settle on the present state. One that is overtaken needs its short lists until it has reached the history.
func (x *exporter) mayFixEnd(at cursor) bool {
	s := x.from
	return (at.Horizon != overtaken || at.Seq >= s.historySeq) && !s.Deleting() && !s.LacksHistory()
}

// setAside holds the freed records that one fixed export still needs. The zero value holds none.
type setAside struct {
	records btree.Map[uint64, asideRecord] // by seq
	// values has each key's latest. The versions that keep a value share it, so they cost little more than their log.
	values map[string][]byte
	bytes  int64 // of all that it has ever held, less the ownBytes of what has been sent
}

type asideRecord struct {
	header     record
	key, value []byte
	ownBytes   int64
}

func (a *setAside) add(r *record, key, value []byte) {
	shared, known := a.values[string(key)]
	if !known || !bytes.Equal(shared, value) {
		if a.values == nil {
			a.values = map[string][]byte{}
		}
		shared = slices.Clone(value)
		a.values[string(key)] = shared
		a.bytes += int64(len(key) + len(value) + maxRecordPrefix)
	}
	a.records.Set(r.Seq, asideRecord{header: *r, key: slices.Clone(key), value: shared})
	a.bytes += int64(len(key)) + markerOverhead
}

// addUnshared adds a record whose memory is free again once it has been sent.
func (a *setAside) addUnshared(r *record, key, value []byte) {
	own := int64(len(key)+len(value)) + markerOverhead
	a.records.Set(r.Seq, asideRecord{header: *r, key: slices.Clone(key), value: slices.Clone(value), ownBytes: own})
	a.bytes += own
}

// setAsideIfNeeded is given a record that is about to be freed.
func (x *exporter) setAsideIfNeeded(r *record) {
	t := &x.from.table
	var held int64
	for _, e := range x.unfinished {
		unsent := e.next <= r.Seq && r.Seq < e.header.Next.Seq
		switch {
		case !e.kind.setsAside() || !unsent || r.Until != 0 && obsolete(r.Rev, r.Until, e.header.Compacted):
		case e.kind.omits() && replacedBy(r, e.revision):
			t.checkHeader(r)
			e.aside.addUnshared(r, t.keyOf(r), nil)
		case e.kind.omits(): // It needs one value of each key.
			e.aside.addUnshared(r, t.keyOf(r), t.checkedValue(r))
		default:
			e.aside.add(r, t.keyOf(r), t.checkedValue(r))
		}
		held += e.aside.bytes
	}
	for held > x.asideLimit { // The least recently used goes first, since its importer may have left.
		oldest := x.unfinished[slices.IndexFunc(x.unfinished, func(e *smallExport) bool { return e.aside.bytes > 0 })]
		held -= oldest.aside.bytes
		x.endSmall(func(e *smallExport) bool { return e == oldest })
	}
}

// appendRecords merges those that are set aside with those that the store still has.
func (a *setAside) appendRecords(w *recordWriter, s *Store, b []byte, room int) []byte {
	for end := w.end; ; {
		seq, r, held := a.records.Min()
		if w.end = end; held {
			w.end = seq
		}
		b = w.appendRecords(s, b, room)
		size := maxRecordPrefix + len(r.key) + len(r.value)
		if !held || w.next < seq || !w.fits(size, room) {
			return b
		}
		if replacedBy(&r.header, w.omitUntil) {
			b = appendHollow(b, &r.header, r.key)
			w.omittedUntil = max(w.omittedUntil, r.header.Until)
		} else {
			b = appendRecord(b, &r.header, r.key, r.value)
		}
		a.records.Delete(seq)
		a.bytes -= r.ownBytes
		w.next = seq + 1
		w.used += size
	}
}
