package native

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// offeredBytes limits the answers that have been offered, over all connections. Beyond its share, one is sent unasked.
const offeredBytes = 16 << 20

// An offer is an answer that waits until its client says whether it wants this copy; see api.Outcome_OUTCOME_OFFERED.
// It may be all there is of a write's result, so it keeps that write's room, and nothing but its client discards it.
type offer struct {
	call   *call
	answer service.Answer
	holder share.Holder
}

// offer reports whether it has kept the answer back. It needs the connection's mutex.
func (call *call) offer(a service.Answer) bool {
	c := call.conn
	if call.offerBytes == 0 || len(a.Body) <= max(call.offerBytes, c.server.limits.smallAnswerBytes) || c.closed {
		return false
	}
	if _, taken := c.offers[call.id]; taken || !c.server.offerRoom.Take(c.holder(), call.offeredBytes(a)) {
		return false
	}
	if c.offers == nil {
		c.offers = map[uint64]offer{}
	}
	c.offers[call.id] = offer{call, a, c.holder()}
	c.enqueue(outgoing{kind: api.Kind_KIND_ANSWER, id: call.id, outcome: api.Outcome_OUTCOME_OFFERED, resultBytes: uint32(len(a.Body))})
	return true
}

func (call *call) offeredBytes(a service.Answer) int64 { return int64(call.bytes + len(a.Body)) }

// settleOffer runs on the reader.
func (c *conn) settleOffer(message []byte, wanted bool) error {
	var request api.Request
	if err := request.UnmarshalVTUnsafe(message); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !wanted {
		c.forgoLogin(request.Id)
	}
	o, ok := c.offers[request.Id]
	if !ok {
		return nil
	}
	c.withdraw(o)
	if !wanted {
		o.answer = service.Answer{Err: api.ErrNoRoom, Outcome: service.Unknown, Index: o.answer.Index}
	}
	o.call.answer(o.answer)
	return nil
}

// withdraw needs c.mu, as does dropOffers.
func (c *conn) withdraw(o offer) {
	delete(c.offers, o.call.id)
	c.server.offerRoom.Release(o.holder, o.call.offeredBytes(o.answer))
}

func (c *conn) dropOffers() {
	for _, o := range c.offers {
		c.withdraw(o)
		o.call.unreserve()
	}
}
