//go:build !race

// The race detector makes pools drop a share of what they are given.

package native

import (
	"bytes"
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

// reusingConn returns a connection whose answers stay in its queue.
func reusingConn(t *testing.T) (*conn, *frugalBackend) {
	b := new(frugalBackend)
	s := NewServer(b, slog.New(slog.DiscardHandler))
	s.ReuseCalls()
	t.Cleanup(s.Close)
	socket, _ := net.Pipe()
	c := newConn(s, socket)
	_, c.flusher = s.shards.Assign(nil)
	c.writing = true
	c.knowsMembers.Store(true)
	return c, b
}

func putFrames(count int, fill byte) (frames []byte) {
	for i := range uint64(count) {
		command := &api.Command{Op: api.Op_OP_PUT, Body: bytes.Repeat([]byte{fill}, 1024), Session: 7, Sequence: i}
		frames = api.AppendFrame(frames, api.Kind_KIND_REQUEST, &api.Request{Id: i, Command: command})
	}
	return frames
}

func TestACallLeavesNoGarbage(t *testing.T) {
	const calls = 200
	c, b := reusingConn(t)
	frames, result := putFrames(calls, 1), []byte("result")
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
	if allocations > calls/10 {
		t.Errorf("%d calls allocate %v objects", calls, allocations)
	}
}

func TestReuseSparesTheCallsThatAreStillWanted(t *testing.T) {
	c, b := reusingConn(t)
	offered := &api.Request{Id: 99, OfferBytes: 1, Command: &api.Command{Op: api.Op_OP_RANGE, Body: make([]byte, 1024), Session: 5}}
	frames := api.AppendFrame(putFrames(2, 1), api.Kind_KIND_REQUEST, offered)
	c.handleWhole(frames)
	clear(frames) // as the poller's next read does
	unanswered := b.calls[0]
	b.calls[1].Done(service.Answer{})
	b.calls[2].Done(service.Answer{Body: make([]byte, 64<<10)})
	c.handleWhole(putFrames(10, 2))

	if !bytes.Equal(unanswered.Command.Body, bytes.Repeat([]byte{1}, 1024)) {
		t.Error("an unanswered call has changed")
	}
	if kept := c.offers[99].call; kept.id != 99 || kept.command.Session != 5 {
		t.Error("a call whose answer is on offer has changed")
	}
	for _, later := range b.calls[3:] {
		if !bytes.Equal(later.Command.Body, bytes.Repeat([]byte{2}, 1024)) {
			t.Error("a later call has another's bytes")
		}
	}
}
