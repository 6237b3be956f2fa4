package store

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tidwall/btree"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

const (
	// unlimited is a budget that never runs out.
	unlimited = math.MaxInt
	// bytesPerVisit is how many bytes can be copied in the time it takes to visit a key.
	bytesPerVisit = 1024
	// maxSortAtOnce is the most results that are sorted in one go. Up to that size, ties
	// come out in the same order as from etcd; beyond it, in key order.
	maxSortAtOnce = 1024
	// maxSortBytesAtOnce is the same for the keys and values that are compared.
	maxSortBytesAtOnce = 4 << 20
	visitsPerSort      = 8
	// visitsPerCount is how many keys can be visited in the time it takes to count a range.
	visitsPerCount = 16
	// visitingShare is the fraction of a slice that goes to counting by visits, beside the other way.
	visitingShare = 8
	// turnoverShare is the memory for counting at past revisions, as a fraction of the history's limit.
	turnoverShare = 8
)

// A ranging is one range request under way. It finds the records, sorts them, measures
// them and encodes them, and can pause at any key.
type ranging struct {
	s         *Store
	o         *request.Operation
	rev       int64 // to read at
	headerRev int64
	detail    detail
	pageBytes int  // a page of a stream has fewer keys rather than more bytes than this; any other range is whole
	uncounted bool // it may stop at its limit; never so in a transaction, whose result may be logged
	sliced    bool // it is a Reading's, and no part of a write

	stage   stage
	from    []byte // where scanning resumes
	newer   ref    // if not 0, the version of that key where it resumes, which is too new to be freed
	found   refList
	next    int // in found, within the stage
	sorted  *btree.BTreeG[ref]
	count   int64
	rest    *remainder
	more    bool
	kvBytes int

	sortBytes int // of all that were found
}

type stage uint8

const (
	scanning stage = iota
	sorting
	unsorting // moving the sorted records back into found
	measuring
	encoding
)

func (s *Store) newRanging(o *request.Operation) ranging {
	r := ranging{s: s, o: o, rev: o.Rev, headerRev: s.rev, from: o.Key, detail: detailOf(&o.RangeOptions), pageBytes: unlimited}
	if o.Rev <= 0 {
		r.rev = s.rev
	}
	return r
}

// prepare works towards knowing the size of the response, and reports whether it is there.
func (r *ranging) prepare(budget *int) bool {
	for r.stage != encoding && *budget > 0 {
		var done bool
		switch r.stage {
		case scanning:
			done = r.scan(budget)
		case sorting:
			done = r.sort(budget)
		case unsorting:
			done = r.unsort(budget)
		case measuring:
			done = r.measure(budget)
		}
		if done {
			r.stage, r.next = r.stage+1, 0
		}
	}
	return r.stage == encoding
}

// scan finds the records, and counts the range. Once it has enough records there are two ways to count the
// rest at a past revision. Either may be far the shorter, so they share each slice until one is done.
func (r *ranging) scan(budget *int) (done bool) {
	if r.rest == nil {
		if done = r.visitKeys(budget); done || r.rest == nil {
			return done
		}
	}
	forKeys := *budget / visitingShare
	*budget -= forKeys
	done = r.countRest(budget)
	*budget = max(*budget, 0) + max(forKeys, 1)
	return done || r.visitKeys(budget)
}

// A remainder is the count of a range's keys beyond those that are returned: what the index
// had at one moment, less what the range had gained by then since the revision that is read.
type remainder struct {
	mvcc.Count
	indexed int64 // with the keys before the remainder
}

func (r *ranging) newRemainder(from []byte) *remainder {
	return &remainder{
		Count:   mvcc.Count{Key: from, End: r.o.End, From: r.s.seqAfter(r.rev), To: r.s.nextSeq},
		indexed: r.count + r.s.table.countLive(from, r.o.End),
	}
}

func (r *ranging) countRest(budget *int) (done bool) {
	s := r.s
	// Even a deletion before the revision matters: it may share a block with later changes, and other counts use that block.
	if d, unwritten := s.UnwrittenAfter(0); unwritten && d.From < r.rest.To {
		return false // Tidy is writing its markers
	}
	if done = s.table.turnover.Advance(&r.rest.Count, s.historyLimit/turnoverShare, budget); done {
		r.count = r.rest.indexed - r.rest.Gain
	}
	return done
}

// visitKeys goes through the range. It stops early when the budget is spent, or it has begun a remainder.
func (r *ranging) visitKeys(budget *int) (done bool) {
	o := r.o
	firstKeysSuffice := o.FirstKeysSuffice()
	// While nothing has been written since the revision that is read, the index knows which keys count.
	present := r.rev == r.s.rev
	done = true
	visit := func(e ref) bool {
		enough := o.CountOnly || firstKeysSuffice && int64(r.found.len) > o.Limit
		switch {
		case enough && r.uncounted:
			return false
		case enough && present:
			r.count += r.s.table.countLive(r.s.table.checkedKey(e), o.End)
			*budget -= visitsPerCount
			return false
		case enough && r.sliced && r.rest == nil && len(o.End) > 0:
			r.rest = r.newRemainder(bytes.Clone(r.s.table.checkedKey(e)))
			*budget -= 2 * visitsPerCount
		case *budget > 0 && r.visitKey(e, enough, budget):
			return true
		}
		r.from = bytes.Clone(r.s.table.checkedKey(e))
		done = false
		return false
	}
	switch {
	case present:
		r.s.table.eachLive(r.from, o.End, visit)
	case o.Candidates != nil: // in a write, which never pauses
		for _, e := range o.Candidates {
			visit(e)
		}
	default:
		r.s.table.each(r.from, o.End, visit)
	}
	return done
}

// visitKey counts a key if it existed, and takes its record if more are wanted. It reports whether the budget sufficed.
func (r *ranging) visitKey(e ref, enough bool, budget *int) (done bool) {
	version, done := r.s.table.versionAt(cmp.Or(r.newer, r.s.table.entry(e).Head), r.rev, budget)
	if !done {
		r.newer = version
		return false
	}
	r.newer = 0
	*budget -= int(r.s.table.entry(e).Size()) / bytesPerVisit
	if version == 0 {
		return true
	}
	r.count++
	if !enough && admits(&r.o.RangeOptions, r.s.table.record(version)) {
		r.take(version)
	}
	return true
}

// take adds a record to those that are found. Of the rest of a long line it keeps only the best.
func (r *ranging) take(at ref) {
	if r.found.len <= maxSortAtOnce || !r.o.PicksFromLine() {
		r.found.add(at)
		r.sortBytes += r.s.table.sortBytes(r.o.Target, at)
	} else if best := r.found.at(maxSortAtOnce); r.sign()*r.s.table.compareBy(r.o.Target, at, *best) < 0 {
		*best = at
	}
}

func (r *ranging) sign() int {
	if r.o.Order == pb.RangeRequest_DESCEND {
		return -1
	}
	return 1
}

// sortBytes is the most that comparing a record with another goes over.
func (t *table) sortBytes(target pb.RangeRequest_SortTarget, at ref) int {
	r := t.record(at)
	if target == pb.RangeRequest_VALUE {
		return len(t.keyOf(r)) + int(r.Size())
	}
	return len(t.keyOf(r))
}

func admits(o *request.RangeOptions, r *record) bool {
	return r.Rev >= o.MinMod && (o.MaxMod == 0 || r.Rev <= o.MaxMod) &&
		r.Create >= o.MinCreate && (o.MaxCreate == 0 || r.Create <= o.MaxCreate)
}

func detailOf(o *request.RangeOptions) detail {
	if o.KeysOnly {
		return withoutValue
	}
	return whole
}

func (t *table) compareBy(target pb.RangeRequest_SortTarget, x, y ref) int {
	a, b := t.record(x), t.record(y)
	switch target {
	case pb.RangeRequest_VERSION:
		return cmp.Compare(a.Version, b.Version)
	case pb.RangeRequest_CREATE:
		return cmp.Compare(a.Create, b.Create)
	case pb.RangeRequest_MOD:
		return cmp.Compare(a.Rev, b.Rev)
	case pb.RangeRequest_VALUE:
		return bytes.Compare(a.Value(), b.Value())
	}
	return bytes.Compare(t.keyOf(a), t.keyOf(b))
}

func (r *ranging) sort(budget *int) (done bool) {
	if r.o.InKeyOrder() || r.found.len < 2 {
		return true
	}
	s, target, sign := r.s, r.o.Target, r.sign()
	if r.found.len <= maxSortAtOnce && r.sortBytes <= maxSortBytesAtOnce {
		slices.SortFunc(r.found.first, func(a, b ref) int { return sign * s.table.compareBy(target, a, b) })
		*budget -= r.found.len
		return true
	}
	if r.sorted == nil {
		r.sorted = btree.NewBTreeGOptions(func(a, b ref) bool {
			return cmp.Or(sign*s.table.compareBy(target, a, b), s.table.compareBy(pb.RangeRequest_KEY, a, b)) < 0
		}, btree.Options{NoLocks: true})
	}
	for ; r.next < r.found.len && *budget > 0; r.next++ {
		r.sorted.Set(*r.found.at(r.next))
		if r.o.Limit > 0 && int64(r.sorted.Len()) > r.o.Limit {
			r.sorted.PopMax()
		}
		*budget -= visitsPerSort * (1 + s.table.sortBytes(target, *r.found.at(r.next))/bytesPerVisit)
	}
	return r.next == r.found.len
}

func (r *ranging) unsort(budget *int) (done bool) {
	if r.o.Limit > 0 && int64(r.found.len) > r.o.Limit {
		r.found.len, r.more = int(r.o.Limit), true
	}
	if r.sorted == nil {
		return true
	}
	for ; r.next < r.found.len && *budget > 0; r.next++ {
		*r.found.at(r.next), _ = r.sorted.PopMin()
		*budget--
	}
	return r.next == r.found.len
}

func (r *ranging) measure(budget *int) (done bool) {
	for ; r.next < r.found.len && *budget > 0; r.next++ {
		size := nestedSize(r.s.table.kvSize(r.s.table.record(*r.found.at(r.next)), r.detail))
		if pageIsFull := r.o.Limit > 0 && r.next > 0 && r.kvBytes+size > r.pageBytes; pageIsFull {
			r.found.len, r.more = r.next, true
			break
		}
		r.kvBytes += size
		*budget--
	}
	return r.next == r.found.len
}

// size is the length of the RangeResponse, which is appendHead followed by encode.
func (r *ranging) size() int {
	return headerSize(r.headerRev) + r.kvBytes + intSize(boolInt(r.more)) + intSize(r.count)
}

func (r *ranging) appendHead(b []byte) []byte { return appendHeader(b, r.headerRev) }

func (r *ranging) encode(b []byte, budget *int) (_ []byte, done bool) {
	for ; r.next < r.found.len; r.next++ {
		if *budget <= 0 {
			return b, false
		}
		before := len(b)
		b = r.s.table.appendKV(b, 2, r.s.table.record(*r.found.at(r.next)), r.detail)
		*budget -= 1 + (len(b)-before)/bytesPerVisit
	}
	if r.found.len > 0 { // The first may be the holder of a lock.
		r.s.leases.Want(r.s.table.record(*r.found.at(0)).Lease)
	}
	return appendInt(appendInt(b, 3, boolInt(r.more)), 4, r.count), true
}
