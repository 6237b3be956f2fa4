package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// segmentBytes is where a segment ends before its time. One is being stored while the next is gathered. Once that is full too,
// the archiver stops reading, and the replicas' own log is the only slack.
const segmentBytes = 64 << 20

// A recording archives one history, from one position, for as long as the log can be followed without a gap.
//
// Three goroutines pass the log along: follow, gather and store. A fourth takes the backups.
type recording struct {
	*Archiver
	replicas    *replicas
	source      *api.LogSource
	from        Position
	backupAfter time.Duration           // until the first
	feeder      atomic.Pointer[replica] // the one that follow reads

	// mu is held while the head is written, so that it never goes back.
	mu         sync.Mutex
	end        Position  // of what has been stored since from
	endLogged  time.Time // the time of that entry itself
	restorable bool      // a backup leads to end; only takeBackup changes it
	newestBase string    // the name of that backup's marker
	claimed    Position  // the newest restorable moment
}

// A batch is what becomes one segment. It may have no entries, and only show that time has passed. It never changes once it is passed on.
type batch struct {
	after uint64
	last  Position
	body  []byte
	// current is a time before which every acknowledged write is in the batch, or in an earlier one.
	current time.Time
}

// run returns why the log could not be followed any further, once all that came has been stored.
func (r *recording) run(ctx context.Context) error {
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	// A signal ends the following, and leaves a little time to store the rest.
	storing, stopStoring := context.WithCancel(context.WithoutCancel(ctx))
	defer stopStoring()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(snapshot.Stall, stopStoring) })()

	pieces, batches, logEnded := make(chan *api.LogPiece), make(chan *batch), make(chan struct{})
	var running sync.WaitGroup
	var err error // set before pieces is closed
	running.Go(func() { r.gather(pieces, batches) })
	running.Go(func() {
		defer close(logEnded)
		for b := range batches {
			if lost := r.checkBase(storing); lost != nil {
				abandon(lost)
				stopStoring()
			}
			r.store(storing, b)
		}
		if errors.Is(err, api.ErrLogGone) {
			r.retry(storing, "recording a gap", func() error { return r.recordGap(storing) })
		}
	})
	running.Go(func() { r.takeBackups(ctx, logEnded) })
	err = r.follow(ctx, pieces)
	close(pieces)
	running.Wait()
	return err
}

// retry calls do until it succeeds, or ctx ends.
func (r *recording) retry(ctx context.Context, doing string, do func() error) {
	for ctx.Err() == nil {
		err := do()
		if err == nil {
			return
		}
		r.Log.Error(doing+" has failed, and will be tried again", "error", err)
		pause(ctx, retryEvery)
	}
}

// follow reads the log from the best replica that will give it. It gives up only if one of them has said that it
// cannot, and none of the others has sent anything.
func (r *recording) follow(ctx context.Context, pieces chan<- *api.LogPiece) error {
	at := r.from.encode()
	for ctx.Err() == nil {
		available, err := r.replicas.ranked(r.feeder.Load())
		failures := []error{err}
		fed := false
		for i := 0; i < len(available) && !fed; i++ {
			fed, at, err = r.followReplica(ctx, available[i], at, pieces)
			failures = append(failures, fmt.Errorf("%s: %w", available[i].endpoint, err))
		}
		switch err := errors.Join(failures...); {
		case ctx.Err() != nil:
		case fed:
			r.Log.Info("leaving a replica", "reason", failures[len(failures)-1])
		case errors.Is(err, api.ErrLogDiffers):
			return errWentBack(positionOf(at))
		case errors.Is(err, api.ErrOtherHistory):
			return api.ErrOtherHistory
		case errors.Is(err, api.ErrLogGone) || isRefusal(err):
			return err
		default:
			r.Log.Warn("no replica gives the log", "reason", err)
			pause(ctx, retryEvery)
		}
	}
	return context.Cause(ctx)
}

// followReplica returns how far it got, and why it stopped.
func (r *recording) followReplica(ctx context.Context, from *replica, at *api.LogPosition, pieces chan<- *api.LogPiece) (fed bool, _ *api.LogPosition, _ error) {
	err := from.stream(ctx, &api.LogRequest{History: r.source.History, After: at}, func(piece *api.LogPiece) error {
		if !fed {
			fed = true
			r.feeder.Store(from)
			r.Log.Info("following a replica", "endpoint", from.endpoint)
		}
		if n := len(piece.Entries); n > 0 {
			at = piece.Entries[n-1].Position
		}
		pieces <- piece
		// A leader is left only once the stream is level, since the followers may lack what came before.
		if _, own, _ := from.state(); r.replicas.bestRank() < own && (own >= slow || piece.CurrentUnixMicros != 0) {
			return errWorse
		}
		return nil
	})
	if !errors.Is(err, errWorse) {
		from.distrust()
	}
	return fed, at, err
}

// gather makes batches of pieces, until those end.
func (r *recording) gather(pieces <-chan *api.LogPiece, batches chan<- *batch) {
	defer close(batches)
	ticker := time.NewTicker(r.FlushEvery)
	defer ticker.Stop()
	var decoder wire.Decoder
	b, due := &batch{after: r.from.Index, last: r.from}, false
	for {
		in, out := pieces, batches
		if len(b.body) >= segmentBytes {
			in = nil
		} else if !due {
			out = nil
		}
		select {
		case piece, more := <-in:
			if !more {
				batches <- b
				return
			}
			b.add(piece, &decoder)
		case <-ticker.C:
			due = true
		case out <- b:
			b, due = &batch{after: b.last.Index, last: b.last, body: make([]byte, 0, len(b.body)*9/8)}, false
		}
	}
}

func (b *batch) add(piece *api.LogPiece, decoder *wire.Decoder) {
	for _, e := range piece.Entries {
		b.last = positionOf(e.Position).seenAt(b.last.Time) // The replicas' clocks differ, and time must not go back.
		unsealTokens(decoder, e.Data)
		b.body = appendEntry(b.body, &api.LoggedEntry{Position: b.last.encode(), Term: e.Term, BadTokens: e.BadTokens, Data: e.Data})
	}
	if piece.CurrentUnixMicros != 0 {
		b.current = time.UnixMicro(piece.CurrentUnixMicros).UTC()
	}
}

// checkBase fails only if the backup that the log follows has gone, as when the folder's disk has been unmounted.
func (r *recording) checkBase(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock() // Retention may remove it as soon as there is a newer one.
	if r.newestBase == "" {
		return nil
	}
	if marker, err := r.open(ctx, r.newestBase); err == nil {
		marker.Close()
	} else if errors.Is(err, ErrDamaged) {
		return err
	}
	return nil
}

// store returns once the batch is in the archive, or ctx has ended.
func (r *recording) store(ctx context.Context, b *batch) {
	if len(b.body) > 0 {
		r.retry(ctx, "storing the log", func() error { return r.putSegment(ctx, b) })
	}
	if ctx.Err() != nil || len(b.body) == 0 && b.current.IsZero() {
		return
	}
	r.mu.Lock()
	// An entry's own time would overstate how fresh the archive is, if it came from a replica that was behind.
	r.end = Position{b.last.Index, b.last.Revision, b.last.Hash, r.end.Time}.seenAt(b.current)
	r.endLogged = b.last.Time
	r.mu.Unlock()
	r.retry(ctx, "storing the log", func() error { return r.publish(ctx) })
}

func (r *recording) putSegment(ctx context.Context, b *batch) error {
	name := nameOf(r.source.History, logKind, b.last, strconv.FormatUint(b.after, 10))
	object := bytes.NewBuffer(make([]byte, 0, len(b.body)*9/8))
	if err := r.Keys.Encrypt(object, func(w io.Writer) error { return writeEnvelope(w, name, b.body) }); err != nil {
		return err
	}
	return r.Bucket.Put(ctx, name, object.Bytes())
}

func (r *recording) stored() Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.end
}

// publish tells the archive and the replicas of the newest restorable moment.
func (r *recording) publish(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.restorable && r.end.Index >= r.claimed.Index {
		r.claimed = r.end
	}
	if err := r.putHead(ctx, r.source.History, Head{r.source.ClusterId, r.source.Ancestry, r.claimed}); err != nil {
		return err
	}
	if r.claimed.Index != 0 {
		r.replicas.report.Store(&api.ArchiveReport{History: r.source.History, Newest: r.claimed.encode(), FlushEvery: int64(r.FlushEvery)})
	}
	return nil
}

// recordGap says that the log stops at the newest restorable moment, if there is one.
func (r *recording) recordGap(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.claimed.Index == 0 {
		return nil
	}
	return r.putMarker(ctx, nameOf(r.source.History, gapKind, r.claimed), nil)
}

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
		if r.removeOld(ctx); err != nil {
			r.Log.Error("a backup has failed, and will be tried again", "error", err, "in", rest)
			wait, rest = rest, min(2*rest, time.Minute) // Each attempt may cost a replica a whole export.
			continue
		}
		r.Log.Info("backup stored", "at", at)
		wait, rest = r.BackupEvery, retryEvery
	}
}

// removeOld counts back from the newest moment, or from now if that is earlier. So neither a cluster that has stopped
// nor one wrong clock takes away the past.
func (r *recording) removeOld(ctx context.Context) {
	r.mu.Lock()
	newest := slices.MinFunc([]time.Time{r.claimed.Time, time.Now()}, time.Time.Compare)
	r.mu.Unlock()
	if newest.IsZero() {
		return
	}
	if err := r.expire(ctx, r.source.History, newest.Add(-r.Keep)); err != nil && ctx.Err() == nil {
		r.Log.Error("old objects cannot be removed", "error", err)
	}
}

func (r *recording) takeBackup(ctx context.Context, logEnded <-chan struct{}) (at Position, err error) {
	available, err := r.replicas.ranked(r.feeder.Load()) // The feeder's link has the log to carry.
	if err != nil {
		return at, err
	}
	from, id := available[0], time.Now().UTC().Format(timeLayout)+"-"+rand.Text()
	err = r.Bucket.Upload(ctx, stateName(r.source.History, id), func(object io.Writer) error {
		return r.Keys.Encrypt(object, func(w io.Writer) (err error) {
			at, err = r.copyBackup(ctx, from, w)
			return err
		})
	})
	if err != nil {
		from.distrust()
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
	r.retry(ctx, "storing a backup", func() error { return r.putMarker(ctx, marker, nil) })
	if ctx.Err() != nil {
		return at, ctx.Err()
	}
	r.mu.Lock()
	if r.restorable, r.newestBase = joined, marker; !joined {
		r.claimed = at
	}
	r.mu.Unlock()
	r.retry(ctx, "storing a backup", func() error { return r.publish(ctx) })
	return at, nil
}

// copyBackup returns the backup's position, with a time by the replica's clock that is after its end.
func (r *recording) copyBackup(ctx context.Context, from *replica, w io.Writer) (Position, error) {
	summary, err := r.Backup(ctx, from.endpoint, w)
	if err != nil {
		return Position{}, fmt.Errorf("%s: %w", from.endpoint, err)
	}
	source, now, err := from.head(ctx)
	if err != nil {
		return Position{}, err
	}
	if source.History != r.source.History {
		return Position{}, fmt.Errorf("%s: %w", from.endpoint, api.ErrOtherHistory)
	}
	hash, err := strconv.ParseUint(summary.StateHash, 16, 64)
	return Position{summary.Index, summary.Revision, hash, now.Time}, err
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
