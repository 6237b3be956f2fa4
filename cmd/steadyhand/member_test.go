package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

var joiningFlags = regexp.MustCompile(`--name .*`)

func spare(t *testing.T, c *local.Cluster) int {
	i, err := c.Spare()
	must(t, err)
	return i
}

// member runs `steadyhand member` through replica via, and requires success.
func member(t *testing.T, c *local.Cluster, via int, args ...string) string {
	t.Helper()
	stdout, stderr, code := steadyhand(t, append([]string{"member", "--endpoints", c.Endpoints()[via], "--timeout", patience.String()}, args...)...)
	if code != 0 {
		t.Fatalf("member %q: %s", args, stderr)
	}
	return stdout
}

// replaceMember replaces a replica, through itself, and starts its successor as the command says.
func replaceMember(t *testing.T, c *local.Cluster, old int) (next int) {
	t.Helper()
	next = spare(t, c)
	cmd := exec.CommandContext(patient(t), localtest.Binary(t), "member", "replace", c.Name(old), c.Name(next),
		"--peer-urls", c.PeerURL(next), "--endpoints", c.Endpoints()[old], "--timeout", patience.String())
	cmd.Stderr = t.Output()
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if flags := joiningFlags.FindString(lines.Text()); flags != "" {
			must(t, c.RestartWith(next, strings.Fields(flags)...))
		}
	}
	must(t, cmd.Wait())
	return next
}

func awaitRemoved(t *testing.T, c *local.Cluster, i int) {
	t.Helper()
	eventually(t, func() error {
		status, err := client.Inspect(patient(t), c.Endpoints()[i], nil)
		if err == nil && (status.Serving || !strings.Contains(status.Waiting, "has been removed")) {
			err = fmt.Errorf("%s says %v", c.Name(i), status)
		}
		return err
	})
}

func requireValue(t *testing.T, c *local.Cluster, want string, replicas ...int) {
	t.Helper()
	for _, i := range replicas {
		must(t, c.WaitServing(patient(t), i))
		resp, err := connect(t, c.Endpoints()[i]).Get(patient(t), "k")
		if must(t, err); len(resp.Kvs) != 1 || string(resp.Kvs[0].Value) != want {
			t.Errorf("%s has %v, want %q", c.Name(i), resp.Kvs, want)
		}
	}
}

func TestAReplacementByANamesakeGoesOnOnlyByID(t *testing.T) {
	c := localtest.Start(t, 3)
	old, err := connect(t, c.Endpoints()[2]).Status(patient(t), c.Endpoints()[2])
	must(t, err)
	next := spare(t, c)
	flags := joiningFlags.FindString(member(t, c, 0, "add", c.Name(2), "--peer-urls", c.PeerURL(next)))
	must(t, c.RestartWith(next, strings.Fields(flags)...))
	must(t, c.WaitServing(patient(t), next))
	eventually(t, func() error {
		if list := member(t, c, 0, "list"); strings.Count(list, "voter") != 4 {
			return errors.New(list)
		}
		return nil
	})
	// With the old member's URL by mistake, a guess would remove the new one.
	if _, stderr, _ := steadyhand(t, "member", "--endpoints", c.Endpoints()[0], "replace", c.Name(2), c.Name(2), "--peer-urls", c.PeerURL(2)); !strings.Contains(stderr, "give the ID") {
		t.Fatalf("it said %q", stderr)
	}
	member(t, c, 0, "replace", fmt.Sprintf("%x", old.Header.MemberId), c.Name(2), "--peer-urls", c.PeerURL(next))
	awaitRemoved(t, c, 2)
}

func TestOriginalFlagsStillWorkAfterTheOtherFoundersAreReplaced(t *testing.T) {
	c := localtest.Start(t, 3)
	c.Kill(0)
	oldDisk := t.TempDir()
	must(t, os.CopyFS(oldDisk, os.DirFS(c.DataDir(0))))
	must(t, c.Restart(0))
	must(t, c.WaitServing(patient(t)))

	a, b := replaceMember(t, c, 1), replaceMember(t, c, 2)
	awaitRemoved(t, c, 1)
	awaitRemoved(t, c, 2)
	if list := member(t, c, a, "list"); strings.Count(list, "voter") != 3 || strings.Contains(list, c.PeerURL(1)) || !strings.Contains(list, c.Endpoints()[b]) {
		t.Errorf("the members are:\n%s", list)
	}
	_, err := connect(t, c.Endpoints()[a]).Put(patient(t), "k", "v")
	must(t, err)

	// An old disk, an empty one, and an empty one on a member that was added.
	must(t, c.Wipe(0))
	must(t, os.CopyFS(c.DataDir(0), os.DirFS(oldDisk)))
	must(t, c.Restart(0))
	requireValue(t, c, "v", 0)
	for _, i := range []int{0, a} {
		must(t, c.Wipe(i))
		must(t, c.Restart(i))
		requireValue(t, c, "v", i)
	}

	// A former member that has forgotten its removal is told again.
	must(t, c.Wipe(1))
	must(t, c.Restart(1))
	awaitRemoved(t, c, 1)

	for i := range c.Endpoints() {
		c.Kill(i)
	}
	for _, i := range []int{0, a, b} {
		must(t, c.Restart(i))
	}
	requireValue(t, c, "v", 0, a, b)
}

func TestOneReplicaGrowsToThreeAndShrinksAgain(t *testing.T) {
	c := localtest.Start(t, 1)
	_, err := connect(t, c.Endpoints()[0]).Put(patient(t), "k", "v")
	must(t, err)
	for range 2 {
		i := spare(t, c)
		told := member(t, c, 0, "add", c.Name(i), "--peer-urls", c.PeerURL(i), "--learner")
		must(t, c.RestartWith(i, strings.Fields(joiningFlags.FindString(told))...))
		requireValue(t, c, "v", i)
		eventually(t, func() error {
			if _, stderr, code := steadyhand(t, "member", "promote", c.Name(i), "--endpoints", c.Endpoints()[0]); code != 0 {
				return fmt.Errorf("promote: %s", stderr)
			}
			return nil
		})
	}
	// Without this, an empty disk and flags that name it alone would depend on the others calling in time.
	must(t, c.Wipe(0))
	must(t, c.RestartWith(0, "--initial-cluster-state", "existing"))
	requireValue(t, c, "v", 0)

	mustRefuse(t, "no member has the name or ID", "member", "remove", "nobody", "--endpoints", c.Endpoints()[0])
	member(t, c, 0, "remove", "r1")
	member(t, c, 1, "remove", "r2")
	mustRefuse(t, "not enough started members", "member", "remove", "r3", "--endpoints", c.Endpoints()[2])
	must(t, c.Restart(2))
	requireValue(t, c, "v", 2)
}

func TestAMemberMovesToAnotherAddress(t *testing.T) {
	c := localtest.Start(t, 3)
	cli, moved := connect(t, c.Endpoints()[0]), spare(t, c)
	_, err := cli.MemberUpdate(patient(t), inspect(t, c, 2).MemberId, []string{c.PeerURL(moved)})
	must(t, err)
	c.Kill(2)
	_, err = cli.Put(patient(t), "k", "v")
	must(t, err)
	must(t, c.RestartWith(moved, "--name", c.Name(2), "--data-dir", c.DataDir(2),
		"--initial-cluster-state", "existing", "--initial-cluster", c.Name(2)+"="+c.PeerURL(moved)))
	requireValue(t, c, "v", moved)
}

func TestOnlyRootChangesTheMembers(t *testing.T) {
	c, ctx := localtest.Start(t, 3, "--keep-stock-clients"), patient(t)
	ok := func(_ any, err error) { t.Helper(); must(t, err) }
	setup, last := connect(t, c.Endpoints()...), inspect(t, c, 2).MemberId
	ok(setup.UserAdd(ctx, "root", "secret"))
	ok(setup.RoleAdd(ctx, "root"))
	ok(setup.UserGrantRole(ctx, "root", "root"))
	ok(setup.UserAdd(ctx, "guest", "secret"))
	ok(setup.AuthEnable(ctx))
	as := func(dial func(clientv3.Config) (*clientv3.Client, error), user string) *clientv3.Client {
		cli, err := dial(clientv3.Config{Endpoints: c.Endpoints(), Username: user, Password: "secret", Logger: zap.NewNop()})
		must(t, err)
		t.Cleanup(func() { cli.Close() })
		return cli
	}
	for _, dial := range []func(clientv3.Config) (*clientv3.Client, error){clientv3.New, client.New} {
		guest, root := as(dial, "guest"), as(dial, "root")
		ok(guest.MemberList(ctx))
		if _, err := guest.MemberRemove(ctx, last); !errors.Is(err, rpctypes.ErrPermissionDenied) {
			t.Errorf("a guest's removal: %v", err)
		}
		if why := inspect(t, c, 2).Waiting; strings.Contains(why, "remove") {
			t.Errorf("a guest made a member say %q", why)
		}
		added, err := root.MemberAdd(ctx, []string{"http://127.0.0.1:1"})
		must(t, err)
		ok(root.MemberRemove(ctx, added.Member.ID))
	}
	guest, pause := as(client.New, "guest"), &api.SwapRequest{Paused: new(true)}
	if _, err := client.Swap(ctx, guest, pause); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("a guest's pause of swaps: %v", err)
	}
	if _, err := client.AddStandby(ctx, guest, []string{"http://127.0.0.1:1"}); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		t.Errorf("a guest's standby: %v", err)
	}
	ok(client.Swap(ctx, as(client.New, "root"), pause))
	if stranger := inspect(t, c, 2); stranger.Swaps != nil {
		t.Errorf("a stranger is shown %v", stranger.Swaps)
	}
}

func TestAMemberJoinsOverTLSEvenIfRestartedBeforeItHasState(t *testing.T) {
	s := startSecured(t, 1)
	i := spare(t, s.Cluster)
	added, err := s.root.MemberAddAsLearner(patient(t), []string{s.PeerURL(i)})
	must(t, err)
	founder, err := client.Inspect(patient(t), s.Endpoints()[0], s.guest)
	must(t, err)
	folder, err := vfs.OS(s.DataDir(i))
	must(t, err)
	files, _, err := datadir.Open(folder, datadir.Identity{ClusterID: founder.ClusterId, MemberID: added.Member.ID, Name: s.Name(i)},
		datadir.Options{}, replica.Machine(store.New()))
	must(t, err)
	must(t, errors.Join(files.Close(), folder.Close()))

	must(t, s.RestartWith(i, "--initial-cluster-state", "existing", "--initial-cluster", "r1="+s.PeerURL(0)+",r2="+s.PeerURL(i)))
	must(t, s.WaitServing(patient(t), i))
	must(t, s.Wipe(i))
	must(t, s.Restart(i))
	must(t, s.WaitServing(patient(t), i))
}
