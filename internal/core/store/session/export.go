package session

import (
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/intact"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// An Export encodes the sessions as they were when it began, a part at a time, while commands run.
// Nothing is copied at the start: whatever is about to change before it has been encoded is set
// aside first. So it holds at most one copy of the sessions, and shares the spilled results.
type Export struct {
	stages   codec.Stages
	uses     uint64 // a session with a higher use number is new, or has been set aside
	place    uint32 // the sweep's, in the session table
	setAside map[uint64]bool
	sessions []byte // those set aside
	kept     queueExport
	stubs    queueExport

	// The cache's hash when the export began, and that of the sessions which have been encoded.
	wantedHash, hash uint64
}

// BeginExport starts an Export, which is told of every change until EndExport.
func (ss *Cache) BeginExport() *Export {
	e := &Export{uses: ss.uses, setAside: map[uint64]bool{}, kept: newQueueExport(&ss.kept), stubs: newQueueExport(&ss.stubs)}
	e.wantedHash = ss.hash
	sessionsHead := codec.AppendNumbers(nil, int64(ss.minBorn), int64(ss.uses), int64(ss.table.len))
	keptHead := codec.AppendNumbers(nil, int64(ss.kept.len))
	stubsHead := codec.AppendNumbers(nil, int64(ss.stubs.len))
	e.stages = codec.Stages{
		codec.BytesStage(&sessionsHead), e.sweep(&ss.table), codec.BytesStage(&e.sessions),
		codec.BytesStage(&keptHead), e.kept.stage,
		codec.BytesStage(&stubsHead), e.stubs.stage,
	}
	ss.exports = append(ss.exports, e)
	return e
}

// EndExport lets go of an Export, finished or not.
func (ss *Cache) EndExport(e *Export) {
	ss.exports = slices.DeleteFunc(ss.exports, func(other *Export) bool { return other == e })
}

// Append is a codec.Stage. It panics rather than finish an export that its reader would refuse for a wrong hash: see package intact.
func (e *Export) Append(b []byte, limit int) (_ []byte, done bool) {
	b, done = e.stages.Append(b, limit)
	intact.Require(!done || e.hash+e.kept.hash+e.stubs.hash == e.wantedHash, "a client's session")
	return b, done
}

// AppendFloors appends the users' floors, which are stored apart from an Export.
func (ss *Cache) AppendFloors(b []byte) []byte { return ss.floors.export(b) }

func (e *Export) sweep(t *sessionTable) codec.Stage {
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
func (e *Export) lacks(s *Session) bool { return s.use <= e.uses && !e.setAside[s.id] }

func (e *Export) appendSession(b []byte, s *Session) []byte {
	e.hash += s.hash()
	b = codec.AppendNumbers(b, int64(s.id), int64(s.use), int64(s.lowest), int64(s.minBorn), int64(s.maxBorn), s.lastUsed,
		withTenant(uint8(min(s.small.len(), manyResults)), s.owner.tenant()))
	if s.small.len() >= manyResults {
		b = codec.AppendNumbers(b, int64(s.small.len()))
	}
	for i := range s.small.len() {
		result := s.small.at(i)
		e.hash += s.hashOf(result)
		b = codec.AppendNumbers(b, int64(result.sequence))
		b = codec.AppendBlob(b, result.body())
	}
	return b
}

// willChange must be called before a session that was there at the last Apply is changed or removed.
func (ss *Cache) willChange(s *Session) {
	for _, e := range ss.exports {
		if e.lacks(s) && ss.table.placeOf(s) >= e.place {
			e.sessions, e.setAside[s.id] = e.appendSession(e.sessions, s), true
		}
	}
}

// willUnlist must be called before a result leaves its queue.
func (ss *Cache) willUnlist(n *node[outcome]) {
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
	hash       uint64 // of those that have been encoded
}

type exportedOutcome struct {
	session, sequence uint64
	payer             uint32
	result            Result
	hash              uint64
}

func newQueueExport(q *queue[outcome]) queueExport {
	if q.len == 0 {
		return queueExport{}
	}
	return queueExport{next: q.first, last: q.last.item.serial}
}

func (o *outcome) exported() exportedOutcome {
	return exportedOutcome{o.session.id, o.sequence, o.payer, o.result, o.hash()}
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
		q.hash += o.hash
		CheckBody(o.result.Body, o.result.Sum)
		code, content := codes.OK, o.result.Body
		if o.result.Err != nil {
			st := status.Convert(o.result.Err)
			code, content = st.Code(), []byte(st.Message())
		}
		b = codec.AppendNumbers(b, int64(o.session), int64(o.sequence), withTenant(uint8(code), o.payer))
		b, q.done = codec.AppendBlob(b, content), serial
	}
	return b, q.done == q.last
}
