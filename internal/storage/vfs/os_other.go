//go:build !linux

package vfs

import (
	"errors"
	"os"
	"syscall"
)

func (f osFile) Sync() error { return f.folder.synced(f.File.Sync()) }

func (f osFile) Flush() error { return f.Sync() }

// StartWriting does nothing here.
func StartWriting(*os.File) {}

// DropCache does nothing here: after a failed sync, reboot before restarting.
func (f osFile) DropCache() error { return nil }

func (o *osFS) Cache(name string, from, to int64) {}

func (f osFile) reserve(from, to int64) error { return errors.ErrUnsupported }

func isRoot() bool { return false }

func (o *osFS) usableBlocks(s *syscall.Statfs_t) uint64 { return uint64(max(s.Bavail, 0)) }
