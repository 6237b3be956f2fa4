package members

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// Swaps can leave an earlier set of voters as a minority. Any number of standbys may lose their disks, so that set can then come back
// on old or empty disks, cut off from the rest. If those disks know of half as many standbys as voters, they wait for them. Disks
// that know of fewer go on by themselves, unless their flags stop them, as in growth.go.
//
// So such a swap is held back until a member of each of those sets runs with flags that name all the voters and standbys.
// The sets themselves are not recorded, but the roster is in the order of age. A set of k voters with under k/2 standbys
// is among the oldest k+(k-1)/2, which are called its seniors here.
//
// For example, a, b and c add the standbys d and e. d may take a vote at once, since any two sets of three among the first four share
// a majority. e takes none until two of those four have been restarted. Five founders with two standbys are all seniors.

// NamesUpTo returns the newest voter or standby of r, if the flags of the member self name them all, and so would stop
// its disks from when there were fewer. Otherwise it returns zero. named is the other members that they name.
func (f Flags) NamesUpTo(r *wire.Roster, self uint64, named []*wire.Member) uint64 {
	pool, own := Pool(r), Find(r, self)
	isLeftOut := func(id uint64) bool {
		return id != self && !slices.ContainsFunc(named, func(n *wire.Member) bool { return isNamedBy(Find(r, id), n) })
	}
	switch {
	case !f.Existing || pool == nil || own == nil || len(named) == 0 || slices.ContainsFunc(pool, isLeftOut):
		return 0
	case own.SmallestPool != 0 && int(own.SmallestPool) < len(pool) && named[0].Flags == own.Flags:
		return 0 // Flags are no evidence against a disk that has run with them: see SortNamed.
	}
	return pool[len(pool)-1]
}

// An exposure is the earlier sets of one size, of which some could go on alone, and be left as a minority.
type exposure struct {
	seniors []uint64
	stale   []uint64 // the seniors whose flags would not stop them
	spare   int      // so many seniors may be standbys, with every set still over half of the voters, since an even number may yet grow by one
}

// exposures returns them with the smallest sets first. Of the view it needs only NamesUpTo.
func exposures(r *wire.Roster, view View) (all []exposure) {
	pool, voters, standbys := Pool(r), len(Voters(r)), len(Standbys(r))
	if view.NamesUpTo == nil || standbys == 0 || voters <= FewVoters || UnderWay(r) != nil {
		return nil
	}
	smallest := voters
	if r.FewestAlone != 0 {
		smallest = min(smallest, int(r.FewestAlone))
	}
	for size := smallest; size <= voters; size++ {
		e := exposure{seniors: pool[:min(size+(size-1)/2, len(pool))], spare: size - voters/2 - 1}
		e.stale = slices.DeleteFunc(slices.Clone(e.seniors), func(id uint64) bool { return view.NamesUpTo(id) == pool[len(pool)-1] })
		if standbys > e.spare && len(e.stale) >= size {
			all = append(all, e)
		}
	}
	return all
}

// isHeld reports whether the swap of the voter from for the standby to must wait for other flags.
func isHeld(r *wire.Roster, from, to uint64, view View) bool {
	return slices.ContainsFunc(exposures(r, view), func(e exposure) bool {
		demoted := slices.DeleteFunc(Standbys(r), func(id uint64) bool { return !slices.Contains(e.seniors, id) })
		return slices.Contains(e.seniors, from) && !slices.Contains(e.seniors, to) && len(demoted) >= e.spare
	})
}

// DescribeHeld tells an operator that some swaps would be held back, and what to do. It returns "" if none would.
// Of the view it needs only NamesUpTo.
func DescribeHeld(r *wire.Roster, view View) string {
	all := exposures(r, view)
	if all == nil {
		return ""
	}
	var names []string
	for _, id := range all[len(all)-1].stale {
		names = append(names, Name(r, id))
	}
	return fmt.Sprintf("some swaps are held back, since earlier voters could then go on as a second cluster if they came back with old or "+
		"empty disks; once every standby has started: restart %s with %s, keep that for every later start "+
		"(where a member has just that --initial-cluster already, add a made-up name and URL)", strings.Join(names, ", then "), flagsNaming(r))
}
