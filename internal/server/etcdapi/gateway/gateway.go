// Package gateway is etcd's HTTP API: the JSON form of the gRPC services, and the probes that
// supervisors and load balancers use.
package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	electiongw "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb/gw"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	lockgw "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb/gw"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/locks"
)

// jsonBytes bounds one JSON message, given gRPC's limit. It fits the largest request in base64, with room to
// spare, so that one a little too large gets the error that clients know.
func jsonBytes(messageBytes int) int { return messageBytes / 2 * 3 }

// A stream of no more than shortStreamBytes, such as one renewal, is read before its call begins, and so leaves its connection usable.
const shortStreamBytes = 4 << 10

var errTooLarge = errors.New(rpctypes.ErrRequestTooLarge.Error())

// Config is etcd's flags for the gateway. In both lists, "*" allows all.
type Config struct {
	Enabled bool
	Origins []string // of the web pages that may call it
	Hosts   []string // the names under which it answers; empty allows all
}

// AddAPI serves every etcd service under /v3/ and /v3beta/. Each call to the server has the HTTP
// client's address, certificate and headers in its context, just where gRPC puts them.
func AddAPI(mux *http.ServeMux, server *etcdapi.Server, cfg Config) {
	if !cfg.Enabled {
		return
	}
	conn := undecoded{server.Local()}
	codec := &boundedJSON{mostBytes: jsonBytes(server.MessageBytes()), JSONPb: runtime.JSONPb{
		MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
		UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}}
	calls := runtime.NewServeMux(runtime.WithErrorHandler(reportError), runtime.WithWriteContentLength(),
		runtime.WithMarshalerOption(runtime.MIMEWildcard, codec))
	// These only add routes, and cannot fail. The last are tried first.
	ctx := context.Background()
	_ = gw.RegisterWatchHandlerClient(ctx, calls, pb.NewWatchClient(conn))
	_ = gw.RegisterClusterHandlerClient(ctx, calls, pb.NewClusterClient(conn))
	_ = gw.RegisterMaintenanceHandlerClient(ctx, calls, pb.NewMaintenanceClient(conn))
	_ = gw.RegisterAuthHandlerClient(ctx, calls, pb.NewAuthClient(conn))
	_ = lockgw.RegisterLockHandlerClient(ctx, calls, v3lockpb.NewLockClient(conn))
	_ = electiongw.RegisterElectionHandlerClient(ctx, calls, v3electionpb.NewElectionClient(conn))
	_ = gw.RegisterLeaseHandlerClient(ctx, calls, pb.NewLeaseClient(conn))
	_ = gw.RegisterKVHandlerClient(ctx, calls, pb.NewKVClient(conn))

	serve := func(w http.ResponseWriter, r *http.Request) {
		if wantsWebSocket(r) {
			r = withPlainHeaders(r)
		}
		if !cfg.admit(w, r) {
			return
		}
		meter, ctx := meterFor(server, r)
		defer meter.Release()
		meter.Arrived(arrivalOf(r), strings.Contains(r.URL.Path, "/kv/"))
		body := &meteredBody{ReadCloser: r.Body, ctx: ctx, meter: meter, headers: costOfRequest(r, meter), length: r.ContentLength}
		if err := meter.Hold(body.headers); err != nil {
			LeaveBodyUnread(w, r) // or the server would keep the headers while it waited for the body
			runtime.DefaultHTTPErrorHandler(runtime.NewServerMetadataContext(ctx, runtime.ServerMetadata{}), calls, codec, w, r, err)
			return
		}
		if paceRequest(ctx, meter) != nil {
			return // The client has gone.
		}
		r = r.Clone(ctx)
		if rest, old := strings.CutPrefix(r.URL.Path, "/v3beta/"); old {
			r.URL.Path = "/v3/" + rest
		}
		body.unary = !isStream(r)
		if wantsWebSocket(r) {
			open, cancel := context.WithCancel(ctx)
			defer cancel()
			if body.socket = acceptWebSocket(w, r, meter, body.unary, cancel); body.socket == nil {
				return
			}
			defer body.socket.end(websocket.StatusNormalClosure, "")
			w, r, body.ReadCloser, body.length = body.socket, r.WithContext(open), body.socket, -1
			r.Method, r.ContentLength = http.MethodPost, -1
		}
		if !body.unary {
			streaming, end := context.WithCancelCause(r.Context())
			defer end(nil)
			r, body.endStream = r.WithContext(streaming), end
			if r.ContentLength < 0 || r.ContentLength > shortStreamBytes {
				body.stream = runBothWays(w, r)
				defer stopReading(body.stream)
			} else if whole, err := io.ReadAll(r.Body); err == nil {
				body.ReadCloser = io.NopCloser(bytes.NewReader(whole))
			} else {
				panic(http.ErrAbortHandler)
			}
		}
		r.Body = body
		calls.ServeHTTP(meteredWriter{w, ctx, meter}, r)
	}
	mux.HandleFunc("/v3/", serve)
	mux.HandleFunc("/v3beta/", serve)
}

// runBothWays keeps a stream's first response from discarding the requests not yet read. The call may end while its body
// is being read, or before, and net/http cannot then find the start of another request. So the connection ends with it.
func runBothWays(w http.ResponseWriter, r *http.Request) *http.ResponseController {
	LeaveBodyUnread(w, r)
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex()
	return control
}

// LeaveBodyUnread lets a response end before its request has. In HTTP/1 that takes the end of the connection.
func LeaveBodyUnread(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 {
		w.Header().Set("Connection", "close")
	}
}

// stopReading keeps the server from waiting for the rest of a stream that has ended.
func stopReading(stream *http.ResponseController) { _ = stream.SetReadDeadline(time.Now()) }

// reportError restores the code of a body's refusal, which the generated handlers report as bad JSON.
func reportError(ctx context.Context, mux *runtime.ServeMux, m runtime.Marshaler, w http.ResponseWriter,
	r *http.Request, err error,
) {
	if body, ok := r.Body.(*meteredBody); ok && body.stream == nil && body.refusal != nil {
		err = body.refusal
	}
	runtime.DefaultHTTPErrorHandler(ctx, mux, m, w, r, err)
}

// admit keeps out web pages that a visitor's browser would let reach a private cluster. If it
// returns false it has answered.
func (cfg Config) admit(w http.ResponseWriter, r *http.Request) bool {
	allows := func(list []string, name string) bool {
		return slices.Contains(list, "*") || slices.Contains(list, name)
	}
	host, _, err := net.SplitHostPort(r.Host)
	if err != nil {
		host = r.Host
	}
	if len(cfg.Hosts) > 0 && !allows(cfg.Hosts, host) {
		http.Error(w, "steadyhand: the host "+host+" is not in --host-whitelist", http.StatusMisdirectedRequest)
		return false
	}
	origin := r.Header.Get("Origin")
	if origin == "" {
		return true
	}
	if !allows(cfg.Origins, origin) {
		http.Error(w, "steadyhand: the origin "+origin+" is not in --cors", http.StatusForbidden)
		return false
	}
	w.Header().Set("Vary", "Origin")
	w.Header().Set("Access-Control-Allow-Origin", origin)
	w.Header().Set("Access-Control-Allow-Methods", "POST")
	w.Header().Set("Access-Control-Allow-Headers", "accept, content-type, authorization, "+api.RequestIDKey)
	return r.Method != http.MethodOptions
}

// callerOf returns the context that the request would have had as a gRPC call.
func callerOf(r *http.Request) context.Context {
	md := metadata.MD{}
	for name, values := range r.Header {
		name = strings.ToLower(name)
		if key, prefixed := strings.CutPrefix(name, "grpc-metadata-"); prefixed || name == "authorization" || name == api.RequestIDKey || name == service.TraceParentKey {
			md.Append(key, values...)
		}
	}
	return metadata.NewIncomingContext(r.Context(), md)
}

// arrivalOf returns when a request came, as package arrival has that.
func arrivalOf(r *http.Request) time.Duration {
	if conn, ok := r.Context().Value(progressKey{}).(interface{ Arrival() time.Duration }); ok {
		return conn.Arrival()
	}
	return 0
}

// ConnContext must be that of the http.Server. It records the connection's address, which
// carries the client's certificate.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	if c, ok := conn.(interface{ HungUp() bool }); ok {
		ctx = locks.WithHangUpCheck(ctx, c.HungUp)
	}
	ctx = context.WithValue(ctx, strangersRequestsKey{}, new(atomic.Int64))
	ctx = context.WithValue(ctx, progressKey{}, conn)
	return peer.NewContext(ctx, &peer.Peer{Addr: conn.RemoteAddr()})
}

// StreamContext is for a request over HTTP/2, whose response makes progress apart from its connection.
func StreamContext(ctx context.Context, response interface{ Written() int64 }) context.Context {
	return context.WithValue(ctx, progressKey{}, response)
}
