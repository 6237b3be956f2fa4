package main

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestAWaitOutlivesItsJWTBehindTwoRelays(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, 1, jwtFlag(issue(t, newAuthority(t), "signer"))+",ttl=6s", "--bcrypt-cost", "4"), patient(t)
	endpoint := c.Endpoints()[0]
	for _, name := range []string{"inner", "outer"} {
		relay, err := c.StartRelayTo([]string{endpoint}, name)
		must(t, err)
		t.Cleanup(relay.Close)
		must(t, relay.WaitServing(ctx))
		endpoint = relay.Endpoint()
	}
	cli := connect(t, c.Endpoints()...)
	req := lockRequest(t, cli)
	must(t, failure(cli.UserAdd(ctx, "root", "secret")))
	must(t, failure(cli.UserGrantRole(ctx, "root", "root")))
	must(t, failure(cli.Put(ctx, "l/holder", "")))
	must(t, failure(cli.AuthEnable(ctx)))
	login, err := cli.Authenticate(ctx, "root", "secret")
	must(t, err)

	service, ended := v3lockpb.NewLockClient(connectGRPC(t, endpoint)), make(chan error, 1)
	go func() {
		ended <- failure(service.Lock(metadata.AppendToOutgoingContext(ctx, "token", login.Token), req))
	}()
	time.Sleep(8 * time.Second)
	root, err := clientv3.New(clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: "secret"})
	must(t, err)
	defer root.Close()
	must(t, failure(root.Delete(ctx, "l/holder")))
	must(t, <-ended)
}

// B1404. Each chain is given by the number of relays in its tiers, from the replica to the sidecar.
func TestStreamsOutliveTheirJWTAndEveryRelayBehindTheirSidecar(t *testing.T) {
	t.Parallel()
	for _, tiers := range [][]int{{1}, {3}, {1, 2}} {
		t.Run(fmt.Sprint(tiers), func(t *testing.T) {
			t.Parallel()
			const life = 10 * time.Second
			c := localtest.Start(t, 1, jwtFlag(issue(t, newAuthority(t), "signer"))+",ttl="+life.String(), "--bcrypt-cost", "4")
			root := enableUsers(t, c, 0).root
			endpoints, middles := c.Endpoints(), []*local.Relay(nil)
			for _, size := range tiers {
				var next []string
				for range size {
					r := relayTo(t, c, endpoints, fmt.Sprint("middle", len(middles)))
					middles, next = append(middles, r), append(next, r.Endpoint())
				}
				endpoints = next
			}
			sidecar := relayTo(t, c, endpoints, "sidecar", "--sidecar")
			var workers []*plainWorker
			for _, name := range []string{"a", "b"} { // Their watches share no pool at a relay.
				must(t, failure(root.UserAdd(patient(t), name, name)))
				must(t, failure(root.UserGrantRole(patient(t), name, "root")))
			}
			for _, name := range []string{"a", "b"} {
				login, err := root.Authenticate(patient(t), name, name)
				must(t, err)
				w := startPlainWorker(metadata.AppendToOutgoingContext(t.Context(), "token", login.Token), t, sidecar.Endpoint(), name)
				w.stopWriting()
				workers = append(workers, w)
			}
			time.Sleep(life)
			for _, r := range middles {
				must(t, r.Restart(patient(t)))
			}
			time.Sleep(workerTTL + time.Second)
			for _, w := range workers {
				must(t, w.failed())
				must(t, failure(root.Put(patient(t), string(w.key), "", clientv3.WithIgnoreLease()))) // The key has kept its lease.
				w.sees(t, w.written.Load()+1)
			}
		})
	}
}
