package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// snapshotJSON runs a snapshot command that must succeed.
func snapshotJSON(t *testing.T, args ...string) (b backup) {
	t.Helper()
	stdout, stderr, code := steadyhand(t, append([]string{"snapshot", args[0], "--json"}, args[1:]...)...)
	if err := json.Unmarshal([]byte(stdout), &b); code != 0 || err != nil {
		t.Fatalf("snapshot %q: exit code %d, %v\n%s", args, code, err, stderr)
	}
	return b
}

const pairs = 200

// churn writes and deletes pairs of keys, each pair in one revision, until stop is called.
func churn(t *testing.T, cli *clientv3.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	for range 8 {
		wg.Go(func() {
			for ctx.Err() == nil {
				n, value := strconv.Itoa(rand.N(pairs)), strconv.Itoa(rand.Int())
				ops := []clientv3.Op{clientv3.OpPut("left/"+n, value), clientv3.OpPut("right/"+n, value)}
				if rand.N(4) == 0 {
					ops = []clientv3.Op{clientv3.OpDelete("left/" + n), clientv3.OpDelete("right/" + n)}
				}
				if _, err := cli.Txn(ctx).Then(ops...).Commit(); err != nil && ctx.Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
	stop = func() { cancel(); wg.Wait() }
	t.Cleanup(stop)
	return stop
}

func everythingAt(t *testing.T, cli *clientv3.Client, rev int64) (kvs []string) {
	t.Helper()
	resp, err := cli.Get(patient(t), "", clientv3.WithPrefix(), clientv3.WithRev(rev))
	must(t, err)
	for _, kv := range resp.Kvs {
		kvs = append(kvs, fmt.Sprintf("%s %.30s %d %d %d %d %d", kv.Key, kv.Value, len(kv.Value), kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease))
	}
	return kvs
}

func keysHash(t *testing.T, endpoint string, rev int64) (hash uint32) {
	t.Helper()
	cli := connect(t, endpoint)
	_, err := cli.Get(patient(t), "up to date")
	must(t, err)
	resp, err := cli.HashKV(patient(t), endpoint, rev)
	must(t, err)
	return resp.Hash
}

func TestABackupUnderLoadRestoresToTheSameState(t *testing.T) {
	old := localtest.Start(t, 3, "--keep-stock-clients")
	cli, ctx := connect(t, old.Endpoints()...), patient(t)
	lease, err := cli.Grant(ctx, 1000)
	must(t, err)
	for i := range 200 {
		_, err := cli.Put(ctx, fmt.Sprint("bulk/", i), strings.Repeat("x", 50_000), clientv3.WithLease(lease.ID))
		must(t, err)
	}
	stop := churn(t, cli)
	last, err := cli.Put(ctx, "acknowledged", "before")
	must(t, err)
	file := filepath.Join(t.TempDir(), "backup")
	saved := snapshotJSON(t, "save", file, endpointsFlag(old))
	stop()
	if verified := snapshotJSON(t, "verify", file); verified != saved || saved.Revision < last.Header.Revision || saved.Stale {
		t.Fatalf("saved %+v after revision %d, and verified %+v", saved, last.Header.Revision, verified)
	}

	// One member is left empty, and copies the others.
	restored := localtest.Found(t, 3, func(i int) []string {
		if i == 0 {
			return nil
		}
		return []string{"snapshot", "restore", file, "--keep-revisions"}
	}, "--keep-stock-clients")
	for _, endpoint := range append(restored.Endpoints(), old.Endpoints()...) {
		if got := keysHash(t, endpoint, saved.Revision); got != saved.KeysHash {
			t.Errorf("%s has the hash %d, and the backup %d", endpoint, got, saved.KeysHash)
		}
	}
	again := connect(t, restored.Endpoints()...)
	if got, want := everythingAt(t, again, 0), everythingAt(t, cli, saved.Revision); !slices.Equal(got, want) {
		t.Errorf("restored %q\nwant %q", got, want)
	}
	if left, err := again.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys()); err != nil || left.TTL <= 0 || len(left.Keys) != 200 {
		t.Errorf("the lease has %v, %v", left, err)
	}
	check := plant(t, restored)
	for i := range 3 {
		must(t, restored.Restart(i))
	}
	must(t, restored.WaitServing(ctx))
	check()
}

// saveBetweenWrites writes a key after each message of a backup. Its window is far smaller than a
// chunk, so the replica cannot run ahead. It returns the bytes received before each revision.
func saveBetweenWrites(t *testing.T, endpoint, file string) (received map[int64]int, total int) {
	t.Helper()
	conn, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10))
	must(t, err)
	defer conn.Close()
	stream, err := pb.NewMaintenanceClient(conn).Snapshot(patient(t), &pb.SnapshotRequest{})
	must(t, err)
	cli, received := connect(t, endpoint), map[int64]int{}
	var content []byte
	for {
		part, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			must(t, os.WriteFile(file, content, 0o600))
			return received, len(content)
		}
		must(t, err)
		content = append(content, part.Blob...)
		put, err := cli.Put(patient(t), "meanwhile", strconv.Itoa(len(content)))
		must(t, err)
		received[put.Header.Revision] = len(content)
	}
}

// Leases and results come last, in several chunks if they are many. The backup is of the moment when they began.
func TestABackupRestoresThoughWritesGoOnAmongItsLastChunks(t *testing.T) {
	const results, resultBytes = 40, 100_000
	old := localtest.Start(t, 1)
	cli, ctx := connect(t, old.Endpoints()...), patient(t)
	_, err := cli.Put(ctx, "large", strings.Repeat("x", resultBytes))
	must(t, err)
	index := inspect(t, old, 0).Applied
	send := func(kv pb.KVClient, n int) *pb.TxnResponse { // its result is large, and is kept for a retry
		resp, err := kv.Txn(metadata.AppendToOutgoingContext(ctx, api.RequestIDKey, fmt.Sprintf("client%d:1:%d", n, index)),
			&pb.TxnRequest{Success: []*pb.RequestOp{
				{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("small")}}},
				{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("large")}}},
			}})
		must(t, err)
		return resp
	}
	var first []*pb.TxnResponse
	for kv := pb.NewKVClient(connectGRPC(t, old.Endpoints()[0])); len(first) < results; {
		first = append(first, send(kv, len(first)))
	}

	file := filepath.Join(t.TempDir(), "backup")
	received, total := saveBetweenWrites(t, old.Endpoints()[0], file)
	saved := snapshotJSON(t, "verify", file)
	if at, ok := received[saved.Revision+1]; !ok || total-at < results*resultBytes/2 {
		t.Fatalf("the first write that the backup lacks came after %d of its %d bytes, too late to test anything", at, total)
	}

	restored := localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", file} })
	kv := pb.NewKVClient(connectGRPC(t, restored.Endpoints()[0]))
	for n, want := range first {
		if got := send(kv, n); got.Header.Revision != want.Header.Revision || !proto.Equal(got.Responses[1], want.Responses[1]) {
			t.Errorf("retry %d has another result, of revision %d; the first was of %d", n, got.Header.Revision, want.Header.Revision)
		}
	}
	if got, want := everythingAt(t, connect(t, restored.Endpoints()...), 0), everythingAt(t, cli, saved.Revision); !slices.Equal(got, want) {
		t.Errorf("restored %q\nwant %q", got, want)
	}
}

func TestABackupEndsThoughItsReaderIsSlowerThanTheWrites(t *testing.T) {
	const keys, valueBytes = 20, 100 << 10
	c, file := localtest.Start(t, 1, "--history-bytes=1MiB"), filepath.Join(t.TempDir(), "backup")
	cli, written := connect(t, c.Endpoints()...), 0
	writeUpTo := func(bytes int) {
		for ; written*valueBytes < bytes; written++ {
			_, err := cli.Put(patient(t), strconv.Itoa(written%keys), strings.Repeat("x", valueBytes))
			must(t, err)
		}
	}
	writeUpTo(keys * valueBytes)
	conn, err := grpc.NewClient("passthrough:///"+c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10))
	must(t, err)
	defer conn.Close()
	stream, err := pb.NewMaintenanceClient(conn).Snapshot(patient(t), &pb.SnapshotRequest{})
	must(t, err)
	var content []byte
	for part, err := stream.Recv(); !errors.Is(err, io.EOF); part, err = stream.Recv() {
		must(t, err)
		if content = append(content, part.Blob...); len(content) > 30*keys*valueBytes {
			t.Fatalf("the backup has not ended after %d bytes", len(content))
		}
		writeUpTo(keys*valueBytes + 2*len(content))
	}
	must(t, os.WriteFile(file, content, 0o600))
	if b := snapshotJSON(t, "verify", file); b.Bytes < keys*valueBytes {
		t.Errorf("the backup is %+v", b)
	}
}

func TestRestoreRefusesWhatIsUnsafe(t *testing.T) {
	c, dir := localtest.Start(t, 1), t.TempDir()
	check := plant(t, c)
	file := filepath.Join(dir, "backup")
	saved := snapshotJSON(t, "save", file, endpointsFlag(c))
	whole, err := os.ReadFile(file)
	must(t, err)

	same := "--initial-cluster=" + c.Name(0) + "=" + inspect(t, c, 0).Members[0].PeerUrls[0]
	mustRefuse(t, "new --initial-cluster-token", "snapshot", "restore", file, "--name", c.Name(0), same)
	mustRefuse(t, "locked", "snapshot", "restore", file, "--data-dir", c.DataDir(0))
	mustRefuse(t, "not empty", "snapshot", "restore", file, "--data-dir", dir)
	mustRefuse(t, "snapshot restore", "snapshot", "import", file)
	mustRefuse(t, "out of range", "snapshot", "restore", file, "--bump-revision", "9223372036854775807")
	mustRefuse(t, "no such file", "snapshot", "save", filepath.Join(dir, "missing", "backup"), endpointsFlag(c))

	damaged, folder := filepath.Join(dir, "damaged"), filepath.Join(dir, "data")
	flipped := []byte(strings.Replace(string(whole), "safe", "sane", 1))
	for _, content := range [][]byte{flipped, whole[:len(whole)-1]} {
		must(t, os.WriteFile(damaged, content, 0o600))
		mustRefuse(t, "damaged", "snapshot", "verify", damaged)
		mustRefuse(t, "damaged", "snapshot", "restore", damaged, "--data-dir", folder)
		mustRefuse(t, "not a snapshot of etcd", "snapshot", "import", "--skip-hash-check", c.LogPath(0), "--data-dir", folder)
		if left, _ := os.ReadDir(folder); len(left) > 0 {
			t.Errorf("a refused restore left %v", left)
		}
	}
	check()

	bumped := localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", file, "--bump-revision=1000"} })
	cli := connect(t, bumped.Endpoints()...)
	if resp := <-cli.Watch(patient(t), "planted", clientv3.WithRev(saved.Revision+500)); !errors.Is(resp.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a watch from a lost revision got %+v", resp)
	}
	if resp, err := cli.Put(patient(t), "planted", "again", clientv3.WithPrevKV()); err != nil ||
		resp.Header.Revision < saved.Revision+1001 || string(resp.PrevKv.GetValue()) != "safe" {
		t.Errorf("after revision %d and a bump, a put gave %v, %v", saved.Revision, resp, err)
	}
}

// The file is a pipe, so the restore is surely still reading it when it is killed.
func TestAReplicaRefusesTheFolderOfARestoreThatWasKilled(t *testing.T) {
	dir := t.TempDir()
	file, folder := filepath.Join(dir, "backup"), filepath.Join(dir, "data")
	must(t, syscall.Mkfifo(file, 0o600))
	restore := exec.Command(localtest.Binary(t), "snapshot", "restore", file, "--data-dir", folder)
	must(t, restore.Start())
	pipe, err := os.OpenFile(file, os.O_WRONLY, 0) // which waits for the reader
	must(t, errors.Join(err, restore.Process.Kill()))
	_ = restore.Wait()
	must(t, pipe.Close())
	mustRefuse(t, "did not finish", "serve", "--data-dir", folder,
		"--listen-client-urls=http://127.0.0.1:0", "--listen-peer-urls=http://127.0.0.1:0")
}

func TestAMemberRestoredFromAnotherBackupNeverServes(t *testing.T) {
	old, dir := localtest.Start(t, 1), t.TempDir()
	for _, name := range []string{"earlier", "later"} {
		_, err := connect(t, old.Endpoints()...).Put(patient(t), "taken", name)
		must(t, err)
		snapshotJSON(t, "save", filepath.Join(dir, name), endpointsFlag(old))
	}
	for odd := range 3 { // one of them is the first to stand for election
		c, err := local.Start(local.Config{Binary: localtest.Binary(t), Replicas: 3, Flags: []string{"--keep-stock-clients", "--runtime-dir="},
			Prepare: func(i int, identity []string) error {
				snapshotJSON(t, append([]string{"restore", filepath.Join(dir, map[bool]string{true: "later", false: "earlier"}[i == odd])}, identity...)...)
				return nil
			}})
		must(t, err)
		t.Cleanup(func() { c.Stop() })
		must(t, c.WaitServing(patient(t), (odd+1)%3, (odd+2)%3))
		if resp, err := connect(t, c.Endpoints()...).Get(patient(t), "taken"); err != nil || string(resp.Kvs[0].Value) != "earlier" {
			t.Errorf("got %v, %v", resp, err)
		}
		if st := inspect(t, c, odd); st.Serving || !strings.Contains(st.Waiting, "differs from the majority") {
			t.Errorf("the odd one has %v", st)
		}
		if log := c.Log(odd); strings.Contains(strings.Split(log, "differs from the majority")[0], "leader known") {
			t.Errorf("it found out only after the election:\n%s", log)
		}
		must(t, c.Stop())
	}
}

// The wrong file has the higher index, which would win an election.
func TestABackupOfAnEarlierRestoreDoesNotTakeOver(t *testing.T) {
	dir := t.TempDir()
	right, wrong := filepath.Join(dir, "right"), filepath.Join(dir, "wrong")
	save := func(c *local.Cluster, file string) {
		_, err := connect(t, c.Endpoints()...).Put(patient(t), "file", file)
		must(t, err)
		snapshotJSON(t, "save", file, endpointsFlag(c))
	}
	save(localtest.Start(t, 1), right)
	save(localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", right} }), wrong)

	files := []string{wrong, right, right}
	c, err := local.Start(local.Config{Binary: localtest.Binary(t), Replicas: 3, Flags: []string{"--keep-stock-clients", "--runtime-dir="},
		Prepare: func(i int, identity []string) error {
			snapshotJSON(t, append([]string{"restore", files[i]}, identity...)...)
			return nil
		}})
	must(t, err)
	t.Cleanup(func() { c.Stop() })
	requireRight := func(members ...int) {
		must(t, c.WaitServing(patient(t), members...))
		for _, i := range members {
			resp, err := connect(t, c.Endpoints()[i]).Get(patient(t), "file")
			if err != nil || string(resp.Kvs[0].Value) != right {
				t.Fatalf("%s answered %v, %v", c.Name(i), resp, err)
			}
		}
	}
	requireRight(1, 2)
	awaitStatus(t, c, 1, "r1 says: this replica's history differs from the majority's", "the same file", "folder aside")
	if log := c.Log(1); !strings.Contains(log, "history differs from that of r1") {
		t.Errorf("the others do not say so:\n%s", log)
	}

	must(t, c.Wipe(0))
	must(t, c.Restart(0))
	requireRight(0, 1, 2)
}

func TestABackupWithoutAQuorumSaysSo(t *testing.T) {
	c := localtest.Start(t, 3, "--keep-stock-clients")
	plant(t, c)()
	c.Kill(0)
	c.Kill(1)
	file := filepath.Join(t.TempDir(), "backup")
	mustRefuse(t, "--allow-stale", "snapshot", "save", file, endpointsFlag(c))
	if left, _ := os.ReadDir(filepath.Dir(file)); len(left) > 0 {
		t.Errorf("a refused backup left %v", left)
	}
	if saved := snapshotJSON(t, "save", file, endpointsFlag(c), "--allow-stale"); !saved.Stale || saved.Bytes == 0 {
		t.Errorf("saved %+v", saved)
	}
	must(t, c.Restart(2)) // now it cannot tell whether its disk is old
	mustRefuse(t, "no replica can give a backup", "snapshot", "save", file, endpointsFlag(c), "--allow-stale")
}

func TestScheduledBackupsAreKeptToTheirNumber(t *testing.T) {
	dir := t.TempDir()
	c := localtest.Start(t, 1, "--backup-dir", dir, "--backup-interval=1s", "--backup-keep=2")
	plant(t, c)
	seen := map[string]bool{}
	var files []string
	eventually(t, func() error {
		files, _ = filepath.Glob(filepath.Join(dir, "*.snapshot"))
		for _, file := range files {
			seen[file] = true
		}
		if len(seen) < 4 || len(files) != 2 {
			return fmt.Errorf("%d backups were made, and there are %q", len(seen), files)
		}
		return nil
	})
	c.Kill(0)
	if b := snapshotJSON(t, "verify", files[1]); b.Bytes == 0 {
		t.Errorf("the newest is %+v", b)
	}
	mustRefuse(t, "--backup-dir", "serve", "--backup-dir", filepath.Join(files[1], "below-a-file"),
		"--listen-client-urls=http://127.0.0.1:0", "--listen-peer-urls=http://127.0.0.1:0")
}

func TestABackupFolderThatFailsKeepsNoReplicaFromRestarting(t *testing.T) {
	mount := filepath.Join(t.TempDir(), "mount")
	dir := filepath.Join(mount, "backups")
	c := localtest.Start(t, 1, "--backup-dir", dir, "--backup-interval=1s")
	putValue(t, c, 0, "v")
	c.Kill(0)
	must(t, os.RemoveAll(mount))
	must(t, os.WriteFile(mount, nil, 0o600))
	must(t, c.Restart(0))
	must(t, c.WaitServing(patient(t), 0))
	requireValue(t, c, "v", 0)
	must(t, os.Remove(mount))
	eventually(t, func() error {
		if files, _ := filepath.Glob(filepath.Join(dir, "*.snapshot")); len(files) == 0 {
			return errors.New("no backup since the folder was mended")
		}
		return nil
	})
}

func TestAReplicaThatLostBothItsDisksRejoinsAndBacksUpToANewOne(t *testing.T) {
	mount := filepath.Join(t.TempDir(), "mount")
	dir := filepath.Join(mount, "backups")
	c := localtest.Start(t, 3, "--backup-dir", dir, "--backup-interval=1s")
	putValue(t, c, 0, "v")
	loseFolder := func() {
		eventually(t, func() error {
			if files, _ := filepath.Glob(filepath.Join(dir, "*.snapshot")); len(files) == 0 {
				return errors.New("there is no backup")
			}
			return os.Rename(mount, filepath.Join(t.TempDir(), "lost"))
		})
	}
	loseFolder()
	loseFolder()
	for i := range 3 {
		c.Kill(i)
	}
	must(t, os.RemoveAll(mount))
	must(t, os.WriteFile(mount, nil, 0o600))
	must(t, errors.Join(c.Wipe(2), c.Restart(0), c.Restart(1), c.Restart(2)))
	must(t, c.WaitServing(patient(t), 2))
	requireValue(t, c, "v", 2)
}

// Otherwise a series of moves could stop the lease clock.
func TestANewLeaderIsNotMovedAtOnce(t *testing.T) {
	c := localtest.Start(t, 3, "--keep-stock-clients")
	var ids []uint64
	var operators []pb.MaintenanceClient
	for i, endpoint := range c.Endpoints() {
		ids, operators = append(ids, inspect(t, c, i).MemberId), append(operators, pb.NewMaintenanceClient(connectGRPC(t, endpoint)))
	}
	move := func(from int) error {
		_, err := operators[from%3].MoveLeader(patient(t), &pb.MoveLeaderRequest{TargetID: ids[(from+1)%3]})
		return err
	}
	for range 8 {
		eventually(t, func() error {
			from, err := c.Leader(patient(t))
			must(t, err)
			time.Sleep(100 * time.Millisecond)
			began := time.Now()
			if err := errors.Join(move(from), move(from+1)); err != nil {
				return err
			}
			if took := time.Since(began); took < 90*time.Millisecond {
				t.Fatalf("two moves took only %v", took)
			}
			return nil
		})
	}
}

func TestTheLeaderMovesUnderLoad(t *testing.T) {
	c := localtest.Start(t, 3, "--keep-stock-clients")
	check := plant(t, c)
	stop := churn(t, connect(t, c.Endpoints()...))
	ids := []uint64{inspect(t, c, 0).MemberId, inspect(t, c, 1).MemberId, inspect(t, c, 2).MemberId}
	move := func(to int) error {
		from, err := c.Leader(patient(t))
		must(t, err)
		_, err = pb.NewMaintenanceClient(connectGRPC(t, c.Endpoints()[from])).MoveLeader(patient(t), &pb.MoveLeaderRequest{TargetID: ids[to]})
		return err
	}
	for _, to := range []int{0, 1, 2, 0} {
		// On a busy machine the heir may be judged slow, before the move or after.
		eventually(t, func() error {
			if err := move(to); err != nil {
				return err
			}
			if leader := inspect(t, c, to).Leader; leader != ids[to] {
				return fmt.Errorf("%x leads, not %x", leader, ids[to])
			}
			return nil
		})
	}
	must(t, c.Pause(1))
	if err := move(1); err == nil {
		t.Error("the leader moved to a frozen replica")
	}
	must(t, c.Resume(1))
	stop()
	check()
}

func TestOtherVersionsAreToldSo(t *testing.T) {
	c := localtest.Start(t, 1)
	kind, message, err := api.NewFrameReader(dial(t, c.Endpoints()[0], []byte("\x00STEADY9 and more")), 1<<10).Next()
	if err != nil || kind != api.Kind_KIND_GOODBYE || !strings.Contains(string(message), `speaks version "9"`) {
		t.Errorf("a newer client got %v %q, %v", kind, message, err)
	}
	dial(t, strings.TrimPrefix(inspect(t, c, 0).Members[0].PeerUrls[0], "http://"), []byte("steadyp\x63"))
	eventually(t, func() error {
		if log := c.Log(0); !strings.Contains(log, "it speaks version 99 of the peer protocol") {
			return errors.New(log)
		}
		return nil
	})
	for args, want := range map[string]string{"version": "peer protocol", "completion bash": "complete ", "__complete snapshot re": "restore"} {
		if stdout, _, code := steadyhand(t, strings.Fields(args)...); code != 0 || !strings.Contains(stdout, want) {
			t.Errorf("%s: exit code %d, and no %q in:\n%s", args, code, want, stdout)
		}
	}
}
