package peer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api/checksum"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// preface opens every connection, in both directions. Its last byte is the greeting's format.
const preface = "steadyp" + string(rune(version.Peer))

const (
	maxHelloBytes      = 256 << 10 // it holds rosters
	helloChecksumField = 102       // Hello.checksum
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

// A framing says whether a connection's frames are checked, which they are if both of its greetings were.
// A header then follows its checksum, so that a damaged length is not waited for. The bytes of a message or a part are followed by theirs.
type framing struct{ checked bool }

// checkBytes is the length of each of a frame's checksums.
func (f framing) checkBytes() int {
	if f.checked {
		return checksum.Bytes
	}
	return 0
}

// checkOf returns 30 bits of the data's checksum, in the shape of a frame with no body. So whatever only
// follows the headers, such as a proxy that delays or inspects messages, finds them in either framing.
func checkOf(data []byte) uint32 { return uint32(ackFrame)<<kindShift | checksum.Of(data) }

// appendCheck appends the checksum of the buffer's last bytes.
func (f framing) appendCheck(buffer []byte, bytes int) []byte {
	if !f.checked {
		return buffer
	}
	return binary.BigEndian.AppendUint32(buffer, checkOf(buffer[len(buffer)-bytes:]))
}

// readCheck reads the checksum that follows data.
func (f framing) readCheck(r *bufio.Reader, data []byte) error {
	check, err := r.Peek(f.checkBytes())
	if err != nil {
		return err
	}
	if f.checked && binary.BigEndian.Uint32(check) != checkOf(data) {
		return checksum.NoteDamage()
	}
	_, _ = r.Discard(len(check))
	return nil
}

func (f framing) appendHeader(buffer []byte, kind frameKind, number int) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(append(buffer, make([]byte, f.checkBytes())...), uint32(kind)<<kindShift|uint32(number))
	if f.checked {
		binary.BigEndian.PutUint32(buffer[start:], checkOf(buffer[start+checksum.Bytes:]))
	}
	return buffer
}

// appendFrame appends m whole.
func (f framing) appendFrame(buffer []byte, m message) []byte {
	size := m.SizeVT()
	buffer = f.appendHeader(slices.Grow(buffer, headerBytes+size+2*checksum.Bytes), wholeFrame, size)
	if _, err := m.MarshalToSizedBufferVT(buffer[len(buffer) : len(buffer)+size]); err != nil {
		panic(err)
	}
	return f.appendCheck(buffer[:len(buffer)+size], size)
}

// messageOf returns the message in a frame that appendFrame made.
func (f framing) messageOf(frame []byte) []byte {
	return frame[headerBytes+f.checkBytes() : len(frame)-f.checkBytes()]
}

func (f framing) appendPart(buffer, part []byte) []byte {
	return f.appendCheck(append(f.appendHeader(buffer, partFrame, len(part)), part...), len(part))
}

var (
	errMalformed    = errors.New("malformed message")
	errOtherVersion = fmt.Errorf("%w", errRefused)
)

// readWhole reads the next frame, which must be a whole message.
func (f framing) readWhole(r *bufio.Reader, limit int) (encoded []byte, err error) {
	kind, size, err := f.readHeader(r, limit)
	if err != nil {
		return nil, err
	}
	if kind != wholeFrame {
		return nil, fmt.Errorf("%w: a frame of kind %d", errMalformed, kind)
	}
	return f.readMore(r, nil, size)
}

func (f framing) readHeader(r *bufio.Reader, limit int) (kind frameKind, number int, err error) {
	encoded, err := r.Peek(headerBytes + f.checkBytes())
	if err != nil {
		return 0, 0, err
	}
	if f.checked && binary.BigEndian.Uint32(encoded) != checkOf(encoded[checksum.Bytes:]) {
		return 0, 0, checksum.NoteDamage()
	}
	header := binary.BigEndian.Uint32(encoded[f.checkBytes():])
	number = int(header & (1<<kindShift - 1))
	if number > limit {
		return 0, 0, fmt.Errorf("%w: %d bytes is over the limit of %d", errMalformed, number, limit)
	}
	_, _ = r.Discard(len(encoded))
	return frameKind(header >> kindShift), number, nil
}

// readMore appends to b the bytes that a header has announced.
func (f framing) readMore(r *bufio.Reader, b []byte, bytes int) ([]byte, error) {
	if b == nil {
		b = wire.Uncleared(min(bytes, trustedFrameBytes))[:0]
	}
	start := len(b)
	for end := start + bytes; len(b) < end; {
		filled := len(b)
		more := min(end-filled, max(trustedFrameBytes, 3*filled))
		b = slices.Grow(b, more)[:filled+more]
		if _, err := io.ReadFull(r, b[filled:]); err != nil {
			return nil, err
		}
	}
	if err := f.readCheck(r, b[start:]); err != nil {
		return nil, err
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

// writeHello adds this program's range of versions to h. A greeting comes before its connection's framing is agreed,
// so it has its checksum as its last field.
func writeHello(w io.Writer, h *wire.Hello) error {
	h.OldestVersion, h.NewestVersion = version.Oldest, version.Newest
	h.Checked = true
	encoded, err := h.MarshalVT()
	if err != nil {
		return err
	}
	encoded = protowire.AppendTag(encoded, helloChecksumField, protowire.Fixed32Type)
	encoded = checksum.Append(encoded, encoded)
	_, err = w.Write(append(framing{}.appendHeader([]byte(preface), wholeFrame, len(encoded)), encoded...))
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
	encoded, err := framing{}.readWhole(r, maxHelloBytes)
	if err != nil {
		return nil, err
	}
	h := new(wire.Hello)
	if err := decode(encoded, h); err != nil {
		return nil, err
	}
	// Either field calls for the check, so damage to one cannot turn it off.
	if end := len(encoded) - checksum.Bytes; (h.Checked || h.Checksum != 0) && (end < 0 || !checksum.Matches(encoded[end:], encoded[:end])) {
		return nil, checksum.NoteDamage()
	}
	if theirs := (version.Range{Oldest: h.OldestVersion, Newest: h.NewestVersion}); !theirs.Meets(version.Own()) {
		return nil, fmt.Errorf("%w: it can run %v, and this replica %v", errOtherVersion, theirs, version.Own())
	}
	return h, nil
}
