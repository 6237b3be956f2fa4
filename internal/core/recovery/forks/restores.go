package forks

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// KeepsRestoredState reports whether this replica has just been restored, and must take nothing from a leader yet.
// It is asked of a process that is not admitted. A leader without a quorum may be a forgotten member of an earlier
// restore of the same file. Its entries, or just its term, would hide the restore from the next election's Census.
func (g *Guard) KeepsRestoredState(v group.View) bool {
	return g.Lineage(v).JustRestored() && v.CountVoters((*group.Peer).Admitted) < v.Quorum()
}

// A Census names the members present at a unanimous election, by what they hold of a restore.
type Census struct {
	Restored []string // hold a restored state, and nothing more
	Started  []string // have been part of a working cluster
	logged   bool     // some log has an entry
}

// TakeCensus counts this replica and the voters that are present.
func (g *Guard) TakeCensus(v group.View) (c Census) {
	each := func(count func(name string, l lineage.Lineage, term uint64, last wal.Position)) {
		count(v.Name(v.ID()), g.Lineage(v), v.Term, v.Log.Last())
		for _, p := range v.Peers() {
			if p.PresentVoter(v.Now) {
				count(p.Name, p.Lineage, p.Report.Term, wal.Position{Index: p.Report.LastIndex, Term: p.Report.LastTerm})
			}
		}
	}
	var loggedIn []uint64
	each(func(name string, l lineage.Lineage, _ uint64, last wal.Position) {
		switch {
		case l.JustRestored():
		case l.Named():
			c.Started, c.logged, loggedIn = append(c.Started, name), true, append(loggedIn, last.Term)
		case last.Index > 0:
			c.logged = true
		}
	})
	each(func(name string, l lineage.Lineage, term uint64, _ wal.Position) {
		// A member that has voted in the same founding as those who have started merely lags.
		if l.JustRestored() && !slices.ContainsFunc(loggedIn, func(theirs uint64) bool { return lineage.SameFounding(term, theirs) }) {
			c.Restored = append(c.Restored, name)
		}
	})
	return c
}

// Founding reports whether the election would be a restored cluster's first. A member with another
// history then holds nothing of this one, and need no more be waited for than if it had been emptied.
func (c Census) Founding() bool { return len(c.Restored) > 0 && !c.logged }
