package store

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// This file works out what a command will cost before it changes anything. The unit is the work of
// copying one byte, and a command allocates at most a few bytes for each unit. Every count depends on
// replicated state alone: on keys that exist and on revisions that can be read, and never on deleted
// keys or old versions that some replica has yet to free. So all replicas refuse the same commands.

const (
	// DefaultMaxCost lets one command run for a few milliseconds.
	DefaultMaxCost = 8 << 20
	// OrdinaryAllowance is the most excess that a batch may have, unless it is one command's turn.
	OrdinaryAllowance = DefaultMaxCost / 16

	parseCost  = 512  // decoding one operation or comparison, whether or not it runs
	visitCost  = 160  // looking at one key or one version
	seekCost   = 1024 // finding a place in the ordered index
	writeCost  = 2048 // adding a version to every index
	lookupCost = 128  // looking for a key in one role's permissions
	orderCost  = 32   // comparing two keys or numbers that are at hand
	// authByteCost is for each byte of users and roles that a change decodes, sorts and encodes again.
	authByteCost = 64
	// keyPasses is how often a put goes over its key, to hash it, compare it and copy it.
	keyPasses = 3

	// Any command may cost freeCost, and freeCostPerByte for each byte of its body. The limits on
	// bytes in batches, entries and queues bound that already. Only the excess is rationed.
	freeCost        = 16 << 10
	freeCostPerByte = 4
)

// ErrDeferred is the result of a command that costs more than was left for it in its batch or entry.
// It is not kept as the command's result, and is never for a client: this copy did nothing, and the
// command may be sent again under the same identity. See also Reading.Within.
var ErrDeferred = status.Error(codes.Unavailable, "steadyhand: the command must wait for its turn")

// A meter counts one command's cost.
type meter struct {
	spent int64
	free  int64 // the part that is not rationed
	limit int64
	over  error // what it means to pass the limit
}

// CostOfVisiting is that of looking at so many keys.
func CostOfVisiting(keys int) int64 { return int64(keys) * visitCost }

// FreeCost is what a command with a body of some size may cost without any allowance. No result is larger than its cost.
func FreeCost(bodyBytes int) int { return freeCost + freeCostPerByte*bodyBytes }

// FirstRoom is the room that is set aside for a write's result before anything is known of it. For a small request it leaves out
// OrdinaryAllowance, which a whole batch shares. So each batch on its way may overfill the room by that much, and then no further write gets any.
func FirstRoom(bodyBytes int) int {
	bytes := FreeCost(bodyBytes)
	if bytes >= OrdinaryAllowance {
		bytes += OrdinaryAllowance
	}
	return min(bytes, DefaultMaxCost)
}

// NextRoom is the room for a write that had some, and was deferred with a Result.Needed. That is about all that a write of
// one key needs. One of many keys may need far more, so the room grows fast enough to hold any result at the third turn.
func NextRoom(had, needed int) int {
	const growth = 8
	if needed <= had {
		return had // It was its batch or its entry that had too little left.
	}
	return max(needed+needed/4, growth*had)
}

// newMeter returns the meter for a command with a body of some size, whose cost may exceed what is
// free by an allowance. A maxCost of zero means that there are no limits.
func newMeter(bodyBytes int, allowance, maxCost int64) meter {
	m := meter{free: int64(FreeCost(bodyBytes)), limit: maxCost, over: api.ErrTooCostly}
	switch {
	case maxCost <= 0:
		m.limit = math.MaxInt64
	case max(allowance, 0) < maxCost-m.free:
		m.limit = m.free + max(allowance, 0)
		m.over = ErrDeferred
	}
	return m
}

// charge adds to the cost, and reports whether it is still within the limit.
func (m *meter) charge(cost int64) bool {
	m.spent += cost
	return m.spent <= m.limit
}

func (m *meter) err() error {
	if m.spent > m.limit {
		return m.over
	}
	return nil
}

// excess is the rationed part of the cost. Work that was refused was never done, and does not count.
func (m *meter) excess() int64 { return max(0, min(m.spent, m.limit)-m.free) }

// A ration is what the entry being applied has left for its commands' excess cost.
type ration struct {
	maxCost int64 // of one command
	entry   int64
	batch   int64
}

// allowance is what the next command may have. One that starts within the entry's budget may have
// all that its batch allows, so that the first always gets its chance. An entry's excess is therefore
// less than twice maxCost.
func (r *ration) allowance() int64 {
	if r.entry <= 0 {
		return 0
	}
	return r.batch
}

func (r *ration) beginEntry(e *wire.Entry) {
	r.maxCost = e.GetMaxCost()
	r.entry = r.maxCost
}

func (r *ration) spend(excess int64) {
	r.entry -= excess
	r.batch = max(r.batch, 0) - excess
}

// An estimate charges a meter for the operations of one command, in the order in which they will
// run. It reads the state from before the command, and allows for what earlier operations change.
type estimate struct {
	s *Store
	*table
	*meter
	puts    []*request.Operation // so far
	removed int64                // keys that earlier deletes cover
}

// txn covers a transaction whose branches have been decided.
func (e *estimate) txn(t *request.Txn) {
	ops := t.Chosen()
	for i := 0; i < len(ops) && e.err() == nil; i++ {
		switch o := &ops[i]; o.Kind {
		case request.OpRange:
			e.ranging(o)
		case request.OpPut:
			e.put(o, e.live(e.find(o.Key)))
			e.puts = append(e.puts, o)
		case request.OpDelete:
			e.deletion(o)
		case request.OpTxn:
			e.txn(o.Txn)
		}
	}
}

// put covers a put to a key whose present version is old, or nil.
func (e *estimate) put(o *request.Operation, old *record) {
	e.charge(writeCost + keyPasses*int64(len(o.Key)) + int64(len(o.Value)))
	if old != nil {
		e.charge((boolInt(o.IgnoreValue) + boolInt(o.PrevKV)) * old.Size())
	}
}

// deletion covers finding the range and building the response. How many keys a command may delete is
// a separate matter, and those are charged afterwards.
func (e *estimate) deletion(o *request.Operation) {
	e.charge(searchCost(o.Key, o.End))
	e.removed += e.countLive(o.Key, o.End)
	if o.PrevKV {
		e.eachLive(o.Key, o.End, func(at ref) bool {
			return e.charge(visitCost + e.entry(at).Size() + e.live(at).Size())
		})
	}
}

func searchCost(key, end []byte) int64 {
	if len(end) == 0 {
		return visitCost + int64(len(key))
	}
	return 2*seekCost + keyPasses*int64(len(key)+len(end))
}

// A selection sums up the records that a range may return.
type selection struct {
	o           *request.Operation
	keys        int64
	bytes       int64 // in a response that had them all
	largest     int64
	sortedBytes int64 // in the field that they are sorted by
}

func (s *selection) sizeOf(keyBytes, valueBytes int64) int64 {
	return visitCost + keyBytes + boolInt(!s.o.KeysOnly)*valueBytes
}

func (s *selection) add(keyBytes, valueBytes int64) {
	size := s.sizeOf(keyBytes, valueBytes)
	s.keys++
	s.bytes += size
	s.largest = max(s.largest, size)
	s.sortedBytes += keyBytes // ties are broken by key
	if s.o.Target == pb.RangeRequest_VALUE {
		s.sortedBytes += valueBytes
	}
}

func (s *selection) cost() (cost int64) {
	if s.o.CountOnly {
		return 0
	}
	returned := s.keys
	if s.o.Limit > 0 {
		returned = min(returned, s.o.Limit)
	}
	if !s.o.InKeyOrder() && s.keys > 1 {
		// A long list is sorted in a tree that keeps no more than is returned.
		depth := bits.Len64(uint64(max(returned, min(s.keys, maxSortAtOnce))))
		const bytesComparedPerUnit = 4
		cost = int64(depth) * (s.keys*orderCost + s.sortedBytes/bytesComparedPerUnit)
	}
	return cost + min(s.bytes, returned*s.largest)
}

func (e *estimate) ranging(o *request.Operation) {
	e.charge(searchCost(o.Key, o.End))
	found := selection{o: o}
	if o.Rev > 0 {
		e.pastRange(o, &found)
	} else {
		e.presentRange(o, &found)
	}
	e.charge(found.cost())
}

// picksFromLine reports whether an operation is a range that is charged only for a look at each key, and is bounded by nothing else.
func (s *Store) picksFromLine(o *request.Operation) bool {
	return o.Kind == request.OpRange && o.PicksFromLine() && s.runs(version.Third)
}

func (e *estimate) presentRange(o *request.Operation, found *selection) {
	if o.CountOnly {
		return
	}
	enough := int64(math.MaxInt64)
	if o.FirstKeysSuffice() && !o.Filtered() {
		enough = min(o.Limit, e.liveKeys) + e.removed + 1
	}
	picks := e.s.picksFromLine(o)
	e.eachLive(o.Key, o.End, func(at ref) bool {
		if picks && found.keys > maxSortAtOnce { // It is not sorted: see ranging.take.
			found.largest = max(found.largest, found.sizeOf(e.entry(at).Size(), e.live(at).Size()))
			found.bytes = max(found.bytes, found.largest)
			return e.charge(visitCost)
		}
		found.add(e.entry(at).Size(), e.live(at).Size())
		return e.charge(visitCost+e.entry(at).Size()) && found.keys < enough
	})
	for _, put := range e.puts {
		if !e.charge(orderCost + int64(min(len(put.Key), len(o.Key)+len(o.End)))) {
			return
		}
		if inRange(put.Key, o.Key, o.End) {
			found.add(int64(len(put.Key)), int64(len(put.Value)))
			e.charge(visitCost)
		}
	}
}

// pastRange also lists the entries that the range is to look at, since the index may hold any number
// of deleted keys there. Those that matter exist now, or were deleted after the revision.
func (e *estimate) pastRange(o *request.Operation, found *selection) {
	o.Candidates = []ref{}
	if !e.markersAfter(o.Rev) {
		return
	}
	consider := func(at ref) bool {
		e.charge(visitCost + e.entry(at).Size())
		version := e.entry(at).Head
		for version != 0 && e.record(version).Rev > o.Rev && e.charge(visitCost) {
			version = e.record(version).Prev
		}
		if version != 0 && !e.record(version).Deleted() && e.hiddenBy(e.record(version), o.Rev) == nil && e.err() == nil {
			found.add(e.entry(at).Size(), e.record(version).Size())
			o.Candidates = append(o.Candidates, at)
		}
		return e.err() == nil
	}
	e.eachLive(o.Key, o.End, consider)
	if e.err() != nil {
		return
	}
	if len(o.End) == 0 {
		if at := e.find(o.Key); at != 0 && e.live(at) == nil && e.record(e.entry(at).Head).Rev > o.Rev {
			consider(at)
		}
		return
	}
	live := len(o.Candidates)
	e.bySeq.Ascend(e.s.seqAfter(o.Rev), func(_ uint64, at ref) bool {
		r := e.record(at)
		if r.Deleted() && e.entry(r.Entry).Head == at {
			e.charge(e.entry(r.Entry).Size())
			if inRange(e.keyOf(r), o.Key, o.End) {
				consider(r.Entry)
			}
		}
		return e.charge(visitCost)
	})
	if len(o.Candidates) > live && e.charge(int64(bits.Len64(uint64(found.keys)))*(found.keys*orderCost+found.sortedBytes)) {
		slices.SortFunc(o.Candidates, func(a, b ref) int { return bytes.Compare(e.entry(a).Key(), e.entry(b).Key()) })
	}
}

// inRange reports whether a key is in a range that is given as in a request.
func inRange(key, from, end []byte) bool {
	if len(end) == 0 {
		return bytes.Equal(key, from)
	}
	return bytes.Compare(from, key) <= 0 && (index.Unbounded(end) || bytes.Compare(key, end) < 0)
}
