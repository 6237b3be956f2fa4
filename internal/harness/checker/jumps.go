package checker

import (
	"cmp"
	"slices"
)

// blockBits sets the size of the blocks in which revisions are gathered. A jump is to the time of day in
// microseconds, so even one that follows another within a second skips several whole blocks.
const blockBits = 16

// A span is the revisions from first to last.
type span struct{ first, last int64 }

// A numbering gives each revision of a history its place in a table, and leaves out those that a jump has skipped.
type numbering struct {
	blocks map[int64]span // what has been seen of each
	skips  []span         // in order
}

func (n *numbering) see(revision int64) {
	seen, ok := n.blocks[revision>>blockBits]
	if !ok {
		seen = span{revision, revision}
	}
	n.blocks[revision>>blockBits] = span{min(seen.first, revision), max(seen.last, revision)}
}

// skipJumps takes the longest stretches in which nothing was seen for the jumps, if there are so many.
func (n *numbering) skipJumps(jumps int) {
	blocks := sortedKeys(n.blocks)
	for i := 1; i < len(blocks); i++ {
		if blocks[i]-blocks[i-1] > 1 {
			n.skips = append(n.skips, span{n.blocks[blocks[i-1]].last + 1, n.blocks[blocks[i]].first - 1})
		}
	}
	slices.SortStableFunc(n.skips, func(a, b span) int { return cmp.Compare(b.last-b.first, a.last-a.first) })
	n.skips = n.skips[:min(len(n.skips), jumps)]
	slices.SortFunc(n.skips, func(a, b span) int { return cmp.Compare(a.first, b.first) })
}

// unskipped returns a revision that has been seen, less the number that were skipped before it.
func (n *numbering) unskipped(revision int64) int64 {
	place := revision
	for _, skip := range n.skips {
		if revision > skip.last {
			place -= skip.last - skip.first + 1
		}
	}
	return place
}
