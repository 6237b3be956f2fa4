package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/node"
)

// No real command is known to kill a replica, so these replicas are the test program itself, which dies
// of any command that has a certain word in it. Files beside a replica's data folder stand for its
// operator: NAME.skip has its --skip-command, and NAME.immune lets it survive.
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
	if place, err := os.ReadFile(self + ".skip"); err == nil {
		args = append(args, "--skip-command", string(place))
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
	advice := regexp.MustCompile(words + ` while applying command 1 of entry \d+ \(OP_PUT, .*--skip-command (\S+)`)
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

func TestACommandThatKillsTheReplicasCanBeSkipped(t *testing.T) {
	for death, words := range map[string]string{"kill": "the previous run ended", "panic": "this run is ending"} {
		t.Run(death, func(t *testing.T) {
			c := startPoisonable(t, 3, death)
			check := plant(t, c)
			identity := sendPoison(t, c)
			place := findCulprit(t, c, words)
			for i := range 3 {
				c.Kill(i)
			}
			// The third is not told, and survives the command.
			must(t, os.WriteFile(c.DataDir(0)+".skip", []byte(place), 0o600))
			must(t, os.WriteFile(c.DataDir(1)+".skip", []byte(place), 0o600))
			must(t, os.WriteFile(c.DataDir(2)+".immune", nil, 0o600))
			for i := range 3 {
				must(t, c.Restart(i))
			}
			eventually(t, func() error {
				if !strings.Contains(c.Log(2), "differs from the majority's") {
					return errors.New("the replica that ran the command has not noticed")
				}
				return nil
			})
			must(t, c.Wipe(2))
			must(t, os.Rename(c.DataDir(2)+".immune", c.DataDir(2)+".unused"))
			must(t, os.WriteFile(c.DataDir(2)+".skip", []byte(place), 0o600))
			must(t, c.Restart(2))
			must(t, c.WaitServing(patient(t)))

			for _, endpoint := range c.Endpoints() {
				cli := connect(t, endpoint)
				_, err := cli.Put(client.WithIdentity(patient(t), identity), "bad", poison)
				if !errors.Is(err, api.ErrSkipped) {
					t.Errorf("the retry at %s gave %v", endpoint, err)
				}
				got, err := cli.Get(patient(t), "bad", clientv3.WithSerializable())
				if err != nil || got.Count != 0 {
					t.Errorf("%s has %v, %v", endpoint, got, err)
				}
			}
			check()
		})
	}
}

func TestSkipCommandRefusesWhatItCannotHonour(t *testing.T) {
	mustRefuse(t, "is not INDEX:TERM:POSITION", "serve", "--skip-command", "12:3")

	c := startPoisonable(t, 1, "panic")
	plant(t, c)
	c.Kill(0)
	must(t, os.WriteFile(c.DataDir(0)+".skip", []byte("1:999:1"), 0o600))
	must(t, c.Restart(0))
	eventually(t, func() error {
		if c.Crashed() == nil || !strings.Contains(c.Log(0), "has already applied entry 1, and did not skip") {
			return errors.New("the replica has not refused to start")
		}
		return nil
	})
}

// The replica ran the command, and dies of it only when it replays it.
func TestASkipOnReplayLosesNoLaterWrite(t *testing.T) {
	c := startPoisonable(t, 1, "panic")
	c.Kill(0)
	must(t, os.WriteFile(c.DataDir(0)+".immune", nil, 0o600))
	must(t, errors.Join(c.Restart(0), c.WaitServing(patient(t))))
	cli := connect(t, c.Endpoints()...)
	_, err := cli.Put(patient(t), "bad", poison)
	must(t, err)
	lease, err := cli.Grant(patient(t), 600)
	must(t, err)
	put, err := cli.Put(patient(t), "lock", "old", clientv3.WithLease(lease.ID))
	must(t, err)
	_, err = cli.Txn(patient(t)).If(clientv3.Compare(clientv3.ModRevision("lock"), "=", put.Header.Revision)).
		Then(clientv3.OpPut("lock", "new", clientv3.WithLease(lease.ID))).Commit()
	must(t, err)
	c.Kill(0)
	must(t, errors.Join(os.Remove(c.DataDir(0)+".immune"), c.Restart(0)))
	place := findCulprit(t, c, "the previous run ended")

	c.Kill(0)
	must(t, errors.Join(os.WriteFile(c.DataDir(0)+".skip", []byte(place), 0o600), c.Restart(0)))
	eventually(t, func() error {
		if !strings.Contains(c.Log(0), "give every replica "+place+":revision") {
			return errors.New("the replica has not refused the skip")
		}
		return nil
	})
	c.Kill(0)
	must(t, errors.Join(os.WriteFile(c.DataDir(0)+".skip", []byte(place+":revision"), 0o600), c.Restart(0), c.WaitServing(patient(t))))
	got, err := cli.Get(patient(t), "", clientv3.WithPrefix())
	if err != nil || len(got.Kvs) != 1 || string(got.Kvs[0].Value) != "new" || got.Kvs[0].Lease != int64(lease.ID) {
		t.Errorf("the skip left %v, %v", got, err)
	}
}

// Two of three still have the flag when the cluster is founded anew. The third would acknowledge what they skip.
func TestALeftoverSkipDoesNotTakeANewCommand(t *testing.T) {
	c := startPoisonable(t, 3, "panic")
	for i := range 3 {
		c.Kill(i)
		must(t, c.Wipe(i))
	}
	for i := range 2 {
		must(t, os.WriteFile(c.DataDir(i)+".skip", []byte("5000:100:1"), 0o600))
	}
	for i := range 3 {
		must(t, c.Restart(i))
	}
	// One is enough to leave the others without a leader, and so unaware.
	eventually(t, func() error {
		if c.Crashed() == nil || !strings.Contains(c.Log(0)+c.Log(1), "if it is left from another cluster, start without the flag") {
			return errors.New("no replica has refused the flag")
		}
		return nil
	})
	for i := range 2 {
		c.Kill(i)
		must(t, errors.Join(os.Remove(c.DataDir(i)+".skip"), c.Restart(i)))
	}
	must(t, c.WaitServing(patient(t)))
	plant(t, c)()
}
