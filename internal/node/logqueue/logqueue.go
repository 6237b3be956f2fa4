// Package logqueue writes the program's own log in the background. Its lines often go to the
// very disk that is slow, and the replica's loop must not wait for that.
package logqueue

import (
	"io"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/queue"
)

// MaxBytes bounds the lines that wait to be written. Beyond it they are dropped.
const MaxBytes = 1 << 20

// A Writer takes one line in each Write, and never blocks.
type Writer struct {
	lines         *queue.Queue[[]byte]
	closing, done chan struct{}
}

// New returns a writer that passes lines on to w, until it is closed.
func New(w io.Writer) *Writer {
	o := &Writer{lines: queue.New[[]byte](MaxBytes), closing: make(chan struct{}), done: make(chan struct{})}
	go func() {
		defer close(o.done)
		for open := true; open; {
			select {
			case <-o.lines.Ready():
			case <-o.closing:
				open = false
			}
			for _, line := range o.lines.Take(nil) {
				_, _ = w.Write(line)
			}
		}
	}()
	return o
}

func (o *Writer) Write(line []byte) (int, error) {
	o.lines.Offer(slices.Clone(line), len(line))
	return len(line), nil
}

// Bytes returns how much is waiting.
func (o *Writer) Bytes() int { return o.lines.Bytes() }

// Close writes what is still waiting.
func (o *Writer) Close() error {
	close(o.closing)
	<-o.done
	return nil
}
