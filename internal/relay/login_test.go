package relay_test

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestARelayPassesOnThatATokenIsUnconfirmed(t *testing.T) {
	c, _ := withRoot(t, 3)
	url, _ := startRelayTo(t, c.Endpoints()[:1])
	cli := connect(t, clientv3.New, url, "root")
	c.Kill(1)
	c.Kill(2)
	login, err := cli.Authenticate(metadata.AppendToOutgoingContext(patient(t), api.AllowStaleKey, "true"), "root", "root")
	if must(t, err); !strings.HasSuffix(login.Token, service.Unconfirmed) {
		t.Errorf("without a quorum, the token is %q", login.Token)
	}
}

func TestGuessesAreNotCheckedOnceTheirSenderHasHungUp(t *testing.T) {
	c, ctx := localtest.StartWith(t, local.Config{Replicas: 1, Metrics: true, Flags: []string{"--bcrypt-cost=11"}}), patient(t)
	check := func(_ any, err error) { t.Helper(); must(t, err) }
	admin := connect(t, clientv3.New, c.Endpoints()[0], "")
	began := time.Now()
	check(admin.UserAdd(ctx, "root", "root"))
	// The queue cannot move until a check and its rest are over, which takes five runs of bcrypt. Under the race
	// detector each of those takes seconds. To check all the guesses would take hundreds.
	patience := max(20*time.Second, 30*time.Since(began))
	check(admin.UserGrantRole(ctx, "root", "root"))
	check(admin.AuthEnable(ctx))
	url, _ := startRelay(t, c)
	for name, dial := range libraries {
		t.Run(name, func(t *testing.T) {
			guesser := connect(t, dial, url, "")
			var guesses sync.WaitGroup
			for range 900 {
				guesses.Go(func() { _, _ = guesser.Authenticate(t.Context(), "root", "wrong") })
			}
			awaitPasswordChecks(t, c.MetricsURL(0), true, patience)
			time.Sleep(300 * time.Millisecond) // for more to reach the relay
			guesser.Close()
			guesses.Wait()
			awaitPasswordChecks(t, c.MetricsURL(0), false, patience)
		})
	}
}

// awaitPasswordChecks returns once some are queued at a replica, or none.
func awaitPasswordChecks(t *testing.T, url string, queued bool, patience time.Duration) {
	t.Helper()
	some := regexp.MustCompile(`steadyhand_queue_depth{.*"password_checks".*} [1-9]`)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		response, err := http.Get(url + "/metrics")
		must(t, err)
		metrics, err := io.ReadAll(response.Body)
		response.Body.Close()
		if must(t, err); some.Match(metrics) == queued {
			return
		}
	}
	t.Fatalf("passwords wait to be checked: %v, want %v", !queued, queued)
}
