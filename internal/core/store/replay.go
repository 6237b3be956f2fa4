package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// This file finds out whether a skip alters other writes. It does not if the command killed every replica from
// the first. But if they ran it, and die only when they replay it, later writes were acknowledged.
//
// Such a skip is refused unless each write that saw the command's effect is shown not to need it, and the revisions
// come out as they did. Entries say which skips they were made under, and what revision their leader had reached.
//
// Equal revisions alone show nothing, since a later write may take the very one that the command gives up. So a write
// of keys is skipped without its revision only if nothing took one until a leader next spoke, which shows that it changed no key.

// A replayCheck follows the entries that are applied before CheckSkips.
type replayCheck struct {
	first      uint64 // of those entries
	undone     []undone
	olderSkips []uint64 // every LeaderSkipped so far

	// These are as the latest entry that had news of its leader says.
	leaderSkips                  []Place
	leaderSkipped, leaderApplied uint64

	from      uint64  // the entry of the first revision
	revisions []int64 // after each entry since the first skip, that no leader has yet spoken of
	drift     int64   // of this replay's revision from the leader's, when they were last compared
	advanced  int64   // the revisions that :advance has used up, which are left out so that they hide no shift
	altered   error
}

// An undone is a command that this replay has skipped.
type undone struct {
	place Place
	footing
	tookRevision, regardless bool
	mayTakeRevision          bool  // by its kind
	before                   int64 // the revision
	bytes                    int64 // at least what it added to the keys and values

	ran      bool   // the operator or a leader says so
	compared bool   // the revision after it has been, with a leader's
	next     Place  // the first command that followed
	doubted  Place  // the first later write that may have needed it
	unsure   Place  // a write that may have gone another way, until a leader has spoken of that one's revision
	redrawn  Place  // the first later grant whose lease's ID came from the state's hash
	shift    string // how the revisions differ, if it may be the cause
	reused   bool   // it is skipped regardless, and gives up a revision that it took
}

// SkipsNeedCheck reports whether the entries after those applied could show that a skip alters other writes.
func (s *Store) SkipsNeedCheck() bool {
	return slices.ContainsFunc(s.supervision.Skip, func(p Place) bool {
		replayed := slices.ContainsFunc(s.replay.undone, func(u undone) bool { return u.place == p })
		return replayed || p.Index > s.index
	})
}

// CheckReplay returns an error if the entries that have been applied may have gone otherwise when they first ran.
func (s *Store) CheckReplay() error {
	r := &s.replay
	for _, p := range r.leaderSkips {
		if r.first <= p.Index && p.Index <= r.leaderApplied && !s.skipped.has(p) {
			return fmt.Errorf("the cluster has skipped command %v, and this replica has just run it: "+
				"give it the flag that the others had, or empty its data folder", p)
		}
	}
	if s.agreement.broken != nil {
		return s.agreement.broken
	}
	if r.altered != nil {
		return r.altered
	}
	for _, u := range r.undone {
		if r.madeByOlderProgram(u.place) {
			continue // Its checks were fewer, but the cluster has served since, and a refusal would bring nothing back.
		}
		// No cluster has served so with :advance, which would make up the revision, and so hide that keys have other ones.
		hidden := slices.Contains(s.supervision.Advance, u.place) && !s.supervision.Unchecked
		if u.reused && (hidden || !r.repaired(u.place)) {
			return u.reuseError()
		}
		if u.redrawn != (Place{}) { // Entries that old do not say whether the command ran.
			return u.redrawnError()
		}
		for _, later := range []Place{u.doubted, u.unsure} {
			if u.ran && later != (Place{}) {
				return u.doubtError(later)
			}
		}
		if u.shift != "" { // No command followed, but readers and watchers have seen those revisions.
			return u.shiftError()
		}
	}
	if r.drift >= 0 {
		return nil
	}
	var short error
	for _, u := range r.undone {
		switch {
		case !u.regardless || !u.compared || r.repaired(u.place):
		case slices.Contains(s.supervision.Advance, u.place):
			return short // It does not make up for a skip before it.
		case short == nil:
			short = u.shortError(-r.drift)
		}
	}
	return short
}

// madeByOlderProgram reports whether such a leader's latest skip, of which it logged only the entry, can only have been p.
func (r *replayCheck) madeByOlderProgram(p Place) bool {
	another := func(u undone) bool { return u.place.Index == p.Index && u.place != p }
	return slices.Contains(r.olderSkips, p.Index) && !slices.ContainsFunc(r.undone, another)
}

func (s *Store) beginReplay(e *wire.Entry) {
	if s.supervision.checked {
		return
	}
	r := &s.replay
	if r.first == 0 {
		r.first = s.index
	}
	// A leader that is copying state knows only the skips that it has been told of.
	if e.GetLeaderApplied() != 0 || e.GetLeaderSkipped() != 0 {
		r.leaderSkips, r.leaderSkipped, r.leaderApplied = r.leaderSkips[:0], e.LeaderSkipped, e.LeaderApplied
	}
	if index := e.GetLeaderSkipped(); index != 0 && !slices.Contains(r.olderSkips, index) {
		r.olderSkips = append(r.olderSkips, index)
	}
	for _, k := range e.GetLeaderSkips() {
		if p := (Place{k.GetIndex(), k.GetTerm(), k.GetPosition()}); p.Position != 0 && !slices.Contains(r.leaderSkips, p) {
			r.leaderSkips = append(r.leaderSkips, p)
		}
	}
}

// repaired reports whether the present entry was made under a skip.
func (r *replayCheck) repaired(p Place) bool {
	return slices.Contains(r.leaderSkips, p) || r.leaderSkipped >= p.Index
}

func (s *Store) noteSkip(p Place, c *api.Command) {
	wrote := slices.Contains(s.supervision.TakeRevision, p)
	if wrote {
		s.rev++
	}
	if s.supervision.checked {
		return
	}
	r := &s.replay
	if len(r.undone) == 0 {
		r.from = p.Index
	}
	u := undone{place: p, before: s.rev, bytes: int64(len(c.GetBody())), tookRevision: wrote, ran: wrote, regardless: slices.Contains(s.supervision.Regardless, p)}
	u.mayTakeRevision = slices.Contains([]api.Op{api.Op_OP_PUT, api.Op_OP_DELETE_RANGE, api.Op_OP_TXN, api.Op_OP_LEASE_REVOKE}, c.GetOp())
	if !u.regardless {
		u.footing = footingOf(c)
	}
	r.undone = append(r.undone, u)
}

// noteLaterWrite is told of each command that has just run. How it went the first time is not recorded.
func (s *Store) noteLaterWrite(c *api.Command, result Result) {
	for i := range s.replay.undone {
		u, here := &s.replay.undone[i], Place{s.index, s.term, s.position}
		if u.next == (Place{}) {
			u.next = here
		}
		if !s.replay.mayHaveSeen(u) {
			continue
		}
		switch {
		case u.beyondKeys:
			if !s.renewed(c, result) {
				u.doubted = here
			}
		case u.place.Index == s.index && (result.Excess > 0 || errors.Is(result.Err, api.ErrNoRoom)):
			u.doubted = here // They shared their entry's ration.
		case u.tookRevision:
			f := footingOf(c)
			if len(f.writes) > 0 && overlap(f.reads, u.writes) || mayBeOverOtherKeys(result.Err) {
				u.doubted = here
			} else if len(f.writes) > 0 && (overlap(f.visits, u.writes) || s.mayHaveBeenRefused(u, f, result)) {
				s.replay.awaitRevision(u, here)
			}
		}
	}
}

// noteExpiry is told that a tick has ended leases, to which a skipped command may have given keys, or from which it took them.
func (s *Store) noteExpiry() {
	for i := range s.replay.undone {
		if u := &s.replay.undone[i]; u.tookRevision && !u.beyondKeys && s.replay.mayHaveSeen(u) {
			s.replay.awaitRevision(u, Place{s.index, s.term, 0})
		}
	}
}

// noteDrawFromHash is told that an old entry draws a lease's ID from the state's hash, which every skip alters.
func (s *Store) noteDrawFromHash() {
	for i := range s.replay.undone {
		if u := &s.replay.undone[i]; !u.regardless && !s.replay.repaired(u.place) {
			u.redrawn = cmp.Or(u.redrawn, Place{s.index, s.term, s.position})
		}
	}
}

// mayHaveSeen reports whether the present entry is still to be checked against a skip.
func (r *replayCheck) mayHaveSeen(u *undone) bool {
	return !u.regardless && u.doubted == (Place{}) && !r.repaired(u.place)
}

// mayHaveBeenRefused reports whether a write that has just run was close to a limit that the skipped command bears on.
func (s *Store) mayHaveBeenRefused(u *undone, f footing, result Result) bool {
	sharesLease := slices.ContainsFunc(f.leases, func(id int64) bool { return slices.Contains(u.leases, id) })
	return sharesLease || result.Excess > 0 || s.noSpace || s.liveBytes+u.bytes > s.quotaLimit
}

// awaitRevision notes a write that went the same way if it took as many revisions. A leader's revision shows that of only one, as two may cancel out.
func (r *replayCheck) awaitRevision(u *undone, p Place) {
	if slices.ContainsFunc(r.undone, func(o undone) bool { return o.unsure != (Place{}) && o.unsure != p }) {
		u.doubted = p
	}
	u.unsure = p
}

// renewed reports whether the command that has just run was a renewal that worked. That loses nothing, however it went before.
func (s *Store) renewed(c *api.Command, result Result) bool {
	_, found := s.leases.byID[s.request.first]
	return c.GetOp() == api.Op_OP_LEASE_RENEW && result.Err == nil && found
}

// mayBeOverOtherKeys reports whether a write can be refused so because of keys that it does not look at, such as its lease's.
func mayBeOverOtherKeys(refusal error) bool {
	return slices.Contains([]error{
		rpctypes.ErrGRPCNoSpace, rpctypes.ErrGRPCPermissionDenied, api.ErrLeaseFull, api.ErrTooManyKeys, api.ErrTooCostly,
		api.ErrNoRoom, rpctypes.ErrGRPCCompacted,
	}, refusal)
}

// applied holds this replay to what an entry says of the first run.
func (r *replayCheck) applied(e *wire.Entry, rev, advanced int64) {
	if len(r.undone) == 0 {
		return
	}
	r.advanced += advanced
	if index := e.GetLeaderApplied(); index >= r.from && index-r.from < uint64(len(r.revisions)) {
		r.from, r.revisions = index, r.revisions[index-r.from:]
		r.compare(index, e.LeaderRevision, r.revisions[0])
	}
	r.revisions = append(r.revisions, rev-r.advanced)
}

func (r *replayCheck) compare(index uint64, then, now int64) {
	// After a skip that may alter anything, another answers only for the revision that it takes itself.
	excused := slices.ContainsFunc(r.undone, func(u undone) bool { return u.regardless && u.place.Index <= index })
	for i := range slices.Backward(r.undone) {
		u := &r.undone[i]
		if u.place.Index > index {
			continue
		}
		if u.regardless {
			if !u.compared {
				u.compared, u.reused = true, u.mayTakeRevision && !u.tookRevision && now-then < min(r.drift, 0)
			}
			continue
		}
		if now == then {
			u.shift = ""
		} else if !excused || !u.compared && now-then != r.drift {
			u.shift = fmt.Sprintf("entry %d ended at revision %d, and now ends at %d", index, then, now)
		}
		if !u.compared && !u.tookRevision && !u.beyondKeys && len(u.writes) > 0 && now != u.before {
			u.doubted = cmp.Or(u.doubted, u.next)
		}
		u.compared, u.ran = true, u.ran || !r.repaired(u.place)
		if u.unsure.Index <= index {
			if now-then != r.drift { // which is not always an error, after a skip that may alter anything
				u.doubted = cmp.Or(u.doubted, u.unsure)
			}
			u.unsure = Place{}
		}
		if u.shift != "" && u.next != (Place{}) && r.altered == nil {
			r.altered = u.shiftError()
		}
	}
	r.drift = now - then
}

func (u *undone) doubtError(later Place) error {
	advice := "add :regardless to accept that"
	if !u.tookRevision && len(u.writes) > 0 {
		advice = fmt.Sprintf("if the command took a revision, give every replica %v:revision; otherwise %s", u.place, advice)
	}
	return fmt.Errorf("command %v has run before, and the later command %v may depend on what it did, so may now go another way: %s", u.place, later, advice)
}

func (u *undone) redrawnError() error {
	return fmt.Errorf("to skip command %v changes the ID of every lease that an older version granted after it, from command %v on, so those leases and their keys would be lost: "+
		"add :regardless to accept that. It loses nothing if that version was already skipping the command, or never got past it", u.place, u.redrawn)
}

func (u *undone) reuseError() error {
	return fmt.Errorf("command %v has run before, and to skip it so would give its revision to another write, which watchers would miss: "+
		"give every replica %v:revision:regardless. But if the others already serve without :revision, empty this data folder", u.place, u.place)
}

func (u *undone) shortError(revisions int64) error {
	return fmt.Errorf("without command %v, later writes take %d fewer revisions than clients may have seen, and watchers would miss the writes that got them next: "+
		"give every replica :regardless:advance in place of its :regardless. But if the others already serve without :advance, empty this data folder", u.place, revisions)
}

func (u *undone) shiftError() error {
	advice := fmt.Sprintf("If the command took a revision, give every replica %v:revision", u.place)
	if u.tookRevision {
		advice = "If the command took no revision, leave out :revision"
	}
	return fmt.Errorf("command %v has run before, and to skip it alters revisions that clients may have seen: %s. %s. If this is still refused, "+
		"later writes depend on it, or on another skipped command: add :regardless to give them up", u.place, u.shift, advice)
}
