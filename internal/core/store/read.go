package store

import (
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

var (
	errNotARead   = status.Error(codes.InvalidArgument, "steadyhand: the command is not a read")
	errReadClosed = status.Error(codes.Canceled, "steadyhand: the read was abandoned")
)

// A Reading is a read command under way. It sees the state as of its first Step, whatever
// is applied between steps.
type Reading struct {
	s     *Store
	epoch uint64
	op    api.Op
	body  []byte

	credential []byte
	allowance  int64
	ceiling    int64 // see Expecting
	meter      meter // of the first step's work that cannot be sliced

	started, done bool
	result        Result
	long          *longRead
}

// A longRead is the state of a reading that needs more than one lookup.
type longRead struct {
	request  request.Request
	ranges   []ranging
	oldest   int64 // revision that they read
	present  bool  // that was the newest, and the request names none
	added    int64 // the store's, when it began
	prepared int   // ranges
	begun    int   // ranges whose head is in out
	encoded  int   // ranges
	size     int   // of the response, once they are prepared
	buffer   bufferState
	out      []byte
	undoing  *undoing      // in place of the ranges, for a hash
	listing  *listing      // likewise, for leases or a lease's keys
	census   *quota.Census // likewise, for the largest prefixes
	pinned   bool          // listed in Store.readings
}

// Read begins a command that Check found to be a read. The body must stay unchanged until
// the reading is done.
func (s *Store) Read(op api.Op, body []byte) *Reading {
	r := s.spareReading
	if s.spareReading = nil; r == nil {
		r = new(Reading)
	}
	r.s, r.epoch, r.op, r.body, r.allowance = s, s.epoch, op, body, math.MaxInt64
	return r
}

// Recycle lets the next Read use the memory of a reading that its first Step has ended, so that the store has kept no hold on it.
// The caller must not use it again.
func (r *Reading) Recycle() {
	r.s.spareReading = r
	*r = Reading{}
}

// Within limits the excess cost of the work that cannot be sliced, which is comparisons and checks
// of permissions. A reading that needs more ends with ErrDeferred. It must come before the first Step.
func (r *Reading) Within(allowance int64) *Reading {
	r.allowance = allowance
	return r
}

// Started reports whether there has been a Step.
func (r *Reading) Started() bool { return r.started }

// Excess is that cost, once the first Step is over.
func (r *Reading) Excess() int64 { return r.meter.excess() }

// Step visits about budget keys, counting a large value as several. A reading fails with
// api.ErrNotServing if the store is reset or imported into. If it takes so long that the versions
// held for it pass their limit (see Tidy) it begins again, or fails with etcd's ErrCompacted if it
// named a revision.
func (r *Reading) Step(budget int) (res Result, done bool) {
	if !r.done && (r.epoch != r.s.epoch || !r.s.Whole()) {
		r.finish(Result{Err: api.ErrNotServing})
	}
	if !r.done && !r.started {
		if r.waitsForMarkers(budget) {
			return Result{}, false
		}
		r.start()
	}
	switch {
	case r.done:
	case r.long.undoing != nil:
		r.undo(max(budget, 1))
	case r.long.listing != nil:
		r.list(max(budget, 1))
	case r.long.census != nil:
		if r.long.census.Step(r.s.table.eachSize, max(budget, 1)) {
			r.finish(responseWith(r.s.rev, r.long.census.Result()))
		}
		return r.result, r.done // It reads each key as it then is, so no version is held for it.
	default:
		r.advance(max(budget, 1))
	}
	if !r.done && !r.long.pinned {
		r.long.pinned, r.long.added = true, r.s.added
		r.s.readings = append(r.s.readings, r)
	}
	return r.result, r.done
}

// waitsForMarkers holds back a hash until every deletion has its markers, and helps to write them.
func (r *Reading) waitsForMarkers(budget int) bool {
	switch {
	case r.op != api.Op_OP_HASH && r.op != api.Op_OP_HASH_KV:
		return false
	case budget == unlimited:
		r.s.table.writeAllMarkers()
	default:
		r.s.table.writeMarkers(max(budget, 1))
	}
	return r.s.Deleting()
}

// Close abandons a reading that is not done.
func (r *Reading) Close() {
	if !r.done {
		r.finish(Result{Err: errReadClosed})
	}
}

func (r *Reading) finish(result Result) {
	r.letGo()
	r.done, r.result, r.body = true, result, nil
}

// overtake is for a reading whose versions can be held no longer.
func (r *Reading) overtake() {
	if !r.long.present {
		r.finish(Result{Err: rpctypes.ErrGRPCCompacted})
		return
	}
	r.letGo()
	r.started = false
}

func (r *Reading) letGo() {
	if r.long != nil && r.long.pinned {
		r.s.readings = slices.DeleteFunc(r.s.readings, func(other *Reading) bool { return other == r })
	}
	r.long = nil
}

func (s *Store) checkRevision(rev int64) error {
	switch {
	case rev > s.rev:
		return rpctypes.ErrGRPCFutureRev
	case rev < s.compacted:
		return rpctypes.ErrGRPCCompacted
	case s.running != nil:
		s.pastReads++
		s.shedder.noteRead(rev)
	}
	return nil
}

func (r *Reading) start() {
	r.started = true
	s := r.s
	user, err := r.identify()
	if err != nil {
		r.finish(Result{Err: err})
		return
	}
	var req request.Request
	kind, err := req.Parse(r.op, r.body, request.Limits(HighestRequestLimits))
	r.meter = newMeter(len(r.body), r.allowance, s.ration.maxCostOf(len(r.body), req.Parts))
	r.meter.charge(int64(req.Parts) * parseCost)
	switch {
	case err != nil:
	case kind == Write:
		err = errNotARead
	case !r.admit(user, &req):
		return
	case r.op == api.Op_OP_TXN:
		// A read's ranges are sliced, but its comparisons are not.
		if err = s.checkReach(&request.Operation{Txn: &request.Txn{Compares: req.Txn.Compares}}); err == nil {
			_, err = s.decide(&req.Txn, &r.meter)
		}
	case r.op == api.Op_OP_HASH_KV && req.First > 0:
		err = s.checkRevision(req.First)
	case req.Op.Rev > 0:
		err = s.checkRevision(req.Op.Rev)
	}
	switch {
	case err != nil:
		r.finish(Result{Err: err})
	case r.op == api.Op_OP_LEASE_TIME_TO_LIVE:
		r.long = s.newKeyListing(req.First, req.Second != 0, r.ceiling)
	case r.op == api.Op_OP_MEMBER_LIST:
		r.finish(Result{}) // the replica fills it in: it knows the founders before they are logged
	case r.op == api.Op_OP_LEASE_LIST:
		r.long = s.newLeaseListing(user)
	case r.op == api.Op_OP_RANGE && len(req.Op.End) == 0 && req.Op.Rev == 0 && !req.Op.CountOnly && !req.Op.Filtered():
		r.finish(Result{Body: s.get(req.Op.Key, detailOf(&req.Op.RangeOptions))})
	case r.op == api.Op_OP_ALARM:
		r.finish(Result{Body: s.listAlarms(pb.AlarmType(req.Third))})
	case r.op == api.Op_OP_QUOTA_LIST:
		r.finish(responseWith(s.rev, tenants{s}.list().Message()))
	case r.op == api.Op_OP_LARGEST_PREFIXES:
		r.long = &longRead{census: new(quota.Census)}
	case r.op == api.Op_OP_HASH:
		r.finish(Result{Body: s.contentHash()})
	case r.op == api.Op_OP_HASH_KV:
		r.long = s.newUndoing(req.First)
	default:
		r.long = s.newLongRead(r.op, req)
	}
}

// get is a shortcut for the commonest read.
func (s *Store) get(key []byte, d detail) []byte {
	r := s.table.live(s.table.find(key))
	if r == nil {
		return appendHeader(make([]byte, 0, headerSize(s.rev)), s.rev)
	}
	s.leases.Want(r.Lease)
	b := make([]byte, 0, headerSize(s.rev)+nestedSize(s.table.kvSize(r, d))+intSize(1))
	return appendInt(s.table.appendKV(appendHeader(b, s.rev), 2, r, d), 4, 1)
}

func (s *Store) newLongRead(op api.Op, req request.Request) *longRead {
	l := &longRead{request: req, oldest: s.rev, present: true}
	if op == api.Op_OP_RANGE {
		l.ranges = append(l.ranges, s.newRanging(&l.request.Op))
		l.ranges[0].uncounted = req.Op.OmitCount && !req.Op.CountOnly
		if req.Op.MayBeShort {
			l.ranges[0].pageBytes = s.responses.pageBytes()
		}
	} else {
		l.out = appendInt(appendHeader(nil, s.rev), 2, boolInt(req.Txn.Succeeded))
		ops := l.request.Txn.Chosen()
		for i := range ops {
			l.ranges = append(l.ranges, s.newRanging(&ops[i]))
		}
	}
	for i := range l.ranges {
		l.ranges[i].sliced = true
		l.oldest = min(l.oldest, l.ranges[i].rev)
		l.present = l.present && l.ranges[i].o.Rev <= 0
		if o := l.ranges[i].o; o.Rev > 0 && len(o.End) > 0 {
			s.NoteReader(o.Rev)
		}
	}
	return l
}

// advance measures all ranges before it encodes any, so the response is never copied.
func (r *Reading) advance(budget int) {
	l := r.long
	for ; l.prepared < len(l.ranges); l.prepared++ {
		if !l.ranges[l.prepared].prepare(&budget) {
			return
		}
	}
	if !r.findBuffer() {
		return
	}
	for ; l.encoded < len(l.ranges); l.encoded++ {
		current := &l.ranges[l.encoded]
		if l.begun == l.encoded {
			if n := current.size(); r.op == api.Op_OP_TXN {
				l.out = appendNested(appendNested(l.out, 3, nestedSize(n)), request.OpRange, n)
			}
			l.out = current.appendHead(l.out)
			l.begun++
		}
		var done bool
		if l.out, done = current.encode(l.out, &budget); !done {
			return
		}
	}
	r.finish(Result{Body: l.out})
}
