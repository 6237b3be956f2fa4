// Package peer carries messages between replicas. Each lane to each peer has a connection,
// a bounded queue and a goroutine of its own, so that a slow peer holds up nothing else.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/api/checksum"
	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/server/netio/egress"
)

const (
	// Each greeting in a row that runs out of time doubles the time that the next has.
	helloTimeout    = 2 * time.Second
	maxHelloTimeout = 8 * time.Second
	redialEvery     = 50 * time.Millisecond
	// A dial that has had no answer for dialAlone gets another beside it, since TCP would wait longer to try again.
	dialAlone = 500 * time.Millisecond
	// sendBackAfter is how long a lane is without a connection of its own, before it uses the one that the peer made.
	sendBackAfter = 250 * time.Millisecond
	// A connection whose data goes unacknowledged for this long is made anew, rather than
	// left to TCP's ever longer pauses. It also limits a dial, and so the round trip between members.
	stuckTimeout = 3 * time.Second
	// CallsEvery bounds the time between two calls to a machine that has been down, and so has not even refused them.
	CallsEvery = stuckTimeout + redialEvery

	// No message of an idle cluster is as long as idleMessageBytes.
	idleMessageBytes = 4 << 10

	readBufferBytes = 16 << 10
	writeBytes      = 512 << 10 // gathered for one system call
	complainEvery   = 10 * time.Second
)

// laneBytes is how much may wait for each lane of each peer. Beyond it messages are dropped.
var laneBytes = [wire.Lanes]int{wire.Control: 1 << 20, wire.Log: 32 << 20, wire.Bulk: 16 << 20}

// Config describes one replica's end of the network.
type Config struct {
	// Idle may be nil. It is stirred by any message that could help to fill a link.
	Idle *idle.Gate
	// Link is shared with the servers of clients, if there are any.
	Link *egress.Link

	ClusterID, ID uint64
	ClientURLs    []string          // told to peers
	Peers         map[uint64]string // host:port, by member ID, until SetPeers
	Log           *slog.Logger

	// Secure, if not nil, makes a new outgoing connection ready for use. Incoming ones must be so.
	Secure func(ctx context.Context, socket net.Conn, address string) (net.Conn, error)

	// Greet, if not nil, adds to each outgoing greeting. Greeted is shown each incoming one that is accepted.
	Greet, Greeted func(*wire.Hello)
	// Foreign, if not nil, is called at each incoming greeting from another cluster.
	Foreign func()
	// Forwarded, if not nil, takes over each connection that a member has made with GreetForwarding.
	Forwarded func(from uint64, conn net.Conn)

	// Deliver takes a message of the given size. It may block, which slows that one connection.
	Deliver func(from uint64, m *wire.Message, bytes int)
}

// A Transport sends and receives one replica's messages.
type Transport struct {
	cfg     Config
	peers   atomic.Pointer[peers]
	changed chan struct{} // Run has routes to start or end
	uplink  *uplinkWatch
	tune    func(network, address string, conn syscall.RawConn) error // before each dial

	mu           sync.Mutex
	clientURLs   map[uint64][]string
	complainedAt time.Time
}

// New returns a transport, which does nothing until Run.
func New(cfg Config) *Transport {
	t := &Transport{cfg: cfg, changed: make(chan struct{}, 1), clientURLs: map[uint64][]string{cfg.ID: cfg.ClientURLs}}
	t.uplink, t.tune = newUplinkWatch(cmp.Or(cfg.Link, egress.New(0))), TuneSocket
	t.peers.Store(new(peers))
	addresses := map[uint64][]string{}
	for id, address := range cfg.Peers {
		addresses[id] = []string{address}
	}
	t.SetPeers(addresses, nil)
	return t
}

// Send queues a message, or drops it if the lane is full or leads to no peer. It never blocks.
func (t *Transport) Send(to uint64, lane wire.Lane, m *wire.Message) {
	if r := t.route(to); r != nil {
		r.lanes[lane].Offer(m, t.weigh(m))
	}
}

// weigh is queuedBytes, for a message that is about to be queued.
func (t *Transport) weigh(m *wire.Message) int {
	bytes := queuedBytes(m)
	if bytes > idleMessageBytes {
		t.cfg.Idle.Stir()
	}
	return bytes
}

func queuedBytes(m *wire.Message) int {
	return m.SizeVT() + queue.ItemOverhead
}

// Queues measures every lane.
func (t *Transport) Queues() (queues []service.Queue) {
	names := [wire.Lanes]string{wire.Control: "peer_control", wire.Log: "peer_log", wire.Bulk: "peer_bulk"}
	for id, r := range t.peers.Load().routes {
		for lane, outbox := range r.lanes {
			queues = append(queues, service.Bytes(names[lane], outbox.Bytes(), laneBytes[lane]).For(id))
		}
	}
	return queues
}

// Packets counts those sent on the log lane to a peer, and those of them that were lost.
func (t *Transport) Packets(to uint64) (n struct{ Sent, Lost uint64 }) {
	if r := t.route(to); r != nil {
		n.Sent, n.Lost = r.packets[wire.Log].sent.Load(), r.packets[wire.Log].lost.Load()
	}
	return n
}

// ClientURLs returns where a member has said that it serves clients.
func (t *Transport) ClientURLs(id uint64) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.clientURLs[id]
}

var errRefused = errors.New("refused")

// ServeConn delivers what arrives on an incoming connection, until it or ctx ends.
func (t *Transport) ServeConn(ctx context.Context, conn net.Conn) {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	l := newLink(conn)
	defer close(l.ended)
	if l.raw != nil {
		_ = TuneSocket("", "", l.raw)
	}
	err := t.answer(l)
	if handOver, ok := errors.AsType[forwardingError](err); ok && t.cfg.Forwarded != nil {
		t.cfg.Forwarded(handOver.from, conn)
		return
	}
	t.complain(conn.RemoteAddr().String(), err)
	_ = conn.Close()
}

func (t *Transport) answer(l *link) error {
	_ = l.SetDeadline(time.Now().Add(helloTimeout))
	hello, err := readHello(l.reader)
	if errors.Is(err, errOtherVersion) {
		_ = writeHello(l, new(wire.Hello)) // so that the caller can say so too
	}
	if err != nil {
		return err
	}
	l.checked = hello.Checked
	if hello.Inquiry {
		return t.answerInquiry(l)
	}
	t.noteRoster(hello)
	from, answer := t.route(hello.From), &wire.Hello{ClusterId: t.cfg.ClusterID, From: t.cfg.ID}
	if answer.Refusal = t.refusal(hello, from); hello.ClusterId == t.cfg.ClusterID {
		answer.Roster, answer.ClientUrls = t.peers.Load().roster, t.cfg.ClientURLs
	} else if t.cfg.Foreign != nil {
		t.cfg.Foreign()
	}
	if err := writeHello(l, answer); err != nil {
		return err
	}
	if answer.Refusal != "" {
		return fmt.Errorf("%w: %s", errRefused, answer.Refusal)
	}
	_ = l.SetDeadline(time.Time{})
	if hello.Forwarding {
		return forwardingError{from.id}
	}
	t.noteClientURLs(from.id, hello)
	if t.cfg.Greeted != nil {
		t.cfg.Greeted(hello)
	}
	accepted := &from.accepted[hello.Lane]
	accepted.Store(l)
	defer accepted.CompareAndSwap(l, nil)
	return t.receive(l, from, wire.Lane(hello.Lane))
}

func (t *Transport) noteClientURLs(id uint64, h *wire.Hello) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.clientURLs[id] = h.ClientUrls
}

func (t *Transport) refusal(h *wire.Hello, from *route) string {
	switch {
	case h.ClusterId != t.cfg.ClusterID:
		return fmt.Sprintf("cluster %x called cluster %x; every founder needs the same --initial-cluster and --initial-cluster-token, "+
			"and an empty member of a running cluster needs --initial-cluster-state existing", h.ClusterId, t.cfg.ClusterID)
	case h.To != t.cfg.ID:
		return fmt.Sprintf("member %x was called, but this address is member %x", h.To, t.cfg.ID)
	case from == nil:
		return fmt.Sprintf("%x is not a peer of this member", h.From)
	case h.Lane >= uint32(wire.Lanes):
		return fmt.Sprintf("there is no lane %d", h.Lane)
	}
	return ""
}

// complain logs why a connection ended, if an operator must fix it, but not each time.
func (t *Transport) complain(address string, err error) {
	if !errors.Is(err, errMalformed) && !errors.Is(err, errRefused) && !errors.Is(err, checksum.ErrDamaged) {
		return
	}
	t.mu.Lock()
	repeat := time.Since(t.complainedAt) < complainEvery
	if !repeat {
		t.complainedAt = time.Now()
	}
	t.mu.Unlock()
	if !repeat {
		t.cfg.Log.Warn("bad peer connection", "address", address, "error", err)
	}
}
