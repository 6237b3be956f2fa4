// Package record keeps a load generator's history in a file, so that a run of any length
// needs fixed memory, and joins the files of several generators into one history.
package record

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

const (
	format   = "steadyhand lab record 1"
	chunkOps = 4096
	// At most this many chunks (about 100 MB) wait for the disk. Then Add blocks, which delays
	// the load and shows in its latency; an op is never dropped.
	queuedChunks = 256
)

// A Header says which share of which experiment a file holds.
type Header struct {
	Format      string
	Prefix      string
	Part, Parts int // Part counts from 1
}

// A file is a Header and then chunks, in gob encoding.
type chunk struct {
	Ops    []checker.Op
	Last   bool
	Timing *Timing // only in the last
}

// A Writer appends to one file. Any goroutine may use it.
type Writer struct {
	// Timing, if it is set before Close, is kept for Merge.
	Timing *Timing

	full chan chunk
	done chan error

	mu  sync.Mutex
	ops []checker.Op
}

// Create starts a file.
func Create(path string, h Header) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{full: make(chan chunk, queuedChunks), done: make(chan error, 1)}
	go func() {
		h.Format = format
		encoder := gob.NewEncoder(file)
		err := encoder.Encode(h)
		for c := range w.full {
			if err == nil {
				err = encoder.Encode(c)
			}
		}
		w.done <- errors.Join(err, file.Close())
	}()
	return w, nil
}

// Add records an op. A failure to write is reported by Close.
func (w *Writer) Add(o checker.Op) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ops = append(w.ops, o); len(w.ops) == chunkOps {
		w.full <- chunk{Ops: w.ops}
		w.ops = make([]checker.Op, 0, chunkOps)
	}
}

// Close marks the file as complete. No Add may be running or follow.
func (w *Writer) Close() error {
	w.full <- chunk{Ops: w.ops, Last: true, Timing: w.Timing}
	close(w.full)
	return <-w.done
}

// readHeaders requires that the files are all the parts of one experiment.
func readHeaders(paths []string) ([]Header, error) {
	var headers []Header
	parts := map[int]bool{}
	for _, path := range paths {
		h, _, err := read(path, func(checker.Op) bool { return false })
		if err != nil {
			return nil, err
		}
		headers = append(headers, h)
		if h.Prefix != headers[0].Prefix || h.Parts != len(paths) || h.Part < 1 || h.Part > h.Parts || parts[h.Part] {
			return nil, fmt.Errorf("%s is part %d of %d under %s: give each part of one experiment once",
				path, h.Part, h.Parts, h.Prefix)
		}
		parts[h.Part] = true
	}
	return headers, nil
}

// Check judges the files of one experiment together. They must all be there, and complete:
// otherwise a value whose write is missing would look like a wrong answer.
// Of known it takes Exclusive and Jumps.
func Check(paths []string, clocks Clocks, known checker.History) (checker.Verdict, error) {
	headers, err := readHeaders(paths)
	if err != nil {
		return checker.Verdict{}, err
	}
	ops := func(yield func(checker.Op) bool) {
		more := true
		for i, path := range paths {
			if err == nil && more {
				_, _, err = read(path, func(o checker.Op) bool {
					more = yield(clocks.correct(headers[i].Part, o))
					return more
				})
			}
		}
	}
	known.ClockError, known.Ops = clocks.Error, ops
	verdict := checker.Check(known)
	if err != nil {
		return checker.Verdict{}, err
	}
	return verdict, nil
}

func read(path string, yield func(checker.Op) bool) (h Header, timing *Timing, err error) {
	file, err := os.Open(path)
	if err != nil {
		return h, nil, err
	}
	defer file.Close()
	decoder := gob.NewDecoder(bufio.NewReaderSize(file, 1<<20))
	if err := decoder.Decode(&h); err != nil || h.Format != format {
		return h, nil, fmt.Errorf("%s is not a lab record", path)
	}
	var c chunk
	for !c.Last {
		clear(c.Ops) // gob leaves alone the fields that were zero
		c.Ops = c.Ops[:0]
		if err := decoder.Decode(&c); err != nil {
			return h, nil, fmt.Errorf("%s is damaged or incomplete: %w", path, err)
		}
		for _, o := range c.Ops {
			if !yield(o) {
				return h, nil, nil
			}
		}
	}
	return h, c.Timing, nil
}
