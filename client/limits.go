package client

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// sizeLimits are the largest bodies that a client sends and receives, in bytes.
type sizeLimits struct{ send, receive int }

// checkSendSize, like decode, words its error as gRPC does.
func (s sizeLimits) checkSendSize(bytes int) error {
	if bytes > s.send {
		return status.Errorf(codes.ResourceExhausted, "trying to send message larger than max (%d vs. %d)", bytes, s.send)
	}
	return nil
}

// decode reads a response, and completes its header from the sender's notice.
func (s sizeLimits) decode(body []byte, out response, origin *api.Notice) error {
	if len(body) > s.receive {
		return status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", len(body), s.receive)
	}
	if err := proto.Unmarshal(body, out); err != nil {
		return status.Errorf(codes.Internal, "steadyhand: malformed response: %v", err)
	}
	if h := out.GetHeader(); h != nil {
		h.ClusterId, h.MemberId, h.RaftTerm = origin.HeaderID(), origin.GetMemberId(), origin.GetTerm()
	}
	return nil
}
