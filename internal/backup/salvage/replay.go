package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

const tidyBudget = 4096

var errMisread = errors.New("a logged transaction reads history that this folder lacks, and might not go as it first did: salvage from the other members' folders")

// A replay is one pass over a log. Each entry says what revision its leader had after an earlier one,
// which is all that is known of the first run. The replay keeps up with those revisions, since a write
// that gets another one fails the next swap of its key.
//
// So it guesses that each omitted command took a revision, as did each write that depends on a tainted key
// and now does nothing. A guess that overshoots cannot be taken back, and ends the pass.
type replay struct {
	from      *folder
	store     *store.Store
	omissions []store.Omission
	guesses   *guesses

	tracer    tracer
	rosters   []*wire.Roster // under which the end of the log may have been committed
	lastGuess store.Place    // since a leader's revision was last compared
	overshot  bool

	missingBytes int64         // the most that the omitted commands, and those that rest on them, took of the quota
	quotas       *quota.Report // only their prefixes are kept up to date
}

// maxPasses is how many passes may overshoot before no more is guessed of later writes.
const maxPasses = 16

// guesses is what earlier passes have learnt.
type guesses struct {
	wrong   []store.Place
	reached uint64 // the furthest entry among those
}

func (g *guesses) refute(p store.Place) {
	g.wrong = append(g.wrong, p)
	if len(g.wrong) <= maxPasses {
		g.reached = max(g.reached, p.Index)
	}
}

func (g *guesses) allow(p store.Place) bool {
	return (len(g.wrong) < maxPasses || p.Index < g.reached) && !slices.Contains(g.wrong, p)
}

func (r *replay) reset() {
	r.store.Reset()
	r.store.Omit(r.omissions)
	*r = replay{from: r.from, store: r.store, omissions: r.omissions, guesses: r.guesses}
	r.tracer.doubted = map[identity]bool{}
}

func (r *replay) run(ctx context.Context) error {
	r.reset()
	apply := func(e *raftpb.Entry) {
		if ctx.Err() == nil && !r.overshot {
			r.apply(e)
		}
	}
	found, err := datadir.Read(r.from.files, r.from.owner, machine{Machine: replica.Machine(r.store), reset: r.reset, apply: apply})
	if err != nil {
		return err
	}
	r.noteRoster()
	for _, e := range found.Unapplied() {
		apply(e)
		r.noteRoster()
	}
	r.tracer.settle(unknown)
	if r.store.Shedder().Misread() {
		return errMisread
	}
	return cmp.Or(ctx.Err(), r.store.Outdated())
}

func (r *replay) noteRoster() {
	if roster := r.store.Roster(); roster != nil && !slices.Contains(r.rosters, roster) {
		r.rosters = append(r.rosters, roster)
	}
}

func (r *replay) apply(raw *raftpb.Entry) {
	e := replica.DecodeEntry(raw)
	here := store.Place{Index: raw.GetIndex(), Term: raw.GetTerm()}
	leases, before := r.store.Leases(), r.store.Revision()
	r.store.Apply(here.Index, here.Term, e, func(b *wire.Batch, i int, result store.Result) {
		here.Position++
		leases = r.store.Leases()
		c := b.Commands[i]
		s := step{place: here, op: c.GetOp(), footprint: footprintOf(c), omitted: r.noteOmission(here), err: result.Err, rules: e.GetRules()}
		s.identity, s.rationed = identity{c.GetSession(), c.GetSequence()}, result.Excess > 0
		r.noteEnded(&s, before)
		s.refusable = s.refusable || r.store.Quota()-r.store.Bytes() < r.missingBytes || r.sharesQuota(s)
		if s.omitted || r.tracer.mayBeUndone(s) {
			r.missingBytes += int64(len(c.GetBody()))
		}
		idle := !s.omitted && r.store.Revision() == before
		if idle && r.tracer.mayBeUndone(s) && r.guesses.allow(here) {
			r.store.UseUpRevisions(before + 1)
			r.lastGuess = here
		}
		before = r.store.Revision()
		s.revision = before
		r.tracer.add(s)
	})
	if r.store.Leases() < leases {
		s := step{place: here, expiry: true, revision: r.store.Revision()}
		r.noteEnded(&s, before)
		r.tracer.add(s)
	}
	for r.store.CollectGarbage(tidyBudget) {
	}
	r.compareRevision(here.Index)
}

// sharesQuota reports whether a step writes under a prefix with a quota, of which the first run may have used more.
func (r *replay) sharesQuota(s step) bool {
	if r.quotas == nil || quota.IsCommand(s.op) {
		r.quotas = r.store.LeaseView().Quotas()
	}
	return slices.ContainsFunc(r.quotas.Quotas, func(q quota.Standing) bool {
		if q.Prefix == "" || q.WarnOnly || !slices.ContainsFunc(s.writes, func(w keyRange) bool { return strings.HasPrefix(w.key, q.Prefix) }) {
			return false
		}
		under := keyRange{q.Prefix, clientv3.GetPrefixRangeEnd(q.Prefix)}
		return r.tracer.touched.overlaps(under) || r.tracer.tainted.overlaps(under)
	})
}

// noteEnded gives a step that ends leases the keys that have gone since a revision.
func (r *replay) noteEnded(s *step, before int64) {
	if !s.endsLeases() {
		return
	}
	s.usersOn = r.store.Auth().Enabled()
	for change := range r.store.Changes(r.store.PositionOf(max(before+1, r.store.Compacted()))) {
		s.ended = append(s.ended, keyRange{key: string(change.Key())})
	}
}

func (r *replay) noteOmission(p store.Place) (omitted bool) {
	i := slices.IndexFunc(r.omissions, func(o store.Omission) bool { return o.Place == p })
	if i >= 0 && r.omissions[i].TakesRevision {
		r.lastGuess = p
	}
	return i >= 0
}

func (r *replay) compareRevision(index uint64) {
	then, logged := r.from.revisions[index]
	switch now := r.store.Revision(); {
	case !logged:
		return
	case now == then:
		r.tracer.settle(same)
	case now < then:
		r.store.UseUpRevisions(then)
		r.tracer.settle(behind)
	default:
		r.overshot = r.lastGuess != store.Place{}
		r.tracer.settle(ahead)
	}
	if !r.overshot {
		r.lastGuess = store.Place{}
	}
}

// checkOmissions returns an error if some place was no command of the replay.
func (r *replay) checkOmissions() error {
	for _, o := range r.omissions {
		switch {
		case slices.ContainsFunc(r.tracer.leftOut, func(w Write) bool { return w.Place == o.String() }):
		case o.Index <= r.from.checkpoint:
			return fmt.Errorf("its checkpoint covers entry %d, so %v cannot be left out, and is not run again: drop it from --without", o.Index, o.Place)
		default:
			return fmt.Errorf("its log, which is the best and ends at entry %d, has no command %v", r.from.last.Index, o.Place)
		}
	}
	return nil
}
