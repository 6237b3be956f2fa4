package replica

import (
	"cmp"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// floors tell a member's current record from one that it left behind on a machine where it used to run.
// Whenever a run is let in without a current record, its member gets a floor: a place in the log that
// this run must reach to be confirmed, and that no earlier run can have reached.
//
//   - A rejoin entry is that floor itself, and a quorum of the others records it before acknowledging it.
//   - A unanimous election's term is a floor for everyone, and each voter records it before its vote leaves.
//   - Floors only rise. They are passed on with votes, rejoin entries, changes of members and pieces of
//     catch-up, so a confirmed run knows of all that took effect with the help of its earlier runs.
//
// A floor that never took effect costs the member its record and its standing (ousting.go), but only until its log passes it.
type rejoinMarks struct {
	known *wire.Floors // replaced and never modified, since messages share it
}

func markOf(p wal.Position) *wire.Mark { return &wire.Mark{Term: p.Term, Index: p.Index} }

// precedes is Raft's order of logs. Nil precedes every entry.
func precedes(a, b *wire.Mark) bool {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex())) < 0
}

// everyone stands for a member's ID in a floor that holds for all.
const everyone = 0

// of returns the highest floor that holds for a member, or nil.
func (f *rejoinMarks) of(member uint64) (highest *wire.Mark) {
	for _, floor := range f.known.GetList() {
		holds := floor.Member == member || floor.Member == everyone
		if holds && precedes(highest, floor.At) {
			highest = floor.At
		}
	}
	return highest
}

// own returns the floor that holds for one member alone, or nil.
func (f *rejoinMarks) own(member uint64) *wire.Mark {
	for _, floor := range f.known.GetList() {
		if floor.Member == member {
			return floor.At
		}
	}
	return nil
}

// allow reports whether there is a claim, and no later run of the member is known of.
func (f *rejoinMarks) allow(member uint64, claim *wire.Mark) bool {
	return claim != nil && !precedes(claim, f.of(member))
}

// raise sets a floor, unless one as high is known, and reports whether it did.
// One that names a run also ousts the others, so one that names none does not stand in for it.
func (f *rejoinMarks) raise(member uint64, to *wire.Mark) bool {
	own := f.own(member)
	namesIt := own.GetRun() == 0 && to.GetRun() != 0 && !precedes(to, own)
	if !precedes(own, to) && !namesIt || to.Run == 0 && !precedes(f.of(member), to) {
		return false
	}
	list := slices.DeleteFunc(slices.Clone(f.known.GetList()), func(old *wire.Floor) bool {
		return old.Member == member || member == everyone && old.At.Run == 0 && !precedes(to, old.At)
	})
	f.known = &wire.Floors{List: append(list, &wire.Floor{Member: member, At: to})}
	return true
}

// admissionsAfter returns the floors beyond a place that name a run, or nil.
func (f *rejoinMarks) admissionsAfter(place *wire.Mark) *wire.Floors {
	var later rejoinMarks
	for _, floor := range f.known.GetList() {
		if floor.At.Run != 0 && precedes(place, floor.At) {
			later.raise(floor.Member, floor.At)
		}
	}
	return later.known
}

// merge takes in another replica's floors, and reports whether any was news. Those of removed members are dropped.
func (f *rejoinMarks) merge(theirs *wire.Floors, removed []uint64) (raised bool) {
	needless := func(floor *wire.Floor) bool { return slices.Contains(removed, floor.Member) }
	for _, floor := range theirs.GetList() {
		if !needless(floor) && f.raise(floor.Member, floor.At) {
			raised = true
		}
	}
	if raised {
		f.known.List = slices.DeleteFunc(f.known.List, needless) // nobody shares it yet
	}
	return raised
}
