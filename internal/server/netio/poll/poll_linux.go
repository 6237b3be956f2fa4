package poll

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/api/dial"
	"github.com/quarrystone/steadyhand/internal/server/netio/epoll"
	"github.com/quarrystone/steadyhand/internal/server/netio/rawtcp"
)

const (
	// A poller that takes slowRound over one system call's sockets may read less, down to leastReadBytes.
	slowRound      = 200 * time.Millisecond
	leastReadBytes = 1 << 10
	// othersTurn is how many sockets that are not established may be read in any round.
	othersTurn = 8

	readable = unix.EPOLLIN | unix.EPOLLRDHUP
)

// A Poller reads many sockets on one goroutine. C is its user's type for a connection.
// Its methods are safe for concurrent use.
//
// Invariants:
//   - However many sockets are connecting or hanging up, an established one waits for only a few of those in each round.
//     The others are deferred: epoll stops reporting them, and they are read in turn.
//   - Those have as many reads as the established ones, if they want them.
//   - A new socket is edge-triggered, so deferring it takes no system call. It becomes level-triggered for good once it is
//     established or muted, and before any input or its end could be left unread.
type Poller[C any] struct {
	receive  func(C, Input)
	sockets  *epoll.Set
	closed   atomic.Bool
	behind   atomic.Bool // see swampedSockets
	elastic  atomic.Bool
	gatherer Gatherer // may be nil
	epoch    time.Time
	deferred []entry[C] // its goroutine's; oldest first

	mu      sync.Mutex
	entries map[int32]entry[C] // by descriptor
}

type entry[C any] struct {
	socket          *Socket
	conn            C
	deferred, muted bool
	edgeTriggered   bool
	hungUp          bool // when it was found ready
}

// New returns a poller that passes what it reads to receive, which must not block. It returns nil
// if the system has no room for one.
func New[C any](receive func(C, Input)) *Poller[C] {
	sockets, err := epoll.New()
	if err != nil {
		return nil
	}
	return &Poller[C]{receive: receive, epoch: time.Now(), sockets: sockets, entries: map[int32]entry[C]{}}
}

// ReadLessWhenSlow has a poller that is short of processor time take less from each socket, so that one with little
// to say does not wait for many seconds behind those with a backlog.
func (p *Poller[C]) ReadLessWhenSlow(on bool) {
	if p != nil {
		p.elastic.Store(on)
	}
}

// gatherFor must come before Run.
func (p *Poller[C]) gatherFor(g Gatherer) {
	if p != nil {
		p.gatherer = g
	}
}

// Add makes the poller the reader of s, if it can be. The socket must stay open until Remove.
func (p *Poller[C]) Add(s *Socket, conn C) (ok bool) {
	if p == nil || s == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if ok = p.sockets.Add(s.fd, readable|unix.EPOLLET) == nil; ok {
		p.entries[s.fd] = entry[C]{socket: s, conn: conn, edgeTriggered: true}
	}
	return ok
}

// Remove undoes Add, if there was one. Unless the caller is receive, with this socket's input,
// one more input may follow.
func (p *Poller[C]) Remove(s *Socket) {
	if p == nil || s == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sockets.Remove(s.fd)
	delete(p.entries, s.fd)
}

// Mute says whether to leave a socket unread, even if it fails. It does nothing to one that the poller does not have.
func (p *Poller[C]) Mute(s *Socket, muted bool) {
	if p != nil && s != nil {
		p.update(s, func(e *entry[C]) {
			e.muted = muted
			e.edgeTriggered = false
		})
	}
}

func (p *Poller[C]) makeLevelTriggered(e entry[C]) {
	if e.edgeTriggered {
		p.update(e.socket, func(e *entry[C]) { e.edgeTriggered = false })
	}
}

// update changes a socket's entry, if it has one, and what epoll reports of it.
func (p *Poller[C]) update(s *Socket, change func(*entry[C])) {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.entries[s.fd]
	if e.socket != s {
		return
	}
	change(&e)
	p.entries[s.fd] = e
	switch {
	case e.edgeTriggered:
	case e.deferred, e.muted:
		p.sockets.Change(s.fd, unix.EPOLLONESHOT) // A failure is always reported, but then only once.
	default:
		p.sockets.Change(s.fd, readable)
	}
}

// Run reads until Close.
func (p *Poller[C]) Run() {
	if p == nil {
		return
	}
	r := newReader()
	r.dater = newDater(p.sockets)
	defer r.dater.close()
	p.sockets.Run(func(events []unix.EpollEvent) (more bool) {
		began := time.Now()
		r.filled = false
		r.dater.beginRound()
		if p.gatherer == nil {
			p.serve(events, r)
		} else {
			p.serveAndRest(events, r)
		}
		if p.elastic.Load() {
			r.resize(time.Since(began))
		} else {
			r.buffer = r.buffer[:ReadBytes]
		}
		p.behind.Store(len(events)+len(p.deferred) >= swampedSockets)
		more = r.filled || len(p.deferred) > 0
		r.dater.endRound(!more && len(events) < epoll.MaxReady)
		return more
	})
	for len(p.deferred) > 0 {
		p.takeDeferred()
	}
}

func (p *Poller[C]) serveAndRest(events []unix.EpollEvent, r *reader) {
	if p.sockets.Rested() {
		p.gatherer.BeginGathered()
		defer p.gatherer.EndGathered()
	}
	p.serve(events, r)
	p.sockets.Rest(p.gatherer.NextReadIn())
}

func (p *Poller[C]) isBehind() bool { return p != nil && p.behind.Load() }

func (p *Poller[C]) serve(events []unix.EpollEvent, r *reader) {
	var ready [epoll.MaxReady]entry[C]
	p.mu.Lock()
	for i, event := range events {
		ready[i] = p.entries[event.Fd]
	}
	p.mu.Unlock()
	now := max(time.Since(p.epoch), 1)
	established, others := 0, 0
	for i, e := range ready[:len(events)] {
		e.hungUp = events[i].Events&unix.EPOLLRDHUP != 0
		if events[i].Events != unix.EPOLLIN {
			p.makeLevelTriggered(e)
		}
		switch {
		case e.socket == nil || e.deferred || e.muted:
		case !e.hungUp && e.socket.isEstablished(now):
			established++
			p.read(e, r, now)
		case len(p.deferred) == 0 && others < othersTurn:
			others++
			p.read(e, r, now)
		default:
			p.setAside(e)
		}
	}
	for ; others < max(established, othersTurn) && len(p.deferred) > 0; others++ {
		p.readDeferred(r, now)
	}
}

func (s *Socket) isEstablished(now time.Duration) bool {
	if !s.established.Load() && s.firstRead > 0 && now-s.firstRead >= establishedAfter {
		s.established.Store(true)
	}
	return s.established.Load()
}

func (p *Poller[C]) read(e entry[C], r *reader, now time.Duration) {
	if p.closed.Load() {
		return
	}
	e.socket.firstRead = cmp.Or(e.socket.firstRead, now)
	data, ok := r.read(e.socket)
	mayHaveMore := len(data) == len(r.offered)
	if mayHaveMore || e.socket.established.Load() {
		p.makeLevelTriggered(e)
	}
	if ok {
		p.receive(e.conn, Input{Data: data, HungUp: e.hungUp, Arrival: r.dater.date(e.socket, len(data), mayHaveMore), Scratch: &r.scratch})
	}
}

func (p *Poller[C]) setAside(e entry[C]) {
	p.update(e.socket, func(e *entry[C]) { e.deferred = true })
	p.deferred = append(p.deferred, e)
	if e.hungUp {
		hangUps.Add(1)
	}
}

func (p *Poller[C]) takeDeferred() entry[C] {
	e := p.deferred[0]
	p.deferred[0] = entry[C]{}
	p.deferred = p.deferred[1:]
	if len(p.deferred) == 0 {
		p.deferred = nil
	}
	if e.hungUp {
		hangUps.Add(-1)
	}
	return e
}

// readDeferred gives the oldest its turn, unless it has been removed since.
func (p *Poller[C]) readDeferred(r *reader, now time.Duration) {
	e := p.takeDeferred()
	if p.isDeferred(e.socket) {
		p.read(e, r, now)
		p.update(e.socket, func(e *entry[C]) { e.deferred = false })
	}
}

func (p *Poller[C]) isDeferred(s *Socket) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.entries[s.fd]
	return e.socket == s && e.deferred
}

// Close waits until the poller has stopped reading. It may be called many times.
func (p *Poller[C]) Close() {
	if p != nil && !p.closed.Swap(true) {
		p.sockets.Close()
	}
}

// A reader holds what all of a poller's reads share.
type reader struct {
	dater           *dater
	buffer, scratch []byte
	offered         []byte           // of buffer, to the latest read
	attempt         func(fd uintptr) // made once, since a closure for each read would be allocated
	n               int
	errno           syscall.Errno
	filled          bool // the buffer, in this round, so that a socket may have more
}

func newReader() *reader {
	r := &reader{buffer: make([]byte, ReadBytes)}
	r.attempt = func(fd uintptr) { r.n, r.errno = dial.Transfer(unix.SYS_RECVFROM, fd, r.offered, 0) }
	return r
}

// resize is told how long the latest reads took, with their handling.
func (r *reader) resize(took time.Duration) {
	if took >= slowRound {
		r.buffer = r.buffer[:max(len(r.buffer)/int(2*took/slowRound), leastReadBytes)]
	} else if took < slowRound/8 {
		r.buffer = r.buffer[:min(2*len(r.buffer), ReadBytes)]
	}
}

// read reports false if there was nothing to read after all.
func (r *reader) read(s *Socket) (data []byte, ok bool) {
	r.n, r.errno, r.offered = 0, 0, r.buffer
	if s.sipped.Load() {
		r.offered = r.buffer[:min(len(r.buffer), SipBytes)]
	}
	_ = s.control.Control(r.attempt) // A closed socket reads as ended.
	r.filled = r.filled || r.n == len(r.offered)
	return r.buffer[:r.n], r.errno != unix.EAGAIN && r.errno != unix.EINTR
}

// NewSocket returns nil unless conn is plain TCP.
func NewSocket(conn net.Conn) *Socket {
	tcp, ok := rawtcp.As(conn)
	if !ok {
		return nil
	}
	control, err := tcp.SyscallConn()
	s := &Socket{Conn: tcp, control: control}
	if err != nil || control.Control(func(fd uintptr) { s.fd = int32(fd) }) != nil {
		return nil
	}
	return s
}

// TryWrite returns how much of p the socket took at once. Errors are left for an ordinary write to find.
func (s *Socket) TryWrite(p []byte) (n int) {
	if s != nil && len(p) > 0 {
		n = rawtcp.TryWrite(s.control, p)
	}
	return n
}

// TryRead returns how much of p the socket filled at once. Its end, and errors, are left for the next read to find.
func (s *Socket) TryRead(p []byte) (n int) {
	if s != nil {
		_ = s.control.Control(func(fd uintptr) { n, _ = dial.Transfer(unix.SYS_RECVFROM, fd, p, 0) })
	}
	return n
}

// Unacknowledged is how many of the bytes written may not have reached the other machine. It does not block.
func (s *Socket) Unacknowledged() int { return s.queued(unix.SIOCOUTQ) }

// queued returns the size of one of the socket's queues in the kernel.
func (s *Socket) queued(which uint) int {
	var n uint32
	if s != nil {
		_ = s.control.Control(func(fd uintptr) { n, _ = unix.IoctlGetUint32(int(fd), which) })
	}
	return int(n)
}

// CapBackoff has lost packets sent again at least once a second, from Linux 6.15. The connection then fails after about 15 s with no acknowledgement.
func (s *Socket) CapBackoff() {
	const leastAllowed = 1000
	if s != nil {
		_ = s.control.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, leastAllowed)
		})
	}
}

// giveWay is told how many writes of a run have been made, and now and then lets other threads have
// this one's core. In a virtual machine the kernel may queue a thread that it wakes behind a busy
// one while cores are idle, and leave it there for milliseconds.
func giveWay(writes int) {
	const every = 16 // about a tenth of a millisecond
	if writes%every == every-1 {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
}
