package bucket

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A folder is a Bucket on a file system. Only its owner may read what it makes. A writer that is killed leaves a file
// whose name ends in snapshot.PartSuffix, and listings show those too.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) Put(ctx context.Context, name string, data []byte) error {
	return f.Upload(ctx, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

func (f folder) Upload(_ context.Context, name string, write func(io.Writer) error) error {
	if err := vfs.MakeDir(filepath.Dir(f.path(name))); err != nil {
		return err
	}
	return snapshot.WriteFile(f.path(name), write)
}

func (f folder) Get(_ context.Context, name string) (io.ReadCloser, int64, error) {
	return OpenFile(f.path(name))
}

// OpenFile is Get for a local path.
func OpenFile(path string) (_ io.ReadCloser, size int64, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func (f folder) List(ctx context.Context, dir string) ([]Object, error) {
	return f.ListBetween(ctx, dir, "", "")
}

func (f folder) ListBetween(_ context.Context, dir, after, before string) (objects []Object, _ error) {
	entries, err := os.ReadDir(f.path(dir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Name() <= after || before != "" && entry.Name() >= before {
			continue
		}
		info, err := os.Stat(f.path(dir + entry.Name()))
		switch {
		case errors.Is(err, fs.ErrNotExist): // It has just been renamed or deleted.
		case err != nil:
			return nil, err
		case info.IsDir():
			objects = append(objects, Object{Name: dir + entry.Name() + "/"})
		default:
			objects = append(objects, Object{dir + entry.Name(), info.Size()})
		}
	}
	return objects, nil
}

func (f folder) Delete(_ context.Context, name string) error {
	if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if strings.Contains(name, "/") {
		_ = os.Remove(filepath.Dir(f.path(name))) // As in S3, a folder goes with its last object.
	}
	return nil
}
