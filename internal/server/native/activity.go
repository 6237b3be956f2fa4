package native

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// activityWait limits a request for the activity, during which its connection is not read.
const activityWait = 10 * time.Second

var errNoActivity = status.Error(codes.Unimplemented, "steadyhand: this is a relay; ask the replicas, which name its clients too")

var errMayBeRoot = status.Error(codes.Unavailable, "steadyhand: the caller is not root by this replica's users, which may be out of date")

// contextFor returns the context for an operator's request that is no command.
func (c *conn) contextFor(action string) context.Context {
	return service.WithAction(c.server.ctx, service.SenderAt(c.socket.RemoteAddr(), nil), action)
}

// reportActivity blocks, and so does not run on the poller.
func (c *conn) reportActivity(message []byte) error {
	var request api.Request
	if err := request.UnmarshalVTUnsafe(message); err != nil {
		return err
	}
	credential := bytes.Clone(c.caller.Credential(c.server.backend, request.Command.GetCredential()))
	if err := c.pace(c.identify(credential), len(message), mayWait); err != nil {
		return err
	}
	var wanted api.ActivityRequest
	if err := wanted.UnmarshalVTUnsafe(request.Command.GetBody()); err != nil {
		return err
	}
	timeout := cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, activityWait)
	ctx, cancel := context.WithTimeout(c.contextFor("Activity"), min(timeout, activityWait))
	defer cancel()
	body, err := activityOf(ctx, c.server.backend, credential, &wanted)

	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.canHold(len(body)) {
		body, err = nil, api.ErrNoRoom
	}
	c.enqueue(outgoing{kind: api.Kind_KIND_ANSWER, id: request.Id, body: body, err: err})
	return nil
}

func activityOf(ctx context.Context, b service.Backend, credential []byte, wanted *api.ActivityRequest) ([]byte, error) {
	reporter, ok := b.(service.ActivityReporter)
	if !ok {
		return nil, errNoActivity
	}
	switch a := service.RequireRoot(ctx, b, credential); {
	case a.Outcome != service.Final && service.IsDenial(a.Err):
		return nil, errMayBeRoot
	case a.Err != nil:
		return nil, a.Err
	}
	activity, err := reporter.Activity(ctx, credential, wanted)
	if err != nil {
		return nil, err
	}
	return activity.MarshalVT()
}
