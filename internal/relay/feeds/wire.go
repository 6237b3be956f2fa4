package feeds

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/etcdfield"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// The fields of an event that the relay looks at.
const (
	eventKV       = 2
	kvModRevision = 3
)

var errMalformed = errors.New("the replica sent a malformed watch response")

// A response is an etcdserverpb.WatchResponse whose events stay encoded, so that all who get them share the bytes.
type response struct {
	watching.Response
	header header
	id     int64 // in head
	reason string

	head, events      []byte // the whole, as a service.WatchSink takes it
	beforeID, afterID []byte // the rest of the head
}

// An encodedResponse is a frame's own bytes, followed by any events that it shares with an earlier frame.
type encodedResponse struct{ own, repeated []byte }

func (e encodedResponse) size() int { return len(e.own) + len(e.repeated) }

func (r *response) parseBoth(e encodedResponse) error {
	if err := r.parse(e.own); err != nil || len(e.repeated) == 0 {
		return err
	}
	var more response
	if more.parse(e.repeated) != nil || len(more.head) > 0 {
		return errMalformed
	}
	if r.LastEvent = more.LastEvent; len(r.events) > 0 {
		more.events = slices.Concat(r.events, more.events)
	}
	r.events = more.events
	return nil
}

// parse takes a response in canonical form, which has its fields in order.
func (r *response) parse(encoded []byte) error {
	var lastEvent []byte
	var idBegins, idEnds, headEnds int
	all := fields{rest: encoded}
	for previous := protowire.Number(0); all.next(); previous = all.number {
		if all.number < previous {
			return errMalformed
		}
		end := len(encoded) - len(all.rest)
		switch all.number {
		case etcdfield.Header:
			r.header = parseHeader(all.bytes)
			idBegins, idEnds = end, end
		case etcdfield.WatchID:
			r.id = int64(all.value)
			idEnds = end
		case etcdfield.WatchCreated:
			r.Created = all.value != 0
		case etcdfield.WatchCanceled:
			r.Canceled = all.value != 0
		case etcdfield.WatchCompacted:
			r.Compacted = all.value != 0
		case etcdfield.WatchReason:
			r.reason = string(all.bytes)
		case etcdfield.WatchFragment:
			r.Fragment = all.value != 0
		case etcdfield.WatchEvents:
			lastEvent = all.bytes
		}
		if all.number < etcdfield.WatchEvents {
			headEnds = end
		}
	}
	r.Revision = r.header.revision
	r.LastEvent = revisionOfEvent(lastEvent)
	r.head, r.events = encoded[:headEnds:headEnds], encoded[headEnds:]
	r.beforeID, r.afterID = encoded[:idBegins], encoded[idEnds:headEnds]
	if len(all.rest) > 0 || (len(r.events) > 0 && r.LastEvent == 0) {
		return errMalformed
	}
	return nil
}

func revisionOfEvent(encoded []byte) int64 {
	return int64(field(field(encoded, eventKV).bytes, kvModRevision).value)
}

// ParseHead reads a response as a service.WatchSink is given it, without looking at the events. Their last is taken
// to be at the header's revision, since a replica's response covers all up to that.
func ParseHead(head, events []byte) (id int64, _ watching.Response) {
	var r response
	_ = r.parse(head) // It was encoded in this process, or has been parsed before.
	if len(events) > 0 {
		r.LastEvent = r.Revision
	}
	return r.id, r.Response
}

// RevisionOf returns the revision in the header of any of etcd's responses, or zero.
func RevisionOf(encoded []byte) int64 {
	return parseHeader(field(encoded, etcdfield.Header).bytes).revision
}

// headFor returns the head with another watch ID. Most of a topic's watches have the same, and so share one.
func (r *response) headFor(id int64) []byte {
	if id == r.id {
		return r.head
	}
	head := make([]byte, 0, len(r.beforeID)+1+protowire.SizeVarint(uint64(id))+len(r.afterID))
	head = append(head, r.beforeID...)
	if id != 0 {
		head = protowire.AppendTag(head, etcdfield.WatchID, protowire.VarintType)
		head = protowire.AppendVarint(head, uint64(id))
	}
	r.id = id
	r.head = append(head, r.afterID...)
	return r.head
}

// fields reads an encoded message. It stops, with something left, at a field that is malformed.
type fields struct {
	rest   []byte
	number protowire.Number
	value  uint64
	bytes  []byte
}

func (f *fields) next() bool {
	number, kind, tagSize := protowire.ConsumeTag(f.rest)
	size := -1
	f.value, f.bytes = 0, nil
	switch {
	case tagSize < 0:
	case kind == protowire.VarintType:
		f.value, size = protowire.ConsumeVarint(f.rest[tagSize:])
	case kind == protowire.BytesType:
		f.bytes, size = protowire.ConsumeBytes(f.rest[tagSize:])
	}
	if size < 0 {
		return false
	}
	f.number = number
	f.rest = f.rest[tagSize+size:]
	return true
}

// field finds one in a message. If there is none, the result is empty.
func field(message []byte, number protowire.Number) fields {
	for f := (fields{rest: message}); f.next(); {
		if f.number == number {
			return f
		}
	}
	return fields{}
}

// A header is an etcdserverpb.ResponseHeader. Its methods encode the responses that the relay gives in a replica's stead.
type header struct {
	cluster, member, term uint64
	revision              int64
}

func parseHeader(encoded []byte) (h header) {
	for f := (fields{rest: encoded}); f.next(); {
		switch f.number {
		case etcdfield.HeaderCluster:
			h.cluster = f.value
		case etcdfield.HeaderMember:
			h.member = f.value
		case etcdfield.HeaderRevision:
			h.revision = int64(f.value)
		case etcdfield.HeaderTerm:
			h.term = f.value
		}
	}
	return h
}

// update keeps the later of two.
func (h *header) update(other header) {
	if other.revision >= h.revision {
		*h = other
	}
}

func (h header) refusal(reason string) []byte {
	return h.encode(&pb.WatchResponse{WatchId: api.WholeStream, Created: true, Canceled: true, CancelReason: reason})
}

func (h header) cancellation(id int64) []byte {
	return h.encode(&pb.WatchResponse{WatchId: id, Canceled: true})
}

func (h header) creation(id, revision int64) []byte {
	h.revision = revision
	return h.encode(&pb.WatchResponse{WatchId: id, Created: true})
}

func (h header) notice(id, revision int64) []byte {
	h.revision = revision
	return h.encode(&pb.WatchResponse{WatchId: id})
}

func (h header) encode(r *pb.WatchResponse) []byte {
	r.Header = &pb.ResponseHeader{ClusterId: h.cluster, MemberId: h.member, RaftTerm: h.term, Revision: h.revision}
	encoded, _ := proto.Marshal(r) // Its one string is a constant.
	return encoded
}
