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
//
// A member can miss more marks than go with a message. But two logs begin to part only at an election, and those are rare.
// So the state and each roster also keep the marks of elections alone, which reach much further back.
type trail struct {
	index, term uint64 // of the last committed entry; zero if that is not known
	voters      uint64 // a digest of the voters after it
	pool        uint64 // a digest of the voters and the standbys after it, or zero if there are no standbys
	voteless    bool   // its holder is not one of them
	recent      marks
	elections   marks // empty before cluster version 5; see WithElection
}

// marks is a list of marks, the oldest first.
type marks struct {
	starts []uint64 // their indexes
	names  []uint64
}

// with returns the list with one more mark, and at most limit in all.
func (m marks) with(index, name uint64, limit int) marks {
	m = m.latest(limit - 1)
	return marks{append(slices.Clip(m.starts), index), append(slices.Clip(m.names), name)}
}

func (m marks) latest(n int) marks {
	oldest := max(0, len(m.starts)-n)
	return marks{m.starts[oldest:], m.names[oldest:]}
}

// reach reports whether the list has a mark at or before an index.
func (m marks) reach(index uint64) bool { return len(m.starts) > 0 && m.starts[0] <= index }

// nameAt returns the name of the latest mark up to an index, or zero if there is none.
func (m marks) nameAt(index uint64) uint64 {
	for i, start := range slices.Backward(m.starts) {
		if start <= index {
			return m.names[i]
		}
	}
	return 0
}

func decodeMarks(starts, names []uint64) marks {
	n := min(len(starts), len(names))
	return marks{starts[:n], names[:n]}
}

// Commit returns the lineage with an entry known to be committed. Its mark is zero if it has none.
// Entries without a mark may be skipped.
func (l Lineage) Commit(index, term, mark uint64) Lineage {
	t := &l.trail
	t.index, t.term = index, term
	if mark != 0 {
		t.recent = t.recent.with(index, mark, maxMarks)
	}
	return l
}

// WithElection returns the lineage with its latest mark among those of elections, as from its last committed entry. It is for an
// entry that has an election's mark, and for the first entry from which those are kept. A thousand of them are 12 KiB of a roster.
func (l Lineage) WithElection() Lineage {
	t := &l.trail
	t.elections = t.elections.with(t.index, t.recent.nameAt(t.index), maxMarks*maxMarks)
	return l
}

// KeepsElections reports whether WithElection has ever been called.
func (l Lineage) KeepsElections() bool { return len(l.trail.elections.starts) > 0 }

// Brief returns the lineage as it goes with messages, with the mark of the latest election alone.
func (l Lineage) Brief() Lineage {
	l.trail.elections = l.trail.elections.latest(1)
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
	if len(t.recent.starts) < maxMarks {
		return 0
	}
	return t.recent.starts[0]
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
		return compareElections(short, long)
	case short.recent.nameAt(short.index) != long.recent.nameAt(short.index):
		return Parted
	}
	return None
}

func compareElections(short, long trail) Conflict {
	switch {
	case !short.elections.reach(short.index) || !long.elections.reach(short.index):
		return Untraced
	case short.elections.nameAt(short.index) != long.elections.nameAt(short.index):
		return Parted
	}
	return None
}

func (t trail) encode(w *wire.Lineage) *wire.Lineage {
	w.CommittedIndex, w.CommittedTerm, w.Voters, w.Pool = t.index, t.term, t.voters, t.pool
	w.MarkIndexes, w.MarkNames, w.Voteless = t.recent.starts, t.recent.names, t.voteless
	w.ElectionIndexes, w.ElectionNames = t.elections.starts, t.elections.names
	return w
}

func decodeTrail(w *wire.Lineage) trail {
	return trail{
		index: w.GetCommittedIndex(), term: w.GetCommittedTerm(), voters: w.GetVoters(), pool: w.GetPool(), voteless: w.GetVoteless(),
		recent: decodeMarks(w.GetMarkIndexes(), w.GetMarkNames()), elections: decodeMarks(w.GetElectionIndexes(), w.GetElectionNames()),
	}
}
