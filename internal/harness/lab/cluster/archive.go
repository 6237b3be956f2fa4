//go:build linux

package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"filippo.io/age"
)

// An Archive is the encrypted folder that `steadyhand archive` keeps during a run.
type Archive struct {
	Bytes int64 // set by RestoreArchive
	// Oldest is the most that its newest restorable moment was behind. Gaps counts those in its log.
	Oldest time.Duration
	Gaps   int

	path, keyFile string
}

// StartArchive returns once the archive has a backup. Its figures are complete when stop returns, which may be called again.
func (c *Cluster) StartArchive(ctx context.Context) (a *Archive, stop func(), _ error) {
	a = &Archive{path: filepath.Join(c.Data, "archive"), keyFile: filepath.Join(c.Data, "archive-key")}
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, nil, err
	}
	log, err := os.Create(filepath.Join(c.Logs, "archiver.log"))
	if err != nil {
		return nil, nil, err
	}
	defer log.Close()
	ctx, cancel := context.WithCancel(ctx)
	args := []string{"archive", "--to", a.path, "--encrypt-to", key.Recipient().String(), "--endpoints", strings.Join(c.Endpoints(), ",")}
	archiver := exec.CommandContext(ctx, c.Helper[0], slices.Concat(args, c.keys.operatorFlags())...)
	archiver.Stderr, archiver.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := errors.Join(os.WriteFile(a.keyFile, []byte(key.String()), 0o600), archiver.Start()); err != nil {
		cancel()
		return nil, nil, err
	}
	begun, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer cancel()
		_ = archiver.Wait() // It is killed, as a disaster would.
	}()
	go func() {
		defer close(ended)
		c.followArchive(ctx, a, begun)
	}()
	select {
	case <-begun:
		return a, func() { cancel(); <-ended }, nil
	case <-ended:
		return nil, nil, fmt.Errorf("the archiver ended before its first backup: see %s", log.Name())
	}
}

// followArchive closes begun once a moment can be restored. It counts each moment's age until it has seen the next.
func (c *Cluster) followArchive(ctx context.Context, a *Archive, begun chan<- struct{}) {
	var newest time.Time
	for wait(ctx, 10*pollInterval) {
		listed, _ := exec.CommandContext(ctx, c.Helper[0], "archive", "list", "--json", "--from", a.path).Output()
		if !newest.IsZero() {
			a.Oldest = max(a.Oldest, time.Since(newest))
		}
		lines := slices.Collect(strings.Lines(string(listed)))
		var span struct{ Last struct{ Time time.Time } }
		if len(lines) == 0 || json.Unmarshal([]byte(lines[len(lines)-1]), &span) != nil {
			continue
		}
		if newest.IsZero() {
			close(begun)
		}
		newest, a.Gaps = span.Last.Time, len(lines)-1
	}
}

// RestoreArchive is Restore for an archive's newest moment. It also returns how long merely reading the archive takes.
func (c *Cluster) RestoreArchive(ctx context.Context, a *Archive) (restore, read time.Duration, err error) {
	began := time.Now()
	err = filepath.WalkDir(a.path, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		n, err := io.Copy(io.Discard, file)
		a.Bytes += n
		return err
	})
	if read = time.Since(began); err == nil {
		restore, err = c.restore(ctx, a.path, "--from", a.path, "--identity", a.keyFile)
	}
	return restore, read, err
}
