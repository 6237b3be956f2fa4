//go:build linux

package cluster

import (
	"context"
	"time"

	"github.com/quarrystone/steadyhand/client"
)

const countEvery = 500 * time.Millisecond

// count adds up the commands that the replica says it has received, over all its runs. A killed
// run's last moments are missed, and etcd says nothing.
func (r *replica) count() {
	c := r.cluster
	for last := uint64(0); c.ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		status, err := client.Inspect(ctx, r.clientURL, c.keys.asRoot())
		if cancel(); err == nil {
			if status.Received < last {
				last = 0
			}
			c.received.Add(status.Received - last)
			last = status.Received
			c.noteObstacle(status)
		}
		select {
		case <-c.ctx.Done():
		case <-time.After(countEvery):
		}
	}
}

// Received counts the commands that have reached the replicas, copies and refused ones included.
func (c *Cluster) Received() uint64 { return c.received.Load() }
