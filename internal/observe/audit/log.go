// Package audit writes a replica's audit log: a JSON line for each administrative change, each denial, and each
// write under chosen prefixes. An Auditor decides what a call's line says, and a Log takes lines to the file.
//
// Invariants:
//   - A line is built from named fields of a request, and never from a value, a password or a credential.
//   - Only the Log's own goroutine touches the file. No call waits for it, and a start or a stop does for at most a second.
//   - Each class of lines has its own room. A line that finds none is counted, and a Gap line then gives the count.
//   - A run that has written all its lines ends with a Stop line. After any other, the next run writes a Gap line.
package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
)

// Config has the values of the flags.
type Config struct {
	Path     string // empty for no audit log
	Prefixes []string
}

// A class is a kind of line with a queue of its own, so that a flood of one kind displaces no other.
type class int

const (
	administration class = iota
	writes
	denials
)

var classNames = [...]string{administration: "administration", writes: "writes", denials: "denials"}

// A Log takes lines to a file. Its methods are safe for concurrent use. A nil Log is one that is switched off.
type Log struct {
	member   string
	prefixes prefixes
	log      *slog.Logger

	ready         queue.Signal
	closing, done chan struct{}

	mu     sync.Mutex
	lines  []*Line
	bytes  [len(classNames)]int
	gap    *Line // nil unless lines were lost since the last gap was taken
	lost   uint64
	paidAt time.Time // when the denials so far will have been within their rate
}

// Open starts a Log, which must be closed, or returns nil if cfg asks for none. It fails if the path is of no use.
// A disk that is full, broken or hung is no such reason: lines then wait for it, as they would later.
func Open(cfg Config, member string, log *slog.Logger) (*Log, error) {
	switch {
	case cfg.Path == "" && len(cfg.Prefixes) > 0:
		return nil, errors.New("--audit-prefix needs --audit-log")
	case cfg.Path == "":
		return nil, nil
	}
	l := &Log{
		member: member, log: log.With("file", cfg.Path), ready: queue.NewSignal(), closing: make(chan struct{}), done: make(chan struct{}),
		prefixes: newPrefixes(cfg.Prefixes),
	}
	start := &Line{Action: "Start", Details: Details{}}
	for i, prefix := range cfg.Prefixes {
		start.Details[fmt.Sprint("prefix_", i+1)] = escape(prefix)
	}
	l.add(administration, start)

	f, opened := &file{path: cfg.Path, encode: l.encode}, make(chan error)
	waited := make(chan struct{})
	defer close(waited)
	go func() {
		defer close(l.done)
		defer f.close()
		if err := f.open(); err == nil || isDiskTrouble(err) {
			close(opened)
		} else {
			select {
			case opened <- err:
				return
			case <-waited: // It is too late to refuse to start, so the writer reports it.
			}
		}
		l.run(f)
	}()
	select {
	case err := <-opened:
		if err != nil {
			return nil, fmt.Errorf("--audit-log: %w", err)
		}
	case <-time.After(timeout):
		l.log.Warn("the audit log is slow to open; its lines wait in memory")
	}
	return l, nil
}

// Close writes the lines that wait, unless the file keeps it waiting.
func (l *Log) Close() {
	if l == nil {
		return
	}
	close(l.closing)
	select {
	case <-l.done:
	case <-time.After(timeout):
		l.log.Error("stopping without the last lines of the audit log, whose file does not take them")
	}
}

// figures returns how many lines have been lost in this run, and the bytes in the fullest class's queue.
func (l *Log) figures() (lost uint64, waitingBytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost, slices.Max(l.bytes[:])
}

// add queues a line, or counts it as lost. It does not block.
func (l *Log) add(c class, line *Line) {
	size := line.bytes()
	l.mu.Lock()
	defer l.mu.Unlock()
	line.Time = time.Now()
	if l.bytes[c] < queueBytes && (c != denials || l.admitDenial(size, line.Time)) {
		l.lines = append(l.lines, line)
		l.bytes[c] += size
		l.ready.Raise()
		return
	}
	if l.gap == nil {
		l.gap = &Line{Action: "Gap", Since: line.Time.UTC(), Lost: map[string]uint64{}}
	}
	l.gap.Lost[classNames[c]]++
	l.lost++
}

// admitDenial is a token bucket that holds a queue's worth. It goes by size, since it is there to spare the disk. It needs l.mu.
func (l *Log) admitDenial(size int, now time.Time) bool {
	const aByte = time.Second / (denialsASecond * lineBytes)
	owed := max(l.paidAt.Sub(now), 0)
	if owed >= queueBytes*aByte {
		return false
	}
	l.paidAt = now.Add(owed + time.Duration(size)*aByte)
	return true
}

// take returns the lines that wait, and if withGap is set, the gap too.
func (l *Log) take(withGap bool) []*Line {
	l.mu.Lock()
	defer l.mu.Unlock()
	lines := l.lines
	l.lines, l.bytes = nil, [len(classNames)]int{}
	if withGap && l.gap != nil {
		l.gap.Time = time.Now()
		lines, l.gap = append(lines, l.gap), nil
	}
	return lines
}

func (l *Log) encode(lines ...*Line) []byte {
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	for _, line := range lines {
		line.Time, line.Member = line.Time.UTC(), l.member
		_ = encoder.Encode(line) // It fails only for a year past 9999.
	}
	return out.Bytes()
}

// run writes until the Log is closed. While the file fails it takes no more lines, so that the queues decide which are kept.
func (l *Log) run(f *file) {
	tick := time.NewTicker(timeout)
	defer tick.Stop()
	var failure error
	for open := true; open; {
		ready, periodic := l.ready, true
		if failure != nil {
			ready = nil
		}
		select {
		case <-ready:
			periodic = false
		case <-tick.C:
		case <-l.closing:
			open = false
		}
		var err error
		if failure != nil {
			err = f.write(nil)
		}
		if err == nil {
			lines := l.take(periodic)
			if !open {
				lines = append(lines, &Line{Time: time.Now(), Action: "Stop"})
			}
			err = f.write(l.encode(lines...))
		}
		if err == nil && periodic {
			err = f.sync()
		}
		if err != nil && failure == nil {
			l.log.Error("cannot write the audit log; its lines wait in memory as far as they fit", "error", err)
		} else if err == nil && failure != nil {
			l.log.Info("the audit log is being written again")
		}
		failure = err
	}
}
