// Package peer carries messages between replicas. Each lane to each peer has a connection,
// a bounded queue and a goroutine of its own, so that a slow peer holds up nothing else.
package peer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/api/dial"
	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/wire"
)

const (
	helloTimeout = 2 * time.Second
	redialEvery  = 50 * time.Millisecond
	// A connection whose data goes unacknowledged for this long is made anew, rather than
	// left to TCP's ever longer pauses.
	stuckTimeout = 3 * time.Second

	readBufferBytes = 16 << 10
	writeBytes      = 512 << 10 // gathered for one system call
	complainEvery   = 10 * time.Second
)

// laneBytes is how much may wait for each lane of each peer. Beyond it messages are dropped.
var laneBytes = [wire.Lanes]int{wire.Control: 1 << 20, wire.Log: 32 << 20, wire.Bulk: 16 << 20}

// Config describes one replica's end of the network.
type Config struct {
	ClusterID, ID uint64
	ClientURLs    []string          // told to peers
	Peers         map[uint64]string // host:port, by member ID, until SetPeers
	Log           *slog.Logger

	// Secure, if not nil, makes a new outgoing connection ready for use. Incoming ones must be so.
	Secure func(ctx context.Context, socket net.Conn, address string) (net.Conn, error)

	// Greet, if not nil, adds to each outgoing greeting. Greeted is shown each incoming one that is accepted.
	Greet, Greeted func(*wire.Hello)

	// Deliver takes a message of the given size. It may block, which slows that one connection.
	Deliver func(from uint64, m *wire.Message, bytes int)
}

// A Transport sends and receives one replica's messages.
type Transport struct {
	cfg     Config
	peers   atomic.Pointer[peers]
	changed chan struct{} // Run has routes to start or end
	uplink  *uplinkWatch

	mu           sync.Mutex
	clientURLs   map[uint64][]string
	complainedAt time.Time
}

// New returns a transport, which does nothing until Run.
func New(cfg Config) *Transport {
	t := &Transport{cfg: cfg, changed: make(chan struct{}, 1), clientURLs: map[uint64][]string{cfg.ID: cfg.ClientURLs}}
	t.uplink = newUplinkWatch()
	t.peers.Store(new(peers))
	t.SetPeers(cfg.Peers, nil)
	return t
}

// Send queues a message, or drops it if the lane is full or leads to no peer. It never blocks.
func (t *Transport) Send(to uint64, lane wire.Lane, m *wire.Message) {
	const overhead = 256
	if r := t.route(to); r != nil {
		r.lanes[lane].Offer(m, m.SizeVT()+overhead)
	}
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

func (t *Transport) connectAndSend(ctx context.Context, to *route, lane wire.Lane) error {
	outbox := to.lanes[lane]
	outbox.Take(nil) // whatever is still wanted will be sent again, and more up to date
	dialer := net.Dialer{Timeout: helloTimeout / 4, Control: TuneSocket}
	socket, err := dial.TCP(ctx, &dialer, to.address)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()

	conn := socket
	_ = conn.SetDeadline(time.Now().Add(helloTimeout))
	if t.cfg.Secure != nil {
		if conn, err = t.cfg.Secure(ctx, socket, to.address); err != nil {
			return err
		}
	}
	hello := &wire.Hello{ClusterId: t.cfg.ClusterID, From: t.cfg.ID, To: to.id, Lane: uint32(lane), ClientUrls: t.cfg.ClientURLs, Roster: t.peers.Load().roster}
	if t.cfg.Greet != nil {
		t.cfg.Greet(hello)
	}
	if err := writeHello(conn, hello); err != nil {
		return err
	}
	if answer, err := readHello(bufio.NewReader(conn)); err != nil {
		return err
	} else if t.noteRoster(answer); answer.Refusal != "" {
		return fmt.Errorf("%w: %s", errRefused, answer.Refusal)
	}
	_ = conn.SetDeadline(time.Time{})

	// Nothing more comes this way, so a read ends only when the connection does.
	broken := make(chan error, 1)
	go func() { _, err := conn.Read(make([]byte, 1)); broken <- err }()
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	if lane != wire.Control {
		defer t.uplink.watch(raw, lane)()
	}
	counter := packetCounter{total: &to.packets[lane], socket: raw}
	var messages []*wire.Message
	var buffer []byte
	for {
		select {
		case err := <-broken:
			return err
		case <-outbox.Ready():
		}
		messages = outbox.Take(messages)
		for i, m := range messages {
			if buffer = appendFrame(buffer, m); len(buffer) < writeBytes && i+1 < len(messages) {
				continue
			}
			if _, err := conn.Write(buffer); err != nil {
				return err
			}
			if buffer = buffer[:0]; cap(buffer) > 8*writeBytes {
				buffer = nil
			}
		}
		clear(messages)
		counter.update(time.Now())
	}
}

// ServeConn delivers what arrives on an incoming connection, until it or ctx ends.
func (t *Transport) ServeConn(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	beneath := conn
	if secure, ok := conn.(*tlsconn.Conn); ok {
		beneath = secure.Socket()
	}
	if socket, ok := beneath.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = TuneSocket("", "", raw)
		}
	}
	t.complain(conn.RemoteAddr().String(), t.receive(conn))
}

func (t *Transport) receive(conn net.Conn) error {
	progress := &progressReader{Reader: conn}
	reader := bufio.NewReaderSize(progress, readBufferBytes)
	_ = conn.SetDeadline(time.Now().Add(helloTimeout))
	hello, err := readHello(reader)
	if errors.Is(err, errOtherVersion) {
		_, _ = io.WriteString(conn, preface) // so that the caller can say so too
	}
	if err != nil {
		return err
	}
	t.noteRoster(hello)
	from, answer := t.route(hello.From), &wire.Hello{ClusterId: t.cfg.ClusterID, From: t.cfg.ID}
	if answer.Refusal = t.refusal(hello, from); hello.ClusterId == t.cfg.ClusterID {
		answer.Roster = t.peers.Load().roster
	}
	if err := writeHello(conn, answer); err != nil {
		return err
	}
	if answer.Refusal != "" {
		return fmt.Errorf("%w: %s", errRefused, answer.Refusal)
	}
	_ = conn.SetDeadline(time.Time{})
	t.mu.Lock()
	t.clientURLs[hello.From] = hello.ClientUrls
	t.mu.Unlock()
	if t.cfg.Greeted != nil {
		t.cfg.Greeted(hello)
	}

	for {
		m := new(wire.Message)
		size, err := readFrame(reader, m, maxFrameBytes)
		if err != nil {
			return err
		}
		if from.ended.Load() {
			return nil // it calls again, and if it has been removed is told so
		}
		t.cfg.Deliver(hello.From, m, size)
		if progress.frameEnded(); progress.notify == nil && wire.Lane(hello.Lane) == wire.Log {
			boot := m.Boot
			progress.notify = func() { t.cfg.Deliver(hello.From, &wire.Message{Boot: boot, Arriving: true}, 0) }
		}
	}
}

func (t *Transport) refusal(h *wire.Hello, from *route) string {
	switch {
	case h.ClusterId != t.cfg.ClusterID:
		return fmt.Sprintf("cluster %x called cluster %x; every member needs the same --initial-cluster and --initial-cluster-token", h.ClusterId, t.cfg.ClusterID)
	case h.To != t.cfg.ID:
		return fmt.Sprintf("member %x was called, but this address is member %x", h.To, t.cfg.ID)
	case from == nil:
		return fmt.Sprintf("%x is not a peer of this member", h.From)
	}
	return ""
}

// complain logs why a connection ended, if an operator must fix it, but not each time.
func (t *Transport) complain(address string, err error) {
	if !errors.Is(err, errMalformed) && !errors.Is(err, errRefused) {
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
