package main

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local"
)

// B2531. The strangers' share of so small a relay holds about 20 streams.
func TestUsersOpenJSONWatchesAtARelayThatHasNotSeenTheirTokens(t *testing.T) {
	c, root := withPasswords(t, local.Config{Replicas: 1})
	t.Setenv("GOMEMLIMIT", "144MiB")
	relay, err := c.StartRelay("relay")
	must(t, err)
	t.Cleanup(relay.Close)
	ctx := patient(t)
	must(t, relay.WaitServing(ctx))
	for i := range 50 {
		user := fmt.Sprint("user", i)
		must(t, failure(root.UserAdd(ctx, user, "secret")))
		must(t, failure(root.UserGrantRole(ctx, user, "root")))
		login, err := root.Authenticate(ctx, user, "secret")
		must(t, err)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+relay.Endpoint()+"/v3/watch", strings.NewReader(`{"create_request":{"key":"aw=="}}`))
		must(t, err)
		request.Header.Set("Authorization", login.Token)
		response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The watch stays open until the test ends.
		must(t, err)
		t.Cleanup(func() { response.Body.Close() })
		if line, err := bufio.NewReader(response.Body).ReadString('\n'); !strings.Contains(line, `"created":true`) {
			t.Fatalf("watch %d: %q, %v", i, line, err)
		}
	}
}
