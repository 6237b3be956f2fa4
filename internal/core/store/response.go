package store

import (
	"math"
	"slices"

	"github.com/quarrystone/steadyhand/api"
)

// This file finds the memory for long reads.

// A response smaller than this never waits.
const largeResponseBytes = 1 << 20

// fewKeys is the largest limit on a range, and the most reads in a transaction, that keeps a response from being huge.
const fewKeys = 16

// ReadsMany reports whether a command is a read whose response may hold any number of keys.
func ReadsMany(op api.Op, body []byte) bool {
	if op != api.Op_OP_RANGE && op != api.Op_OP_TXN {
		return false
	}
	r := checkers.Get().(*request)
	defer checkers.Put(r)
	defer r.clear()
	if kind, err := r.parse(op, body); err != nil || kind == Write {
		return false
	}
	many := func(o operation) bool { return len(o.end) > 0 && !o.countOnly && (o.limit <= 0 || o.limit > fewKeys) }
	return many(r.op) || max(len(r.txn.success), len(r.txn.failure)) > fewKeys ||
		slices.ContainsFunc(r.txn.success, many) || slices.ContainsFunc(r.txn.failure, many)
}

// responses outlives a Reset, as an order may.
type responses struct {
	limitBytes   int
	order        func(*Order)
	orderedBytes int // and not yet delivered
}

// LimitResponses bounds the responses that readings are building. One that would not fit beside
// the others waits for them, and one that never would fails.
func (s *Store) LimitResponses(bytes int) { s.responses.limitBytes = min(bytes, math.MaxInt32) }

// OrderBuffers makes readings ask for the memory of a large response, and wait for it. Allocating
// it, and touching it for the first time, take far longer than a step may. Order must not block.
func (s *Store) OrderBuffers(order func(*Order)) { s.responses.order = order }

// An Order is a request for a buffer. It counts against LimitResponses until it is delivered.
type Order struct {
	Bytes   int
	reading *Reading
	long    *longRead // which the reading drops if it ends, or begins again
}

// Deliver must be called once, by the store's owner, with a buffer that has room for o.Bytes.
func (o *Order) Deliver(buffer []byte) {
	r := o.reading
	if r.s.responses.orderedBytes -= o.Bytes; r.long == o.long {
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
	case l.size > all.limitBytes:
		r.finish(Result{Err: errResponseTooLarge})
	case l.buffer != wanted || !r.s.hasRoomForResponse(l.size):
	case l.size < largeResponseBytes || all.order == nil:
		l.out, l.buffer = append(make([]byte, 0, l.size), l.out...), held
	default:
		l.buffer, all.orderedBytes = ordered, all.orderedBytes+l.size
		all.order(&Order{Bytes: l.size, reading: r, long: l})
	}
	return l.buffer == held
}

func (s *Store) hasRoomForResponse(size int) bool {
	if size < largeResponseBytes {
		return true
	}
	for _, r := range s.readings {
		if r.long.buffer == held {
			size += r.long.size
		}
	}
	return size+s.responses.orderedBytes <= s.responses.limitBytes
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
