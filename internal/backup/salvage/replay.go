package salvage

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

const tidyBudget = 4096

// A replay is one pass over a log. Each entry says what revision its leader had after an earlier one,
// which is all that is known of the first run. The replay keeps up with those revisions, so that a
// write which now does nothing does not renumber the rest.
type replay struct {
	from      *folder
	store     *store.Store
	omissions []store.Omission

	tracer  tracer
	rosters []*wire.Roster // under which the end of the log may have been committed
	// recent is the latest omission to use up a revision since a leader's was last compared.
	recent *store.Omission
	// overcounted is an omission that used up a revision too many. It ends the pass.
	overcounted *store.Omission
}

func (r *replay) reset() {
	r.store.Reset()
	r.store.Omit(r.omissions)
	*r = replay{from: r.from, store: r.store, omissions: r.omissions}
}

func (r *replay) run(ctx context.Context) error {
	r.reset()
	apply := func(e *raftpb.Entry) {
		if ctx.Err() == nil && r.overcounted == nil {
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
	return ctx.Err()
}

func (r *replay) noteRoster() {
	if roster := r.store.Roster(); roster != nil && !slices.Contains(r.rosters, roster) {
		r.rosters = append(r.rosters, roster)
	}
}

func (r *replay) apply(raw *raftpb.Entry) {
	e := replica.DecodeEntry(raw)
	here := store.Place{Index: raw.GetIndex(), Term: raw.GetTerm()}
	leases := r.store.Leases()
	r.store.Apply(here.Index, here.Term, e, func(b *wire.Batch, i int, result store.Result) {
		here.Position++
		leases = r.store.Leases()
		c := b.Commands[i]
		r.tracer.add(step{
			place: here, op: c.GetOp(), footprint: footprintOf(c), omitted: r.noteOmission(here),
			err: result.Err, revision: r.store.Revision(), rules: e.GetRules(),
		})
	})
	if r.store.Leases() < leases {
		r.tracer.add(step{expiry: true})
	}
	for r.store.Tidy(tidyBudget) {
	}
	r.compareRevision(here.Index)
}

func (r *replay) noteOmission(p store.Place) (omitted bool) {
	i := slices.IndexFunc(r.omissions, func(o store.Omission) bool { return o.Place == p })
	if i >= 0 && r.omissions[i].TakesRevision {
		r.recent = &r.omissions[i]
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
		r.overcounted = r.recent
		r.tracer.settle(ahead)
	}
	r.recent = nil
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
