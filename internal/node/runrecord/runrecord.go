// Package runrecord keeps a few bytes for a member's next process on this machine, in a folder that is in memory.
// So they end with the machine's uptime, and no copy of a disk brings back an earlier version of them.
//
// The folder may be shared with other members, other clusters and other users. A file counts only if it is this
// user's alone and begins with its owner's key. Its name ends at random, so that nobody can take it first.
package runrecord

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	// DefaultDir is in memory, and open to every user, on Linux and in its containers.
	DefaultDir = "/dev/shm"

	namePrefix = "steadyhand-run-"
	// A file is a checksum, a length, and that many bytes: the key, a zero, and the record.
	headerBytes = 8
	// abandonedAfter is how long an unused record outlives its data folder, which may only be out of this process's sight.
	abandonedAfter = time.Hour
)

// An Owner is one member in one data folder.
type Owner struct {
	ClusterID, MemberID uint64
	DataDir             string
}

// A File holds one member's record, and is locked while it is open.
type File struct {
	file     *os.File
	contents []byte // as last written
	keyEnd   int
}

// Open returns the owner's file in dir, and the record that it held, if any. It removes abandoned files.
func Open(dir string, owner Owner) (*File, []byte, error) { return OpenFor("", dir, owner) }

// OpenFor is Open for a further file of the same owner, which is known by its subject.
func OpenFor(subject, dir string, owner Owner) (*File, []byte, error) {
	if err := checkInMemory(dir); err != nil {
		return nil, nil, err
	}
	dataDir, err := filepath.Abs(owner.DataDir)
	if err != nil {
		return nil, nil, err
	}
	key := fmt.Sprintf("%x %x %s", owner.ClusterID, owner.MemberID, dataDir)
	file, err := findOrCreate(dir, fmt.Sprintf("%s%.8x-", namePrefix, sha256.Sum256([]byte(key+subject))))
	if err != nil {
		return nil, nil, err
	}
	f := &File{file: file, contents: append(make([]byte, headerBytes), key+"\x00"...)}
	f.keyEnd = len(f.contents)
	foundKey, record := read(file)
	if foundKey != key {
		record = nil
	}
	if err := f.Keep(record); err != nil { // which takes its room
		return nil, nil, errors.Join(err, f.Discard(), f.Close())
	}
	return f, record, nil
}

// Keep replaces the record. After an error the earlier one may remain, and must be discarded.
// It fails if the file has been removed, though writing to it would not.
func (f *File) Keep(record []byte) error {
	var stat syscall.Stat_t
	if err := syscall.Lstat(f.file.Name(), &stat); err != nil {
		return fmt.Errorf("%s: %w", f.file.Name(), err)
	}
	f.contents = append(f.contents[:f.keyEnd], record...)
	body := f.contents[headerBytes:]
	binary.LittleEndian.PutUint32(f.contents, crc32.ChecksumIEEE(body))
	binary.LittleEndian.PutUint32(f.contents[4:], uint32(len(body)))
	_, err := f.file.WriteAt(f.contents, 0)
	return err
}

// Discard leaves no record.
func (f *File) Discard() error {
	_ = os.Remove(f.file.Name()) // It may have another name by now. An empty file is as good as none.
	return f.file.Truncate(0)
}

// Close leaves the record for the next process.
func (f *File) Close() error { return f.file.Close() }

// findOrCreate opens this user's file whose name has a prefix.
func findOrCreate(dir, prefix string) (*os.File, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var candidates []string
	for _, entry := range entries {
		switch path := filepath.Join(dir, entry.Name()); {
		case strings.HasPrefix(entry.Name(), prefix):
			candidates = append(candidates, path)
		case strings.HasPrefix(entry.Name(), namePrefix):
			removeIfAbandoned(path)
		}
	}
	for _, path := range candidates {
		if file, err := openLocked(path); err == nil {
			return file, nil
		}
	}
	created, err := os.CreateTemp(dir, prefix)
	if err != nil {
		return nil, err
	}
	defer created.Close()
	return openLocked(created.Name())
}

func openLocked(path string) (*os.File, error) {
	file, err := openOwn(path)
	if err != nil {
		return nil, err
	}
	if err := lock(file); err != nil {
		return nil, errors.Join(fmt.Errorf("locking %s: %w", path, err), file.Close())
	}
	return file, nil
}

func lock(file *os.File) error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

// openOwn opens a file, if no other user can have written it.
func openOwn(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err != nil || !private(info) {
		return nil, errors.Join(fmt.Errorf("%s is not this user's alone", path), err, file.Close())
	}
	return file, nil
}

func private(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && int(stat.Uid) == os.Geteuid() && info.Mode().IsRegular() && info.Mode().Perm()&0o022 == 0
}

// read returns nothing unless the file is intact.
func read(file *os.File) (key string, record []byte) {
	contents, err := io.ReadAll(file)
	if err != nil || len(contents) < headerBytes {
		return "", nil
	}
	sum, length := binary.LittleEndian.Uint32(contents), binary.LittleEndian.Uint32(contents[4:])
	body := contents[headerBytes:]
	if uint64(length) > uint64(len(body)) || crc32.ChecksumIEEE(body[:length]) != sum {
		return "", nil
	}
	name, record, _ := bytes.Cut(body[:length], []byte{0})
	return string(name), record
}

func removeIfAbandoned(path string) {
	if info, err := os.Lstat(path); err != nil || time.Since(info.ModTime()) < abandonedAfter {
		return
	}
	removeIf(path, func(recorded Owner, _ time.Time, _ []byte) bool {
		_, err := os.Stat(recorded.DataDir)
		return errors.Is(err, fs.ErrNotExist)
	})
}

// Forget removes from dir the records that stopped processes left for a data folder, as a reboot would.
func Forget(dir, dataDir string) {
	dataDir, _ = filepath.Abs(dataDir)
	ForgetIf(dir, func(recorded Owner, _ time.Time, _ []byte) bool { return recorded.DataDir == dataDir })
}

// ForgetIf removes from dir the records of stopped processes that are unwanted, by their owner, the time of their last write or their contents.
func ForgetIf(dir string, unwanted func(recorded Owner, written time.Time, record []byte) bool) {
	paths, _ := filepath.Glob(filepath.Join(dir, namePrefix+"*"))
	for _, path := range paths {
		removeIf(path, unwanted)
	}
}

// removeIf removes a file of this user's that is not in use, if it is unwanted.
func removeIf(path string, unwanted func(Owner, time.Time, []byte) bool) {
	file, err := openOwn(path)
	if err != nil {
		return
	}
	defer file.Close()
	key, record := read(file)
	fields := strings.SplitN(key, " ", 3)
	recorded := Owner{DataDir: fields[len(fields)-1]}
	_, _ = fmt.Sscanf(key, "%x %x", &recorded.ClusterID, &recorded.MemberID) // A broken file is nobody's.
	// The lock comes last, since an owner that found its file locked would start without a record.
	if info, err := file.Stat(); err == nil && unwanted(recorded, info.ModTime(), record) && lock(file) == nil {
		_ = os.Remove(path) // or else the next start tries again
	}
}
