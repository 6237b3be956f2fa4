//go:build !race

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/harness/lab/cgroup"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// programWithin returns a program that runs steadyhand under a real limit on its memory.
func programWithin(t *testing.T, memoryBytes int64) string {
	t.Helper()
	dir, name := t.TempDir(), fmt.Sprint("steadyhand-test-", os.Getpid(), "-memory")
	if disk := new(unix.Statfs_t); unix.Statfs(dir, disk) == nil && disk.Type == unix.TMPFS_MAGIC {
		t.Skip("temporary files count as memory here")
	}
	t.Cleanup(func() { must(t, cgroup.RemoveAll(cgroup.Root, name)) })
	group, err := cgroup.CreateForMemory(cgroup.Root, name, memoryBytes)
	if err != nil {
		t.Skipf("it needs a control group: %v", err)
	}
	program := filepath.Join(dir, "limited")
	words := strings.Join(append(group.Enter(), localtest.Binary(t)), "' '")
	must(t, os.WriteFile(program, []byte("#!/bin/sh\nexec '"+words+`' "$@"`), 0o755))
	return program
}

// B1032. This history is all keys and records, so it has no values to shed.
func TestAStartOutlivesAHistoryThatIsLargerThanItsMemory(t *testing.T) {
	limited := programWithin(t, 256<<20)
	c := localtest.Start(t, 1, "--memory-budget=4GiB")
	cli := connect(t, c.Endpoints()...)
	for i := range 600 {
		_, err := cli.Delete(patient(t), "k", clientv3.WithPrefix())
		must(t, err)
		var puts []clientv3.Op
		for j := range 128 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("k%d/%-4000d", i, j), ""))
		}
		_, err = cli.Txn(patient(t)).Then(puts...).Commit()
		must(t, err)
	}
	before, err := cli.HashKV(patient(t), c.Endpoints()[0], 0)
	must(t, err)

	c.Install(0, limited)
	must(t, c.RestartWith(0, "--memory-budget=0"))
	slowly, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	must(t, c.WaitServing(slowly, 0))
	after, err := cli.HashKV(slowly, c.Endpoints()[0], 0)
	must(t, err)
	if after.Hash != before.Hash {
		t.Errorf("the keys' hash went from %x to %x", before.Hash, after.Hash)
	}
}
