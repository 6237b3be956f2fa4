package audit

import (
	"iter"
	"slices"
	"sort"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// prefixes are in order, and none begins with another.
type prefixes []string

func newPrefixes(given []string) (p prefixes) {
	for _, prefix := range slices.Sorted(slices.Values(given)) {
		if len(p) == 0 || !strings.HasPrefix(prefix, p[len(p)-1]) {
			p = append(p, prefix)
		}
	}
	return p
}

// overlap reports whether a key or a range, given as in a request, has any key under a prefix.
func (p prefixes) overlap(key, end []byte) bool {
	next := sort.Search(len(p), func(i int) bool { return p[i] > string(key) })
	if next > 0 && len(key) >= len(p[next-1]) && string(key[:len(p[next-1])]) == p[next-1] {
		return true
	}
	return next < len(p) && (string(end) == "\x00" || string(end) > p[next])
}

// branches are the parts of a transaction that write under the prefixes. They share nothing with its body.
// A lone put or delete is held as a success branch.
type branches struct{ success, failure []step }

// A step is a change, or a nested transaction.
type step struct {
	index  int // among the operations of its branch, and so among the responses
	change Change
	nested *branches
}

// ifWritten passes on the branches of a put, a delete or a transaction that may write under a prefix. Otherwise it allocates nothing.
func (p prefixes) ifWritten(c *api.Command, limits request.Limits, use func(success, failure []request.Operation)) {
	if len(p) == 0 {
		return
	}
	if c.Op == api.Op_OP_PUT {
		if key, _ := request.Subject(c.Op, c.Body); !p.overlap(key, nil) {
			return
		}
	}
	r := request.Borrow()
	defer r.Release()
	if _, err := r.Parse(c.Op, c.Body, limits); err != nil {
		return // The replica refuses it for the same reason.
	}
	success, failure := r.Txn.Success, r.Txn.Failure
	if c.Op != api.Op_OP_TXN {
		success, failure = []request.Operation{r.Op}, nil
	}
	if !p.allWrites(func(_, _ []byte) bool { return false }, success, failure) {
		use(success, failure)
	}
}

// allWrites reports whether every put and delete under a prefix passes a test of its key or range.
func (p prefixes) allWrites(pass func(key, end []byte) bool, branches ...[]request.Operation) bool {
	for _, operations := range branches {
		for i := range operations {
			o := &operations[i]
			switch {
			case o.Kind == request.OpPut && p.overlap(o.Key, nil) && !pass(o.Key, nil),
				o.Kind == request.OpDelete && p.overlap(o.Key, o.End) && !pass(o.Key, o.End),
				o.Kind == request.OpTxn && !p.allWrites(pass, o.Txn.Success, o.Txn.Failure):
				return false
			}
		}
	}
	return true
}

func (p prefixes) branchesOf(success, failure []request.Operation) *branches {
	if s, f := p.stepsOf(success), p.stepsOf(failure); s != nil || f != nil {
		return &branches{s, f}
	}
	return nil
}

func (p prefixes) stepsOf(operations []request.Operation) (steps []step) {
	for i := range operations {
		switch o := &operations[i]; {
		case o.Kind == request.OpPut && p.overlap(o.Key, nil):
			steps = append(steps, step{index: i, change: Change{Op: "put", Key: escape(o.Key), Lease: ID(o.Lease)}})
		case o.Kind == request.OpDelete && p.overlap(o.Key, o.End):
			steps = append(steps, step{index: i, change: Change{Op: "delete", Key: escape(o.Key), RangeEnd: escape(o.End)}})
		case o.Kind == request.OpTxn:
			if nested := p.branchesOf(o.Txn.Success, o.Txn.Failure); nested != nil {
				steps = append(steps, step{index: i, nested: nested})
			}
		}
	}
	return steps
}

// resolve returns the changes that a response says were made. If the command is not known to have run, it returns all that it might make.
func (b *branches) resolve(op api.Op, response []byte, ran bool) []Change {
	switch {
	case !ran:
		return b.appendAll(nil)
	case op == api.Op_OP_TXN:
		return b.appendTaken(nil, response)
	}
	return b.success[0].appendDone(nil, response)
}

func (b *branches) appendAll(changes []Change) []Change {
	for _, s := range slices.Concat(b.success, b.failure) {
		if s.nested != nil {
			changes = s.nested.appendAll(changes)
		} else {
			changes = append(changes, s.change)
		}
	}
	return changes
}

// appendTaken reads a TxnResponse, whose second field is succeeded and whose third has a ResponseOp for each operation.
func (b *branches) appendTaken(changes []Change, response []byte) []Change {
	steps, index := b.failure, 0
	if secondNumber(response) != 0 {
		steps = b.success
	}
	for number, responseOp := range fieldsOf(response) {
		if number != 3 || len(steps) == 0 {
			continue
		}
		if steps[0].index == index {
			var inner []byte
			for _, member := range fieldsOf(responseOp) {
				inner = member
			}
			changes, steps = steps[0].appendDone(changes, inner), steps[1:]
		}
		index++
	}
	return changes
}

func (s step) appendDone(changes []Change, response []byte) []Change {
	if s.nested != nil {
		return s.nested.appendTaken(changes, response)
	}
	if s.change.Op == "delete" {
		s.change.Deleted = new(int64(secondNumber(response)))
	}
	return append(changes, s.change)
}

// secondNumber returns a TxnResponse's succeeded, or a DeleteRangeResponse's deleted. A canonical response has its fields in order.
func secondNumber(response []byte) (value uint64) {
	for number, encoded := range fieldsOf(response) {
		if number == 2 {
			value, _ = protowire.ConsumeVarint(encoded)
		}
		if number >= 2 {
			break
		}
	}
	return value
}

// fieldsOf yields a message's fields without decoding them, since a response can be large and the replica's loop reads it.
func fieldsOf(message []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for len(message) > 0 {
			number, kind, size := protowire.ConsumeField(message)
			if size < 0 {
				return
			}
			value := message[protowire.SizeTag(number):size]
			if kind == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			if message = message[size:]; !yield(number, value) {
				return
			}
		}
	}
}
