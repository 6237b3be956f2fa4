package transport

import (
	"math"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// maxHeaderBytes bounds a call's headers, both as sent and decoded. Beyond it the connection fails.
const maxHeaderBytes = 16 << 10

// A request is the headers of a call.
type request struct {
	stream             uint32
	ended              bool
	sentBytes, decoded int

	path, timeout, encoding string
	post, grpc, etcdClient  bool
	metadata                metadata.MD
}

func (r *request) add(f hpack.HeaderField) {
	if r.decoded += int(f.Size()); r.decoded > maxHeaderBytes {
		return
	}
	switch f.Name {
	case ":path":
		r.path = f.Value
	case ":method":
		r.post = f.Value == "POST"
	case "content-type":
		r.grpc = strings.HasPrefix(f.Value, "application/grpc")
	case "grpc-timeout":
		r.timeout = f.Value
	case "grpc-encoding":
		r.encoding = f.Value
	case rpctypes.MetadataClientAPIVersionKey:
		r.etcdClient = true
	case ":scheme", ":authority", "te", "user-agent", "grpc-accept-encoding":
	default:
		if r.metadata == nil {
			r.metadata = metadata.MD{}
		}
		r.metadata[f.Name] = append(r.metadata[f.Name], f.Value)
	}
}

// decodeHeaders adds a HEADERS or CONTINUATION frame to c.request.
func (c *conn) decodeHeaders(f frame) http2.ErrCode {
	const priorityBytes = 5
	r, block := &c.request, f.payload
	if f.kind == http2.FrameHeaders {
		var ok bool
		if block, ok = f.unpadded(); !ok || f.stream%2 == 0 || f.flags.Has(http2.FlagHeadersPriority) && len(block) < priorityBytes {
			return http2.ErrCodeProtocol
		}
		if f.flags.Has(http2.FlagHeadersPriority) {
			block = block[priorityBytes:]
		}
		r.stream, r.ended = f.stream, f.flags.Has(http2.FlagHeadersEndStream)
	}
	r.sentBytes += frameHeadBytes + len(block)
	_, err := c.decoder.Write(block)
	if err == nil && f.flags.Has(http2.FlagHeadersEndHeaders) {
		err = c.decoder.Close()
	}
	switch {
	case err != nil:
		return http2.ErrCodeCompression
	case max(r.sentBytes, r.decoded) > maxHeaderBytes:
		return http2.ErrCodeEnhanceYourCalm
	}
	return http2.ErrCodeNo
}

// open begins a call, and returns it if it is ready to start. It needs c.mu.
func (c *conn) open(r *request) (started *Stream) {
	if r.stream <= c.lastStream { // gRPC's clients send no trailers
		if s := c.streams[r.stream]; s != nil {
			s.reset(http2.ErrCodeProtocol)
		}
		return nil
	}
	if c.final {
		return nil
	}
	c.lastStream, c.visits = r.stream, c.visits+visitsPerCall
	c.etcdClient.Store(r.etcdClient)
	method, known := c.server.methods[r.path]
	timeout, valid := parseTimeout(r.timeout)
	s := &Stream{conn: c, id: r.stream, method: method, metadata: r.metadata, etcdClient: r.etcdClient, window: c.streamWindow}
	if s.changed.L = &c.mu; timeout > 0 {
		s.deadline = time.Now().Add(timeout)
	}
	if !c.hasRoomForCall() {
		s.reset(http2.ErrCodeRefusedStream)
		return nil
	}
	if s.cost = callBytes + 2*r.decoded; method.Streaming {
		s.cost += stackBytes
	}
	c.streams[s.id] = s
	c.chargeCalls(s.cost)
	switch {
	case !r.post || !r.grpc:
		s.headersSent = true
		s.end(notGRPCHeaders)
	case !known:
		s.fail(codes.Unimplemented, r.path+" is not implemented")
	case r.encoding != "" && r.encoding != "identity":
		s.fail(codes.Unimplemented, "compression is not implemented")
	case !valid:
		s.fail(codes.InvalidArgument, "grpc-timeout is malformed")
	}
	return s.received(nil, 0, r.ended)
}

// fail needs c.mu.
func (s *Stream) fail(code codes.Code, why string) {
	s.end(trailersOf(status.Error(code, "steadyhand: "+why)))
}

// parseTimeout returns 0 for none.
func parseTimeout(s string) (_ time.Duration, valid bool) {
	if s == "" {
		return 0, true
	}
	units := [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
	unit := strings.IndexByte("HMSmun", s[len(s)-1])
	n, err := strconv.ParseUint(s[:len(s)-1], 10, 32)
	switch {
	case unit < 0 || err != nil:
		return 0, false
	case time.Duration(n) > math.MaxInt64/2/units[unit]:
		return 0, true
	}
	return max(time.Duration(n)*units[unit], 1), true
}
