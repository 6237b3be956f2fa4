package node

import (
	"context"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/node/forward"
	"github.com/quarrystone/steadyhand/internal/relay"
	"github.com/quarrystone/steadyhand/internal/server/ports"
)

// forwarding is a node as the clients of etcd's API see it. The native protocol's clients find another replica by themselves,
// and forwarded calls arrive by that protocol, so none is forwarded twice.
type forwarding struct{ *node }

func (f forwarding) Submit(call *service.Call) {
	if asksAboutThisReplica(call.Command.Op) || refusedHere(call.Command) {
		f.node.Submit(call)
	} else {
		f.forwarder.Submit(call)
	}
}

// refusedHere reports whether a command's token is in doubt, and so lost to the peers. A login needs none.
func refusedHere(c *api.Command) bool {
	return service.IsDoubtedToken(c.Credential) && c.Op != api.Op_OP_AUTHENTICATE
}

// asksAboutThisReplica is true of alarms too, since `etcdctl endpoint health` judges a member by whether it lists them.
func asksAboutThisReplica(op api.Op) bool {
	return op == api.Op_OP_HASH || op == api.Op_OP_HASH_KV || op == api.Op_OP_ALARM
}

func (f forwarding) OpenWatch(sink service.WatchSink, credential []byte, holder share.Holder) service.WatchStream {
	if service.IsDoubtedToken(credential) {
		return f.node.OpenWatch(sink, credential, holder)
	}
	return f.forwarder.OpenWatch(sink, credential, holder)
}

func (f forwarding) FreshStatus(ctx context.Context) *service.Status {
	return f.forwarder.FreshStatus(ctx)
}

func (n *node) newForwarder() *forward.Switch {
	return forward.New(forward.Config{
		Replica: n, Log: n.log, WatchRequestBytes: 2 * n.cfg.Budget.InboxBytes,
		Peers: func() []string { return n.transport.Addresses() },
		NewRelay: func(peers []string) (forward.Relay, error) {
			limits := &n.cfg.Budget.Limits // It does the replica's work, so it has those shares.
			return relay.New(relay.Config{
				Endpoints: peers, Greet: n.transport.GreetForwarding, RequestBytes: n.cfg.Budget.Requests.Bytes,
				UnreadBytes: limits.Watches.EventBytes, WatchBytes: n.cfg.Budget.HeapBytes() / 3,
				AnswerBytes: limits.LargestResponseBytes, AwaitHeap: n.awaitHeapFor,
				Log: slog.New(slog.DiscardHandler), // The transport reports on the same addresses.
			})
		},
	})
}

// serveForwarded takes a connection on which a member forwards its clients' calls.
func (n *node) serveForwarded(member uint64, conn net.Conn) {
	var preface [len(api.Preface)]byte
	_ = conn.SetReadDeadline(time.Now().Add(ports.GreetingTimeout))
	_, err := io.ReadFull(conn, preface[:])
	_ = conn.SetReadDeadline(time.Time{})
	servers := n.monitor.servers.Load()
	if err != nil || string(preface[:]) != api.Preface || servers == nil {
		_ = conn.Close()
		return
	}
	servers.native.ServeMember(member, conn)
}
