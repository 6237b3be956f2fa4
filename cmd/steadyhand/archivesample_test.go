package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

var sampleFolder = flag.String("record-archive", "", "the absolute path of a new folder, in which to record a sample for internal/backup/archive/testdata")

// The sample has users, leases that expire, a second backup and a gap. Beside it are the keys that a client saw at each revision.
// The last release writes it.
func TestRecordASampleArchive(t *testing.T) {
	if *sampleFolder == "" {
		t.Skip("it needs -record-archive")
	}
	localtest.Binary(t) // It is built before any deadline is set.
	c, root := withPasswords(t, local.Config{Binary: localtest.ReleasedBinary(t), Replicas: 1})
	ctx, url, record := patient(t), filepath.Join(*sampleFolder, "archive"), recordChanges(t, root)
	must(t, failure(root.Put(ctx, "first", "v")))
	write := func(round int) {
		for i := range 2 {
			lease, err := root.Grant(ctx, 2)
			must(t, err)
			must(t, failure(root.Put(ctx, fmt.Sprint("leased/", round, i), "v", clientv3.WithLease(lease.ID))))
			must(t, failure(root.Txn(ctx).Then(clientv3.OpPut(fmt.Sprint("left/", i), fmt.Sprint(round)), clientv3.OpPut("right", "é\x00")).Commit()))
		}
		must(t, failure(root.Delete(ctx, "left/", clientv3.WithPrefix())))
		must(t, failure(root.UserAdd(ctx, fmt.Sprint("user", round), "password")))
		awaitArchived(t, url)
	}
	for round, interval := range []string{"1h", "1h", "3s", "1h"} {
		if round == 3 {
			leaveAGap(t, c, root)
		}
		archiver := startDaemon(t, localtest.ReleasedBinary(t), "archive", endpointsFlag(c), "--to", url, "--timeout=5s",
			"--user=root:secret", "--allow-unencrypted", "--flush-interval=1s", "--backup-interval="+interval)
		awaitArchived(t, url)
		write(round)
		archiver.end(syscall.SIGTERM)
	}
	spans, err := listArchive(t, url)
	must(t, err)
	keys := map[int64][]string{}
	for _, span := range spans {
		record.await(t, span.Last.Revision)
		for revision := span.First.Revision; revision <= span.Last.Revision; revision++ {
			keys[revision] = record.at(revision)
		}
	}
	text, err := json.MarshalIndent(keys, "", " ")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(*sampleFolder, "keys.json"), text, 0o600))
}
