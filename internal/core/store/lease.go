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
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

// This file joins the table of leases to the keys, the users and the log.

const (
	minLeaseSeconds = 2
	maxLeaseSeconds = 9_000_000_000
	// maxExpiriesPerTick is the table's limit on leases. A tick also ends no further one once it has deleted so many keys.
	maxExpiriesPerTick = lease.ExpiriesPerTick
	// leaseBytes is what a lease counts as when a grant is checked against the quota.
	leaseBytes = 32
	// setCheckCost is the most that the check of permissions may cost for a lease in a set: about a dozen keys' worth.
	setCheckCost = 4096

	// An export puts a lease's owner above the ttlBits of its TTL, and then flags, where older formats have zeros.
	ttlBits      = 34
	scaledBit    = 58
	chosenBit    = 59
	displacedBit = 60 // the record is only a stamp
	reprievedBit = 61 // the number of reprieves follows the record
	stallBit     = 62 // the record is only a lease.Stall
	// stampsFormat is the first format of the state that has each lease's latest renewal.
	stampsFormat = 10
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

// LeasesDue counts those that ran out at least so many milliseconds ago.
func (s *Store) LeasesDue(ago int64) int { return s.leases.Due(s.clock - ago) }

// Overdue reports whether expired leases, or a deletion, are waiting for the next tick.
func (s *Store) Overdue() bool { return s.OverdueAfter(0) }

// OverdueAfter is Overdue for a tick that spares leases for so many milliseconds.
func (s *Store) OverdueAfter(spared int64) bool {
	return s.leases.AnyDue(s.clock-spared) || len(s.deletions) > 0
}

// Behind reports whether a lease ran out so long ago that ticks should follow each other without a pause.
func (s *Store) Behind() bool { return s.leases.AnyDue(s.clock - lease.SlackMillis) }

// ExpiryBacklogged reports whether the last tick left leases that it could have ended.
func (s *Store) ExpiryBacklogged() bool { return s.leases.Backlogged() }

// WantedLeases returns those of that backlog that this replica's clients have asked about, for a tick to name.
func (s *Store) WantedLeases() []int64 { return s.leases.Wanted() }

// WantKeys is told of a key or range that a client is watching. The store itself notices those that are read or compared.
// A range counts only if it is as small as a lock's line, and leaves room for the keys that are asked about singly.
func (s *Store) WantKeys(key, end string) {
	const shortLine = lease.MaxWanted / 4
	if end != "" && (!s.leases.FewWanted() || s.countLive([]byte(key), []byte(end)) > shortLine) {
		return
	}
	s.eachLive([]byte(key), []byte(end), func(e ref) bool {
		s.leases.Want(s.live(e).Lease)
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

func (s *Store) startLease(l lease.Lease) { s.leases.Grant(l, s.attached.Get(l.ID).keys > 0) }

func (w *writer) grant(owner uint32, id, ttl int64) error {
	switch {
	case ttl > maxLeaseSeconds:
		return rpctypes.ErrGRPCLeaseTTLTooLarge
	case w.leases.Has(id):
		return rpctypes.ErrGRPCLeaseExist
	}
	if err := w.checkQuota(int64(w.Leases()+1) * leaseBytes); err != nil {
		return err
	}
	chosen := id != 0
	for draw := uint64(0); id == 0 || w.leases.Has(id); draw++ {
		w.grants++
		id = w.drawLeaseID(draw)
	}
	ttl = max(ttl, minLeaseSeconds)
	if w.rules < 2 {
		owner = 0
	}
	w.startLease(lease.Lease{ID: id, TTL: ttl, Owner: owner, Scaled: w.rules >= 3, Chosen: chosen && w.rules >= 3})
	w.recordHolder(id)
	w.out = appendInt(appendInt(appendHeader(w.out, w.rev), 2, id), 3, ttl)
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
func (w *writer) renew(user uint32, id int64) {
	var stamp lease.Stamp
	// A door's own stamps number its batches, and so cannot be compared with the sequence numbers that it lends.
	if c := w.running; w.rules >= 3 && !w.lent && c.GetSession() != 0 {
		stamp = lease.NewStamp(c.Session, c.Sequence, user)
	} else if session, sequence := service.StampOfRenewal(c.GetBody()); session != 0 && w.runs(version.Third) {
		stamp = lease.NewStamp(session, sequence, user)
	}
	ttl := w.leases.Renew(id, stamp, w.rules >= 3)
	w.out = appendInt(appendInt(appendHeader(w.out, w.rev), 2, id), 3, ttl)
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
	user, refusal := s.auth.Identify(set.Credential)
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
		session, sequence := b.Boot, b.Number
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
		s.prefetchFirstKeys(make([]ref, 0, prefetch.Window), ids)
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
	check := permissionCheck{Store: s, meter: &s.meter, user: user}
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
	s.departures.noteEndOf(id)
	s.writeRev = s.rev + 1
	entries := s.attachedTo(id)
	delete(s.largeLeases, id) // rather than take them out of it one by one
	s.deleteEntries(entries)
}

// advanceClock counts a tick's time.
func (s *Store) advanceClock(millis int64) {
	millis = min(max(millis, 0), s.longestTick())
	s.clock += millis
	s.leases.Advance(millis)
	if s.runs(version.Third) {
		s.leases.NoteTick(s.clock-millis, s.clock)
	}
}

func (s *Store) longestTick() int64 {
	if s.rules < 3 {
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
		KeyedFirst: s.rules >= 1 && len(s.deletions) == 0,
		TakeTurns:  s.rules >= 2,
		FirstTurn:  int(mix(s.index) >> 33),
	}
	s.endLeases(t, s.leases.Expiring(by, order, s.prefetchEnds))
	s.leases.EndTick(by)
}

func (s *Store) endLeases(t *wire.Tick, expiring iter.Seq[int64]) {
	lag := ExpiryLag(t)
	lastSeq := s.nextSeq + maxExpiriesPerTick
	for id := range expiring {
		if s.leases.Reprieve(id, t.SilentRelays, lag) {
			continue
		}
		s.noteExpiry(id)
		s.endLease(id)
		if s.nextSeq >= lastSeq {
			return
		}
	}
}

// prefetchFirstKeys asks for the entry of one key of each of a window of leases, and appends those entries.
func (s *Store) prefetchFirstKeys(entries []ref, ids []int64) []ref {
	for _, id := range ids {
		s.attached.Prefetch(id)
	}
	for _, id := range ids {
		if e := s.attached.Get(id).first; e != 0 {
			index.PrefetchEntry(&s.arena, e)
			entries = append(entries, e)
		}
	}
	return entries
}

// prefetchEnds asks for all that deleting those keys will touch.
func (s *Store) prefetchEnds(ids []int64) {
	entries := s.prefetchFirstKeys(make([]ref, 0, prefetch.Window), ids)
	for _, e := range entries {
		index.PrefetchRecord(&s.arena, s.entry(e).Head)
	}
	s.byKey.PrefetchPlaces(entries)
}

// timeToLive returns the response without the lease's keys, and whether there is such a lease.
func (s *Store) timeToLive(id, ceiling int64) (_ []byte, found bool) {
	b := appendInt(appendHeader(nil, s.rev), 2, id)
	l, found := s.leases.Get(id)
	if !found {
		return appendInt(b, 3, -1), false
	}
	s.leases.Want(id)
	// The slack covers one usual tick that is still to come.
	b = appendInt(b, 3, l.SecondsLeft(max(s.clock, ceiling-lease.UsualTickMillis)))
	return appendInt(b, 4, l.TTL), true
}

// leaseRecords is how many records leasesStage encodes.
func (s *Store) leaseRecords() int { return s.leases.Len() + s.leases.Displaced() + s.leases.Stalls() }

// leasesStage encodes the leases for an export, then the displaced stamps, and then the stalls.
func leasesStage(leases lease.Snapshot) func([]byte, int) ([]byte, bool) {
	next, records := 0, leases.Len()+leases.Displaced()
	return func(b []byte, limit int) (_ []byte, done bool) {
		for ; next < leases.Len() && len(b) < limit; next++ {
			l := leases.At(next)
			packed := boolInt(l.Chosen)<<chosenBit | boolInt(l.Scaled)<<scaledBit | int64(l.Owner)<<ttlBits | l.TTL
			packed |= boolInt(l.Reprieves > 0) << reprievedBit
			b = codec.AppendNumbers(b, l.ID, packed, l.Deadline, int64(l.Renewal.Sender), int64(l.Renewal.Sequence))
			if l.Reprieves > 0 {
				b = codec.AppendNumbers(b, int64(l.Reprieves))
			}
		}
		for ; next < records && len(b) < limit; next++ {
			d := leases.DisplacedAt(next - leases.Len())
			b = codec.AppendNumbers(b, d.Lease, 1<<displacedBit, 0, int64(d.Sender), int64(d.Sequence))
		}
		if next < records {
			return b, false
		}
		for _, stall := range leases.Stalls {
			b = codec.AppendNumbers(b, stall.From, 1<<stallBit, stall.To, 0, 0)
		}
		return b, true
	}
}

// importLeases replaces the leases, once the clock has been imported.
func (s *Store) importLeases(d *codec.Decoder, format uint8) (ok bool) {
	s.leases = lease.NewTable(s.clock)
	for n := d.Count(); n > 0; n-- {
		id, packed, deadline := d.Int(), d.Int(), d.Int()
		l := lease.Lease{
			ID: id, TTL: packed & (1<<ttlBits - 1), Deadline: deadline,
			Owner:  uint32(packed>>ttlBits) & session.OwnerMask,
			Scaled: packed>>scaledBit&1 != 0, Chosen: packed>>chosenBit&1 != 0,
		}
		if format >= stampsFormat {
			l.Renewal = lease.Stamp{Sender: d.Uint(), Sequence: d.Uint()}
		}
		if packed>>reprievedBit&1 != 0 {
			l.Reprieves = uint8(d.Int())
		}
		switch {
		case packed>>displacedBit&1 != 0:
			s.leases.AddDisplaced(lease.Displaced{Lease: id, Stamp: l.Renewal})
		case packed>>stallBit&1 != 0:
			s.leases.NoteTick(id, deadline)
		case d.Short() || id == 0 || s.leases.Has(id):
			return false
		default:
			s.leases.Add(l, s.attached.Get(id).keys > 0)
		}
	}
	return true
}
