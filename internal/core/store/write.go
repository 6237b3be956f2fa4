package store

import (
	"bytes"
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

const (
	// maxWriteResponseBytes bounds a response when the limit on cost is lifted, or set very
	// high. Past it the command still takes effect, and answers
	// api.ErrResultDropped.
	maxWriteResponseBytes = 256 << 20
	maxScratchBytes       = 1 << 20
)

// A writer runs one write command and builds its response.
type writer struct {
	s *Store
	*table
	user     uint32
	out      []byte
	overflow bool
	nesting  nesting
	// withdraws says that the command's only delete is the Lock or Election service's, and not a client's.
	withdraws bool
}

// write runs a valid command. A command that fails changes nothing.
func (s *Store) write(user uint32, op api.Op, r *request.Request) Result {
	if len(s.alarms.raised) > 0 {
		if err := s.alarms.refusal(op, r); err != nil {
			return Result{Err: err}
		}
	}
	if s.noPuts && adds(op, r) {
		s.noteFull(1)
		return Result{Err: rpctypes.ErrGRPCNoSpace}
	}
	s.writeRev = s.rev + 1
	w := writer{s: s, table: &s.table, user: user, out: s.response[:0], nesting: nesting{fields: s.nested[:0]}}
	var err error
	switch op {
	case api.Op_OP_PUT:
		err = w.checkedPut(&r.Op)
	case api.Op_OP_DELETE_RANGE:
		err = w.checkedDelete(&r.Op)
	case api.Op_OP_TXN:
		err = w.checkedTxn(&r.Txn)
	case api.Op_OP_COMPACT:
		err = s.compact(r.First)
		w.out = appendHeader(w.out, s.rev)
	case api.Op_OP_LEASE_GRANT:
		err = w.grant(r.Second, r.First)
	case api.Op_OP_LEASE_REVOKE:
		err = s.revoke(r.First)
		w.out = appendHeader(w.out, s.rev)
	case api.Op_OP_LEASE_RENEW:
		w.renew(r.First)
	case api.Op_OP_MEMBER_ADD, api.Op_OP_MEMBER_REMOVE, api.Op_OP_MEMBER_UPDATE, api.Op_OP_MEMBER_PROMOTE, api.Op_OP_FINALIZE_UPGRADE,
		api.Op_OP_STANDBY_ADD, api.Op_OP_SWAP, api.Op_OP_SET_ARCHIVED:
		return s.changeMembers()
	case api.Op_OP_ALARM:
		err = w.alarm(r)
	case api.Op_OP_QUOTA_SET, api.Op_OP_QUOTA_REMOVE:
		err = tenants{s}.change(op, s.running.GetBody())
		w.out = appendHeader(w.out, s.rev)
	}
	s.nested = w.nesting.fields
	switch {
	case err != nil:
		return Result{Err: err}
	case w.overflow:
		return Result{Err: api.ErrResultDropped, unbuilt: s.ration.maxCost > 0}
	case cap(w.out) > maxScratchBytes:
		s.response = nil
		return Result{Body: w.out}
	}
	s.response = w.out
	return Result{Body: s.bodies.clone(w.out)}
}

// A bodySlab copies the shortest responses, such as a put's, many to an allocation.
type bodySlab struct{ free []byte }

// clone returns a copy that holds no more memory than a kept result or an unsent answer is charged beside its body.
func (s *bodySlab) clone(body []byte) []byte {
	n := len(body)
	if n == 0 || n > session.ResultOverhead/4 {
		return bytes.Clone(body)
	}
	if n > len(s.free) {
		s.free = make([]byte, session.ResultOverhead)
	}
	copied := s.free[:n:n]
	s.free = s.free[n:]
	copy(copied, body)
	return copied
}

// fits reports whether the response is still worth building, given that it will grow by at least n
// bytes, and makes room for them. One that is too large to keep for retries is of use only to a
// replica that has a client waiting for it.
func (w *writer) fits(n int) bool {
	size := len(w.out) + n
	if size > maxWriteResponseBytes || size > api.MaxKeptResultBytes && !w.mustAnswer() {
		w.overflow = true
	}
	if !w.overflow && size > cap(w.out) {
		// Appending would grow a large buffer by only a quarter at a time, and copy it as often.
		const slack = 1024
		w.out = append(make([]byte, 0, max(size+slack, 2*cap(w.out))), w.out...)
	}
	return !w.overflow
}

func (w *writer) mustAnswer() bool {
	return w.s.ration.maxCost <= 0 || w.s.awaited == nil || w.s.awaited(w.s.running)
}

// estimate starts to work out the cost of the running command.
func (w *writer) estimate() estimate { return estimate{s: w.s, table: w.table, meter: &w.s.meter} }

func (w *writer) checkedDelete(o *request.Operation) error {
	cost := w.estimate()
	cost.deletion(o)
	if err := cost.err(); err != nil {
		return err
	}
	if w.deleteInSlices(o) {
		return nil
	}
	if err := w.s.checkReach(o); err != nil {
		return err
	}
	w.deleteRange(o)
	return nil
}

// change writes the next version of an entry; r.version is 0 to delete it.
func (s *Store) change(e ref, r record, value []byte) {
	s.rev = s.writeRev
	r.Entry, r.Rev, r.Seq, r.PrevRev = e, s.rev, s.nextSeq, s.gc.forgotten.rev
	cost := int64(len(value))
	if s.quotas.HasPrefixes() || s.reserve.HasKeys() {
		tenants{s}.noteChange(e, &r, value)
	}
	entry := s.table.entry(e)
	if head := entry.Head; head != 0 {
		old := s.table.record(head)
		if d := s.table.hiddenBy(old, latest); d != nil {
			r.PrevRev = d.rev
		} else {
			r.PrevRev, cost = old.Rev, max(cost, old.Size())
			s.exporter.outdating.willReplace(&s.table, old)
		}
		if old.Lease != 0 && old.Lease != r.Lease {
			s.locks.NoteDetached(s.table.keyOf(old), old.Create)
		}
	}
	s.gc.noteReplaced(s.nextSeq, s.nextSeq, cost-int64(len(value)))
	s.nextSeq++
	s.written += usualRecordPrefix + entry.Size() + int64(len(value))
	s.added += index.RecordBytes + entry.Size() + int64(len(value))
	s.spent += recordCharge + entry.Size() + cost
	r.Spent = s.spent
	s.table.addRecord(&r, value)
}

// noteUnlessRoom raises the store's own alarm unless it has room for a write.
func (s *Store) noteUnlessRoom(growth int64) {
	if !s.hasRoomFor(growth) {
		s.noteFull(growth)
	}
}

// hasRoomFor reports whether the store as a whole may grow by so many bytes.
func (s *Store) hasRoomFor(growth int64) bool {
	return growth <= 0 || !s.noSpace && s.table.liveBytes+growth <= s.quotaLimit
}

// checkPut returns how much a put would add to the live bytes. Old is its key's present version, or nil. When it is
// memory that has run out, a new key's overhead counts too, or one value could be traded for many keys.
func (s *Store) checkPut(o *request.Operation, old *record) (growth int64, err error) {
	if o.Lease != 0 {
		if !s.leases.Has(o.Lease) {
			return 0, rpctypes.ErrGRPCLeaseNotFound
		}
		if s.leaseIsFull(o.Lease, old) {
			return 0, api.ErrLeaseFull
		}
	}
	switch {
	case old == nil && (o.IgnoreValue || o.IgnoreLease):
		return 0, rpctypes.ErrGRPCKeyNotFound
	case old == nil && s.noSpace && s.rules >= 1:
		return quota.EntryBytes + int64(len(o.Key)+len(o.Value)), nil
	case old == nil:
		return int64(len(o.Key) + len(o.Value)), nil
	case o.IgnoreValue:
		return 0, nil
	default:
		return int64(len(o.Value)) - old.Size(), nil
	}
}

func (w *writer) checkedPut(o *request.Operation) error {
	e := w.find(o.Key)
	old := w.live(e)
	cost := w.estimate()
	cost.put(o, old)
	if err := cost.err(); err != nil {
		return err
	}
	growth, err := w.s.checkPut(o, old)
	if err != nil {
		return err
	}
	if err := w.admitPut(o, e, growth); err != nil {
		return err
	}
	w.put(o, e)
	return nil
}

func (w *writer) put(o *request.Operation, e ref) {
	r, value := record{Create: w.s.writeRev, Version: 1, Lease: o.Lease}, o.Value
	w.out = appendHeader(w.out, w.s.writeRev)
	if old := w.live(e); old != nil {
		r.Create, r.Version = old.Create, old.Version+1
		if o.IgnoreValue {
			value = w.checkedValue(old)
		}
		if o.IgnoreLease {
			r.Lease = old.Lease
		}
		if o.PrevKV && w.fits(nestedSize(w.kvSize(old, whole))) {
			w.out = w.appendKV(w.out, 2, old, whole)
		}
	}
	if e == 0 {
		e = w.addEntry(o.Key)
	}
	w.s.change(e, r, value)
}

func (w *writer) deleteRange(o *request.Operation) {
	s := w.s
	var victims []*record
	victimBytes := 0 // in the response
	s.batch = s.batch[:0]
	s.table.eachLive(o.Key, o.End, func(e ref) bool {
		s.batch = append(s.batch, e)
		if o.PrevKV {
			old := s.table.live(e)
			victims = append(victims, old)
			victimBytes += nestedSize(s.table.kvSize(old, whole))
		}
		return true
	})
	s.deleteEntries(s.batch)
	if !w.withdraws {
		s.locks.NoteDelete(o.Key, o.End)
	}
	w.out = appendInt(appendHeader(w.out, s.rev), 2, int64(len(s.batch)))
	if len(victims) > 0 && w.fits(victimBytes) {
		for _, old := range victims {
			w.out = s.table.appendKV(w.out, 3, old, whole)
		}
	}
}

// deleteEntries deletes live keys, and asks for the memory of each some way ahead.
func (s *Store) deleteEntries(entries []ref) {
	const ahead = 8
	for i, e := range entries {
		if i+3*ahead < len(entries) {
			index.PrefetchEntry(&s.table.arena, entries[i+3*ahead])
			index.PrefetchRecord(&s.table.arena, s.table.entry(entries[i+2*ahead]).Head)
			if soon := s.table.entry(entries[i+ahead]); s.table.record(soon.Head).Lease != 0 {
				index.PrefetchEntry(&s.table.arena, soon.LeasePrev)
				index.PrefetchEntry(&s.table.arena, soon.LeaseNext)
			}
		}
		s.change(e, record{}, nil)
	}
}

func (w *writer) checkedTxn(t *request.Txn) error {
	if err := w.s.checkReach(&request.Operation{Txn: t}); err != nil {
		return err
	}
	growth, err := w.s.decide(t, &w.s.meter)
	if err == nil {
		cost := w.estimate()
		cost.txn(t)
	}
	if overrun := w.s.meter.err(); overrun != nil {
		return overrun
	}
	if err != nil {
		w.s.noteUnlessRoom(growth)
		return err
	}
	if err := w.admitTxn(t, growth); err != nil {
		return err
	}
	rules := w.s.lockRules()
	w.withdraws = w.s.locks.BeforeTxn(t, rules)
	w.txn(t)
	w.s.locks.AfterTxn(t, rules, w.s.running.GetSession(), w.s.writeRev)
	if !w.overflow {
		var header [16]byte
		w.out = w.nesting.insert(w.out, appendHeader(header[:0], w.s.rev))
	}
	return nil
}

// decide picks the branches of a transaction and checks them. As in etcd, even nested
// comparisons see the state from before the transaction. Its choices mean nothing if the meter runs out.
func (s *Store) decide(t *request.Txn, m *meter) (growth int64, err error) {
	t.Succeeded = true
	for i := 0; i < len(t.Compares) && t.Succeeded; i++ {
		t.Succeeded = s.holds(&t.Compares[i], m)
	}
	err = m.err()
	ops := t.Chosen()
	for i := 0; i < len(ops) && err == nil; i++ {
		if i%prefetch.Window == 0 {
			s.prefetchOperations(ops[i:])
		}
		var n int64
		switch o := &ops[i]; o.Kind {
		case request.OpRange:
			if o.Rev != 0 {
				err = s.checkRevision(o.Rev)
			}
		case request.OpPut:
			n, err = s.checkPut(o, s.table.live(s.table.find(o.Key)))
		case request.OpTxn:
			n, err = s.decide(o.Txn, m)
		}
		growth += n
	}
	return growth, err
}

func (s *Store) holds(c *request.Comparison, m *meter) bool {
	if !m.charge(searchCost(c.Key, c.End)) {
		return false
	}
	if c.Result == api.UnchangedSince && s.rules >= 2 {
		return s.unchangedSince(c.Key, c.Number)
	}
	if c.Result > api.UnchangedSince { // etcd's own are far below.
		if holds, known := s.locks.Holds(c, s.lockRules()); known {
			return holds
		}
	}
	found, holds := false, true
	s.table.eachLive(c.Key, c.End, func(e ref) bool {
		r := s.table.live(e)
		if !found {
			s.leases.Want(r.Lease)
		}
		found = true
		if readsValue := c.Target == pb.Compare_VALUE && r.Size() <= int64(len(c.Value)); readsValue || s.table.arena.Overflowing() {
			s.table.checkRecord(r)
		}
		holds = m.charge(visitCost+s.table.entry(e).Size()+int64(len(c.Value))) && holdsFor(c, r)
		return holds
	})
	if !found {
		return c.Target != pb.Compare_VALUE && holdsFor(c, &absent)
	}
	return holds
}

// unchangedSince reports whether the history shows that a key has been neither written nor deleted after a revision.
// Replicas differ in the older deletions that they remember.
func (s *Store) unchangedSince(key []byte, rev int64) bool {
	e := s.table.find(key)
	if rev < s.compacted || e == 0 || s.table.entry(e).Head == 0 {
		return rev >= s.compacted
	}
	newest := s.table.record(s.table.entry(e).Head)
	if d := s.table.hiddenBy(newest, latest); d != nil {
		return d.rev <= rev
	}
	return newest.Rev <= rev
}

var absent record

func holdsFor(c *request.Comparison, r *record) bool {
	var order int
	switch c.Target {
	case pb.Compare_VERSION:
		order = cmp.Compare(r.Version, c.Number)
	case pb.Compare_CREATE:
		order = cmp.Compare(r.Create, c.Number)
	case pb.Compare_MOD:
		order = cmp.Compare(r.Rev, c.Number)
	case pb.Compare_VALUE:
		order = bytes.Compare(r.Value(), c.Value)
	case pb.Compare_LEASE:
		order = cmp.Compare(r.Lease, c.Number)
	}
	switch c.Result {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	}
	return true
}

// txn runs a decided transaction and appends all of its response but the header.
func (w *writer) txn(t *request.Txn) {
	w.out = appendInt(w.out, 2, boolInt(t.Succeeded))
	ops := t.Chosen()
	for i := range ops {
		prefetch.Bodies(ops, i, func(o *request.Operation) []byte { return o.Value })
		o := &ops[i]
		outer := w.nesting.begin(w.out, 3)
		inner := w.nesting.begin(w.out, o.Kind)
		switch o.Kind {
		case request.OpRange:
			w.rangeNow(o)
		case request.OpPut:
			w.put(o, w.find(o.Key))
		case request.OpDelete:
			w.deleteRange(o)
		case request.OpTxn:
			w.out = appendHeader(w.out, 0) // etcd leaves a nested header empty
			w.txn(o.Txn)
		}
		w.nesting.end(w.out, inner)
		w.nesting.end(w.out, outer)
	}
}

func (w *writer) rangeNow(o *request.Operation) {
	if w.overflow {
		return
	}
	budget := unlimited
	r := w.s.newRanging(o)
	if w.s.rules < 3 && o.KeysOnly && o.Target != pb.RangeRequest_VALUE {
		r.detail = withoutValueOrLease // The result is kept, and so is part of the state.
	}
	r.prepare(&budget)
	if w.fits(r.size()) {
		w.out, _ = r.encode(r.appendHead(w.out), &budget)
	}
}
