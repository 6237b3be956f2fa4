package client

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/dial"
	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/routing"
)

// maxUnsentBytes is the backlog at which a link takes no more commands. They go to another
// replica, or wait.
const maxUnsentBytes = 4 << 20

// A link is one connection to a replica, from the start of dialling. It has one goroutine, which
// reads. Senders write for themselves when that cannot block, and otherwise leave it to a
// second goroutine that lasts until the backlog is gone.
type link struct {
	router   *router
	endpoint *endpoint
	cancel   context.CancelFunc // closes the connection
	heard    atomic.Int64       // when bytes last arrived, on the policy's clock
	received atomic.Int64       // bytes
	written  atomic.Int64       // of the batch that is being written

	owesLook bool // the reader's own; see router.answered

	// Set before the link is ready. Only whoever set flushing may write.
	input  io.Reader
	socket net.Conn // for writing; beneath secure, if there is that
	secure *tlsconn.Conn
	eager  *eagerWriter
	// asStranger says that it is a tunnel whose shownToken was not valid.
	asStranger bool
	shownToken string

	// Guarded by router.mu.
	closed      bool
	notice      *api.Notice          // the latest; the link is ready once it has one
	polled      *api.Notice          // a later one, while it waits for the pool's poll
	applied     uint64               // the highest index in that notice and the answers since, if it serves and has a leader
	awayUntil   [laneCount]time.Time // as asked by the replica
	inFlight    int                  // every request gets one answer, whether or not its call still waits
	owedSince   time.Time            // when the first request since the last answer was sent
	unreadAt    time.Duration        // when input was found waiting; it still is while this is later than heard
	receiptDue  time.Time            // when it may next be asked for a receipt
	refusedAt   time.Time            // when it last refused the token of a renewal; see shuns
	arrival     *arrival
	out         *buffer
	unsentBytes int
	queued      int64 // all the bytes that have ever been
	flushing    bool
}

func (l *link) ready() bool { return l.notice != nil }

func (l *link) full() bool { return l.unsentBytes >= maxUnsentBytes }

// unreadFor reports whether input is waiting for the reader, and how long that is known to have been so.
func (l *link) unreadFor(now time.Duration) (time.Duration, bool) {
	if l.unreadAt <= time.Duration(l.heard.Load()) {
		if !l.ready() || !l.eager.hasInput() {
			return 0, false
		}
		l.unreadAt = now
	}
	return now - l.unreadAt, true
}

// run connects, and reads until the connection ends.
func (l *link) run(ctx context.Context) {
	conn, first, err := l.connect(ctx)
	if err == nil {
		l.input, l.socket = io.MultiReader(bytes.NewReader(first), dial.QuietReader(conn)), conn
		if l.secure, _ = conn.(*tlsconn.Conn); l.secure != nil {
			l.socket = l.secure.Socket()
		}
		l.eager = newEagerWriter(l.socket)
		err = l.readFrames()
		l.lookIfOwed()
	}
	l.router.broken(l, err)
}

// Read notes signs of life by bytes, so that one long frame does not pass for silence.
func (l *link) Read(p []byte) (int, error) {
	l.lookIfOwed()
	n, err := l.input.Read(p)
	l.received.Add(int64(n))
	l.heard.Store(int64(time.Since(l.router.clock.epoch)))
	return n, err
}

func (l *link) lookIfOwed() {
	if l.owesLook {
		l.owesLook = false
		l.router.mu.Lock()
		defer l.router.unlock()
		l.router.checkRescheduled(time.Now())
	}
}

func (l *link) readFrames() error {
	frames := api.NewFrameReader(l, api.MaxServerFrameBytes)
	var answer api.Answer
	var data api.WatchData
	for {
		size, err := frames.NextSize()
		if err != nil {
			return err
		}
		spare := frameBuffers.get()
		if size > routing.LargeBytes {
			l.router.arrives(l, frames.NextAnswerID(), size)
		} else {
			spare.bytes = slices.Grow(spare.bytes, size)
		}
		kind, message, err := frames.NextInto(spare.bytes)
		if err != nil {
			return err
		}
		switch kind {
		case api.Kind_KIND_ANSWER:
			if err = answer.UnmarshalVTUnsafe(message); err == nil && answer.Id == routing.ProbeID {
				l.router.echoed(l)
			} else if err == nil {
				l.router.answered(l, &answer, frames)
			}
			answer = api.Answer{}
		case api.Kind_KIND_WATCH_DATA:
			if err = data.UnmarshalVTUnsafe(frames.Keep(message)); err == nil {
				l.router.watched(l, &data)
			}
			data = api.WatchData{}
		case api.Kind_KIND_NOTICE:
			notice := new(api.Notice)
			if err = notice.UnmarshalVTUnsafe(frames.Keep(message)); err == nil {
				l.router.noticed(l, notice)
			}
		case api.Kind_KIND_RECEIPT:
			var given api.Receipt
			if err = given.UnmarshalVTUnsafe(message); err == nil {
				l.router.account.gotReceipt(given.Receipt)
			}
		case api.Kind_KIND_GOODBYE:
			err = goodbye(message)
		}
		spare.release()
		if err != nil {
			return err
		}
	}
}

// enqueue adds a frame, which is sent when the router is unlocked.
func (l *link) enqueue(kind api.Kind, m api.Message) {
	l.hold(kind, m)
	l.release()
}

// hold adds a frame, which is sent with the next one or on release.
func (l *link) hold(kind api.Kind, m api.Message) {
	if l.closed {
		return
	}
	if l.out == nil {
		l.out = linkBuffers.get()
	}
	before := len(l.out.bytes)
	l.out.bytes = api.AppendFrame(l.out.bytes, kind, m)
	l.unsentBytes += len(l.out.bytes) - before
	l.queued += int64(len(l.out.bytes) - before)
}

func (l *link) release() {
	if !l.flushing && l.out != nil {
		l.flushing = true
		l.router.unflushed = append(l.router.unflushed, l)
	}
}

// flush writes out, which was l.out. It never blocks.
func (l *link) flush(out *buffer) {
	l.seal(out)
	written := l.eager.write(out.bytes)
	if written == len(out.bytes) {
		if out, written = l.nextBatch(out), 0; out == nil {
			return
		}
	}
	go l.drain(out, written)
}

// drain writes until nothing is left or the connection closes.
func (l *link) drain(out *buffer, from int) {
	for ; out != nil; out, from = l.nextBatch(out), 0 {
		l.seal(out)
		for ; from < len(out.bytes); from += routing.LargeBytes {
			l.written.Store(int64(from))
			if _, err := l.socket.Write(out.bytes[from:min(from+routing.LargeBytes, len(out.bytes))]); err != nil {
				l.router.broken(l, err)
				return
			}
		}
	}
}

// seal encrypts out, unless it has been or the link is plain.
func (l *link) seal(out *buffer) {
	if l.secure != nil && out.plainBytes == 0 {
		sealed := linkBuffers.get()
		out.plainBytes = len(out.bytes)
		out.bytes, sealed.bytes = l.secure.Seal(sealed.bytes, out.bytes), out.bytes
		sealed.release()
	}
}

// nextBatch exchanges a written buffer for whatever was queued meanwhile. After nil, the caller
// is no longer the one who flushes.
func (l *link) nextBatch(written *buffer) (next *buffer) {
	l.router.mu.Lock()
	defer l.router.mu.Unlock()
	wasFull := l.full()
	l.unsentBytes -= cmp.Or(written.plainBytes, len(written.bytes))
	l.written.Store(0)
	written.release()
	if wasFull && !l.full() {
		l.router.calls.rescheduleAll()
	}
	next, l.out = l.out, nil
	l.flushing = next != nil
	return next
}

// A buffer is borrowed for the length of a command, a read or a write, so an idle client holds none.
type buffer struct {
	pool       *bufferPool
	bytes      []byte
	plainBytes int // its length before it was sealed, if it has been
}

const maxPooledBytes = 64 << 10

type bufferPool struct{ free sync.Pool }

// A call keeps its body until it ends, and a link its many frames only for a write. With one pool,
// waiting calls would come to hold all the large buffers, and links would keep growing new ones.
var bodyBuffers, linkBuffers bufferPool

// frameBuffers each hold a frame that has arrived, until it is decoded.
var frameBuffers bufferPool

func (p *bufferPool) get() *buffer {
	if b, ok := p.free.Get().(*buffer); ok {
		return b
	}
	return &buffer{pool: p}
}

func (b *buffer) release() {
	if b.bytes, b.plainBytes = b.bytes[:0], 0; cap(b.bytes) <= maxPooledBytes {
		b.pool.free.Put(b)
	}
}
