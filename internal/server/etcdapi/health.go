package etcdapi

import (
	"context"
	"sync"
	"sync/atomic"
	"unsafe"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/server/h2"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// NotSlowService names the gRPC health service that also fails while this server is slow. The unnamed service fails only
// while the server cannot answer.
//
// A client that watches this service makes no calls on a connection where it fails. So it fails only in the stances Slow and Starved,
// which need the word of other servers: a majority's verdict on a replica, which covers a minority at most, or the replicas' report
// that half of the relays are well. It passes at a server that is cut off, since all may be, and they can still serve local reads.
const NotSlowService = "steadyhand.NotSlow"

// A healthService is one of the names that a health check may ask for.
type healthService uint8

const (
	unknownService healthService = iota
	unnamedService
	notSlowService
)

var healthServices = map[string]healthService{"": unnamedService, NotSlowService: notSlowService}

func (m Mode) failsHealthCheck() bool { return m == Slow || m == Starved }

func (s *Server) healthOf(service healthService) healthpb.HealthCheckResponse_ServingStatus {
	switch st, _ := s.backend.Status(); {
	case service == unknownService:
		return healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	case !st.Serving, service == notSlowService && s.callGate.stance().failsHealthCheck():
		return healthpb.HealthCheckResponse_NOT_SERVING
	}
	return healthpb.HealthCheckResponse_SERVING
}

func (s *Server) checkHealth(req *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	service := healthServices[req.Service]
	if service == unknownService {
		return nil, status.Error(codes.NotFound, "unknown service")
	}
	return &healthpb.HealthCheckResponse{Status: s.healthOf(service)}, nil
}

// healthWatches has a server's open health watches, and wakes those whose clients are due a new status.
type healthWatches struct {
	open          sync.Map      // the keys are *healthWatch
	stanceChanged chan struct{} // has room for one signal
}

func (h *healthWatches) run(ctx context.Context, s *Server) {
	for {
		_, changed := s.backend.Status()
		for key := range h.open.Range {
			if w := key.(*healthWatch); w.isOutdated() {
				w.stream.Wake(poll.Prompt)
			}
		}
		select {
		case <-changed:
		case <-h.stanceChanged:
		case <-ctx.Done():
			return
		}
	}
}

// A healthWatch is the h2.Handler of a Health.Watch stream.
//
// gRPC opens one on every connection, before any login and without credentials, and uses no connection on which it is refused.
// So it has no goroutine, and fits in the room that each connection has to itself.
type healthWatch struct {
	*generation
	stream duplex
	remote *h2.Stream // nil for a local caller

	requested bool
	service   healthService // fixed before the watch is listed in healthWatches
	told      atomic.Int32  // the latest status that was sent
}

func (g *generation) healthWatchMethod() h2.Method {
	return h2.Method{Streaming: true, Unrepeated: true, HandlerBytes: int(unsafe.Sizeof(healthWatch{})), Start: func(s *h2.Stream) {
		defer g.contain(s.Finish)
		if err := g.admit(s.Values()); err != nil {
			s.Finish(err)
			return
		}
		s.Handle(&healthWatch{generation: g, stream: s, remote: s})
	}}
}

// watchHealth serves a local caller.
func (g *generation) watchHealth(stream grpc.ServerStream) error {
	d := newLocalDuplex(stream)
	return g.serveLocally(stream.Context(), d, &healthWatch{generation: g, stream: d})
}

func (w *healthWatch) Close() { w.healthWatches.open.Delete(w) }

func (w *healthWatch) isOutdated() bool { return int32(w.healthOf(w.service)) != w.told.Load() }

func (w *healthWatch) Step() {
	defer w.contain(w.stream.Finish)
	if err := w.advance(); err != nil {
		w.stream.Finish(err)
	}
}

// advance returns why the stream ends, if it does.
func (w *healthWatch) advance() error {
	if w.isRetired() {
		return errTryElsewhere
	}
	if !w.requested {
		data, found, err := w.stream.Poll()
		if !found {
			return err
		}
		req := new(healthpb.HealthCheckRequest)
		if err := decodeRequest(data, req); err != nil {
			return err
		}
		w.requested, w.service = true, healthServices[req.Service]
		w.healthWatches.open.Store(w, nil)
	}
	// A change that comes while told is being replaced wakes nobody, so look again afterwards.
	for w.isOutdated() && w.stream.Drained() {
		if err := w.tell(w.healthOf(w.service)); err != nil {
			return err
		}
	}
	return nil
}

// tell sends a status. gRPC then moves only new calls, so a failure of NotSlowService also ends the watches of keys
// that are open on the connection: see watches.considerLeaving. A proxy's connection has other clients' watches too.
func (w *healthWatch) tell(now healthpb.HealthCheckResponse_ServingStatus) error {
	parts, err := marshal(&healthpb.HealthCheckResponse{Status: now})
	if err != nil {
		return err
	}
	w.told.Store(int32(now))
	w.stream.Push(parts...)
	if w.service == notSlowService && now == healthpb.HealthCheckResponse_NOT_SERVING && w.remote != nil && !w.remote.SharesConn() {
		visitOf(w.remote).failedChecks.Add(1)
		w.remote.WakeConn()
	}
	return nil
}
