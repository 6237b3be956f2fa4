package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/node"
)

// No real command is known to kill a replica, so these replicas are the test program itself, which dies
// of any command that has a certain word in it.
// If the death is "hang", only one with a file NAME.slow beside its data folder is harmed.
const (
	deathVariable = "STEADYHAND_TEST_DEATH"
	poison        = "hemlock"
)

func servePoisonable(death string) {
	var self string
	harm := func(c *api.Command) {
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
	cmd := serveCommand(func(ctx context.Context, cfg node.Config) error {
		cfg.BeforeCommand = harm
		return node.Run(ctx, cfg)
	})
	if os.Args[1] == "salvage" {
		cmd = salvageCommand(harm)
	}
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
	c, err := local.Start(local.Config{Binary: program, Replicas: replicas, Flags: []string{"--runtime-dir="}, Env: []string{deathVariable + "=" + death}})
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
	advice := regexp.MustCompile(words + ` while applying command \d+ of entry \d+ \(OP_PUT, .*--without (\S+)`)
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

// salvageArgs ends with the folders of the given replicas.
func salvageArgs(c *local.Cluster, file, without string, replicas ...int) []string {
	args := []string{"snapshot", "salvage", file, "--without=" + without}
	for _, i := range replicas {
		args = append(args, "--data-dir", c.DataDir(i))
	}
	return args
}

func mustSalvage(t *testing.T, args ...string) (s salvaged) {
	t.Helper()
	stdout, stderr, code := steadyhand(t, append(args, "--json")...)
	if code != 0 {
		t.Fatalf("salvage: exit code %d:\n%s", code, stderr)
	}
	must(t, json.Unmarshal([]byte(stdout), &s))
	return s
}

func killEvery(c *local.Cluster) (folders []string) {
	for i := range c.Endpoints() {
		c.Kill(i)
		folders = append(folders, c.DataDir(i))
	}
	return folders
}

// swapUntilStopped has several clients swap a key each, and returns how often each was told that it had.
func swapUntilStopped(t *testing.T, c *local.Cluster) (stop func() []int64) {
	ctx, cancel := context.WithCancel(t.Context())
	cli, swaps := connect(t, c.Endpoints()...), make([]int64, 8)
	var clients sync.WaitGroup
	for i := range swaps {
		clients.Go(func() {
			key := fmt.Sprint("swapped/", i)
			for rev := int64(0); ; swaps[i]++ {
				resp, err := cli.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", rev)).Then(clientv3.OpPut(key, "")).Commit()
				if err != nil || !resp.Succeeded {
					return
				}
				rev = resp.Header.Revision
			}
		})
	}
	time.Sleep(200 * time.Millisecond)
	return func() []int64 {
		cancel()
		clients.Wait()
		return swaps
	}
}

func TestAClusterThatACommandKillsIsSalvagedWithEveryOtherWrite(t *testing.T) {
	for death, words := range map[string]string{"kill": "the previous run ended", "panic": "this run is ending"} {
		t.Run(death, func(t *testing.T) {
			c := startPoisonable(t, 3, death)
			stop := swapUntilStopped(t, c)
			identity := sendPoison(t, c)
			swaps := stop()
			place := findCulprit(t, c, words)
			folders := killEvery(c)
			before, file := fingerprint(t, folders...), filepath.Join(t.TempDir(), "salvaged")
			if got := mustSalvage(t, salvageArgs(c, file, place, 1, 2)...); got.Stale || len(got.Salvage.LeftOut) != 1 {
				t.Errorf("the salvage gave %+v", got)
			}
			if !slices.Equal(fingerprint(t, folders...), before) {
				t.Error("the salvage changed a folder")
			}

			program, _ := filepath.Abs(os.Args[0])
			restored := restoreCluster(t, file, local.Config{Binary: program, Replicas: 3, Env: []string{deathVariable + "=" + death}})
			cli := connect(t, restored.Endpoints()...)
			if _, err := cli.Put(client.WithIdentity(patient(t), identity), "bad", poison); !errors.Is(err, client.ErrHistoryChanged) {
				t.Errorf("the retry gave %v", err)
			}
			got, err := cli.Get(patient(t), "", clientv3.WithPrefix())
			must(t, errors.Join(err, restored.Crashed()))
			if len(got.Kvs) != len(swaps) {
				t.Fatalf("the keys are %v", got.Kvs)
			}
			for i, kv := range got.Kvs {
				if kv.Version != swaps[i] && kv.Version != swaps[i]+1 {
					t.Errorf("%s has version %d after %d acknowledged swaps", kv.Key, kv.Version, swaps[i])
				}
			}
		})
	}
}

// The replicas ran the command, as if it killed only on replay. One folder is from before it.
func TestASalvageKeepsLaterWritesOrListsThem(t *testing.T) {
	c := localtest.Start(t, 3)
	c.Kill(0)
	cli := connect(t, c.Endpoints()[1:]...)
	for _, value := range []string{poison, "good"} {
		key := fmt.Sprint("key of ", len(value))
		put, err := cli.Put(patient(t), key, value)
		must(t, err)
		_, err = cli.Txn(patient(t)).If(clientv3.Compare(clientv3.ModRevision(key), "=", put.Header.Revision)).Then(clientv3.OpPut(key, "swapped")).Commit()
		must(t, err)
		for _, endpoint := range c.Endpoints()[1:] { // A leader logs a revision only once it has applied it.
			_, err = connect(t, endpoint).Get(patient(t), key)
			must(t, err)
		}
	}
	want, err := cli.Get(patient(t), "key of 4")
	must(t, err)
	killEvery(c)
	file := filepath.Join(t.TempDir(), "salvaged")
	stdout, stderr, _ := steadyhand(t, salvageArgs(c, file, placeOfPoison(t, c.DataDir(1)), 0, 1)...)
	if !strings.Contains(stdout, `OP_TXN "key of 7"`) || strings.Contains(stdout, "key of 4") {
		t.Errorf("only the swap of the poisoned key should be listed:\n%s%s", stdout, stderr)
	}
	t.Log(stdout)
	restored := restoreCluster(t, file, local.Config{Binary: localtest.Binary(t), Replicas: 1})
	got, err := connect(t, restored.Endpoints()...).Get(patient(t), "", clientv3.WithPrefix())
	must(t, err)
	if describeKeys(got) != describeKeys(want) || got.Header.Revision <= want.Header.Revision {
		t.Errorf("the restored cluster has %v, and the old one had %v", got, want)
	}
}

func TestASalvageThatACommandKillsNamesIt(t *testing.T) {
	c := localtest.Start(t, 1)
	_, err := connect(t, c.Endpoints()...).Put(patient(t), "bad", poison)
	must(t, err)
	c.Kill(0)
	file, place := filepath.Join(t.TempDir(), "salvaged"), placeOfPoison(t, c.DataDir(0))
	var said []byte
	for range 2 {
		cmd := exec.CommandContext(patient(t), os.Args[0], salvageArgs(c, file, "", 0)[1:]...)
		cmd.Env = append(os.Environ(), deathVariable+"=kill")
		said, _ = cmd.CombinedOutput()
	}
	if first, _, _ := strings.Cut(place, ","); !strings.Contains(string(said), "--without "+first) {
		t.Errorf("the second try did not name %s:\n%s", place, said)
	}
	mustSalvage(t, salvageArgs(c, file, place, 0)...)
	if left, _ := filepath.Glob(file + "*"); len(left) != 1 {
		t.Errorf("the salvage left %q", left)
	}
}

func TestASalvageRefusesWhatMayLoseWrites(t *testing.T) {
	c, stranger := localtest.Start(t, 3), localtest.Start(t, 1)
	plant(t, c)()
	dir := t.TempDir()
	file, missing := filepath.Join(dir, "salvaged"), filepath.Join(dir, "missing")
	mustRefuse(t, "already running", salvageArgs(c, file, "", 0, 1)...)
	stranger.Kill(0)
	killEvery(c)
	for want, args := range map[string][]string{
		"give --data-dir":              salvageArgs(c, file, ""),
		"only 1 of the 3":              salvageArgs(c, file, "", 0),
		"given twice":                  salvageArgs(c, file, "", 0, 0),
		"is not INDEX:TERM:POSITION":   salvageArgs(c, file, "5:1:1:revision", 0, 1),
		"has no command 2:999:1":       salvageArgs(c, file, "2:999:1", 0, 1),
		"exists already":               salvageArgs(c, c.LogPath(0), "", 0, 1),
		"inside a data folder":         salvageArgs(c, filepath.Join(c.DataDir(1), "salvaged"), "", 0, 1),
		"no such file":                 append(salvageArgs(c, file, "", 0, 1), "--data-dir", missing),
		"not a Steadyhand data folder": append(salvageArgs(c, file, "", 0, 1), "--data-dir", t.TempDir()),
		"is of cluster":                append(salvageArgs(c, file, "", 0, 1), "--data-dir", stranger.DataDir(0)),
	} {
		mustRefuse(t, want, args...)
	}
	earlier := t.TempDir()
	must(t, os.CopyFS(earlier, os.DirFS(c.DataDir(0))))
	mustRefuse(t, "only 1 of the 3", append(salvageArgs(c, file, "", 0), "--data-dir", earlier)...)
	logs, _ := filepath.Glob(filepath.Join(c.DataDir(1), "log-*"))
	for _, log := range logs {
		must(t, os.Remove(log))
	}
	mustRefuse(t, c.DataDir(1)+" does not count", salvageArgs(c, file, "", 0, 1)...)
	if left := fingerprint(t, dir); len(left) > 0 {
		t.Errorf("the refusals left %q", left)
	}
	if got := mustSalvage(t, append(salvageArgs(c, file, "", 1, 0), "--allow-stale")...); !got.Stale || got.Salvage.Folder != c.DataDir(0) {
		t.Errorf("--allow-stale gave %+v", got)
	}

	for i := range 3 {
		must(t, errors.Join(c.Wipe(i), c.Restart(i)))
	}
	must(t, c.WaitServing(patient(t)))
	plant(t, c)()
	killEvery(c)
	mustRefuse(t, "different histories", append(salvageArgs(c, missing, "", 1, 2), "--data-dir", earlier)...)
}
