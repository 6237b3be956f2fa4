package main

import (
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestANamedProclaimRunsOnceAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	c := localtest.StartWith(t, local.Config{Binary: localtest.ReleasedBinary(t), Replicas: 1})
	lease, err := connect(t, c.Endpoints()...).Grant(patient(t), 600)
	must(t, err)
	election := func() v3electionpb.ElectionClient {
		return v3electionpb.NewElectionClient(connectGRPC(t, c.Endpoints()[0]))
	}
	won, err := election().Campaign(patient(t), &v3electionpb.CampaignRequest{Name: []byte("e"), Lease: int64(lease.ID)})
	must(t, err)
	proclaim := func() int64 {
		named := metadata.AppendToOutgoingContext(patient(t), api.RequestIDKey, "worker:1:1")
		resp, err := election().Proclaim(named, &v3electionpb.ProclaimRequest{Leader: won.Leader, Value: []byte("v")})
		must(t, err)
		return resp.Header.Revision
	}
	first := proclaim()
	c.Install(0, localtest.Binary(t))
	must(t, c.Roll(patient(t), 0))
	if again := proclaim(); again != first {
		t.Errorf("it ran at revision %d, and again at %d", first, again)
	}
}
