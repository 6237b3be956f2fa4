package client

import (
	"context"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
)

// A sharingConn receives a megabyte a second, together with all others that have its turn.
type sharingConn struct {
	net.Conn
	turn chan struct{}
}

func (c sharingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16<<10)])
	c.turn <- struct{}{}
	time.Sleep(time.Duration(n) * time.Microsecond)
	<-c.turn
	return n, err
}

func TestALargeAnswerCrossesANarrowLinkOnce(t *testing.T) {
	large := encode(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, 20e6)}}})
	simulate(t, func(t *testing.T, c *fakeCluster) {
		turn := make(chan struct{}, 1)
		cli := c.client(func(_ *clientv3.Config, o *options) {
			o.dial = func(ctx context.Context, network, target string) (net.Conn, error) {
				conn, err := c.dial(ctx, network, target)
				return sharingConn{conn, turn}, err
			}
		})
		c.follow(func(call *service.Call) {
			if call.Command.Op == api.Op_OP_RANGE {
				call.Done(service.Answer{Body: large})
			} else {
				c.serveAfter(fakeLatency)(call)
			}
		})
		cli.KeepAlive(t.Context(), 1)
		start := time.Now()
		if _, err := cli.Get(within(t, time.Minute), "k"); err != nil || time.Since(start) > 25*time.Second {
			t.Errorf("%v after %v", err, time.Since(start))
		}

		time.Sleep(time.Minute)
		cli.Get(within(t, 2*time.Second), "k")
		time.Sleep(2 * time.Second)
		if _, took := put(t, cli, "k", "v"); took > time.Second {
			t.Errorf("after an abandoned read, a write took %v", took)
		}
	})
}
