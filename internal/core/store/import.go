package store

import (
	"fmt"
	"slices"

	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

// An Importer fills a store from the chunks of another's export.
//
// Invariants:
//   - From the first chunk until Finish is done the store is not Whole, and belongs to the importer.
//   - The store then has exactly the exporter's state, which its hash confirms.
//   - A chunk with a bad checksum, or out of order, changes nothing.
//   - None of a chunk's bytes is kept.
type Importer struct {
	into *Store

	partial  bool
	held     cursor        // what the store holds while it is partial
	arriving codec.Decoder // the parts of the small state, likewise
	arrived  progress
	sweeping *sweep  // of a short list
	ending   *ending // once the final chunk has come
	swept    int64
	spent    int64 // by the last record; the store learns its own only from the small state

	unordered bool // see PostponeOrder

	parsed Parsed // for its memory
}

// Importer returns the store's. Reset starts it afresh.
func (s *Store) Importer() *Importer { return &s.importer }

// Import takes the next chunk of an export. The store must hold at least what the chunk's cursor
// says; it may hold more, but not more than the exporter of the final chunk.
func (s *Store) Import(data []byte) (next Cursor, final bool, err error) {
	return s.importer.finishIfFinal(s.importer.Receive(data))
}

// Add is Store.Import, for a chunk that another goroutine has made ready.
func (m *Importer) Add(chunk *Parsed) (next Cursor, final bool, err error) {
	return m.finishIfFinal(m.receive(chunk))
}

func (m *Importer) finishIfFinal(next Cursor, final bool, err error) (Cursor, bool, error) {
	for done := !final; !done && err == nil; {
		done, err = m.Finish(maxListedAtOnce)
	}
	if err != nil {
		return nil, false, err
	}
	return next, final, nil
}

// Receive is Store.Import for a caller that must not be kept long. The final chunk can leave millions of
// deleted keys to be removed, so after it the store is not Whole until Finish is done.
func (m *Importer) Receive(data []byte) (next Cursor, final bool, err error) {
	defer m.parsed.forget()
	if err := m.parsed.Parse(data); err != nil {
		return nil, false, err
	}
	return m.receive(&m.parsed)
}

func (m *Importer) receive(chunk *Parsed) (next Cursor, final bool, err error) {
	s := m.into
	h := chunk.header
	if err := s.checkFormat(h.Format); err != nil {
		return nil, false, err
	}
	held := m.held
	if !m.partial {
		held = cursor{Seq: s.nextSeq, Index: s.index}
		if s.nextSeq == 1 {
			held.Horizon = h.Next.Horizon
		}
	}
	switch {
	case h.From > s.nextSeq:
		return nil, false, fmt.Errorf("%w: the chunk starts at record %d, but this store ends before %d", ErrCorrupt, h.From, s.nextSeq)
	case chunk.before.Bytes > 0 && (chunk.before != m.arrived || h.Next.Index != m.held.Index):
		return nil, false, fmt.Errorf("%w: a part of the small state is out of order", ErrCorrupt)
	case len(chunk.smallState) > 0 && (h.Next.Index < held.Index || h.Next.Seq < s.nextSeq):
		return nil, false, ErrCursorAhead
	case h.Next.Horizon != overtaken && held.needs(position{rev: h.ForgottenRev, seq: h.ForgottenSeq}):
		// The exporter checked only its own cursor, but this store may hold older keys.
		return nil, false, ErrNotEmpty
	}
	s.dropDeletions()
	s.exporter.endSmall(func(*smallExport) bool { return true })
	s.readings = nil
	m.partial = true
	m.ending = nil
	s.Release() // A sweep passes over what Tidy has not reached, so nothing may hold Tidy back.
	s.epoch++
	s.retention.Forget()
	s.table.turnover = mvcc.NewTurnover(&s.table.arena, &s.table.bySeq)
	s.compacted, s.historyLimit = max(s.compacted, h.Compacted), max(h.HistoryLimit, 1)
	s.gc.raiseForgotten(position{rev: h.ForgottenRev, seq: h.ForgottenSeq})

	added, err := m.addRecords(chunk.records)
	if err != nil {
		return nil, false, err
	}
	s.nextSeq = max(s.nextSeq, h.Next.Seq)
	m.held = cursor{Seq: s.nextSeq, Horizon: min(held.Horizon, h.Next.Horizon), Index: max(held.Index, h.Next.Index)}
	// A chunk of large values must free as much as it brought, though small records be first in line.
	s.CollectGarbage(2*added + int(int64(h.RecordBytes)/index.RecordBytes) + extraTrimPerApply)
	// A list that comes while another is being worked on can be dropped, since the lists go round.
	if m.sweeping == nil && len(chunk.list) > 0 {
		m.sweeping = newSweep(new(codec.NewDecoder(slices.Clone(chunk.list))))
	}
	if m.sweeping != nil && m.sweeping.step(s, 4*len(chunk.list)+extraTrimPerApply) {
		m.sweeping = nil
	}
	m.takeSmallState(chunk)
	if h.Final {
		m.ending = &ending{smallState: m.arriving, format: h.Format, secret: chunk.secret}
		if h.Next.Horizon == overtaken {
			m.ending.sweep = newSweep(&m.ending.smallState)
		}
		m.arriving, m.arrived, m.sweeping = codec.Decoder{}, progress{}, nil
	}
	return h.cursorAfter(cursorDetail{small: m.arrived, listed: chunk.listed}), h.Final, nil
}

// PostponeOrder makes the imports into an empty store quicker, by leaving the order of keys to Order. Until that is
// called the store may only be imported into or reset, even if it is Whole. It does nothing to a store whose keys are in order.
func (m *Importer) PostponeOrder() { m.unordered = m.into.table.byKey.Empty() }

// Order does what PostponeOrder has left, if anything.
func (m *Importer) Order(run index.Runner) {
	if m.unordered {
		m.into.table.byKey.Build(&m.into.table.byHash, run)
		m.unordered = false
	}
}

// Index is the entry that the chunks so far are as of. The whole state will be as of no earlier one.
func (m *Importer) Index() uint64 {
	if m.partial {
		return m.held.Index
	}
	return m.into.index
}

// Crowded reports whether the store holds more than its share of the memory. See WithLists.
func (m *Importer) Crowded() bool {
	limit := m.into.limits.ArenaBytes
	return limit > 0 && int64(m.into.table.arena.Used()) > limit
}

// Swept counts the keys that imports have removed without a marker, since the last Reset.
func (m *Importer) Swept() int64 { return m.swept }

// An ending is what remains of an import once every chunk has come.
type ending struct {
	smallState codec.Decoder
	format     uint8
	secret     auth.Secret
	sweep      *sweep // of the list that it begins with, if any
}

// Finish does about budget records' worth of the work that Receive left after a final
// chunk. It reports whether that is done, and the store Whole.
func (m *Importer) Finish(budget int) (done bool, err error) {
	s := m.into
	e := m.ending
	if e == nil {
		return false, fmt.Errorf("%w: the final chunk has not come", ErrCorrupt)
	}
	if e.sweep != nil {
		// Tidy goes first, so that every dead key is down to one record.
		if s.CollectGarbage(budget) {
			return false, nil
		}
		if !e.sweep.step(s, max(budget, 1)) {
			return false, nil
		}
	}
	m.ending = nil
	if err := m.restoreSmallState(&e.smallState, e.format); err != nil {
		return false, err
	}
	s.setTokenSecret(e.secret)
	m.partial = false
	return true, nil
}

func (m *Importer) addRecords(records []importedRecord) (added int, err error) {
	s := m.into
	var hashes [prefetch.Window]uint32
	s.batch = s.batch[:0] // the new keys
	if !m.unordered {
		defer func() { s.table.byKey.AddAll(s.batch) }()
	}
	for window := range slices.Chunk(records, prefetch.Window) {
		for i := range window {
			hashes[i] = s.table.byHash.PrefetchBucket(window[i].key)
		}
		s.table.byHash.PrefetchKeys(hashes[:len(window)])
		for i := range window {
			r := &window[i]
			if i+1 < len(window) {
				prefetch.Slice(window[i+1].value, prefetch.BodyBytes)
			}
			if r.Seq < s.nextSeq {
				continue
			}
			if r.Rev < s.rev {
				return added, fmt.Errorf("%w: revision %d after %d", ErrCorrupt, r.Rev, s.rev)
			}
			if r.Entry = s.table.find(r.key); r.Entry == 0 {
				r.Entry = s.table.addUnorderedEntry(r.key)
				s.batch = append(s.batch, r.Entry)
			}
			s.table.addRecord(&r.record, r.value)
			s.rev, s.nextSeq = r.Rev, r.Seq+1
			s.hollowUntil = max(s.hollowUntil, r.hollowUntil)
			s.shedder.cameHollow = max(s.shedder.cameHollow, r.hollowUntil)
			m.spent = r.Spent
			added++
		}
	}
	return added, nil
}
