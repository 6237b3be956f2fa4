// Package memnet is a TCP network in memory, which can be cut, slowed and reset. All its waits are on channels
// and timers, so it runs in the virtual time of testing/synctest.
//
// A host is named by its IP address, and runs one Process at a time:
//
//	server := network.Start("10.0.0.1", 0)
//	listener, _ := server.Listen("10.0.0.1:2379")
//	conn, _ := network.Start("10.0.0.2", 0).Dial(ctx, "10.0.0.1:2379")
//
// As in TCP, a connection delivers a prefix of what was written, in order. A cut path holds data back and loses none.
package memnet

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

// retransmitEvery is how often a dial is tried again, and how often unacknowledged data is looked at.
const retransmitEvery = 200 * time.Millisecond

// A Trouble is what is wrong with a path, in one direction. The zero value is no trouble.
type Trouble struct {
	Cut          bool
	Delay        time.Duration
	BytesASecond int // for each connection; zero means no limit
}

// A Match chooses paths by their hosts.
type Match func(from, to string) bool

type rule struct {
	match Match
	Trouble
}

// A Network is safe for concurrent use.
type Network struct {
	latency     time.Duration
	windowBytes int

	mu       sync.Mutex
	rand     *rand.Rand
	rules    []*rule
	running  map[string]*Process // by host
	dark     map[string]bool     // the hosts that have no power
	conns    []*conn             // the ends that are open, oldest first
	lastPort int
}

// New returns a network in which a write arrives after one to two times latency, and waits while windowBytes are unread.
// It works until ctx ends.
func New(ctx context.Context, seed uint64, latency time.Duration, windowBytes int) *Network {
	n := &Network{
		latency: latency, windowBytes: windowBytes, rand: rand.New(rand.NewPCG(seed, 0)),
		running: map[string]*Process{}, dark: map[string]bool{},
	}
	go func() {
		for sleep(ctx, retransmitEvery) {
			n.retransmit()
		}
	}()
	return n
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Spoil adds trouble to the paths that match, until mend is called.
func (n *Network) Spoil(match Match, trouble Trouble) (mend func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	added := &rule{match, trouble}
	n.rules = append(n.rules, added)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(r *rule) bool { return r == added })
		for _, c := range n.conns {
			if n.trouble(c.peer.owner.host, c.owner.host).BytesASecond == 0 {
				c.peer.sendQueued() // which may have been closed since
			}
			c.wake()
		}
	}
}

func (n *Network) trouble(from, to string) (sum Trouble) {
	sum.Cut = n.dark[from] || n.dark[to]
	for _, r := range n.rules {
		if !r.match(from, to) {
			continue
		}
		sum.Cut, sum.Delay = sum.Cut || r.Cut, sum.Delay+r.Delay
		if r.BytesASecond != 0 {
			sum.BytesASecond = r.BytesASecond
		}
	}
	return sum
}

// some returns each open end whose output takes a matching path, with the given odds.
func (n *Network) some(match Match, odds float64) (chosen []*conn) {
	for _, c := range n.conns {
		if match(c.owner.host, c.peer.owner.host) && n.rand.Float64() < odds {
			chosen = append(chosen, c)
		}
	}
	return chosen
}

// Reset breaks connections on the paths that match, each with the given odds. What they were carrying is lost.
func (n *Network) Reset(match Match, odds float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.some(match, odds) {
		c.reset()
	}
}

// Stall holds back what present connections send on the paths that match, each with the given odds. New connections work.
// The function that it returns ends the stall, and either delivers that data or breaks those connections.
func (n *Network) Stall(match Match, odds float64) (end func(deliver bool)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	stalled := n.some(match, odds)
	for _, c := range stalled {
		c.stalls++
	}
	return func(deliver bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, c := range stalled {
			if c.stalls--; !deliver {
				c.reset()
			}
			c.peer.wake()
		}
	}
}

// retransmit ends the connections whose data has reached an end that no longer exists, or has been held back for too long.
func (n *Network) retransmit() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.conns {
		oldest := c.peer.input
		switch limit := c.owner.userTimeout; {
		case len(oldest) == 0 || c.err != nil:
		case (c.peer.vanished || c.peer.closed) && !c.heldBack() && !c.peer.heldBack() && time.Since(oldest[0].due) > retransmitEvery:
			c.fail(syscall.ECONNRESET)
		case c.dialled && limit != 0 && c.heldBack() && time.Since(oldest[0].due) > limit:
			c.fail(syscall.ETIMEDOUT)
			c.vanish()
		}
	}
	n.conns = slices.DeleteFunc(n.conns, func(c *conn) bool { return c.closed || c.vanished })
}

// A Process owns listeners and connections, which end with it.
type Process struct {
	network     *Network
	host        string
	userTimeout time.Duration
	listeners   map[int]*listener // by port
}

// Start gives a host its power back, and a new process. The last must have been killed.
// UserTimeout, unless it is zero, is the TCP_USER_TIMEOUT of the connections that the process dials.
func (n *Network) Start(host string, userTimeout time.Duration) *Process {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := &Process{network: n, host: host, userTimeout: userTimeout, listeners: map[int]*listener{}}
	n.running[host] = p
	delete(n.dark, host)
	return p
}

// Kill closes all that the process has open, as the kernel would. It can neither listen nor dial again.
func (p *Process) Kill() { p.end((*conn).close) }

// PowerOff is Kill with no word to the other ends. They find out only if they send something once the host is back.
func (p *Process) PowerOff() {
	p.end((*conn).vanish)
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	p.network.dark[p.host] = true
}

func (p *Process) end(endConn func(*conn)) {
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running[p.host] != p {
		return
	}
	delete(n.running, p.host)
	for _, c := range n.conns {
		if c.owner == p && !c.closed {
			endConn(c)
		}
	}
	for _, l := range p.listeners {
		l.close()
	}
}

// Listen opens a port. It ignores the address's host.
func (p *Process) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	port := int(parsed.Port())
	if p.network.running[p.host] != p || p.listeners[port] != nil {
		return nil, syscall.EADDRINUSE
	}
	p.listeners[port] = &listener{owner: p, port: port}
	return p.listeners[port], nil
}

// Dial takes a round trip. It waits while the path is cut in either direction.
func (p *Process) Dial(ctx context.Context, target string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(target)
	if err != nil {
		return nil, err
	}
	n, host := p.network, to.Addr().String()
	for {
		n.mu.Lock()
		out, back := n.trouble(p.host, host), n.trouble(host, p.host)
		n.mu.Unlock()
		wait, cut := 2*n.latency+out.Delay+back.Delay, out.Cut || back.Cut
		if cut {
			wait = retransmitEvery
		}
		if !sleep(ctx, wait) {
			return nil, ctx.Err()
		}
		if !cut {
			return p.connect(host, int(to.Port()))
		}
	}
}

func (p *Process) connect(host string, port int) (net.Conn, error) {
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	server := n.running[host]
	if n.running[p.host] != p || server == nil || server.listeners[port] == nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	const firstPort, ports = 32768, 28000
	n.lastPort++
	near, far := &conn{owner: p, port: firstPort + n.lastPort%ports, dialled: true}, &conn{owner: server, port: port}
	near.peer, far.peer = far, near
	n.conns = append(n.conns, near, far)
	l := server.listeners[port]
	l.waiting = append(l.waiting, far)
	l.wake()
	return near, nil
}

type listener struct {
	signal
	owner   *Process
	port    int
	waiting []*conn
	closed  bool
}

func (l *listener) Accept() (net.Conn, error) {
	mu := &l.owner.network.mu
	mu.Lock()
	defer mu.Unlock()
	for len(l.waiting) == 0 {
		if l.closed {
			return nil, net.ErrClosed
		}
		l.await(mu, time.Time{})
	}
	c := l.waiting[0]
	l.waiting = l.waiting[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.owner.network.mu.Lock()
	defer l.owner.network.mu.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if l.closed {
		return
	}
	for _, c := range l.waiting {
		c.close()
	}
	delete(l.owner.listeners, l.port)
	l.waiting, l.closed = nil, true
	l.wake()
}

func (l *listener) Addr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(l.owner.host), Port: l.port} }
