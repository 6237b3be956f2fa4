package main

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// The tests of this package run the real program, as an operator would.
func TestMain(m *testing.M) {
	if death := os.Getenv(deathVariable); death != "" {
		servePoisonable(death)
	}
	if endpoint := os.Getenv(workerVariable); endpoint != "" {
		holdLockForever(endpoint)
	}
	for _, variable := range os.Environ() { // No test may reach its user's object store.
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			os.Unsetenv(name)
		}
	}
	localtest.Main(m)
}

// patience only keeps a broken test from hanging.
const patience = 2 * time.Minute

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually repeats check until it has no complaint.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	ctx := patient(t)
	for err := check(); err != nil; err = check() {
		if ctx.Err() != nil {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// steadyhand runs the program to its end in an empty folder, and returns its output and exit code.
func steadyhand(t *testing.T, args ...string) (stdout, stderr string, code int) {
	t.Helper()
	binary := localtest.Binary(t)
	cmd := exec.CommandContext(patient(t), binary, args...)
	var out, errOut strings.Builder
	cmd.Dir, cmd.Stdout, cmd.Stderr = t.TempDir(), &out, &errOut
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatal(err)
	}
	return out.String(), errOut.String(), cmd.ProcessState.ExitCode()
}

// rebooting keeps no record, so that each restart is like a reboot.
const rebooting = "--runtime-dir="

// mustRefuse requires a failure that says want. A panic would have exit code 2.
func mustRefuse(t *testing.T, want string, args ...string) {
	t.Helper()
	if _, stderr, code := steadyhand(t, args...); code != 1 || !strings.Contains(stderr, want) {
		t.Errorf("steadyhand %s: exit code %d, want 1 and %q in:\n%s", strings.Join(args, " "), code, want, stderr)
	}
}

func connect(t *testing.T, endpoints ...string) *clientv3.Client {
	cli, err := client.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { cli.Close() })
	return cli
}

func connectGRPC(t *testing.T, endpoint string) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// dial opens a connection and sends it some bytes.
func dial(t *testing.T, address string, data []byte) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(patience)))
	_, err = conn.Write(data)
	must(t, err)
	return conn
}

func inspect(t *testing.T, c *local.Cluster, i int) *api.Status {
	t.Helper()
	status, err := client.Inspect(patient(t), c.Endpoints()[i], nil)
	must(t, err)
	return status
}

// plant writes a key, and returns a check that every replica still has it and takes writes.
func plant(t *testing.T, c *local.Cluster) (check func()) {
	t.Helper()
	_, err := connect(t, c.Endpoints()...).Put(patient(t), "planted", "safe")
	must(t, err)
	return func() {
		t.Helper()
		must(t, c.Crashed())
		for _, endpoint := range c.Endpoints() {
			resp, err := connect(t, endpoint).Txn(patient(t)).Then(clientv3.OpGet("planted"), clientv3.OpPut("checked", endpoint)).Commit()
			must(t, err)
			if kvs := resp.Responses[0].GetResponseRange().Kvs; len(kvs) != 1 || string(kvs[0].Value) != "safe" {
				t.Errorf("%s has %v", endpoint, kvs)
			}
		}
	}
}
