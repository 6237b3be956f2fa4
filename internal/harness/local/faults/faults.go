// Package faults is a cluster on loopback whose replicas can be made slow, for the demo and for package steadyhandtest.
//
// The faults need no privileges. A starved processor is a process that is stopped and continued by signals, and a slow
// network is a proxy in front of its peer port. Only the slow disk needs the replica's help, and `serve` does not offer it.
package faults

import (
	"context"
	"net"
	"slices"
	"sync"

	"github.com/quarrystone/steadyhand/internal/harness/local"
)

// A Fault is what is wrong with a replica.
type Fault string

// The faults. SlowDisk needs a replica that uses WrapFolder.
const (
	None        Fault = ""
	SlowDisk    Fault = "disk"
	SlowCPU     Fault = "cpu"
	SlowNetwork Fault = "network"
	Frozen      Fault = "freeze"
	Killed      Fault = "kill"
)

// A Cluster's replicas have one fault each at most. Its own methods are safe for concurrent use.
type Cluster struct {
	*local.Cluster
	victims  []*victim
	endLinks context.CancelFunc
	links    sync.WaitGroup
}

// Start is local.Start. It sets cfg.PeerRelay.
func Start(cfg local.Config) (_ *Cluster, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	c := &Cluster{endLinks: cancel}
	cfg.PeerRelay = func(address string) (string, error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		l := &link{to: address}
		c.victims = append(c.victims, &victim{index: len(c.victims), link: l})
		c.links.Go(func() { l.run(ctx, listener) })
		return listener.Addr().String(), nil
	}
	if c.Cluster, err = local.Start(cfg); err != nil {
		cancel()
		c.links.Wait()
		return nil, err
	}
	for _, v := range c.victims {
		v.cluster = c.Cluster
	}
	return c, nil
}

// Index returns the number of the replica with that name, or -1.
func (c *Cluster) Index(name string) int {
	return slices.IndexFunc(c.victims, func(v *victim) bool { return c.Name(v.index) == name })
}

// Inflict lifts replica i's fault, and gives it another.
func (c *Cluster) Inflict(i int, f Fault) error { return c.victims[i].inflict(f) }

// Fault returns replica i's.
func (c *Cluster) Fault(i int) Fault { return c.victims[i].current() }

// Stop ends the faults too.
func (c *Cluster) Stop() error {
	for _, v := range c.victims {
		v.retire()
	}
	err := c.Cluster.Stop()
	c.endLinks()
	c.links.Wait()
	return err
}
