package client

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// A cursor adds to a watch's place what only the application cares about: it joins fragments, and hides
// the responses that were not asked for. It does no I/O.
type cursor struct {
	watching.Cursor

	wantsCreated bool // the application asked to see the creation
	fragments    []*mvccpb.Event

	// Progress requests on the current stream: the client's own is hidden from the application.
	probing bool
	owed    int
}

// restart prepares for a new stream, which will send a half-received response again from its start.
func (c *cursor) restart() {
	c.fragments, c.probing, c.owed = nil, false, min(c.owed, 1)
}

// requested records the application's request for progress. Answers do not say which request they
// are for, so one to a probe that is still out is shown too.
func (c *cursor) requested() {
	if c.owed++; c.probing {
		c.owed, c.probing = c.owed+1, false
	}
}

// take consumes a response, and returns what the application should see of it, if anything.
func (c *cursor) take(resp *pb.WatchResponse) (out clientv3.WatchResponse, show bool) {
	if resp.Header == nil {
		resp.Header = new(pb.ResponseHeader)
	}
	out.Header = resp.Header
	from := c.Next
	step := c.Take(watching.Summarize(resp))
	isAnswer := resp.WatchId == api.WholeStream
	if isAnswer {
		c.probing = false
	}
	switch step {
	case watching.Refused, watching.Ended:
		if step == watching.Refused && resp.CancelReason != "" {
			return refusedWatch(resp.CancelReason), true
		}
		out.Canceled, out.CompactRevision, out.CancelReason = true, resp.CompactRevision, resp.CancelReason
		return out, true
	case watching.Created:
		if from == 0 {
			resp.Header.Revision = c.Next - 1
		}
		out.Created = true
		return out, c.wantsCreated
	case watching.Fragment:
		c.fragments = append(c.fragments, resp.Events...)
	case watching.Events:
		out.Events = resp.Events
		if c.fragments != nil {
			out.Events, c.fragments = append(c.fragments, resp.Events...), nil
		}
		out.Events = slices.DeleteFunc(out.Events, func(e *mvccpb.Event) bool { return e.Kv.GetModRevision() < from })
		return out, true
	case watching.Progress:
		if isAnswer && c.owed > 0 {
			c.owed--
			return out, true
		}
		return out, !isAnswer
	case watching.Stale:
		c.fragments = nil
	}
	return out, false
}
