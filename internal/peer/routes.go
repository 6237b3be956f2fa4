package peer

import (
	"bufio"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// lingerTime is how long the route to a former peer stays open, for what was last sent to it.
const lingerTime = 500 * time.Millisecond

// peers is replaced as a whole, so that sending takes no lock.
type peers struct {
	routes map[uint64]*route
	roster *wire.Roster
}

// A route is the way to one peer at one list of addresses.
type route struct {
	id        uint64
	addresses []string
	lanes     [wire.Lanes]*queue.Queue[*wire.Message]
	senders   [wire.Lanes]atomic.Pointer[sender]
	packets   [wire.Lanes]packetCount
	traffic   traffic
	ended     atomic.Bool

	startingUntil atomic.Pointer[time.Time] // when the peer's latest notice lapses; see IsStarting

	// The connections in use that this replica made, and the latest that the peer did.
	dialled, accepted [wire.Lanes]atomic.Pointer[link]
}

func (t *Transport) route(id uint64) *route { return t.peers.Load().routes[id] }

// Roster returns the one that greetings carry, which may be nil.
func (t *Transport) Roster() *wire.Roster { return t.peers.Load().roster }

// SetPeers replaces the peers' addresses, and the roster that greetings carry. It never blocks,
// and only one goroutine at a time may call it.
func (t *Transport) SetPeers(addresses map[uint64][]string, roster *wire.Roster) {
	next := &peers{routes: map[uint64]*route{}, roster: roster}
	for id, list := range addresses {
		r := t.route(id)
		if r == nil || !slices.Equal(r.addresses, list) {
			r = &route{id: id, addresses: list}
			for lane, limit := range laneBytes {
				r.lanes[lane] = queue.New[*wire.Message](limit)
			}
		}
		next.routes[id] = r
	}
	t.Flush() // which would not find a route that has ended
	t.peers.Store(next)
	select {
	case t.changed <- struct{}{}:
	default:
	}
}

// Run keeps the outgoing connections up until ctx ends.
func (t *Transport) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { t.uplink.run(ctx) })
	open := map[*route]context.CancelFunc{}
	for {
		for r, end := range open {
			if t.route(r.id) != r {
				delete(open, r)
				time.AfterFunc(lingerTime, func() { r.ended.Store(true); end() })
			}
		}
		for _, r := range t.peers.Load().routes {
			if open[r] == nil {
				routeCtx, end := context.WithCancel(ctx)
				open[r] = end
				for lane := range r.lanes {
					wg.Go(func() { t.keepSending(routeCtx, r, wire.Lane(lane)) })
				}
			}
		}
		select {
		case <-t.changed:
		case <-ctx.Done():
			return
		}
	}
}

// noteRoster delivers a newer roster from a greeting, even one that is refused. That is how a
// replica with an old disk learns of members that it has never heard of, or of its own removal.
// The roster of a caller that is no peer may be of another history, whose versions do not compare.
func (t *Transport) noteRoster(h *wire.Hello) {
	if h.ClusterId != t.cfg.ClusterID || h.Roster == nil {
		return
	}
	if h.Roster.Version > t.peers.Load().roster.GetVersion() || t.route(h.From) == nil {
		t.cfg.Deliver(h.From, &wire.Message{Roster: h.Roster}, h.SizeVT())
	}
}

// Overhear reads the greeting on an incoming connection, and hangs up. The caller will try
// again, and meanwhile has told a new member who it is.
func (t *Transport) Overhear(conn net.Conn) (*wire.Hello, error) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(helloTimeout))
	hello, err := readHello(bufio.NewReader(conn))
	t.complain(conn.RemoteAddr().String(), err)
	return hello, err
}
