package main

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

// teams is a cluster with authentication on. The users a and b may use /a/ and /b/, and each has its name for a password.
type teams struct {
	*local.Cluster
	t *testing.T
}

func startTeams(t *testing.T, flags ...string) teams {
	c := teams{localtest.StartWith(t, local.Config{Replicas: 3, Metrics: true, Flags: append(flags, "--bcrypt-cost", "4")}), t}
	ctx, cli := patient(t), connect(t, c.Endpoints()...)
	do := func(_ any, err error) { must(t, err) }
	for _, name := range []string{"root", "a", "b"} {
		do(cli.UserAdd(ctx, name, name))
		do(cli.RoleAdd(ctx, name))
		do(cli.RoleGrantPermission(ctx, name, "/"+name+"/", "/"+name+"0", clientv3.PermissionType(clientv3.PermReadWrite)))
		do(cli.UserGrantRole(ctx, name, name))
	}
	do(cli.AuthEnable(ctx))
	must(t, c.WaitServing(ctx))
	return c
}

func (c teams) login(open func(clientv3.Config) (*clientv3.Client, error), user string, endpoints ...string) *clientv3.Client {
	cli, err := open(clientv3.Config{Endpoints: endpoints, Username: user, Password: user, Logger: zap.NewNop()})
	must(c.t, err)
	c.t.Cleanup(func() { cli.Close() })
	return cli
}

func (c teams) by(user string, args ...string) []string {
	return append(args, "--endpoints", strings.Join(c.Endpoints(), ","), "--timeout", patience.String(), "--user", user+":"+user)
}

// root runs the program as root, and requires that its output has each of the lines in want, however they are spaced.
func (c teams) root(command string, want ...string) string {
	c.t.Helper()
	stdout, stderr, code := steadyhand(c.t, c.by("root", strings.Fields(command)...)...)
	for _, text := range append(want, "") {
		if code != 0 || !strings.Contains(strings.Join(strings.Fields(stdout), " "), text) {
			c.t.Fatalf("%s: exit code %d, want %q in:\n%s%s", command, code, text, stdout, stderr)
		}
	}
	return stdout
}

func TestAQuotaIsEnforcedShownAndKept(t *testing.T) {
	t.Parallel()
	c, ctx := startTeams(t), patient(t)
	relay, err := c.StartRelay("relay")
	must(t, err)
	defer relay.Close()
	must(t, relay.WaitServing(ctx))
	a := c.login(client.New, "a", c.Endpoints()...)
	must(t, failure(a.Put(ctx, "/a/1", strings.Repeat("x", 896))))

	c.root("quota list", "There are no quotas.")
	c.root("quota set /a/ --bytes 1KB --keys 10", "prefix /a/ 900 B of 1000 B (90%) 1 of 10 (10%)")
	c.root("quota set --user a --leases 1 --rate 100000", "user a - - 0 of 1 (0%) at most 100,000 enforced")
	for _, cli := range []*clientv3.Client{a, c.login(clientv3.New, "a", c.Endpoints()[1]), c.login(clientv3.New, "a", relay.Endpoint())} {
		says(t, "a put", failure(cli.Put(ctx, "/a/2", strings.Repeat("x", 97))), `quota exceeded: the prefix "/a/" is limited to 1000 bytes`)
	}
	must(t, failure(a.Grant(ctx, 3600)))
	says(t, "a second lease", failure(a.Grant(ctx, 3600)), `the user "a" is limited to 1 leases`)
	must(t, failure(c.login(client.New, "b", c.Endpoints()...).Put(ctx, "/b/1", strings.Repeat("x", 5000))))
	c.root("top", "Fullest quotas", "prefix /a/ 900 B")
	c.root("top --prefixes", "/a/ 900 B 15.2% 1", "/b/ 4.9 KiB 84.8% 1")
	eventually(t, func() error {
		return pageHas(c.MetricsURL(0)+"/metrics", `steadyhand_quota_fullest_ratio{limit="bytes"} 0.9`)
	})

	for want, args := range map[string][]string{
		"root role":                c.by("a", "quota", "remove", "/a/"),
		`overlaps the prefix "/a/`: c.by("root", "quota", "set", "/a/b", "--keys", "1"),
		"--keys must be positive":  c.by("root", "quota", "set", "/c/", "--keys", "0"),
		"is not a size":            c.by("root", "quota", "set", "/c/", "--bytes", "much"),
		"a prefix takes":           c.by("root", "quota", "set", "/c/"),
		"name one PREFIX":          c.by("root", "quota", "set", "/c/", "--user", "a", "--keys", "1"),
		"user name not found":      c.by("root", "quota", "set", "--user", "c", "--rate", "1"),
		"has no quota":             c.by("root", "quota", "remove", "--user", "b"),
	} {
		mustRefuse(t, want, args...)
	}

	listed := c.root("quota list --json")
	var report top.QuotaReport
	if must(t, json.Unmarshal([]byte(listed), &report)); len(report.Quotas) != 2 || report.Quotas[1].Leases != (top.Amount{Used: 1, Limit: 1}) {
		t.Errorf("the list is %s", listed)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	c.root("snapshot save " + backup)
	c.root("quota remove /a/", "removed")
	must(t, failure(a.Put(ctx, "/a/2", strings.Repeat("x", 5000))))

	restored := teams{localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", backup} }), t}
	if again := restored.root("quota list --json"); again != listed {
		t.Errorf("after a restore the list is %s, and was %s", again, listed)
	}
}

func TestAFullStoreStillGivesOthersLeasesAndLocks(t *testing.T) {
	t.Parallel()
	c, ctx := startTeams(t, "--quota-backend-bytes", "1MiB"), patient(t)
	a := c.login(client.New, "a", c.Endpoints()...)
	var err error
	for size, i := 1<<19, 0; size > 0; i++ {
		if _, err = a.Put(ctx, fmt.Sprint("/a/", i), strings.Repeat("x", size)); err != nil {
			size /= 2
		}
	}
	for says(t, "the last put", err, "database space exceeded"); !strings.Contains(fmt.Sprint(failure(a.Grant(ctx, 3600))), "space exceeded"); {
		must(t, ctx.Err())
	}
	session, err := concurrency.NewSession(c.login(clientv3.New, "b", c.Endpoints()[0]))
	must(t, err)
	defer session.Close()
	mutex := concurrency.NewMutex(session, "/b/lock")
	must(t, mutex.Lock(ctx))
	c.root("quota list", "The store is full.")
	must(t, mutex.Unlock(ctx))
}

func TestAUsersRateHoldsAcrossReplicasAndRelays(t *testing.T) {
	t.Parallel()
	const rate, lasts = 200, 4 * time.Second
	c, ctx := startTeams(t), patient(t)
	relay, err := c.StartRelay("relay")
	must(t, err)
	defer relay.Close()
	must(t, relay.WaitServing(ctx))
	clients := []*clientv3.Client{c.login(client.New, "a", c.Endpoints()...), c.login(clientv3.New, "a", relay.Endpoint())}
	for _, endpoint := range c.Endpoints() {
		clients = append(clients, c.login(clientv3.New, "a", endpoint))
	}
	a, b, operator := clients[1], c.login(clientv3.New, "b", relay.Endpoint()), c.login(client.New, "root", c.Endpoints()...)
	lease, err := a.Grant(ctx, 60)
	must(t, err)
	must(t, client.SetQuota(ctx, operator, &api.Quota{User: []byte("a"), Rate: rate}))
	must(t, c.WaitServing(ctx))

	began := time.Now()
	flooding, stop := context.WithTimeout(ctx, lasts)
	defer stop()
	var refused sync.Map // keys
	var calls atomic.Int64
	var callers sync.WaitGroup
	for i := range 20 * len(clients) {
		callers.Go(func() {
			for flooding.Err() == nil {
				key := fmt.Sprint("/a/", calls.Add(1))
				if _, err := clients[i%len(clients)].Put(ctx, key, ""); err != nil {
					says(t, "a put", err, `the user "a" is limited to 200 calls a second`)
					refused.Store(key, true)
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	for flooding.Err() == nil {
		must(t, failure(a.KeepAliveOnce(ctx, lease.ID)))
		must(t, failure(b.Put(ctx, "/b/1", "")))
	}
	callers.Wait()
	took := time.Since(began)

	stored, err := operator.Get(ctx, "/a/", clientv3.WithPrefix())
	must(t, err)
	// An idle user has a second's worth in hand, and can run into a debt of two.
	if most := int64(rate * (took.Seconds() + 3)); stored.Count < rate || stored.Count > most || stored.Count == calls.Load() {
		t.Errorf("%d of %d puts ran in %v, want some and at most %d", stored.Count, calls.Load(), took, most)
	}
	for _, kv := range stored.Kvs {
		if _, found := refused.Load(string(kv.Key)); found {
			t.Errorf("the put of %s was refused, and ran", kv.Key)
		}
	}
}

// spendRate limits the user a to one call a second, and makes calls until one is refused.
func (c teams) spendRate(a *clientv3.Client) {
	c.root("quota set --user a --rate 1")
	eventually(c.t, func() error {
		if err := failure(a.Get(patient(c.t), "/a/")); !strings.Contains(fmt.Sprint(err), "calls a second") {
			return fmt.Errorf("a read got %v", err)
		}
		return nil
	})
}

// B1912.
func TestARateNeitherStrandsACandidateNorCostsItsPlace(t *testing.T) {
	t.Parallel()
	c, ctx := startTeams(t), patient(t)
	a, operator := c.login(clientv3.New, "a", c.Endpoints()[0]), c.login(client.New, "root", c.Endpoints()...)
	awaitLine := func(want int64) {
		t.Helper()
		eventually(t, func() error {
			line, err := operator.Get(ctx, "/a/line/", clientv3.WithPrefix())
			if err == nil && line.Count != want {
				err = fmt.Errorf("%d stand in line, want %d", line.Count, want)
			}
			return err
		})
	}
	must(t, failure(operator.Put(ctx, "/a/line/leader", "")))
	campaign := func(ctx context.Context, place int64) <-chan error {
		lease, err := operator.Grant(ctx, 3600)
		must(t, err)
		ended := make(chan error, 1)
		go func() {
			request := &v3electionpb.CampaignRequest{Name: []byte("/a/line"), Lease: int64(lease.ID)}
			ended <- failure(v3electionpb.NewElectionClient(a.ActiveConnection()).Campaign(ctx, request))
		}()
		awaitLine(place)
		return ended
	}
	impatient, leave := context.WithCancel(ctx)
	defer leave()
	staying := campaign(ctx, 2)
	campaign(impatient, 3)

	c.spendRate(a)
	leave()
	awaitLine(2)
	c.spendRate(a)
	must(t, failure(operator.Delete(ctx, "/a/line/leader")))
	must(t, <-staying)
}
