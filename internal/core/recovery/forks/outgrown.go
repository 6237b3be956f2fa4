package forks

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// This file deals with members that go on by themselves, from disks that are empty or older than the cluster's growth.
//
//   - A leader that may be such a member puts a random tag (wire.Entry's Mark) in its first entry, so it commits nothing before that.
//   - Each change of the voters is tagged too, so the two sides' lineages conflict whichever log is longer.
//   - The side that has been outgrown stops as soon as it sees the other's roster, and logs nothing more.

// Tag returns the tag for an entry. The incarnation is random, and the index tells one process's tags apart.
func Tag(v group.View, index uint64) uint64 { return v.Incarnation() + 2*index }

// partedUncommitted reports whether this replica or a peer was elected by former voters, and ended before it committed
// anything. No tag shows that. But its log would win an election, though it is too short to hold what is committed.
func (g *Guard) partedUncommitted(v group.View, theirs lineage.Lineage, report *wire.Report) bool {
	mine, last := g.Lineage(v), v.Log.Last()
	unsettled := !mine.Named() || !theirs.Named() || report.Importing || v.Copying
	if unsettled || lineage.SameVoters(mine, theirs) || lineage.Epoch(last.Term) != lineage.Epoch(report.LastTerm) {
		return false
	}
	return report.LastTerm > last.Term && report.LastIndex <= mine.Committed() ||
		last.Term > report.LastTerm && last.Index <= theirs.Committed()
}

// NoteRoster looks at a roster from anyone, peer or not. It reports whether that is the first to show that this replica
// has been outgrown, and must now stop. That holds until the process ends, since the original cluster's silence would
// not make this replica's answers right.
func (g *Guard) NoteRoster(v group.View, theirs *wire.Roster) (outgrown bool) {
	if g.Outgrown() || !members.WellFormed(theirs) || !g.isOriginal(v, theirs) {
		return false
	}
	g.original = theirs
	g.log.Error(g.Describe(v))
	return true
}

func (g *Guard) isOriginal(v group.View, theirs *wire.Roster) bool {
	mine, other := g.Lineage(v), lineage.Decode(theirs.Lineage)
	if mine.Refounds(other) {
		return members.GrewFrom(theirs, v.Roster())
	}
	return lineage.Compare(mine, other).FromOldDisks() && members.WentOnWithout(theirs, v.Roster(), v.ID())
}

// Original is the roster of the cluster that this replica's was founded in place of, or has parted from. It is nil
// until such a cluster has been heard of.
func (g *Guard) Original() *wire.Roster { return g.original }

// Outgrown reports whether there is an Original. The replica must then drop every message.
func (g *Guard) Outgrown() bool { return g.original != nil }

// Refounded reports whether an outgrown replica began from an empty disk, and not from an old one.
func (g *Guard) Refounded(v group.View) bool {
	return g.Lineage(v).Refounds(lineage.Decode(g.original.Lineage))
}

// AllPredateRoster reports whether no log among this replica's and the voters' reaches the entry that made the roster.
// Their disks have then all gone back, and the roster that they were told of need not be the latest.
func (g *Guard) AllPredateRoster(v group.View, voters []*group.Peer) bool {
	if g.Lineage(v).JustRestored() {
		return false // the roster is from an earlier restore of the same file, which the census deals with
	}
	made := v.Roster().Lineage.GetCommittedIndex()
	return v.Log.Last().Index < made && !slices.ContainsFunc(voters, func(p *group.Peer) bool { return p.Report.LastIndex >= made })
}
