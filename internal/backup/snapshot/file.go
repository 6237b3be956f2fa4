package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/pipeline"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const (
	// Twice syncBytes bounds the dirty pages that a log's sync on the same disk may find in its way.
	syncBytes = 8 << 20

	// PartSuffix ends the name of a file until WriteFile has finished it.
	PartSuffix = ".part"
	nameSuffix = ".snapshot"
	timeLayout = "20060102T150405Z"
)

// urlStart matches a scheme and its slashes, as in s3://bucket.
var urlStart = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)

// CheckPath refuses a URL, which the system would take for a local folder with a colon in its name.
// The error has only the scheme, since the rest may hold a password.
func CheckPath(path string) error {
	if start := urlStart.FindString(path); start != "" {
		return fmt.Errorf("%s... is a URL, where only a local path will do", start)
	}
	return nil
}

// WriteFile makes path hold all that write writes, durably, or leaves it as it was.
func WriteFile(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+PartSuffix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	out := &syncingWriter{file: file}
	if err := out.finish(write(out)); err != nil {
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
		if _, err := Export(ctx, st, out.Append); err != nil {
			return err
		}
		return out.Finish(summary)
	})
}

// Export gives write every chunk of a store that nothing else is using, while another core makes the next.
func Export(ctx context.Context, st *store.Store, write func(chunk []byte) error) (end store.Cursor, err error) {
	export := func(data *[]byte) (last bool, err error) {
		chunk, err := st.Export(end, slices.Grow((*data)[:0], store.DefaultChunkBytes)[:0:store.DefaultChunkBytes])
		*data, end = chunk.Data, chunk.Next
		return chunk.Final, errors.Join(err, ctx.Err())
	}
	err = pipeline.Run(chunksInHand, export, func(data *[]byte) error { return write(*data) })
	return end, err
}

// A syncingWriter syncs what it has written while it writes the next syncBytes.
type syncingWriter struct {
	file     *os.File
	unsynced int
	syncing  sync.WaitGroup
	syncErr  error // of any sync that has ended, since the system reports a failure only once
	writeErr error // the first, which spoils the file whatever its caller makes of it
}

func (w *syncingWriter) Write(b []byte) (n int, err error) {
	if w.writeErr != nil {
		return 0, w.writeErr
	}
	if w.unsynced >= syncBytes {
		if err := w.wait(); err != nil {
			return 0, err
		}
		w.unsynced = 0
		w.syncing.Go(func() { w.syncErr = w.file.Sync() })
	}
	w.unsynced += len(b)
	n, w.writeErr = w.file.Write(b)
	vfs.StartWriting(w.file)
	return n, w.writeErr
}

// finish returns the file's own failure, or else that of its writer.
func (w *syncingWriter) finish(err error) error { return cmp.Or(w.writeErr, w.wait(), err) }

func (w *syncingWriter) wait() error {
	w.syncing.Wait()
	return w.syncErr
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
	if err := vfs.MakeDir(s.Dir); err != nil {
		return err
	}
	probe, err := os.Create(s.path(time.Time{}) + ".0" + PartSuffix)
	if err != nil {
		return err
	}
	probe.Close()
	return s.remove(0, func(rest string) bool {
		return strings.Contains(rest, nameSuffix+".") && strings.HasSuffix(rest, PartSuffix)
	})
}

// Add writes a backup. Only once that is safe does it remove the oldest beyond Keep.
func (s Shelf) Add(at time.Time, write func(io.Writer) error) (path string, err error) {
	path = s.path(at)
	if err := WriteFile(path, write); err != nil {
		return "", err
	}
	return path, s.remove(s.Keep-1, s.isOwn, filepath.Base(path))
}

func (s Shelf) path(at time.Time) string {
	return filepath.Join(s.Dir, s.Prefix+at.UTC().Format(timeLayout)+s.ending())
}

func (s Shelf) ending() string { return fmt.Sprintf("-%x%s", s.History, nameSuffix) }

// Newest returns when the latest backup of the shelf's history began, or zero if there is none.
func (s Shelf) Newest() (time.Time, error) {
	names, err := s.list(s.isOwn)
	if len(names) == 0 {
		return time.Time{}, err
	}
	return time.Parse(timeLayout, names[len(names)-1][len(s.Prefix):][:len(timeLayout)])
}

func (s Shelf) isOwn(ending string) bool { return ending == s.ending() }

// list returns the names of the shelf's files with a certain ending, oldest first.
func (s Shelf) list(ending func(string) bool) (names []string, _ error) {
	entries, err := os.ReadDir(s.Dir) // sorted by name, and so by time
	for _, entry := range entries {
		rest, ours := strings.CutPrefix(entry.Name(), s.Prefix)
		stamp := rest[:min(len(rest), len(timeLayout))]
		if _, err := time.Parse(timeLayout, stamp); ours && err == nil && ending(rest[len(stamp):]) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// remove deletes the shelf's files with a certain ending, except for the newest few. One may be
// spared by name, since a clock that has gone back would make it seem old.
func (s Shelf) remove(keep int, ending func(string) bool, spare ...string) error {
	names, err := s.list(ending)
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(spare, name) })
	for _, name := range names[:max(len(names)-keep, 0)] {
		err = errors.Join(err, os.Remove(filepath.Join(s.Dir, name)))
	}
	return err
}
