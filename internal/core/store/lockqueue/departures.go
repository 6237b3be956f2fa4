package lockqueue

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// departures records the keys that left their lines although no client deleted them and their leases live.
// A waiting call may put its key back only while there is such a record. A client's delete cancels the records that it
// covers, even if it finds no key, so no call can undo an Unlock. It is replicated state.
type departures struct {
	// evicted keys missed their turns. Withdrawn keys were given up by one call, while another may have been waiting.
	// Each set has its own limit, so that withdrawals cannot stop evictions.
	evicted, withdrawn evictions
	// A key that was created at or before the revision unrecorded may have been withdrawn without a record:
	// before version.Fourth, or while that set was full. So for such a key the lack of a record proves nothing.
	unrecorded int64
}

// noteWithdrawal is told of a key that a failed call is about to delete. Rewritten says that it has been written more than
// once, and afterPutBack is api.AfterPutBack. The usual withdrawal, of a key that only one call has had, leaves no record.
func (d *departures) noteWithdrawal(key eviction, rewritten, afterPutBack bool) {
	record, wasEvicted := d.evicted.byName.Get(key.name)
	if wasEvicted && afterPutBack || !wasEvicted && !rewritten {
		return
	}
	if d.evicted.cancel(key.name); !wasEvicted {
		record = key
	}
	if d.withdrawn.full() {
		d.unrecorded = max(d.unrecorded, key.created)
	} else {
		d.withdrawn.add(record)
	}
}

// mayUndo reports whether there is a record of the kind that an api.NotEvicted or api.NotPutBack comparison asks about.
func (d *departures) mayUndo(c *request.Comparison) bool {
	return d.evicted.has(c.Key, c.Number) || c.Target == pb.Compare_CREATE && d.withdrawn.has(c.Key, c.Number)
}

// hash changes when a record moves from one set to the other.
func (d *departures) hash() uint64 { return d.evicted.hash - d.withdrawn.hash + uint64(d.unrecorded) }

// withdrawalIn returns the comparison that makes a decided transaction a withdrawal, or nil. See api.Withdrawable.
func withdrawalIn(t *request.Txn) *request.Comparison {
	if len(t.Compares) == 0 {
		return nil
	}
	c, ops := &t.Compares[len(t.Compares)-1], t.Chosen()
	marked := t.Succeeded && c.Result == api.Withdrawable || !t.Succeeded && c.Result == api.LacksTicket && len(t.Compares) == 1
	if marked && len(ops) == 1 && ops[0].Kind == request.OpDelete && len(ops[0].End) == 0 && bytes.Equal(ops[0].Key, c.Key) {
		return c
	}
	return nil
}
