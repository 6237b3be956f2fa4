package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

const progressLineEvery = 5 * time.Second

// A bar shows progress on a terminal. Elsewhere it writes a line now and then. Its total may be a guess.
type bar struct {
	shown       *progressbar.ProgressBar
	done, total int64

	out    io.Writer
	doing  string
	lineAt time.Time
}

func newBar(out io.Writer, doing string, total int64, options ...progressbar.Option) *bar {
	file, _ := out.(*os.File)
	if file == nil || !term.IsTerminal(int(file.Fd())) {
		return &bar{total: total, out: out, doing: doing, lineAt: time.Now()}
	}
	total = max(total, 1)
	return &bar{total: total, shown: progressbar.NewOptions64(total, append(options,
		progressbar.OptionSetWriter(out), progressbar.OptionSetDescription(doing), progressbar.OptionShowCount(),
		progressbar.OptionSetWidth(20), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())...)}
}

func newByteBar(out io.Writer, doing string, total int64) *bar {
	return newBar(out, doing, total, progressbar.OptionShowBytes(true))
}

func (b *bar) expect(total int64) {
	if b.shown != nil && total > b.total {
		b.shown.ChangeMax64(total)
	}
	b.total = max(b.total, total)
}

// set stays short of the end until Close, since a bar that has reached it is not drawn again.
func (b *bar) set(done int64) {
	b.done = done
	if done > b.total {
		b.expect(done + done/20)
	}
	if b.shown != nil {
		_ = b.shown.Set64(min(done, b.total-1))
	} else if time.Since(b.lineAt) >= progressLineEvery {
		b.lineAt = time.Now()
		fmt.Fprintf(b.out, "%s: %d%%\n", b.doing, 100*done/max(b.total, 1))
	}
}

// Write counts bytes.
func (b *bar) Write(p []byte) (int, error) {
	b.set(b.done + int64(len(p)))
	return len(p), nil
}

// Close erases the bar.
func (b *bar) Close() {
	if b.shown != nil {
		_ = b.shown.Finish()
	}
}
