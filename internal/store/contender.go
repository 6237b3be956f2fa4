package store

import (
	"bytes"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

// ContendersKey returns the key with which a command joins a line as etcd's concurrency package does, or else nil.
// That is a transaction which creates NAME/LEASE with that lease, or reads the key if it is there. A Mutex also reads
// the head of the line, in both branches. Reads is how many its second branch makes. Any goroutine may call it.
func ContendersKey(op api.Op, body []byte) (key []byte, reads int) {
	if op != api.Op_OP_TXN {
		return nil, 0
	}
	r := checkers.Get().(*request)
	defer checkers.Put(r)
	defer r.clear()
	room := 5 // a comparison, and two operations in each branch
	if t := &r.txn; t.parse(body, &room) == nil && t.joinsALine() {
		return t.success[0].key, len(t.failure)
	}
	return nil, 0
}

func (t *txn) joinsALine() bool {
	if len(t.compares) != 1 || len(t.success) == 0 || len(t.success) != len(t.failure) {
		return false
	}
	c, put, get := &t.compares[0], &t.success[0], &t.failure[0]
	if c.target != pb.Compare_CREATE || c.result != pb.Compare_EQUAL || c.number != 0 || len(c.end) > 0 ||
		put.kind != opPut || put.lease == 0 || !bytes.Equal(put.key, c.key) ||
		!get.readsThePresent() || len(get.end) > 0 || !bytes.Equal(get.key, c.key) {
		return false
	}
	name, ok := bytes.CutSuffix(c.key, fmt.Appendf(nil, "/%x", put.lease))
	readsHead := func(o *operation) bool {
		return o.readsThePresent() && o.target == pb.RangeRequest_CREATE && o.limit == 1 && bytes.Equal(o.key, c.key[:len(name)+1])
	}
	return ok && (len(t.success) == 1 || readsHead(&t.success[1]) && readsHead(&t.failure[1]))
}

func (o *operation) readsThePresent() bool { return o.kind == opRange && o.rev == 0 }
