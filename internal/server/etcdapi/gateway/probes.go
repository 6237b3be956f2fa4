package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

// probeTimeout is how long a probe waits for its read.
const probeTimeout = 5 * time.Second

// notSlowCheck runs only if it is asked for. /readyz is also a startup probe, whose failure kills the replica.
const notSlowCheck = "not_slow"

// A check is one named condition of /livez or /readyz.
type check struct {
	name string
	run  func(context.Context) error
}

// AddProbes serves /version, /health, /livez and /readyz. They need no credentials, and answer
// even while the replica sends its clients away.
func AddProbes(mux *http.ServeMux, backend service.Backend) {
	p := prober{backend}
	mux.HandleFunc("OPTIONS /{$}", func(http.ResponseWriter, *http.Request) {}) // HAProxy's check, if it is given no path
	addProbe(mux, "/version", func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, http.StatusOK, map[string]string{
			"etcdserver": etcdapi.Version, "etcdcluster": etcdapi.StorageVersion, "storage": etcdapi.StorageVersion,
		})
	})
	addProbe(mux, "/health", p.health)
	addChecks(mux, "/livez", check{"serializable_read", p.alive})
	addChecks(mux, "/readyz",
		check{"serializable_read", func(ctx context.Context) error { return p.read(ctx, true) }},
		check{"linearizable_read", func(ctx context.Context) error { return p.read(ctx, false) }},
		check{"data_corruption", func(context.Context) error { return p.alarm(pb.AlarmType_NOSPACE.String()) }},
		check{"non_learner", p.notLearner},
		check{notSlowCheck, p.notSlow})
}

// addProbe treats the methods as etcd does, except that it takes HEAD too.
func addProbe(mux *http.ServeMux, path string, probe http.HandlerFunc) {
	mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		switch r.Method {
		case http.MethodGet, http.MethodHead:
			probe(w, r)
		case http.MethodOptions: // passes, whatever the replica's health
		default:
			w.Header().Set("Allow", "GET, HEAD, OPTIONS")
			http.Error(w, http.StatusText(http.StatusMethodNotAllowed), http.StatusMethodNotAllowed)
		}
	})
}

// addChecks serves the checks together at path, and each alone below it.
func addChecks(mux *http.ServeMux, path string, checks ...check) {
	addProbe(mux, path, func(w http.ResponseWriter, r *http.Request) {
		unasked := func(c check) bool {
			return c.name == notSlowCheck && !slices.Contains(r.URL.Query()["include"], c.name)
		}
		runChecks(slices.DeleteFunc(slices.Clone(checks), unasked)...)(w, r)
	})
	for _, c := range checks {
		addProbe(mux, path+"/"+c.name, runChecks(c))
	}
}

func runChecks(checks ...check) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var report strings.Builder
		failed, query := false, r.URL.Query()
		for _, c := range checks {
			if slices.Contains(query["exclude"], c.name) {
				continue
			}
			if err := c.run(r.Context()); err != nil {
				failed = true
				fmt.Fprintf(&report, "[-]%s failed: %v\n", c.name, err)
			} else {
				fmt.Fprintf(&report, "[+]%s ok\n", c.name)
			}
		}
		switch {
		case failed:
			http.Error(w, report.String(), http.StatusServiceUnavailable)
		case query.Has("verbose"):
			fmt.Fprintln(w, report.String()+"ok")
		default:
			fmt.Fprintln(w, "ok")
		}
	}
}

func writeJSON(w http.ResponseWriter, code int, body map[string]string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(code)
	text, _ := json.Marshal(body) // Strings cannot fail. No newline follows, since checks compare the whole body.
	_, _ = w.Write(text)
}

type prober struct{ service.Backend }

func (p prober) health(w http.ResponseWriter, r *http.Request) {
	code, reason := http.StatusOK, ""
	respond := func(ctx context.Context) error { return p.read(ctx, false) }
	if r.URL.Query().Get("serializable") == "true" { // the liveness probe from before /livez
		respond = p.alive
	}
	if err := cmp.Or(p.alarm(r.URL.Query()["exclude"]...), respond(r.Context())); err != nil {
		code, reason = http.StatusServiceUnavailable, err.Error()
	}
	writeJSON(w, code, map[string]string{"health": strconv.FormatBool(code == http.StatusOK), "reason": reason})
}

// alarm fails if there is one of a type that is not excluded.
func (p prober) alarm(exclude ...string) error {
	st, _ := p.Status()
	for _, a := range st.Alarms {
		if !slices.Contains(exclude, a.Type.String()) {
			return errors.New("ALARM " + a.Type.String())
		}
	}
	return nil
}

// alive fails only if one of the replica's loops is stuck. A replica that is catching up, or refusing calls
// under overload, would be set back by a restart.
func (p prober) alive(ctx context.Context) error {
	if st, _ := p.Status(); st.Stuck { // It may have stopped serving, and then no read would wait.
		return errors.New("the state loop is stuck")
	}
	if err := p.read(ctx, true); errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

func (p prober) notLearner(context.Context) error {
	st, _ := p.Status()
	if slices.ContainsFunc(st.Members, func(m service.Member) bool { return m.ID == st.MemberID && m.Learner && !m.Standby }) {
		return errors.New("this replica is a learner")
	}
	return nil
}

// notSlow lets a load balancer do for its clients what the replica does for those that it can reach.
func (p prober) notSlow(context.Context) error {
	st, _ := p.Status()
	for _, m := range st.Members {
		if m.ID == st.MemberID && m.Lasting {
			return fmt.Errorf("%s: %s", m.Slow, m.Evidence)
		}
	}
	return nil
}

func (p prober) read(ctx context.Context, serializable bool) error {
	if st, _ := p.Status(); !st.Serving || !serializable && st.Leader == 0 {
		return errors.New(cmp.Or(st.PublicWaiting(), "there is no leader"))
	} else if !serializable && st.Stalled { // Reads need no disk, so one would pass.
		return errors.New("no write has completed for several seconds")
	} else if !serializable && st.Shedding {
		return errors.New("this relay is short of CPU, and others are well")
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	body, _ := proto.Marshal(&pb.RangeRequest{Key: []byte{0}, CountOnly: true, Serializable: serializable})
	answer := make(chan error, 1)
	p.Submit(&service.Call{
		Command: &api.Command{Op: api.Op_OP_RANGE, Body: body},
		Tenant:  etcdapi.AddressOf(ctx),
		Timeout: probeTimeout,
		Done:    func(a service.Answer) { answer <- a.Err },
	})
	select {
	case err := <-answer:
		// A probe has no user. That the store refuses it shows that the store answers.
		if code := status.Code(err); code == codes.InvalidArgument || code == codes.PermissionDenied || code == codes.Unauthenticated {
			return nil
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
