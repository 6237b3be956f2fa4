package store

import (
	"cmp"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// A Kind says how a command must be run.
type Kind uint8

const (
	// Write commands go through the log, to Apply.
	Write Kind = iota
	// Read commands go to Store.Read once the store is known to be current.
	Read
	// StaleRead commands may go to Store.Read at any time.
	StaleRead
)

var (
	errMalformed = status.Error(codes.InvalidArgument, "steadyhand: the request is not a well-formed protobuf message")
	errUnknownOp = status.Error(codes.Unimplemented, "steadyhand: unknown operation")
)

var checkers = sync.Pool{New: func() any { return new(request) }}

// A request is a decoded command body, whose bytes it shares.
type request struct {
	op            operation // range, put or delete
	txn           txn
	first, second int64 // fields 1 and 2 of a lease or compaction request
	third         int64
	parts         int // operations and comparisons
}

// An operation is one member of etcd's RequestOp.
type operation struct {
	kind     opKind
	key, end []byte
	prevKV   bool

	value                    []byte
	lease                    int64
	ignoreValue, ignoreLease bool

	rangeOptions
	candidates []ref // if not nil, the only entries that a range need look at, in order
	txn        *txn
}

// An opKind is the field number in both RequestOp and ResponseOp.
type opKind = byte

const (
	opRange opKind = 1 + iota
	opPut
	opDelete
	opTxn
)

type rangeOptions struct {
	limit, rev                           int64
	minMod, maxMod, minCreate, maxCreate int64
	order                                pb.RangeRequest_SortOrder
	target                               pb.RangeRequest_SortTarget
	serializable, keysOnly, countOnly    bool
	omitCount                            bool // see api.OmitCount
}

type txn struct {
	compares         []comparison
	success, failure []operation
	succeeded        bool // set by Store.decide
}

type comparison struct {
	result   pb.Compare_CompareResult
	target   pb.Compare_CompareTarget
	key, end []byte
	number   int64
	value    []byte
}

// These are the length-delimited fields of the requests.
var (
	keyAndSecond    = fieldSetOf(1, 2) // a key, and then a range's end or a value
	requestOpFields = fieldSetOf(1, 2, 3, 4)
	compareFields   = fieldSetOf(3, 7, 64)
	txnFields       = fieldSetOf(1, 2, 3)
)

// clear lets go of the body, but keeps the lists' memory.
func (r *request) clear() {
	t := &r.txn
	clear(t.compares)
	clear(t.success)
	clear(t.failure)
	*r = request{txn: txn{compares: t.compares[:0], success: t.success[:0], failure: t.failure[:0]}}
}

// parse checks the size last, and only of what would go into the log, as etcd does. The servers
// bound what they read.
func (r *request) parse(op api.Op, body []byte, limits RequestLimits) (Kind, error) {
	kind, err := r.parseAnySize(op, body, limits)
	// Many renewals are packed into one command by the server, and not by their client.
	if err == nil && kind == Write && len(body) > limits.Bytes && !service.IsRenewal(&api.Command{Op: op, Body: body}) {
		return Write, rpctypes.ErrGRPCRequestTooLarge
	}
	return kind, err
}

func (r *request) parseAnySize(op api.Op, body []byte, limits RequestLimits) (Kind, error) {
	r.clear()
	switch op {
	case api.Op_OP_RANGE:
		err := cmp.Or(r.op.parseRange(body), r.op.validate(0))
		if r.op.serializable {
			return StaleRead, err
		}
		return Read, err
	case api.Op_OP_PUT:
		return Write, cmp.Or(r.op.parsePut(body), r.op.validate(0))
	case api.Op_OP_DELETE_RANGE:
		return Write, cmp.Or(r.op.parseDelete(body), r.op.validate(0))
	case api.Op_OP_TXN:
		room := limits.txnRoom()
		if err := r.txn.parse(body, &room); err != nil {
			return Write, err
		}
		r.parts = limits.txnRoom().parts - room.parts
		if err := r.txn.validate(limits.TxnOps); err != nil {
			return Write, err
		}
		return r.txn.kind(), cmp.Or(checkDuplicates(r.txn.success), checkDuplicates(r.txn.failure))
	case api.Op_OP_COMPACT, api.Op_OP_LEASE_GRANT, api.Op_OP_LEASE_REVOKE, api.Op_OP_LEASE_RENEW:
		return Write, r.parseNumbers(body)
	case api.Op_OP_LEASE_TIME_TO_LIVE, api.Op_OP_LEASE_LIST:
		return Read, r.parseNumbers(body)
	case api.Op_OP_MEMBER_ADD, api.Op_OP_MEMBER_REMOVE, api.Op_OP_MEMBER_UPDATE, api.Op_OP_MEMBER_PROMOTE:
		return Write, members.Check(op, body)
	case api.Op_OP_MEMBER_LIST:
		return Read, r.parseNumbers(body)
	case api.Op_OP_HASH, api.Op_OP_HASH_KV:
		return StaleRead, r.parseNumbers(body)
	case api.Op_OP_ALARM:
		return r.parseAlarm(body)
	}
	switch {
	case auth.IsQuery(op):
		return Read, r.parseNumbers(body)
	case auth.Handles(op):
		return Write, r.parseNumbers(body)
	}
	return Write, errUnknownOp
}

func (r *request) parseNumbers(body []byte) error {
	f := fields{rest: body}
	for f.next() {
		switch f.number {
		case 1:
			r.first = f.value
		case 2:
			r.second = f.value
		case 3:
			r.third = f.value
		}
	}
	return f.err()
}

func (o *operation) parseRange(body []byte) error {
	o.kind = opRange
	f := fields{rest: body, delimited: keyAndSecond}
	for f.next() {
		switch f.number {
		case 1:
			o.key = f.data
		case 2:
			o.end = f.data
		case 3:
			o.limit = f.value
		case 4:
			o.rev = f.value
		case 5:
			o.order = pb.RangeRequest_SortOrder(f.value)
		case 6:
			o.target = pb.RangeRequest_SortTarget(f.value)
		case 7:
			o.serializable = f.value != 0
		case 8:
			o.keysOnly = f.value != 0
		case 9:
			o.countOnly = f.value != 0
		case 10:
			o.minMod = f.value
		case 11:
			o.maxMod = f.value
		case 12:
			o.minCreate = f.value
		case 13:
			o.maxCreate = f.value
		case api.OmitCountField:
			o.omitCount = f.value != 0
		}
	}
	return f.err()
}

func (o *operation) parsePut(body []byte) error {
	o.kind = opPut
	f := fields{rest: body, delimited: keyAndSecond}
	for f.next() {
		switch f.number {
		case 1:
			o.key = f.data
		case 2:
			o.value = f.data
		case 3:
			o.lease = f.value
		case 4:
			o.prevKV = f.value != 0
		case 5:
			o.ignoreValue = f.value != 0
		case 6:
			o.ignoreLease = f.value != 0
		}
	}
	return f.err()
}

func (o *operation) parseDelete(body []byte) error {
	o.kind = opDelete
	f := fields{rest: body, delimited: keyAndSecond}
	for f.next() {
		switch f.number {
		case 1:
			o.key = f.data
		case 2:
			o.end = f.data
		case 3:
			o.prevKV = f.value != 0
		}
	}
	return f.err()
}

func (o *operation) parse(body []byte, room *txnRoom) (err error) {
	f := fields{rest: body, delimited: requestOpFields}
	for err == nil && f.next() {
		if f.number > 4 {
			continue
		}
		if o.kind != 0 { // Each further member is as much work as another operation.
			room.parts--
		}
		if room.parts < 0 {
			return rpctypes.ErrGRPCTooManyOps
		}
		// As in any oneof, another member replaces the last, and the same member is merged with it.
		if opKind(f.number) != o.kind {
			*o = operation{}
		}
		switch opKind(f.number) {
		case opRange:
			err = o.parseRange(f.data)
		case opPut:
			err = o.parsePut(f.data)
		case opDelete:
			err = o.parseDelete(f.data)
		case opTxn:
			if o.kind != opTxn {
				o.kind, o.txn = opTxn, new(txn)
			}
			room.txns--
			if room.txns < 0 {
				return rpctypes.ErrGRPCTooManyOps
			}
			err = o.txn.parse(f.data, room)
		}
	}
	return cmp.Or(err, f.err())
}

func (c *comparison) parse(body []byte) error {
	var operand fields
	f := fields{rest: body, delimited: compareFields}
	for f.next() {
		switch f.number {
		case 1:
			c.result = pb.Compare_CompareResult(f.value)
		case 2:
			c.target = pb.Compare_CompareTarget(f.value)
		case 3:
			c.key = f.data
		case 4, 5, 6, 7, 8: // in the order of the targets
			operand = f
		case 64:
			c.end = f.data
		}
	}
	if pb.Compare_CompareTarget(operand.number-4) == c.target {
		c.number, c.value = operand.value, operand.data
	}
	return f.err()
}

func (t *txn) parse(body []byte, room *txnRoom) (err error) {
	f := fields{rest: body, delimited: txnFields, repeats: true}
	for err == nil && f.next() {
		if room.parts--; room.parts < 0 {
			return rpctypes.ErrGRPCTooManyOps
		}
		switch f.number {
		case 1:
			t.compares = append(t.compares, comparison{})
			err = t.compares[len(t.compares)-1].parse(f.data)
		case 2:
			t.success = append(t.success, operation{})
			err = t.success[len(t.success)-1].parse(f.data, room)
		case 3:
			t.failure = append(t.failure, operation{})
			err = t.failure[len(t.failure)-1].parse(f.data, room)
		}
	}
	return cmp.Or(err, f.err())
}

func (o *operation) validate(maxOps int) error {
	switch {
	case o.kind == 0:
		return rpctypes.ErrGRPCKeyNotFound // etcd's answer to an empty operation
	case o.kind == opTxn:
		return o.txn.validate(maxOps)
	case len(o.key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case o.ignoreValue && len(o.value) != 0:
		return rpctypes.ErrGRPCValueProvided
	case o.ignoreLease && o.lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	case o.order < 0 || o.order > pb.RangeRequest_DESCEND, o.target < 0 || o.target > pb.RangeRequest_VALUE:
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

func (t *txn) validate(maxOps int) error {
	maxOps -= max(len(t.compares), len(t.success), len(t.failure))
	if maxOps < 0 {
		return rpctypes.ErrGRPCTooManyOps
	}
	for i := range t.compares {
		if len(t.compares[i].key) == 0 {
			return rpctypes.ErrGRPCEmptyKey
		}
	}
	for _, ops := range [][]operation{t.success, t.failure} {
		for i := range ops {
			if err := ops[i].validate(maxOps); err != nil {
				return err
			}
		}
	}
	return nil
}

// kind allows a stale answer only if the transaction asks for one: it has a range, and all its ranges
// are serializable. Comparisons alone cannot ask, and locks are checked with just those.
func (t *txn) kind() Kind {
	if len(t.success)+len(t.failure) == 0 {
		return Read
	}
	kind := StaleRead
	for _, ops := range [][]operation{t.success, t.failure} {
		for i := range ops {
			if ops[i].kind != opRange {
				return Write
			}
			if !ops[i].serializable {
				kind = Read
			}
		}
	}
	return kind
}

func (t *txn) chosen() []operation {
	if t.succeeded {
		return t.success
	}
	return t.failure
}
