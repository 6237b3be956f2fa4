// Package h2spec runs h2spec, the conformance suite for HTTP/2, against Steadyhand and etcd.
package h2spec

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/summerwind/h2spec/config"
	"github.com/summerwind/h2spec/generic"
	"github.com/summerwind/h2spec/hpack"
	"github.com/summerwind/h2spec/http2"
	"github.com/summerwind/h2spec/spec"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// patience is how long a case waits for a frame. The cases run side by side, so it is paid about once.
const patience = 5 * time.Second

func TestMain(m *testing.M) { localtest.Main(m) }

// etcd is run only for comparison: whatever it passes, Steadyhand must pass.
func TestSteadyhandPassesEveryCase(t *testing.T) {
	etcd := run(t, target.Etcd(t, target.Options{})[0])
	ours := run(t, target.Steadyhand(t, target.Options{})[0])
	for _, name := range slices.Sorted(maps.Keys(ours)) {
		if err := ours[name]; err != nil && !target.IsControl() {
			t.Errorf("%s: %v\nWith etcd: %v", name, err, etcd[name])
		}
	}
	t.Logf("Steadyhand: %s", summary(ours))
	t.Logf("etcd: %s", summary(etcd))
}

func summary(results map[string]error) string {
	passed, skipped := 0, 0
	for _, err := range results {
		if err == nil {
			passed++
		} else if errors.Is(err, spec.ErrSkipped) {
			skipped++
		}
	}
	return fmt.Sprintf("%d of %d passed, %d skipped", passed, len(results), skipped)
}

// run returns the outcome of every case, by name. Each has a connection of its own.
func run(t *testing.T, endpoint string) map[string]error {
	host, port, err := net.SplitHostPort(strings.TrimPrefix(endpoint, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	cfg := &config.Config{Host: host, Path: "/", Timeout: patience, MaxHeaderLen: 4000}
	cfg.Port, _ = strconv.Atoi(port)

	cases := map[string]*spec.TestCase{}
	for _, group := range []*spec.TestGroup{generic.Spec(), http2.Spec(), hpack.Spec()} {
		collect(group, cases)
	}
	results := map[string]error{}
	var mu sync.Mutex
	var running sync.WaitGroup
	for name, c := range cases {
		running.Go(func() {
			conn, err := spec.Dial(cfg)
			if err == nil {
				defer conn.Close()
				err = c.Run(cfg, conn)
			}
			mu.Lock()
			defer mu.Unlock()
			results[name] = err
		})
	}
	running.Wait()
	return results
}

func collect(group *spec.TestGroup, into map[string]*spec.TestCase) {
	for i, c := range group.Tests {
		into[fmt.Sprintf("%s/%d (%s)", group.ID(), i+1, c.Desc)] = c
	}
	for _, child := range group.Groups {
		collect(child, into)
	}
}
