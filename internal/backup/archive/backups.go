package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// This file is a recording's backups.

// takeBackups begins none after the log has ended. But it finishes one that is under way, or else an archiver that can
// never keep up with the log would have no backups either.
func (r *recording) takeBackups(ctx context.Context, logEnded <-chan struct{}) {
	wait, rest := r.backupAfter, retryEvery
	for {
		if wait > 0 {
			select {
			case <-logEnded:
				return
			case <-time.After(wait):
			}
		}
		at, err := r.takeBackup(ctx, logEnded)
		if ctx.Err() != nil {
			return
		}
		r.askForRetention()
		r.mu.Lock()
		r.backupFailures.note(err != nil)
		r.mu.Unlock()
		if err != nil {
			r.Log.Error("a backup has failed, and will be tried again", "error", err, "in", rest)
			wait, rest = rest, min(2*rest, time.Minute) // Each attempt may cost every replica a whole export.
			continue
		}
		r.Log.Info("backup stored", "at", at)
		wait, rest = r.BackupEvery, retryEvery
	}
}

func (r *recording) takeBackup(ctx context.Context, logEnded <-chan struct{}) (Position, error) {
	began := time.Now().UTC()
	id := began.Format(timeLayout) + "-" + rand.Text()
	at, err := r.uploadBackup(ctx, stateName(r.source.History, id))
	if err != nil {
		return at, err
	}
	joined, kind := r.awaitStored(at.Index, logEnded), startKind
	if joined && r.restorable {
		kind = baseKind
	}
	// If its replica's clock is behind, the backup would pass for an earlier moment, and retention would remove all before it.
	r.mu.Lock()
	at = at.seenAt(r.end.Time).seenAt(r.endLogged)
	r.mu.Unlock()
	marker := nameOf(r.source.History, kind, at, id)
	r.retry(ctx, "storing a backup", func() error { return r.putMarker(ctx, marker, r.Keys.Digest()) })
	if ctx.Err() != nil {
		return at, ctx.Err()
	}
	r.mu.Lock()
	if r.restorable, r.newestBase, r.readable = joined, marker, true; !joined {
		// With no log after it, it is only sure to have the writes from before it began.
		r.claimed, r.claimedLineage = Position{at.Index, at.Revision, at.Hash, began}, nil
	}
	r.mu.Unlock()
	r.publish(ctx)
	return at, nil
}

// uploadBackup asks each replica in turn, until one has given a whole backup.
func (r *recording) uploadBackup(ctx context.Context, name string) (at Position, _ error) {
	available, failures := r.replicas.ranked(r.feeder.Load()) // The feeder's link has the log to carry.
	for _, from := range available {
		err := r.Bucket.Upload(ctx, name, func(object io.Writer) error {
			return r.Keys.Encrypt(object, func(w io.Writer) (err error) {
				at, err = r.copyBackup(ctx, from, w)
				return err
			})
		})
		if err == nil {
			return at, nil
		}
		if failures = errors.Join(failures, err); ctx.Err() != nil || errors.As(err, new(*fs.PathError)) { // No replica can mend the bucket.
			break
		}
	}
	return at, failures
}

// copyBackup returns the backup's position, with a time by the replica's clock that is after its end.
func (r *recording) copyBackup(ctx context.Context, from *replica, w io.Writer) (Position, error) {
	summary, err := r.Backup(ctx, from.endpoint, w)
	if err != nil {
		return Position{}, fmt.Errorf("%s: %w", from.endpoint, err)
	}
	now, err := from.head(ctx)
	if err != nil {
		return Position{}, err
	}
	if now.source.History != r.source.History {
		return Position{}, fmt.Errorf("%s: %w", from.endpoint, api.ErrOtherHistory)
	}
	hash, err := strconv.ParseUint(summary.StateHash, 16, 64)
	return Position{summary.Index, summary.Revision, hash, now.at.Time}, err
}

// awaitStored reports whether the stored log has come to pass through an index.
func (r *recording) awaitStored(index uint64, logEnded <-chan struct{}) bool {
	for ended := false; !ended && r.stored().Index < index; {
		select {
		case <-logEnded:
			ended = true
		case <-time.After(r.FlushEvery / 10):
		}
	}
	return r.from.Index <= index && index <= r.stored().Index
}
