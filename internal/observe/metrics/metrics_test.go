package metrics

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

type fixed struct {
	status  service.Status
	figures service.Figures
}

func (f *fixed) Status() (*service.Status, <-chan struct{}) { return &f.status, nil }
func (f *fixed) Figures() *service.Figures                  { return &f.figures }

func TestAScrape(t *testing.T) {
	source := &fixed{status: service.Status{MemberID: 1, Leader: 1, Applied: 50, Members: []service.Member{
		{ID: 1, Name: "a", Applied: 51}, {ID: 2, Name: "b", Applied: 40, Slow: "disk"},
		// None of these may spoil the scrape.
		{ID: 3}, {ID: 4}, {ID: 5, Name: "twin"}, {ID: 6, Name: "twin"}, {ID: 7, Name: "\xff"},
	}}}
	source.figures.Queues = []service.Queue{service.Bytes("peer_log", 3, 8).For(2), service.Items("sessions", 1, 1).Retaining()}
	for _, took := range []time.Duration{time.Millisecond, 17 * time.Millisecond, 25 * time.Millisecond, 26 * time.Millisecond, time.Minute} {
		source.figures.Writes.Add(took)
	}
	response := httptest.NewRecorder()
	Handler(source).ServeHTTP(response, httptest.NewRequest("GET", "/metrics", nil))
	for _, want := range []string{
		`etcd_server_is_leader 1`,
		`steadyhand_member_slow{member="b",resource="disk"} 1`,
		`steadyhand_member_slow{member="b",resource="cpu"} 0`,
		`steadyhand_member_slow{member="6",resource="cpu"} 0`,
		`steadyhand_member_lag_entries{member="a"} 0`,
		`steadyhand_member_lag_entries{member="b"} 10`,
		`steadyhand_request_duration_seconds_bucket{kind="write",le="0.025"} 3`,
		`steadyhand_request_duration_seconds_bucket{kind="write",le="10"} 4`,
		`steadyhand_request_duration_seconds_count{kind="write"} 5`,
		`steadyhand_queue_depth{peer="b",queue="peer_log",retains="false",unit="bytes"} 3`,
		`steadyhand_queue_limit{peer="",queue="sessions",retains="true",unit="items"} 1`,
	} {
		if !strings.Contains(response.Body.String(), "\n"+want+"\n") {
			t.Errorf("no line %s", want)
		}
	}
	if t.Failed() {
		t.Log(response.Body)
	}
}

// etcd's alert on growth would take a quota of 0 for one that is about to be passed.
func TestAReplicaThatDoesNotKnowItsQuotaShowsNone(t *testing.T) {
	response := httptest.NewRecorder()
	Handler(new(fixed)).ServeHTTP(response, httptest.NewRequest("GET", "/metrics", nil))
	text := response.Body.String()
	if !strings.Contains(text, "etcd_server_has_leader 0") || strings.Contains(text, "etcd_server_quota_backend_bytes") {
		t.Error("it shows a quota, or nothing at all")
	}
}
