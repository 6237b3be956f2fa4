// Package encodings covers the ways in which protobuf runtimes differ. It reads responses more
// strictly than any of them, and writes requests more oddly than any of them.
package encodings

import (
	"bytes"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// Decode is proto.Unmarshal for canonical input only: at every depth the fields are known and in order,
// no singular one is repeated or has its default, and every varint is as short as it can be. Go's
// encoder writes just that, so the input is canonical if encoding the result gives it back.
// (That encoder puts a oneof last, but no response has other fields beside one.)
func Decode(data []byte, into proto.Message) error {
	err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, into)
	if err != nil {
		return err
	}
	canonical, err := proto.Marshal(into)
	if err != nil || bytes.Equal(data, canonical) {
		return err
	}
	at := 0
	for at < min(len(data), len(canonical)) && data[at] == canonical[at] {
		at++
	}
	return fmt.Errorf("a %T is not canonical from byte %d of %d: got %.32x, want %.32x",
		into, at, len(data), data[at:], canonical[at:])
}

// Strict makes a connection fail any call whose response Decode rejects.
func Strict() grpc.DialOption { return withCodec(proto.Marshal) }

func withCodec(encode func(proto.Message) ([]byte, error)) grpc.DialOption {
	return grpc.WithDefaultCallOptions(grpc.ForceCodec(codec{encode}))
}

type codec struct {
	encode func(proto.Message) ([]byte, error)
}

func (codec) Name() string                       { return "proto" }
func (c codec) Marshal(v any) ([]byte, error)    { return c.encode(v.(proto.Message)) }
func (codec) Unmarshal(data []byte, v any) error { return Decode(data, v.(proto.Message)) }
