package poll

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/server/netio/epoll"
	"github.com/quarrystone/steadyhand/internal/server/netio/rawtcp"
)

// pulseEvery is the longest that a poller with recent input goes without a round, unless it is kept from running.
const pulseEvery = 20 * time.Millisecond

// A dater works out when a poller's input came. It belongs to the poller's goroutine.
//
// A poller that keeps up dates input by its round, for no system call. One that has not caught up lately asks the kernel, which
// knows only when a socket's newest bytes came. The older ones came since the poller last caught up. That bound is of use
// only if the poller cannot have been merely idle, so a timer in its set makes it look every pulseEvery for a second after any input.
type dater struct {
	timer int // a descriptor, or -1

	roundAt    time.Duration
	caughtUpAt time.Duration // all input from before then has been read
	inputAt    time.Duration // of the latest round with any
	pulseAt    time.Duration // when the timer fires, or last did
	watching   bool          // the poller has not been idle for longer than a pulse since caughtUpAt
}

func newDater(sockets *epoll.Set) *dater {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		timer = -1 // Input is then dated by its newest bytes alone.
	}
	_ = sockets.Add(int32(timer), unix.EPOLLIN|unix.EPOLLET) // likewise
	return &dater{timer: timer, caughtUpAt: arrival.Now()}
}

func (d *dater) close() { _ = unix.Close(d.timer) }

func (d *dater) beginRound() { d.roundAt = arrival.Now() }

// endRound is told whether the round has left no input unread.
func (d *dater) endRound(caughtUp bool) {
	if !caughtUp {
		return
	}
	d.caughtUpAt = d.roundAt
	if d.watching = d.pulseAt > d.roundAt; !d.watching && d.roundAt-d.inputAt < time.Second {
		d.pulseAt = d.roundAt + pulseEvery
		d.watching = unix.TimerfdSettime(d.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(pulseEvery))}, nil) == nil
	}
}

// date describes the bytes that have just been read from a socket, which may have more.
func (d *dater) date(s *Socket, bytes int, mayHaveMore bool) arrival.Read {
	d.inputAt = d.roundAt
	read := arrival.Read{From: d.roundAt, Last: d.roundAt, Bytes: bytes}
	if from := max(d.caughtUpAt, s.readUpTo); d.roundAt-from > 2*pulseEvery {
		read.Last = min(arrival.Now()-rawtcp.InputAge(s.Conn), d.roundAt)
		read.From = read.Last
		if d.watching {
			read.From = min(from, read.Last)
		}
		if mayHaveMore {
			all := arrival.Read{From: read.From, Last: read.Last, Bytes: bytes + s.queued(unix.SIOCINQ)}
			read.Last = all.Take(bytes)
		}
	}
	s.readUpTo = read.Last
	return read
}
