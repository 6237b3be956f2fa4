package main

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestANativeWatchEndsAtAnAcceptedRisk(t *testing.T) {
	c := localtest.Start(t, 3, rebooting)
	cli, err := client.New(clientv3.Config{Endpoints: c.Endpoints()})
	must(t, err)
	defer cli.Close()
	watch := cli.Watch(patient(t), "k", clientv3.WithRev(1))
	_, err = cli.Put(patient(t), "k", "before")
	must(t, err)
	<-watch

	for i := range 3 {
		c.Kill(i)
	}
	must(t, c.Restart(0))
	must(t, c.Restart(1))
	awaitStatus(t, c, 1, "r1, r2 say: waiting for r3")
	if _, stderr, code := steadyhand(t, "accept-risk", "--yes", "--data-dir", c.DataDir(0), endpointsFlag(c)); code != 0 {
		t.Fatal(stderr)
	}
	_, err = cli.Put(patient(t), "k", "after")
	must(t, err)
	if resp := <-watch; resp.Err() == nil || !strings.Contains(resp.Err().Error(), "accept-risk") {
		t.Errorf("the watch went on, with %v and %v", resp.Events, resp.Err())
	}
}
