// Package request decodes and validates the bodies of commands, with no look at any state. It does so by
// hand, with the field numbers of etcd's rpc.proto, because the generated types would copy every value.
//
// Invariants:
//   - A Request shares its body's bytes, and never changes them.
//   - The work and the memory of decoding are bounded by the body's size and the Limits.
package request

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
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
)

// A Kind says how a command must be run.
type Kind uint8

// Package store says what each asks of its caller.
const (
	Write Kind = iota
	Read
	StaleRead
)

// These are the refusals for which etcd has no error of its own.
var (
	ErrMalformed = status.Error(codes.InvalidArgument, "steadyhand: the request is not a well-formed protobuf message")
	errBadAlarm  = status.Error(codes.InvalidArgument, "steadyhand: unknown alarm or action")
	ErrUnknownOp = status.Error(codes.Unimplemented, "steadyhand: unknown operation")
)

var checkers = sync.Pool{New: func() any { return new(Request) }}

// A Request is a decoded command body, whose bytes it shares.
type Request struct {
	Op            Operation // range, put or delete
	Txn           Txn
	First, Second int64 // fields 1 and 2 of a lease or compaction request
	Third         int64
	Parts         int // operations and comparisons
}

// An Operation is one member of etcd's RequestOp.
type Operation struct {
	Kind     OpKind
	Key, End []byte
	PrevKV   bool

	Value                    []byte
	Lease                    int64
	IgnoreValue, IgnoreLease bool

	RangeOptions
	Candidates []arena.Ref // if not nil, the only entries that a range need look at, in order
	Txn        *Txn
}

// An OpKind is the field number in both RequestOp and ResponseOp.
type OpKind = byte

// These are the kinds of operation.
const (
	OpRange OpKind = 1 + iota
	OpPut
	OpDelete
	OpTxn
)

// RangeOptions are the fields of a RangeRequest, but for its keys.
type RangeOptions struct {
	Limit, Rev                           int64
	MinMod, MaxMod, MinCreate, MaxCreate int64
	Order                                pb.RangeRequest_SortOrder
	Target                               pb.RangeRequest_SortTarget
	serializable, KeysOnly, CountOnly    bool
	MayBeShort, OmitCount                bool // see api.MarkFirstPage and api.MarkLaterPage
}

// A Txn is a TxnRequest.
type Txn struct {
	Compares         []Comparison
	Success, Failure []Operation
	Succeeded        bool // set by the store, once it has compared
}

// A Comparison is a Compare.
type Comparison struct {
	Result   pb.Compare_CompareResult
	Target   pb.Compare_CompareTarget
	Key, End []byte
	Number   int64
	Value    []byte
}

// These are the length-delimited fields of the requests.
var (
	keyAndSecond    = fieldSetOf(1, 2) // a key, and then a range's end or a value
	requestOpFields = fieldSetOf(1, 2, 3, 4)
	compareFields   = fieldSetOf(3, 7, 64)
	txnFields       = fieldSetOf(1, 2, 3)
)

// Check is Parse, for a caller that needs only the Kind. Any goroutine may call it.
func Check(op api.Op, body []byte, l Limits) (Kind, error) {
	r := Borrow()
	kind, err := r.Parse(op, body, l)
	r.Release()
	return kind, err
}

// Borrow returns a Request for any goroutine to use, until Release.
func Borrow() *Request { return checkers.Get().(*Request) }

// Release gives back a Request from Borrow.
func (r *Request) Release() {
	r.Clear()
	checkers.Put(r)
}

// Clear lets go of the body, but keeps the lists' memory.
func (r *Request) Clear() {
	t := &r.Txn
	clear(t.Compares)
	clear(t.Success)
	clear(t.Failure)
	*r = Request{Txn: Txn{Compares: t.Compares[:0], Success: t.Success[:0], Failure: t.Failure[:0]}}
}

// Parse checks the size last, and only of what would go into the log, as etcd does. The servers
// bound what they read.
func (r *Request) Parse(op api.Op, body []byte, limits Limits) (Kind, error) {
	kind, err := r.parseAnySize(op, body, limits)
	// Many renewals are packed into one command by the server, and not by their client.
	if err == nil && kind == Write && len(body) > limits.Bytes && !service.IsRenewal(&api.Command{Op: op, Body: body}) {
		return Write, rpctypes.ErrGRPCRequestTooLarge
	}
	return kind, err
}

func (r *Request) parseAnySize(op api.Op, body []byte, limits Limits) (Kind, error) {
	r.Clear()
	switch op {
	case api.Op_OP_RANGE:
		err := cmp.Or(r.Op.parseRange(body), r.Op.validate(0))
		if r.Op.serializable {
			return StaleRead, err
		}
		return Read, err
	case api.Op_OP_PUT:
		return Write, cmp.Or(r.Op.parsePut(body), r.Op.validate(0))
	case api.Op_OP_DELETE_RANGE:
		return Write, cmp.Or(r.Op.parseDelete(body), r.Op.validate(0))
	case api.Op_OP_TXN:
		room := limits.txnRoom()
		if err := r.Txn.parse(body, &room); err != nil {
			return Write, err
		}
		r.Parts = limits.txnRoom().parts - room.parts
		if err := r.Txn.validate(limits.TxnOps); err != nil {
			return Write, err
		}
		return r.Txn.kind(), cmp.Or(CheckDuplicates(r.Txn.Success), CheckDuplicates(r.Txn.Failure))
	case api.Op_OP_COMPACT, api.Op_OP_LEASE_GRANT, api.Op_OP_LEASE_REVOKE, api.Op_OP_LEASE_RENEW:
		return Write, r.parseNumbers(body)
	case api.Op_OP_LEASE_TIME_TO_LIVE, api.Op_OP_LEASE_LIST:
		return Read, r.parseNumbers(body)
	case api.Op_OP_MEMBER_ADD, api.Op_OP_MEMBER_REMOVE, api.Op_OP_MEMBER_UPDATE, api.Op_OP_MEMBER_PROMOTE, api.Op_OP_FINALIZE_UPGRADE,
		api.Op_OP_STANDBY_ADD, api.Op_OP_SWAP, api.Op_OP_SET_ARCHIVED:
		return Write, members.Check(op, body)
	case api.Op_OP_QUOTA_SET, api.Op_OP_QUOTA_REMOVE:
		_, err := quota.Parse(op, body)
		return Write, err
	case api.Op_OP_MEMBER_LIST, api.Op_OP_QUOTA_LIST:
		return Read, r.parseNumbers(body)
	case api.Op_OP_HASH, api.Op_OP_HASH_KV, api.Op_OP_LARGEST_PREFIXES:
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
	return Write, ErrUnknownOp
}

func (r *Request) parseNumbers(body []byte) error {
	f := fields{rest: body}
	for f.next() {
		switch f.number {
		case 1:
			r.First = f.value
		case 2:
			r.Second = f.value
		case 3:
			r.Third = f.value
		}
	}
	return f.err()
}

// parseAlarm leaves an AlarmRequest's action, member and type in First, Second and Third.
func (r *Request) parseAlarm(body []byte) (Kind, error) {
	if err := r.parseNumbers(body); err != nil {
		return Write, err
	}
	r.First, r.Third = int64(int32(r.First)), int64(int32(r.Third)) // Protobuf reads 32 bits of an enum.
	switch {
	case uint64(r.First) > uint64(pb.AlarmRequest_DEACTIVATE), uint64(r.Third) > uint64(pb.AlarmType_CORRUPT):
		return Write, errBadAlarm
	case r.First == int64(pb.AlarmRequest_GET):
		return Read, nil
	}
	return Write, nil
}

func (o *Operation) parseRange(body []byte) error {
	o.Kind = OpRange
	f := fields{rest: body, delimited: keyAndSecond}
	for f.next() {
		switch f.number {
		case 1:
			o.Key = f.data
		case 2:
			o.End = f.data
		case 3:
			o.Limit = f.value
		case 4:
			o.Rev = f.value
		case 5:
			o.Order = pb.RangeRequest_SortOrder(f.value)
		case 6:
			o.Target = pb.RangeRequest_SortTarget(f.value)
		case 7:
			o.serializable = f.value != 0
		case 8:
			o.KeysOnly = f.value != 0
		case 9:
			o.CountOnly = f.value != 0
		case 10:
			o.MinMod = f.value
		case 11:
			o.MaxMod = f.value
		case 12:
			o.MinCreate = f.value
		case 13:
			o.MaxCreate = f.value
		case api.FirstPageField:
			o.MayBeShort = f.value != 0
		case api.LaterPageField:
			o.MayBeShort, o.OmitCount = f.value != 0, f.value != 0
		}
	}
	return f.err()
}

func (o *Operation) parsePut(body []byte) error {
	o.Kind = OpPut
	f := fields{rest: body, delimited: keyAndSecond}
	for f.next() {
		switch f.number {
		case 1:
			o.Key = f.data
		case 2:
			o.Value = f.data
		case 3:
			o.Lease = f.value
		case 4:
			o.PrevKV = f.value != 0
		case 5:
			o.IgnoreValue = f.value != 0
		case 6:
			o.IgnoreLease = f.value != 0
		}
	}
	return f.err()
}

func (o *Operation) parseDelete(body []byte) error {
	o.Kind = OpDelete
	f := fields{rest: body, delimited: keyAndSecond}
	for f.next() {
		switch f.number {
		case 1:
			o.Key = f.data
		case 2:
			o.End = f.data
		case 3:
			o.PrevKV = f.value != 0
		}
	}
	return f.err()
}

func (o *Operation) parse(body []byte, room *txnRoom) (err error) {
	f := fields{rest: body, delimited: requestOpFields}
	for err == nil && f.next() {
		if f.number > 4 {
			continue
		}
		if o.Kind != 0 { // Each further member is as much work as another operation.
			room.parts--
		}
		if room.parts < 0 {
			return rpctypes.ErrGRPCTooManyOps
		}
		// As in any oneof, another member replaces the last, and the same member is merged with it.
		if OpKind(f.number) != o.Kind {
			*o = Operation{}
		}
		switch OpKind(f.number) {
		case OpRange:
			err = o.parseRange(f.data)
		case OpPut:
			err = o.parsePut(f.data)
		case OpDelete:
			err = o.parseDelete(f.data)
		case OpTxn:
			if o.Kind != OpTxn {
				o.Kind, o.Txn = OpTxn, new(Txn)
			}
			room.txns--
			if room.txns < 0 {
				return rpctypes.ErrGRPCTooManyOps
			}
			err = o.Txn.parse(f.data, room)
		}
	}
	return cmp.Or(err, f.err())
}

func (c *Comparison) parse(body []byte) error {
	var operand fields
	f := fields{rest: body, delimited: compareFields}
	for f.next() {
		switch f.number {
		case 1:
			c.Result = pb.Compare_CompareResult(f.value)
		case 2:
			c.Target = pb.Compare_CompareTarget(f.value)
		case 3:
			c.Key = f.data
		case 4, 5, 6, 7, 8: // in the order of the targets
			operand = f
		case 64:
			c.End = f.data
		}
	}
	if pb.Compare_CompareTarget(operand.number-4) == c.Target {
		c.Number, c.Value = operand.value, operand.data
	}
	return f.err()
}

func (t *Txn) parse(body []byte, room *txnRoom) (err error) {
	f := fields{rest: body, delimited: txnFields, repeats: true}
	for err == nil && f.next() {
		if room.parts--; room.parts < 0 {
			return rpctypes.ErrGRPCTooManyOps
		}
		prefetch.LaterField(f.data)
		switch f.number {
		case 1:
			t.Compares = append(t.Compares, Comparison{})
			err = t.Compares[len(t.Compares)-1].parse(f.data)
		case 2:
			t.Success = append(t.Success, Operation{})
			err = t.Success[len(t.Success)-1].parse(f.data, room)
		case 3:
			t.Failure = append(t.Failure, Operation{})
			err = t.Failure[len(t.Failure)-1].parse(f.data, room)
		}
	}
	return cmp.Or(err, f.err())
}

func (o *Operation) validate(maxOps int) error {
	switch {
	case o.Kind == 0:
		return rpctypes.ErrGRPCKeyNotFound // etcd's answer to an empty operation
	case o.Kind == OpTxn:
		return o.Txn.validate(maxOps)
	case len(o.Key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case o.IgnoreValue && len(o.Value) != 0:
		return rpctypes.ErrGRPCValueProvided
	case o.IgnoreLease && o.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	case o.Order < 0 || o.Order > pb.RangeRequest_DESCEND, o.Target < 0 || o.Target > pb.RangeRequest_VALUE:
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

func (t *Txn) validate(maxOps int) error {
	maxOps -= max(len(t.Compares), len(t.Success), len(t.Failure))
	if maxOps < 0 {
		return rpctypes.ErrGRPCTooManyOps
	}
	for i := range t.Compares {
		if len(t.Compares[i].Key) == 0 {
			return rpctypes.ErrGRPCEmptyKey
		}
	}
	for _, ops := range [][]Operation{t.Success, t.Failure} {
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
func (t *Txn) kind() Kind {
	if len(t.Success)+len(t.Failure) == 0 {
		return Read
	}
	kind := StaleRead
	for _, ops := range [][]Operation{t.Success, t.Failure} {
		for i := range ops {
			if ops[i].Kind != OpRange {
				return Write
			}
			if !ops[i].serializable {
				kind = Read
			}
		}
	}
	return kind
}
