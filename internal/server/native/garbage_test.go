//go:build !race

// The race detector makes pools drop a share of what they are given.

package native

import (
	"log/slog"
	"net"
	"testing"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A frugalBackend allocates nothing for a call.
type frugalBackend struct{ backend }

func (*frugalBackend) Tenant(_ []byte, address share.Tenant) share.Tenant { return address }

// quietConn returns a connection whose answers stay in its queue.
func quietConn(t *testing.T) (*conn, *frugalBackend) {
	b := new(frugalBackend)
	s := NewServer(b, slog.New(slog.DiscardHandler))
	t.Cleanup(s.Close)
	socket, _ := net.Pipe()
	c := newConn(s, socket)
	_, c.flusher = s.shards.Assign(nil)
	c.writing = true
	c.knowsMembers.Store(true)
	return c, b
}

func putFrames(count int) (frames []byte) {
	for i := range uint64(count) {
		command := &api.Command{Op: api.Op_OP_PUT, Body: make([]byte, 1024), Session: 7, Sequence: i}
		frames = api.AppendFrame(frames, api.Kind_KIND_REQUEST, &api.Request{Id: i, Command: command})
	}
	return frames
}

// Those are its record, its request, and the function that answers it. journal/write-path.md says why they are not used again.
func TestACallAllocatesThreeObjects(t *testing.T) {
	const calls = 200
	c, b := quietConn(t)
	frames, result := putFrames(calls), []byte("result")
	allocations := testing.AllocsPerRun(20, func() {
		if rest, err := c.handleWhole(frames); len(rest) > 0 || len(b.calls) != calls {
			t.Fatalf("%d calls came, with %v", len(b.calls), err)
		}
		for _, call := range b.calls {
			call.Done(service.Answer{Body: result})
		}
		b.calls = b.calls[:0]
		sent, _ := c.takeBatch()
		c.sent(sent.frames)
	})
	if allocations > 3*calls+calls/10 {
		t.Errorf("%d calls allocate %v objects", calls, allocations)
	}
}
