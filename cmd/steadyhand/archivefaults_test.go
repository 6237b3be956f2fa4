package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/backup/bucket/s3test"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// serveStore points the environment at a store on loopback.
func serveStore(t *testing.T, store http.Handler) {
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	for name, value := range s3test.Env(server.URL) {
		t.Setenv(name, value)
	}
}

// startArchiverAt is startArchiver with the endpoints in an order, of which the first healthy follower gives the log.
func startArchiverAt(t *testing.T, endpoints []string, url string, flags ...string) *daemon {
	return startDaemon(t, localtest.Binary(t), append([]string{"archive", "--endpoints", strings.Join(endpoints, ","), "--to", url, "--flush-interval=100ms"}, flags...)...)
}

func atNow() string { return "--at=" + time.Now().Format(time.RFC3339Nano) }

// A failingWriter fails one write, and takes all others.
type failingWriter struct{ failAt, writes int }

func (w *failingWriter) Write(b []byte) (int, error) {
	if w.writes++; w.writes == w.failAt {
		return 0, syscall.ENOSPC
	}
	return len(b), nil
}

// B2311
func TestASaveToAPipeFailsIfAnyWriteDoes(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1)
	cli := connect(t, c.Endpoints()...)
	for i := range 100 {
		must(t, failure(cli.Put(patient(t), fmt.Sprint(i), strings.Repeat("v", 3000))))
	}
	for failAt := 1; ; failAt++ {
		out := &failingWriter{failAt: failAt}
		s := saver{target: clusterFlags{endpoints: c.Endpoints(), timeout: patience}, stdout: out, stderr: io.Discard}
		_, err := s.save(patient(t), standardOutput)
		if out.writes < failAt {
			must(t, err)
			return
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("write %d failed, and the save returned %v", failAt, err)
		}
	}
}

// archiveThroughALaggard has the archiver get a write from a follower that was down from before that write until after the
// moment that is returned, with the keys of that moment.
func archiveThroughALaggard(t *testing.T, binary string) (url, at string, keys []string) {
	c, url := localtest.StartWith(t, local.Config{Binary: binary, Replicas: 3}), t.TempDir()
	leader, err := c.Leader(patient(t))
	must(t, err)
	laggard, cli := (leader+1)%3, connect(t, c.Endpoints()[leader])
	must(t, failure(cli.Put(patient(t), "key", "old")))
	archiver := startArchiverAt(t, c.Endpoints()[laggard:laggard+1], url, "--timeout=5s")
	awaitArchived(t, url)
	// Unlike a restart, a pause leaves the follower the log that the archiver needs.
	archiver.end(syscall.SIGTERM)
	must(t, c.Pause(laggard))
	began := time.Now()
	for i := 0; time.Since(began) < 3*time.Second; i++ {
		must(t, failure(cli.Put(patient(t), "key", fmt.Sprint(i))))
		time.Sleep(20 * time.Millisecond)
	}
	keys, at = everythingAt(t, cli, 0), atNow()
	must(t, failure(cli.Delete(patient(t), "key")))
	must(t, errors.Join(c.Resume(laggard), c.WaitServing(patient(t))))
	startArchiverAt(t, c.Endpoints()[laggard:laggard+1], url, "--timeout=5s")
	if spans := awaitArchived(t, url); len(spans) != 1 {
		t.Fatalf("the archive has a gap: %+v", spans)
	}
	return url, at, keys
}

// B2310
func TestATimeDoesNotDependOnWhoSentTheLog(t *testing.T) {
	t.Parallel()
	url, at, keys := archiveThroughALaggard(t, localtest.Binary(t))
	sameKeys(t, "the moment in the follower's pause", archivedKeys(t, url, at), keys)
	if _, stderr, _ := steadyhand(t, "archive", "get", "--from", url, at, ""); strings.Contains(stderr, "Warning") {
		t.Error(stderr)
	}
}

// B2310
func TestATimeIsRefusedIfAnOlderLeaderLeftItInDoubt(t *testing.T) {
	t.Parallel()
	url, at, _ := archiveThroughALaggard(t, localtest.ReleasedBinary(t))
	mustRefuse(t, "cannot tell which writes came before that time", "archive", "get", "--from", url, at, "")
}

// B2313
func TestAnArchiverFollowsTheMembers(t *testing.T) {
	t.Parallel()
	c, url := localtest.Start(t, 3), t.TempDir()
	archiver := startArchiver(t, c, url)
	awaitArchived(t, url)
	var last int
	for old := range 3 {
		last = replaceMember(t, c, old)
		eventually(t, func() error { return logged(archiver.log(), `"found a member" endpoint=http://`+c.Endpoints()[last]) })
		c.Kill(old)
	}
	cli := connect(t, c.Endpoints()[last])
	must(t, failure(cli.Put(patient(t), "after", "v")))
	awaitArchived(t, url)
	sameKeys(t, "the archive", archivedKeys(t, url), everythingAt(t, cli, 0))
}

// B2313
func TestAClusterRemembersItsArchiveUntilItIsRetired(t *testing.T) {
	t.Parallel()
	c, root := withPasswords(t, local.Config{Replicas: 3})
	const asRoot = "--user=root:secret"
	says := func(want string, absent bool) {
		t.Helper()
		eventually(t, func() error {
			if out, _, code := steadyhand(t, "status", endpointsFlag(c), asRoot); code != 0 || strings.Contains(out, want) == absent {
				return errors.New(out)
			}
			return nil
		})
	}
	archiver := startArchiver(t, c, t.TempDir(), asRoot, "--allow-unencrypted")
	eventually(t, func() error { return logged(archiver.log(), "has recorded that it is archived") })
	archiver.end(syscall.SIGTERM)
	must(t, failure(root.Put(patient(t), "key", "v")))
	for i := range 3 {
		must(t, c.Roll(patient(t), i))
	}
	says("no archiver has reported", false)
	mustRefuse(t, "user name is empty", "archive", "retire", endpointsFlag(c))
	mustSay(t, "expects no archiver", "archive", "retire", endpointsFlag(c), asRoot)
	says("archive", true)

	older := localtest.StartWith(t, local.Config{Binary: localtest.ReleasedBinary(t), Replicas: 1})
	older.Install(0, localtest.Binary(t))
	must(t, older.Roll(patient(t), 0))
	mustRefuse(t, "below cluster version 5", "archive", "retire", endpointsFlag(older))
}

// B2313
func TestABackupComesFromAnyReplicaThatWillGiveOne(t *testing.T) {
	t.Parallel()
	c, url := localtest.Start(t, 3), t.TempDir()
	cli := connect(t, c.Endpoints()...)
	for i := range 30 {
		must(t, failure(cli.Put(patient(t), fmt.Sprint(i), strings.Repeat("v", 1<<20))))
	}
	leader, err := c.Leader(patient(t))
	must(t, err)
	for i := range 3 { // Both followers have as many readers as they take, and those have stalled.
		for readers := 0; i != leader && readers < 2; readers++ {
			stream, err := pb.NewMaintenanceClient(connectGRPC(t, c.Endpoints()[i])).Snapshot(t.Context(), new(pb.SnapshotRequest))
			must(t, err)
			must(t, failure(stream.Recv()))
		}
	}
	archiver := startArchiver(t, c, url)
	if awaitArchived(t, url); strings.Contains(archiver.log(), "a backup has failed") {
		t.Error("it waited for a follower")
	}
}

// B2313
func TestARestartedArchiverDoesNotListItsOldSegments(t *testing.T) {
	const url, aWeek = "s3://bucket/archive", 302_400
	var listings atomic.Int64
	var counting atomic.Bool
	store := &s3test.Store{Fault: func(_, name string) s3test.Fault {
		if name == "" && counting.Load() {
			listings.Add(1)
		}
		return s3test.None
	}}
	serveStore(t, store)
	c := localtest.Start(t, 1)
	archiver := startArchiver(t, c, url)
	history := awaitArchived(t, url)[0].History
	archiver.end(syscall.SIGTERM)
	for i := range aWeek {
		store.Put(fmt.Sprintf("archive/%016s/log-%020d-1-%016x-20270101T000000.000000Z-0", history, 1, i), nil)
	}
	counting.Store(true)
	began := time.Now()
	archiver = startArchiver(t, c, url)
	eventually(t, func() error { return logged(archiver.log(), "following a replica") })
	t.Logf("it followed the log after %v", time.Since(began))
	if must(t, logged(archiver.log(), "resumed=true")); listings.Load() > 10 {
		t.Errorf("it asked for %d pages of names", listings.Load())
	}
}

// B2314
func TestAnArchiverRefusesAURLAtWhichNothingIsListed(t *testing.T) {
	serveStore(t, &s3test.Store{Tidy: true})
	c := localtest.Start(t, 1)
	for range 2 { // The second finds what the first has written.
		mustRefuse(t, "two slashes in a row", "archive", endpointsFlag(c), "--to=s3://bucket/prod//scheduler", "--timeout=5s")
	}
}

// B2314. The old archiver runs on for a while, as in the chart's update.
func TestANewKeyAloneRestoresWhatStatusShows(t *testing.T) {
	t.Parallel()
	c, url := localtest.Start(t, 1), t.TempDir()
	cli := connect(t, c.Endpoints()...)
	oldPublic, _ := newAgeKey(t)
	public, private := newAgeKey(t)
	old := startArchiver(t, c, url, "--encrypt-to", oldPublic, "--flush-interval=700ms")
	awaitArchived(t, url)
	stop := mixedLoad(t, cli)
	archiver := startArchiver(t, c, url, "--encrypt-to", public)
	awaitBackups(t, archiver, 1)
	for range 3 {
		must(t, archiver.cmd.Process.Signal(syscall.SIGSTOP)) // The old one's segments then reach further.
		awaitArchived(t, url)
		must(t, archiver.cmd.Process.Signal(syscall.SIGCONT))
	}
	old.end(syscall.SIGKILL)
	stop()
	revision := revisionNow(t, cli)
	awaitArchived(t, url)
	sameKeys(t, "the archive", archivedKeys(t, url, "--identity", private, fmt.Sprint("--revision=", revision)), everythingAt(t, cli, revision))
}

// B2315
func TestAClusterThatWentBackIsRefusedOnceItsLogIsGone(t *testing.T) {
	for name, binary := range map[string]func(testing.TB) string{"by its lineage": localtest.Binary, "by the record of a refusal": localtest.ReleasedBinary} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.StartWith(t, local.Config{Binary: binary(t), Replicas: 1, Flags: []string{rebooting}})
			ctx, url, old := patient(t), t.TempDir(), t.TempDir()
			write := func(times int) {
				cli := connect(t, c.Endpoints()...)
				for range times {
					must(t, failure(cli.Put(ctx, "key", "v")))
				}
			}
			refused := func() {
				mustRefuse(t, "all its disks have gone back", "archive", endpointsFlag(c), "--to", url, "--timeout=5s")
			}
			archiver := startArchiver(t, c, url)
			awaitArchived(t, url)
			must(t, c.Pause(0))
			must(t, errors.Join(os.CopyFS(old, os.DirFS(c.DataDir(0))), c.Resume(0)))
			write(50)
			awaitArchived(t, url)
			archiver.end(syscall.SIGTERM)
			must(t, errors.Join(c.Wipe(0), os.CopyFS(c.DataDir(0), os.DirFS(old)), c.Restart(0), c.WaitServing(ctx)))
			if name != "by its lineage" {
				refused()
			}
			write(300)
			must(t, c.Roll(ctx, 0))
			refused()
			mustSay(t, "backups: 1", "archive", "verify", "--from", url)
		})
	}
}

// B2316
func TestKeysArePutBackOnlyIntoTheirClusterAndPastRefusals(t *testing.T) {
	t.Parallel()
	c, stranger, ctx, url := localtest.Start(t, 1, "--max-request-bytes=10485760"), localtest.Start(t, 1), patient(t), t.TempDir()
	cli, keys := connect(t, c.Endpoints()...), 200
	must(t, failure(pb.NewKVClient(connectGRPC(t, c.Endpoints()[0])).Put(ctx, &pb.PutRequest{Key: []byte("b/large"), Value: make([]byte, 2_200_000)})))
	for i := range keys {
		must(t, errors.Join(failure(cli.Put(ctx, fmt.Sprint("a/", i), "v")), failure(cli.Put(ctx, fmt.Sprint("c/", i), "v"))))
	}
	startArchiver(t, c, url)
	putBack := []string{"archive", "get", "--from", url, fmt.Sprint("--revision=", awaitArchived(t, url)[0].Last.Revision), "--put-back", "--timeout=5s"}
	count := func(of *local.Cluster, want int) {
		t.Helper()
		resp, err := connect(t, of.Endpoints()...).Get(ctx, "", clientv3.WithPrefix(), clientv3.WithCountOnly())
		if must(t, err); resp.Count != int64(want) {
			t.Errorf("there are %d keys, want %d", resp.Count, want)
		}
	}
	mustRefuse(t, "is not in the cluster that was archived", append(putBack, "c/", endpointsFlag(stranger))...)
	count(stranger, 0)
	mustSay(t, "Keys put back: 200", append(putBack, "c/", endpointsFlag(stranger), "--other-cluster")...)

	must(t, failure(cli.Delete(ctx, "", clientv3.WithPrefix())))
	mustSay(t, "", "quota", "set", "a/", "--keys=1", endpointsFlag(c))
	mustRefuse(t, "quota exceeded", append(putBack, "", endpointsFlag(c))...)
	count(c, 1+1+keys)
}

// narrowLink returns an endpoint from which a replica's bytes come at a rate, on each connection.
func narrowLink(t *testing.T, endpoint string, bytesASecond int) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	carry := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
		if err != nil {
			return
		}
		go func() {
			io.Copy(far, near)
			far.Close()
		}()
		io.Copy(near, readerFunc(func(b []byte) (int, error) {
			n, err := far.Read(b)
			time.Sleep(time.Duration(n) * time.Second / time.Duration(bytesASecond))
			return n, err
		}))
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	return listener.Addr().String()
}

// B2318
func TestAnEntryMayTakeLongerThanTheTimeoutToArrive(t *testing.T) {
	t.Parallel()
	c, url := localtest.Start(t, 1), t.TempDir()
	cli := connect(t, c.Endpoints()...)
	startArchiverAt(t, []string{narrowLink(t, c.Endpoints()[0], 400_000)}, url, "--timeout=2s")
	awaitArchived(t, url)
	must(t, failure(cli.Put(patient(t), "large", strings.Repeat("v", 1_400_000))))
	awaitArchived(t, url)
	sameKeys(t, "the archive", archivedKeys(t, url), everythingAt(t, cli, 0))
}

// B2319
func TestAnArchiverTakesANewAuthority(t *testing.T) {
	t.Parallel()
	old, next, dir, url := newAuthority(t), newAuthority(t), t.TempDir(), t.TempDir()
	bundle, pair := filepath.Join(dir, "ca"), filepath.Join(dir, "pair")
	install := func(path string, files ...string) {
		var all []byte
		for _, file := range files {
			text, err := os.ReadFile(file)
			must(t, err)
			all = append(all, text...)
		}
		must(t, errors.Join(os.WriteFile(path+".new", all, 0o600), os.Rename(path+".new", path)))
	}
	first, second := issue(t, old, "first", "127.0.0.1"), issue(t, next, "second", "127.0.0.1")
	install(bundle, old.File)
	install(pair, first.CertFile, first.KeyFile)
	access := old.Trusting(first)
	c := localtest.StartWith(t, local.Config{Replicas: 1, TLS: access, Flags: []string{
		"--cert-file", pair, "--key-file", pair, "--trusted-ca-file", bundle,
		"--peer-cert-file", first.CertFile, "--peer-key-file", first.KeyFile, "--peer-trusted-ca-file", old.File,
	}})
	archiver := startArchiver(t, c, url, "--cacert", bundle, "--cert", pair, "--key", pair, "--backup-interval=300ms")
	awaitArchived(t, url)
	install(bundle, next.File)
	install(pair, second.CertFile, second.KeyFile)
	eventually(t, func() error { return logged(c.Log(0), "no longer trusted") })
	awaitArchived(t, url)
	awaitBackups(t, archiver, 2)
}

// B2319
func TestAnArchiveGoesOnThoughItsHeadCannotBeReplaced(t *testing.T) {
	const url = "s3://bucket/archive"
	var versions atomic.Int64
	serveStore(t, &s3test.Store{Fault: func(method, name string) s3test.Fault {
		if method == http.MethodPut && strings.HasSuffix(name, "/newest") && versions.Add(1) > 5 {
			return s3test.Refuse
		}
		return s3test.None
	}})
	c := localtest.Start(t, 1)
	cli := connect(t, c.Endpoints()...)
	for round := range 2 {
		archiver := startArchiver(t, c, url, "--backup-interval=300ms", "--keep=1s")
		eventually(t, func() error { return logged(archiver.log(), "newest cannot be replaced") })
		put, err := cli.Put(patient(t), "key", fmt.Sprint(round))
		must(t, err)
		eventually(t, func() error { // Retention goes on too.
			if spans, err := listArchive(t, url); err != nil || spans[0].First.Revision < put.Header.Revision {
				return fmt.Errorf("the archive has %+v: %v", spans, err)
			}
			return nil
		})
		archiver.end(syscall.SIGTERM)
		sameKeys(t, "the archive", archivedKeys(t, url), everythingAt(t, cli, 0))
	}
}

// B2330
func TestAKeyAcceptsNothingUnencryptedUnasked(t *testing.T) {
	t.Parallel()
	c, url, file := localtest.Start(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	cli := connect(t, c.Endpoints()...)
	public, private := newAgeKey(t)
	archiver := startArchiver(t, c, url, "--encrypt-to", public)
	awaitArchived(t, url)
	archiver.end(syscall.SIGTERM)
	encrypted, err := filepath.Glob(url + "/*/*")
	must(t, err)
	must(t, failure(cli.Put(patient(t), "key", "v")))
	archiver = startArchiver(t, c, url)
	awaitBackups(t, archiver, 1)
	awaitArchived(t, url)
	archiver.end(syscall.SIGTERM)
	mustSay(t, "Saved", "snapshot", "save", file, endpointsFlag(c))
	check := func(commands ...[]string) {
		t.Helper()
		for _, command := range commands {
			mustRefuse(t, "it is not encrypted", append(command, "--identity", private)...)
			mustSay(t, "", append(command, "--identity", private, "--allow-unencrypted")...)
		}
	}
	fromArchive := [][]string{{"archive", "verify", "--from", url}, {"archive", "get", "--from", url, ""}, {"snapshot", "restore", "--from", url}}
	check(append(fromArchive, []string{"snapshot", "verify", file}, []string{"snapshot", "restore", file}, []string{"snapshot", "export", file, file + ".db"})...)

	// Without the second backup, only segments are in the clear.
	all, err := filepath.Glob(url + "/*/base-*")
	must(t, err)
	for _, marker := range slices.DeleteFunc(all, func(name string) bool { return slices.Contains(encrypted, name) }) {
		must(t, os.Remove(marker))
	}
	check(fromArchive...)
}
