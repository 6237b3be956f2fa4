// Package tlsconn is crypto/tls for callers that do their own reading and writing.
//
// The native protocol is cheap because nobody waits on a socket: senders write what it takes at
// once, and one poller reads thousands. A tls.Conn can do neither, so after the handshake a Conn
// can be used as a codec, with Seal and Open.
package tlsconn

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
)

// maxUnaskedBytes bounds what TLS sends of its own accord, such as replies to key updates, while it
// waits for the next Seal. Beyond it the connection fails.
const maxUnaskedBytes = 16 << 10

var errUnasked = errors.New("tls: too many replies are waiting to be sent")

// A Conn has finished its handshake. One goroutine at a time may read it, by Read, Open or
// Drained, and one at a time may write, by Write or Seal.
type Conn struct {
	net.Conn // the socket. Closing it says no goodbye, which could wait for a frozen peer
	// Remote, if its owner sets it before sharing the Conn, is what RemoteAddr returns.
	Remote net.Addr

	tls   *tls.Conn
	below underside

	peeked  [1]byte
	hasPeek bool
}

// An underside is what crypto/tls takes for the socket.
type underside struct {
	net.Conn
	turn    sync.Locker // during a handshake that takes turns, held unless it is waiting for its peer
	shaking bool

	feeding bool // reads come from in, and not from the socket
	in      []byte

	mu      sync.Mutex
	sealing bool
	out     []byte
}

// Client shakes hands on a socket, until ctx ends.
func Client(ctx context.Context, socket net.Conn, config *tls.Config) (*Conn, error) {
	return handshake(ctx, socket, config, tls.Client, nil)
}

// Server is like Client. Turn, unless nil, is held while the handshake computes, and not while it
// waits for its peer.
func Server(ctx context.Context, socket net.Conn, config *tls.Config, turn sync.Locker) (*Conn, error) {
	return handshake(ctx, socket, config, tls.Server, turn)
}

func handshake(ctx context.Context, socket net.Conn, config *tls.Config, side func(net.Conn, *tls.Config) *tls.Conn, turn sync.Locker) (*Conn, error) {
	c := &Conn{Conn: socket, Remote: socket.RemoteAddr(), below: underside{Conn: socket, turn: turn, shaking: true}}
	c.tls = side(&c.below, config)
	if turn != nil {
		turn.Lock()
		defer turn.Unlock()
	}
	err := c.tls.HandshakeContext(ctx)
	// Even after a failure, since the last words say why.
	if sendErr := c.below.sendHandshake(); err == nil {
		err = sendErr
	}
	c.below.turn, c.below.shaking = nil, false
	if err != nil {
		return nil, err
	}
	return c, nil
}

// sendHandshake sends what has been written. It gives up its turn meanwhile.
func (u *underside) sendHandshake() (err error) {
	if out := u.out; len(out) > 0 {
		u.out = nil
		u.outOfTurn(func() { _, err = u.Conn.Write(out) })
	}
	return err
}

func (u *underside) outOfTurn(wait func()) {
	if u.turn != nil {
		u.turn.Unlock()
		defer u.turn.Lock()
	}
	wait()
}

func (u *underside) Read(p []byte) (n int, err error) {
	switch {
	case u.shaking:
		if err = u.sendHandshake(); err == nil {
			u.outOfTurn(func() { n, err = u.Conn.Read(p) })
		}
		return n, err
	case !u.feeding:
		return u.Conn.Read(p)
	case len(u.in) == 0:
		return 0, os.ErrDeadlineExceeded // the one kind of error after which crypto/tls can go on
	}
	n = copy(p, u.in)
	u.in = u.in[n:]
	return n, nil
}

func (u *underside) Write(p []byte) (int, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.sealing && !u.shaking && len(u.out) > maxUnaskedBytes {
		return 0, errUnasked
	}
	u.out = append(u.out, p...)
	return len(p), nil
}

// RemoteAddr returns Remote.
func (c *Conn) RemoteAddr() net.Addr { return c.Remote }

// State describes the handshake.
func (c *Conn) State() tls.ConnectionState { return c.tls.ConnectionState() }

// Socket returns the connection beneath, on which the results of Seal must be sent, in order.
func (c *Conn) Socket() net.Conn { return c.Conn }

// Seal appends to dst what must be sent for the peer to read p. It does not block. After an error
// it appends nothing more, and the socket is closed for writing, so that the reader hears of it.
func (c *Conn) Seal(dst, p []byte) []byte {
	u := &c.below
	u.mu.Lock()
	u.out, u.sealing = append(dst, u.out...), true
	u.mu.Unlock()
	_, err := c.tls.Write(p)
	u.mu.Lock()
	dst, u.out, u.sealing = u.out, nil, false
	u.mu.Unlock()
	if err != nil {
		_ = c.CloseWrite()
	}
	return dst
}

// CloseWrite shuts the socket's sending side, if it has one to itself.
func (c *Conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return c.Close()
}

// sealBytes is sent by one system call, where crypto/tls would make one for each 16 KiB.
const sealBytes = 128 << 10

var scratch = sync.Pool{New: func() any { return new([]byte) }}

func (c *Conn) Write(p []byte) (written int, err error) {
	sealed := scratch.Get().(*[]byte)
	defer scratch.Put(sealed)
	for part := range slices.Chunk(p, sealBytes) {
		*sealed = c.Seal((*sealed)[:0], part)
		if _, err := c.Conn.Write(*sealed); err != nil {
			return written, err
		}
		written += len(part)
	}
	return written, nil
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.hasPeek && len(p) > 0 {
		p[0], c.hasPeek = c.peeked[0], false
		return 1, nil
	}
	return c.tls.Read(p)
}

// Open appends to dst all that can be decrypted, given some more bytes from the socket. It does not
// block, and keeps a record's beginning for the next Open or Read. Read would repeat its error.
func (c *Conn) Open(dst, received []byte) (_ []byte, err error) {
	if c.hasPeek {
		dst, c.hasPeek = append(dst, c.peeked[0]), false
	}
	c.below.feeding, c.below.in = true, received
	for err == nil {
		var n int
		dst = slices.Grow(dst, 1)
		n, err = c.tls.Read(dst[len(dst):cap(dst)])
		dst = dst[:len(dst)+n]
	}
	c.below.feeding, c.below.in = false, nil
	if err == os.ErrDeadlineExceeded {
		return dst, nil
	}
	return dst, err
}

// Drained reports whether Read would wait for the socket.
func (c *Conn) Drained() bool {
	if c.hasPeek {
		return false
	}
	c.below.feeding = true
	n, err := c.tls.Read(c.peeked[:])
	c.below.feeding, c.hasPeek = false, n > 0
	return n == 0 && err == os.ErrDeadlineExceeded
}
