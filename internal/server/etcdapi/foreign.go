package etcdapi

import (
	"context"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// Messages are those of a gRPC call that did not come through the transport.
type Messages interface {
	// Recv returns io.EOF after the last request. It may still be running, or be called, when the call has ended.
	Recv() ([]byte, error)
	// Send sends one response, made of parts which must not be modified.
	Send(parts [][]byte) error
}

// Call runs a method, by its full name, to its end. The context is as for Local.
func (s *Server) Call(ctx context.Context, name string, messages Messages) (err error) {
	m, err := s.local().find(name)
	if err != nil {
		return err
	}
	defer s.contain(func(cause error) { err = cause })
	stream := foreignStream{ctx, messages}
	if m.stream != nil {
		return m.stream(m.service, stream)
	}
	response, err := m.unary(m.service, ctx, stream.RecvMsg, nil)
	if err != nil {
		return err
	}
	return stream.SendMsg(response)
}

type foreignStream struct {
	ctx      context.Context
	messages Messages
}

func (s foreignStream) Context() context.Context   { return s.ctx }
func (foreignStream) SetHeader(metadata.MD) error  { return nil }
func (foreignStream) SendHeader(metadata.MD) error { return nil }
func (foreignStream) SetTrailer(metadata.MD)       {}

func (s foreignStream) SendMsg(m any) error {
	parts, err := marshal(m)
	if err != nil {
		return err
	}
	return s.messages.Send(parts)
}

func (s foreignStream) RecvMsg(m any) error {
	data, err := s.messages.Recv()
	if err != nil {
		return err
	}
	if _, decoded := m.(proto.Message); decoded && !hasFewFields(data) {
		return errTooManyFields
	}
	return unmarshal(data, m)
}
