package differential

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

// An exchange is an HTTP request. Of an endless answer, only so many messages are read.
type exchange struct {
	method, path, body string
	messages           int
}

func TestGateway(t *testing.T) {
	t.Parallel()
	etcd, steady := target.Etcd(t, target.Options{Gateway: true})[0], target.Steadyhand(t, target.Options{Gateway: true})[0]
	post := func(path, body string) exchange { return exchange{"POST", "/v3/" + path, body, 100} }
	const leader = `"leader": {"name": "ZQ==", "key": "ZS83", "rev": 7, "lease": 7}`
	for _, e := range []exchange{
		{"GET", "/health", "", 1},
		{"GET", "/health?serializable=true", "", 1},
		post("lease/grant", `{"ID": 7, "TTL": "600"}`),
		post("kv/put", `{"key": "YQ==", "value": "MQ==", "lease": 7, "unknown": true}`),
		post("kv/put", `{"key": "YQ==", "value": "Mg==", "prevKv": true}`),
		post("kv/range", `{"key": "AA==", "range_end": "AA==", "sort_order": "DESCEND"}`),
		{"POST", "/v3beta/kv/range", `{"key": "eg=="}`, 1},
		post("kv/txn", `{"compare": [{"key": "YQ==", "target": "VERSION", "version": 2}], "success": [{"request_delete_range": {"key": "YQ=="}}]}`),
		post("kv/deleterange", `{"key": "YQ=="}`),
		{"POST", "/v3/watch", `{"create_request": {"key": "YQ==", "start_revision": 1}}`, 2},
		post("kv/compaction", `{"revision": 3}`),
		post("lease/keepalive", `{"ID": 7} {"ID": 8} {"ID": 7}`),
		post("lease/leases", `{}`),
		post("kv/lease/timetolive", `{"ID": 8}`),
		post("lock/lock", `{"name": "bA==", "lease": 7}`),
		post("lock/unlock", `{"key": "bC83"}`),
		post("election/campaign", `{"name": "ZQ==", "lease": 7, "value": "MQ=="}`),
		post("election/proclaim", `{`+leader+`, "value": "Mg=="}`),
		post("election/leader", `{"name": "ZQ=="}`),
		{"POST", "/v3/election/observe", `{"name": "ZQ=="}`, 1},
		post("election/resign", `{`+leader+`}`),
		post("lease/revoke", `{"ID": 7}`),

		post("election/leader", `{"name": "ZQ=="}`),
		post("lease/revoke", `{"ID": 7}`),
		post("kv/range", `{"key": "YQ==", "revision": 2}`),
		post("kv/put", ``),
		post("kv/put", `{"key": `),
		post("kv/put", `{"key": "YQ==", "value": "`+strings.Repeat("AAAA", 550_000)+`"}`),
		post("kv/nothing", `{}`),
		{"GET", "/v3/kv/range", "", 1},
	} {
		if diff := cmp.Diff(e.with(t, etcd), e.with(t, steady)); diff != "" {
			t.Errorf("%s %s %.100s (-etcd +Steadyhand):\n%s", e.method, e.path, e.body, diff)
		}
	}
}

// with returns the status, and then the messages.
func (e exchange) with(t *testing.T, endpoint string) []any {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, e.method, "http://"+endpoint+e.path, strings.NewReader(e.body))
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	answer := []any{resp.Status}
	for body := json.NewDecoder(resp.Body); len(answer) <= e.messages && body.More(); {
		var message any
		if err := body.Decode(&message); err != nil {
			t.Fatalf("%s: %v", e.path, err)
		}
		maskIDs(message)
		answer = append(answer, message)
	}
	if ctx.Err() != nil {
		t.Fatalf("%s did not end", e.path)
	}
	return answer
}

func maskIDs(message any) {
	fields, _ := message.(map[string]any)
	for name, value := range fields {
		if maskIDs(value); name == "cluster_id" || name == "member_id" || name == "raft_term" {
			fields[name] = "some"
		}
	}
}
