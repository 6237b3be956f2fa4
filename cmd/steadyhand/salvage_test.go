package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/node"
)

// No real command is known to kill a replica, so these replicas are the test program itself, which dies
// of any command that has a certain word in it. A file NAME.immune beside its data folder lets a replica survive.
// If the death is "hang", only one with NAME.slow is harmed.
const (
	deathVariable = "STEADYHAND_TEST_DEATH"
	poison        = "hemlock"
)

func servePoisonable(death string) {
	var self string
	cmd := serveCommand(func(ctx context.Context, cfg node.Config) error {
		if _, err := os.Stat(self + ".immune"); err == nil {
			return node.Run(ctx, cfg)
		}
		cfg.BeforeCommand = func(c *api.Command) {
			if !bytes.Contains(c.Body, []byte(poison)) {
				return
			}
			if death == "hang" {
				if _, err := os.Stat(self + ".slow"); err == nil {
					time.Sleep(time.Hour)
				}
				return
			}
			// Let the news of the commit reach the other replicas, and the disk.
			time.Sleep(100 * time.Millisecond)
			if death == "kill" {
				_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // as the kernel does for want of memory
				select {}
			}
			panic("poisoned")
		}
		return node.Run(ctx, cfg)
	})
	args := os.Args[2:]
	for i, arg := range args {
		if arg == "--data-dir" {
			self = args[i+1]
		}
	}
	cmd.SetArgs(args)
	ctx, stop := context.WithCancel(context.Background())
	fmt.Fprintln(os.Stderr, cmd.ExecuteContext(ctx))
	stop()
	os.Exit(1)
}

func startPoisonable(t *testing.T, replicas int, death string) *local.Cluster {
	program, err := filepath.Abs(os.Args[0])
	must(t, err)
	c, err := local.Start(local.Config{Binary: program, Replicas: replicas, Env: []string{deathVariable + "=" + death}})
	must(t, err)
	t.Cleanup(func() {
		for i := 0; t.Failed() && i < replicas; i++ {
			t.Logf("log of %s:\n%s", c.Name(i), c.Log(i))
		}
		must(t, c.Stop())
	})
	must(t, c.WaitServing(patient(t)))
	return c
}

// sendPoison returns the identity of a write that a replica has died of.
func sendPoison(t *testing.T, c *local.Cluster) client.Identity {
	ctx, cancel := context.WithCancel(patient(t))
	defer cancel()
	go func() {
		for ctx.Err() == nil && c.Crashed() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
	}()
	_, err := connect(t, c.Endpoints()...).Put(ctx, "bad", poison)
	unknown, ok := errors.AsType[*client.UnknownOutcomeError](err)
	if !ok {
		t.Fatalf("the poison gave %v", err)
	}
	return unknown.Identity
}

// findCulprit restarts replicas as they die, like a supervisor, until one names the command.
func findCulprit(t *testing.T, c *local.Cluster, words string) (place string) {
	advice := regexp.MustCompile(words + ` while applying command 1 of entry \d+ \(OP_PUT, .*--without (\S+)`)
	eventually(t, func() error {
		for i := range c.Endpoints() {
			if found := advice.FindStringSubmatch(c.Log(i)); found != nil {
				place = found[1]
				return nil
			}
			if syscall.Kill(c.PID(i), 0) != nil {
				must(t, c.Restart(i))
			}
		}
		return errors.New("no replica has named the command")
	})
	return place
}

func TestACommandThatKillsTheReplicasIsNamed(t *testing.T) {
	for death, words := range map[string]string{"kill": "the previous run ended", "panic": "this run is ending"} {
		t.Run(death, func(t *testing.T) {
			c := startPoisonable(t, 3, death)
			sendPoison(t, c)
			findCulprit(t, c, words)
		})
	}
}
