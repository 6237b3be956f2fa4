package main

import (
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func freeAddress(t *testing.T) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	return l.Addr().String()
}

func TestACrowdOfClientsLeavesDescriptorsForTheLog(t *testing.T) {
	address := freeAddress(t)
	serve := exec.CommandContext(patient(t), "sh", "-c", `ulimit -n 200 && exec "$@"`, "sh", localtest.Binary(t), "serve",
		"--listen-client-urls", "http://"+address, "--listen-peer-urls", "http://"+freeAddress(t))
	var log strings.Builder
	serve.Dir, serve.Stderr = t.TempDir(), &log
	must(t, serve.Start())
	defer func() {
		_ = serve.Process.Kill()
		if _ = serve.Wait(); t.Failed() {
			t.Log(&log)
		}
	}()
	cli := connect(t, address)
	_, err := cli.Put(patient(t), "k", "v")
	must(t, err)

	for range 300 {
		conn, err := net.Dial("tcp", address)
		must(t, err)
		defer conn.Close()
		_, _ = conn.Write([]byte(api.Preface)) // those beyond the limit may be closed already
	}
	// This needs several new segments of the log.
	for range 24 {
		_, err := cli.Put(patient(t), "k", strings.Repeat("v", 1<<20))
		must(t, err)
	}
}
