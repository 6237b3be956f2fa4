package native

import (
	"sync"

	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

var bulkBuffers = sync.Pool{New: func() any { return new([poll.ReadBytes]byte) }}

// An input is what a connection's own goroutine reads: the bytes that the poller had taken, and then the socket.
//
// A FrameReader asks for a few kilobytes at a time, since thousands of them may be waiting. While the socket has a backlog
// an input takes far more with each system call, into a buffer that it holds only until those bytes have been read.
type input struct {
	conn    *conn
	taken   []byte
	buffer  *[poll.ReadBytes]byte // in which taken lies, or nil
	backlog bool                  // the last read got all that it asked for
}

func (in *input) Read(p []byte) (n int, err error) {
	if len(in.taken) == 0 && in.backlog && in.conn.secure == nil && len(p) < poll.ReadBytes {
		in.buffer = bulkBuffers.Get().(*[poll.ReadBytes]byte)
		in.taken = in.buffer[:in.conn.raw.TryRead(in.buffer[:])]
	}
	n = copy(p, in.taken)
	if in.taken = in.taken[n:]; len(in.taken) == 0 {
		in.letGo()
	}
	if n == 0 {
		n, err = in.conn.socket.Read(p)
		in.backlog = n == len(p)
	}
	return n, err
}

func (in *input) letGo() {
	if in.buffer != nil {
		bulkBuffers.Put(in.buffer)
	}
	in.taken, in.buffer = nil, nil
}
