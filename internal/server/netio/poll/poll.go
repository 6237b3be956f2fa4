// Package poll reads and writes thousands of TCP connections without a goroutine for each.
//
// That takes epoll. Where there is none, New and NewSocket return nil. A nil Poller takes no socket
// and a nil Socket no bytes, so the caller falls back on ordinary blocking calls.
package poll

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/arrival"
	"github.com/quarrystone/steadyhand/internal/server/netio/rawtcp"
)

// A socket is established once it is read again so long after its first read.
const establishedAfter = time.Second

// hangUps counts the deferred sockets that have hung up, over all pollers, since descriptors belong to the process.
var hangUps atomic.Int64

// Closing reports whether many descriptors are about to be freed. Their clients may be dialling again, and should
// not be accepted yet, only to be refused for want of room.
func Closing() bool { return hangUps.Load() >= swampedSockets }

// A Gatherer is what a server's calls go to, if that takes them in batches. Its methods are called by all the pollers, and must not block.
type Gatherer interface {
	// NextReadIn is asked after each round. It returns how long input may gather before the next.
	NextReadIn() time.Duration
	// BeginGathered and EndGathered enclose the round that follows a rest.
	BeginGathered()
	EndGathered()
}

// A Socket is a TCP connection that can be used without blocking.
type Socket struct {
	rawtcp.Conn
	control syscall.RawConn
	fd      int32

	sipped      atomic.Bool
	established atomic.Bool
	firstRead   time.Duration // by its poller's clock, or 0
	readUpTo    time.Duration // when the last byte that its poller read had come
}

// SipBytes is the most that is read at a time from a socket that is sipped.
const SipBytes = 4 << 10

// Sip says whether to read little at a time. It is for a connection that may have to wait with what was read, so that
// its backlog stays in the kernel.
func (s *Socket) Sip(on bool) {
	if s != nil {
		s.sipped.Store(on)
	}
}

// Accepted says how long the connection waited to be accepted.
func (s *Socket) Accepted() arrival.Connection {
	if s == nil {
		return arrival.Connection{}
	}
	return rawtcp.Accepted(s.Conn)
}

// AnswerUrgency is Prompt, unless the socket is so new that it may be one of a crowd that is connecting.
func (s *Socket) AnswerUrgency() Urgency {
	if s == nil || s.established.Load() {
		return Prompt
	}
	return Newcomer
}

func (s *Socket) leavesMachine() bool {
	if s == nil {
		return false
	}
	remote, ok := s.RemoteAddr().(*net.TCPAddr)
	return ok && !remote.IP.IsLoopback()
}

// An Input is what one read took from a socket. Its memory is the poller's, and is used again for the next.
type Input struct {
	// Data is empty if the connection has ended or failed.
	Data []byte
	// HungUp says that the other end will send no more, though more than Data may be unread.
	HungUp bool
	// Arrival says when Data came.
	Arrival arrival.Read
	// Scratch is for the receiver's use, so that connections need no buffer of their own to decrypt into.
	Scratch *[]byte
}

// ReadBytes is how much is taken from one socket before turning to the next.
const ReadBytes = 64 << 10

// WriteBytes is about the most that one system call is given, and so also the progress that a client must make to count as reading.
const WriteBytes = 64 << 10
