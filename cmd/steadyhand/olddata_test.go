package main

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
)

// This file has an older program write the archives that upgrade_test.go opens. Each has the folders
// r1, r2..., a backup, and what that program answered just before it was killed.

var oldProgram = flag.String("old-program", "", "first have this program write its archives in testdata/old; see scripts/old-data")

const (
	archives      = "testdata/old/"
	archiveSuffix = ".zip.gz" // A log is mostly padding, which takes two rounds to squeeze out.
)

// firstPortOf is the same in every run, because a folder's identity comes from the peers' addresses.
func firstPortOf(archive string) int { return 21000 + 10*int(crc32.ChecksumIEEE([]byte(archive))%900) }

func pack(t *testing.T, archive, dir string) {
	var packed bytes.Buffer
	outer := gzip.NewWriter(&packed)
	inner := zip.NewWriter(outer)
	logs, _ := filepath.Glob(filepath.Join(dir, "r?.log"))
	for _, log := range logs {
		must(t, os.Remove(log))
	}
	must(t, errors.Join(inner.AddFS(os.DirFS(dir)), inner.Close(), outer.Close()))
	must(t, os.WriteFile(archives+archive+archiveSuffix, packed.Bytes(), 0o600))
}

func unpack(t *testing.T, archive string) (dir string) {
	packed, err := os.ReadFile(archives + archive + archiveSuffix)
	must(t, err)
	outer, err := gzip.NewReader(bytes.NewReader(packed))
	must(t, err)
	packed, err = io.ReadAll(outer)
	must(t, err)
	inner, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	must(t, err)
	dir = t.TempDir()
	must(t, os.CopyFS(dir, inner))
	return dir
}

// An oldCluster runs the older program.
type oldCluster struct {
	*local.Cluster
	t   *testing.T
	dir string
	cli *clientv3.Client
}

func startOld(t *testing.T, archive string, replicas int) *oldCluster {
	o := &oldCluster{t: t, dir: t.TempDir()}
	var err error
	o.Cluster, err = local.Start(local.Config{Binary: *oldProgram, Replicas: replicas, Dir: o.dir, FirstPort: firstPortOf(archive)})
	must(t, err)
	t.Cleanup(func() { must(t, o.Stop()) })
	if want := fmt.Sprint(":", firstPortOf(archive)+2*replicas-1); !strings.HasSuffix(o.PeerURL(replicas-1), want) {
		t.Fatalf("some port up to %s is in use", want)
	}
	must(t, o.WaitServing(patient(t)))
	o.cli = connectAsOldRoot(t, o.Endpoints()...)
	return o
}

func connectAsOldRoot(t *testing.T, endpoints ...string) *clientv3.Client {
	cli, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Username: "root", Password: "old root", DialTimeout: patience, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { cli.Close() })
	return cli
}

func (o *oldCluster) did(_ any, err error) {
	o.t.Helper()
	must(o.t, err)
}

func (o *oldCluster) leased(key string, ttl int64) clientv3.LeaseID {
	lease, err := o.cli.Grant(patient(o.t), ttl)
	must(o.t, err)
	o.did(o.cli.Put(patient(o.t), key, "leased", clientv3.WithLease(lease.ID)))
	return lease.ID
}

// work logs one of each kind of command, under a name of its own.
func (o *oldCluster) work(name string) {
	ctx, cli, key := patient(o.t), o.cli, name+"/"
	o.did(cli.RoleAdd(ctx, name))
	o.did(cli.RoleGrantPermission(ctx, name, key, clientv3.GetPrefixRangeEnd(key), clientv3.PermissionType(clientv3.PermReadWrite)))
	o.did(cli.UserAdd(ctx, name, "first"))
	o.did(cli.UserChangePassword(ctx, name, "old "+name))
	o.did(cli.UserGrantRole(ctx, name, name))
	o.did(cli.UserAdd(ctx, "gone", "soon"))
	o.did(cli.UserDelete(ctx, "gone"))
	for i := range 6 {
		o.did(cli.Put(ctx, fmt.Sprint(key, "plain/", i%4), fmt.Sprint(i)))
	}
	o.did(cli.Delete(ctx, key+"plain/2", clientv3.WithRange(key+"plain/9")))
	for range 2 { // once for each branch
		o.did(cli.Txn(ctx).If(clientv3.Compare(clientv3.Version(key+"plain/0"), "=", 2)).
			Then(clientv3.OpPut(key+"plain/0", "swapped"), clientv3.OpDelete(key+"plain/1")).
			Else(clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut(key+"else", "nested")}, nil)).Commit())
	}
	lasting, renewed := o.leased(key+"lasting", 3600), o.leased(key+"renewed", 2)
	expiring := o.leased(key+"expiring", 2)
	locks := v3lockpb.NewLockClient(cli.ActiveConnection())
	o.did(locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(key + "lock"), Lease: int64(expiring)}))
	for range 16 {
		time.Sleep(250 * time.Millisecond)
		o.did(cli.KeepAliveOnce(ctx, renewed))
	}
	o.did(cli.KeepAliveOnce(ctx, lasting))
	held, err := locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(key + "lock"), Lease: int64(renewed)})
	must(o.t, err)
	o.did(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: held.Key}))
	o.did(locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(key + "lock"), Lease: int64(lasting)}))
	session, err := concurrency.NewSession(cli, concurrency.WithLease(lasting))
	must(o.t, err)
	must(o.t, concurrency.NewMutex(session, key+"mutex").Lock(ctx))
	session.Orphan()
	o.did(cli.Revoke(ctx, renewed))
}

// fillUntilCheckpoint grows the log with transactions that write nothing.
func (o *oldCluster) fillUntilCheckpoint() {
	padding := clientv3.OpPut("padding", string(make([]byte, 1<<20)))
	for i := range o.Endpoints() {
		for {
			if found, _ := filepath.Glob(filepath.Join(o.DataDir(i), "checkpoint-0*")); len(found) > 0 {
				break
			}
			o.did(o.cli.Txn(patient(o.t)).Else(padding).Commit())
		}
	}
}

// finish notes what the cluster holds, kills it and packs it.
func (o *oldCluster) finish(archive string) {
	backup, err := o.cli.SnapshotWithVersion(patient(o.t))
	must(o.t, err)
	saved, err := io.ReadAll(backup.Snapshot)
	must(o.t, errors.Join(err, backup.Snapshot.Close()))
	for name, text := range map[string]string{"backup": string(saved), "contents": describeContents(o.t, o.cli), "history": describeHistory(o.t, o.cli)} {
		must(o.t, os.WriteFile(filepath.Join(o.dir, name), []byte(text), 0o600))
	}
	time.Sleep(time.Second) // Every disk is to have all that the backup has.
	must(o.t, o.Stop())
	pack(o.t, archive, o.dir)
}

func recordOldCluster(t *testing.T, replicas int) {
	archive := fmt.Sprintf("%s-of-%d", filepath.Base(*oldProgram), replicas)
	o := startOld(t, archive, replicas)
	o.work("early")
	o.did(o.cli.Compact(patient(t), 4))
	o.fillUntilCheckpoint()
	o.did(o.cli.UserAdd(patient(t), "root", "old root"))
	o.did(o.cli.UserGrantRole(patient(t), "root", "root"))
	o.did(o.cli.AuthEnable(patient(t)))
	o.cli = connectAsOldRoot(t, o.Endpoints()...)
	o.work("late")
	o.did(o.cli.Compact(patient(t), 8))
	o.finish(archive)
}

// recordOldSkip needs a program that has --skip-command.
func recordOldSkip(t *testing.T, archive string, checkpointed bool) {
	o := startOld(t, archive, 1)
	for _, value := range []string{"before", poison, "after"} {
		o.did(o.cli.Put(patient(t), value, value))
	}
	o.Kill(0)
	must(t, o.RestartWith(0, "--skip-command", placeOfPoison(t, o.DataDir(0))+":revision"))
	must(t, o.WaitServing(patient(t)))
	o.leased("under the skip", 3600)
	if checkpointed {
		o.fillUntilCheckpoint()
	}
	o.did(o.cli.Put(patient(t), "last", "write"))
	o.finish(archive)
}

// A logReader is a datadir.Machine that ignores checkpoints.
type logReader func(*raftpb.Entry)

func (logReader) Import([]byte) error          { return nil }
func (logReader) Reset()                       {}
func (f logReader) ApplyEntry(e *raftpb.Entry) { f(e) }

// readFolder gives m all that a stopped replica has, committed or not.
func readFolder(t *testing.T, dir string, m datadir.Machine) datadir.Recovered {
	folder, err := vfs.OS(dir)
	must(t, err)
	defer folder.Close()
	owner, err := datadir.Owner(folder)
	must(t, err)
	found, err := datadir.Read(folder, owner, m)
	must(t, err)
	for _, e := range found.Unapplied() {
		m.ApplyEntry(e)
	}
	return found
}

// placeOfPoison takes each poisoned command to be alone in its entry. Commas part several.
func placeOfPoison(t *testing.T, dir string) string {
	var places []string
	readFolder(t, dir, logReader(func(e *raftpb.Entry) {
		if bytes.Contains(e.Data, []byte(poison)) {
			places = append(places, fmt.Sprintf("%d:%d:1", e.GetIndex(), e.GetTerm()))
		}
	}))
	return strings.Join(places, ",")
}
