package lineage

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// maxMarks is how many marks a trail keeps. They go with every message, at about 12 bytes each.
const maxMarks = 32

// A trail shows whether one committed log is the beginning of another, where terms cannot. If all the voters of
// an earlier time get their old disks back, they elect a leader in a term that the cluster may have used too.
//
// So a leader marks an entry with a random name at each place where two logs could part: after an election that
// rests on disks alone, and at each change of the voters. Two logs with the same mark are equal up to it.
// Only committed entries count, since Raft may replace any other.
type trail struct {
	index, term uint64   // of the last committed entry; zero if that is not known
	voters      uint64   // a digest of the voters after it
	pool        uint64   // a digest of the voters and the standbys after it, or zero if there are no standbys
	voteless    bool     // its holder is not one of them
	starts      []uint64 // the indexes of the latest marks, oldest first
	names       []uint64 // and their names
}

// Commit returns the lineage with an entry known to be committed. Its mark is zero if it has none.
// Entries without a mark may be skipped.
func (l Lineage) Commit(index, term, mark uint64) Lineage {
	t := &l.trail
	t.index, t.term = index, term
	if mark != 0 {
		oldest := max(0, len(t.starts)+1-maxMarks)
		t.starts = append(slices.Clip(t.starts[oldest:]), index)
		t.names = append(slices.Clip(t.names[oldest:]), mark)
	}
	return l
}

// WithVoters returns the lineage with the voters that its committed entries leave.
func (l Lineage) WithVoters(ids []uint64) Lineage {
	l.trail.voters = digest(ids)
	return l
}

// WithPool returns the lineage with the members among whom swaps move the votes, as in members.Pool.
func (l Lineage) WithPool(ids []uint64) Lineage {
	l.trail.pool = digest(ids)
	return l
}

func digest(ids []uint64) (sum uint64) {
	for _, id := range ids {
		sum = (sum + id) * splitmix.Gamma
	}
	return sum
}

// Voteless returns the lineage as held by a member that its committed entries give no vote.
func (l Lineage) Voteless() Lineage {
	l.trail.voteless = true
	return l
}

// Committed is the index of the last entry that is known to be committed.
func (l Lineage) Committed() uint64 { return l.trail.index }

// Horizon is the index before which marks may have been forgotten, or zero.
func (l Lineage) Horizon() uint64 { return l.trail.horizon() }

// SameVoters reports whether the committed entries of two lineages leave the same voters.
func SameVoters(a, b Lineage) bool { return a.trail.voters == b.trail.voters }

func (t trail) horizon() uint64 {
	if len(t.starts) < maxMarks {
		return 0
	}
	return t.starts[0]
}

// nameAt returns the name of the latest mark up to an index, or zero if there is none.
func (t trail) nameAt(index uint64) uint64 {
	for i, start := range slices.Backward(t.starts) {
		if start <= index {
			return t.names[i]
		}
	}
	return 0
}

func compareTrails(short, long trail) Conflict {
	if short.index > long.index || short.index == long.index && short.term < long.term {
		short, long = long, short
	}
	forgotten := short.index < long.horizon()
	switch {
	case short.index == 0:
		return None
	case short.term > long.term:
		return Parted
	case forgotten && (short.voters == long.voters || short.voters == 0):
		return None // they could have parted only if all those voters had gone back, which is no minority
	case forgotten && short.pool != 0 && short.pool == long.pool:
		return None // only swaps lie between them, and those let no former voters elect a leader: see members.FinishSwap
	case forgotten && short.voteless:
		return None // it has elected nobody, and holds the only copy of nothing
	case forgotten:
		return Untraced
	case short.nameAt(short.index) != long.nameAt(short.index):
		return Parted
	}
	return None
}

func (t trail) encode(w *wire.Lineage) *wire.Lineage {
	w.CommittedIndex, w.CommittedTerm, w.Voters, w.Pool = t.index, t.term, t.voters, t.pool
	w.MarkIndexes, w.MarkNames, w.Voteless = t.starts, t.names, t.voteless
	return w
}

func decodeTrail(w *wire.Lineage) trail {
	marks := min(len(w.GetMarkIndexes()), len(w.GetMarkNames()))
	return trail{
		index: w.GetCommittedIndex(), term: w.GetCommittedTerm(), voters: w.GetVoters(), pool: w.GetPool(), voteless: w.GetVoteless(),
		starts: w.GetMarkIndexes()[:marks], names: w.GetMarkNames()[:marks],
	}
}
