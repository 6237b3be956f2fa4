package native

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// LimitRequests makes way for writes of so many bytes. The backend refuses larger ones. Call it before ServeConn.
func (s *Server) LimitRequests(bytes int) {
	s.frameBytes = service.MessageBytes(bytes) + api.EnvelopeBytes
}

// refuseOversize answers a request that is over the server's limit, without keeping any of it. The connection
// goes on, since it may be a relay's. The results are as for readFrame.
func (c *conn) refuseOversize(frames *api.FrameReader, size int) (open bool, violation error) {
	if err := c.pace(c.owner, size, mayWait); err != nil {
		return false, err
	}
	id, err := frames.SkipRequest()
	if err != nil {
		return false, readFailure(err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.enqueue(outgoing{kind: api.Kind_KIND_ANSWER, id: id, err: rpctypes.ErrGRPCRequestTooLarge, outcome: wireOutcomes[service.Final]})
	return true, nil
}
