package sim

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func hangDisks(c *Cluster, d time.Duration) {
	for _, m := range c.Machines {
		m.HangDisk(d)
	}
}

// Writes fill one replica while no disk syncs. A whole fleet then renews its leases there.
func TestWritesLeaveRoomForAFleetsRenewals(t *testing.T) {
	const fleet = 40_000
	c := founded(t, Config{})
	m := followers(c)[0]
	hangDisks(c, time.Second)
	var lastWrite *offering
	for i := range 250 {
		lastWrite = offer(c, m, service.Call{Command: putOf(i, 100<<10)})
	}
	var renewals []*offering
	for lease := range int64(fleet) {
		renew := command(api.Op_OP_LEASE_RENEW, &pb.LeaseKeepAliveRequest{ID: lease + 1})
		renewals = append(renewals, offer(c, m, service.Call{Command: renew}))
	}
	c.Run(5 * time.Second)
	if lastWrite.Outcome != service.Refused {
		t.Fatalf("the writes did not fill the replica: the last got %+v", lastWrite)
	}
	failed := 0
	for _, o := range renewals {
		if !o.done || o.Err != nil {
			failed++
		}
	}
	if failed > 0 {
		t.Errorf("%d of %d renewals failed", failed, fleet)
	}
}

// Each copy of a write is answered by its own deadline, and the last still gets the result.
func TestRetriesDoNotProlongEarlierCopies(t *testing.T) {
	const copies, every, timeout = 10, 900 * ms, time.Second
	c := founded(t, Config{})
	m := followers(c)[0]
	before := m.Status().Revision
	hangDisks(c, copies*every-every/2)
	var all []*offering
	for i := range copies {
		put := putOf(1, 1)
		put.Session, put.Sequence = 7, 1
		all = append(all, offer(c, m, service.Call{Command: put, Timeout: timeout}))
		c.Run(every)
		if i > 0 && (!all[i-1].done || all[i-1].Outcome != service.Unknown) {
			t.Fatalf("copy %d, %v after it was sent with a timeout of %v: %+v", i-1, 2*every, timeout, all[i-1])
		}
	}
	if last := all[copies-1]; !last.done || last.Err != nil {
		t.Errorf("the last copy got %+v", last)
	}
	if applied := m.Status().Revision - before; applied != 1 {
		t.Errorf("the write was applied %d times", applied)
	}
}

// A hedge may have less time left than the copy that it joins.
func TestALaterCopyWithAnEarlierDeadlineEndsFirst(t *testing.T) {
	c := founded(t, Config{})
	m := followers(c)[0]
	hangDisks(c, 800*ms)
	send := func(timeout time.Duration) *offering {
		put := putOf(1, 1)
		put.Session, put.Sequence = 7, 1
		return offer(c, m, service.Call{Command: put, Timeout: timeout})
	}
	patient, hasty := send(5*time.Second), send(200*ms)
	c.Run(400 * ms)
	if patient.done || !hasty.done || hasty.Outcome != service.Unknown {
		t.Fatalf("the first copy got %+v, and the second %+v", patient, hasty)
	}
	c.Run(time.Second)
	if !patient.done || patient.Err != nil {
		t.Errorf("the first copy got %+v", patient)
	}
}

func TestAWriteThatOnlyQueuedDoesNotBlameTheLeader(t *testing.T) {
	c := founded(t, Config{})
	m := followers(c)[0]
	hangDisks(c, 500*ms)
	var last *offering
	for i := range 100 {
		last = offer(c, m, service.Call{Command: putOf(i, 100<<10), Timeout: 200 * ms})
	}
	c.Run(400 * ms)
	if last.Outcome != service.Refused || !errors.Is(last.Err, rpctypes.ErrGRPCRequestTooManyRequests) {
		t.Errorf("with leader %d known, the write got %+v", m.Status().Leader, last)
	}
}
