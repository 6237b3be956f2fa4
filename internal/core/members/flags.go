package members

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// Named sorts the members that a voter's flags name by what its roster knows of them.
type Named struct {
	// Unknown are the names that the roster cannot account for.
	Unknown []string
	// Learners leaves out the standbys.
	Learners, Standbys []uint64
	// Voters counts the one whose flags these are too.
	Voters int
}

// SortNamed is given the other members that the flags of the voter self name. The roster first may be any before r, or nil.
//
// Flags that the member has run with in r tell nothing new, so they count as naming nobody. And r remembers only the IDs
// of former members, so each of those that is not in first may be any one of the unknown.
//
// But no name passes for a former member's in the flags that a growth asks for, which say existing and name every voter of r.
func SortNamed(named []*wire.Member, existing bool, r, first *wire.Roster, self *wire.Member) Named {
	sorted, nameless := Named{Voters: 1}, 0
	var absent []string // from r
	for _, n := range named {
		same := func(m *wire.Member) bool { return m.Id != self.Id && isNamedBy(m, n) }
		switch i := slices.IndexFunc(r.Members, same); {
		case n.Flags != 0 && n.Flags == self.Flags:
			return Named{Voters: 1}
		case i >= 0 && r.Members[i].Standby:
			sorted.Standbys = append(sorted.Standbys, r.Members[i].Id)
		case i >= 0 && r.Members[i].Learner:
			sorted.Learners = append(sorted.Learners, r.Members[i].Id)
		case i >= 0:
			sorted.Voters++
		default:
			if absent = append(absent, n.Name); !slices.ContainsFunc(first.GetMembers(), same) {
				sorted.Unknown = append(sorted.Unknown, n.Name)
			}
		}
	}
	if voters := len(Voters(r)); existing && voters > FewVoters && sorted.Voters >= voters {
		sorted.Unknown = absent
		return sorted
	}
	for _, id := range r.Removed {
		if Find(first, id) == nil {
			nameless++
		}
	}
	if len(sorted.Unknown) <= nameless {
		sorted.Unknown = nil
	}
	return sorted
}

// isNamedBy reports whether an item of --initial-cluster means the member m.
func isNamedBy(m, item *wire.Member) bool {
	return m.Name == item.Name || slices.ContainsFunc(m.PeerUrls, func(u string) bool { return slices.Contains(item.PeerUrls, u) })
}

// Outnumbered reports whether the voters need not be a majority of the cluster that the flags show.
func (n Named) Outnumbered() bool { return len(n.Unknown) >= n.Voters }
