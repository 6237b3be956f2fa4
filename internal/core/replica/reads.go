package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/frontend"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/replication/readindex"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// Until busyForReads after any other work, huge reads are background work.
	busyForReads = 5 * time.Millisecond
	// hugeReadsInterval is how often it is decided whether those that are running should rest.
	hugeReadsInterval = 500 * time.Microsecond
)

func (r *Replica) askIndex(round uint64, needsClock bool) {
	if r.direct.Poll(r.view(), r.directSelf(), round) && !needsClock {
		return
	}
	if p := r.group.Peer(r.raft.Leader()); p != nil {
		r.send(p, wire.Log, &wire.Message{ReadRequest: &wire.ReadRound{Number: round, Term: r.quorumRequestTerm()}})
	} else {
		r.takeReadRequest(readindex.Request{From: r.cfg.ID, Incarnation: r.incarnation, Number: round})
	}
}

// quorumRequestTerm returns the term whose leader's heartbeat this replica would answer now, or zero.
func (r *Replica) quorumRequestTerm() uint64 {
	term := r.raft.Term()
	if !r.rejoin.Admitted() || r.replacement.Fenced(term, r.now) {
		return 0
	}
	return term
}

func (r *Replica) receiveReadRequest(p *group.Peer, m *wire.Message) {
	self := readindex.Leader{ID: r.cfg.ID, Term: r.raft.Term(), Voters: r.group.Voters(), Settled: r.reconfig.Settled(r.view())}
	counts := r.rejoin.Admitted() && m.ToBoot == r.incarnation
	r.takeReadRequest(readindex.Request{
		From: p.ID, Incarnation: m.Boot, Number: m.ReadRequest.Number, IsQuorum: counts && self.RequestIsQuorum(p.ID, m.ReadRequest.Term),
	})
}

func (r *Replica) stepReads() {
	r.frontend.StartReads(r.frontendView(), r.applied()+uint64(r.applier.pending))
	r.hugeReadsResting = r.stateLoopQueue.gauges.HugeReads && r.hugeReadsRest()
	if r.stateLoopQueue.gauges.HugeReads && !r.hugeReadsResting {
		r.due(r.now + hugeReadsInterval)
	}
}

// hugeReadsRest keeps them from taking a whole core from a replica that has other uses for it.
func (r *Replica) hugeReadsRest() bool {
	return r.reports.QuietFor(r.now) < busyForReads && !r.due(r.background.ReadsReadyAt(r.now))
}

// passBarrier makes the cheapest linearizable read. Cut off, it fails soon, so that the client goes elsewhere, but not in a spin.
func (r *Replica) passBarrier(b state.Barrier) {
	call := &service.Call{
		Command: &api.Command{Op: api.Op_OP_AUTH_STATUS}, Tenant: b.Holder.Tenant, Client: b.Holder.Client,
		Done: func(a service.Answer) {
			b.Passed, b.Index = a.Err == nil, a.ReadIndex
			r.stateLoopQueue.control(b)
		},
	}
	if r.gate.CutOff() {
		call.Timeout = frontend.EmptyBatchAfter
	}
	r.Submit(call, store.Read, r.now)
	r.again()
}
