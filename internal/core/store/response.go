package store

import (
	"math"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// This file finds the memory for long reads.

// A response smaller than this never waits.
const largeResponseBytes = 1 << 20

// fewKeys is the most keys that a read may ask for, in all its ranges, without its response counting as huge.
const fewKeys = 16

// ReadsMany reports whether a command is a read whose response may hold any number of keys.
func ReadsMany(op api.Op, body []byte) bool {
	if op != api.Op_OP_RANGE && op != api.Op_OP_TXN {
		return false
	}
	r := request.Borrow()
	defer r.Release()
	if kind, err := r.Parse(op, body, request.Limits(DefaultRequestLimits)); err != nil || kind == Write {
		return false
	}
	if op == api.Op_OP_RANGE {
		return asksForMany(r.Op)
	}
	return asksForMany(r.Txn.Success...) || asksForMany(r.Txn.Failure...)
}

func asksForMany(ranges ...request.Operation) bool {
	var keys int64
	for i := range ranges {
		switch o := &ranges[i]; {
		case len(o.End) == 0 || o.CountOnly:
			keys++
		case o.Limit <= 0 || o.Limit > fewKeys:
			return true
		default:
			keys += o.Limit
		}
	}
	return keys > fewKeys
}

// responses outlives a Reset, as an order may.
type responses struct {
	limitBytes   int
	largestBytes int
	order        func(*Order)
	orderedBytes int  // and not yet delivered
	oversized    bool // such a response is on order, and is not in orderedBytes
}

// pageBytes is the most that a page of a stream returns, less room for the headers.
func (all *responses) pageBytes() int { return all.limitBytes - all.limitBytes/64 }

// note counts an order as outstanding, or no longer so.
func (all *responses) note(o *Order, outstanding bool) {
	switch {
	case o.Oversized:
		all.oversized = outstanding
	case outstanding:
		all.orderedBytes += o.Bytes
	default:
		all.orderedBytes -= o.Bytes
	}
}

// LimitResponses bounds the responses that readings are building. One that would not fit beside
// the others waits for them. One that never would is oversized, unless it is a page of a stream, which is made to fit.
func (s *Store) LimitResponses(bytes int) { s.responses.limitBytes = min(bytes, math.MaxInt32) }

// AllowOversized lets one oversized response at a time be built beside the others, up to so many bytes. A larger one fails.
func (s *Store) AllowOversized(bytes int) { s.responses.largestBytes = min(bytes, math.MaxInt32) }

// OrderBuffers makes readings ask for the memory of a large response, and wait for it. Allocating
// it, and touching it for the first time, take far longer than a step may. Order must not block.
func (s *Store) OrderBuffers(order func(*Order)) { s.responses.order = order }

// An Order is a request for a buffer. It counts against LimitResponses until it is delivered.
type Order struct {
	Bytes int
	// Oversized says that no memory has been set aside for it, so it may be declined.
	Oversized bool

	reading *Reading
	long    *longRead // which the reading drops if it ends, or begins again
}

// Deliver must be called once, by the store's owner, with a buffer that has room for o.Bytes, or with nil to decline.
func (o *Order) Deliver(buffer []byte) {
	r := o.reading
	r.s.responses.note(o, false)
	switch {
	case r.long != o.long:
	case buffer == nil:
		r.finish(Result{Err: rpctypes.ErrGRPCRequestTooManyRequests})
	default:
		r.long.out, r.long.buffer = append(buffer[:0], r.long.out...), held
	}
}

type bufferState uint8

const (
	unsized bufferState = iota
	wanted
	ordered
	held
)

// Waiting reports whether a Step would do nothing until an order is delivered or another reading ends.
func (r *Reading) Waiting() bool {
	if r.long == nil || r.epoch != r.s.epoch {
		return false
	}
	return r.long.buffer == ordered || r.long.buffer == wanted && !r.s.hasRoomForResponse(r.long.size)
}

// AwaitsHeap reports whether it is Waiting with an oversized response.
func (r *Reading) AwaitsHeap() bool { return r.Waiting() && r.long.size > r.s.responses.limitBytes }

// findBuffer reports whether the reading, whose ranges are measured, has room for its response.
func (r *Reading) findBuffer() bool {
	l, all := r.long, &r.s.responses
	if l.buffer == unsized {
		l.buffer, l.size = wanted, len(l.out)
		for i := range l.ranges {
			l.size += nestedSize(nestedSize(l.ranges[i].size()))
		}
	}
	switch {
	case l.size > max(all.limitBytes, all.largestBytes):
		r.finish(Result{Err: service.ErrResponseTooLarge})
	case l.buffer != wanted || !r.s.hasRoomForResponse(l.size):
	case l.size < largeResponseBytes || all.order == nil:
		l.out, l.buffer = append(make([]byte, 0, l.size), l.out...), held
	default:
		order := &Order{Bytes: l.size, Oversized: l.size > all.limitBytes, reading: r, long: l}
		l.buffer = ordered
		all.note(order, true)
		all.order(order)
	}
	return l.buffer == held
}

func (s *Store) hasRoomForResponse(size int) bool {
	if size < largeResponseBytes {
		return true
	}
	all := &s.responses
	taken, oversized := all.orderedBytes, all.oversized
	for _, r := range s.readings {
		switch {
		case r.long.buffer != held:
		case r.long.size > all.limitBytes:
			oversized = true
		default:
			taken += r.long.size
		}
	}
	if size > all.limitBytes {
		return !oversized
	}
	return taken+size <= all.limitBytes
}

// refsAPiece is at least maxSortAtOnce, so that what is sorted at once lies in one piece.
const refsAPiece = 4096

// A refList grows by pieces, where a slice would copy all that it holds in one step.
type refList struct {
	first []ref
	rest  [][]ref
	len   int // may be lowered once nothing more is added
}

func (l *refList) add(r ref) {
	switch {
	case l.len < refsAPiece:
		l.first = append(l.first, r)
	case l.len%refsAPiece == 0:
		l.rest = append(l.rest, make([]ref, refsAPiece))
	}
	*l.at(l.len) = r
	l.len++
}

func (l *refList) at(i int) *ref {
	if i < refsAPiece {
		return &l.first[i]
	}
	return &l.rest[i/refsAPiece-1][i%refsAPiece]
}
