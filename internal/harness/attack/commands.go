package attack

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sort"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
)

// This file has the attacks that are made of valid commands.

const (
	largeValueBytes = 1 << 20
	largeKeys       = 24
	manyKeys        = 100_000
	hugeRangeKeys   = 500_000
	crowdedLease    = 0x1ea5e
	// opsATxn is a little under etcd's limit, which nested transactions share with their parents.
	opsATxn = 60
)

func key(n int) []byte { return fmt.Appendf(nil, "%s%07d", attackedKeys, n) }

var allKeys, afterAllKeys = []byte(attackedKeys), []byte(clientv3.GetPrefixRangeEnd(attackedKeys))

func put(r *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
}

func get(r *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
}

func nest(t *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: t}}
}

// txnOf packs up to opsATxn squared operations into one transaction.
func txnOf(n int, op func(i int) *pb.RequestOp) *pb.TxnRequest {
	var ops []*pb.RequestOp
	for i := range n {
		ops = append(ops, op(i))
	}
	if n <= opsATxn {
		return &pb.TxnRequest{Success: ops}
	}
	outer := new(pb.TxnRequest)
	for part := range slices.Chunk(ops, opsATxn) {
		outer.Success = append(outer.Success, nest(&pb.TxnRequest{Success: part}))
	}
	return outer
}

func (a *attacker) txn(ctx context.Context, t *pb.TxnRequest) error {
	_, err := pb.NewKVClient(a.conn).Txn(a.as(ctx, writer), t)
	return err
}

func (a *attacker) deleteRange(ctx context.Context, from, to []byte) error {
	_, err := pb.NewKVClient(a.conn).DeleteRange(a.as(ctx, writer), &pb.DeleteRangeRequest{Key: from, RangeEnd: to})
	return err
}

// store writes the keys from first on. It waits out refusals for load.
func (a *attacker) store(ctx context.Context, first, keys, valueBytes int, lease int64) error {
	value := make([]byte, valueBytes)
	batch := max(1, min(600, largeValueBytes/valueBytes))
	for done := 0; done < keys; {
		n := min(batch, keys-done)
		err := a.txn(ctx, txnOf(n, func(i int) *pb.RequestOp {
			return put(&pb.PutRequest{Key: key(first + done + i), Value: value, Lease: lease})
		}))
		switch status.Code(err) {
		case codes.OK:
			done += n
		case codes.ResourceExhausted, codes.Unavailable:
			time.Sleep(redialAfter)
		default:
			return err
		}
	}
	return nil
}

func storeLarge(ctx context.Context, a *attacker) error {
	return a.store(ctx, 0, largeKeys, largeValueBytes, 0)
}

func storeMany(ctx context.Context, a *attacker) error { return a.store(ctx, 0, manyKeys, 8, 0) }

func storeHugeRange(ctx context.Context, a *attacker) error {
	return a.store(ctx, 0, hugeRangeKeys, 8, 0)
}

func storeAndDelete(ctx context.Context, a *attacker) error {
	if err := storeMany(ctx, a); err != nil {
		return err
	}
	return a.deleteRange(ctx, allKeys, afterAllKeys)
}

func storeOnOneLease(ctx context.Context, a *attacker) error {
	_, err := pb.NewLeaseClient(a.conn).LeaseGrant(a.as(ctx, writer), &pb.LeaseGrantRequest{ID: crowdedLease, TTL: 3600})
	if err != nil {
		return err
	}
	return a.store(ctx, 0, 20_000, 8, crowdedLease)
}

func rewrite(keys int) *pb.TxnRequest {
	return txnOf(keys, func(i int) *pb.RequestOp { return put(&pb.PutRequest{Key: key(i), IgnoreValue: true}) })
}

func copyValues(ctx context.Context, a *attacker) {
	a.flood(ctx, writer, api.Op_OP_TXN, encode(rewrite(largeKeys)), 200)
}

func nestReads(ctx context.Context, a *attacker) {
	t := txnOf(largeKeys, func(i int) *pb.RequestOp { return get(&pb.RangeRequest{Key: key(i)}) })
	for range 100 {
		t = &pb.TxnRequest{Success: []*pb.RequestOp{nest(t)}}
	}
	a.flood(ctx, reader, api.Op_OP_TXN, encode(t), 50)
}

func countDeleted(ctx context.Context, a *attacker) {
	count := get(&pb.RangeRequest{Key: allKeys, RangeEnd: afterAllKeys, CountOnly: true})
	a.flood(ctx, writer, api.Op_OP_TXN, encode(txnOf(2000, func(int) *pb.RequestOp { return count })), 8)
}

func putOnCrowdedLease(ctx context.Context, a *attacker) {
	t := txnOf(2000, func(i int) *pb.RequestOp { return put(&pb.PutRequest{Key: key(i), Lease: crowdedLease}) })
	a.flood(ctx, writer, api.Op_OP_TXN, encode(t), 8)
}

func checkDuplicates(ctx context.Context, a *attacker) {
	t := txnOf(3000, func(i int) *pb.RequestOp { return put(&pb.PutRequest{Key: key(i)}) })
	a.flood(ctx, stranger, api.Op_OP_TXN, encode(t), 64)
}

// repeatFields sends an operation that sets its request over and over, which protobuf allows.
func repeatFields(ctx context.Context, a *attacker) {
	op := get(&pb.RangeRequest{Key: key(0), Serializable: true})
	op.ProtoReflect().SetUnknown(bytes.Repeat(encode(get(&pb.RangeRequest{Serializable: true})), 350_000))
	a.flood(ctx, stranger, api.Op_OP_TXN, encode(&pb.TxnRequest{Success: []*pb.RequestOp{op}}), 16)
}

// floodJustUnder searches for the largest transaction of a family that is not refused as invalid,
// whatever the replicas' limits are, and floods them with that one.
func (a *attacker) floodJustUnder(ctx context.Context, most int, sized func(n int) *pb.TxnRequest) {
	largest := sort.Search(most, func(n int) bool {
		return status.Code(a.txn(ctx, sized(n+1))) == codes.InvalidArgument
	})
	a.flood(ctx, writer, api.Op_OP_TXN, encode(sized(max(largest, 1))), 64)
}

func copyJustUnder(ctx context.Context, a *attacker) { a.floodJustUnder(ctx, largeKeys, rewrite) }

func visitJustUnder(ctx context.Context, a *attacker) {
	a.floodJustUnder(ctx, manyKeys, func(keys int) *pb.TxnRequest {
		t := rewrite(1)
		t.Compare = []*pb.Compare{{
			Key: key(0), RangeEnd: key(keys), Target: pb.Compare_VERSION, Result: pb.Compare_GREATER,
			TargetUnion: &pb.Compare_Version{},
		}}
		return t
	})
}

func deleteHugeRange(ctx context.Context, a *attacker) {
	a.note(a.deleteRange(ctx, allKeys, afterAllKeys))
}

// fragment leaves a few values of each of ever larger sizes, scattered among many that it deletes.
func fragment(ctx context.Context, a *attacker) {
	const survivorEveryBytes = 4 << 20
	first := 0
	for size := 18 << 10; ctx.Err() == nil; size = min(size+size/6, largeValueBytes) {
		start, run := first, survivorEveryBytes/size
		for range 16 {
			a.note(a.store(ctx, first, run, size, 0))
			first += run
		}
		for ; start < first; start += run {
			a.note(a.deleteRange(ctx, key(start+1), key(start+run)))
		}
	}
}

// floodIdentities sends each command under a new session, or all under one that acknowledges nothing.
func (a *attacker) floodIdentities(ctx context.Context, c *api.Command, window int, next func()) {
	a.connect(ctx, 1, func(conn net.Conn) {
		a.converse(conn, window, func(n uint64) []byte {
			if n%1000 == 1 { // A born that is kept fresh does the most to raise a floor.
				report, _ := pb.NewMaintenanceClient(a.conn).Status(a.as(ctx, writer), &pb.StatusRequest{})
				c.Born = max(c.Born, report.GetRaftAppliedIndex())
			}
			next()
			return requestFrame(n, c)
		})
	})
}

func openSessions(ctx context.Context, a *attacker) {
	body := encode(&pb.LeaseKeepAliveRequest{ID: 1})
	c := &api.Command{Op: api.Op_OP_LEASE_RENEW, Body: body, Sequence: 1, Credential: []byte(a.tokens[powerless])}
	a.floodIdentities(ctx, c, 1000, func() { c.Session = rand.Uint64() | 1 })
}

func hoardResults(ctx context.Context, a *attacker) {
	ops := []*pb.RequestOp{put(&pb.PutRequest{Key: key(largeKeys)}), get(&pb.RangeRequest{Key: key(0)})}
	body := encode(&pb.TxnRequest{Success: ops})
	c := &api.Command{Op: api.Op_OP_TXN, Body: body, Session: rand.Uint64() | 1, Credential: []byte(a.tokens[writer])}
	a.floodIdentities(ctx, c, 4, func() { c.Sequence++ })
}

func watchFrame(control *api.WatchControl) []byte {
	return api.AppendFrame(nil, api.Kind_KIND_WATCH_CONTROL, control)
}

func createWatch(r *pb.WatchCreateRequest) []byte {
	return encode(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}})
}

// fanOut opens watches that it never reads, and keeps deleting large values under them.
func fanOut(ctx context.Context, a *attacker) {
	go a.connect(ctx, 1, func(conn net.Conn) {
		frames := []byte(api.Preface)
		for n := range 300 {
			request := createWatch(&pb.WatchCreateRequest{Key: allKeys, RangeEnd: key(largeKeys + n), PrevKv: true})
			control := &api.WatchControl{Stream: uint64(n + 1), Open: true, Request: request}
			control.Credential = []byte(a.tokens[reader])
			frames = append(frames, watchFrame(control)...)
		}
		if _, err := conn.Write(frames); err == nil {
			time.Sleep(2 * time.Second)
		}
	})
	repeat(ctx, 1, func() {
		time.Sleep(500 * time.Millisecond)
		a.note(a.deleteRange(ctx, allKeys, afterAllKeys))
		a.note(storeLarge(ctx, a))
	})
}
