package h2

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/peer"

	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

const (
	// connWindow is granted again as fast as it is used. Memory is bounded by Limits.
	connWindow = 4 << 20
	// maxControlBytes is far more than a client that reads can be owed in acknowledgements and
	// refusals. Beyond it the connection is closed.
	maxControlBytes = 512 << 10
)

// A conn is one client's connection.
type conn struct {
	server *Server
	socket Socket
	secure *tlsconn.Conn // the same as socket, or nil without TLS
	plain  net.Conn      // what is beneath TLS
	raw    *poll.Socket  // nil if only blocking calls will do
	ctx    context.Context

	poller  *poll.Poller[*conn]
	flusher *poll.Flusher[*conn]
	serial  uint

	etcdClient, seenOff atomic.Bool // see Farewell
	proxied             atomic.Bool // see Stream.Proxied
	fragile             atomic.Bool // it has brought a call whose method is Unrepeated
	tried               atomic.Bool // its trials have reached a finding
	dismissed           atomic.Bool // set, under mu, with the first GOAWAY
	briefOpening        bool        // see Server.OpenBriefly
	servedAt, settledAt time.Time

	reader

	// The mutex is taken on the replica's loop. It is never held across I/O or a Method.
	mu             sync.Mutex
	streams        map[uint32]*Stream
	lastStream     uint32
	lastReset      uint32 // see reset
	final          bool   // the client has been told that nothing after lastStream will be read
	closing        bool   // as soon as control has been sent
	closed         bool
	unsettled      bool // it is in Server.unsettled
	wasted         int  // bytes that a stranger has sent for calls that were refused
	controlAccount controlAccount
	proxyWindow    proxyWindow
	unacknowledged int // of our SETTINGS
	failoverProbe  failoverProbe
	echoes         echoes
	greeted        bool // the client has acknowledged our settings
	passedOn       bool // the latest call that Method.PassOn applied to
	odd            bool // see Stream.EveryOther
	freeBytesUsed  int  // see freeCallBytes
	accepted       arrival.Connection
	waiters        int // open calls whose method Waits

	control      []byte      // frames that go ahead of the streams'
	ending       streamQueue // those with only trailers to send, which need no window
	brief        streamQueue // those with a small answer, which go next
	ready        streamQueue // the others that may have something to send, in turn
	window       int         // what the client lets us send in all
	streamWindow int         // and on a new stream
	takenAt      int64       // when any stream last sent data, in Server.seconds
	writing      bool        // someone is, and will look at control and the streams again
	listed       poll.Listing
	steps        steps
	sentHeaders  bool

	unreadFrom, unreadCount uint32 // the calls whose blind bounces are yet to be written
	blind                   *blindBounce
}

func newConn(s *Server, socket Socket) *conn {
	c := &conn{server: s, socket: socket, streams: map[uint32]*Stream{}, window: defaultWindow, streamWindow: defaultWindow}
	c.secure, c.plain = socket.layers()
	c.raw = poll.NewSocket(c.plain)
	c.accepted = c.raw.Accepted()
	c.servedAt = time.Now()
	c.settledAt = c.servedAt.Add(settledAfter + rand.N(settledSpread))
	c.ctx = peer.NewContext(context.Background(), &peer.Peer{Addr: socket.RemoteAddr()})
	c.holder = s.limits.Identify(c.ctx)
	c.preface = http2.ClientPreface
	c.decoder = hpack.NewDecoder(4096, c.request.add) // HTTP/2's default; see dropTable
	c.decoder.SetMaxStringLength(MaxHeaderBytes)
	c.unacknowledged = 1
	c.control = appendSettings(nil,
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(s.limits.Streams)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: requestWindow},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: MaxHeaderBytes})
	c.control = appendWords(c.control, http2.FrameWindowUpdate, 0, connWindow-defaultWindow)
	return c
}

// mostUnread is more than a stream is ever given credit for.
func (l Limits) mostUnread() int { return MessageHeadBytes + l.MessageBytes + defaultWindow }

// reset tells the client that a stream is closed. Frames that it has sent meanwhile must be ignored, while
// on a stream that it closed itself they are an error. Rather than remember each closed stream, the
// connection gives the benefit of the doubt to all up to the latest that it has reset. It needs c.mu.
func (c *conn) reset(stream uint32, why http2.ErrCode) {
	c.control = appendWords(c.control, http2.FrameRSTStream, stream, uint32(why))
	c.lastReset = max(c.lastReset, stream)
	c.wakeLocked()
}

// idle reports whether a stream has never been opened. It needs c.mu.
func (c *conn) idle(stream uint32) bool { return stream%2 == 0 || stream > c.lastStream && !c.final }

func (c *conn) farewell(f Farewell) {
	if !c.briefOpening && !c.seenOff.Swap(true) {
		f(c.socket.RemoteAddr(), c.etcdClient.Load() && !c.proxied.Load())
	}
}

func (c *conn) goAway() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dismiss() && !c.final {
		c.sayGoAway()
		c.wakeLocked()
	}
}

func (c *conn) abandon() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dismiss(); !c.final {
		c.sayLastStream(http2.ErrCodeNo)
	}
}

// dismiss reports whether this is the first time. It needs c.mu.
func (c *conn) dismiss() bool {
	if c.dismissed.Swap(true) {
		return false
	}
	c.wakeHandlers()
	return true
}

// sayLastStream needs c.mu.
func (c *conn) sayLastStream(why http2.ErrCode) {
	c.final, c.control = true, appendWords(c.control, http2.FrameGoAway, 0, c.lastStream, uint32(why))
	c.wakeLocked()
}

// fail ends a connection whose client has broken the protocol.
func (c *conn) fail(why http2.ErrCode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closing {
		c.closing = true
		c.sayLastStream(why)
	}
}

func (c *conn) recall(err error, others bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.streams {
		if s.repeatable && (s.etcdClient || others) {
			s.end(trailersOf(err))
		}
	}
}

// endHandshake comes before the connection is marked as greeted or closed. It needs c.mu.
func (c *conn) endHandshake() {
	if !c.greeted && !c.closed {
		c.flusher.EndHandshake(c.servedAt)
	}
}

// close may be called many times, from anywhere.
func (c *conn) close() {
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return
	}
	c.endHandshake()
	c.closed, c.final, c.control = true, true, nil
	c.ending, c.brief, c.ready = streamQueue{}, streamQueue{}, streamQueue{}
	c.dischargeControl()
	c.server.unsettled.set(c, false)
	for _, s := range c.streams {
		s.scheduled = false
		s.shut()
	}
	c.mu.Unlock()
	c.poller.Remove(c.raw)
	c.socket.Discard()
	c.runSteps()
	c.server.remove(c)
}
