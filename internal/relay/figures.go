package relay

import (
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
)

// A Condition is what the process around a relay knows of itself.
type Condition struct {
	Name                       string
	NativeClients, EtcdClients int
	Delay                      time.Duration // the longest that it has lately waited for a processor
	Starved                    bool
	Shedding                   bool // it is Starved, and sends away the clients that have another relay
	Stopping                   bool
}

// Figures are a relay's, for operators. Calls are timed from the loop's taking them, and a set of renewals counts as one.
type Figures struct {
	Condition
	TakenAt  time.Time
	Calls    latency.Histogram
	Failed   uint64 // calls that got no final answer
	Replicas int    // that are connected and serving
	Queues   []service.Queue
	// OthersAreWell says that the replicas know of enough healthy relays to take this one's clients.
	OthersAreWell bool
}

// A tally counts for Figures and for reports.
type tally struct {
	condition atomic.Pointer[Condition] // nil in a relay that is part of a replica
	latest    atomic.Pointer[Figures]
	failed    atomic.Uint64

	// The loop's.
	calls, reported latency.Histogram
}

func (t *tally) count(a service.Answer, took time.Duration) {
	if a.Outcome == service.Final {
		t.calls.Add(took)
	} else {
		t.failed.Add(1)
	}
}

// report covers the time since the last. It is nil without a condition.
func (t *tally) report(status *service.Status) *api.RelayReport {
	c := t.condition.Load()
	if c == nil {
		return nil
	}
	recent := t.calls.Since(t.reported)
	t.reported = t.calls
	return &api.RelayReport{
		Id: status.MemberID, Name: c.Name, Zone: status.Zone, Clients: uint32(c.NativeClients + c.EtcdClients),
		P99: int64(recent.Quantile(0.99)), Delay: int64(c.Delay), Build: version.String(),
		Starved: c.Starved, Shedding: c.Shedding, Stopping: c.Stopping, CutOff: status.CutOff,
	}
}

func (t *tally) currentCondition() (c Condition) {
	if latest := t.condition.Load(); latest != nil {
		c = *latest
	}
	return c
}

// SetCondition gives the relay what to report to the replicas. It does not block.
func (r *Relay) SetCondition(c Condition) { r.tally.condition.Store(&c) }

// Figures does not wait for the loop.
func (r *Relay) Figures() *Figures { return r.tally.latest.Load() }

func (r *Relay) takeFigures() {
	f := &Figures{
		Condition: r.tally.currentCondition(), TakenAt: r.now, Calls: r.tally.calls, Failed: r.tally.failed.Load(),
		Queues: []service.Queue{
			service.Bytes("inbox", r.inbox.Bytes(), inboxBytes),
			service.Bytes("calls", int(r.room.Total()), int(r.room.Capacity())),
			service.Bytes("renewals", int(r.renewalRoom.Total()), int(r.renewalRoom.Capacity())),
		},
	}
	for _, v := range r.voters {
		if v.link != nil && v.link.notice.GetServing() {
			f.Replicas++
			f.OthersAreWell = f.OthersAreWell || v.link.notice.RelaysToSpare
		}
	}
	r.tally.latest.Store(f)
}

// refuse answers a call for which there is no room.
func (r *Relay) refuse(c *service.Call) {
	r.tally.failed.Add(1)
	c.Done(tooBusy)
}
