package differential

import (
	"os/exec"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// do returns the revision after the last of the operations.
func do(t *testing.T, cli *clientv3.Client, ops ...clientv3.Op) (revision int64) {
	t.Helper()
	for _, op := range ops {
		resp, err := cli.Txn(t.Context()).Then(op).Commit()
		if err != nil {
			t.Fatal(err)
		}
		revision = resp.Header.Revision
	}
	return revision
}

func TestAnExportKeepsTheVersionOfAKeyThatWasMadeAgain(t *testing.T) {
	t.Parallel()
	cli := target.Stock.Connect(t, localtest.Start(t, 1).Endpoints())
	put := clientv3.OpPut("key", "")
	created := do(t, cli, put, clientv3.OpDelete("key"), put)
	last := do(t, cli, put, clientv3.OpPut("gone", ""), clientv3.OpDelete("gone"))
	if _, err := cli.Compact(t.Context(), last); err != nil {
		t.Fatal(err)
	}

	etcd := target.Stock.Connect(t, exportToEtcd(t, cli, keepRevisions))
	do(t, etcd, put)
	resp, err := etcd.Get(t.Context(), "", clientv3.WithPrefix())
	if err != nil || len(resp.Kvs) != 1 {
		t.Fatal(resp, err)
	}
	if kv := resp.Kvs[0]; kv.CreateRevision != created || kv.ModRevision != last+1 || kv.Version != 3 {
		t.Errorf("got %v, want version 3, created at %d and modified at %d", kv, created, last+1)
	}
}

func TestAnExportKeepsARevisionThatHasJumped(t *testing.T) {
	t.Parallel()
	cli := target.Stock.Connect(t, localtest.Start(t, 1).Endpoints())
	if first := do(t, target.Stock.Connect(t, exportToEtcd(t, cli, keepRevisions)), clientv3.OpPut("key", "")); first != 2 {
		t.Errorf("an empty cluster's export went on with revision %d", first)
	}
	do(t, cli, clientv3.OpPut("key", ""))
	backup := saveEtcd(t, cli)
	restored := localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", backup} })
	cli = target.Stock.Connect(t, restored.Endpoints())
	jumped := do(t, cli, clientv3.OpGet("key"))

	etcd := target.Stock.Connect(t, exportToEtcd(t, cli, keepRevisions))
	if next := do(t, etcd, clientv3.OpPut("key", "")); jumped < 1e9 || next != jumped+1 {
		t.Errorf("etcd went on from revision %d with %d", jumped, next)
	}

	out, err := exec.Command(localtest.Binary(t), "snapshot", "export", backup, backup).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "must be a new file") {
		t.Errorf("an export over its own backup: %v: %s", err, out)
	}
}
