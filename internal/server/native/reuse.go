package native

import (
	"math/bits"
	"sync"

	"github.com/quarrystone/steadyhand/api"
)

// A collection pauses every call, so an ordinary call leaves no garbage: its record and its request's bytes are used again.

const (
	// A request's buffer is a multiple of bufferUnit, which keeps the waste within what admission charges a call beside its body.
	bufferUnit = 256
	// bufferSizes is how many multiples are kept. Beyond them, an allocation costs little beside the copies.
	bufferSizes = 20
)

// spareCalls holds calls that have been answered, by the size of their buffers.
var spareCalls [bufferSizes]sync.Pool

// ReuseCalls says that the backend keeps nothing of a read, a write or a renewal once it has called Done. Call it before ServeConn.
func (s *Server) ReuseCalls() { s.reusesCalls = true }

// newCall returns a blank call, and a copy of message that lasts as long as the call does. Keep makes a copy that lasts for good.
func (c *conn) newCall(message []byte, keep copier) (_ *call, kept []byte) {
	size := len(message) / bufferUnit
	if !c.server.reusesCalls || size >= bufferSizes {
		fresh := &call{conn: c}
		fresh.Done = fresh.done
		return fresh, keep(message)
	}
	spare, ok := spareCalls[size].Get().(*call)
	if !ok {
		spare = &call{buffer: make([]byte, (size+1)*bufferUnit)}
		spare.Done = spare.done
	}
	spare.conn = c
	return spare, append(spare.buffer[:0:len(message)], message...)
}

// A copier returns a message in memory that its caller owns.
type copier func(message []byte) []byte

// recycle is given a call to which nothing refers any more, unless the backend does.
func (call *call) recycle() {
	switch call.command.Op {
	case api.Op_OP_RANGE, api.Op_OP_PUT, api.Op_OP_DELETE_RANGE, api.Op_OP_TXN, api.Op_OP_LEASE_RENEW:
		if buffer := call.buffer; buffer != nil {
			call.blank()
			spareCalls[len(buffer)/bufferUnit-1].Put(call)
		}
	}
}

// blank clears all but what newCall makes once.
func (k *call) blank() {
	done := k.Done
	*k = call{buffer: k.buffer}
	k.Done = done
}

// spareQueues holds empty queues of outgoing frames, by the logarithm of their capacity. The longest suits a connection's limit on calls.
var spareQueues [11]sync.Pool

// withRoom returns a queue's frames in one that has room for another. The argument must not be used again.
func withRoom(queue []outgoing) []outgoing {
	size := bits.Len(uint(cap(queue)))
	if len(queue) < cap(queue) || len(queue) < keptFrames || size >= len(spareQueues) {
		return queue
	}
	longer, ok := spareQueues[size].Get().(*[]outgoing)
	if !ok {
		longer = new(make([]outgoing, 0, 1<<size))
	}
	moved := append(*longer, queue...)
	clear(queue)
	recycleQueue(queue)
	return moved
}

// recycleQueue is given a queue whose frames have been cleared.
func recycleQueue(queue []outgoing) {
	if size := bits.Len(uint(cap(queue))) - 1; cap(queue) > keptFrames && size < len(spareQueues) {
		spareQueues[size].Put(new(queue[:0]))
	}
}
