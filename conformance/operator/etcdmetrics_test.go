package operator

import (
	"context"
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// useEtcdClient makes three puts of 100 kB, reads one back, fails a read, and opens a stream of each kind until ctx ends.
func useEtcdClient(ctx context.Context, t *testing.T, endpoint string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	for range 3 {
		_, err = client.Put(ctx, "k", strings.Repeat("v", 100_000))
		must(t, err)
	}
	_, err = client.Get(ctx, "k")
	must(t, err)
	if _, err = client.Get(ctx, "k", clientv3.WithRev(1<<40)); err == nil {
		t.Fatal("a future revision was read")
	}
	<-client.Watch(ctx, "quiet", clientv3.WithCreatedNotify())
	lease, err := client.Grant(ctx, 60)
	must(t, err)
	_, err = client.KeepAlive(ctx, lease.ID)
	must(t, err)
	return client
}

func TestPrometheusGetsTheSeriesOfEtcdsDashboards(t *testing.T) {
	program := need(t, "prometheus")
	cluster, ctx := localtest.Start(t, 3), patient(t)
	relay, err := cluster.StartRelay("relay")
	must(t, err)
	defer relay.Close()
	must(t, relay.WaitServing(ctx))
	replicas := cluster.Endpoints()
	has := startPrometheus(t, program, append([]string{relay.Endpoint()}, replicas...))
	expectAt := func(instance string, queries ...string) {
		t.Helper()
		for _, query := range queries {
			eventually(t, func() error { return has(strings.ReplaceAll(query, "{", fmt.Sprintf("{instance=%q,", instance))) })
		}
	}

	const openStreams = `sum by (grpc_service) (grpc_server_started_total{grpc_type="bidi_stream"})
		- sum by (grpc_service) (grpc_server_handled_total{grpc_type="bidi_stream", grpc_service=~"etcdserverpb.(Watch|Lease)"})`
	for _, server := range []string{replicas[0], relay.Endpoint()} {
		client := useEtcdClient(ctx, t, server)
		expectAt(server,
			`grpc_server_handled_total{grpc_type="unary", grpc_service="etcdserverpb.KV", grpc_method="Put", grpc_code="OK"} == 3`,
			`grpc_server_handled_total{grpc_method="Range", grpc_code="OutOfRange"} == 1`,
			`grpc_server_handling_seconds_count{grpc_method="Put"} == grpc_server_started_total{}`,
			`grpc_server_handling_seconds_sum{grpc_method="Put"} > 0`,
			`etcd_network_client_grpc_received_bytes_total{} > 300000`,
			`etcd_network_client_grpc_sent_bytes_total{} > 100000 < 110000`,
			`count(`+openStreams+` == 1) == 2`)
		client.Close()
		expectAt(server, `count(`+openStreams+` == 0) == 2`)
	}

	for _, direction := range []string{"sent", "received"} {
		eventually(t, func() error { return has(`sum(etcd_network_peer_` + direction + `_bytes_total) > 600000`) })
	}
	const failing = `sum(rate(etcd_network_peer_sent_failures_total{To!=""}[3s]) > bool 0)`
	expectAt(replicas[0], failing+` == 0`)
	cluster.Kill(2)
	expectAt(replicas[0], failing+` == 1`)
}
