// Package watching holds the rules by which a watch outlives its streams: where it has got to, how it is asked
// for again, and what a replica's refusal means. Like package routing it does no I/O and reads no clock, so the
// Go client, the relay and the simulator all run it.
package watching

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

// ProbeInterval is how long a stream may be quiet before it asks for progress. History can be as short as a few
// seconds, and a watch should be within it when it has to move.
const ProbeInterval = 2 * time.Second

// ProgressRequest asks a stream for progress. It must not be modified.
var ProgressRequest = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}

// A Response is what a cursor needs to know of an etcdserverpb.WatchResponse.
type Response struct {
	Revision  int64 // of its header
	LastEvent int64 // the revision of its last event, or zero

	Created, Canceled, Compacted, Fragment bool
}

// Summarize returns the Response for a decoded one.
func Summarize(r *pb.WatchResponse) Response {
	summary := Response{
		Revision: r.Header.GetRevision(),
		Created:  r.Created, Canceled: r.Canceled, Compacted: r.CompactRevision != 0, Fragment: r.Fragment,
	}
	if n := len(r.Events); n > 0 {
		summary.LastEvent = r.Events[n-1].Kv.GetModRevision()
	}
	return summary
}

// A Step is what a response means for a watch.
type Step uint8

// The steps.
const (
	Stale     Step = iota // it says nothing new, and must not be shown
	Created               // the watch has begun
	Recreated             // a further stream has taken it up
	Refused               // this stream has not
	Ended                 // it cannot go on, at any replica
	Fragment              // part of some events; if the stream ends before the rest, the next sends them all again
	Events                // whole revisions, or the end of them
	Progress              // there is no further event up to the response's revision
)

// A Cursor is a watch's place in history. It turns the responses of any number of successive streams into
// what one unbroken stream would have shown.
//
// Every event before Next has been taken, and none from Next on. Next never goes back.
type Cursor struct {
	// Next is zero for a watch from "now", until some replica has said when that is.
	Next int64
	// Floor is a revision that was seen before the watch began. "Now" is no earlier, even at a replica that lags.
	// That one may then send events from before Next, which must not be shown.
	Floor int64
	// Created says that some replica has created the watch.
	Created bool
	// Resumed says that it carries on an earlier watch, even before that; see api.MarkResumed.
	Resumed bool
}

// Request completes a creation so that it begins at the cursor, and wraps it.
func (c *Cursor) Request(create *pb.WatchCreateRequest) *pb.WatchRequest {
	create.StartRevision = c.Next
	if c.Created || c.Resumed {
		api.MarkResumed(create)
	}
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
}

// BelowFloor reports whether r creates a watch from "now" at a revision before the floor.
func (c *Cursor) BelowFloor(r Response) bool {
	return c.Next == 0 && r.Created && !r.Canceled && r.Revision < c.Floor
}

// Take moves the cursor past a response to its watch, or past an answer to a progress request that was made
// after the watch had been asked for on that stream.
func (c *Cursor) Take(r Response) Step {
	switch {
	case r.Created && r.Canceled:
		return Refused
	case r.Canceled || r.Compacted:
		return Ended
	case r.Created && c.Created:
		return Recreated
	case r.Created:
		c.Created = true
		if c.Next == 0 {
			c.Next = max(r.Revision, c.Floor) + 1
		}
		return Created
	case r.Fragment:
		return Fragment
	case r.LastEvent != 0 && r.LastEvent >= c.Next:
		c.Next = r.LastEvent + 1
		return Events
	case r.LastEvent == 0 && r.Revision+1 >= c.Next:
		c.Next = r.Revision + 1
		return Progress
	}
	return Stale // This replica is behind the last one, or behind the floor.
}
