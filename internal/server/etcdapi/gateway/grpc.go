package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api/tunnel"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// costOfMessageByte is for a request and what is decoded from it.
const costOfMessageByte = 4

// WithGRPC serves gRPC on the connections of net/http, and leaves other requests to next. Those are a proxy's, which
// speaks HTTP/1.1 with trailers, or offered both versions and may mix gRPC with JSON.
func WithGRPC(server *etcdapi.Server, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		kind := r.Header.Get("Content-Type")
		// A browser names its page's origin in every POST, and has no business here.
		if r.Method != http.MethodPost || kind != "application/grpc" && kind != "application/grpc+proto" || r.Header.Get("Origin") != "" {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/grpc")
		w.Header().Set("Trailer", "Grpc-Status, Grpc-Message")
		call := &grpcCall{w: w, control: http.NewResponseController(w), body: r.Body, mostBytes: server.MessageBytes()}
		switch r.URL.Path {
		case pb.Watch_Watch_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName, tunnel.FullMethod:
			call.bothWays = true
			runBothWays(w, r)
		}
		code, message := h2.Outcome(call.serve(server, r))
		if call.end(); !call.bothWays && !call.wholeBody {
			LeaveBodyUnread(w, r)
		}
		_ = call.control.Flush() // so that what follows are trailers
		w.Header().Set("Grpc-Status", code)
		w.Header().Set("Grpc-Message", message)
	})
}

// A grpcCall is the messages of one call.
type grpcCall struct {
	mostBytes int // of a request
	ctx       context.Context
	w         http.ResponseWriter
	control   *http.ResponseController
	body      io.Reader
	meter     *etcdapi.Meter
	headers   int // their cost
	bothWays  bool
	wholeBody bool // has been read, in a call with one request

	mu    sync.Mutex
	ended bool
}

func (c *grpcCall) serve(server *etcdapi.Server, r *http.Request) error {
	timeout, valid := h2.ParseTimeout(r.Header.Get("Grpc-Timeout"))
	if !valid {
		return status.Error(codes.InvalidArgument, "steadyhand: grpc-timeout is malformed")
	}
	md := metadata.MD{}
	for name, values := range r.Header {
		md[strings.ToLower(name)] = values
	}
	ctx := metadata.NewIncomingContext(r.Context(), md)
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	c.meter, c.ctx = server.NewMeter(ctx)
	defer c.meter.Release()
	c.meter.Arrived(arrivalOf(r), strings.HasPrefix(r.URL.Path, "/etcdserverpb.KV/"))
	c.w, c.headers = meteredWriter{c.w, ctx, c.meter}, costOfRequest(r, c.meter)
	if err := c.meter.Hold(c.headers); err != nil {
		return err
	}
	if err := paceRequest(ctx, c.meter); err != nil {
		return err
	}
	return server.Call(c.ctx, r.URL.Path, c)
}

func (c *grpcCall) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended = true; c.bothWays {
		stopReading(c.control)
	}
}

// readBy lets a stream rest for ever between messages, but not within one.
func (c *grpcCall) readBy(deadline time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bothWays && !c.ended {
		_ = c.control.SetReadDeadline(deadline)
	}
}

func (c *grpcCall) Recv() ([]byte, error) {
	var head [h2.MessageHeadBytes]byte
	c.readBy(time.Time{})
	if _, err := io.ReadFull(c.body, head[:]); err != nil {
		return nil, err
	}
	length := int(binary.BigEndian.Uint32(head[1:]))
	switch {
	case head[0] != 0:
		return nil, status.Error(codes.Unimplemented, "steadyhand: compression is not implemented")
	case length < 0 || length > c.mostBytes:
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", length, c.mostBytes)
	}
	if err := c.meter.Hold(c.headers + length*costOfMessageByte); err != nil {
		return nil, err
	}
	if c.bothWays || length > unpacedCost/costOfByte {
		if err := c.meter.Pace(c.ctx, h2.MessageHeadBytes+length); err != nil {
			return nil, err
		}
	}
	c.readBy(time.Now().Add(service.HTTPStall))
	message := make([]byte, length)
	if _, err := io.ReadFull(c.body, message); err != nil {
		return nil, status.Error(codes.Internal, "steadyhand: the last request is cut short")
	}
	if !c.bothWays { // Only at the end of a body does the server begin to notice its client's leaving.
		_, err := io.ReadFull(c.body, head[:1])
		if c.wholeBody = errors.Is(err, io.EOF); !c.wholeBody {
			return nil, status.Error(codes.Internal, "steadyhand: this call takes exactly one request")
		}
	}
	return message, nil
}

func (c *grpcCall) Send(parts [][]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	// Flush reports a failure of any of these.
	_, _ = c.w.Write(binary.BigEndian.AppendUint32([]byte{0}, uint32(length)))
	for _, part := range parts {
		_, _ = c.w.Write(part)
	}
	return http.NewResponseController(c.w).Flush()
}
