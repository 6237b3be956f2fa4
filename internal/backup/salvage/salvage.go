// Package salvage rebuilds a cluster's state from its stopped data folders, without the commands that kill its replicas.
//
// It alters no folder. Every acknowledged write is in the best log of a majority, so all of that log is
// replayed, whether or not its end is known to be committed. The log has no results, so a later write is
// reported unless it is shown to have gone as it first did.
package salvage

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A Request says what to salvage.
type Request struct {
	Folders []string // at least one
	Without []store.Place
	// AllowStale goes on with less than a majority's intact folders.
	AllowStale bool
}

// A Report says what a salvage did.
type Report struct {
	ClusterID uint64 `json:"-"`
	Member    string `json:"-"`
	// Stale says that the folders were no majority's, so acknowledged writes may be missing.
	Stale bool `json:"-"`
	// Folder is the one that was replayed.
	Folder string `json:"folder"`
	// Unsound describes the folders that do not count toward a majority.
	Unsound   []string `json:"unsound"`
	LeftOut   []Write  `json:"left_out"`
	MayDiffer []Write  `json:"may_differ"`
}

// A Write is one command in a Report.
type Write struct {
	Place string `json:"place"`
	Op    string `json:"op"`
	// Keys are those that it may write, quoted.
	Keys []string `json:"keys"`
	// Revision is the salvaged state's, just after it.
	Revision int64  `json:"revision"`
	Note     string `json:"note"`
}

// Run fills an empty store.
func Run(ctx context.Context, request Request, st *store.Store) (Report, error) {
	omissions := omissionsAt(request.Without)
	var all folders
	defer all.close()
	for _, path := range request.Folders {
		if err := all.add(ctx, path, omissions); err != nil {
			return Report{}, fmt.Errorf("%s: %w", path, err)
		}
	}
	best := slices.MaxFunc(all, compareLogs)
	done, err := replayWithout(ctx, best, omissions, st)
	if err != nil {
		return Report{}, fmt.Errorf("%s: %w", best.path, err)
	}
	st.DropHollowHistory()
	short := all.checkMajority(done.rosters)
	if short != nil && !request.AllowStale {
		return Report{}, fmt.Errorf("%w, so acknowledged writes may be missing: give more folders, or accept that with --allow-stale", short)
	}
	return Report{
		ClusterID: best.owner.ClusterID, Member: best.owner.Name, Stale: short != nil, Folder: best.path,
		Unsound: all.unsound(), LeftOut: done.tracer.leftOut, MayDiffer: done.tracer.mayDiffer,
	}, nil
}

// omissionsAt supposes that each command took a revision.
func omissionsAt(places []store.Place) []store.Omission {
	var omissions []store.Omission
	for _, p := range places {
		omissions = append(omissions, store.Omission{Place: p, TakesRevision: true})
	}
	slices.SortFunc(omissions, func(a, b store.Omission) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Position, b.Position))
	})
	return slices.Compact(omissions)
}

// replayWithout starts again whenever a leader's revision refutes a guess.
func replayWithout(ctx context.Context, from *folder, omissions []store.Omission, st *store.Store) (*replay, error) {
	var learnt guesses
	for {
		r := &replay{from: from, store: st, omissions: omissions, guesses: &learnt}
		if err := r.run(ctx); err != nil {
			return nil, err
		}
		if !r.overshot {
			return r, r.checkOmissions()
		}
		learnt.refute(r.lastGuess)
		for i, o := range omissions {
			omissions[i].TakesRevision = o.TakesRevision && o.Place != r.lastGuess
		}
	}
}
