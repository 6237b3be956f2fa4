package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

// hog plays a greedy client. Its puts are recorded like any others; its ranges are not.
func (g *Generator) hog(ctx context.Context, h scenario.Hog, start time.Time) {
	dial := client.New
	if g.Stock {
		dial = clientv3.New
	}
	cli, err := dial(clientv3.Config{Endpoints: g.Endpoints, TLS: g.Login.TLS, Username: g.Login.Username, Password: g.Login.Password, Logger: zap.NewNop()})
	if err != nil {
		g.noteFailure(err)
		return
	}
	defer cli.Close()
	sleep(ctx, time.Until(start.Add(h.Start())))
	ctx, cancel := context.WithDeadline(ctx, start.Add(h.End()))
	defer cancel()
	c, keys := caller{Generator: g, Client: cli, ctx: context.Background(), timeout: g.Scenario.Timeout.Duration()}, checker.Key(g.Scenario.Keys)
	var calls sync.WaitGroup
	for range h.Calls {
		calls.Go(func() {
			for ctx.Err() == nil {
				var err error
				if h.Command == "put" {
					_, err = c.put(rand.N(keys), 0)
				} else {
					_, err = cli.Get(ctx, g.name(dataKeys), clientv3.WithRange(g.name(keys)))
				}
				if err == nil {
					g.hogged.Add(1)
				}
			}
		})
	}
	calls.Wait()
}
