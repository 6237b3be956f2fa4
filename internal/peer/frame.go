package peer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// preface opens every connection, in both directions. Its last byte is the protocol's version.
const preface = "steadyp" + string(rune(version.Peer))

const (
	maxHelloBytes = 256 << 10 // it holds rosters
	// maxFrameBytes is far more than the largest entry or piece of a catch-up.
	maxFrameBytes = 256 << 20
	// trustedFrameBytes is the most that is allocated on a header's word alone.
	trustedFrameBytes = 4 << 20
	// noticeEvery is the least time before each notice that a frame is still arriving.
	noticeEvery = 2 * time.Millisecond
)

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVTUnsafe([]byte) error
}

// appendFrame appends m, after its length.
func appendFrame(buffer []byte, m message) []byte {
	size := m.SizeVT()
	buffer = binary.BigEndian.AppendUint32(slices.Grow(buffer, 4+size), uint32(size))
	if _, err := m.MarshalToSizedBufferVT(buffer[len(buffer) : len(buffer)+size]); err != nil {
		panic(err)
	}
	return buffer[:len(buffer)+size]
}

var (
	errMalformed    = errors.New("malformed message")
	errOtherVersion = fmt.Errorf("%w", errRefused)
)

// readFrame reads the next frame into m, which keeps the frame's memory.
func readFrame(r *bufio.Reader, m message, limit int) (size int, err error) {
	header, err := r.Peek(4)
	if err != nil {
		return 0, err
	}
	if size = int(binary.BigEndian.Uint32(header)); size > limit {
		return 0, fmt.Errorf("%w: %d bytes is over the limit of %d", errMalformed, size, limit)
	}
	_, _ = r.Discard(4)
	var frame []byte
	for filled := 0; filled < size; filled = len(frame) {
		more := min(size-filled, max(trustedFrameBytes, 3*filled))
		frame = slices.Grow(frame, more)[:filled+more]
		if _, err := io.ReadFull(r, frame[filled:]); err != nil {
			return 0, err
		}
	}
	if err := m.UnmarshalVTUnsafe(frame); err != nil {
		return 0, fmt.Errorf("%w: %w", errMalformed, err)
	}
	return size, nil
}

// A progressReader gives notice of bytes that came and completed no frame. A megabyte takes seconds on a
// modest link, and its sender would otherwise seem dead for that long.
type progressReader struct {
	io.Reader
	notify   func()    // may be nil
	midFrame bool      // bytes have come since the last frame ended
	since    time.Time // of the first of them, or the latest notice
}

func (r *progressReader) Read(p []byte) (int, error) {
	switch {
	case !r.midFrame || r.notify == nil:
	case r.since.IsZero():
		r.since = time.Now()
	case time.Since(r.since) >= noticeEvery:
		r.notify()
		r.since = time.Now()
	}
	n, err := r.Reader.Read(p)
	r.midFrame = n > 0
	return n, err
}

func (r *progressReader) frameEnded() { r.midFrame, r.since = false, time.Time{} }

func writeHello(w io.Writer, h *wire.Hello) error {
	_, err := w.Write(appendFrame([]byte(preface), h))
	return err
}

func readHello(r *bufio.Reader) (*wire.Hello, error) {
	var got [len(preface)]byte
	if _, err := io.ReadFull(r, got[:]); err != nil {
		return nil, err
	}
	if last := len(preface) - 1; string(got[:last]) != preface[:last] {
		return nil, fmt.Errorf("%w: not Steadyhand's peer protocol", errMalformed)
	} else if got[last] != version.Peer {
		return nil, fmt.Errorf("%w: it speaks version %d of the peer protocol, and this replica only version %d", errOtherVersion, got[last], version.Peer)
	}
	h := new(wire.Hello)
	_, err := readFrame(r, h, maxHelloBytes)
	return h, err
}
