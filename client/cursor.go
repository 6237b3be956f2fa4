package client

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A cursor is a watch's place in history. It turns the responses of any number of successive
// streams into what one unbroken stream would have shown. It does no I/O.
type cursor struct {
	// next is the first revision not yet covered. It is zero for a watch from "now" until some
	// replica has said when that is.
	next int64
	// floor is a revision that the client saw before the watch began, so "now" is not earlier,
	// even on a replica that has yet to apply it.
	floor int64

	wantsCreated bool // the application asked to see the creation
	created      bool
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

// belowFloor reports whether resp creates a watch from "now" at a revision before the floor.
func (c *cursor) belowFloor(resp *pb.WatchResponse) bool {
	return c.next == 0 && resp.Created && !resp.Canceled && resp.GetHeader().GetRevision() < c.floor
}

// take consumes a response, and returns what the application should see of it, if anything.
func (c *cursor) take(resp *pb.WatchResponse) (out clientv3.WatchResponse, show bool) {
	if resp.Header == nil {
		resp.Header = new(pb.ResponseHeader)
	}
	out.Header = resp.Header
	switch {
	case resp.Created && resp.Canceled && resp.CancelReason != "":
		return refusedWatch(resp.CancelReason), true
	case resp.Canceled || resp.CompactRevision != 0:
		out.Canceled, out.CompactRevision, out.CancelReason = true, resp.CompactRevision, resp.CancelReason
		return out, true
	case resp.Created:
		if c.next == 0 {
			resp.Header.Revision = max(resp.Header.Revision, c.floor)
			c.next = resp.Header.Revision + 1
		}
		out.Created, show = true, c.wantsCreated && !c.created
		c.created = true
		return out, show
	case resp.Fragment:
		c.fragments = append(c.fragments, resp.Events...)
		return out, false
	case len(resp.Events) == 0 && len(c.fragments) == 0:
		return out, c.progress(resp)
	}
	out.Events = resp.Events
	if c.fragments != nil {
		out.Events, c.fragments = append(c.fragments, resp.Events...), nil
	}
	out.Events = slices.DeleteFunc(out.Events, func(e *mvccpb.Event) bool { return e.Kv.GetModRevision() < c.next })
	if len(out.Events) == 0 {
		return out, false
	}
	c.next = out.Events[len(out.Events)-1].Kv.GetModRevision() + 1
	return out, true
}

func (c *cursor) progress(resp *pb.WatchResponse) (show bool) {
	answer := resp.WatchId == clientv3.InvalidWatchID
	if answer {
		c.probing = false
	}
	if resp.Header.Revision+1 < c.next {
		return false // This replica is behind the last one.
	}
	c.next = resp.Header.Revision + 1
	if answer && c.owed > 0 {
		c.owed--
		return true
	}
	return !answer
}
