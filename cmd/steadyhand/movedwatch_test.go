package main

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

// B67.
func TestAQuietWatchOutlastsACompactionThatItsCutOffReplicaMissed(t *testing.T) {
	c, cutOff := startWithValves(t)
	// Until the compaction, it reaches only one replica.
	compacted := make(chan struct{})
	ctx, cli := patient(t), connectStock(t, c.Endpoints(), grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if address != c.Endpoints()[0] {
			select {
			case <-compacted:
			case <-ctx.Done():
			}
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}))
	writer := connectStock(t, c.Endpoints()[1:])
	quiet, busy := cli.Watch(ctx, "quiet", clientv3.WithCreatedNotify()), cli.Watch(ctx, "busy", clientv3.WithCreatedNotify())
	<-quiet
	<-busy
	put := func(key string) (revision int64) {
		resp, err := writer.Put(ctx, key, "v")
		must(t, err)
		return resp.Header.Revision
	}
	time.Sleep(100 * time.Millisecond)
	put("busy")
	<-busy
	cutOff(0)
	put("busy")
	put("busy")
	_, err := writer.Compact(ctx, put("other"))
	must(t, err)
	close(compacted)

	if resp := <-busy; !errors.Is(resp.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a watch whose event is gone got %v, %v", resp.Events, resp.Err())
	}
	revision := put("quiet")
	for resp := range quiet {
		if must(t, resp.Err()); len(resp.Events) == 1 && resp.Events[0].Kv.ModRevision == revision {
			return
		}
	}
	t.Error("the quiet watch ended without its event")
}
