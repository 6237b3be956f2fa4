package main

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestNoJSONCallActsOnARoundedNumber(t *testing.T) {
	t.Parallel()
	const rounded = "may have been rounded"
	c := localtest.Start(t, 1)
	relay, err := c.StartRelay("relay")
	must(t, err)
	defer relay.Close()
	must(t, relay.WaitServing(patient(t)))
	for _, call := range []struct{ path, body, want string }{
		{"watch", `{"create_request":{"key":"YQ==","start_revision":1.7994744000001e+15}}`, rounded},
		{"watch", `{"createRequest":{"key":"YQ==","startRevision":"1.7994744E15"}}` + strings.Repeat(" ", 8<<10), rounded},
		{"kv/range", `{"key":"YQ==","min_mod_revision":1.79947440000006e+15}`, rounded},
		{"kv/compaction", `{"revision":1.7994744000001e+15}`, rounded},
		{"kv/txn", `{"success":[{"request_txn":{"compare":[{"key":"YQ==","target":"MOD","mod_revision":1.7994744000001e+15}]}}]}`, rounded},
		{"lease/revoke", `{"ID":-7.5878616398342e+18}`, rounded},
		{"lease/keepalive", `{"ID":7.5878616398342e+18}`, rounded},

		{"watch", `{"create_request":{"key":"YQ==","start_revision":1.799474400000061e+15}}`, `"created":true`},
		{"lease/grant", `{"TTL":1e3}`, `"TTL":"1000"`},
		{"lease/timetolive", `{"ID":1799474400000100.0}`, `"ID":"1799474400000100"`},
		{"kv/put", `{"key":"1e15","value":"2e15","unknown":1e15}`, `"revision":`},
	} {
		for _, endpoint := range []string{c.Endpoints()[0], relay.Endpoint()} {
			request, err := http.NewRequestWithContext(patient(t), http.MethodPost, "http://"+endpoint+"/v3/"+call.path, strings.NewReader(call.body))
			must(t, err)
			response, err := http.DefaultClient.Do(request)
			must(t, err)
			first, _ := bufio.NewReader(response.Body).ReadString('\n')
			must(t, response.Body.Close())
			if !strings.Contains(first, call.want) {
				t.Errorf("%s %.120s: got %s, want %q", call.path, call.body, first, call.want)
			}
		}
	}
}
