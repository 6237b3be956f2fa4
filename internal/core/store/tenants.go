package store

import (
	"cmp"
	"math"

	"github.com/tidwall/btree"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// This file joins package quota to the keys, the leases, the users and the log.

// QuotaFigures sums up the quotas, as of the latest tick or change of one.
func (s *Store) QuotaFigures() service.QuotaFigures {
	if !s.quotaFiguresFresh && s.Whole() {
		s.quotaFigures, s.quotaFiguresFresh = tenants{s}.list().Figures(), true
	}
	return s.quotaFigures
}

// Quotas describes them as they are now.
func (v LeaseView) Quotas() *quota.Report { return tenants(v).list() }

// UserQuotas returns the quotas of users, as they are now.
func (s *Store) UserQuotas() quota.Users { return s.quotas.Users() }

// tenants keeps a store's quotas and its reserve up to date.
type tenants struct{ s *Store }

// change runs a command that sets or removes a quota.
func (t tenants) change(op api.Op, body []byte) error {
	q, err := quota.Parse(op, body)
	switch {
	case err != nil:
	case op == api.Op_OP_QUOTA_REMOVE:
		err = t.s.quotas.Remove(q)
	case q.User != "" && t.s.auth.User(q.User) == nil:
		err = rpctypes.ErrGRPCUserNotFound
	default:
		err = t.s.quotas.Set(q)
		t.count()
	}
	t.s.quotaFiguresFresh = false
	return err
}

// count does as much for the quotas' counts as an entry may do for a deletion.
func (t tenants) count() {
	budget := t.s.sliceKeys
	if budget <= 0 {
		budget = math.MaxInt64
	}
	t.s.quotas.Count(budget, mix(t.s.index))
}

func (t tenants) tick() {
	s := t.s
	t.count()
	if s.reserve.Used() > 0 && s.hasRoomFor(int64(s.Leases()+1)*leaseBytes) {
		s.reserve = quota.Reserve{} // All that was drawn now fits in the store itself.
	}
	s.quotaFiguresFresh = false
}

func (t tenants) list() *quota.Report {
	s := t.s
	leasesOf := func(user string) int64 { return int64(s.leases.OwnedBy(s.auth.User(user).ID())) }
	return &quota.Report{Quotas: s.quotas.Standings(leasesOf), ReserveUsed: s.reserve.Used(), ReserveBytes: t.reserveBytes()}
}

func (t tenants) reserveBytes() int64 {
	return quota.ReserveBytes(quota.Usage{Bytes: t.s.table.liveBytes, Keys: t.s.table.liveKeys})
}

// noteChange is told of an entry's next version, before that is added.
func (t tenants) noteChange(e ref, next *record, value []byte) {
	key := t.s.table.entry(e).Key()
	var after quota.Usage
	if next.Deleted() {
		t.s.reserve.ReturnKey(key)
	} else {
		after = quota.Usage{Bytes: int64(len(key) + len(value)), Keys: 1}
	}
	t.s.quotas.NoteChange(key, after.Minus(t.s.table.usageOf(e)))
}

func (t tenants) noteRangeDeleted(key, end []byte) {
	t.s.reserve.ReturnRange(key, end)
	t.s.quotas.NoteRangeDeleted(key, end)
	t.count()
}

// usageOf is zero unless the entry's key exists.
func (t *table) usageOf(e ref) quota.Usage {
	r := t.live(e)
	if r == nil {
		return quota.Usage{}
	}
	return quota.Usage{Bytes: t.entry(e).Size() + r.Size(), Keys: 1}
}

// growthBy is what a valid put would add. E is its key's entry, or 0.
func (t *table) growthBy(put *request.Operation, e ref) quota.Usage {
	if put.IgnoreValue {
		return quota.Usage{}
	}
	return quota.Usage{Bytes: int64(len(put.Key) + len(put.Value)), Keys: 1}.Minus(t.usageOf(e))
}

// The methods below are the last checks of a write. If they pass it must run, since it may have drawn on the reserve.
// A prefix's quota comes before the store's own, so that its refusal raises no alarm.

// admitPut takes the growth that checkPut returned.
func (w *writer) admitPut(o *request.Operation, e ref, growth int64) error {
	s := w.s
	if s.quotas.HasPrefixes() {
		s.trial.Reset()
		s.trial.Add(&s.quotas, o.Key, w.growthBy(o, e))
		if err := s.trial.Refusal(); err != nil {
			return err
		}
	}
	if s.hasRoomFor(growth) {
		return nil
	}
	return w.drawOnReserve(&request.Txn{Succeeded: true, Success: []request.Operation{*o}}, growth)
}

// admitTxn takes a transaction that has been decided, and the growth of its puts.
func (w *writer) admitTxn(t *request.Txn, growth int64) error {
	if w.s.quotas.HasPrefixes() {
		if err := w.tryQuotas(t); err != nil {
			return err
		}
	}
	if w.s.reserve.HasKeys() {
		growth += w.freedWithinReserve(t)
	}
	if w.s.hasRoomFor(growth) {
		return nil
	}
	return w.drawOnReserve(t, growth)
}

// freedWithinReserve is what a transaction's puts take off keys that have drawn on the reserve. That room may not pay for
// other keys: they would have no charge, and deleting the first would return its own.
func (w *writer) freedWithinReserve(t *request.Txn) (bytes int64) {
	eachChosen(t, request.OpPut, func(put *request.Operation) {
		if w.s.reserve.ChargeOf(put.Key) > 0 {
			bytes += max(-w.growthBy(put, w.find(put.Key)).Bytes, 0)
		}
	})
	return bytes
}

// tryQuotas looks at what a transaction deletes only if its puts alone would be refused.
func (w *writer) tryQuotas(t *request.Txn) error {
	s := w.s
	s.trial.Reset()
	eachChosen(t, request.OpPut, func(put *request.Operation) {
		s.trial.Add(&s.quotas, put.Key, w.growthBy(put, w.find(put.Key)))
	})
	if s.trial.Refusal() == nil {
		return nil
	}
	fifth := s.runs(version.Fifth)
	counted := map[ref]bool{} // Deletes may overlap each other, and even a put: see request.CheckDuplicates.
	s.trial.Reset()
	addPut := func(put *request.Operation) {
		e := w.find(put.Key)
		counted[e] = true
		s.trial.Add(&s.quotas, put.Key, w.growthBy(put, e))
	}
	if fifth {
		eachLastingPut(t, addPut)
	} else {
		eachChosen(t, request.OpPut, addPut)
	}
	var visits int64 // checkReach has bounded them
	eachChosen(t, request.OpDelete, func(o *request.Operation) {
		w.eachLive(o.Key, o.End, func(e ref) bool {
			if !counted[e] {
				counted[e] = true
				s.trial.Add(&s.quotas, w.entry(e).Key(), quota.Usage{}.Minus(w.usageOf(e)))
			}
			visits++
			return fifth || s.meter.charge(visitCost)
		})
	})
	refusal := s.trial.Refusal()
	if fifth && refusal != nil {
		// Keys that are deleted cost nothing, since that happens to each only once. These can be visited again and again.
		s.meter.charge(visits * visitCost)
	}
	return cmp.Or(s.meter.err(), refusal)
}

// eachLastingPut visits the puts of a decided transaction whose keys no later operation of it deletes.
func eachLastingPut(t *request.Txn, visit func(*request.Operation)) {
	var puts btree.Map[string, *request.Operation]
	eachInOrder(t, func(o *request.Operation) {
		switch {
		case o.Kind == request.OpPut:
			puts.Set(string(o.Key), o)
		case o.Kind == request.OpDelete && len(o.End) == 0:
			puts.Delete(string(o.Key))
		case o.Kind == request.OpDelete:
			quota.EachInRange(&puts, o.Key, o.End, func(key string) { puts.Delete(key) })
		}
	})
	for _, put := range puts.Scan {
		visit(put)
	}
}

// eachChosen visits the operations of one kind that a decided transaction will run.
func eachChosen(t *request.Txn, kind request.OpKind, visit func(*request.Operation)) {
	eachInOrder(t, func(o *request.Operation) {
		if o.Kind == kind {
			visit(o)
		}
	})
}

// eachInOrder visits the reads, puts and deletes that a decided transaction will run.
func eachInOrder(t *request.Txn, visit func(*request.Operation)) {
	ops := t.Chosen()
	for i := range ops {
		if ops[i].Kind == request.OpTxn {
			eachInOrder(ops[i].Txn, visit)
		} else {
			visit(&ops[i])
		}
	}
}

// drawOnReserve is for a write that the store has no room for. It passes if every key that it adds or enlarges is a small one with a lease.
func (w *writer) drawOnReserve(t *request.Txn, growth int64) error {
	s := w.s
	var total int64
	allowed, fifth := s.runs(version.Fourth), s.runs(version.Fifth)
	eachChosen(t, request.OpPut, func(put *request.Operation) {
		if w.reserveGrowth(put) > 0 {
			total += w.drawnBy(put)
			leased := put.Lease != 0 || fifth && put.IgnoreLease && w.live(w.find(put.Key)).Lease != 0
			allowed = allowed && leased && len(put.Key)+len(put.Value) <= quota.MaxNameBytes
		}
	})
	// Only such a delete can come before a put of the same key. It would return what that put is about to draw.
	eachChosen(t, request.OpDelete, func(o *request.Operation) { allowed = allowed && !index.Unbounded(o.End) })
	paidFor := fifth && total == 0
	if !allowed || !paidFor && !s.reserve.Allows(w.user, total, tenants{s}.reserveBytes()) {
		s.noteFull(growth)
		return rpctypes.ErrGRPCNoSpace
	}
	eachChosen(t, request.OpPut, func(put *request.Operation) {
		if bytes := w.drawnBy(put); bytes > 0 {
			s.reserve.TakeKey(w.user, put.Key, bytes)
		}
	})
	return nil
}

// reserveGrowth is what a valid put adds to the store, as the reserve counts that.
func (w *writer) reserveGrowth(put *request.Operation) int64 {
	g := w.growthBy(put, w.find(put.Key))
	return g.Bytes + g.Keys*quota.EntryBytes
}

// drawnBy is what a valid put adds to its key's charge. No key is charged beyond the largest that it has been, so one
// that has shrunk grows back for nothing.
func (w *writer) drawnBy(put *request.Operation) int64 {
	bytes := w.reserveGrowth(put)
	if w.s.runs(version.Fifth) {
		bytes = min(bytes, int64(quota.EntryBytes+len(put.Key)+len(put.Value))-w.s.reserve.ChargeOf(put.Key))
	}
	return max(bytes, 0)
}

// admitGrant leaves it to the caller to draw on the reserve, since the lease has no ID yet.
func (w *writer) admitGrant() (fromReserve bool, err error) {
	s := w.s
	if users := s.quotas.Users(); len(users) > 0 && w.user != 0 {
		q := users[string(s.auth.UserByID(w.user).Name())]
		if q.Leases > 0 && !q.WarnOnly && int64(w.leases.OwnedBy(w.user)) >= q.Leases {
			return false, q.Exceeded(q.Leases, "leases")
		}
	}
	growth := int64(s.Leases()+1) * leaseBytes
	if s.hasRoomFor(growth) {
		return false, nil
	}
	if s.runs(version.Fourth) && s.reserve.Allows(w.user, quota.EntryBytes, tenants{s}.reserveBytes()) {
		return true, nil
	}
	s.noteFull(growth)
	return false, rpctypes.ErrGRPCNoSpace
}

// responseWith encodes a message of package api that leaves its first field to the header.
func responseWith(rev int64, m proto.Message) Result {
	body, err := proto.MarshalOptions{}.MarshalAppend(appendHeader(nil, rev), m)
	return Result{Body: body, Err: err}
}
