package node

import (
	"errors"
	"io"
	"os"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const spoolPieceBytes = 256 << 10

var errBackupTooSlow = status.Error(codes.ResourceExhausted,
	"steadyhand: the backup is slower than the writes, and this replica's disk cannot hold the rest of it meanwhile")

// A spool stands between a backup and its reader. A backup ends only by outrunning the writes, so once
// the reader has shown that it cannot, the rest goes to a nameless file as fast as the replica
// makes it, and the reader takes it from there.
type spool struct {
	out  io.Writer
	dir  string
	room func() int64          // on dir's disk
	ask  func(bytes int) error // waits for its turn there

	// These are what a copy of the state takes: as it was at first, and at most now. They are zero until known.
	firstBytes, mostBytes int64
	written               int64

	file    *os.File
	length  atomic.Int64
	grown   chan struct{}
	drained chan struct{}
	failure error // the reader's, once drained
}

func (s *spool) Write(b []byte) (int, error) {
	if s.written += int64(len(b)); s.mostBytes > 0 && s.written > 8*max(s.firstBytes, s.mostBytes) {
		return 0, errBackupTooSlow
	}
	behind := s.firstBytes > 0 && s.written > s.firstBytes*3/2
	// The replica's own checkpoints come first.
	if s.file == nil && (!behind || s.room() < 3*s.mostBytes || s.begin() != nil) {
		return s.out.Write(b)
	}
	select {
	case <-s.drained:
		return 0, s.failure
	default:
	}
	if s.room() < s.mostBytes {
		return 0, errBackupTooSlow
	}
	n, err := pacedWriter{s.file, s.ask}.Write(b)
	vfs.StartWriting(s.file)
	// Small steps keep dirty pages out of the log's way.
	if length := s.length.Add(int64(n)); err == nil && length%(32*spoolPieceBytes) < int64(n) {
		err = s.file.Sync()
	}
	select {
	case s.grown <- struct{}{}:
	default:
	}
	return n, err
}

func namelessFile(dir, prefix string) (*os.File, error) {
	file, err := os.CreateTemp(dir, prefix)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (s *spool) begin() error {
	file, err := namelessFile(s.dir, "backup-")
	if err != nil {
		return err
	}
	s.file, s.grown, s.drained = file, make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(s.drained)
		s.failure = s.drain()
	}()
	return nil
}

func (s *spool) drain() error {
	var at int64
	buffer := make([]byte, spoolPieceBytes)
	for range s.grown {
		for left := s.length.Load() - at; left > 0; left = s.length.Load() - at {
			n, err := s.file.ReadAt(buffer[:min(left, spoolPieceBytes)], at)
			if err == nil {
				_, err = s.out.Write(buffer[:n])
			}
			if at += int64(n); err != nil {
				return err
			}
		}
	}
	return nil
}

// finish waits for the reader to take the rest, unless the backup has failed, and returns how it all went.
func (s *spool) finish(err error) error {
	if s.file == nil {
		return err
	}
	defer s.file.Close()
	if err != nil {
		s.length.Store(0)
	}
	close(s.grown)
	if <-s.drained; err != nil {
		return err
	}
	return s.failure
}
