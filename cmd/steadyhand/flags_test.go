package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/node/etcdflags"
)

var updateFlagTable = flag.Bool("update-flags", false, "rewrite the table of flags in docs/etcd.md")

func TestTheFlagTableIsTrue(t *testing.T) {
	const path = "../../docs/etcd.md"
	text, err := os.ReadFile(path)
	must(t, err)
	documented := regexp.MustCompile(`(?m)^\| Flags \| Here \|\n(\|.*\n)*`).FindString(string(text))
	actual := etcdflags.Table(serveCommand(nil).Flags())
	if *updateFlagTable && documented != "" {
		must(t, os.WriteFile(path, []byte(strings.Replace(string(text), documented, actual, 1)), 0o644))
	} else if documented != actual {
		t.Error("docs/etcd.md is out of date; run: go test ./cmd/steadyhand -run FlagTable -update-flags")
	}
}

func TestSizesTakeUnits(t *testing.T) {
	var got node.Config
	cmd := serveCommand(func(_ context.Context, cfg node.Config) error {
		got = cfg
		return nil
	})
	cmd.SetArgs([]string{"--memory-budget=16GiB", "--history-bytes=1GiB", "--quota-backend-bytes=2GiB"})
	must(t, cmd.ExecuteContext(t.Context()))
	if l := got.Budget.Limits; l.HistoryBytes != 1<<30 || l.QuotaBytes != 2<<30 {
		t.Errorf("the history has %d bytes, and the quota %d", l.HistoryBytes, l.QuotaBytes)
	}
}

func TestValuesThatEtcdStartsWithAreTaken(t *testing.T) {
	for _, arg := range []string{
		"--log-level=fatal", "--log-level=panic", "--log-level=dpanic", "--quota-backend-bytes=-1", "--auth-token-ttl=0",
		"--log-level=", "--log-format=",
		"--listen-client-urls=http://localhost:1, http://localhost:2",
	} {
		cmd := serveCommand(func(_ context.Context, cfg node.Config) error {
			if urls := strings.Join(cfg.ListenClientURLs, ","); strings.Contains(urls, " ") {
				return fmt.Errorf("it listens on %q", urls)
			}
			return nil
		})
		cmd.SetArgs([]string{arg})
		if err := cmd.ExecuteContext(t.Context()); err != nil {
			t.Errorf("%s: %v", arg, err)
		}
	}
}

// The program is started as a unit file for etcd would start it.
func TestStandingInForEtcd(t *testing.T) {
	dir := t.TempDir()
	etcd := filepath.Join(dir, "etcd")
	must(t, os.Symlink(localtest.Binary(t), etcd))
	systemd, err := net.ListenPacket("unixgram", filepath.Join(dir, "notify"))
	must(t, err)
	defer systemd.Close()

	var log strings.Builder
	cmd := exec.CommandContext(patient(t), etcd, "-name", "a", "--snapshot-count=10000", "--quota-backend-bytes=0", "--log-level=warn",
		"--listen-client-urls=http://127.0.0.1:0", "--listen-peer-urls=http://127.0.0.1:0")
	cmd.Env = append(os.Environ(), "NOTIFY_SOCKET="+systemd.LocalAddr().String(), "ETCD_DATA_DIR="+filepath.Join(dir, "data"))
	cmd.Stderr = &log
	must(t, cmd.Start())
	must(t, systemd.SetDeadline(time.Now().Add(time.Minute)))
	for message := make([]byte, 1024); err == nil && !strings.HasPrefix(string(message), "READY=1"); {
		_, _, err = systemd.ReadFrom(message)
	}
	must(t, cmd.Process.Signal(os.Interrupt))
	if exit := cmd.Wait(); err != nil || exit != nil || !strings.Contains(log.String(), "--snapshot-count has no effect") {
		t.Errorf("readiness: %v; exit: %v; log:\n%s", err, exit, &log)
	}
	_, err = os.Stat(filepath.Join(dir, "data"))
	must(t, err)

	mustRefuse(t, "--force-new-cluster is refused", "serve", "--force-new-cluster")
	must(t, os.MkdirAll(filepath.Join(dir, "member", "snap"), 0o700))
	mustRefuse(t, "holds etcd's data", "serve", fmt.Sprint("--data-dir=", dir))
}

// Scripts and test harnesses written for etcd read its version, and wait for one line of its log.
func TestAnsweringScriptsWrittenForEtcd(t *testing.T) {
	dir := t.TempDir()
	etcd := filepath.Join(dir, "etcd")
	must(t, os.Symlink(localtest.Binary(t), etcd))
	out, err := exec.CommandContext(patient(t), etcd, "--version").Output()
	must(t, err)
	if !regexp.MustCompile(`^etcd Version: 3\.\d+\.\d+\nsteadyhand version `).Match(out) {
		t.Errorf("etcd --version printed %q", out)
	}

	cmd := exec.CommandContext(patient(t), etcd, "--data-dir", filepath.Join(dir, "data"),
		"--listen-client-urls=http://127.0.0.1:0", "--listen-peer-urls=http://127.0.0.1:0")
	log, err := cmd.StderrPipe()
	must(t, err)
	must(t, cmd.Start())
	ready := false
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if strings.Contains(lines.Text(), "ready to serve client requests") {
			ready = true
			must(t, cmd.Process.Signal(os.Interrupt))
		}
	}
	err = cmd.Wait()
	if !ready || err != nil {
		t.Errorf("logged its readiness: %t; exit: %v", ready, err)
	}
}
