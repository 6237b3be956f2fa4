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

// preface opens every connection, in both directions. Its last byte is the greeting's format.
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

// A frame begins with four bytes: two bits for its kind, and a number.
type frameKind uint32

const (
	wholeFrame frameKind = iota // a message of so many bytes follows
	beginFrame                  // a message of so many bytes will come in parts
	partFrame                   // so many of its bytes follow
	ackFrame                    // so many more parts have arrived

	headerBytes = 4
	kindShift   = 30
)

func appendHeader(buffer []byte, kind frameKind, number int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(kind)<<kindShift|uint32(number))
}

// appendFrame appends m whole.
func appendFrame(buffer []byte, m message) []byte {
	size := m.SizeVT()
	buffer = appendHeader(slices.Grow(buffer, headerBytes+size), wholeFrame, size)
	if _, err := m.MarshalToSizedBufferVT(buffer[len(buffer) : len(buffer)+size]); err != nil {
		panic(err)
	}
	return buffer[:len(buffer)+size]
}

var (
	errMalformed    = errors.New("malformed message")
	errOtherVersion = fmt.Errorf("%w", errRefused)
)

// readFrame reads the next frame, which must be a whole message, into m. That keeps the frame's memory.
func readFrame(r *bufio.Reader, m message, limit int) (size int, err error) {
	kind, size, err := readHeader(r, limit)
	if err != nil {
		return 0, err
	}
	if kind != wholeFrame {
		return 0, fmt.Errorf("%w: a frame of kind %d", errMalformed, kind)
	}
	encoded, err := readMore(r, nil, size)
	if err != nil {
		return 0, err
	}
	return size, decode(encoded, m)
}

func readHeader(r *bufio.Reader, limit int) (kind frameKind, number int, err error) {
	encoded, err := r.Peek(headerBytes)
	if err != nil {
		return 0, 0, err
	}
	header := binary.BigEndian.Uint32(encoded)
	number = int(header & (1<<kindShift - 1))
	if number > limit {
		return 0, 0, fmt.Errorf("%w: %d bytes is over the limit of %d", errMalformed, number, limit)
	}
	_, _ = r.Discard(headerBytes)
	return frameKind(header >> kindShift), number, nil
}

// readMore appends so many bytes to b.
func readMore(r io.Reader, b []byte, bytes int) ([]byte, error) {
	for end := len(b) + bytes; len(b) < end; {
		filled := len(b)
		more := min(end-filled, max(trustedFrameBytes, 3*filled))
		b = slices.Grow(b, more)[:filled+more]
		if _, err := io.ReadFull(r, b[filled:]); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func decode(encoded []byte, m message) error {
	if err := m.UnmarshalVTUnsafe(encoded); err != nil {
		return fmt.Errorf("%w: %w", errMalformed, err)
	}
	return nil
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

// IsOtherVersion reports whether a greeting failed because the two programs cannot be in one cluster.
func IsOtherVersion(err error) bool { return errors.Is(err, errOtherVersion) }

// writeHello adds this program's range of versions to h.
func writeHello(w io.Writer, h *wire.Hello) error {
	h.OldestVersion, h.NewestVersion = version.Oldest, version.Newest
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
	if _, err := readFrame(r, h, maxHelloBytes); err != nil {
		return nil, err
	}
	if theirs := (version.Range{Oldest: h.OldestVersion, Newest: h.NewestVersion}); !theirs.Meets(version.Own()) {
		return nil, fmt.Errorf("%w: it can run %v, and this replica %v", errOtherVersion, theirs, version.Own())
	}
	return h, nil
}
