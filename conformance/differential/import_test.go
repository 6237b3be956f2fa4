package differential

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/conformance/internal/encodings"
	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func saveEtcd(t *testing.T, cli *clientv3.Client) (path string) {
	stream, err := cli.SnapshotWithVersion(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	content, err := io.ReadAll(stream.Snapshot)
	if path = filepath.Join(t.TempDir(), "etcd.db"); err == nil {
		err = os.WriteFile(path, content, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func importEtcd(t *testing.T, path string, flags ...string) []string {
	return localtest.Found(t, 3, func(int) []string { return append([]string{"snapshot", "import", path}, flags...) }).Endpoints()
}

// exportToEtcd starts an etcd from a backup of a Steadyhand cluster.
func exportToEtcd(t *testing.T, cli *clientv3.Client, flags ...string) []string {
	return target.Etcd(t, target.Options{Snapshot: export(t, cli, flags...)})
}

func export(t *testing.T, cli *clientv3.Client, flags ...string) (path string) {
	path = filepath.Join(t.TempDir(), "exported.db")
	args := append([]string{"snapshot", "export", saveEtcd(t, cli), path}, flags...)
	if out, err := exec.Command(localtest.Binary(t), args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return path
}

const keepRevisions = "--keep-revisions"

// An etcd is given a random history. The cluster imported from it, with its revisions kept, must then pass for it: at every revision,
// in a watch's replay, and through further requests. Then an etcd that is exported from that cluster must pass for the cluster.
func TestAnImportedClusterPassesForItsEtcd(t *testing.T) {
	t.Parallel()
	p := newPair(t, plainGRPC)
	g := &generator{Rand: rand.New(rand.NewPCG(*firstSeed, 99)), raw: true}
	run := func() {
		p.createWatch(everything())
		for range *steps / 2 {
			g.revision = p.revision
			step(p, g)
		}
		p.compareWatches()
	}
	etcd := []string{strings.TrimPrefix(p.etcd.raw.conns[0].Target(), "passthrough:///")}
	goOnWith := func(imported, etcd []string) {
		p.steady = newSide(t, "the import", plainGRPC, imported)
		p.etcd = newSide(t, "etcd", plainGRPC, etcd)
		for rev := max(g.compacted-1, 0); rev <= p.revision+1; rev++ {
			p.do(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: rev})
		}
		for _, lease := range p.do(&pb.LeaseLeasesRequest{}).(*pb.LeaseLeasesResponse).Leases {
			p.do(&pb.LeaseTimeToLiveRequest{ID: lease.ID, Keys: true})
		}
		replay := everything()
		replay.StartRevision = g.compacted + 1
		p.createWatch(replay)
		p.compareWatches()
		run()
	}
	run()
	p.do(&pb.LeaseGrantRequest{ID: 4242, TTL: 5000})
	p.do(&pb.PutRequest{Key: []byte("leased"), Lease: 4242})

	imported := importEtcd(t, saveEtcd(t, target.Stock.Connect(t, etcd)), keepRevisions)
	goOnWith(imported, etcd)
	goOnWith(imported, exportToEtcd(t, target.Stock.Connect(t, imported), keepRevisions))
}

func TestAnImportKeepsUsersAndRefusesDamage(t *testing.T) {
	t.Parallel()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	as := func(user string, endpoints []string) *clientv3.Client {
		cli, err := clientv3.New(clientv3.Config{
			Endpoints: endpoints, Username: user, Password: user + "'s", DialTimeout: patience, Logger: zap.NewNop(),
			DialOptions: []grpc.DialOption{encodings.Strict()},
		})
		must(nil, err)
		t.Cleanup(func() { cli.Close() })
		return cli
	}
	ctx, etcd := t.Context(), target.Etcd(t, target.Options{})
	cli := target.Stock.Connect(t, etcd)
	for _, name := range []string{"root", "reader"} {
		must(cli.UserAdd(ctx, name, name+"'s"))
		must(cli.RoleAdd(ctx, name))
		must(cli.UserGrantRole(ctx, name, name))
	}
	must(cli.RoleGrantPermission(ctx, "reader", "open/", "open0", clientv3.PermissionType(clientv3.PermRead)))
	must(cli.Put(ctx, "open/key", "precious"))
	must(cli.AuthEnable(ctx))
	path := saveEtcd(t, as("root", etcd))

	imported := importEtcd(t, path)
	root, reader := as("root", imported), as("reader", imported)
	if resp, err := reader.Get(ctx, "open/key"); err != nil || len(resp.Kvs) != 1 {
		t.Errorf("the reader got %v, %v", resp, err)
	}
	must(reader.AlarmList(ctx))
	saveEtcd(t, root)
	status, _ := root.Status(ctx, imported[0])
	for what, try := range map[string]func(*clientv3.Client) error{
		"write":           func(c *clientv3.Client) error { _, err := c.Put(ctx, "open/key", ""); return err },
		"read elsewhere":  func(c *clientv3.Client) error { _, err := c.Get(ctx, "closed"); return err },
		"take a backup":   func(c *clientv3.Client) error { _, err := c.SnapshotWithVersion(ctx); return err },
		"hash":            func(c *clientv3.Client) error { _, err := c.HashKV(ctx, imported[0], 0); return err },
		"move the leader": func(c *clientv3.Client) error { _, err := c.MoveLeader(ctx, status.Leader); return err },
		"disarm": func(c *clientv3.Client) error {
			_, err := c.AlarmDisarm(ctx, &clientv3.AlarmMember{Alarm: pb.AlarmType_NOSPACE})
			return err
		},
	} {
		if err := try(reader); err == nil || !strings.Contains(err.Error(), "permission denied") {
			t.Errorf("the reader tried to %s: %v", what, err)
		}
		if err := try(target.Stock.Connect(t, imported)); err == nil || !strings.Contains(err.Error(), "user name is empty") {
			t.Errorf("a stranger tried to %s: %v", what, err)
		}
	}

	exported := exportToEtcd(t, root)
	must(as("reader", exported).Get(ctx, "open/key"))
	must(as("root", exported).Put(ctx, "closed", ""))
	if _, err := as("reader", exported).Get(ctx, "closed"); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("back on etcd, the reader tried to read elsewhere: %v", err)
	}

	content, err := os.ReadFile(path)
	must(nil, err)
	for want, damaged := range map[string]string{
		"sum is wrong": strings.ReplaceAll(string(content), "precious", "precioUs"),
		"no checksum":  string(content[:len(content)/2]),
	} {
		must(nil, os.WriteFile(path, []byte(damaged), 0o600))
		out, err := exec.Command(localtest.Binary(t), "snapshot", "import", path, "--data-dir", t.TempDir()).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			t.Errorf("want %q, got %v: %s", want, err, out)
		}
	}
}
