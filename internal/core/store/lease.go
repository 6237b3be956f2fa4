package store

import (
	"iter"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
)

// This file joins the table of leases to the keys, the users and the log.

const (
	minLeaseSeconds = 2
	maxLeaseSeconds = 9_000_000_000
	// leaseBytes is what a lease counts as when a grant is checked against the quota.
	leaseBytes = 32
	// setCheckCost is the most that the check of permissions may cost for a lease in a set: about a dozen keys' worth.
	setCheckCost = 4096
)

// Renewed is the outcome of one set of renewals.
type Renewed struct {
	Revision int64
	// TTLs has one for each lease. It is 0 if there is no such lease. It is api.RenewAlone if the
	// user may not renew it, or if that is costly to check. A command then gives the reason, or is rationed.
	TTLs []int64
	// Err says that the credential was refused, and there are no TTLs.
	Err error

	checkCosts []int32 // for each lease, unless the user may do anything
}

// MostRenewalCost is the most that one lease of a set costs.
const MostRenewalCost = visitCost + setCheckCost

// Cost is that of the leases from one place in the set up to another.
func (r Renewed) Cost(from, to int) int64 {
	cost := CostOfVisiting(to - from)
	for i := from; i < min(to, len(r.checkCosts)); i++ {
		cost += int64(r.checkCosts[i])
	}
	return cost
}

// Leases is the number of leases.
func (s *Store) Leases() int { return s.leases.Len() }

// OverdueAfter reports whether expired leases, a deletion or a quota's count are waiting for a tick that spares leases for so many milliseconds.
func (s *Store) OverdueAfter(spared int64) bool {
	return s.leases.AnyDue(s.clock-spared) || len(s.table.deletions) > 0 || s.quotas.Counting()
}

// WantKeys is told of a key or range that a client is watching. The store itself notices those that are read or compared.
// A range counts only if it is as small as a lock's line, and leaves room for the keys that are asked about singly.
func (s *Store) WantKeys(key, end string) {
	const shortLine = lease.MaxWanted / 4
	if end != "" && (!s.leases.FewWanted() || s.table.countLive([]byte(key), []byte(end)) > shortLine) {
		return
	}
	s.table.eachLive([]byte(key), []byte(end), func(e ref) bool {
		s.leases.Want(s.table.live(e).Lease)
		return true
	})
}

// SiftLeases does a slice of the work that a coming tick would otherwise do at once, and reports whether there is more.
func (s *Store) SiftLeases(budget int) (more bool) { return s.leases.Sift(budget) }

// ReportRenewals has the store tell the outcome of each batch's sets, before it runs the batch's commands.
func (s *Store) ReportRenewals(report func(*wire.Batch, []Renewed)) { s.renewed = report }

// Expecting gives a reading the lease.Ceiling of the leader that confirmed it.
func (r *Reading) Expecting(ceiling int64) *Reading {
	r.ceiling = ceiling
	return r
}

func (w *writer) grant(id, ttl int64) error {
	switch {
	case ttl > maxLeaseSeconds:
		return rpctypes.ErrGRPCLeaseTTLTooLarge
	case w.leases.Has(id):
		return rpctypes.ErrGRPCLeaseExist
	}
	fromReserve, err := w.admitGrant()
	if err != nil {
		return err
	}
	chosen := id != 0
	for draw := uint64(0); id == 0 || w.leases.Has(id); draw++ {
		w.s.grants++
		id = w.s.drawLeaseID(draw)
	}
	ttl = max(ttl, minLeaseSeconds)
	if fromReserve {
		w.s.reserve.TakeLease(w.user, id)
	}
	owner := w.user
	if w.s.rules < 2 {
		owner = 0
	}
	w.leases.Grant(lease.Lease{ID: id, TTL: ttl, Owner: owner, Scaled: w.s.rules >= 3, Chosen: chosen && w.s.rules >= 3}, w.hasKeys(id))
	if w.s.runs(version.LeaseHolders) {
		user, _ := w.s.callers.identify(w.s.auth, w.s.running.GetCredential()) // The command was let in by it.
		w.leases.RecordHolder(id, user.Name(), api.HolderOf(w.s.running.GetBody()))
	}
	w.out = appendInt(appendInt(appendHeader(w.out, w.s.rev), 2, id), 3, ttl)
	return nil
}

// drawLeaseID goes by the command alone, so that the ID is the same if an earlier command is skipped.
// Sessions are random, which keeps a cluster that is rebuilt from reissuing old IDs.
func (s *Store) drawLeaseID(draw uint64) int64 {
	if s.rules < 1 {
		return int64(mix(s.Hash(), s.index, s.term) >> 1)
	}
	return int64(mix(s.running.GetSession(), s.running.GetSequence(), s.index, s.term, s.position, draw) >> 1)
}

// renew runs a renewal that is logged as a command. Of several leases, it renews only the first.
func (w *writer) renew(id int64) {
	var stamp lease.Stamp
	// A frontend's own stamps number its batches, and so cannot be compared with the sequence numbers that it lends.
	if c := w.s.running; w.s.rules >= 3 && !w.s.lent && c.GetSession() != 0 {
		stamp = lease.NewStamp(c.Session, c.Sequence, w.user)
	} else if session, sequence := service.StampOfRenewal(c.GetBody()); session != 0 && w.s.runs(version.Third) {
		stamp = lease.NewStamp(session, sequence, w.user)
	}
	ttl := w.leases.Renew(id, stamp, w.s.rules >= 3)
	w.out = appendInt(appendInt(appendHeader(w.out, w.s.rev), 2, id), 3, ttl)
}

func (s *Store) renewSets(b *wire.Batch) {
	if len(b.GetRenewals()) == 0 {
		return
	}
	outcomes := make([]Renewed, len(b.Renewals))
	for i, set := range b.Renewals {
		outcomes[i] = s.renewSet(b, set)
	}
	if s.renewed != nil {
		s.renewed(b, outcomes)
	}
}

func (s *Store) renewSet(b *wire.Batch, set *wire.Renewals) Renewed {
	s.callers.count++
	user, refusal := s.callers.identify(s.auth, set.Credential)
	if refusal != nil {
		return Renewed{Err: refusal}
	}
	ttls := make([]int64, len(set.Leases))
	var costs []int32
	for i, id := range set.Leases {
		if i%prefetch.Window == 0 {
			s.prefetchRenewals(user, set.Leases[i:min(i+prefetch.Window, len(ttls))])
		}
		if !user.Unlimited() {
			allowed, cost := s.mayRenewInSet(user, id)
			costs = append(costs, cost)
			if !allowed {
				ttls[i] = api.RenewAlone
				continue
			}
		}
		session, sequence := b.Incarnation, b.Number
		if i < min(len(set.Sessions), len(set.Sequences)) {
			session, sequence = set.Sessions[i], set.Sequences[i]
		}
		ttls[i] = s.leases.Renew(id, lease.NewStamp(session, sequence, user.ID()), true)
	}
	return Renewed{Revision: s.rev, TTLs: ttls, checkCosts: costs}
}

func (s *Store) prefetchRenewals(user *auth.User, ids []int64) {
	s.leases.Prefetch(ids)
	if !user.Unlimited() {
		s.table.prefetchFirstKeys(make([]ref, 0, prefetch.Window), ids)
	}
}

// ResultOfRenewal is ResultOf for a renewal, which has run if the stamps of all its leases cover it.
func (s *Store) ResultOfRenewal(c *api.Command) (_ Result, ran bool) {
	user, refusal := s.auth.Identify(c.Credential)
	if refusal != nil || c.Session == 0 || !s.Whole() {
		return Result{}, false
	}
	ids := service.AppendRenewed(nil, c.Body)
	ttls := make([]int64, len(ids))
	for i, id := range ids {
		l, _ := s.leases.Get(id)
		if id != 0 && !l.Renewal.Covers(lease.NewStamp(c.Session, c.Sequence, user.ID())) {
			return Result{}, false
		}
		ttls[i] = l.TTL
	}
	return Result{Body: service.RenewalResponse(s.rev, ids[0], ttls)}, true
}

func (s *Store) mayRenewInSet(user *auth.User, id int64) (allowed bool, cost int32) {
	s.meter = meter{limit: setCheckCost, over: ErrDeferred}
	check := permissionCheck{s: s, table: &s.table, meter: &s.meter, user: user}
	allowed = check.lease(id, auth.Write)
	return allowed, int32(min(s.meter.spent, setCheckCost))
}

func (s *Store) revoke(id int64) error {
	if !s.leases.Has(id) {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	s.endLease(id)
	return nil
}

// endLease removes a lease, and deletes its keys in one revision.
func (s *Store) endLease(id int64) {
	s.leases.Remove(id)
	s.locks.NoteEndOf(id)
	s.reserve.ReturnLease(id)
	s.writeRev = s.rev + 1
	entries := s.table.attachedTo(id)
	delete(s.table.largeLeases, id) // rather than take them out of it one by one
	s.deleteEntries(entries)
}

// longestTick is the most that a tick counts for, under the rules of its entry.
func longestTick(rules uint32) int64 {
	if rules < 3 {
		return lease.UsualTickMillis
	}
	return lease.LongestTickMillis
}

// expireLeases ends one tick's worth of those that have run out.
func (s *Store) expireLeases(t *wire.Tick) {
	by := s.clock - ExpiryLag(t)
	s.endLeases(t, s.leases.ExpiringOf(t.WantedLeases, by))
	order := lease.Order{
		// While a deletion is unsettled, replicas may differ on which leases have keys.
		KeyedFirst: s.rules >= 1 && len(s.table.deletions) == 0,
		TakeTurns:  s.rules >= 2,
		FirstTurn:  int(mix(s.index) >> 33),
	}
	s.endLeases(t, s.leases.Expiring(by, order, s.table.prefetchEnds))
	s.leases.EndTick(by)
}

func (s *Store) endLeases(t *wire.Tick, expiring iter.Seq[int64]) {
	lag := ExpiryLag(t)
	lastSeq := s.nextSeq + lease.ExpiriesPerTick // A tick also ends no further lease once it has deleted so many keys.
	for id := range expiring {
		if s.callers.stoppedAt(s.rev) {
			return
		}
		if s.leases.Reprieve(id, t.SilentRelays, lag) {
			continue
		}
		keys, first := s.table.firstKeyOf(id)
		s.leases.NoteExpiry(id, s.index, keys, first)
		s.endLease(id)
		if s.nextSeq >= lastSeq {
			return
		}
	}
}
