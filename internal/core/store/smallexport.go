package store

import (
	"hash/crc32"
	"slices"

	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

const (
	// An export of the small state is dropped when this many newer ones have been used, or when
	// nobody has asked for its next part in so much logged time. Its importer then starts another.
	maxSmallExports       = 12
	smallExportIdleMillis = 30_000
	// stalledExportMillis takes the place of that when memory is short.
	stalledExportMillis = 1000
)

// A smallExport encodes the small state as it was at one moment, a part at a time, while entries
// are applied. With a large fleet that state is tens of megabytes, which would stop the loop for
// too long.
type smallExport struct {
	header chunkHeader // the same for all its parts
	sent   progress
	// A lean or a fixed export begins one early. The records from next up to the header's then go first.
	kind     exportKind
	aside    setAside
	next     uint64
	revision int64
	spent    int64

	usedAt int64
	stages codec.Stages

	list listWriter // of the records, if the export is overtaken

	sessions *session.Export
	secret   auth.Secret
}

// A progress identifies the bytes of a small state so far. Replicas encode the same state in
// different orders, so their number alone would not do.
type progress struct {
	Bytes uint64
	Sum   uint32
}

func (p progress) after(part []byte) progress {
	return progress{p.Bytes + uint64(len(part)), crc32.Update(p.Sum, castagnoli, part)}
}

func (x *exporter) beginSmall(h chunkHeader) *smallExport {
	s := x.from
	e := &smallExport{header: h, next: h.Next.Seq, revision: s.rev, spent: s.spent, sessions: s.sessions.BeginExport(), secret: s.tokenSecret}
	head := codec.AppendNumbers(nil, int64(s.Hash()), int64(s.index), int64(s.term),
		s.rev, s.spent, s.explicit, int64(s.historySeq), s.compactedSpent, s.clock, s.quotaLimit, int64(s.grants), int64(s.leases.Records()))
	rest := x.appendFloorsAndSkips(s.exportLineage(nil))
	rest = s.alarms.export(s.exportRoster(s.exportDeletions(rest)))
	if s.auth != nil {
		rest = codec.AppendNumbers(codec.AppendBlob(rest, s.auth.Encode()), int64(s.auth.History()), 0)
	}
	if h.Next.Horizon == overtaken {
		e.list = listWriter{end: s.nextSeq, compacted: s.compacted}
		e.stages = append(e.stages, e.list.stage(&s.table))
	}
	e.stages = append(e.stages, s.locks.WithdrawableStage(s.lockRules()))
	e.stages = append(e.stages, codec.BytesStage(&head), s.leases.Stage())
	e.stages = append(e.stages, s.versionedStages()...)
	e.stages = append(e.stages, e.sessions.Append, codec.BytesStage(&rest))
	return e
}

// takeSmall returns the export that a cursor is in the middle of, or nil.
func (x *exporter) takeSmall(at cursor, held progress, kind exportKind) *smallExport {
	// The history that an export ends with may have no gaps.
	x.endSmall(func(e *smallExport) bool {
		return e.kind == leanExport && e.hasRecordsLeft() && e.next < x.from.historySeq
	})
	i := slices.IndexFunc(x.unfinished, func(e *smallExport) bool {
		return e.reached() == at && e.sent == held && (kind == e.kind || !e.hasRecordsLeft())
	})
	if i < 0 {
		return nil
	}
	e := x.unfinished[i]
	x.unfinished = slices.Delete(x.unfinished, i, i+1)
	return e
}

func (e *smallExport) reached() cursor {
	at := e.header.Next
	at.Seq = e.next
	return at
}

func (e *smallExport) hasRecordsLeft() bool { return e.next < e.header.Next.Seq }

// keepSmall holds an unfinished export until its next part is asked for.
func (x *exporter) keepSmall(e *smallExport) {
	e.usedAt = x.from.clock
	x.unfinished = append(x.unfinished, e)
	if len(x.unfinished) > maxSmallExports {
		oldest := x.unfinished[0]
		x.endSmall(func(e *smallExport) bool { return e == oldest })
	}
}

func (x *exporter) expire(clock int64) {
	x.endSmall(func(e *smallExport) bool { return clock-e.usedAt > smallExportIdleMillis })
}

// EndStalledExports frees the leases and results that have been set aside for those.
func (s *Store) EndStalledExports() {
	s.exporter.endSmall(func(e *smallExport) bool { return s.clock-e.usedAt > stalledExportMillis })
}

func (x *exporter) endSmall(ends func(*smallExport) bool) {
	for _, e := range x.unfinished {
		if ends(e) {
			x.from.sessions.EndExport(e.sessions)
		}
	}
	x.unfinished = slices.DeleteFunc(x.unfinished, ends)
}

// willFree must be called before a record is freed, and before its key is.
func (x *exporter) willFree(at ref) {
	x.outdating.willFree(&x.from.table, x.from.table.record(at))
	for _, e := range x.unfinished {
		e.list.willFree(x.from.table.record(at))
	}
	x.setAsideIfNeeded(x.from.table.record(at))
}

// appendPart appends at least one byte, unless none is left.
func (e *smallExport) appendPart(b []byte, limit int) (_ []byte, last bool) {
	from := len(b)
	b, last = e.stages.Append(b, max(limit, from+1))
	e.sent = e.sent.after(b[from:])
	return b, last
}
