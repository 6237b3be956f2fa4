package request

// Limits bound one request.
type Limits struct {
	// Bytes is the largest body of a write.
	Bytes int
	// TxnOps limits each list in a transaction, and is shared along a path of nesting.
	TxnOps int
}

// MaxNestedOps limits a whole tree of transactions, which etcd does not. It bounds the work and memory of decoding one.
const MaxNestedOps = 2048

// A txnRoom is how many more operations and comparisons a tree may have, and how many of those may be transactions.
type txnRoom struct{ parts, txns int }

// txnRoom is enough for three full lists, and a fourth.
func (l Limits) txnRoom() txnRoom {
	return txnRoom{parts: max(MaxNestedOps, 4*l.TxnOps), txns: MaxNestedOps}
}
