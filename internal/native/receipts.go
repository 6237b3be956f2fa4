package native

import (
	"crypto/subtle"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
)

// credential is Caller.Credential, but a receipt makes up for a token's expiry, unless the command is of a
// kind that no stream or wait would go on to send. The command is nil for a watch.
func (c *conn) credential(presented, receipt []byte, command *api.Command) []byte {
	credential := c.caller.Credential(presented)
	lapses := api.LapseOfReceipt(receipt)
	if _, fresh := api.ParseToken(credential); fresh || lapses == 0 || time.Now().Unix() >= lapses {
		return credential
	}
	if subtle.ConstantTimeCompare(receipt, c.server.receiptFor(presented, lapses)) == 1 && (command == nil || service.MayOutlastToken(command)) {
		return presented
	}
	return credential
}

// sendReceipt takes a credential that has been believed.
func (c *conn) sendReceipt(credential []byte) {
	token, _ := api.ParseToken(credential)
	lapses := max(token.Expires, time.Now().Unix()) + int64(api.ReceiptLife/time.Second)
	if receipt := c.server.receiptFor(credential, lapses); receipt != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.enqueue(outgoing{kind: api.Kind_KIND_RECEIPT, body: receipt})
	}
}

func (s *Server) receiptFor(token []byte, lapses int64) []byte {
	if issuer, ok := s.backend.(service.ReceiptIssuer); ok {
		return issuer.Receipt(token, lapses)
	}
	return nil
}
