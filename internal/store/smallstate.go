package store

import (
	"fmt"
	"math/bits"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
)

// The small state is everything but the records. It ends an export, and replaces the
// importer's own.

// Recycle takes back the Data of a final chunk, for the next one.
func (s *Store) Recycle(data []byte) {
	if cap(data) > cap(s.spareFinal) {
		s.spareFinal = data[:0]
	}
}

func (s *Store) smallStateBytes() int {
	const perLease, perSession, perStub, rest = 24, 80, 24, 4 << 10 // ample, but not bounds
	return perLease*s.Leases() + perSession*s.sessions.table.len + s.sessions.keptBytes + perStub*s.sessions.stubs.len + rest
}

// orderFinalChunk is called during an export, so that the memory is ready by its end.
func (s *Store) orderFinalChunk(chunkBytes int) {
	all, size := &s.responses, s.smallStateBytes()
	if all.order != nil && !all.finalOrdered && size >= largeResponseBytes && cap(s.spareFinal) < chunkBytes+size+size/8 {
		all.finalOrdered = true
		all.order(&Order{Bytes: chunkBytes + size + size/2, final: s})
	}
}

// makeRoomForSmallState matters because that state goes in one step of the loop, and can reach
// tens of megabytes. Fresh memory for it takes several times as long as the encoding does.
func (s *Store) makeRoomForSmallState(b []byte) []byte {
	size, spare := s.smallStateBytes(), s.spareFinal
	switch s.spareFinal = nil; {
	case len(b)+size <= cap(b):
		return b
	case len(b)+size <= cap(spare):
		return append(spare, b...)
	}
	return slices.Grow(b, size+size/2)
}

func (s *Store) exportSmallState(b []byte) []byte {
	b = s.makeRoomForSmallState(b)
	b = appendNumbers(b, int64(s.Hash()), int64(s.index), int64(s.term),
		s.rev, s.spent, s.explicit, int64(s.historySeq), s.compactedSpent, s.clock, s.quotaLimit, int64(s.grants))

	b = appendNumbers(b, int64(s.Leases()))
	s.leases.byDeadline.Scan(func(l lease) bool {
		b = appendNumbers(b, l.id, l.ttl, l.deadline)
		return true
	})
	return s.exportAccess(s.alarms.export(s.exportRoster(s.sessions.export(b))))
}

func (s *Store) importSmallState(data []byte) error {
	d := &decoder{rest: data}
	hash, index, term, rev := d.uint(), d.uint(), d.uint(), d.int()
	newest := s.rev
	s.rev, s.spent, s.explicit, s.historySeq = rev, d.int(), d.int(), d.uint()
	s.compactedSpent, s.clock, s.quotaLimit, s.grants = d.int(), d.int(), d.int(), d.uint()

	s.leases.reset()
	for n := d.count(); n > 0 && !d.short; n-- {
		s.leases.add(lease{id: d.int(), ttl: d.int(), deadline: d.int()})
	}
	ok := s.sessions.restore(d) && s.importRoster(d)
	s.alarms.restore(d)
	if !ok || !s.importAccess(d) || d.short || len(d.rest) != 0 || rev < newest || s.Leases() != s.leases.byDeadline.Len() {
		return fmt.Errorf("%w: malformed final chunk", ErrCorrupt)
	}
	if got := s.Hash(); got != hash {
		return fmt.Errorf("%w: the state's hash is %016x, but the exporter's was %016x", ErrCorrupt, got, hash)
	}
	s.index, s.term = index, term
	return nil
}

// export keeps the order of each queue, which decides what is forgotten first.
func (ss *sessions) export(b []byte) []byte {
	b = appendNumbers(b, int64(ss.minBorn), int64(ss.uses), int64(ss.table.len))
	for s := range ss.table.all() {
		b = appendNumbers(b, int64(s.id), int64(s.use), int64(s.lowest), int64(s.minBorn), int64(s.maxBorn), s.lastUsed,
			int64(bits.OnesCount8(s.held)))
		for i := range inlineResults {
			if s.holds(i) {
				b = appendBlob(appendNumbers(b, int64(s.sequences[i])), s.body(i))
			}
		}
	}
	for _, q := range []*queue[outcome]{&ss.kept, &ss.stubs} {
		b = appendNumbers(b, int64(q.len))
		for n := q.first; n != nil; n = n.next {
			o := &n.item
			code, content := codes.OK, o.result.Body
			if o.result.Err != nil {
				st := status.Convert(o.result.Err)
				code, content = st.Code(), []byte(st.Message())
			}
			b = appendBlob(appendNumbers(b, int64(o.session.id), int64(o.sequence), int64(code)), content)
		}
	}
	return b
}

func (ss *sessions) restore(d *decoder) (ok bool) {
	ss.reset()
	ss.minBorn, ss.uses = d.uint(), d.uint()
	for n := d.count(); n > 0; n-- {
		s := session{id: d.uint(), use: d.uint(), lowest: d.uint(), minBorn: d.uint(), maxBorn: d.uint(), lastUsed: d.int()}
		if s.id == 0 || s.use > ss.uses || ss.table.find(s.id) != nil {
			return false
		}
		opened := ss.open(s)
		for n := d.count(); n > 0; n-- {
			if !ss.addInline(opened, d.uint(), d.blob()) {
				return false
			}
		}
	}
	for _, stub := range []bool{false, true} {
		for n := d.count(); n > 0; n-- {
			owner, sequence, code := ss.table.find(d.uint()), d.uint(), codes.Code(d.uint())
			if owner == nil {
				return false
			}
			if _, repeated := owner.result(sequence); repeated {
				return false
			}
			o := outcome{session: owner, sequence: sequence, stub: stub}
			if code == codes.OK {
				o.result.Body = d.ownBlob()
			} else {
				o.result.Err = restoreError(code, string(d.blob()))
			}
			ss.spill(o)
		}
	}
	return true
}

// writeErrors holds the errors that a session can keep, by their text.
var writeErrors = func() map[string]error {
	byText := map[string]error{}
	for _, err := range []error{
		rpctypes.ErrGRPCKeyNotFound, rpctypes.ErrGRPCCompacted, rpctypes.ErrGRPCFutureRev, rpctypes.ErrGRPCNoSpace,
		rpctypes.ErrGRPCLeaseNotFound, rpctypes.ErrGRPCLeaseExist, rpctypes.ErrGRPCLeaseTTLTooLarge, api.ErrResultDropped,
		rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCUserEmpty, rpctypes.ErrGRPCCorrupt,
	} {
		byText[status.Convert(err).Message()] = err
	}
	return byText
}()

func restoreError(code codes.Code, text string) error {
	if err := writeErrors[text]; err != nil {
		return err
	}
	return status.Error(code, text)
}
