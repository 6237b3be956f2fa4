package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/dial"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/peer"
	"github.com/quarrystone/steadyhand/internal/relay/feeds"
	"github.com/quarrystone/steadyhand/internal/server/netio/rawtcp"
	"github.com/quarrystone/steadyhand/routing"
)

// unsentBytes is the backlog at which a link is closed, since its voter has stopped reading. It is
// more than all the calls and watches that a relay holds.
const unsentBytes = 2*frontendBytes + feeds.MovingBytes

// spentBatches is how many buffers a link keeps for reuse.
const spentBatches = 4

// A voter is an address to keep a link to.
type voter struct {
	url, address string
	keys         *secure.Keys // nil for plain text
	link         *link        // nil between attempts
	route        *route
	failing      bool
	history      api.History // that it was last heard serving
}

func newVoter(url string, cfg Config) (*voter, error) {
	scheme, address, ok := strings.Cut(strings.TrimSuffix(url, "/"), "://")
	if !ok {
		scheme, address = "", scheme
	}
	_, _, err := net.SplitHostPort(address)
	if err != nil || scheme != "" && scheme != "http" && scheme != "https" {
		return nil, fmt.Errorf("the endpoint %q is not of the form http://host:port", url)
	}
	v := &voter{url: url, address: address}
	switch {
	case scheme != "http" && cfg.TLS != nil:
		v.keys = cfg.TLS
	case scheme == "https":
		v.keys, err = secure.Load(secure.Settings{}, cfg.Log) // which trusts the system's authorities
	}
	return v, err
}

// A link is one connection to a voter, from the start of dialling.
type link struct {
	voter  *voter
	ctx    context.Context // ends with the link
	cancel context.CancelFunc
	outbox *queue.Queue[[]byte]
	spent  chan []byte            // small batches that have been written, for the loop to fill again
	heard  atomic.Int64           // when bytes last arrived, on the policy's clock
	remote atomic.Pointer[string] // the address that it reached, so that its side link needs no look-up
	main   *link                  // nil unless this is its side link

	// For following large transfers.
	socket   atomic.Pointer[syscall.RawConn]
	written  atomic.Int64  // bytes
	arriving atomic.Uint64 // the ID of the large answer that is being read, or was the last frame
	unread   atomic.Bool   // that answer waits for memory, so the silence is not the voter's
	meter    meter

	// The loop's.
	side                  *link         // see sideOf
	sideAt                time.Duration // zero until a side link has been left; no other is dialled before this
	pingedAt, watchDataAt time.Duration // see pingWatchedRelays and awaitsPing
	closed                bool
	notice                *api.Notice // nil until the first
	polled                *api.Notice // a later one, while it waits for the relay's poll
	applied               uint64
	windows               [laneCount]*share.Ledger // see window
	bookings              map[uint64]booking       // by the ID of a call
	out                   []byte                   // frames of this pass of the loop
	queued                int64                    // all the bytes that have ever been

	heldNotices []*api.Notice // also the loop's; see checkRevocations
}

func (l *link) enqueue(kind api.Kind, m api.Message) {
	if !l.closed {
		before := len(l.out)
		l.out = api.AppendFrame(l.out, kind, m)
		l.queued += int64(len(l.out) - before)
	}
}

// sideOf returns a second connection to l's voter, for reads that may have a huge response. All
// that follows one on its connection waits for it. The two links end together, but see leaveSide.
// Reads wait for the first to be connected. Once one has been left, they use another only when it has been heard from.
func (r *Relay) sideOf(l *link) *link {
	if l.side == nil && r.clock() >= l.sideAt {
		l.side = r.connect(l.ctx, l.voter, *l.remote.Load())
		l.side.main = l
	}
	if l.side == nil || (l.side.notice == nil && l.sideAt != 0) {
		return l
	}
	return l.side
}

// strayed reports whether l is a side link that a load balancer has led to another member than its main link.
func (l *link) strayed() bool {
	return l.main != nil && l.notice != nil && l.notice.MemberId != l.main.notice.GetMemberId()
}

// mayHaveStrayed is strayed, or that l is a side link whose member has yet to say which it is.
func (l *link) mayHaveStrayed() bool { return l.strayed() || l.main != nil && l.notice == nil }

func (r *Relay) sideNoticed(side *link, n *api.Notice) error {
	if r.history.Differs(n.History()) { // it comes before any answer
		return errOtherCluster
	}
	side.notice = n
	slow := slices.Contains(n.Slow, n.MemberId) || slices.Contains(side.main.notice.GetSlow(), n.MemberId)
	if side.strayed() && (!n.Serving || n.Leader == 0 || slow) {
		r.leaveSide(side.main)
	}
	return nil
}

// leaveSide closes a side link that has strayed to a member in trouble, which is no fault of l's. Its reads
// are sent again. For sideRest, l itself carries such reads, since the balancer may choose the same member.
func (r *Relay) leaveSide(l *link) {
	l.side.cancel()
	l.side.closed = true
	l.side, l.sideAt = nil, r.clock()+sideRest
	for id, b := range l.bookings {
		if !b.onSide {
			continue
		}
		l.unbook(id)
		if c := r.calls[id]; c != nil {
			r.policy.Answered(l.voter.route, id, &c.route, routing.Retry, r.clock())
			r.forward(c)
		} else {
			r.policy.Answered(l.voter.route, id, nil, routing.Retry, r.clock())
		}
	}
}

func (r *Relay) connect(ctx context.Context, v *voter, address string) *link {
	ctx, cancel := context.WithCancel(ctx)
	l := &link{voter: v, ctx: ctx, cancel: cancel, outbox: queue.New[[]byte](unsentBytes), spent: make(chan []byte, spentBatches)}
	l.heard.Store(int64(r.clock()))
	r.running.Go(func() {
		err := r.converse(ctx, l, address)
		r.inbox.Force(event{do: func() { r.fail(l, err) }})
	})
	return l
}

// converse connects, and reads until the connection ends.
func (r *Relay) converse(ctx context.Context, l *link, address string) error {
	socket, err := dial.TCP(ctx, &net.Dialer{Control: peer.TuneSocket, Timeout: dial.Timeout}, address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	l.remote.Store(new(socket.RemoteAddr().String()))
	if file, ok := socket.(syscall.Conn); ok {
		if raw, err := file.SyscallConn(); err == nil {
			l.socket.Store(&raw)
		}
	}
	conn := rawtcp.Quieten(socket)
	if keys := l.voter.keys; keys != nil {
		conn, err = keys.Dial(ctx, conn, l.voter.address)
	} else if r.cfg.Greet != nil {
		conn, err = r.cfg.Greet(ctx, conn, l.voter.address)
	}
	if err != nil {
		return err
	}
	if _, err := io.WriteString(conn, api.Preface); err != nil {
		return err
	}
	r.running.Go(func() {
		defer l.cancel()
		l.write(ctx, conn)
	})
	for frames := api.NewFrameReader(listener{conn, r.epoch, &l.heard}, api.MaxServerFrameBytes); ; {
		var arriving uint64
		var began time.Time
		size, _ := frames.NextSize() // Next reports any error.
		if size > routing.LargeBytes {
			arriving, began = frames.NextAnswerID(), time.Now()
		}
		l.arriving.Store(arriving)
		kind, message, err := r.nextThatFits(l, frames, size)
		if err == nil && kind == api.Kind_KIND_REVOCATIONS {
			err = r.adoptRevocations(l, message)
		}
		if err != nil {
			return err
		}
		if arriving != 0 {
			l.meter.carried(size, time.Since(began))
		}
		if !r.inbox.Put(event{link: l, kind: kind, message: message}, len(message)+queue.ItemOverhead) {
			return nil
		}
	}
}

// A listener notes signs of life by bytes, so that one long frame does not pass for silence.
type listener struct {
	io.Reader
	epoch time.Time
	heard *atomic.Int64
}

func (l listener) Read(p []byte) (int, error) {
	n, err := l.Reader.Read(p)
	l.heard.Store(int64(time.Since(l.epoch)))
	return n, err
}

func (l *link) lastHeard() time.Duration { return time.Duration(l.heard.Load()) }

// flush hands what is queued to the writers, and reports whether they had room.
func (l *link) flush() bool {
	out := l.out
	if len(out) > 0 {
		select {
		case l.out = <-l.spent:
		default:
			l.out = nil
		}
	}
	return (len(out) == 0 || l.outbox.Offer(out, len(out))) && (l.side == nil || l.side.flush())
}

func (l *link) write(ctx context.Context, conn net.Conn) {
	var batches, writing [][]byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.outbox.Ready():
		}
		batches = l.outbox.Take(batches)
		writing = append(writing[:0], batches...) // which writing may use up
		if l.writeBatches(conn, writing) != nil {
			return
		}
		clear(writing)
		for _, batch := range batches {
			if cap(batch) <= 2*routing.LargeBytes && len(l.spent) < cap(l.spent) {
				l.spent <- batch[:0]
			}
		}
	}
}

// writeBatches writes a large batch in pieces, so that it is seen to move.
func (l *link) writeBatches(conn net.Conn, batches net.Buffers) error {
	if len(batches) > 1 && !slices.ContainsFunc(batches, func(batch []byte) bool { return len(batch) > routing.LargeBytes }) {
		n, err := batches.WriteTo(conn)
		l.written.Add(n)
		return err
	}
	for _, batch := range batches {
		for piece := range slices.Chunk(batch, routing.LargeBytes) {
			if _, err := conn.Write(piece); err != nil {
				return err
			}
			l.written.Add(int64(len(piece)))
		}
	}
	return nil
}

// receive handles a frame, whose memory it keeps.
func (r *Relay) receive(l *link, kind api.Kind, message []byte) {
	if l.closed {
		return
	}
	var err error
	switch kind {
	case api.Kind_KIND_ANSWER:
		var a api.Answer
		if err = a.UnmarshalVTUnsafe(message); err == nil && l.strayed() && errors.Is(a.Failure.Err(), api.ErrNotServing) {
			r.leaveSide(l.main)
		} else if err == nil {
			r.answered(cmp.Or(l.main, l), &a)
		}
	case api.Kind_KIND_WATCH_DATA:
		var data api.WatchData
		if err = data.UnmarshalVTUnsafe(message); err == nil {
			l.watchDataAt = r.clock()
			r.watches.Receive(watchLink{r, l}, &data)
		}
	case api.Kind_KIND_NOTICE:
		n := new(api.Notice)
		if err = n.UnmarshalVTUnsafe(message); err == nil && l.main == nil {
			err = r.checkRevocations(l, n)
		} else if err == nil {
			err = r.sideNoticed(l, n)
		}
	case api.Kind_KIND_REVOCATIONS:
		err = r.releaseNotices(l)
	case api.Kind_KIND_RECEIPT:
		var given api.Receipt
		if err = given.UnmarshalVTUnsafe(message); err == nil {
			r.gotReceipt(given.Receipt)
		}
	case api.Kind_KIND_GOODBYE:
		var why api.Failure
		if err = why.UnmarshalVTUnsafe(message); err == nil {
			err = why.Err()
		}
	}
	if err != nil {
		r.fail(l, err)
	}
}
