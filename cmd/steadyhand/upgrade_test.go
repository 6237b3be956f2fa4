package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

func describeKeys(resp *clientv3.GetResponse) string {
	var text strings.Builder
	for _, kv := range resp.Kvs {
		fmt.Fprintf(&text, "%q=%q created %d modified %d version %d lease %x\n", kv.Key, kv.Value, kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease)
	}
	return text.String()
}

// describeContents gives the keys, leases, users and roles, and checks each user's password.
func describeContents(t *testing.T, cli *clientv3.Client) string {
	ctx := patient(t)
	keys, err := cli.Get(ctx, "", clientv3.WithPrefix())
	must(t, err)
	access, err := cli.AuthStatus(ctx)
	must(t, err)
	lines := []string{fmt.Sprint("authentication ", access.Enabled)}
	leases, err := cli.Leases(ctx)
	must(t, err)
	for _, l := range leases.Leases {
		lease, err := cli.TimeToLive(ctx, l.ID, clientv3.WithAttachedKeys())
		must(t, err)
		slices.SortFunc(lease.Keys, slices.Compare)
		lines = append(lines, fmt.Sprintf("lease %x of %d s has %q", lease.ID, lease.GrantedTTL, lease.Keys))
	}
	users, err := cli.UserList(ctx)
	must(t, err)
	for _, name := range users.Users {
		user, err := cli.UserGet(ctx, name)
		must(t, err)
		_, err = cli.Authenticate(ctx, name, "old "+name)
		must(t, err)
		lines = append(lines, fmt.Sprintf("user %s has %q", name, user.Roles))
	}
	roles, err := cli.RoleList(ctx)
	must(t, err)
	for _, name := range roles.Roles {
		role, err := cli.RoleGet(ctx, name)
		must(t, err)
		for _, p := range role.Perm {
			lines = append(lines, fmt.Sprintf("role %s may %v from %q to %q", name, p.PermType, p.Key, p.RangeEnd))
		}
	}
	slices.Sort(lines)
	return describeKeys(keys) + strings.Join(lines, "\n")
}

// describeHistory gives the keys at each revision that can be read, from the present one back.
func describeHistory(t *testing.T, cli *clientv3.Client) string {
	now, err := cli.Get(patient(t), "any")
	must(t, err)
	var text strings.Builder
	for rev := now.Header.Revision; rev > 0; rev-- {
		then, err := cli.Get(patient(t), "", clientv3.WithPrefix(), clientv3.WithRev(rev))
		if errors.Is(err, rpctypes.ErrCompacted) {
			break
		}
		must(t, err)
		fmt.Fprintf(&text, "revision %d\n%s", rev, describeKeys(then))
	}
	return text.String()
}

func requireAsRecorded(t *testing.T, dir, name, got string) {
	t.Helper()
	want, err := os.ReadFile(filepath.Join(dir, name))
	must(t, err)
	if got != string(want) {
		t.Fatalf("%s:\n%s\nbut the older program had:\n%s", name, got, want)
	}
}

// startOnOldFolders waits until the archive's own ports are free.
func startOnOldFolders(t *testing.T, archive, dir string, replicas int) *local.Cluster {
	return startProgramOnOldFolders(t, localtest.Binary(t), archive, dir, replicas)
}

func startProgramOnOldFolders(t *testing.T, binary, archive, dir string, replicas int) (c *local.Cluster) {
	lastPort := fmt.Sprint(":", firstPortOf(archive)+2*replicas-1)
	cfg := local.Config{Binary: binary, Replicas: replicas, Dir: dir, FirstPort: firstPortOf(archive)}
	cfg.Prepare = func(_ int, identity []string) error {
		if !strings.HasSuffix(identity[slices.Index(identity, "--initial-cluster")+1], lastPort) {
			return fmt.Errorf("some port up to %s is in use", lastPort)
		}
		return nil
	}
	eventually(t, func() (err error) {
		c, err = local.Start(cfg)
		return err
	})
	t.Cleanup(func() { must(t, c.Stop()) })
	return c
}

func checkOldFoldersServe(t *testing.T, archive, dir string, replicas int) {
	c := startOnOldFolders(t, archive, dir, replicas)
	check := func() {
		must(t, c.WaitServing(patient(t)))
		for _, endpoint := range c.Endpoints() {
			cli := connectAsOldRoot(t, endpoint)
			requireAsRecorded(t, dir, "contents", describeContents(t, cli))
			requireAsRecorded(t, dir, "history", describeHistory(t, cli))
		}
	}
	check()
	for i := range replicas { // Each log now has entries of both programs.
		must(t, c.Restart(i))
	}
	check()
	mustSay(t, "from version 4 to 5", "upgrade", "finalize", endpointsFlag(c), "--user=root:old root")
	check()
	_, err := connectAsOldRoot(t, c.Endpoints()...).Put(patient(t), "new", "write")
	must(t, err)
}

func checkOldBackupRestores(t *testing.T, dir string) {
	c := restoreCluster(t, filepath.Join(dir, "backup"), local.Config{Binary: localtest.Binary(t), Replicas: 1})
	requireAsRecorded(t, dir, "contents", describeContents(t, connectAsOldRoot(t, c.Endpoints()...)))
}

func checkOldFoldersSalvage(t *testing.T, folders []string, then backup) {
	args := []string{"snapshot", "salvage", filepath.Join(t.TempDir(), "salvaged")}
	for _, folder := range folders {
		args = append(args, "--data-dir", folder)
	}
	if got := mustSalvage(t, args...); got.KeysHash != then.KeysHash || got.Revision != then.Revision || len(got.Salvage.MayDiffer) > 0 {
		t.Errorf("a salvage gives %+v, and the backup has %+v", got, then)
	}
}

func restoreCluster(t *testing.T, file string, cfg local.Config) *local.Cluster {
	cfg.Prepare = func(_ int, identity []string) error {
		snapshotJSON(t, append([]string{"restore", file}, identity...)...)
		return nil
	}
	c, err := local.Start(cfg)
	must(t, err)
	t.Cleanup(func() { must(t, c.Stop()) })
	must(t, c.WaitServing(patient(t)))
	return c
}

// A machineUpTo ignores the entries after last.
type machineUpTo struct {
	datadir.Machine
	last uint64
}

func (m machineUpTo) ApplyEntry(e *raftpb.Entry) {
	if e.GetIndex() <= m.last {
		m.Machine.ApplyEntry(e)
	}
}

// checkOldLogReplays compares hashes, which cover what no client sees, such as sessions and leases' deadlines.
func checkOldLogReplays(t *testing.T, folder string, then backup) {
	st := store.New()
	defer st.Close()
	found := readFolder(t, folder, machineUpTo{replica.Machine(st), then.Index})
	if at := found.Checkpoint.Index; at == 0 || at >= then.Index || len(found.Damage) > 0 {
		t.Errorf("%s has a checkpoint at %d of %d, and damage %q", folder, at, then.Index, found.Damage)
	}
	if hash := fmt.Sprintf("%016x", st.Hash()); hash != then.StateHash {
		t.Errorf("%s replays to hash %s at revision %d, but first ran to %s at %d", folder, hash, st.Revision(), then.StateHash, then.Revision)
	}
}

func TestWhatAnOlderProgramStoredOpensWhole(t *testing.T) {
	if *oldProgram != "" {
		recordOldCluster(t, 1)
		recordOldCluster(t, 3)
	}
	if filepath.Base(*oldProgram) == "e153f93" {
		recordOldSkip(t, "e153f93-skip-checkpointed", true)
		recordOldSkip(t, "e153f93-skip-live", false)
	}
	for _, archive := range []string{
		"9e4ca84-of-1", "9e4ca84-of-3", "db2dd87-of-1", "db2dd87-of-3", "e153f93-of-1", "e153f93-of-3", "e153f93-skip-checkpointed",
		"cae2f07e-of-1", "cae2f07e-of-3", "dd9a6d4a-of-1", "dd9a6d4a-of-3", "6af32f7c-of-1", "6af32f7c-of-3",
	} {
		t.Run(archive, func(t *testing.T) {
			dir := unpack(t, archive)
			folders, _ := filepath.Glob(filepath.Join(dir, "r?"))
			then := snapshotJSON(t, "verify", filepath.Join(dir, "backup"))
			for _, folder := range folders {
				checkOldLogReplays(t, folder, then)
			}
			checkOldFoldersSalvage(t, folders, then)
			checkOldFoldersServe(t, archive, dir, len(folders))
			checkOldBackupRestores(t, dir)
		})
	}
}

// fingerprint covers the name and the contents of each file in the folders.
func fingerprint(t *testing.T, folders ...string) (sums []string) {
	for _, folder := range folders {
		files, err := os.ReadDir(folder)
		must(t, err)
		for _, file := range files {
			data, err := os.ReadFile(filepath.Join(folder, file.Name()))
			must(t, err)
			sums = append(sums, fmt.Sprintf("%s %x", file.Name(), sha256.Sum256(data)))
		}
	}
	return sums
}

func TestAnOlderProgramsLiveSkipIsRefusedUnchanged(t *testing.T) {
	const archive, advice = "e153f93-skip-live", "Start the previous version"
	dir := unpack(t, archive)
	folder := filepath.Join(dir, "r1")
	before := fingerprint(t, folder)
	c := startOnOldFolders(t, archive, dir, 1)
	if err := c.WaitServing(patient(t)); c.Crashed() == nil || !strings.Contains(c.Log(0), advice) {
		t.Fatalf("the start gave %v:\n%s", err, c.Log(0))
	}
	mustRefuse(t, advice, salvageArgs(c, filepath.Join(dir, "salvaged"), "", 0)...)
	if after := fingerprint(t, folder); !slices.Equal(after, before) {
		t.Errorf("the folder had %q, and has %q", before, after)
	}
	checkOldBackupRestores(t, dir)
	config := filepath.Join(dir, "config.yaml")
	must(t, os.WriteFile(config, []byte(`skip-command: ["5:1:1"]`), 0o600))
	mustRefuse(t, advice, "serve", "--config-file", config)
	t.Setenv("ETCD_SKIP_COMMAND", "5:1:1")
	mustRefuse(t, advice, "serve")
}
