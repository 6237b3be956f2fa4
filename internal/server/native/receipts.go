package native

import (
	"bytes"
	"crypto/subtle"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// credential is Caller.Credential, but a receipt makes up for a token's expiry, if the command is a later
// step of the call that the receipt was given for. The command is nil for a stream of watches: see checkWatch. At a relay a standIn does the same.
func (c *conn) credential(presented, receipt, wantedScope []byte, command *api.Command) []byte {
	credential := c.caller.Credential(c.server.backend, presented)
	presented = bytes.TrimSuffix(presented, []byte(service.Unconfirmed))
	if !service.IsBadToken(credential) {
		return credential
	}
	if token, ok := api.ParseToken(presented); !ok || !time.Now().Before(token.LastLapse()) {
		return credential
	}
	if _, found := c.standInFor(presented, wantedScope, command); found || c.passesOnCheck(command, receipt) {
		return presented
	}
	if scope, ok := c.server.checkReceipt(presented, receipt); ok && (command == nil || service.MayOutlastToken(command, scope)) {
		return presented
	}
	return credential
}

// passesOnCheck reports whether a command is another relay's service.CheckReceipt, which only a replica can answer.
func (c *conn) passesOnCheck(command *api.Command, receipt []byte) bool {
	_, isRelay := c.server.backend.(service.ReceiptBroker)
	return isRelay && command != nil && service.IsReceiptCheck(command) && len(receipt) > 0 && len(receipt) <= api.SmallFrameBytes
}

// checkReceipt returns the scope of a receipt, if that is genuine, is for the token, and has not lapsed.
func (s *Server) checkReceipt(token, receipt []byte) (_ api.Scope, ok bool) {
	lapses, scope := api.LapseOfReceipt(receipt), api.ScopeOfReceipt(receipt)
	return scope, time.Now().Unix() < lapses && subtle.ConstantTimeCompare(receipt, s.receiptFor(token, lapses, scope)) == 1
}

// checkWatch returns the request to pass on, given the credential that it is judged by and the receipt in its frame.
// An expired JWT can create a watch only with a receipt for that range.
//
// A member has checked its own clients. A relay leaves this to the replicas, to which it shows the receipts that it has.
func (c *conn) checkWatch(request *pb.WatchRequest, credential, receipt []byte) *pb.WatchRequest {
	create, backend := request.GetCreateRequest(), c.server.backend
	if _, isRelay := backend.(service.ReceiptKeeper); create == nil || isRelay || c.member != 0 || !service.IsExpiredJWT(credential) {
		return request
	}
	if shown, ok := c.server.checkReceipt(credential, receipt); ok {
		for scope := range api.ScopesThatWatch(create.Key, create.RangeEnd) {
			if scope == shown {
				return request
			}
		}
	}
	return service.RefuseExpiredWatch(backend, request)
}

// sendReceipt takes a credential that has been believed, and the receipt that came with it. If there
// is one, it may be why, so only its own scope is renewed.
func (c *conn) sendReceipt(credential, shown, wantedScope []byte) {
	scope := api.ParseScope(wantedScope)
	if len(shown) > 0 {
		scope = api.ScopeOfReceipt(shown)
	}
	if status, _ := c.server.backend.Status(); scope.Revision() > status.Revision {
		return // It would show what is written after the token has expired.
	}
	token, _ := api.ParseToken(credential)
	lapses := max(token.Expires, time.Now().Unix()) + int64(api.ReceiptLife/time.Second)
	lapses = min(lapses, token.LastLapse().Unix())
	if receipt := c.server.receiptFor(credential, lapses, scope); receipt != nil {
		if keeper, ok := c.server.backend.(service.TokenKeeper); ok && !token.IsJWT() {
			keeper.ProlongToken(token, time.Unix(lapses, 0))
		}
		c.giveReceipt(receipt)
	}
}

func (c *conn) giveReceipt(receipt []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.enqueue(outgoing{kind: api.Kind_KIND_RECEIPT, body: receipt})
}

func (s *Server) receiptFor(token []byte, lapses int64, scope api.Scope) []byte {
	if issuer, ok := s.backend.(service.ReceiptIssuer); ok {
		return issuer.Receipt(token, lapses, scope)
	}
	return nil
}
