package etcdapi

import (
	"encoding/binary"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api/etcdfield"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// encoded is a message that is already encoded, in parts which are shared.
type encoded [][]byte

func (e encoded) size() (bytes int) {
	for _, part := range e {
		bytes += len(part)
	}
	return bytes
}

func marshal(v any) (encoded, error) {
	switch v := v.(type) {
	case encoded:
		return v, nil
	case proto.Message:
		b, err := proto.Marshal(v)
		return encoded{b}, err
	}
	return nil, fmt.Errorf("cannot encode a %T", v)
}

// unmarshal gives a *[]byte the data itself.
func unmarshal(data []byte, into any) error {
	switch into := into.(type) {
	case *[]byte:
		*into = data
		return nil
	case proto.Message:
		if err := proto.Unmarshal(data, into); err != nil {
			return status.Errorf(codes.Internal, "steadyhand: cannot decode the message: %v", err)
		}
		return nil
	}
	return fmt.Errorf("cannot decode a %T", into)
}

// maxFields is far more than any request that this package decodes has.
const maxFields = 256

var errTooManyFields = status.Errorf(codes.InvalidArgument,
	"steadyhand: the request has more than %d fields", maxFields)

// hasFewFields guards against a field that is repeated a million times, each of which would be decoded into
// a struct of its own. A malformed message passes, for the decoder to report.
func hasFewFields(message []byte) bool {
	for range maxFields {
		_, _, n := protowire.ConsumeField(message)
		if n < 0 {
			return true
		}
		message = message[n:]
	}
	return len(message) == 0
}

// withHeader completes a response, which is body followed by rest.
func (s *Server) withHeader(body, rest []byte) encoded {
	st, _ := s.backend.Status()
	head, body := replaceHeader(make([]byte, 0, maxHeaderBytes), st, body)
	return encoded{head, body, rest}
}

func header(st *service.Status, revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: st.HeaderClusterID, MemberId: st.MemberID, RaftTerm: st.Term, Revision: revision}
}

// The header is field 1 of every etcd response. The rest are its own fields.
// maxHeaderBytes allows for a tag and a length, and four numbers with their tags.
const maxHeaderBytes = 2 + 4*(1+binary.MaxVarintLen64)

// replaceHeader cuts the header from the front of a response that the backend has encoded, and appends to
// the empty buffer a full one with the same revision. Head and then rest make a canonical response, and
// rest is not copied. A second header would not do: protobuf says to merge the two, but protobuf.js keeps the last.
func replaceHeader(buffer []byte, st *service.Status, response []byte) (head, rest []byte) {
	revision, rest := cutHeader(response)
	head = append(protowire.AppendTag(buffer, etcdfield.Header, protowire.BytesType), 0)
	head = appendNumber(head, etcdfield.HeaderCluster, st.HeaderClusterID)
	head = appendNumber(head, etcdfield.HeaderMember, st.MemberID)
	head = appendNumber(head, etcdfield.HeaderRevision, revision)
	head = appendNumber(head, etcdfield.HeaderTerm, st.Term)
	head[1] = byte(len(head) - 2)
	return head, rest
}

// cutHeader returns the revision in a canonical response's header, if it has one, and what follows that.
func cutHeader(response []byte) (revision uint64, rest []byte) {
	if len(response) == 0 || uint64(response[0]) != protowire.EncodeTag(etcdfield.Header, protowire.BytesType) {
		return 0, response
	}
	fields, size := protowire.ConsumeBytes(response[1:])
	if size < 0 {
		return 0, response
	}
	// Each of a header's fields is a one-byte tag and a varint.
	for len(fields) > 0 {
		value, n := protowire.ConsumeVarint(fields[1:])
		if n < 0 {
			break
		}
		if fields[0]>>3 == etcdfield.HeaderRevision {
			revision = value
		}
		fields = fields[1+n:]
	}
	return revision, response[1+size:]
}

// appendNumber leaves out a zero, as protobuf does.
func appendNumber(b []byte, field protowire.Number, v uint64) []byte {
	if v == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), v)
}
