package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/bucket"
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
	fromLineage []byte
	backupAfter time.Duration           // until the first
	feeder      atomic.Pointer[replica] // the one that follow reads
	abandon     func(error)             // ends the recording at once
	retention   chan<- *recording       // see retain

	// mu is held while the head is written, so that it never goes back.
	mu             sync.Mutex
	end            Position  // of what has been stored since from
	endLogged      time.Time // the latest time of any of those entries
	endLineage     []byte    // as of end, or a little earlier
	restorable     bool      // a backup leads to end; only takeBackup changes it
	newestBase     string    // the name of that backup's marker
	readable       bool      // the newest backup is whole, and encrypted to the present keys
	claimed        Position  // the newest restorable moment
	claimedLineage []byte
	headFailing    bool
	backupFailures failureStreak
}

// A batch is what becomes one segment. It may have no entries, and only show that time has passed. It never changes once it is passed on.
type batch struct {
	after uint64
	last  Position
	body  []byte
	// current is a time before which every acknowledged write is in the batch, or in an earlier one.
	current time.Time
	lineage []byte    // as of that time
	latest  time.Time // of any entry so far
}

// run returns why the log could not be followed any further, once all that came has been stored.
func (r *recording) run(ctx context.Context) error {
	ctx, abandon := context.WithCancelCause(ctx)
	defer abandon(nil)
	// A signal ends the following, and leaves a little time to store the rest.
	storing, stopStoring := context.WithCancel(context.WithoutCancel(ctx))
	defer stopStoring()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(snapshot.Stall, stopStoring) })()
	r.abandon = func(cause error) {
		abandon(cause)
		stopStoring()
	}

	pieces, batches, logEnded := make(chan *api.LogPiece), make(chan *batch), make(chan struct{})
	var running sync.WaitGroup
	var err error // set before pieces is closed
	running.Go(func() { r.gather(pieces, batches) })
	running.Go(func() {
		defer close(logEnded)
		for b := range batches {
			if lost := r.checkBase(storing); lost != nil {
				r.abandon(lost)
			}
			r.store(storing, b)
		}
		if errors.Is(err, api.ErrLogGone) {
			r.retry(storing, "recording a gap", func() error { return r.recordGap(storing) })
		} else if errors.Is(err, errWentBack) {
			r.retry(storing, "recording that the cluster has gone back", func() error { return r.recordGap(storing, partedSuffix) })
			r.abandon(err)
		}
	})
	running.Go(func() { r.takeBackups(ctx, logEnded) })
	err = r.follow(ctx, pieces)
	close(pieces)
	running.Wait()
	return err
}

// retry calls do until it succeeds, or ctx ends. It ends the recording if only new credentials can help.
func (r *recording) retry(ctx context.Context, doing string, do func() error) {
	var refusals failureStreak
	for ctx.Err() == nil {
		err := do()
		if err == nil {
			return
		}
		if refusals.note(errors.Is(err, bucket.ErrCredentials)); refusals.lasting() {
			r.abandon(fmt.Errorf("%w: %w", errNeedsRestart, err))
		}
		r.askForRetention() // The bucket may be full.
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
			return wentBackFrom(positionOf(at))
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
		if r.replicas.shouldLeave(from, piece.CurrentUnixMicros != 0) {
			return errWorse
		}
		return nil
	})
	if !errors.Is(err, errWorse) {
		r.replicas.distrust(from)
	}
	return fed, at, err
}

// gather makes batches of pieces, until those end.
func (r *recording) gather(pieces <-chan *api.LogPiece, batches chan<- *batch) {
	defer close(batches)
	ticker := time.NewTicker(r.FlushEvery)
	defer ticker.Stop()
	var decoder wire.Decoder
	b, due := &batch{after: r.from.Index, last: r.from, lineage: r.fromLineage}, false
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
			b, due = &batch{after: b.last.Index, last: b.last, lineage: b.lineage, latest: b.latest, body: make([]byte, 0, len(b.body)*9/8)}, false
		}
	}
}

func (b *batch) add(piece *api.LogPiece, decoder *wire.Decoder) {
	now := time.Now()
	for _, e := range piece.Entries {
		decoder.Reset()
		decoded := decodeEntry(decoder, e.Data)
		b.last = Position{e.Position.Index, e.Position.Revision, e.Position.Hash, b.timeOf(e, decoded, now)}
		b.latest = b.last.seenAt(b.latest).Time
		unsealTokens(decoded)
		b.body = appendEntry(b.body, &api.LoggedEntry{Position: b.last.encode(), Term: e.Term, BadTokens: e.BadTokens, Data: e.Data})
	}
	if piece.CurrentUnixMicros != 0 {
		b.current, b.lineage = time.UnixMicro(piece.CurrentUnixMicros).UTC(), piece.Lineage
	}
}

// clockTolerance is how far a leader's clock may be ahead of the archiver's, and still date its entries.
const clockTolerance = time.Second

// timeOf dates the next entry. That is by its leader's clock if possible, so that it is the same whichever replica
// sends it, and whenever. Otherwise it is by when the sender applied it, and a restore can tell: see Plan.noteExcluded.
func (b *batch) timeOf(logged *api.LoggedEntry, e *wire.Entry, now time.Time) time.Time {
	proposed := time.UnixMicro(e.GetProposedMicros()).UTC()
	switch {
	case e.GetProposedMicros() != 0 && proposed.Sub(now) <= clockTolerance:
		return proposed
	case e == nil || e.Tag != 0 && e.Change == nil: // A new leader's first entry has no time, and no write.
		return b.last.Time
	}
	return positionOf(logged.Position).seenAt(b.last.Time).Time // The replicas' clocks differ, and time must not go back.
}

// checkBase fails only if the backup that the log follows has gone or is damaged, as when the folder's disk has been unmounted.
func (r *recording) checkBase(ctx context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock() // Retention may remove it as soon as there is a newer one.
	if r.newestBase == "" {
		return nil
	}
	if _, err := r.readMarker(ctx, r.newestBase); errors.Is(err, ErrDamaged) {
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
	r.endLogged, r.endLineage = b.latest, b.lineage
	r.mu.Unlock()
	r.publish(ctx)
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

// publish tells the archive and the replicas of the newest restorable moment. A restore finds that moment by the
// segments' names, and the head only shows whether any are missing. So a head that cannot be replaced holds up nothing.
func (r *recording) publish(ctx context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.restorable && r.end.Index >= r.claimed.Index {
		r.claimed, r.claimedLineage = r.end, r.endLineage
	}
	err := r.putHead(ctx, r.source.History, r.head())
	if err != nil && !r.headFailing && ctx.Err() == nil {
		r.Log.Error("the object named newest cannot be replaced, so the loss of later objects would go unnoticed", "error", err)
	}
	r.headFailing = err != nil
	report := &api.ArchiveReport{History: r.source.History, FlushEvery: int64(r.FlushEvery), BackupsFailing: r.backupFailures.lasting()}
	if r.readable {
		report.Newest = r.claimed.encode()
	}
	r.replicas.report.Store(report)
}

func (r *recording) head() Head {
	return Head{r.source.ClusterId, r.source.Ancestry, r.claimed, r.claimedLineage}
}

// recordGap says that the log stops at the newest restorable moment, if there is one. It may add why.
func (r *recording) recordGap(ctx context.Context, why ...string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.claimed.Index == 0 {
		return nil
	}
	return r.putMarker(ctx, nameOf(r.source.History, gapKind, r.claimed, why...), nil)
}

// A failureStreak times the failures that have come in a row.
type failureStreak struct{ since time.Time }

func (s *failureStreak) note(failed bool) {
	if !failed {
		s.since = time.Time{}
	} else if s.since.IsZero() {
		s.since = time.Now()
	}
}

// lasting reports whether it has gone on for longer than a restart of the store or of a replica would explain.
func (s *failureStreak) lasting() bool { return !s.since.IsZero() && time.Since(s.since) > time.Minute }
