package api

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api/checksum"
)

// Preface opens a native connection. Its first byte tells it from HTTP, gRPC and TLS on the same
// port, and the digit is the protocol's version.
const Preface = "\x00STEADY1"

// IsOtherPreface reports whether greeting opens another version of the native protocol. Every
// version must understand a goodbye frame in answer.
func IsOtherPreface(greeting []byte) bool {
	return len(greeting) == len(Preface) && string(greeting) != Preface && strings.HasPrefix(string(greeting), Preface[:len(Preface)-1])
}

const (
	// MaxBodyBytes is the largest command body that a frame may carry. As in etcd it is above
	// the largest that is run, so that a request a little too large gets etcd's own error.
	MaxBodyBytes = 32<<20 + 512<<10
	// DefaultBodyBytes is the same for a server whose limit has not been raised.
	DefaultBodyBytes = 2 << 20
	// EnvelopeBytes is what a request's frame may hold besides the body.
	EnvelopeBytes = 1 << 10
	// MaxClientFrameBytes and MaxServerFrameBytes limit a frame's message, by who sends it.
	MaxClientFrameBytes = MaxBodyBytes + EnvelopeBytes
	MaxServerFrameBytes = math.MaxInt32

	// SmallFrameBytes is the largest message that a server reads without first finding room for it in
	// the sender's share. A client should show its credential before a larger one; see WatchControl.
	SmallFrameBytes = 16 << 10

	// WatchWindowBytes is how far a watch stream may run ahead of its reader.
	WatchWindowBytes = 1 << 20

	headerBytes = 5
	maxIDBytes  = 1 + binary.MaxVarintLen64
	// readBufferBytes lets a frame with a 4 KiB value arrive in one read, and is small because
	// a process holds thousands.
	readBufferBytes = 5 << 10
	// firstChunkBytes is the most that a client can make us allocate on its word alone. A server
	// is believed for more, so that a large value or a usual page is not copied as it arrives.
	firstChunkBytes       = 64 << 10
	firstServerChunkBytes = 768 << 10
)

// ErrFrameTooLarge is returned by a FrameReader for a frame over its limit.
var ErrFrameTooLarge = errors.New("frame too large")

// A Message is any of this package's generated messages.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// AppendFrame appends a frame holding m.
func AppendFrame(buf []byte, kind Kind, m Message) []byte {
	buf, at := appendFrameStart(buf, kind, m, 0)
	return appendMessageCheck(buf, buf[at:])
}

// AppendFrameAround appends all of a frame but its body, whose two parts the caller sends between head and tail.
// They become Answer.Body or WatchData.Response, which m must leave empty. This spares a sender from
// copying a large or shared body, and keeps the fields in order. Head begins with buf, and tail follows
// it in the same array.
func AppendFrameAround(buf []byte, kind Kind, m Message, body, moreBody []byte) (head, tail []byte) {
	const bodyField = 2
	bodyBytes := len(body) + len(moreBody)
	if bodyBytes == 0 {
		return AppendFrame(buf, kind, m), nil
	}
	var scratch [1 + binary.MaxVarintLen64]byte
	prefix := protowire.AppendVarint(protowire.AppendTag(scratch[:0], bodyField, protowire.BytesType), uint64(bodyBytes))
	buf, start := appendFrameStart(buf, kind, m, len(prefix)+bodyBytes)
	at := start + idBytes(buf[start:])
	buf = slices.Insert(buf, at, prefix...)
	at += len(prefix)
	buf = appendMessageCheck(buf, buf[start:at], body, moreBody, buf[at:])
	return buf[:at], buf[at:]
}

// appendFrameStart appends a frame as far as the end of m, and returns where m begins.
func appendFrameStart(buf []byte, kind Kind, m Message, moreBytes int) (_ []byte, at int) {
	size := m.SizeVT()
	buf = appendHeader(slices.Grow(buf, headerBytes+maxIDBytes+size+2*checkBytes), kind, m, size+moreBytes)
	at = len(buf)
	buf = buf[:at+size]
	if _, err := m.MarshalToSizedBufferVT(buf[at:]); err != nil {
		panic(fmt.Sprintf("api: encoding a %v frame: %v", kind, err)) // The generated code has no failing path.
	}
	return buf, at
}

// A FrameReader splits a stream into frames, without allocating for small ones. It returns checksum.ErrDamaged
// in place of a frame that fails its checks, and at every call after that.
type FrameReader struct {
	in       *bufio.Reader
	checker  *FrameChecker
	maxBytes int
	borrowed bool // the last message lies in a buffer that will be used again
	damage   error

	peeked bool // next has been checked, and its frame has yet to be read
	next   frameHeader
}

type frameHeader struct {
	kind       Kind
	size, lead int // as in FrameChecker.checkHeader
}

// NewFrameReader returns a reader of frames whose messages are at most maxBytes long.
func NewFrameReader(r io.Reader, maxBytes int) *FrameReader {
	return new(FrameChecker).NewReader(r, maxBytes)
}

// NewReader is NewFrameReader for a connection whose earlier frames c has checked.
func (c *FrameChecker) NewReader(r io.Reader, maxBytes int) *FrameReader {
	return &FrameReader{in: bufio.NewReaderSize(r, readBufferBytes), checker: c, maxBytes: maxBytes}
}

// NextSize waits for the next frame's header, and returns the size of its message and checks without reading them.
func (r *FrameReader) NextSize() (int, error) {
	h, err := r.peek()
	return h.size, err
}

// NextAnswerID returns the ID of the next frame, which must be a large one, without reading it. It is zero unless that is an answer.
func (r *FrameReader) NextAnswerID() uint64 { return r.nextID(Kind_KIND_ANSWER, 0) }

// NextStreamID is NextAnswerID for the stream of a WatchData. That is the first field of its message, and is not in the header.
func (r *FrameReader) NextStreamID() uint64 { return r.nextID(Kind_KIND_WATCH_DATA, r.next.lead) }

// SkipRequest discards the next frame, which must be a large one, and returns its ID. Any but a request is ErrFrameTooLarge.
func (r *FrameReader) SkipRequest() (id uint64, _ error) {
	h, err := r.peek()
	if err != nil {
		return 0, err
	}
	if h.kind != Kind_KIND_REQUEST {
		return 0, fmt.Errorf("%w: %d bytes", ErrFrameTooLarge, h.size)
	}
	id = r.nextID(h.kind, 0)
	return id, r.Skip()
}

// Skip discards the next frame, without keeping any of it.
func (r *FrameReader) Skip() error {
	h, err := r.peek()
	if err == nil {
		r.peeked = false
		_, err = r.in.Discard(headerBytes + h.size)
	}
	return unexpected(err)
}

// nextID reads an ID that lies so many bytes after the next frame's kind.
func (r *FrameReader) nextID(kind Kind, offset int) uint64 {
	at := headerBytes + offset
	start, err := r.in.Peek(at + maxIDBytes)
	if err != nil || Kind(start[4]) != kind || start[at] != idTag {
		return 0
	}
	id, _ := protowire.ConsumeVarint(start[at+1:])
	return id
}

func (r *FrameReader) peek() (frameHeader, error) {
	if r.peeked || r.damage != nil {
		return r.next, r.damage
	}
	start, err := r.in.Peek(headerBytes)
	if err != nil {
		if len(start) > 0 {
			err = unexpected(err)
		}
		return frameHeader{}, err
	}
	kind, size, lead := Kind(start[4]), binary.BigEndian.Uint32(start), 0
	tooLarge := uint64(size) > uint64(r.maxBytes)
	if !tooLarge || r.checker.required {
		if lead, err = r.checkHeader(size); err != nil {
			return frameHeader{}, err
		}
	}
	if tooLarge {
		return frameHeader{}, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrFrameTooLarge, size, r.maxBytes)
	}
	r.peeked, r.next = true, frameHeader{kind, int(size), lead}
	return r.next, nil
}

// checkHeader waits for no byte beyond the frame, even if its size is false: one with checks has room for both, beside any ID.
func (r *FrameReader) checkHeader(size uint32) (lead int, _ error) {
	start, err := r.in.Peek(headerBytes + int(min(size, uint32(2*checkBytes))))
	if err != nil {
		return 0, unexpected(err)
	}
	if start, err = r.in.Peek(headerBytes + int(min(size, uint32(idBytes(start[headerBytes:])+checkBytes)))); err != nil {
		return 0, unexpected(err)
	}
	lead, sound := r.checker.checkHeader(start)
	if !sound {
		return 0, r.noteDamage()
	}
	return lead, nil
}

func (r *FrameReader) noteDamage() error {
	r.next, r.damage = frameHeader{}, checksum.NoteDamage()
	return r.damage
}

// Next returns the next frame's kind and message. The message is valid until the next call; see
// Keep. The error is io.EOF only if the stream ended between frames.
func (r *FrameReader) Next() (Kind, []byte, error) { return r.NextInto(nil) }

// NextInto is like Next, but allocates nothing if spare has room for NextSize. The message is then valid only while spare is left alone.
func (r *FrameReader) NextInto(spare []byte) (Kind, []byte, error) {
	h, err := r.peek()
	if err != nil {
		return 0, nil, err
	}
	_, _ = r.in.Discard(headerBytes) // Peeked bytes can always be discarded.
	var contents []byte
	r.peeked, r.borrowed = false, true
	switch {
	case h.size <= readBufferBytes:
		contents, err = r.in.Peek(h.size)
		_, _ = r.in.Discard(len(contents))
	case h.size <= cap(spare):
		contents = spare[:h.size]
		_, err = io.ReadFull(r.in, contents)
	default:
		r.borrowed = false
		contents, err = r.readLarge(h.size)
	}
	if err != nil {
		return 0, nil, unexpected(err)
	}
	message, sound := checkMessage(contents, h.lead)
	if !sound {
		return 0, nil, r.noteDamage()
	}
	return h.kind, message, nil
}

// Buffered reports whether bytes of the next frame have already been taken from the stream.
func (r *FrameReader) Buffered() bool { return r.in.Buffered() > 0 }

// readLarge grows the message as its bytes arrive.
func (r *FrameReader) readLarge(size int) ([]byte, error) {
	believed := firstChunkBytes
	if r.maxBytes == MaxServerFrameBytes {
		believed = firstServerChunkBytes
	}
	message, filled := make([]byte, min(size, believed)), 0
	for {
		if _, err := io.ReadFull(r.in, message[filled:]); err != nil {
			return nil, err
		}
		if filled = len(message); filled == size {
			return message, nil
		}
		message = Join(int(min(int64(size), 8*int64(filled)))-filled, message)
	}
}

// Join returns the parts one after another, followed by so many zeros. It copies a little at a time:
// a copy cannot be interrupted, so a collection that meets one stops the whole process until it ends.
func Join(zeros int, parts ...[]byte) []byte {
	const pieceBytes = 256 << 10
	size := zeros
	for _, part := range parts {
		size += len(part)
	}
	joined := make([]byte, 0, size)
	for _, part := range parts {
		for piece := range slices.Chunk(part, pieceBytes) {
			if joined = append(joined, piece...); len(piece) == pieceBytes {
				runtime.Gosched()
			}
		}
	}
	return joined[:size]
}

// Keep returns part of the latest message in memory that the caller owns, copying only if needed.
func (r *FrameReader) Keep(part []byte) []byte {
	if r.borrowed {
		return bytes.Clone(part)
	}
	return part
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// NewFailure converts an error for the wire. It returns nil for nil.
func NewFailure(err error) *Failure {
	if err == nil {
		return nil
	}
	s := status.Convert(err)
	return &Failure{Code: uint32(s.Code()), Message: s.Message()}
}

// Err returns the gRPC status error that f stands for, which shares no memory with f. It is nil
// only if f is.
func (f *Failure) Err() error {
	if f == nil {
		return nil
	}
	code := codes.Code(f.Code)
	if code == codes.OK {
		code = codes.Unknown
	}
	return status.Error(code, strings.Clone(f.Message))
}

// MaxKeptResultBytes is the most of a write's result that the cluster keeps for a retry. It is part of the state machine.
const MaxKeptResultBytes = 2 << 20
