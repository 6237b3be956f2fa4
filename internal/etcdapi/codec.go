package etcdapi

import (
	"fmt"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/service"
)

// codec is gRPC's protobuf codec, except that it reads into a *[]byte without decoding and
// writes a mem.BufferSlice without copying.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	switch v := v.(type) {
	case mem.BufferSlice:
		return v, nil
	case proto.Message:
		b, err := proto.Marshal(v)
		return mem.BufferSlice{mem.SliceBuffer(b)}, err
	}
	return nil, fmt.Errorf("cannot encode a %T", v)
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	switch v := v.(type) {
	case *[]byte:
		*v = data.Materialize()
		return nil
	case proto.Message:
		return proto.Unmarshal(data.Materialize(), v)
	}
	return fmt.Errorf("cannot decode a %T", v)
}

// withHeader completes a response whose header has only the revision. Protobuf merges the
// occurrences of a message field, so it is enough to append a second header.
func (s *Server) withHeader(parts ...[]byte) mem.BufferSlice {
	out := make(mem.BufferSlice, 0, len(parts)+1)
	for _, p := range parts {
		if len(p) > 0 {
			out = append(out, mem.SliceBuffer(p))
		}
	}
	st, _ := s.backend.Status()
	return append(out, s.headers.encoded(st))
}

func header(st *service.Status, revision int64) *pb.ResponseHeader {
	return &pb.ResponseHeader{ClusterId: st.ClusterID, MemberId: st.MemberID, RaftTerm: st.Term, Revision: revision}
}

// A headerCache holds the latest header without a revision, encoded as field 1, which is
// where every etcd response has it.
type headerCache struct {
	latest atomic.Pointer[encodedHeader]
}

type encodedHeader struct {
	cluster, member, term uint64
	field                 mem.Buffer
}

func (c *headerCache) encoded(st *service.Status) mem.Buffer {
	h := c.latest.Load()
	if h == nil || h.term != st.Term || h.cluster != st.ClusterID || h.member != st.MemberID {
		body, _ := proto.Marshal(header(st, 0)) // Integers always encode.
		field := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), body)
		h = &encodedHeader{st.ClusterID, st.MemberID, st.Term, mem.SliceBuffer(field)}
		c.latest.Store(h)
	}
	return h.field
}
