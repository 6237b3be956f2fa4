// Package tunnel carries the native protocol's frames on one gRPC stream for each connection.
//
// It is an experiment, and gives gRPC its best case: a message holds all the frames that were
// waiting, is not decoded, and is sent by whoever has it. That last could block a caller, or the
// server's flusher, behind a frozen peer, so real use would need a further hand-over.
package tunnel

import (
	"context"
	"net"
	"os"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
)

// Preface takes the place of api.Preface. HTTP/2 follows it.
const Preface = "\x01TUNNEL1"

// Wanted makes a process's clients use the tunnel.
var Wanted = os.Getenv("STEADYHAND_TUNNEL") != ""

const (
	// Fixed windows spare the pings that estimate bandwidth.
	windowBytes = 1 << 20
	readBytes   = 5 << 10
)

type codec struct{}

func (codec) Name() string { return "frames" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.Copy(*v.(*[]byte), mem.DefaultBufferPool())}, nil
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	into := v.(*[]byte)
	for _, piece := range data {
		*into = append(*into, piece.ReadOnlyData()...)
	}
	return nil
}

type stream interface {
	SendMsg(any) error
	RecvMsg(any) error
}

// A Conn is a stream seen as a connection, for one reader and one writer.
type Conn struct {
	net.Conn
	stream  stream
	close   func()
	in, out []byte
	taken   int
}

func (c *Conn) Read(p []byte) (int, error) {
	for c.taken == len(c.in) {
		c.in, c.taken = c.in[:0], 0
		if err := c.stream.RecvMsg(&c.in); err != nil {
			return 0, err
		}
	}
	n := copy(p, c.in[c.taken:])
	c.taken += n
	return n, nil
}

func (c *Conn) Write(p []byte) (int, error) {
	if c.out = p; len(p) == 0 {
		return 0, nil
	}
	if err := c.stream.SendMsg(&c.out); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Close ends the stream.
func (c *Conn) Close() error { c.close(); return nil }

// RemoteAddr is not known.
func (c *Conn) RemoteAddr() net.Addr { return &net.TCPAddr{} }

// SetReadDeadline does nothing.
func (c *Conn) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline does nothing.
func (c *Conn) SetWriteDeadline(time.Time) error { return nil }

// Open starts a stream on a new connection. Both last until ctx ends.
func Open(ctx context.Context, conn net.Conn) (net.Conn, error) {
	if _, err := conn.Write([]byte(Preface)); err != nil {
		return nil, err
	}
	channel, err := grpc.NewClient("passthrough:///replica", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return conn, nil }),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithReadBufferSize(readBytes), grpc.WithSharedWriteBuffer(true), grpc.WithDisableRetry())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = channel.Close() })
	s, err := channel.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/steadyhand.Native/Frames", grpc.ForceCodecV2(codec{}))
	return &Conn{stream: s, close: func() { _ = channel.Close() }}, err
}

// A Server turns connections whose preface has been read into streams.
type Server struct {
	grpc   *grpc.Server
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

// NewServer passes each stream to serve, which must not return before it has ended.
func NewServer(serve func(net.Conn)) *Server {
	s := &Server{conns: make(chan net.Conn), closed: make(chan struct{})}
	s.grpc = grpc.NewServer(grpc.ForceServerCodecV2(codec{}), grpc.ReadBufferSize(readBytes), grpc.SharedWriteBuffer(true),
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes),
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			serve(&Conn{stream: stream, close: func() {}})
			return nil
		}))
	go func() { _ = s.grpc.Serve(s) }()
	return s
}

// ServeConn takes over a connection.
func (s *Server) ServeConn(conn net.Conn) {
	select {
	case s.conns <- conn:
	case <-s.closed:
		_ = conn.Close()
	}
}

// Stop ends every stream.
func (s *Server) Stop() { s.grpc.Stop() }

// Accept is for gRPC.
func (s *Server) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

// Close is for gRPC.
func (s *Server) Close() error { s.once.Do(func() { close(s.closed) }); return nil }

// Addr is for gRPC.
func (s *Server) Addr() net.Addr { return &net.TCPAddr{} }
