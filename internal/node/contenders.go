package node

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/store"
)

// claimKey has a contender of etcd's concurrency package write its key again, unchanged, if that is there already.
// The key may be that of a failed call of the Lock or Election service, whose withdrawal can come at any time
// later, and is stopped only by a write. The package would take the key without one.
//
// The command is changed before it is logged, so the store needs no rule for this, and older replicas apply it alike.
func claimKey(call *service.Call) {
	key, reads := store.ContendersKey(call.Command.Op, call.Command.Body)
	if key == nil {
		return
	}
	// The write comes last. So a retry at an older replica, which passes on the kept result whole, finds its reads in their places.
	write := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, IgnoreValue: true, IgnoreLease: true}}}
	body, err := proto.MarshalOptions{}.MarshalAppend(slices.Clip(call.Command.Body), &pb.TxnRequest{Failure: []*pb.RequestOp{write}})
	if err != nil || len(body) > service.MaxRequestBytes {
		return // The services' requests are larger still, so they cannot have written this key with this value.
	}
	done := call.Done
	call.Command.Body, call.Done = body, func(a service.Answer) {
		a.Body = withoutClaim(a.Body, key, reads)
		done(a)
	}
}

// withoutClaim leaves a response with only the reads that were asked for, and has them show the key as the write left it.
func withoutClaim(response, key []byte, reads int) []byte {
	var resp pb.TxnResponse
	if proto.Unmarshal(response, &resp) != nil || resp.Succeeded || len(resp.Responses) != reads+1 || resp.Responses[reads].GetResponsePut() == nil {
		return response
	}
	resp.Responses = resp.Responses[:reads]
	for _, op := range resp.Responses {
		read := op.GetResponseRange()
		if read.GetHeader() != nil {
			read.Header.Revision = resp.Header.GetRevision()
		}
		for _, kv := range read.GetKvs() {
			if bytes.Equal(kv.Key, key) {
				kv.ModRevision, kv.Version = resp.Header.GetRevision(), kv.Version+1
			}
		}
	}
	if trimmed, err := proto.Marshal(&resp); err == nil {
		return trimmed
	}
	return response
}
