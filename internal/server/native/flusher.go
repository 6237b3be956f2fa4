package native

import (
	"context"

	"github.com/quarrystone/steadyhand/api/tlsconn"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/server/poll"
)

// An urgency orders the connections that have something to send.
type urgency uint8

const (
	// background is for what goes to thousands of clients at once: notices and watch events.
	background urgency = iota
	// prompt is for answers.
	prompt
)

// backgroundTurn is how many background writes may come between two looks for answers.
const backgroundTurn = 4

// A flusher writes, on one goroutine, to every connection that takes its bytes at once. So
// a broadcast occupies one processor, and never holds up answers or the replica's loop. A
// connection is in each queue at most once.
type flusher struct {
	queues [prompt + 1]*queue.Queue[*conn]
}

func newFlusher() *flusher {
	f := new(flusher)
	f.queues[background], f.queues[prompt] = queue.New[*conn](0), queue.New[*conn](0)
	return f
}

func (f *flusher) run(ctx context.Context) {
	var answers, others []*conn
	socket := new(eagerWriter)
	for next := 0; ; {
		answers = f.queues[prompt].Take(answers)
		for _, c := range answers {
			c.flush(prompt, socket)
		}
		if next == len(others) {
			others, next = f.queues[background].Take(others), 0
		}
		for end := min(next+backgroundTurn, len(others)); next < end; next++ {
			others[next].flush(background, socket)
			poll.GiveWay(next)
		}
		if len(answers)+len(others) > 0 {
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-f.queues[prompt].Ready():
		case <-f.queues[background].Ready():
		}
	}
}

// An eagerWriter writes what its socket takes at once, and keeps the rest.
type eagerWriter struct {
	socket *poll.Socket
	secure *tlsconn.Conn // nil without TLS
	sealed []byte        // scratch space
	rest   []byte        // for the socket itself, beneath TLS
}

func (w *eagerWriter) Write(p []byte) (int, error) {
	n, taken := 0, len(p)
	if w.secure != nil {
		w.sealed = w.secure.Seal(w.sealed[:0], p)
		p = w.sealed
	}
	if len(w.rest) == 0 {
		n = w.socket.TryWrite(p)
	}
	w.rest = append(w.rest, p[n:]...)
	return taken, nil
}
