package service

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A ReceiptIssuer is a Backend that knows the users.
type ReceiptIssuer interface {
	// Receipt returns a token's api.Receipt, or nil unless the token is genuine. It does not look at the time, or block.
	Receipt(token []byte, lapses int64, scope api.Scope) []byte
}

// A ReceiptKeeper is a Backend whose calls are checked again elsewhere, where a token's expiry counts.
type ReceiptKeeper interface {
	// KeepReceipt lets calls with that Scope outlive the credential, until release is called. Neither blocks.
	KeepReceipt(credential []byte, scope api.Scope) (release func())
}

// A ReceiptBroker is a ReceiptKeeper that hands its receipts on, and takes those of others. Neither method blocks.
type ReceiptBroker interface {
	// ShareReceipt calls give as Call.Done is called, if it has a receipt for that token and scope.
	ShareReceipt(token []byte, scope api.Scope, give func(receipt []byte))
	// AdoptReceipt takes one that has passed CheckReceipt. It must come after the KeepReceipt that needs it.
	AdoptReceipt(receipt []byte)
}

// CheckReceipt has a relay ask the replicas whether a receipt is good. A bad one gets a final denial.
func CheckReceipt(ctx context.Context, relay Backend, receipt []byte, client uint64) Answer {
	command := &api.Command{Op: api.Op_OP_AUTHORIZE, Credential: api.TokenOfReceipt(receipt)}
	return await(ctx, relay, &Call{Command: command, Receipt: receipt, Tenant: share.Unauthenticated, Client: client})
}

// IsReceiptCheck reports whether a command asks only whether its sender is some user, as CheckReceipt's does.
func IsReceiptCheck(c *api.Command) bool { return c.Op == api.Op_OP_AUTHORIZE && len(c.Body) == 0 }

// MayOutlastToken reports whether a command is one that the lasting call of a scope goes on to send. RangeStream reads
// at its revision, and Observe the head of its line. A Lock or Campaign deletes its own key, writes it again
// unchanged or after its eviction, and reads no value. It must follow package locks. LeaseKeepAlive renews. Any receipt may be checked.
func MayOutlastToken(c *api.Command, scope api.Scope) bool {
	if len(c.Body) > api.SmallFrameBytes {
		return false
	}
	if IsReceiptCheck(c) {
		return true
	}
	if c.Op == api.Op_OP_LEASE_RENEW {
		return scope == api.ScopeOfRenewals()
	}
	var read pb.RangeRequest
	if c.Op == api.Op_OP_RANGE && proto.Unmarshal(c.Body, &read) == nil {
		if read.Revision > 0 && read.Revision == scope.Revision() {
			return true
		}
		return api.ScopeOf(read.Key) == scope && readsHeadOfLine(&read)
	}
	var txn pb.TxnRequest
	if c.Op != api.Op_OP_TXN || proto.Unmarshal(c.Body, &txn) != nil {
		return false
	}
	name, key, found := contenderOf(&txn)
	return found && api.ScopeOf(key) == scope && isWaitersTxn(&txn, name, key)
}

// undoesEviction reports whether a transaction fails only if a key has been evicted, and then first puts it back with its lease.
func undoesEviction(txn *pb.TxnRequest, key []byte) bool {
	if len(txn.Compare) != 2 || txn.Compare[0].Result != api.NotEvicted || txn.Compare[1].Result != api.Contending || len(txn.Failure) == 0 {
		return false
	}
	return putsContender(txn.Failure[0], key)
}

// putsContender reports whether an operation puts a key NAME/LEASE on that lease.
func putsContender(op *pb.RequestOp, key []byte) bool {
	put := op.GetRequestPut()
	return bytes.Equal(put.GetKey(), key) && bytes.HasSuffix(key, fmt.Appendf(nil, "/%x", put.GetLease())) && put.GetLease() != 0
}

func isContendersStep(op *pb.RequestOp, name, key []byte) bool {
	if read := op.GetRequestRange(); read != nil {
		neighbour := HeadOfLine(name)
		neighbour.KeysOnly, neighbour.SortOrder, neighbour.MaxCreateRevision = true, read.SortOrder, read.MaxCreateRevision
		return proto.Equal(read, neighbour) || proto.Equal(read, &pb.RangeRequest{Key: key, KeysOnly: true})
	}
	return proto.Equal(op.GetRequestPut(), &pb.PutRequest{Key: key, IgnoreValue: true, IgnoreLease: true}) ||
		proto.Equal(op.GetRequestDeleteRange(), &pb.DeleteRangeRequest{Key: key})
}

var slash = []byte{'/'}

// HeadOfLine asks for the oldest of the keys under NAME/.
func HeadOfLine(name []byte) *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: slices.Concat(name, slash), RangeEnd: slices.Concat(name, []byte{'/' + 1}),
		SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND, Limit: 1,
	}
}

// IsExpiredJWT reports whether a credential that was believed when its stream began is a JWT that has since expired.
// Such a stream goes on with its watches, and may begin none of another range.
func IsExpiredJWT(credential []byte) bool {
	token, _ := api.ParseToken(credential)
	return token.IsJWT() && !time.Now().Before(token.Expiry())
}

// ExpiredWatchKey is both ends of the range that RefuseExpiredWatch asks for.
const ExpiredWatchKey = "\x00steadyhand: the token has expired"

// RefuseExpiredWatch returns what a server passes to b in place of a creation for which the token has expired.
// Clients match answers to creations by their order, so the refusal must come through the stream, which may cross a relay.
// The stand-in has an empty range, which every replica refuses, and its key tells the replica to give "invalid auth token" as the reason.
// With authentication off no token matters, and the request is returned unchanged.
func RefuseExpiredWatch(b Backend, request *pb.WatchRequest) *pb.WatchRequest {
	if status, _ := b.Status(); status.Serving && !status.AuthEnabled {
		return request
	}
	empty := &pb.WatchCreateRequest{Key: []byte(ExpiredWatchKey), RangeEnd: []byte(ExpiredWatchKey)}
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: empty}}
}
