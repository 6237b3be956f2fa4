package h2

import (
	"encoding/binary"
	"net"

	"golang.org/x/net/http2"

	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// openingBytes hold the rest of a client's preface, and its settings.
const openingBytes = 128

// layers returns the socket's TLS, if it has any, and what is beneath that.
func (s Socket) layers() (secure *tlsconn.Conn, plain net.Conn) {
	if secure, ok := s.Conn.(*tlsconn.Conn); ok {
		return secure, secure.Socket()
	}
	return nil, s.Conn
}

// WithOpening returns the socket with what has come behind its first bytes added to Received. It does not block.
func (s Socket) WithOpening() Socket {
	secure, plain := s.layers()
	more := make([]byte, openingBytes)
	more = more[:poll.NewSocket(plain).TryRead(more)]
	if secure == nil {
		s.Received = append(s.Received, more...)
	} else {
		s.Received, _ = secure.Open(s.Received, more) // The next read repeats any error.
	}
	return s
}

// Proxied is Stream.Proxied, as far as Received shows.
func (s Socket) Proxied() bool {
	opening := s.Received[min(len(s.Received), len(http2.ClientPreface)):]
	if len(opening) < frameHeadBytes {
		return false
	}
	first := parseFrame(opening[:min(len(opening), frameBytes(opening))])
	for p := first.payload; first.kind == http2.FrameSettings && len(p) >= 6; p = p[6:] {
		if http2.SettingID(binary.BigEndian.Uint16(p)) == http2.SettingEnablePush {
			return true
		}
	}
	return false
}
