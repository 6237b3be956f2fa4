package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// syncBytes bounds the dirty pages that a log's sync on the same disk may find in its way.
	syncBytes = 8 << 20

	partSuffix = ".part"
	nameSuffix = ".snapshot"
	timeLayout = "20060102T150405Z"
)

// WriteFile makes path hold all that write writes, durably, or leaves it as it was.
func WriteFile(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+partSuffix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(&syncingWriter{file: file}); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	return folder.Sync()
}

// Save writes a backup of a store that nothing else is using.
func Save(ctx context.Context, path string, origin Origin, st *store.Store) (Summary, error) {
	summary := Summarize(st)
	return summary, WriteFile(path, func(file io.Writer) (err error) {
		out := NewWriter(file, origin)
		for chunk := (store.Chunk{}); !chunk.Final; {
			if chunk, err = st.Export(chunk.Next, chunk.Data); err != nil {
				return err
			}
			if err := errors.Join(out.Append(chunk.Data), ctx.Err()); err != nil {
				return err
			}
		}
		return out.Finish(summary)
	})
}

type syncingWriter struct {
	file     *os.File
	unsynced int
}

func (w *syncingWriter) Write(b []byte) (int, error) {
	n, err := w.file.Write(b)
	if w.unsynced += n; err == nil && w.unsynced >= syncBytes {
		w.unsynced, err = 0, w.file.Sync()
	}
	return n, err
}

// A Shelf is one replica's scheduled backups. It touches only files whose names are its prefix,
// a time and a history, so a folder can hold several, and anything else.
type Shelf struct {
	Dir, Prefix string
	Keep        int
	// History is the one that is being saved. Its backups never push out another's.
	History uint64
}

// Prepare makes the folder, checks that it can be written, and removes what a crash has left.
func (s Shelf) Prepare() error {
	if err := os.MkdirAll(s.Dir, 0o700); err != nil {
		return err
	}
	probe, err := os.Create(s.path(time.Time{}) + ".0" + partSuffix)
	if err != nil {
		return err
	}
	probe.Close()
	return s.remove(0, func(rest string) bool {
		return strings.Contains(rest, nameSuffix+".") && strings.HasSuffix(rest, partSuffix)
	})
}

// Add writes a backup. Only once that is safe does it remove the oldest beyond Keep.
func (s Shelf) Add(at time.Time, write func(io.Writer) error) (path string, err error) {
	path = s.path(at)
	if err := WriteFile(path, write); err != nil {
		return "", err
	}
	return path, s.remove(s.Keep-1, func(rest string) bool { return rest == s.ending() }, filepath.Base(path))
}

func (s Shelf) path(at time.Time) string {
	return filepath.Join(s.Dir, s.Prefix+at.UTC().Format(timeLayout)+s.ending())
}

func (s Shelf) ending() string { return fmt.Sprintf("-%x%s", s.History, nameSuffix) }

// remove deletes the shelf's files with a certain ending, except for the newest few. One may be
// spared by name, since a clock that has gone back would make it seem old.
func (s Shelf) remove(keep int, ending func(string) bool, spare ...string) error {
	entries, err := os.ReadDir(s.Dir) // sorted by name, and so by time
	var names []string
	for _, entry := range entries {
		rest, ours := strings.CutPrefix(entry.Name(), s.Prefix)
		stamp := rest[:min(len(rest), len(timeLayout))]
		if _, err := time.Parse(timeLayout, stamp); ours && err == nil && ending(rest[len(stamp):]) && !slices.Contains(spare, entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	for _, name := range names[:max(len(names)-keep, 0)] {
		err = errors.Join(err, os.Remove(filepath.Join(s.Dir, name)))
	}
	return err
}
