package relay_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// B1220. The stranger has most of the endpoints, and so usually answers first.
func TestNeitherARelayNorAClientChoosesWhileItsEndpointsDisagree(t *testing.T) {
	ours, stranger := localtest.Start(t, 1), localtest.Start(t, 3)
	_, err := connect(t, client.New, ours.Endpoints()[0], "").Put(patient(t), "k", "ours")
	must(t, err)
	_, err = connect(t, client.New, stranger.Endpoints()[0], "").Put(patient(t), "k", "theirs")
	must(t, err)
	endpoints := slices.Concat(stranger.Endpoints()[1:], ours.Endpoints())
	for range 5 {
		cli, err := client.New(clientv3.Config{Endpoints: endpoints})
		must(t, err)
		if _, err := cli.UserAdd(patient(t), "u", "p"); !errors.Is(err, api.ErrEndpointsDisagree) { // B1702: before the conflict is known
			t.Errorf("a client's call over gRPC ended with %v", err)
		}
		if _, err := cli.Put(patient(t), "k", "lost"); !errors.Is(err, api.ErrEndpointsDisagree) {
			t.Errorf("a client's put ended with %v", err)
		}
		cli.SetEndpoints(ours.Endpoints()...)
		if resp, err := cli.Get(patient(t), "k"); err != nil || string(resp.Kvs[0].Value) != "ours" {
			t.Errorf("with its endpoints corrected, a client read %v, %v", resp, err)
		}
		must(t, cli.Close())
	}

	url, _ := launchRelayTo(t, endpoints)
	awaitStatus(t, url, func(s *api.Status) bool {
		if s.Serving {
			t.Fatalf("a relay serves cluster %x", s.ClusterId)
		}
		return strings.Contains(s.Waiting, "different clusters")
	})
}
