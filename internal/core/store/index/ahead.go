package index

import (
	"unsafe"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

// PrefetchPlaces brings into the cache what SetLive will need for a window of scattered entries.
// Their searches of the directory go in step, so that the misses of each step overlap.
func (x *ByKey) PrefetchPlaces(entries []arena.Ref) {
	if x.empty() {
		return
	}
	var window [prefetch.Window][]leafLink
	candidates := window[:len(entries)]
	for i, e := range entries {
		candidates[i] = x.leaves.branches[x.leaves.findBranch(x.key(e))].leaves
	}
	for more := true; more; {
		for _, links := range candidates {
			prefetch.Value(&links[len(links)/2])
		}
		for _, links := range candidates {
			if bound := links[len(links)/2].bound; bound != "" {
				prefetch.Value(unsafe.StringData(bound))
			}
		}
		more = false
		for i, links := range candidates {
			if middle := len(links) / 2; middle == 0 || links[middle].bound <= string(x.key(entries[i])) {
				candidates[i] = links[middle:]
			} else {
				candidates[i] = links[:middle]
			}
			more = more || len(candidates[i]) > 1
		}
	}
	for _, links := range candidates {
		prefetch.Value(arena.View[leaf](x.arena, links[0].at))
	}
}
