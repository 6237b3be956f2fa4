package etcdapi

import (
	"fmt"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/service"
)

// encoded is a message that is already encoded, in parts which are shared.
type encoded [][]byte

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

// withHeader completes a response whose header has only the revision. Protobuf merges the
// occurrences of a message field, so it is enough to append a second header.
func (s *Server) withHeader(parts ...[]byte) encoded { return append(parts, s.encodedHeader()) }

func (s *Server) encodedHeader() []byte {
	st, _ := s.backend.Status()
	return s.headers.encoded(st)
}

func header(st *service.Status, revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: st.ClusterID, MemberId: st.MemberID, RaftTerm: st.Term, Revision: revision}
}

// A headerCache holds the latest header without a revision, encoded as field 1, which is
// where every etcd response has it.
type headerCache struct {
	latest atomic.Pointer[cachedHeader]
}

type cachedHeader struct {
	cluster, member, term uint64
	field                 []byte
}

func (c *headerCache) encoded(st *service.Status) []byte {
	h := c.latest.Load()
	if h == nil || h.term != st.Term || h.cluster != st.ClusterID || h.member != st.MemberID {
		body, _ := proto.Marshal(header(st, 0)) // Integers always encode.
		field := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), body)
		h = &cachedHeader{st.ClusterID, st.MemberID, st.Term, field}
		c.latest.Store(h)
	}
	return h.field
}
