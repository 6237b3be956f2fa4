package index

import (
	"slices"
	"sort"
	"unsafe"

	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

// branchLeaves is the most leaves in a branch. Ten million keys then make about a thousand branches.
const branchLeaves = 256

// A directory lists the leaves of a ByKey in order, and knows which live keys each has. It
// has just two levels, so counting or skipping any number of keys takes a pass over the branches
// and over two branches' leaves: a few microseconds for ten million keys.
type directory struct {
	branches   []indexBranch // none is empty
	longBounds int64         // the bytes by which bounds are longer than shortBound
}

type indexBranch struct {
	bound  string // that of its first leaf
	live   int
	leaves []leafLink
}

type leafLink struct {
	bound  string // no key of the leaf is before it; the first leaf has ""
	at     arena.Ref
	live   slotSet // the entries that are not deleted; it is here so that a range deletion need touch no leaf
	hidden slotSet // at least the entries that a range deletion has yet to write a marker for
}

// A leafPlace locates a leaf in the directory, until one is added or removed.
type leafPlace struct{ branch, leaf int }

func (p leafPlace) before(q leafPlace) bool {
	return p.branch < q.branch || p.branch == q.branch && p.leaf < q.leaf
}

func (d *directory) link(p leafPlace) *leafLink { return &d.branches[p.branch].leaves[p.leaf] }

func (d *directory) has(p leafPlace) bool {
	return p.branch < len(d.branches) && p.leaf < len(d.branches[p.branch].leaves)
}

// Len is the number of leaves.
func (d *directory) Len() (n int) {
	for i := range d.branches {
		n += len(d.branches[i].leaves)
	}
	return n
}

// find returns the leaf where a key belongs. There must be a leaf.
func (d *directory) find(key []byte) leafPlace {
	text := unsafe.String(unsafe.SliceData(key), len(key))
	b := d.findBranch(key)
	leaves := d.branches[b].leaves
	return leafPlace{b, sort.Search(len(leaves), func(i int) bool { return leaves[i].bound > text }) - 1}
}

func (d *directory) findBranch(key []byte) int {
	return sort.Search(len(d.branches), func(i int) bool { return d.branches[i].bound > string(key) }) - 1
}

func (d *directory) next(p leafPlace) (_ leafPlace, ok bool) {
	if p.leaf+1 < len(d.branches[p.branch].leaves) {
		return leafPlace{p.branch, p.leaf + 1}, true
	}
	return leafPlace{p.branch + 1, 0}, p.branch+1 < len(d.branches)
}

func (d *directory) previous(p leafPlace) (_ leafPlace, ok bool) {
	switch {
	case p.leaf > 0:
		return leafPlace{p.branch, p.leaf - 1}, true
	case p.branch > 0:
		return leafPlace{p.branch - 1, len(d.branches[p.branch-1].leaves) - 1}, true
	}
	return p, false
}

// nextLive returns the first leaf after p that has a live key.
func (d *directory) nextLive(p leafPlace) (_ leafPlace, ok bool) {
	for p.leaf++; p.branch < len(d.branches); p = (leafPlace{p.branch + 1, 0}) {
		b := &d.branches[p.branch]
		for ; b.live > 0 && p.leaf < len(b.leaves); p.leaf++ {
			if b.leaves[p.leaf].live != (slotSet{}) {
				return p, true
			}
		}
	}
	return p, false
}

// liveBetween counts the live keys of the leaves from one up to, but not including, another.
func (d *directory) liveBetween(from, to leafPlace) (n int) {
	if from.branch < to.branch {
		n = -d.liveBetween(leafPlace{from.branch, 0}, from)
		for i := from.branch; i < to.branch; i++ {
			n += d.branches[i].live
		}
		from = leafPlace{to.branch, 0}
	}
	leaves := d.branches[from.branch].leaves
	for i := from.leaf; i < to.leaf; i++ {
		n += leaves[i].live.count()
	}
	return n
}

func (d *directory) setLive(p leafPlace, live slotSet) {
	link := d.link(p)
	d.branches[p.branch].live += live.count() - link.live.count()
	link.live = live
}

func excessOf(bound string) int64 { return int64(max(0, len(bound)-shortBound)) }

func (d *directory) setBound(p leafPlace, bound string) {
	d.longBounds += excessOf(bound) - excessOf(d.link(p).bound)
	d.link(p).bound = bound
	d.branches[p.branch].bound = d.branches[p.branch].leaves[0].bound
}

// insertAfter adds a leaf that has taken its live keys from the one at p.
func (d *directory) insertAfter(p leafPlace, added leafLink) {
	d.longBounds += excessOf(added.bound)
	b := &d.branches[p.branch]
	b.leaves = slices.Insert(b.leaves, p.leaf+1, added)
	if len(b.leaves) < branchLeaves {
		return
	}
	const half = branchLeaves / 2
	right := indexBranch{bound: b.leaves[half].bound, leaves: slices.Clone(b.leaves[half:])}
	for _, l := range right.leaves {
		right.live += l.live.count()
	}
	b.live -= right.live
	b.leaves = slices.Clone(b.leaves[:half])
	d.branches = slices.Insert(d.branches, p.branch+1, right)
}

// remove drops a leaf that is not the first. The places of earlier leaves stay valid.
func (d *directory) remove(p leafPlace) {
	b := &d.branches[p.branch]
	b.live -= b.leaves[p.leaf].live.count()
	d.longBounds -= excessOf(b.leaves[p.leaf].bound)
	b.leaves = slices.Delete(b.leaves, p.leaf, p.leaf+1)
	if p.branch > 0 {
		left := &d.branches[p.branch-1]
		if len(b.leaves) == 0 || len(left.leaves)+len(b.leaves) <= branchLeaves/2 {
			left.live += b.live
			left.leaves = append(left.leaves, b.leaves...)
			d.branches = slices.Delete(d.branches, p.branch, p.branch+1)
			return
		}
	}
	b.bound = b.leaves[0].bound
}
