package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"
)

// A file appends to whichever file a path names at the time, so rotating that needs no signal. It may be a pipe or a device.
// Any method can block for good.
type file struct {
	path   string
	encode func(...*Line) []byte

	out     *os.File    // nil until it is open
	info    os.FileInfo // of out, when it was opened
	begun   bool        // this run has opened a file
	written bool        // since out was opened
	dirty   bool        // since out was synced

	unwritten []byte // whole lines
	torn      int    // how much of the first of those is in the file
}

func isDiskTrouble(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO)
}

// open puts a line before the unwritten ones: a Gap if the last run left one, or a Reopen, by which the next run
// can tell that this one did not stop even if nothing else is logged.
func (f *file) open() error {
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := out.Stat()
	if err != nil {
		return errors.Join(err, out.Close())
	}
	var first []byte
	end := f.lastBytes(info, lineBytes)
	if len(end) > 0 && !bytes.HasSuffix(end, []byte("\n")) {
		first = []byte("\n")
	}
	if f.begun {
		first = append(first, f.encode(&Line{Time: time.Now(), Action: "Reopen"})...)
	} else if len(end) > 0 && !bytes.HasSuffix(end, []byte(`"action":"Stop"}`+"\n")) {
		gap := &Line{Time: time.Now(), Action: "Gap", Since: f.lastLineTime(info), Error: "the last run ended without writing all its lines"}
		first = append(first, f.encode(gap)...)
	}
	f.out, f.info, f.begun, f.written = out, info, true, false
	f.unwritten, f.torn = slices.Concat(first, f.unwritten), 0
	return nil
}

// lastBytes returns up to so much of the end of a regular file. If that cannot be read it returns zeros, which pass for no clean stop.
func (f *file) lastBytes(info os.FileInfo, most int64) []byte {
	if !info.Mode().IsRegular() {
		return nil
	}
	end := make([]byte, min(info.Size(), most))
	if in, err := os.Open(f.path); err == nil {
		_, _ = in.ReadAt(end, info.Size()-int64(len(end)))
		_ = in.Close()
	}
	return end
}

// lastLineTime returns the time from which lines may be missing, or zero if no whole line tells. The file's
// time of modification would not do, since a write that fails for want of space sets it too.
func (f *file) lastLineTime(info os.FileInfo) time.Time {
	for _, text := range slices.Backward(bytes.Split(f.lastBytes(info, queueBytes), []byte("\n"))) {
		var line Line
		// A line that a process adds of its own accord may have overtaken lines that were lost.
		if json.Unmarshal(text, &line) == nil && line.Action != "Reopen" {
			return cmp.Or(line.Since, line.Time)
		}
	}
	return time.Time{}
}

// wasRotated reports whether the open file has been renamed, removed or emptied.
func (f *file) wasRotated() bool {
	now, err := os.Stat(f.path)
	return err != nil || !os.SameFile(now, f.info) || f.written && now.Mode().IsRegular() && now.Size() == 0
}

// write appends whole lines. After an error it keeps what it has not written, for the next call.
func (f *file) write(lines []byte) error {
	f.unwritten = append(f.unwritten, lines...)
	if f.out != nil && f.wasRotated() {
		f.close()
	}
	if f.out == nil {
		if err := f.open(); err != nil {
			return err
		}
	}
	if len(f.unwritten) == 0 {
		return nil
	}
	n, err := f.out.Write(f.unwritten[f.torn:])
	f.written, f.dirty = f.written || n > 0, f.dirty || n > 0
	whole := bytes.LastIndexByte(f.unwritten[:f.torn+n], '\n') + 1
	f.unwritten, f.torn = bytes.Clone(f.unwritten[whole:]), f.torn+n-whole
	return err
}

func (f *file) sync() error {
	if !f.dirty || !f.info.Mode().IsRegular() {
		return nil
	}
	f.dirty = false
	return f.out.Sync()
}

func (f *file) close() {
	if f.out != nil {
		_ = f.sync() // Nothing more can be done for a file that is being left.
		_ = f.out.Close()
		f.out = nil
	}
}
