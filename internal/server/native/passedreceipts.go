package native

import (
	"bytes"
	"context"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A stand-in is known only to one relay, and ends with it. So a relay whose client is another relay hands on the receipts of JWTs,
// and that client can take its streams to any relay of the tier:
//
//   - A connection is given the relay's receipt only for a purpose for which it has a stand-in, and so could have had one from a replica.
//   - A receipt that is shown earns a stand-in only once a replica has accepted those very bytes.
//
// Steadyhand's client shows a blank receipt, and is given none.

// isGiven reports whether a receipt claims to be one that a replica gave for a JWT.
func isGiven(receipt []byte, token api.Token) bool {
	return token.IsJWT() && api.LapseOfReceipt(receipt) > 0
}

// redeem takes the receipt in a frame, before anything else is done with that. At a relay it gets the connection a stand-in,
// if the receipt is good, and returns that receipt's scope in place of the wanted one. It runs on the reader.
//
// The frame's call or stream may end if its token is refused. So if no replica can say, the connection ends instead.
func (c *conn) redeem(receipt, wantedScope []byte, w waiting) (scope []byte, err error) {
	broker, isRelay := c.server.backend.(service.ReceiptBroker)
	if !isRelay || len(receipt) == 0 {
		return wantedScope, nil
	}
	token := api.TokenOfReceipt(receipt) // A request on an open stream has no other credential.
	if parsed, _ := api.ParseToken(token); !isGiven(receipt, parsed) {
		return wantedScope, nil
	}
	p := purpose{string(token), api.ScopeOfReceipt(receipt)}
	if c.standIns.has(p) {
		return p.scope.Bytes(), nil
	}
	if w == mustNotWait {
		return nil, errMustWait
	}
	if err := c.pace(share.Unauthenticated, len(receipt), w); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.server.ctx, longestPause)
	defer cancel()
	receipt = bytes.Clone(receipt) // Nothing may keep the frame.
	switch answer := service.CheckReceipt(ctx, c.server.backend, receipt, c.number); {
	case answer.Outcome == service.Final && service.IsDenial(answer.Err):
		return wantedScope, nil
	case answer.Err != nil || !c.grantStandIn(p, stub{}):
		return nil, api.ErrNotServing
	}
	broker.AdoptReceipt(receipt)
	return p.scope.Bytes(), nil
}

// takeReceipt redeems a request's receipt, or else returns it if the request is another relay's check of that.
func (c *conn) takeReceipt(request *api.Request, w waiting) (toCheck []byte, err error) {
	if c.passesOnCheck(request.Command, request.Receipt) {
		return bytes.Clone(request.Receipt), nil
	}
	request.WantedScope, err = c.redeem(request.Receipt, request.WantedScope, w)
	return nil, err
}

// passReceipt answers a request for a receipt at a relay, if that has one yet. The asker repeats its request otherwise.
func (c *conn) passReceipt(presented, shown, scope []byte) {
	broker, isRelay := c.server.backend.(service.ReceiptBroker)
	token := bytes.TrimSuffix(presented, []byte(service.Unconfirmed))
	parsed, _ := api.ParseToken(token)
	p := purpose{string(token), api.ParseScope(scope)}
	if isRelay && parsed.IsJWT() && (len(shown) == 0 || isGiven(shown, parsed)) && c.standIns.has(p) {
		broker.ShareReceipt([]byte(p.token), p.scope, c.giveReceipt)
	}
}
