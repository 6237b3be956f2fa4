package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
)

const (
	// backupRetry is the pause after a scheduled backup has failed, unless the next is sooner.
	backupRetry = time.Minute
	// backupFolderWait is how long a start or a stop waits for the folder, which may be a mount that hangs.
	backupFolderWait = 2 * time.Second
)

// A BackupSchedule has a replica save backups by itself, if Dir is set.
type BackupSchedule struct {
	Dir   string
	Every time.Duration
	Keep  int

	beforeUse func() // lets a test hang the folder
}

func (b BackupSchedule) check() error {
	switch err := snapshot.CheckPath(b.Dir); {
	case b.Dir == "":
		return nil
	case err != nil:
		return fmt.Errorf("--backup-dir: %w", err)
	case b.Every < time.Second:
		return errors.New("--backup-interval must be at least a second")
	case b.Keep < 1:
		return errors.New("--backup-keep must be at least 1")
	}
	return nil
}

// prepareBackups fails at the founding of a cluster of one, rather than at the first backup, if that could not work.
// Otherwise others may be waiting for the replica, even one whose disk is empty, so it starts without the folder.
func (n *node) prepareBackups(firstRun, alone bool) error {
	if n.cfg.Backups.Dir == "" {
		return nil
	}
	n.firstRun = firstRun
	var err error
	if n.backupFolder, err = snapshot.NewFolder(n.cfg.Backups.Dir, n.cfg.DataDir); err != nil {
		return fmt.Errorf("--backup-dir: %w", err)
	}
	prepared := make(chan error, 1)
	go func() { prepared <- n.prepareShelf() }()
	select {
	case err := <-prepared:
		if err != nil && firstRun && alone {
			return fmt.Errorf("--backup-dir: %w", err)
		}
		prepared <- err
	case <-time.After(backupFolderWait):
		n.log.Error("--backup-dir does not answer, and no backup will be saved until it does", "folder", n.cfg.Backups.Dir)
	}
	n.shelfPrepared = prepared
	return nil
}

// runBackups returns soon after ctx ends, even if a backup is stuck in its folder.
func (n *node) runBackups(ctx context.Context) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if n.cfg.Backups.Dir != "" && n.awaitShelf(ctx) && n.awaitHistory(ctx) {
			n.backUpOnSchedule(ctx)
		}
	}()
	<-ctx.Done()
	select {
	case <-ended:
	case <-time.After(backupFolderWait):
		n.log.Error("--backup-dir does not answer; stopping without it", "folder", n.cfg.Backups.Dir)
	}
}

// awaitShelf reports whether the folder became usable before ctx ended.
func (n *node) awaitShelf(ctx context.Context) bool {
	for err := <-n.shelfPrepared; err != nil; err = n.prepareShelf() {
		n.log.Error("--backup-dir cannot be used, and will be tried again", "error", err)
		select {
		case <-ctx.Done():
			return false
		case <-time.After(min(n.cfg.Backups.Every, backupRetry)):
		}
	}
	return true
}

// awaitHistory reports whether the replica began to serve, and so knew which backups are its own, before ctx ended.
func (n *node) awaitHistory(ctx context.Context) bool {
	for {
		st, changed := n.Status()
		if st.Serving && st.HistoryID != 0 {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-changed:
		}
	}
}

func (n *node) prepareShelf() (err error) {
	n.backupHealth.Progress(time.Now())
	defer func() { n.backupHealth.End(time.Time{}, err) }()
	if n.cfg.Backups.beforeUse != nil {
		n.cfg.Backups.beforeUse()
	}
	if err := n.backupFolder.Check(); err != nil {
		return err
	}
	return n.shelf().Prepare()
}

// shelf has the history in its names, so that a new cluster's backups never push out an old one's. The
// cluster's ID would not do, since the same flags found an empty cluster with the same one.
func (n *node) shelf() snapshot.Shelf {
	st, _ := n.Status()
	return snapshot.Shelf{
		Dir: n.cfg.Backups.Dir, Keep: n.cfg.Backups.Keep,
		Prefix: fmt.Sprintf("%s-%x-", url.PathEscape(n.cfg.Name), st.ClusterID), History: st.HistoryID,
	}
}

// nextBackup spreads the members over the interval. It goes by the time of day, so restarts do
// not put a backup off.
func nextBackup(now time.Time, every time.Duration, st *service.Status) time.Time {
	rank := slices.IndexFunc(st.Members, func(m service.Member) bool { return m.ID == st.MemberID })
	offset := every / time.Duration(max(len(st.Members), 1)) * time.Duration(max(rank, 0))
	return now.Add(-offset).Truncate(every).Add(offset + every)
}

// missedTurn reports whether the earlier runs have left no backup, or none since the latest turn.
// Their failures are forgotten, so otherwise a restart would hide them for a whole interval, and regular restarts for ever.
func (n *node) missedTurn() bool {
	n.backupHealth.Progress(time.Now())
	newest, err := n.shelf().Newest()
	n.backupHealth.End(newest, err)
	if newest.IsZero() {
		return err != nil || !n.firstRun
	}
	st, _ := n.Status()
	turn := nextBackup(newest.Add(time.Second), n.cfg.Backups.Every, st) // A file's name lacks the fraction of its second.
	missed := turn.Before(time.Now())
	if missed {
		n.backupHealth.Expect(turn)
	}
	return missed
}

func (n *node) backUpOnSchedule(ctx context.Context) {
	failed := n.missedTurn() && !n.attemptBackup(ctx)
	for {
		st, _ := n.Status()
		wait := time.Until(nextBackup(time.Now(), n.cfg.Backups.Every, st))
		if failed {
			wait = min(wait, backupRetry)
		}
		n.backupHealth.Expect(time.Now().Add(wait))
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
			failed = !n.attemptBackup(ctx)
		}
	}
}

// attemptBackup saves a backup, and logs and notes how that ended.
func (n *node) attemptBackup(ctx context.Context) (saved bool) {
	began := time.Now()
	n.backupHealth.Progress(began)
	path, err := n.saveBackup(ctx, began)
	switch {
	case path == "" && ctx.Err() != nil:
	case path == "":
		n.backupHealth.End(time.Time{}, err)
		n.log.Error("a scheduled backup failed, and will be tried again", "error", err)
	case err != nil:
		n.backupHealth.End(began, fmt.Errorf("old ones cannot be removed: %w", err))
		n.log.Error("a backup was saved, but old ones cannot be removed", "file", path, "error", err)
	default:
		n.backupHealth.End(began, nil)
		n.log.Info("backup saved", "file", path, "took", time.Since(began))
	}
	return path != ""
}

var errUnconfirmedBackup = errors.New("no quorum confirms that this replica is up to date")

func (n *node) saveBackup(ctx context.Context, at time.Time) (path string, err error) {
	defer n.auditor.Begin(ctx, "ScheduledBackup", nil, nil)(&err)
	if n.cfg.Backups.beforeUse != nil {
		n.cfg.Backups.beforeUse()
	}
	if err := n.backupFolder.Check(); err != nil {
		return "", err
	}
	shelf := n.shelf()
	return shelf.Add(at, func(w io.Writer) error {
		// A replica that is cut off would otherwise replace its good backups with stale ones.
		if shelf.History == 0 || n.awaitCurrent(ctx) != nil {
			return errUnconfirmedBackup
		}
		if err := n.backupFolder.Note(); err != nil {
			n.log.Warn("the backups' disk cannot be noted in the data folder", "error", err)
		}
		if !n.backupFolder.Apart {
			w = pacedWriter{w, n.askDisk(ctx, diskowner.Backup)}
		}
		return n.backUp(ctx, n.backupHealth.Follow(w), false, func() error { return nil })
	})
}

// backupTrouble says what is wrong with the scheduled backups, or returns "". It does not touch their folder.
func (n *node) backupTrouble() string { return n.backupHealth.Trouble(time.Now(), n.cfg.Backups.Every) }
