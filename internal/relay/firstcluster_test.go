package relay_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// The stranger answers first about one time in three.
func TestNeitherARelayNorAClientBeginsWithAStrangerAmongItsEndpoints(t *testing.T) {
	ours, stranger := localtest.Start(t, 3), localtest.Start(t, 1)
	_, err := connect(t, client.New, ours.Endpoints()[0], "").Put(patient(t), "k", "ours")
	must(t, err)
	endpoints := append(stranger.Endpoints(), ours.Endpoints()[1:]...)
	requireOurs := func(who string, cli *clientv3.Client) {
		t.Helper()
		if resp, err := cli.Get(patient(t), "k"); err != nil || len(resp.Kvs) != 1 {
			t.Errorf("%s read %v, %v", who, resp, err)
		}
	}
	for range 25 {
		cli, err := client.New(clientv3.Config{Endpoints: endpoints})
		must(t, err)
		requireOurs("a client", cli)
		must(t, cli.Close())

		url, stop := startRelayTo(t, endpoints)
		cli = connect(t, client.New, url, "")
		requireOurs("a relay", cli)
		must(t, cli.Close())
		stop()
	}
}
