package relay

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// No receipt lets an expired token join a lock's line, yet the outcome of a join that was sent in time must be learned.
// So its later copies are inquiries: transactions under the same identity that a receipt does allow, and that change nothing.
// If the join has run, an inquiry gets its kept result. If not, the inquiry takes the identity, and the join never will.

// inquiryMargin is how long before a token's expiry a voter may see it as expired, by its own clock and after the transit.
const inquiryMargin = time.Second

// furtherCopy returns what to send for a call of which another copy may have run, or may yet.
func (r *Relay) furtherCopy(c *call) *api.Command {
	if !c.Lasting {
		return c.Command
	}
	var join pb.TxnRequest
	if !r.mayExpireBy(c.Command.Credential, r.now.Add(inquiryMargin)) || service.MayOutlastToken(c.Command, c.Scope) ||
		proto.Unmarshal(c.Command.Body, &join) != nil || len(join.Compare) == 0 {
		return c.Command
	}
	key, inquiry := join.Compare[0].Key, proto.CloneOf(c.Command)
	never := &pb.Compare{Key: key, Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{}}
	// Only what may write is logged, and has an identity.
	write := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
	inquiry.Body, _ = proto.Marshal(&pb.TxnRequest{Compare: []*pb.Compare{never}, Success: []*pb.RequestOp{write}})
	c.inquired = true
	return inquiry
}

// forestalled reports whether an answer is an inquiry's own. Either branch of a join has responses.
func (c *call) forestalled(a service.Answer) bool {
	if !c.inquired || a.Err != nil {
		return false
	}
	var resp pb.TxnResponse
	return proto.Unmarshal(a.Body, &resp) == nil && len(resp.Responses) == 0
}
