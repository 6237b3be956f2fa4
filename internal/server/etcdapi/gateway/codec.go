package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"

	"github.com/coder/websocket"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// undecoded gives the generated handlers each response still encoded, as the unknown fields of an empty message.
// They only pass it to boundedJSON.
type undecoded struct{ grpc.ClientConnInterface }

func (c undecoded) Invoke(ctx context.Context, name string, request, response any, options ...grpc.CallOption) error {
	var encoded []byte
	err := c.ClientConnInterface.Invoke(ctx, name, request, &encoded, options...)
	response.(proto.Message).ProtoReflect().SetUnknown(encoded)
	return err
}

func (c undecoded) NewStream(ctx context.Context, desc *grpc.StreamDesc, name string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := c.ClientConnInterface.NewStream(ctx, desc, name, options...)
	return undecodedStream{stream, ctx}, err
}

type undecodedStream struct {
	grpc.ClientStream
	ctx context.Context
}

func (s undecodedStream) RecvMsg(response any) error {
	var encoded []byte
	err := s.ClientStream.RecvMsg(&encoded)
	response.(proto.Message).ProtoReflect().SetUnknown(encoded)
	if rounded, ok := errors.AsType[*roundedError](context.Cause(s.ctx)); ok {
		return rounded
	}
	return err
}

// boundedJSON limits each message of a body. A limit on the whole would end long streams.
type boundedJSON struct {
	runtime.JSONPb
	mostBytes int
}

// Marshal is given an undecoded response, alone or as a stream's result, or else an error.
func (m *boundedJSON) Marshal(v any) ([]byte, error) {
	inner, before, after := v, "", ""
	if chunk, streamed := v.(map[string]any); streamed {
		inner, before, after = chunk["result"], `{"result":`, "}"
	}
	if message, ok := inner.(proto.Message); ok {
		if r := message.ProtoReflect(); len(r.GetUnknown()) > 0 {
			return toJSON(r.Descriptor(), r.GetUnknown(), before, after)
		}
	}
	return m.JSONPb.Marshal(v)
}

func (m *boundedJSON) NewDecoder(body io.Reader) runtime.Decoder {
	metered, ok := body.(*meteredBody)
	if !ok {
		return m.newStreamDecoder(body)
	}
	if metered.unary {
		return runtime.DecoderFunc(func(v any) error { return m.decodeOnly(metered, v.(proto.Message)) })
	}
	decoder := m.newStreamDecoder(body)
	return runtime.DecoderFunc(func(v any) error {
		err := decoder.Decode(v)
		if _, rounded := errors.AsType[*roundedError](err); rounded {
			metered.endStream(err) // The generated handlers would only stop reading, and tell the client nothing.
		} else if err != nil && metered.socket != nil {
			metered.socket.end(websocket.StatusPolicyViolation, err.Error())
		}
		return err
	})
}

// decodeOnly decodes a call's one request. Unless it is plain, the libraries that etcd uses decide what it means, or word its error.
func (m *boundedJSON) decodeOnly(body *meteredBody, request proto.Message) error {
	first, err := body.readMessage(m.mostBytes)
	if err != nil {
		return err
	}
	if readPlain(first, request.ProtoReflect()) {
		return nil
	}
	proto.Reset(request)
	return m.newStreamDecoder(io.MultiReader(bytes.NewReader(first), body)).Decode(request)
}

func (m *boundedJSON) newStreamDecoder(body io.Reader) runtime.Decoder {
	limited := &io.LimitedReader{R: body}
	decoder := json.NewDecoder(limited)
	return runtime.DecoderFunc(func(v any) error {
		limited.N = int64(m.mostBytes)
		var text json.RawMessage
		request := v.(proto.Message)
		err := decoder.Decode(&text)
		if err == nil {
			err = m.UnmarshalOptions.Unmarshal(text, request)
		}
		switch {
		case err == nil:
			return checkRounding(text, request.ProtoReflect().Descriptor())
		case limited.N == 0:
			return errTooLarge
		}
		return err
	})
}
