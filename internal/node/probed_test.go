package node

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

type caughtUp struct{ service.Backend }

func (caughtUp) Status() (*service.Status, <-chan struct{}) {
	return &service.Status{Serving: true}, nil
}

func TestProbesDoNotPassWhileCallsAreStillTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, serving := probed{caughtUp{}, newReadiness(slog.New(slog.DiscardHandler))}, &service.Status{Serving: true}
		p.readiness.observe(serving, etcdapi.Shedding)
		if status, _ := p.Status(); status.Serving {
			t.Error("a replica that sheds its clients passes for ready")
		}
		time.AfterFunc(20*time.Millisecond, func() { p.readiness.observe(serving, etcdapi.Welcoming) })
		if status, _ := p.Status(); !status.Serving {
			t.Error("a probe did not wait for the announcement")
		}
	})
}

func TestReadyzFailsWhileCallsAreStillTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{clientQueue: newClientQueue(1<<20, 1<<20), readiness: newReadiness(slog.New(slog.DiscardHandler))}
		n.status.Store(&publishedStatus{Status: &service.Status{Serving: true, Leader: 1}})
		answer := httptest.NewRecorder()
		n.httpHandler(nil).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/readyz/serializable_read", nil))
		if answer.Code != http.StatusServiceUnavailable || !strings.Contains(answer.Body.String(), "not yet taking calls") {
			t.Errorf("the probe got %d: %s", answer.Code, answer.Body)
		}
	})
}
