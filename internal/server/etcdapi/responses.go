package etcdapi

import (
	"context"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/etcdfield"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// Nobody knows the size of a response until its command has run. A read whose response finds no room drops it,
// waits for so much, and runs again. A write cannot, so if it returns keys or values it waits first, for promisedBytes.
// A swap need not: when it returns any it has written nothing, and is a read.

const (
	// promisedBytes holds any one value.
	promisedBytes = service.DefaultRequestBytes + 16<<10
	// A transaction with more than plainOps operations may have a response that is not small, whatever they are.
	plainOps = 32
	// framingBytes is what a response gains on its way out.
	framingBytes = maxHeaderBytes + 5
	// handlersCopies is how many times its size a response costs a handler that decodes it and encodes another.
	handlersCopies = 3
)

// A shape is what a command may do, as far as a glance can tell. A malformed one has any shape.
type shape struct {
	writes, returnsKeys bool
	unknown             bool // and so taken to do both
	nested              bool // a transaction with another in it, which the replica logs even if it only reads
	swap                bool // a transaction that writes only if it succeeds, and returns keys only if it fails
}

// WriteReturnsKeys reports whether a command may be a write whose response is not small.
func WriteReturnsKeys(op api.Op, body []byte) bool {
	s := shapeOf(op, body)
	return (s.writes || s.nested) && s.returnsKeys
}

// shapeOfCall is shapeOf, but takes a nested transaction for a write if it cannot be run again: under an identity
// it would only get its first result, and a large one must not wait for room (see maxSwapBytes).
func shapeOfCall(ctx context.Context, op api.Op, body []byte) shape {
	s := shapeOf(op, body)
	if s.nested && (len(body) > maxSwapBytes || len(metadata.ValueFromIncomingContext(ctx, api.RequestIDKey)) > 0) {
		s.unknown, s.writes = s.unknown || !s.writes, true
	}
	return s
}

// shapeOf runs on the poller, so it looks at maxFields at most.
func shapeOf(op api.Op, body []byte) shape {
	switch op {
	case api.Op_OP_PUT:
		return shape{writes: true, returnsKeys: mayHave(body, etcdfield.PutPrevKV)}
	case api.Op_OP_DELETE_RANGE:
		return shape{writes: true, returnsKeys: mayHave(body, etcdfield.DeletePrevKV)}
	case api.Op_OP_TXN:
		return shapeOfTxn(body, new(2*maxFields), new(0))
	}
	return shape{writes: !service.IsRead(op), returnsKeys: service.IsRead(op)}
}

// shapeOfTxn looks at no more fields than are left, and adds its operations to ops.
func shapeOfTxn(body []byte, fieldsLeft, ops *int) shape {
	const success, failure = 2, 3
	const rangeOp, putOp, deleteOp, txnOp = 1, 2, 3, 4
	unknown := shape{writes: true, returnsKeys: true, unknown: true}
	var ifSuccess, ifFailure shape
	for len(body) > 0 {
		number, op, rest := cutField(body)
		if body, *fieldsLeft = rest, *fieldsLeft-1; number == 0 || *fieldsLeft < 0 {
			return unknown
		}
		if number != success && number != failure {
			continue
		}
		*ops++
		var one shape
		switch kind, request, more := cutField(op); {
		case len(more) > 0:
			return unknown
		case kind == rangeOp:
			one.returnsKeys = true
		case kind == putOp:
			one = shapeOf(api.Op_OP_PUT, request)
		case kind == deleteOp:
			one = shapeOf(api.Op_OP_DELETE_RANGE, request)
		case kind == txnOp:
			if one = shapeOfTxn(request, fieldsLeft, ops); one.unknown {
				return unknown
			}
			one.nested = true
		default:
			return unknown
		}
		s := &ifSuccess
		if number == failure {
			s = &ifFailure
		}
		*s = shape{writes: s.writes || one.writes, returnsKeys: s.returnsKeys || one.returnsKeys || *ops > plainOps, nested: s.nested || one.nested}
	}
	return shape{
		writes:      ifSuccess.writes || ifFailure.writes,
		returnsKeys: ifSuccess.returnsKeys || ifFailure.returnsKeys,
		nested:      ifSuccess.nested || ifFailure.nested,
		swap:        !ifSuccess.returnsKeys && !ifFailure.writes,
	}
}

// txnFailed reports whether a transaction's response says that it took its second branch.
func txnFailed(response []byte) bool {
	const succeeded = 2
	for len(response) > 0 {
		var number protowire.Number
		if number, _, response = cutField(response); number == 0 || number == succeeded {
			return false
		}
	}
	return true
}

func mayHave(message []byte, wanted protowire.Number) bool {
	const mostFields = 8 // of a put or a delete
	for range mostFields {
		if len(message) == 0 {
			return false
		}
		var number protowire.Number
		if number, _, message = cutField(message); number == 0 || number == wanted {
			break
		}
	}
	return true
}

// cutField returns a message's first field, whose number is 0 if it is malformed, or neither a number nor bytes.
func cutField(message []byte) (_ protowire.Number, contents, rest []byte) {
	number, kind, n := protowire.ConsumeTag(message)
	size := -1
	switch {
	case n < 0:
	case kind == protowire.BytesType:
		contents, size = protowire.ConsumeBytes(message[n:])
	case kind == protowire.VarintType:
		_, size = protowire.ConsumeVarint(message[n:])
	}
	if size < 0 {
		return 0, nil, nil
	}
	return number, contents, message[n+size:]
}

// A responseRoom charges a handler's caller for one response at a time, with the copies that will be made of it.
type responseRoom interface {
	// tryHold replaces the charge, if there is room now.
	tryHold(bytes int) bool
	// awaitHold drops the charge, and waits for room for another.
	awaitHold(ctx context.Context, bytes int) error
}

type responseRoomKey struct{}

func withRoom(ctx context.Context, room responseRoom) context.Context {
	return context.WithValue(ctx, responseRoomKey{}, room)
}

func roomOf(ctx context.Context) responseRoom {
	if room, ok := ctx.Value(responseRoomKey{}).(responseRoom); ok {
		return room
	}
	return uncharged{}
}

type uncharged struct{}

func (uncharged) tryHold(int) bool                     { return true }
func (uncharged) awaitHold(context.Context, int) error { return nil }

type streamRoom struct{ *h2.Stream }

func (s streamRoom) tryHold(bytes int) bool { return s.Hold(handlersCopies * (bytes + framingBytes)) }

func (s streamRoom) awaitHold(_ context.Context, bytes int) error {
	done := make(chan error, 1)
	s.Await(handlersCopies*(bytes+framingBytes), 0, func(err error) { done <- err })
	return <-done
}
