package peer

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/uplink"
)

// socketProgress is how far the kernel has got with one connection's bytes.
type socketProgress struct {
	written, acked uint64
	queued         uint64 // that have yet to leave this machine
}

// An uplinkWatch looks at the outgoing connections. It has a goroutine of its own, since a sender is
// blocked just when the link is full, and a look can wait for a socket's lock.
type uplinkWatch struct {
	asked chan struct{}

	mu      sync.Mutex
	sockets map[*watchedSocket]struct{}
	latest  uplink.Sample
}

type watchedSocket struct {
	conn syscall.RawConn
	lane wire.Lane
	last socketProgress
}

func newUplinkWatch() *uplinkWatch {
	return &uplinkWatch{asked: make(chan struct{}, 1), sockets: map[*watchedSocket]struct{}{}}
}

// Uplink returns the latest look at the connections to peers, and asks for another. It never blocks.
// The sample's time is on a clock of its own.
func (t *Transport) Uplink() uplink.Sample {
	w := t.uplink
	select {
	case w.asked <- struct{}{}:
	default:
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.latest
}

// watch includes a connection in the samples, until the function that it returns is called.
func (w *uplinkWatch) watch(conn syscall.RawConn, lane wire.Lane) (stop func()) {
	s := &watchedSocket{conn: conn, lane: lane}
	s.last, _ = readProgress(conn) // it may have been watched before
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sockets[s] = struct{}{}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.sockets, s)
	}
}

func (w *uplinkWatch) run(ctx context.Context) {
	began := time.Now()
	var sockets []*watchedSocket
	var delivered uint64
	for {
		select {
		case <-w.asked:
		case <-ctx.Done():
			return
		}
		sockets = sockets[:0]
		w.mu.Lock()
		for s := range w.sockets {
			sockets = append(sockets, s)
		}
		w.mu.Unlock()

		sample := uplink.Sample{At: time.Since(began), Delivered: delivered}
		for _, s := range sockets {
			if progress, ok := readProgress(s.conn); ok {
				s.add(progress, &sample)
			}
		}
		delivered = sample.Delivered
		w.mu.Lock()
		w.latest = sample
		w.mu.Unlock()
		time.Sleep(uplink.SampleEvery)
	}
}

// add counts a connection's progress since the last look.
func (s *watchedSocket) add(now socketProgress, sample *uplink.Sample) {
	sample.Delivered += now.acked - s.last.acked
	if s.lane == wire.Log {
		sample.Peers++
		// The kernel's figure for its queue includes overheads, so the acknowledgements must bear it out.
		if now.written-s.last.written < now.queued && now.acked < s.last.written {
			sample.Waiting++
		}
	}
	s.last = now
}
