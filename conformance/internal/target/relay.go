package target

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// Relay starts a relay in front of a cluster, and returns its endpoint once it serves.
func Relay(t *testing.T, replicas []string) []string {
	t.Helper()
	if *control {
		return replicas
	}
	// Another test may take the port before the relay does, and then a new one is tried.
	for range 10 {
		address := freeAddress(t)
		if startRelay(t, address, replicas) {
			return []string{address}
		}
	}
	t.Fatal("the relay did not start")
	return nil
}

// startRelay reports false if the relay exits before it serves.
func startRelay(t *testing.T, address string, replicas []string) bool {
	cmd := exec.CommandContext(t.Context(), localtest.Binary(t), "relay",
		"--endpoints", strings.Join(replicas, ","), "--listen-client-urls", "http://"+address)
	err := cmd.Start()
	if err != nil {
		t.Fatal(err)
	}
	exited := make(chan struct{})
	go func() {
		_ = cmd.Wait() // It is killed when the test ends.
		close(exited)
	}()
	t.Cleanup(func() { <-exited })
	giveUp := time.After(time.Minute)
	for {
		select {
		case <-exited:
			return false
		case <-giveUp:
			t.Fatal("the relay does not serve")
		case <-time.After(20 * time.Millisecond):
		}
		status, err := client.Inspect(t.Context(), address, nil)
		if err == nil && status.Serving && len(status.Members) == 0 { // A replica would name members.
			return true
		}
	}
}
