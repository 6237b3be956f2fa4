package store

import (
	"hash/crc32"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// An export of the small state is dropped when this many newer ones have been used, or when
	// nobody has asked for its next part in so much logged time. Its importer then starts another.
	maxSmallExports       = 12
	smallExportIdleMillis = 30_000
)

// A smallExport encodes the small state as it was at one moment, a part at a time, while entries
// are applied. With a large fleet that state is tens of megabytes, which would stop the loop for
// too long. Nothing is copied at the start: whatever is about to change before it has been
// encoded is set aside first. So it holds at most one copy of the sessions, and shares the results.
type smallExport struct {
	header chunkHeader // the same for all its parts
	sent   progress
	usedAt int64
	// stages are the sections that are left. Each appends until b is about limit bytes long.
	stages []func(b []byte, limit int) (_ []byte, done bool)

	list listWriter // of the records, if the export is overtaken

	uses     uint64 // a session with a higher use number is new, or has been set aside
	place    uint32 // the sweep's, in the session table
	setAside map[uint64]bool
	sessions []byte // those set aside
	kept     queueExport
	stubs    queueExport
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

func (s *Store) beginSmallExport(h chunkHeader) *smallExport {
	ss := &s.sessions
	e := &smallExport{header: h, uses: ss.uses, setAside: map[uint64]bool{},
		kept: newQueueExport(&ss.kept), stubs: newQueueExport(&ss.stubs)}
	head := appendNumbers(nil, int64(s.Hash()), int64(s.index), int64(s.term),
		s.rev, s.spent, s.explicit, int64(s.historySeq), s.compactedSpent, s.clock, s.quotaLimit, int64(s.grants), int64(s.Leases()))
	sessionsHead := appendNumbers(nil, int64(ss.minBorn), int64(ss.uses), int64(ss.table.len))
	keptHead, stubsHead := appendNumbers(nil, int64(ss.kept.len)), appendNumbers(nil, int64(ss.stubs.len))
	rest := s.alarms.export(s.exportRoster(s.exportDeletions(s.exportFloorsAndSkips(s.exportLineage(nil)))))
	if s.auth != nil {
		rest = appendNumbers(appendBlob(rest, s.auth.Encode()), int64(s.auth.History()), 0)
	}
	if h.Next.Horizon == overtaken {
		e.list = listWriter{end: s.nextSeq, compacted: s.compacted}
		e.stages = append(e.stages, e.list.stage(&s.table))
	}
	e.stages = append(e.stages, s.withdrawable.stage())
	e.stages = append(e.stages, bytesStage(&head), leasesStage(s.leases.Snapshot()),
		bytesStage(&sessionsHead), e.sweep(&ss.table), bytesStage(&e.sessions),
		bytesStage(&keptHead), e.kept.stage, bytesStage(&stubsHead), e.stubs.stage, bytesStage(&rest))
	return e
}

// takeSmallExport returns the export that a cursor is in the middle of, or nil.
func (s *Store) takeSmallExport(at cursor, held progress) *smallExport {
	i := slices.IndexFunc(s.sessions.exports, func(e *smallExport) bool { return e.header.Next == at && e.sent == held })
	if i < 0 {
		return nil
	}
	e := s.sessions.exports[i]
	s.sessions.exports = slices.Delete(s.sessions.exports, i, i+1)
	return e
}

// keepSmallExport has an unfinished export told of every change from now on.
func (s *Store) keepSmallExport(e *smallExport) {
	ss := &s.sessions
	if e.usedAt, ss.exports = s.clock, append(ss.exports, e); len(ss.exports) > maxSmallExports {
		ss.exports = slices.Delete(ss.exports, 0, 1)
	}
}

func (ss *sessions) expireExports(clock int64) {
	ss.exports = slices.DeleteFunc(ss.exports, func(e *smallExport) bool { return clock-e.usedAt > smallExportIdleMillis })
}

// appendPart appends at least one byte, unless none is left.
func (e *smallExport) appendPart(b []byte, limit int) (_ []byte, last bool) {
	from := len(b)
	limit = max(limit, from+1)
	for done := true; done && len(e.stages) > 0; {
		if b, done = e.stages[0](b, limit); done {
			e.stages[0], e.stages = nil, e.stages[1:]
		}
	}
	e.sent = e.sent.after(b[from:])
	return b, len(e.stages) == 0
}

func bytesStage(rest *[]byte) func([]byte, int) ([]byte, bool) {
	return func(b []byte, limit int) ([]byte, bool) {
		n := min(len(*rest), max(limit-len(b), 0))
		b, *rest = append(b, (*rest)[:n]...), (*rest)[n:]
		return b, len(*rest) == 0
	}
}

func (e *smallExport) sweep(t *sessionTable) func([]byte, int) ([]byte, bool) {
	end := uint32(len(t.blocks) * blockSessions)
	return func(b []byte, limit int) ([]byte, bool) {
		for ; e.place < end && len(b) < limit; e.place++ {
			if s := t.at(e.place); s.id != 0 && e.lacks(s) {
				b = e.appendSession(b, s)
			}
		}
		return b, e.place == end
	}
}

// lacks reports whether a session that the sweep has not passed is still to be encoded.
func (e *smallExport) lacks(s *session) bool { return s.use <= e.uses && !e.setAside[s.id] }

func (e *smallExport) appendSession(b []byte, s *session) []byte {
	b = appendNumbers(b, int64(s.id), int64(s.use), int64(s.lowest), int64(s.minBorn), int64(s.maxBorn), s.lastUsed,
		withParty(uint8(min(s.small.len(), manyResults)), s.owner.party()))
	if s.small.len() >= manyResults {
		b = appendNumbers(b, int64(s.small.len()))
	}
	for i := range s.small.len() {
		result := s.small.at(i)
		b = appendNumbers(b, int64(result.sequence))
		b = appendBlob(b, result.body())
	}
	return b
}

// willChange must be called before a session that was there at the last Apply is changed or removed.
func (ss *sessions) willChange(s *session) {
	for _, e := range ss.exports {
		if e.lacks(s) && ss.table.placeOf(s) >= e.place {
			e.sessions, e.setAside[s.id] = e.appendSession(e.sessions, s), true
		}
	}
}

// willUnlist must be called before a result leaves its queue.
func (ss *sessions) willUnlist(n *node[outcome]) {
	for _, e := range ss.exports {
		if n.item.stub {
			e.stubs.willRemove(n)
		} else {
			e.kept.willRemove(n)
		}
	}
}

// A queueExport keeps the order of its queue, which decides what is forgotten first.
type queueExport struct {
	next       *node[outcome] // the first still in the queue that has not been encoded
	done, last uint64         // serial numbers
	removed    btree.Map[uint64, exportedOutcome]
}

type exportedOutcome struct {
	session, sequence uint64
	payer             uint32
	result            Result
}

func newQueueExport(q *queue[outcome]) queueExport {
	if q.len == 0 {
		return queueExport{}
	}
	return queueExport{next: q.first, last: q.last.item.serial}
}

func (o *outcome) exported() exportedOutcome {
	return exportedOutcome{o.session.id, o.sequence, o.payer, o.result}
}

func (q *queueExport) willRemove(n *node[outcome]) {
	if o := &n.item; q.done < o.serial && o.serial <= q.last {
		q.removed.Set(o.serial, o.exported())
	}
	if q.next == n {
		q.next = n.next
	}
}

func (q *queueExport) stage(b []byte, limit int) ([]byte, bool) {
	for q.done < q.last && len(b) < limit {
		serial, o, wasRemoved := q.removed.Min()
		if n := q.next; n != nil && (!wasRemoved || n.item.serial < serial) {
			serial, o, q.next = n.item.serial, n.item.exported(), n.next
		} else {
			q.removed.PopMin()
		}
		code, content := codes.OK, o.result.Body
		if o.result.Err != nil {
			st := status.Convert(o.result.Err)
			code, content = st.Code(), []byte(st.Message())
		}
		b = appendNumbers(b, int64(o.session), int64(o.sequence), withParty(uint8(code), o.payer))
		b, q.done = appendBlob(b, content), serial
	}
	return b, q.done == q.last
}
