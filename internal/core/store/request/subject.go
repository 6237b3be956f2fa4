package request

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
)

// Subject returns the first key that a command names outside any nested transaction, and whether that begins a range.
// It is for people. It reads a bounded number of fields, and never returns any part of a value or a password.
func Subject(op api.Op, body []byte) (key []byte, ranged bool) {
	switch op {
	case api.Op_OP_RANGE, api.Op_OP_DELETE_RANGE:
		return keyAndRange(body, 1, 2)
	case api.Op_OP_PUT:
		key, _ = keyAndRange(body, 1, 2)
		return key, false
	case api.Op_OP_TXN:
		return subjectOfTxn(body)
	}
	return nil, false
}

func subjectOfTxn(body []byte) (key []byte, ranged bool) {
	txn := fields{rest: body, delimited: fieldSetOf(1, 2, 3)}
	if !txn.next() {
		return nil, false
	}
	if isComparison := txn.number == 1; isComparison {
		return keyAndRange(txn.data, 3, 64)
	}
	operation := fields{rest: txn.data, delimited: fieldSetOf(1, 2, 3)}
	if !operation.next() {
		return nil, false
	}
	key, ranged = keyAndRange(operation.data, 1, 2)
	return key, ranged && operation.number != protowire.Number(OpPut)
}

func keyAndRange(message []byte, keyField, endField protowire.Number) (key []byte, ranged bool) {
	for f := (fields{rest: message, delimited: fieldSetOf(keyField, endField)}); f.next(); {
		switch f.number {
		case keyField:
			key = f.data
		case endField:
			ranged = len(f.data) > 0
		}
	}
	return key, ranged
}
