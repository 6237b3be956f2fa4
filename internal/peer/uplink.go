package peer

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
	"github.com/quarrystone/steadyhand/internal/server/netio/egress"
)

// socketProgress is how far the kernel has got with one connection's bytes.
type socketProgress struct {
	written, acked uint64
	queued         uint64 // that have yet to leave this machine
	linkowner.Progress
}

// An uplinkWatch looks at the outgoing connections. It has a goroutine of its own, since a sender is
// blocked just when the link is full, and a look can wait for a socket's lock.
type uplinkWatch struct {
	asked chan struct{}
	owner *egress.Link

	mu      sync.Mutex
	sockets map[*watchedSocket]struct{}
	latest  uplink.Sample
}

type watchedSocket struct {
	link   *link
	peer   uint64
	lane   wire.Lane
	last   socketProgress
	device uint32 // that it leaves by, or zero
	linkowner.Connection
}

func newUplinkWatch(owner *egress.Link) *uplinkWatch {
	return &uplinkWatch{owner: owner, asked: make(chan struct{}, 1), sockets: map[*watchedSocket]struct{}{}}
}

// Uplink returns the latest look at the connections to peers, and asks for another unless the process is idle.
// It never blocks. The sample's time is on a clock of its own.
func (t *Transport) Uplink() uplink.Sample {
	w := t.uplink
	if !t.cfg.Idle.Idle() {
		select {
		case w.asked <- struct{}{}:
		default:
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.latest
}

// watch includes a connection in the samples, until the function that it returns is called.
func (w *uplinkWatch) watch(l *link, peer uint64, lane wire.Lane) (stop func()) {
	s := &watchedSocket{link: l, peer: peer, lane: lane}
	s.PacketOverhead = packetOverhead
	if remote, ok := l.RemoteAddr().(*net.TCPAddr); ok {
		s.device = deviceTowards(remote.AddrPort().Addr())
	}
	s.last, _ = s.progress() // it may have been watched before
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
	var connections []*linkowner.Connection
	var delivered uint64
	var devices deviceCounts
	var kernel rtnetlink
	defer kernel.close()
	waiting := map[uint64]bool{} // by peer
	for {
		select {
		case <-w.asked:
		case <-ctx.Done():
			return
		}
		sockets, connections = sockets[:0], connections[:0]
		w.mu.Lock()
		for s := range w.sockets {
			sockets = append(sockets, s)
			if s.lane == wire.Log {
				connections = append(connections, &s.Connection)
			}
		}
		w.mu.Unlock()

		sample := uplink.Sample{At: time.Since(began), Delivered: delivered}
		for _, s := range sockets {
			if s.add(&sample) {
				waiting[s.peer] = true
			}
		}
		sample.Load = w.owner.Look(devices.left(&kernel, sockets), connections)
		sample.Waiting = len(waiting)
		clear(waiting)
		delivered = sample.Delivered
		w.mu.Lock()
		w.latest = sample
		w.mu.Unlock()
		time.Sleep(linkowner.LookEvery)
	}
}

// deviceCounts has what each device had sent at the last look.
type deviceCounts map[uint32]uint64

// left returns what the devices that lead to peers have sent since the last look.
func (d *deviceCounts) left(kernel *rtnetlink, sockets []*watchedSocket) (bytes int64) {
	before, now := *d, deviceCounts{}
	for _, s := range sockets {
		if _, read := now[s.device]; read || s.device == 0 {
			continue
		}
		if sent, ok := kernel.deviceSent(s.device); ok {
			now[s.device] = sent
			if last, known := before[s.device]; known && sent > last {
				bytes += int64(sent - last)
			}
		}
	}
	*d = now
	return bytes
}

// progress is the kernel's account of the connection, or failing that its flow's.
func (s *watchedSocket) progress() (_ socketProgress, full bool) {
	delivered, full := s.link.flow.progress()
	if s.link.raw != nil {
		if progress, ok := readProgress(s.link.raw); ok {
			return progress, full
		}
	}
	return socketProgress{acked: delivered}, full
}

// add counts a connection's progress since the last look, and reports whether its data waits for the link.
func (s *watchedSocket) add(sample *uplink.Sample) (waits bool) {
	now, waits := s.progress()
	sample.Delivered += max(now.acked, s.last.acked) - s.last.acked // A socket that has just closed has no account.
	if s.lane == wire.Log {
		sample.Peers++
		// The kernel's figure for its queue includes overheads, so the acknowledgements must bear it out.
		waits = waits || (now.written-s.last.written < now.queued && now.acked < s.last.written)
	}
	now.Sent = max(now.Sent, s.Progress.Sent) // It is worked out from two looks at the socket.
	s.Progress = now.Progress
	s.last = now
	return waits
}
