package differential

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

// Each cluster takes writes after its file was saved, as it does when leases expire.
func TestAMoveReusesNoRevision(t *testing.T) {
	t.Parallel()
	const luaHolds = 1e14
	put := clientv3.OpPut("key", "")
	etcd := target.Stock.Connect(t, target.Etcd(t, target.Options{}))
	do(t, etcd, put)
	file := saveEtcd(t, etcd)
	seen := do(t, etcd, put, put)

	moveTo := func(name string, endpoints []string) *clientv3.Client {
		cli := target.Stock.Connect(t, endpoints)
		if first := do(t, cli, put); first <= seen || first >= luaHolds {
			t.Fatalf("%s gave out revision %d, after %d", name, first, seen)
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		if resumed := <-cli.Watch(ctx, "key", clientv3.WithRev(seen+1)); !errors.Is(resumed.Err(), rpctypes.ErrCompacted) {
			t.Errorf("after %s, a resumed watch got %d events and %v", name, len(resumed.Events), resumed.Err())
		}
		seen = do(t, cli, put, put)
		return cli
	}
	moveTo("an import", importEtcd(t, file))
	imported := moveTo("a second import", importEtcd(t, file))
	exported := exportToEtcd(t, imported)
	seen = do(t, imported, put, put)
	moveTo("an export", exported)
}

// etcdutl adds its bump to the file's last change, and an export's revision may be far beyond every key's.
func TestEtcdutlBumpsTheRevisionOfAnExport(t *testing.T) {
	t.Parallel()
	const bump = 1_000_000_000
	put := clientv3.OpPut("key", "")
	source := target.Stock.Connect(t, target.Steadyhand(t, target.Options{}))
	do(t, source, put)
	file := export(t, source)
	firstRevision := func(endpoints []string) int64 {
		cli := target.Stock.Connect(t, endpoints)
		if all, err := cli.Get(t.Context(), "", clientv3.WithPrefix()); err != nil || all.Count != 1 {
			t.Fatalf("the keys are %v: %v", all, err)
		}
		return do(t, cli, put)
	}
	plain := firstRevision(target.Etcd(t, target.Options{Snapshot: file}))
	bumped := firstRevision(target.Etcd(t, target.Options{Snapshot: file, RestoreFlags: []string{fmt.Sprint("--bump-revision=", bump), "--mark-compacted"}}))
	if bumped != plain+bump {
		t.Errorf("the first revision is %d with the bump, and %d without", bumped, plain)
	}
	if back := firstRevision(importEtcd(t, file, keepRevisions)); back != plain {
		t.Errorf("the first revision is %d after an import of the same file, and %d in etcd", back, plain)
	}
}
