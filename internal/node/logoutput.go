package node

import (
	"io"
	"slices"

	"github.com/quarrystone/steadyhand/internal/queue"
)

// logBytes bounds the lines that wait to be written. Beyond it they are dropped.
const logBytes = 1 << 20

// A LogOutput writes log lines in the background. They often go to the very disk that is
// slow, and the loop must not wait for it.
type LogOutput struct {
	lines         *queue.Queue[[]byte]
	closing, done chan struct{}
}

// NewLogOutput returns a writer that passes lines on to w, until it is closed.
func NewLogOutput(w io.Writer) *LogOutput {
	o := &LogOutput{lines: queue.New[[]byte](logBytes), closing: make(chan struct{}), done: make(chan struct{})}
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

func (o *LogOutput) Write(line []byte) (int, error) {
	o.lines.Offer(slices.Clone(line), len(line))
	return len(line), nil
}

// Close writes what is still waiting.
func (o *LogOutput) Close() error {
	close(o.closing)
	<-o.done
	return nil
}
