// Package tunnel carries a connection of the native protocol in one gRPC stream, so that it can pass a proxy
// that takes only HTTP/2.
//
// Each message is a google.protobuf.BytesValue with the next bytes, starting with the client's preface. The server first
// sends an empty one if the stream's metadata has no valid token. Such a stream shares the little room that strangers
// have, so its client should open another once it has a token. That token grants nothing: each command has its own.
package tunnel

import (
	"net"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

// The stream's names.
const (
	Service    = "steadyhand.Native"
	Method     = "Tunnel"
	FullMethod = "/" + Service + "/" + Method
)

// chunkBytes is within what a stream may send to a replica without waiting for credit.
const chunkBytes = 8 << 10

// A Stream is either side of a gRPC stream.
type Stream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

// Send passes what conn brings to the stream, until either fails.
func Send(stream Stream, conn net.Conn) {
	chunk := make([]byte, chunkBytes)
	for {
		n, err := conn.Read(chunk)
		if err != nil || n > 0 && stream.SendMsg(wrapperspb.Bytes(chunk[:n])) != nil {
			return
		}
	}
}

// Receive passes what the stream brings to conn, until either fails. It then closes conn.
func Receive(stream Stream, conn net.Conn) {
	defer conn.Close()
	for {
		var chunk wrapperspb.BytesValue
		if stream.RecvMsg(&chunk) != nil {
			return
		}
		if _, err := conn.Write(chunk.Value); err != nil {
			return
		}
	}
}
