package h2

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/status"
)

const (
	frameHeadBytes = 9
	// maxFrameBytes is HTTP/2's default, which every peer accepts, and which we never raise.
	maxFrameBytes = 16 << 10
	defaultWindow = 1<<16 - 1
	maxWindow     = 1<<31 - 1
	maxStreamID   = 1<<31 - 1
	// MessageHeadBytes are gRPC's: whether the message is compressed, and its length.
	MessageHeadBytes = 5
	priorityBytes    = 5
	// maxStatusBytes keeps the trailers within one frame, even if every byte must be escaped.
	maxStatusBytes = 4 << 10
)

type frame struct {
	kind    http2.FrameType
	flags   http2.Flags
	stream  uint32
	payload []byte
}

// frameBytes is the whole length of the frame that starts with head.
func frameBytes(head []byte) int { return frameHeadBytes + int(binary.BigEndian.Uint32(head)>>8) }

func parseFrame(b []byte) frame {
	return frame{http2.FrameType(b[3]), http2.Flags(b[4]), binary.BigEndian.Uint32(b[5:]) & maxStreamID, b[frameHeadBytes:]}
}

// unpadded returns the payload of a DATA or HEADERS frame, less its padding.
func (f frame) unpadded() (_ []byte, ok bool) {
	if !f.flags.Has(http2.FlagDataPadded) {
		return f.payload, true
	}
	if len(f.payload) == 0 || int(f.payload[0]) >= len(f.payload) {
		return nil, false
	}
	return f.payload[1 : len(f.payload)-int(f.payload[0])], true
}

// dependsOnItself reports whether a priority is of the one kind that is an error, and not just ignored.
func dependsOnItself(stream uint32, priority []byte) bool {
	return binary.BigEndian.Uint32(priority)&maxStreamID == stream
}

func appendFrameHead(b []byte, kind http2.FrameType, flags http2.Flags, stream uint32, length int) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(length)<<8|uint32(kind))
	return binary.BigEndian.AppendUint32(append(b, byte(flags)), stream)
}

func appendFrame(b []byte, kind http2.FrameType, flags http2.Flags, stream uint32, payload []byte) []byte {
	return append(appendFrameHead(b, kind, flags, stream, len(payload)), payload...)
}

// appendWords appends a frame whose payload is numbers.
func appendWords(b []byte, kind http2.FrameType, stream uint32, words ...uint32) []byte {
	b = appendFrameHead(b, kind, 0, stream, 4*len(words))
	for _, w := range words {
		b = binary.BigEndian.AppendUint32(b, w)
	}
	return b
}

func appendSettings(b []byte, settings ...http2.Setting) []byte {
	b = appendFrameHead(b, http2.FrameSettings, 0, 0, 6*len(settings))
	for _, s := range settings {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(s.ID)), s.Val)
	}
	return b
}

// Our header fields are HPACK literals, which need no state for each connection.
const (
	// noTable says that we will index nothing, which settles any limit that the client sets.
	noTable   = "\x20"
	status200 = "\x88"
)

var (
	responseHeaders = appendField([]byte(status200), "content-type", "application/grpc")
	notGRPCHeaders  = appendField(nil, ":status", "415")
	notGRPCBody     = []byte("steadyhand: HTTP/2 carries only gRPC here; send JSON over HTTP/1.1\n")
	successTrailers = appendField(nil, "grpc-status", "0")
)

func appendField(b []byte, name, value string) []byte {
	return appendLiteral(appendLiteral(append(b, 0), name), value)
}

func appendLiteral(b []byte, s string) []byte {
	const longer = 127
	if len(s) < longer {
		return append(append(b, byte(len(s))), s...)
	}
	return append(binary.AppendUvarint(append(b, longer), uint64(len(s)-longer)), s...)
}

// trailersOf encodes the outcome of a call.
func trailersOf(err error) []byte {
	code, message := Outcome(err)
	if code == "0" {
		return successTrailers
	}
	return appendField(appendField(nil, "grpc-status", code), "grpc-message", message)
}

// Outcome returns the values of the trailers grpc-status and grpc-message.
func Outcome(err error) (code, message string) {
	st, ok := status.FromError(err)
	if !ok {
		st = status.FromContextError(err)
	}
	var text strings.Builder
	for _, b := range []byte(st.Message()[:min(len(st.Message()), maxStatusBytes)]) {
		if b < ' ' || b > '~' || b == '%' {
			fmt.Fprintf(&text, "%%%02X", b)
		} else {
			text.WriteByte(b)
		}
	}
	// Strict clients refuse a value that ends in a space.
	return strconv.Itoa(int(st.Code())), strings.TrimSpace(text.String())
}
