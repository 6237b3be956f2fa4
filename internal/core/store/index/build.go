package index

import (
	"bytes"
	"slices"
	"sort"

	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
)

// This file makes a whole ByKey at once, by a sample sort. Adding keys one by one takes one core, and
// misses the cache more often the more of them there are.

const (
	// partitionKeys is how many keys are sorted together, on average. They fit in a core's cache.
	partitionKeys = 8 << 10
	// dealers is how many tasks share out the keys among the partitions.
	dealers = 64
	// builtLeafEntries leaves room for later keys.
	builtLeafEntries = LeafEntries * 3 / 4
)

// A Runner calls task with each number below n, perhaps on several cores at once, and returns when all are done.
type Runner func(n int, task func(i int))

// A partition is the keys from one bound to the next.
type partition struct {
	bound  string
	leaves []leafLink
}

// A builder's tasks only read the arena, but for the leaves that are their own.
type builder struct {
	index      *ByKey
	from       *ByHash
	partitions []partition
	dealt      [dealers][][]arena.Ref // by partition
}

// Empty reports whether nothing has ever been added.
func (x *ByKey) Empty() bool { return x.empty() }

// Build fills an Empty index with all the entries of another. Each must have a record.
func (x *ByKey) Build(from *ByHash, run Runner) {
	if from.entries == 0 {
		return
	}
	b := builder{index: x, from: from}
	b.chooseBounds()
	run(dealers, b.deal)
	b.allocateLeaves()
	run(len(b.partitions), b.fillLeaves)
	b.makeDirectory()
}

// chooseBounds samples the keys. Their order by hash is random.
func (b *builder) chooseBounds() {
	wanted := 1 + int(b.from.entries)/partitionKeys
	var sample []string
	for segment := 0; len(sample) < wanted; segment++ {
		b.from.eachInSegment(segment, func(e arena.Ref) { sample = append(sample, string(b.index.key(e))) })
	}
	sample = sample[:wanted]
	slices.Sort(sample)
	sample[0] = "" // Each partition has its own sample, so none is empty.
	for _, bound := range sample {
		b.partitions = append(b.partitions, partition{bound: bound})
	}
}

func (b *builder) deal(dealer int) {
	hands := make([][]arena.Ref, len(b.partitions))
	for segment := dealer; segment < len(b.from.segments); segment += dealers {
		b.from.eachInSegment(segment, func(e arena.Ref) {
			key := b.index.key(e)
			p := sort.Search(len(hands), func(i int) bool { return b.partitions[i].bound > string(key) }) - 1
			hands[p] = append(hands[p], e)
		})
	}
	b.dealt[dealer] = hands
}

func (b *builder) keysIn(partition int) (keys int) {
	for _, hands := range &b.dealt {
		keys += len(hands[partition])
	}
	return keys
}

func (b *builder) allocateLeaves() {
	for i := range b.partitions {
		p := &b.partitions[i]
		for left := b.keysIn(i); left > 0; left -= builtLeafEntries {
			p.leaves = append(p.leaves, leafLink{at: b.index.newLeaf()})
		}
	}
}

type sortedKey struct {
	key   []byte
	entry arena.Ref
	live  bool
}

func (b *builder) sort(partition int) []sortedKey {
	a := b.index.arena
	keys := make([]sortedKey, 0, b.keysIn(partition))
	for _, hands := range &b.dealt {
		for window := range slices.Chunk(hands[partition], prefetch.Window) {
			for _, at := range window {
				PrefetchEntry(a, at)
			}
			for _, at := range window {
				PrefetchRecord(a, arena.View[Entry](a, at).Head)
			}
			for _, at := range window {
				e := arena.View[Entry](a, at)
				keys = append(keys, sortedKey{key: e.Key(), entry: at, live: !arena.View[Record](a, e.Head).Deleted()})
			}
		}
	}
	slices.SortFunc(keys, func(a, b sortedKey) int { return bytes.Compare(a.key, b.key) })
	return keys
}

func (b *builder) fillLeaves(partition int) {
	x, p := b.index, &b.partitions[partition]
	rest := b.sort(partition)
	bound := p.bound
	for i := range p.leaves {
		link := &p.leaves[i]
		link.bound = bound
		l := arena.View[leaf](x.arena, link.at)
		l.len = min(len(rest), builtLeafEntries)
		for slot, k := range rest[:l.len] {
			l.entries[slot] = k.entry
			if k.live {
				link.live = link.live.with(slotSet{low: 1}.up(slot))
			}
		}
		rest = rest[l.len:]
		switch {
		case len(rest) > 0:
			bound = x.boundBetween(l.entries[l.len-1], rest[0].entry)
		case partition+1 < len(b.partitions):
			bound = b.partitions[partition+1].bound
		default:
			bound = ""
		}
		x.refit(l, link.bound, bound)
	}
}

func (b *builder) makeDirectory() {
	d := &b.index.leaves
	for _, p := range b.partitions {
		for _, link := range p.leaves {
			if n := len(d.branches); n == 0 || len(d.branches[n-1].leaves) == branchLeaves/2 {
				d.branches = append(d.branches, indexBranch{bound: link.bound})
			}
			branch := &d.branches[len(d.branches)-1]
			branch.leaves = append(branch.leaves, link)
			branch.live += link.live.count()
			d.longBounds += excessOf(link.bound)
		}
	}
}

// eachInSegment visits the entries of one segment's buckets. It takes a step along every chain in turn, so that their misses overlap.
func (x *ByHash) eachInSegment(segment int, visit func(e arena.Ref)) {
	chains := *arena.View[[segmentBuckets]arena.Ref](x.arena, x.segments[segment])
	for _, at := range &chains {
		PrefetchEntry(x.arena, at)
	}
	for more := true; more; {
		more = false
		for i, at := range &chains {
			if at != 0 {
				chains[i] = arena.View[Entry](x.arena, at).collision
				PrefetchEntry(x.arena, chains[i])
				visit(at)
				more = true
			}
		}
	}
}
