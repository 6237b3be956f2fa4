package native

import (
	"bytes"
	"crypto/subtle"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// credential is Caller.Credential, but a receipt makes up for a token's expiry, if the command is a later
// step of the call that the receipt was given for. The command is nil for a watch. At a relay a standIn does the same.
func (c *conn) credential(presented, receipt, wantedScope []byte, command *api.Command) []byte {
	credential := c.caller.Credential(c.server.backend, presented)
	presented = bytes.TrimSuffix(presented, []byte(service.Unconfirmed))
	if !service.IsBadToken(credential) {
		return credential
	}
	if token, ok := api.ParseToken(presented); !ok || !time.Now().Before(token.LastLapse()) {
		return credential
	}
	if _, found := c.standInFor(presented, wantedScope, command); found {
		return presented
	}
	lapses, scope := api.LapseOfReceipt(receipt), api.ScopeOfReceipt(receipt)
	if time.Now().Unix() >= lapses {
		return credential
	}
	genuine := subtle.ConstantTimeCompare(receipt, c.server.receiptFor(presented, lapses, scope)) == 1
	if genuine && (command == nil || service.MayOutlastToken(command, scope)) {
		return presented
	}
	return credential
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
		c.mu.Lock()
		defer c.mu.Unlock()
		c.enqueue(outgoing{kind: api.Kind_KIND_RECEIPT, body: receipt})
	}
}

func (s *Server) receiptFor(token []byte, lapses int64, scope api.Scope) []byte {
	if issuer, ok := s.backend.(service.ReceiptIssuer); ok {
		return issuer.Receipt(token, lapses, scope)
	}
	return nil
}
