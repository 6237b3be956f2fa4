package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	forever = time.Duration(math.MaxInt64)
	// maxRevisions bounds the tables that are indexed by revision, at 9 bytes an entry.
	maxRevisions = 1 << 30
)

// A change is a write whose revision is known, because it was acknowledged or its value was seen.
type change struct {
	revision  int64
	value     uint64 // 0 for a delete
	seenUntil int64  // the last revision at which it was seen to be current
}

// A keyLog is what is known of one key.
type keyLog struct {
	changes        []change // in order of revision, once indexed
	ops            int
	unknownPuts    int // those never seen, once indexed
	unknownDeletes int
	counter        bool
	leased         bool
}

// at returns the position of the last change at or before revision, or -1.
func (k *keyLog) at(revision int64) int {
	return sort.Search(len(k.changes), func(i int) bool { return k.changes[i].revision > revision }) - 1
}

// An unknownPut got no answer. If its value is ever seen, that gives it a revision.
type unknownPut struct {
	op     Op
	landed int64
}

type checker struct {
	History
	Verdict

	keys        map[Key]*keyLog
	unknown     map[uint64]*unknownPut // by value
	first, last int64                  // the lowest and highest revision in any answer
	numbering   numbering
	earliest    []time.Duration      // by slot: the first answer at that revision or a later one
	maker       []Kind               // by slot: the kind of write that made it
	vanished    map[uint64]vanishing // by value
	digests     map[digestPlace]Op
	fenced      []fencedPut

	leases  leaseBook
	watches watchBook
	sample  map[Key][]Op
}

// Check holds a history to every promise. The store's own revisions give the order to test,
// which makes the check complete and nearly linear; porcupine then searches a sample of keys
// for an order without their help. Memory is about 40 bytes a write and 200 a key.
func Check(h History) Verdict {
	c := &checker{History: h, keys: map[Key]*keyLog{}, unknown: map[uint64]*unknownPut{}, first: math.MaxInt64,
		vanished: map[uint64]vanishing{}, digests: map[digestPlace]Op{}, leases: newLeaseBook(),
		numbering: numbering{blocks: map[int64]span{}}}
	for o := range h.Ops {
		c.collect(&o)
	}
	c.first = min(c.first, c.last)
	c.numbering.skipJumps(c.Jumps)
	if c.first < 0 || c.slot(c.last) > maxRevisions {
		c.fail(WellFormed, "revisions run from %d to %d, which is too far to check unless they jumped", c.first, c.last)
		return c.Verdict
	}

	c.earliest = slices.Repeat([]time.Duration{forever}, int(c.slot(c.last)+2))
	c.maker = make([]Kind, c.slot(c.last)+1)
	for o := range h.Ops {
		c.place(&o)
	}
	c.index()

	c.chooseSample()
	for o := range h.Ops {
		c.judge(&o)
	}
	c.checkVanishings()
	c.checkRevisionCount()
	c.checkLeaseEnds()
	c.checkTokens()
	c.search()
	return c.Verdict
}

// slot is a revision's place in the tables.
func (c *checker) slot(revision int64) int64 {
	return c.numbering.unskipped(revision) - c.numbering.unskipped(c.first)
}

func (c *checker) key(k Key) *keyLog {
	log := c.keys[k]
	if log == nil {
		log = &keyLog{}
		c.keys[k] = log
	}
	return log
}

func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }

// collect is the first pass: it gathers the writes and the leases.
func (c *checker) collect(o *Op) {
	c.Verdict.Ops++
	c.leases.collect(o)
	if o.ordered() || o.Kind == WatchEvent {
		c.first, c.last = min(c.first, o.Revision), max(c.last, o.Revision)
		if c.Jumps > 0 {
			c.numbering.see(o.Revision)
			c.numbering.see(max(o.Modified, 0)) // an unanswered write may have been the last before a jump, or the first after
		}
	}
	if o.Kind < Get || o.Kind > Delete || o.Outcome == Refused {
		return
	}
	k := c.key(o.Key)
	k.ops++
	k.counter = k.counter || o.Kind == Increment
	k.leased = k.leased || o.Lease != 0
	switch {
	case !o.writes():
	case o.Outcome == OK && o.Kind == Delete:
		c.Writes++
		k.changes = append(k.changes, change{revision: o.Revision})
	case o.Outcome == OK:
		c.Writes++
		k.changes = append(k.changes, change{revision: o.Revision, value: o.Value})
	case o.Kind == Delete:
		c.UnknownWrites++
		k.unknownDeletes++
	default:
		c.UnknownWrites++
		k.unknownPuts++
		c.unknown[o.Value] = &unknownPut{op: *o}
	}
}

// place is the second pass: it notes who made each revision and when it was first seen.
func (c *checker) place(o *Op) {
	if o.ordered() {
		i := c.slot(o.Revision)
		c.earliest[i] = min(c.earliest[i], o.Done)
		if o.writes() {
			c.claim(o, o.Revision)
		}
	}
	s, ok := o.sighting()
	if !ok || s.modified > s.at {
		return
	}
	if u := c.unknown[s.value]; u != nil && u.landed == 0 && u.op.Key == o.Key && s.modified > 0 {
		u.landed = s.modified
		k := c.key(o.Key)
		k.unknownPuts--
		k.changes = append(k.changes, change{revision: u.landed, value: s.value})
		if u.landed >= c.first {
			c.claim(&u.op, u.landed)
		}
	}
}

func (c *checker) claim(o *Op, revision int64) {
	maker := &c.maker[c.slot(revision)]
	if *maker != 0 && (*maker != Fill || o.Kind != Fill) {
		c.fail(Linearizable, "%v made revision %d, and so did another %v", o, revision, *maker)
	}
	*maker = o.Kind
	if o.Kind == Fenced {
		c.fenced = append(c.fenced, fencedPut{o.Key, revision, o.Modified})
	}
}

func (c *checker) index() {
	for i := len(c.earliest) - 2; i >= 0; i-- {
		c.earliest[i] = min(c.earliest[i], c.earliest[i+1])
	}
	for _, k := range c.keys {
		slices.SortFunc(k.changes, func(a, b change) int { return cmp.Compare(a.revision, b.revision) })
	}
	c.leases.index()
}

// judge is the third pass: it holds each answer against the order that the first two found.
func (c *checker) judge(o *Op) {
	if o.ordered() {
		c.checkRealTime(o, o.Revision)
	} else if o.Outcome == Unknown && o.puts() {
		if landed := c.unknown[o.Value].landed; landed >= c.first {
			c.checkRealTime(o, landed)
		}
	}
	if s, ok := o.sighting(); ok {
		c.checkSighting(o, s)
	}
	switch {
	case o.Kind == Increment && o.Outcome == OK:
		c.checkCount(o)
	case o.Kind == Get && o.Outcome == OK && o.Modified != 0 && c.key(o.Key).counter:
		c.checkCount(o)
	case o.Kind >= WatchStart && o.Kind <= WatchEnd:
		c.checkWatch(o)
	case o.Kind == Digest:
		c.checkDigest(o)
	case o.Kind == Garbled:
		c.fail(WellFormed, "%s", o.Note)
	}
	if ops, sampled := c.sample[o.Key]; sampled && o.Kind >= Get && o.Kind <= Delete {
		c.sample[o.Key] = append(ops, *o)
	}
}

type digestPlace struct {
	key      Key
	revision int64
}

func (c *checker) checkDigest(o *Op) {
	c.Digests++
	place := digestPlace{o.Key, o.Revision}
	if other, ok := c.digests[place]; !ok {
		c.digests[place] = *o
	} else if other.Value != o.Value {
		c.fail(Convergence, "at revision %d, %s and %s differ in the keys from %#x", o.Revision, other.Note, o.Note, uint32(o.Key))
	}
}

type fencedPut struct {
	key             Key
	revision, token int64
}

// checkTokens requires that no resource takes a write with an older token than it has seen.
func (c *checker) checkTokens() {
	c.FencedWrites = len(c.fenced)
	slices.SortFunc(c.fenced, func(a, b fencedPut) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.revision, b.revision))
	})
	for i := 1; i < len(c.fenced); i++ {
		if before, now := c.fenced[i-1], c.fenced[i]; before.key == now.key && now.token < before.token {
			c.fail(Fencing, "key %#x took a write with token %d at revision %d, after token %d at %d",
				uint32(now.key), now.token, now.revision, before.token, before.revision)
		}
	}
}
