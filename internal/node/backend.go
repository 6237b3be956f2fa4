package node

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/watch"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

// This file makes a node a service.Backend.

// streamOverhead is about what a watch stream holds until the loop has opened it.
const streamOverhead = 256

type publishedStatus struct {
	*service.Status
	changed chan struct{}
}

// publish replaces the status. Only one goroutine at a time may.
func (n *node) publish(s *service.Status, changed bool) {
	for i := range s.Members {
		// What a member says itself needs no quorum, and may be newer than the roster.
		if said := n.transport.ClientURLs(s.Members[i].ID); len(said) > 0 {
			s.Members[i].ClientURLs = said
		}
	}
	n.monitor.annotate(s, n.now())
	s.TokenLife = n.cfg.Login.TokenLife()
	s.AuthEnabled = n.auth.Load().Enabled()
	s.Received = n.received.Load()
	s.Forwarding = s.Behind && !n.forwarder.PeersUnusable()
	s.DataDir = n.cfg.DataDir
	previous := n.status.Load()
	if previous != nil && !changed {
		n.status.Store(&publishedStatus{s, previous.changed})
		return
	}
	if n.status.Store(&publishedStatus{s, make(chan struct{})}); previous != nil {
		close(previous.changed)
	}
}

// Starting begins the reason why a replica waits, until it has loaded its data folder. Its peers cannot hear it till then.
const Starting = api.Starting

// publishIdle publishes the status of a node whose loop is not running.
func (n *node) publishIdle(why string) {
	s := &service.Status{ClusterID: n.cluster.id, MemberID: n.cluster.self, Zone: n.cfg.Zone, Waiting: why}
	for _, m := range n.cluster.roster.GetMembers() {
		s.Members = append(s.Members, service.Member{
			ID: m.Id, Name: m.Name, Zone: m.Zone, PeerURLs: m.PeerUrls, ClientURLs: m.ClientUrls, Learner: m.Learner, Standby: m.Standby,
		})
	}
	n.publish(s, true)
}

func (n *node) Status() (*service.Status, <-chan struct{}) {
	s := n.status.Load()
	return s.Status, s.changed
}

// FreshStatus has the loop publish a status at the end of its next step. Left alone, it does so only
// every statusEvery.
func (n *node) FreshStatus(ctx context.Context) *service.Status {
	ctx, cancel := context.WithTimeout(ctx, freshStatusWait)
	defer cancel()
	published := make(chan struct{})
	ask := func(time.Duration) { n.statusWaiters = append(n.statusWaiters, published) }
	asked := n.clientQueue.offer(share.Holder{}, task{do: ask}, 0)
	if asked {
		select {
		case <-published:
		case <-ctx.Done():
		}
	}
	return n.status.Load().Status
}

// wakeStatusWaiters runs on the loop.
func (n *node) wakeStatusWaiters() {
	for _, published := range n.statusWaiters {
		close(published)
	}
	n.statusWaiters = nil
}

func (n *node) Submit(call *service.Call) {
	n.received.Add(1)
	n.auditor.Track(call)
	n.logins.Submit(call)
}

func (n *node) Pass(call *service.Call) {
	status := n.status.Load()
	kind, err := n.cfg.Budget.Requests.Check(call.Command.Op, call.Command.Body)
	if err == nil && status.Serving {
		err = cmp.Or(n.refuseOpenPort(call.Command), refuseEarlyArchiveRecord(call.Command, status.ClusterVersion))
	}
	if call.Room != nil && !etcdapi.WriteReturnsKeys(call.Command.Op, call.Command.Body) {
		call.Room = nil
	}
	switch {
	case err != nil:
		call.Done(service.Answer{Err: err, Index: status.Applied})
	case !status.Serving:
		call.Done(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused, Index: status.Applied})
	case !n.clientQueue.offer(call.Holder(), task{call: call, kind: kind, at: n.now()}, len(call.Command.Body)):
		call.Done(service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused,
			RetryAfter: 100 * time.Millisecond, Full: true, Index: status.Applied})
	}
}

func (n *node) AcceptRisk(ctx context.Context, credential, secret []byte, exactBump int64) (err error) {
	defer n.auditor.Begin(ctx, "AcceptRisk", credential, nil)(&err)
	if !n.looping.Load() {
		return api.ErrNotServing
	}
	if err := n.checkFolderProof(secret); err != nil {
		return err
	}
	if err := n.checkNoVoterIsStarting(); err != nil {
		return err
	}
	credential = n.resolved(credential)
	result := make(chan error, 1)
	accept := func(now time.Duration) {
		if ctx.Err() == nil { // or else the operator has been told that it failed
			result <- n.replica.AcceptRisk(credential, exactBump, now)
		}
	}
	if !n.inbox.Offer(event{do: accept}, queue.ItemOverhead) {
		return api.ErrNotServing
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *node) checkNoVoterIsStarting() error {
	for _, m := range n.transport.Roster().GetMembers() {
		if !m.Learner && n.transport.IsStarting(m.Id) {
			return fmt.Errorf("%s is running, but has not joined the others yet, since it is reading its data folder: "+
				"wait for it, or stop it to go on without its writes", m.Name)
		}
	}
	return nil
}

func (n *node) OpenWatch(sink service.WatchSink, credential []byte, holder share.Holder) service.WatchStream {
	w := &watchStream{node: n, sink: sink, holder: holder}
	credential, err := n.logins.Resolve(credential)
	credential = bytes.Clone(credential) // It may be part of something much larger.
	open := func(loop *state.Loop) {
		if w.stream = loop.OpenWatch(sink); w.stream != nil {
			w.stream.As(credential).OnDenial(n.auditor.WatchDenials(sink)).For(holder)
		}
	}
	if err != nil || !n.status.Load().Serving || !n.clientQueue.offer(holder, n.stateTask(open, streamOverhead), streamOverhead) {
		w.refused = true
		sink.End(api.ErrNotServing)
	}
	return w
}

// stateTask returns a task that waits its turn with clients' calls, and is then passed on to the state loop.
func (n *node) stateTask(do state.Task, bytes int) task {
	return task{do: func(time.Duration) {
		n.replica.OnStateLoop(do, bytes+queue.ItemOverhead)
		n.stateLoopFull = !n.replica.HasRoomForTasks()
	}}
}

// A watchStream carries a client's side of a watch stream to the state loop. Resuming and closing
// always get through: a stream has at most one task for each, which its opening pays for.
type watchStream struct {
	node              *node
	sink              service.WatchSink
	holder            share.Holder
	refused           bool          // it never reached the loop
	overrun, resuming atomic.Bool   // a task to end it, or to resume it, has been forced
	stream            *watch.Stream // the state loop's; nil unless it is open
}

func (w *watchStream) whileOpen(bytes int, do func()) task {
	return w.node.stateTask(func(*state.Loop) {
		if w.stream != nil {
			do()
		}
	}, bytes)
}

func (w *watchStream) Request(request *pb.WatchRequest) {
	w.offer(service.WatchRequestBytes(request), func() { w.stream.Request(w.marked(request)) })
}

func (w *watchStream) RequestAs(credential []byte, request *pb.WatchRequest) {
	credential, err := w.node.logins.Resolve(credential)
	if err != nil {
		w.giveUp()
		return
	}
	credential = bytes.Clone(credential)
	w.offer(service.WatchRequestBytes(request)+len(credential), func() { w.stream.RequestAs(credential, w.marked(request)) })
}

// marked runs on the state loop, where the history cannot change meanwhile.
func (w *watchStream) marked(request *pb.WatchRequest) *pb.WatchRequest {
	if request.GetCreateRequest() == nil {
		return request
	}
	return w.node.movedWatches.mark(request, w.sink, w.stream.History())
}

func (w *watchStream) offer(bytes int, do func()) {
	if w.refused || w.overrun.Load() {
		return
	}
	if !w.node.clientQueue.offer(w.holder, w.whileOpen(bytes, do), bytes) {
		w.giveUp()
	}
}

func (w *watchStream) giveUp() {
	if !w.refused && !w.overrun.Swap(true) {
		w.node.clientQueue.force(w.holder, w.whileOpen(0, func() {
			w.close()
			w.sink.End(api.ErrNotServing) // the client resumes, here or elsewhere
		}))
	}
}

func (w *watchStream) Resume() {
	if w.refused || w.resuming.Swap(true) {
		return
	}
	w.node.clientQueue.force(w.holder, w.whileOpen(0, func() {
		w.resuming.Store(false)
		w.stream.Resume()
	}))
}

// Written comes at most once for each time that the sink is filled.
func (w *watchStream) Written() {
	if !w.refused {
		w.node.clientQueue.force(w.holder, w.whileOpen(0, func() { w.stream.Written() }))
	}
}

func (w *watchStream) Close() {
	if !w.refused {
		w.node.clientQueue.force(w.holder, w.whileOpen(0, w.close))
	}
}

func (w *watchStream) close() {
	w.stream.Close()
	w.stream = nil
}
