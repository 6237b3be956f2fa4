package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// A daemon is a process that runs until its test ends.
type daemon struct {
	cmd     *exec.Cmd
	logPath string
	ended   chan struct{}
}

func startDaemon(t *testing.T, program string, args ...string) *daemon {
	d := &daemon{cmd: exec.Command(program, args...), logPath: filepath.Join(t.TempDir(), "log"), ended: make(chan struct{})}
	log, err := os.Create(d.logPath)
	must(t, err)
	defer log.Close()
	d.cmd.Stdout, d.cmd.Stderr, d.cmd.Dir = log, log, filepath.Dir(d.logPath)
	must(t, d.cmd.Start())
	go func() {
		d.cmd.Wait()
		close(d.ended)
	}()
	t.Cleanup(func() {
		if d.end(syscall.SIGKILL); t.Failed() || strings.Contains(d.log(), "DATA RACE") {
			t.Errorf("%s %q:\n%s", program, args, d.log())
		}
	})
	return d
}

func (d *daemon) end(signal syscall.Signal) (code int) {
	d.cmd.Process.Signal(signal)
	<-d.ended
	return d.cmd.ProcessState.ExitCode()
}

func (d *daemon) log() string {
	text, _ := os.ReadFile(d.logPath)
	return string(text)
}

func startArchiver(t *testing.T, c *local.Cluster, url string, flags ...string) *daemon {
	return startDaemon(t, localtest.Binary(t), append([]string{"archive", endpointsFlag(c), "--to", url, "--flush-interval=100ms", "--timeout=5s"}, flags...)...)
}

func listArchive(t *testing.T, url string) (spans []archivedSpan, _ error) {
	t.Helper()
	stdout, stderr, code := steadyhand(t, "archive", "list", "--json", "--from", url)
	for line := range strings.Lines(stdout) {
		var span archivedSpan
		must(t, json.Unmarshal([]byte(line), &span))
		spans = append(spans, span)
	}
	if code != 0 {
		return spans, errors.New(stderr)
	}
	return spans, nil
}

// awaitArchived returns once the archive has all that has been acknowledged so far.
func awaitArchived(t *testing.T, url string) (spans []archivedSpan) {
	t.Helper()
	now := time.Now()
	eventually(t, func() (err error) {
		if spans, err = listArchive(t, url); err == nil && !spans[len(spans)-1].Last.Time.After(now) {
			err = fmt.Errorf("the archive has only %+v", spans)
		}
		return err
	})
	return spans
}

// A changeRecord is every change since revision 1, as a client's watch brought it.
type changeRecord struct {
	mu     sync.Mutex
	events []*clientv3.Event
}

func recordChanges(t *testing.T, cli *clientv3.Client) *changeRecord {
	r := new(changeRecord)
	watch := cli.Watch(t.Context(), "", clientv3.WithPrefix(), clientv3.WithRev(1))
	go func() {
		for response := range watch {
			r.mu.Lock()
			r.events = append(r.events, response.Events...)
			r.mu.Unlock()
		}
	}()
	return r
}

func (r *changeRecord) await(t *testing.T, revision int64) {
	t.Helper()
	eventually(t, func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		if n := len(r.events); n == 0 || r.events[n-1].Kv.ModRevision < revision {
			return fmt.Errorf("the watch has not reached revision %d", revision)
		}
		return nil
	})
}

// at returns the keys of a revision, as everythingAt does.
func (r *changeRecord) at(revision int64) (kvs []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	keys := map[string]*mvccpb.KeyValue{}
	for _, e := range r.events {
		if e.Kv.ModRevision > revision {
			break
		}
		if keys[string(e.Kv.Key)] = e.Kv; e.Type == mvccpb.DELETE {
			delete(keys, string(e.Kv.Key))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		kvs = append(kvs, describeKey(keys[key]))
	}
	return kvs
}

func describeKey(kv *mvccpb.KeyValue) string {
	return fmt.Sprintf("%s %.30s %d %d %d %d %d", kv.Key, kv.Value, len(kv.Value), kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease)
}

// archivedKeys runs `archive get` for all keys.
func archivedKeys(t *testing.T, url string, flags ...string) (kvs []string) {
	t.Helper()
	stdout, stderr, code := steadyhand(t, append([]string{"archive", "get", "", "--json", "--from", url}, flags...)...)
	if code != 0 {
		t.Fatalf("archive get %q: %s", flags, stderr)
	}
	for line := range strings.Lines(stdout) {
		kv := new(mvccpb.KeyValue)
		must(t, json.Unmarshal([]byte(line), kv))
		kvs = append(kvs, describeKey(kv))
	}
	return kvs
}

func sameKeys(t *testing.T, what string, got, want []string) {
	t.Helper()
	if !slices.Equal(got, want) || len(want) == 0 {
		t.Errorf("%s has %d keys, want %d:\n%.1000q\n%.1000q", what, len(got), len(want), fmt.Sprint(got), fmt.Sprint(want))
	}
}

// mixedLoad writes and deletes pairs of keys, deletes ranges, and abandons leases with keys, until stop is called. Its calls may fail.
func mixedLoad(t *testing.T, cli *clientv3.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	for range 8 {
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				n, value := fmt.Sprint(rand.N(pairs)), fmt.Sprint(rand.Int())
				switch rand.N(20) {
				case 0:
					cli.Delete(ctx, "left/"+n, clientv3.WithPrefix())
				case 1, 2, 3, 4:
					if lease, err := cli.Grant(ctx, 2); err == nil {
						cli.Put(ctx, "leased/"+value, value, clientv3.WithLease(lease.ID))
					}
				default:
					cli.Txn(ctx).Then(clientv3.OpPut("left/"+n, value), clientv3.OpPut("right/"+n, value)).Commit()
				}
			}
		})
	}
	stop = func() { cancel(); wg.Wait() }
	t.Cleanup(stop)
	return stop
}

func revisionNow(t *testing.T, cli *clientv3.Client) (revision int64) {
	t.Helper()
	eventually(t, func() error {
		resp, err := cli.Get(patient(t), "any")
		if err == nil {
			revision = resp.Header.Revision
		}
		return err
	})
	return revision
}

// restoredKeys founds a cluster from an archive, and returns its keys as they were before any lease could expire.
func restoredKeys(t *testing.T, replicas int, flags ...string) (kvs []string, revision int64) {
	t.Helper()
	c := localtest.Found(t, replicas, func(int) []string { return append([]string{"snapshot", "restore", "--keep-revisions"}, flags...) })
	defer c.Stop()
	revision = snapshotJSON(t, append([]string{"restore"}, flags...)...).Revision
	return everythingAt(t, connect(t, c.Endpoints()...), revision), revision
}

func TestAnArchiveRestoresEveryRevisionOfADestroyedCluster(t *testing.T) {
	c, ctx, url := localtest.Start(t, 5), patient(t), t.TempDir()
	cli := connect(t, c.Endpoints()...)
	record := recordChanges(t, cli)
	must(t, failure(cli.Put(ctx, "first", "v")))
	archiver := startArchiver(t, c, url, "--backup-interval=3s")
	awaitArchived(t, url)
	stop := mixedLoad(t, cli)
	for range 3 {
		record.await(t, revisionNow(t, cli)+500)
		leader, err := c.Leader(patient(t))
		must(t, err)
		must(t, c.Restart(leader))
		must(t, c.WaitServing(patient(t)))
		archiver.end(syscall.SIGKILL)
		record.await(t, revisionNow(t, cli)+100)
		archiver = startArchiver(t, c, url, "--backup-interval=3s")
	}
	eventually(t, func() error { return logged(archiver.log(), "backup stored") })
	archived := revisionNow(t, cli)
	awaitArchived(t, url)
	// The archiver goes first, so that the record has all that the archive does.
	archiver.end(syscall.SIGKILL)
	record.await(t, revisionNow(t, cli))
	for i := range 5 {
		must(t, c.Wipe(i))
	}
	stop()

	mustSay(t, "backups: ", "archive", "verify", "--from", url)
	spans, err := listArchive(t, url)
	if err != nil || len(spans) != 1 || spans[0].Backups < 2 || spans[0].Last.Revision < archived {
		t.Fatalf("the archive has %+v, want one span up to revision %d: %v", spans, archived, err)
	}
	keys, newest := restoredKeys(t, 5, "--from", url)
	if sameKeys(t, "the newest moment", keys, record.at(newest)); newest != spans[0].Last.Revision {
		t.Errorf("revision %d was restored, of %+v", newest, spans)
	}
	for range 20 {
		want := spans[0].First.Revision + rand.N(newest-spans[0].First.Revision)
		keys, revision := restoredKeys(t, 1, "--from", url, fmt.Sprint("--revision=", want))
		if sameKeys(t, fmt.Sprint("revision ", want), keys, record.at(want)); revision != want {
			t.Errorf("revision %d was restored, want %d", revision, want)
		}
	}
}

func TestADeletedPrefixIsPutBackAfterItsHistoryIsCompacted(t *testing.T) {
	t.Parallel()
	c, ctx, url := localtest.StartWith(t, local.Config{Replicas: 3, Metrics: true}), patient(t), t.TempDir()
	cli := connect(t, c.Endpoints()...)
	archiver := startArchiver(t, c, url)
	awaitArchived(t, url)
	lease, err := cli.Grant(ctx, 1000)
	must(t, err)
	must(t, failure(cli.Put(ctx, "jobs/lock", "held", clientv3.WithLease(lease.ID))))
	must(t, failure(cli.Put(ctx, "jobs0", "beside the prefix")))
	for i := range 100 {
		must(t, failure(cli.Put(ctx, fmt.Sprint("jobs/", i), fmt.Sprint("é\n\x00", i))))
	}
	awaitArchived(t, url) // The archiver's replica has now applied them too.
	before, at := everythingAt(t, cli, 0), "--at="+time.Now().Format(time.RFC3339Nano)
	must(t, failure(cli.Delete(ctx, "jobs", clientv3.WithPrefix())))
	last, err := cli.Put(ctx, "jobs/7", "newer")
	must(t, err)
	must(t, failure(cli.Compact(ctx, last.Header.Revision)))
	awaitArchived(t, url)

	sameKeys(t, "the moment before the deletion", archivedKeys(t, url, at), before)
	mustSay(t, "jobs/lock\nheld\n", "archive", "get", "--from", url, at, "jobs/l")
	putBack := []string{"archive", "get", "--from", url, at, "jobs/", "--put-back", endpointsFlag(c)}
	mustSay(t, fmt.Sprintf("Leaving out \"jobs/lock\", which had lease %x\nPutting back 99, leaving 1 that exist", int64(lease.ID)), putBack...)
	mustSay(t, "Keys put back: 0\n", putBack...)
	now, err := cli.Get(ctx, "", clientv3.WithPrefix())
	must(t, err)
	for _, kv := range now.Kvs {
		if want := "é\n\x00" + strings.TrimPrefix(string(kv.Key), "jobs/"); (string(kv.Value) == want) == (string(kv.Key) == "jobs/7") || now.Count != 100 {
			t.Fatalf("%q is %q, among %d keys", kv.Key, kv.Value, now.Count)
		}
	}

	awaitStatus(t, c, 0, fmt.Sprintf("The archive can restore revision %d, from ", now.Header.Revision))
	for i := range 3 {
		eventually(t, func() error {
			return pageHas(c.MetricsURL(i)+"/metrics", "\nsteadyhand_archive_newest_timestamp_seconds 1.")
		})
	}
	if code := archiver.end(syscall.SIGTERM); code != 0 {
		t.Errorf("the archiver ended with code %d", code)
	}
	mustRefuse(t, "does not have that moment", "archive", "get", "--from", url, "--at=2199-01-01T00:00:00Z", "jobs/")
	mustRefuse(t, "does not have that moment", "archive", "get", "--from", url, "--at=2020-01-01T00:00:00Z", "jobs/")
}

func TestTwoArchiversDoNoHarmAndLeaveFrozenReplicas(t *testing.T) {
	c, url := localtest.Start(t, 5), t.TempDir()
	cli := connect(t, c.Endpoints()...)
	record := recordChanges(t, cli)
	archivers := []*daemon{startArchiver(t, c, url, "--timeout=2s"), startArchiver(t, c, url, "--timeout=2s", "--flush-interval=170ms")}
	for _, a := range archivers {
		eventually(t, func() error { return logged(a.log(), "following a replica") })
	}
	awaitArchived(t, url)
	stop := mixedLoad(t, cli)
	for _, a := range archivers {
		feeder := slices.IndexFunc(c.Endpoints(), func(endpoint string) bool {
			log := a.log()
			return strings.HasPrefix(log[strings.LastIndex(log, "endpoint="):], "endpoint="+endpoint)
		})
		must(t, c.Pause(feeder))
		record.await(t, revisionNow(t, cli)+200)
		awaitArchived(t, url)
	}
	stop()
	spans := awaitArchived(t, url)
	for _, a := range archivers {
		a.end(syscall.SIGKILL)
	}
	if len(spans) != 1 {
		t.Errorf("the archive has a gap: %+v", spans)
	}
	mustSay(t, "backups: ", "archive", "verify", "--from", url)
	revision := spans[0].Last.Revision
	record.await(t, revision)
	sameKeys(t, "the archive", archivedKeys(t, url, fmt.Sprint("--revision=", revision)), record.at(revision))
}

// leaveAGap has a replica restart after writes that no archiver has seen, which leaves it no notes of those.
func leaveAGap(t *testing.T, c *local.Cluster, cli *clientv3.Client) (lost int64) {
	t.Helper()
	put, err := cli.Put(patient(t), "in the gap", "v")
	must(t, err)
	for range 3 {
		must(t, failure(cli.Put(patient(t), "in the gap", "later")))
	}
	must(t, c.Roll(patient(t), 0))
	return put.Header.Revision
}

func TestAnArchiverThatFallsTooFarBehindRecordsAGap(t *testing.T) {
	t.Parallel()
	c, ctx, url := localtest.Start(t, 1), patient(t), t.TempDir()
	cli := connect(t, c.Endpoints()...)
	must(t, failure(cli.Put(ctx, "before", "v")))
	archiver := startArchiver(t, c, url)
	awaitArchived(t, url)
	archiver.end(syscall.SIGTERM)
	lost := leaveAGap(t, c, cli)
	archiver = startArchiver(t, c, url)
	if spans := awaitArchived(t, url); len(spans) != 2 {
		t.Fatalf("the archive has %+v", spans)
	}
	must(t, logged(archiver.log(), "the archive has a gap"))
	mustSay(t, "a gap of", "archive", "verify", "--from", url)
	mustRefuse(t, "does not have that moment", "snapshot", "restore", "--from", url, fmt.Sprint("--revision=", lost))
	sameKeys(t, "the archive", archivedKeys(t, url), everythingAt(t, cli, 0))
}

func TestHistoriesAreNeverJoined(t *testing.T) {
	t.Parallel()
	old, ctx, url := localtest.Start(t, 1), patient(t), t.TempDir()
	cli := connect(t, old.Endpoints()...)
	archiver := startArchiver(t, old, url)
	awaitArchived(t, url)
	kept, err := cli.Put(ctx, "kept", "v")
	must(t, err)
	undone, err := cli.Put(ctx, "undone", "v")
	must(t, err)
	oldSpan, oldKeys := awaitArchived(t, url)[0], everythingAt(t, cli, 0)
	archiver.end(syscall.SIGTERM)
	old.Kill(0)

	stranger := localtest.Start(t, 1)
	mustRefuse(t, "give this cluster an archive of its own", "archive", endpointsFlag(stranger), "--to", url)

	// The restored cluster gives a revision out again, which only --keep-revisions allows.
	restore := []string{"snapshot", "restore", "--from", url, fmt.Sprint("--revision=", kept.Header.Revision)}
	restored := localtest.Found(t, 1, func(int) []string { return append(restore, "--keep-revisions") })
	jumped := localtest.Found(t, 1, func(int) []string { return restore })
	mustRefuse(t, "different clusters", "archive", endpointsFlag(stranger)+","+restored.Endpoints()[0], "--to", t.TempDir(), "--timeout=1m")
	if revision := revisionNow(t, connect(t, jumped.Endpoints()...)); revision < 1<<40 {
		t.Errorf("a restored cluster is at revision %d", revision)
	}
	again := connect(t, restored.Endpoints()...)
	must(t, failure(again.Put(ctx, "new", "v")))
	startArchiver(t, restored, url)
	if spans := awaitArchived(t, url); len(spans) != 2 || spans[0].History != oldSpan.History || spans[1].History == oldSpan.History {
		t.Fatalf("the archive has %+v", spans)
	}
	sameKeys(t, "the newest moment", archivedKeys(t, url), everythingAt(t, again, 0))
	both := fmt.Sprint("--revision=", undone.Header.Revision)
	mustRefuse(t, "choose one with --history", "archive", "get", "--from", url, both, "")
	sameKeys(t, "the old history", archivedKeys(t, url, both, "--history", oldSpan.History), oldKeys)
}

func TestAnAcceptedRiskBeginsANewHistoryInTheArchive(t *testing.T) {
	t.Parallel()
	c, url := localtest.Start(t, 3, rebooting), t.TempDir()
	must(t, failure(connect(t, c.Endpoints()...).Put(patient(t), "before", "v")))
	startArchiver(t, c, url)
	first := awaitArchived(t, url)[0]
	for i := range 3 {
		c.PowerOff(i)
	}
	for i := range 2 {
		must(t, c.Restart(i))
	}
	eventually(t, func() error {
		if _, stderr, code := steadyhand(t, "accept-risk", endpointsFlag(c), "--yes"); code != 0 {
			return errors.New(stderr)
		}
		return nil
	})
	must(t, c.WaitServing(patient(t)))
	cli := connect(t, c.Endpoints()[:2]...)
	must(t, failure(cli.Put(patient(t), "after", "v")))
	if spans := awaitArchived(t, url); len(spans) != 2 || spans[0].History != first.History || spans[1].History == first.History {
		t.Fatalf("the archive has %+v", spans)
	}
	sameKeys(t, "the newest moment", archivedKeys(t, url), everythingAt(t, cli, 0))
}

func TestAClusterWhoseDisksWentBackIsNotJoinedToItsArchive(t *testing.T) {
	t.Parallel()
	c, ctx, url, old := localtest.Start(t, 1, rebooting), patient(t), t.TempDir(), t.TempDir()
	must(t, failure(connect(t, c.Endpoints()...).Put(ctx, "kept", "v")))
	c.Kill(0)
	must(t, os.CopyFS(old, os.DirFS(c.DataDir(0))))
	must(t, c.Restart(0))
	archiver := startArchiver(t, c, url)
	awaitArchived(t, url)
	cli := connect(t, c.Endpoints()...)
	for range 100 {
		must(t, failure(cli.Put(ctx, "undone", "v")))
	}
	awaitArchived(t, url)
	archiver.end(syscall.SIGTERM)
	must(t, c.Wipe(0))
	must(t, os.CopyFS(c.DataDir(0), os.DirFS(old)))
	must(t, c.Restart(0))
	must(t, c.WaitServing(ctx))
	for _, writes := range []int{0, 300} { // Its log is first the shorter, and then the longer.
		cli := connect(t, c.Endpoints()...)
		for range writes {
			must(t, failure(cli.Put(ctx, "other", "v")))
		}
		mustRefuse(t, "all its disks have gone back", "archive", endpointsFlag(c), "--to", url, "--timeout=5s")
	}
}

// readLog returns the entries that follow a position, as the replica sends them, until it has been level.
func readLog(ctx context.Context, conn *grpc.ClientConn, req *api.LogRequest) (first *api.LogPiece, entries []*api.LoggedEntry, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, api.ArchiveLog)
	if err != nil {
		return nil, nil, err
	}
	stream.SendMsg(req)
	for {
		piece := new(api.LogPiece)
		if err := stream.RecvMsg(piece); err != nil {
			return nil, nil, err
		}
		if entries = append(entries, piece.Entries...); first == nil {
			first = piece
		}
		if piece.CurrentUnixMicros != 0 {
			return first, entries, nil
		}
	}
}

func TestTheSecretOfTokensNeverLeavesAReplica(t *testing.T) {
	t.Parallel()
	// A cluster that leaves version 3 logs its first secret, at a place from which an archiver may be following.
	c := localtest.StartWith(t, local.Config{Binary: localtest.OutdatedBinary(t), Replicas: 1})
	putValue(t, c, 0, "v")
	c.Kill(0)
	stopped := store.New()
	defer stopped.Close()
	readFolder(t, c.DataDir(0), replica.Machine(stopped))
	index, _ := stopped.Applied()
	c.Install(0, localtest.Binary(t))
	must(t, c.Restart(0))
	awaitStatus(t, c, 0, "at version 4.")
	ctx, conn := patient(t), connectGRPC(t, c.Endpoints()[0])
	now, _, err := readLog(ctx, conn, new(api.LogRequest))
	must(t, err)
	_, entries, err := readLog(ctx, conn, &api.LogRequest{History: now.Source.History, After: &api.LogPosition{Index: index, Hash: stopped.Hash()}})
	must(t, err)
	finalized := false
	for _, logged := range entries {
		var e wire.Entry
		if must(t, e.Decode(logged.Data)); len(e.TokenSecret) > 0 {
			t.Errorf("entry %d has the secret", logged.Position.Index)
		}
		finalized = finalized || e.GetChange().GetRoster().GetClusterVersion() == 4
	}
	if !finalized {
		t.Error("the entry that brought the secret was not sent")
	}
}

func TestOnlyRootArchivesAndNoTokenOutlivesIt(t *testing.T) {
	t.Parallel()
	c, root := withPasswords(t, local.Config{Replicas: 1})
	ctx, url, conn := patient(t), t.TempDir(), connectGRPC(t, c.Endpoints()[0])
	mustRefuse(t, "give --encrypt-to", "archive", endpointsFlag(c), "--to", url, "--timeout=5s", "--user=root:secret")
	archiver := startArchiver(t, c, url, "--user=root:secret", "--allow-unencrypted")
	awaitArchived(t, url)
	must(t, failure(root.RoleAdd(ctx, "writer")))
	must(t, failure(root.RoleGrantPermission(ctx, "writer", "k", "l", clientv3.PermissionType(clientv3.PermReadWrite))))
	must(t, failure(root.UserAdd(ctx, "worker", "first")))
	must(t, failure(root.UserGrantRole(ctx, "worker", "writer")))
	login := func(user, password string) string {
		resp, err := pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: user, Password: password})
		must(t, err)
		return resp.Token
	}
	tokens := []string{login("root", "secret"), login("worker", "first")}
	for _, token := range tokens {
		must(t, putWith(t, c, token))
	}
	mustRefuse(t, "user name is empty", "archive", endpointsFlag(c), "--to", t.TempDir(), "--timeout=5s")
	mustRefuse(t, "permission denied", "archive", endpointsFlag(c), "--to", t.TempDir(), "--timeout=5s", "--user=worker:first")
	mustRefuse(t, "authentication failed", "archive", endpointsFlag(c), "--to", t.TempDir(), "--timeout=5s", "--user=root:wrong")
	_, _, err := readLog(ctx, conn, new(api.LogRequest))
	says(t, "the log, for nobody", err, "user name is empty")
	_, _, err = readLog(metadata.AppendToOutgoingContext(ctx, "token", tokens[1]), conn, new(api.LogRequest))
	says(t, "the log, for a worker", err, "permission denied")

	// Some of these writes are logged behind the change of password, and so are refused only when they are applied.
	var writers sync.WaitGroup
	for range 32 {
		writers.Go(func() {
			kv, as := pb.NewKVClient(conn), metadata.AppendToOutgoingContext(ctx, "token", tokens[1])
			for failure(kv.Put(as, &pb.PutRequest{Key: []byte("key")})) == nil {
			}
		})
	}
	awaitArchived(t, url)
	must(t, failure(root.UserChangePassword(ctx, "worker", "second")))
	writers.Wait()
	awaitArchived(t, url)
	archiver.end(syscall.SIGTERM)
	mustSay(t, "backups: 1", "archive", "verify", "--from", url)
	sameKeys(t, "the archive", archivedKeys(t, url), everythingAt(t, root, 0))
	for _, token := range tokens {
		mustNotHold(t, url, token)
	}

	c.Kill(0)
	for _, flags := range [][]string{nil, {"--keep-revisions"}} {
		restored := localtest.Found(t, 1, func(int) []string { return append([]string{"snapshot", "restore", "--from", url}, flags...) })
		says(t, "root's old token", putWith(t, restored, tokens[0]), badToken)
		conn = connectGRPC(t, restored.Endpoints()[0])
		must(t, putWith(t, restored, login("worker", "second")))
	}
}

func TestAnUnencryptedArchiveEndsWhenAuthenticationBegins(t *testing.T) {
	t.Parallel()
	c, root := withPasswords(t, local.Config{Replicas: 1})
	url, encrypted := t.TempDir(), t.TempDir()
	public, private := newAgeKey(t)
	must(t, failure(root.AuthDisable(patient(t))))
	archiver := startArchiver(t, c, url, "--user=root:secret")
	awaitArchived(t, url)
	must(t, failure(root.AuthEnable(patient(t))))
	must(t, failure(root.Put(patient(t), "key", "confidential")))
	eventually(t, func() error { return logged(archiver.log(), "give --encrypt-to") })
	<-archiver.ended
	mustNotHold(t, url, "confidential")
	startArchiver(t, c, encrypted, "--user=root:secret", "--encrypt-to", public)
	awaitArchived(t, encrypted)
	sameKeys(t, "the archive", archivedKeys(t, encrypted, "--identity", private), everythingAt(t, root, 0))
}

func TestTheLogComesFromTheDiskButIsNeverKeptForAnArchiver(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1, "--memory-budget=416MiB") // of which under 10 MB is for the log
	cli, conn := connect(t, c.Endpoints()...), connectGRPC(t, c.Endpoints()[0])
	const keys = 60
	write := func(halfMegabytes int) (revision int64) {
		for i := range halfMegabytes {
			must(t, failure(cli.Put(patient(t), fmt.Sprint(i%keys), strings.Repeat("v", 500_000))))
		}
		return revisionNow(t, cli)
	}
	write(keys)
	start, _, err := readLog(patient(t), conn, new(api.LogRequest))
	must(t, err)
	from := &api.LogRequest{History: start.Source.History, After: start.After}
	revision := write(keys / 2)
	_, entries, err := readLog(patient(t), conn, from)
	if must(t, err); entries[0].Position.Index != start.After.Index+1 || entries[len(entries)-1].Position.Revision != revision {
		t.Errorf("after %v came %v to %v", start.After, entries[0].Position, entries[len(entries)-1].Position)
	}

	unread, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, api.ArchiveLog)
	must(t, errors.Join(err, unread.SendMsg(from)))
	write(3 * keys)
	if _, _, err := readLog(patient(t), conn, from); !errors.Is(err, api.ErrLogGone) {
		t.Errorf("90 MB later, got %v", err)
	}
}

func mustNotHold(t *testing.T, folder, text string) {
	t.Helper()
	must(t, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			t.Errorf("%s holds %q", path, text)
		}
		return err
	}))
}

func TestOldMomentsExpireAndTheRestStayRestorable(t *testing.T) {
	t.Parallel()
	c, url := localtest.Start(t, 1), t.TempDir()
	cli := connect(t, c.Endpoints()...)
	record := recordChanges(t, cli)
	archiver := startArchiver(t, c, url, "--backup-interval=500ms", "--keep=3s")
	first := awaitArchived(t, url)[0].First
	stop := mixedLoad(t, cli)
	eventually(t, func() error {
		if spans, err := listArchive(t, url); err != nil || spans[0].First.Revision <= first.Revision+10 {
			return fmt.Errorf("the archive has %+v: %v", spans, err)
		}
		return nil
	})
	stop()
	archiver.end(syscall.SIGTERM)
	spans, err := listArchive(t, url)
	if err != nil || len(spans) != 1 || spans[0].Last.Time.Sub(spans[0].First.Time) < 3*time.Second {
		t.Fatalf("the archive has %+v: %v", spans, err)
	}
	mustSay(t, "backups: ", "archive", "verify", "--from", url)
	revision := spans[0].First.Revision + 1
	record.await(t, revision)
	sameKeys(t, "the oldest moment", archivedKeys(t, url, fmt.Sprint("--revision=", revision)), record.at(revision))
}

func TestTheArchivesCommandsRefuseBadInput(t *testing.T) {
	t.Parallel()
	empty, file := t.TempDir(), filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(file, []byte("text"), 0o600))
	const nowhere = "--endpoints=127.0.0.1:0"
	for want, args := range map[string][]string{
		`"to" not set`:                 {"archive", nowhere},
		"a URL of an unknown kind":     {"archive", nowhere, "--to=gs://bucket"},
		"set AWS_ENDPOINT_URL":         {"archive", nowhere, "--to=s3://bucket"},
		"credentials come from the":    {"archive", nowhere, "--to=s3://name:secret@bucket"},
		"not a directory":              {"archive", nowhere, "--to", file},
		"at least 10ms":                {"archive", nowhere, "--to", empty, "--keep=0"},
		"a public key of age":          {"archive", nowhere, "--to", empty, "--encrypt-to=nonsense"},
		"--encrypt-to takes":           {"archive", nowhere, "--to", empty, "--encrypt-to="},
		"give the archive with --from": {"archive", "list"},
		"there is no archive here":     {"archive", "verify", "--from", empty},
		"no whole backup yet":          {"snapshot", "restore", "--from", filepath.Join(empty, "none")},
		"--identity":                   {"archive", "verify", "--from", empty, "--identity", file},
		"--at takes a time":            {"archive", "get", "--from", empty, "--at=", "k"},
		"--revision must be positive":  {"snapshot", "restore", "--from", empty, "--revision=0"},
		"--history takes an ID":        {"snapshot", "restore", "--from", empty, "--history=x"},
		"were all set":                 {"snapshot", "restore", "--from", empty, "--revision=2", "--at=2027-01-01T00:00:00Z"},
		"give either":                  {"snapshot", "restore", file, "--from", empty},
		"need an archive":              {"snapshot", "restore", file, "--revision=2"},
	} {
		mustRefuse(t, want, args...)
	}
}
