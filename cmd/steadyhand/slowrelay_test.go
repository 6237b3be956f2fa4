package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

func namedRelay(t *testing.T, c *local.Cluster, name string) *local.Relay {
	r, err := c.StartRelay(name)
	must(t, err)
	t.Cleanup(r.Close)
	must(t, r.WaitServing(patient(t)))
	return r
}

// awaitReport waits for a report that has a text, and returns it.
func awaitReport(t *testing.T, c *local.Cluster, want string) (report *survey.Report) {
	t.Helper()
	eventually(t, func() error {
		var text strings.Builder
		report = survey.Summarize(survey.Ask(t.Context(), c.Endpoints(), survey.Access{}, time.Second))
		must(t, report.WriteText(&text))
		return holds(text.String(), want)
	})
	return report
}

func awaitPage(t *testing.T, place, want string) {
	t.Helper()
	eventually(t, func() error {
		_, page := overHTTP(t, http.MethodGet, place, "")
		return holds(page, want)
	})
}

func holds(text, want string) error {
	if !strings.Contains(text, want) {
		return fmt.Errorf("%q is not in:\n%s", want, text)
	}
	return nil
}

func TestAFrozenRelayIsAFindingAndOneThatHasRestartedIsNot(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	relay := namedRelay(t, c, "edge")
	awaitReport(t, c, "\nedge ")
	must(t, relay.Pause())
	if awaitReport(t, c, "The relay edge has been silent").Healthy {
		t.Error("all is said to be well")
	}
	awaitPage(t, c.Endpoints()[0]+"/metrics", `steadyhand_relay_verdict{relay="edge",verdict="silent"} 1`)
	must(t, relay.Resume())
	must(t, relay.Restart(patient(t)))
	awaitReport(t, c, "The cluster is healthy")
}

// starve lets a relay run for a tenth of the time, until feed is called.
func starve(t *testing.T, relay *local.Relay) (feed func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var starving sync.WaitGroup
	starving.Go(func() {
		for ctx.Err() == nil {
			_ = relay.Pause()
			time.Sleep(90 * time.Millisecond)
			_ = relay.Resume()
			time.Sleep(10 * time.Millisecond)
		}
	})
	return func() { cancel(); starving.Wait() }
}

// keepWriting fails the test if any write does, until stop is called.
func keepWriting(t *testing.T, cli *clientv3.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writing sync.WaitGroup
	writing.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			limited, done := context.WithTimeout(t.Context(), 5*time.Second)
			if _, err := cli.Put(limited, "k", time.Now().String()); err != nil { // The same call again would seem to have come back.
				t.Errorf("a client of %v got %v", cli.Endpoints(), err)
			}
			done()
		}
	})
	return func() { cancel(); writing.Wait() }
}

func TestAStarvedRelayShedsOnlyTheClientsThatHaveAnother(t *testing.T) {
	c := localtest.Start(t, 1)
	hungry := namedRelay(t, c, "hungry")
	defer keepWriting(t, connectStock(t, []string{hungry.Endpoint()}))()
	defer keepWriting(t, connect(t, hungry.Endpoint()))()
	feed := starve(t, hungry)
	defer feed()

	if awaitReport(t, c, "The relay hungry is short of CPU").Healthy {
		t.Error("all is said to be well")
	}
	time.Sleep(2 * time.Second)
	if code, why := overHTTP(t, http.MethodGet, hungry.Endpoint()+"/readyz", ""); code != http.StatusOK {
		t.Errorf("the only relay is not ready: %s", why)
	}

	other := namedRelay(t, c, "other")
	mobile := connectStock(t, []string{hungry.Endpoint(), other.Endpoint()})
	mobile.ActiveConnection().Connect() // It would wait for its first call.
	awaitPage(t, hungry.Endpoint()+"/metrics", `steadyhand_relay_clients{protocol="etcd"} 2`)
	defer keepWriting(t, mobile)()
	awaitPage(t, hungry.Endpoint()+"/readyz", "short of CPU")
	awaitPage(t, hungry.Endpoint()+"/metrics", `steadyhand_relay_clients{protocol="etcd"} 1`)
	awaitPage(t, hungry.Endpoint()+"/livez", "ok")

	feed()
	awaitPage(t, hungry.Endpoint()+"/metrics", `steadyhand_relay_clients{protocol="etcd"} 2`)
	awaitReport(t, c, "The cluster is healthy")
}
