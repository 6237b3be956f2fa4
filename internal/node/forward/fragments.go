package forward

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api/etcdfield"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// A stream can have to move when its client has only some fragments of a response. The next source sends all of that again,
// and the events that the client has are left out. Clients put fragments together by stream, so nothing else is asked of
// that source until the rest has come.

// A partial is a response of which the client has had some fragments.
type partial struct {
	id       int64 // of the watch
	shown    int   // events
	repeated int   // how many of those the present source has yet to send

	resent        bool // it was begun by an earlier source
	deferred      []*pb.WatchRequest
	deferredBytes int64 // of those that are not creations, which watches keeps and counts
}

// dropEvents returns a part of an encoded response without its first so many events, and how many it dropped.
func dropEvents(encoded []byte, most int) (rest []byte, dropped int) {
	for dropped < most && len(encoded) > 0 {
		field, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			break
		}
		if field == etcdfield.WatchEvents {
			dropped++
		} else {
			rest = append(rest, encoded[:length]...)
		}
		encoded = encoded[length:]
	}
	if len(rest) == 0 {
		return encoded, dropped
	}
	return slices.Concat(rest, encoded), dropped
}

// take returns what is new in a part of a response, and counts that as shown.
func (p *partial) take(encoded []byte) []byte {
	encoded, dropped := dropEvents(encoded, p.repeated)
	p.repeated -= dropped
	_, fresh := dropEvents(encoded, len(encoded))
	p.shown += fresh
	return encoded
}

// ask passes a request to the source, or keeps it until a partial response has been completed. It needs st.mu.
func (st *stream) ask(r *pb.WatchRequest) {
	if p := &st.partial; p.resent {
		p.deferred = append(p.deferred, r)
		if r.GetCreateRequest() == nil {
			p.deferredBytes += requestBytes(r)
		}
	} else {
		st.leg.source.Request(r)
	}
}

// followFragments is given each response once st.watches has taken it, and returns what to show of it. It needs st.mu.
func (st *stream) followFragments(id int64, r watching.Response, head, events []byte) (_, _ []byte, worthShowing bool) {
	p := &st.partial
	if endsIt := p.shown > 0 && id == p.id && !r.Created; !r.Fragment && !endsIt { // Other answers can come before a cancellation.
		return head, events, true
	}
	if id != p.id {
		*p = partial{}
	}
	before := p.shown
	p.id, head, events = id, p.take(head), p.take(events)
	if r.Fragment {
		return head, events, p.shown > before
	}
	for _, r := range p.deferred {
		st.leg.source.Request(r)
	}
	*p = partial{}
	return head, events, true
}

// resendPartial is for a change of source. It asks for the watch that has one, and returns the other requests. It needs st.mu.
func (st *stream) resendPartial(again []*pb.WatchRequest) []*pb.WatchRequest {
	p := st.partial
	st.partial = partial{}
	i := slices.IndexFunc(again, func(r *pb.WatchRequest) bool { return r.GetCreateRequest().WatchId == p.id })
	if p.shown == 0 || i < 0 {
		return again
	}
	st.leg.source.Request(again[i])
	st.partial = partial{id: p.id, shown: p.shown, repeated: p.shown, resent: true}
	st.watches.fragmenting = true
	return slices.Delete(again, i, i+1)
}
