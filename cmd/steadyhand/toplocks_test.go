package main

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestTopKnowsTheLocksAndElectionsOfNodesClient(t *testing.T) {
	c := localtest.Start(t, 1)
	cli, ctx := connect(t, c.Endpoints()...), patient(t)
	lease, err := cli.Grant(ctx, 600)
	must(t, err)
	for key, id := range map[string]clientv3.LeaseID{
		"/lock": lease.ID, fmt.Sprintf("election/jobs/%d", lease.ID): lease.ID, "/unleased": clientv3.NoLease,
	} {
		_, err = cli.Put(ctx, key, "", clientv3.WithLease(id))
		must(t, err)
	}
	if locks := topReport(t, endpointsFlag(c)).Locks; len(locks) != 1 || locks[0].Name != "election/jobs" {
		t.Errorf("the search found %+v", locks)
	}
	mustSay(t, fmt.Sprintf("%x", lease.ID), "top", endpointsFlag(c), "--lock", "/lock")
	mustSay(t, "Nobody holds that lock.", "top", endpointsFlag(c), "--lock", "/unleased")
}
