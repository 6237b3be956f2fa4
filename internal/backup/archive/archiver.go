package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/bucket"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// An Archiver keeps an archive up to date. All its state is in the archive, so it may be killed at any time.
type Archiver struct {
	Archive
	// Cluster says how to reach the replicas, with the certificates as they are now.
	Cluster func() clientv3.Config
	// Backup writes a checked backup from one endpoint.
	Backup func(ctx context.Context, endpoint string, w io.Writer) (snapshot.Summary, error)
	// A segment is stored every FlushEvery, and a backup every BackupEvery. Moments stay restorable for Keep.
	FlushEvery, BackupEvery, Keep time.Duration
	// RefusesAuth has it stop rather than archive a cluster whose authentication is on, as it should without encryption.
	RefusesAuth bool
	Log         *slog.Logger
}

var (
	// errForeign means that the cluster's log cannot go into this archive.
	errForeign  = errors.New("give this cluster an archive of its own")
	errWentBack = fmt.Errorf("all its disks have gone back: %w", errForeign)

	errNeedsEncryption = errors.New("authentication is on, and whoever could read this archive could release locks that are held: " +
		"give --encrypt-to, or --allow-unencrypted if only root's holders can read it")
	errNeedsRestart = errors.New("start the archiver again with other credentials")
	errUnlisted     = errors.New("the store does not list what is written at this URL, so nothing could be restored from it: " +
		"check it for two slashes in a row, or a dot between slashes")
)

// Run returns nil once ctx has ended. It outlasts failures of the cluster and of the bucket. It gives up if the bucket
// cannot be listed, if the cluster or the bucket refuses its credentials, or if the archive is of another cluster.
func (a *Archiver) Run(ctx context.Context) error {
	if _, err := a.Bucket.List(ctx, ""); err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas, retention := a.watchReplicas(ctx, &running), make(chan *recording, 1)
	running.Go(func() { retain(ctx, retention) })
	var refusals failureStreak
	for {
		r := &recording{Archiver: a, replicas: replicas, retention: retention}
		err := r.begin(ctx)
		if err == nil {
			err = r.run(ctx)
		}
		switch refusals.note(errors.Is(err, bucket.ErrCredentials)); {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errForeign) || errors.Is(err, errUnlisted) || errors.Is(err, errNeedsRestart) || isRefusal(err):
			return err
		case refusals.lasting():
			return fmt.Errorf("%w: %w", errNeedsRestart, err)
		case errors.Is(err, api.ErrLogGone):
			a.Log.Error("no replica has the log that comes next, so the archive has a gap, until a new backup", "reason", err)
		default:
			a.Log.Warn("not archiving", "reason", err)
			pause(ctx, retryEvery)
		}
	}
}

// isRefusal reports whether the cluster does not take the archiver for root, or is too confidential for it.
func isRefusal(err error) bool {
	for _, refusal := range []error{rpctypes.ErrGRPCUserEmpty, rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCAuthFailed} {
		if errors.Is(err, refusal) || errors.Is(err, rpctypes.Error(refusal)) {
			return true
		}
	}
	return errors.Is(err, errNeedsEncryption)
}

// begin finds the cluster's history, and where its archive ends. What that costs does not grow with the archive's age.
func (r *recording) begin(ctx context.Context) error {
	now, err := r.replicas.head(ctx)
	if err != nil {
		return err
	}
	r.source = now.source
	own, err := r.findOwnHistory(ctx)
	if err != nil {
		return err
	}
	r.claimed, r.claimedLineage = own.last(), own.Head.Lineage
	if own.headErr != nil {
		err = r.putFirstHead(ctx)
	}
	if err == nil {
		err = r.chooseStart(ctx, own)
	}
	if err != nil {
		if !errors.Is(err, errForeign) {
			r.askForRetention() // The bucket may be full.
		}
		return err
	}
	r.end, r.endLineage = r.from, r.fromLineage
	r.Log.Info("archiving", "history", fmt.Sprintf("%x", own.ID), "after", r.from, "resumed", r.restorable)
	r.publish(ctx)
	return nil
}

// findOwnHistory refuses a cluster that was not restored from those whose histories the archive has.
func (r *recording) findOwnHistory(ctx context.Context) (*History, error) {
	ids, err := r.historyIDs(ctx)
	if err != nil {
		return nil, err
	}
	histories := make([]*History, len(ids))
	for i, id := range ids {
		if histories[i], err = r.readHead(ctx, id); err != nil {
			return nil, err
		}
	}
	if others := unrelated(histories, r.source.Ancestry); len(others) > 0 {
		return nil, fmt.Errorf("the archive has history %x, of a cluster that this one was not restored from: %w", others[0].ID, errForeign)
	}
	own, err := r.history(ctx, r.source.History, func(ctx context.Context, h *History) error {
		if isNew := h.headErr != nil && !slices.Contains(ids, h.ID); isNew {
			return nil
		}
		return r.listRecent(ctx, h)
	})
	if err == nil && own.headErr == nil && !own.listed[headName(own.ID)] {
		return nil, errUnlisted
	}
	return own, err
}

// chooseStart goes on from the archive's end if a backup leads there, and the replicas then check that position's hash.
// Otherwise it begins after a gap, at the log's present end. Nothing ties that to what came before, so it first looks
// for any sign that the cluster has gone back.
func (r *recording) chooseStart(ctx context.Context, own *History) error {
	now, err := r.replicas.head(ctx) // The log has moved on during the listing, and another archiver may have stored some of that.
	if err != nil {
		return err
	} else if now.source.History != own.ID {
		return api.ErrOtherHistory
	}
	endsInGap := slices.ContainsFunc(own.gaps, func(g gap) bool { return g.from.Index == r.claimed.Index && !g.parted })
	if span := own.spanAt(r.claimed.Index); span != nil && !endsInGap {
		newest := span.bases[len(span.bases)-1]
		r.from, r.fromLineage, r.restorable, r.newestBase = span.Last, r.claimedLineage, true, newest.name
		digest, err := r.readMarker(ctx, newest.name)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		if _, whole := own.states[newest.state]; whole && bytes.Equal(digest, r.Keys.Digest()) {
			r.readable, r.backupAfter = true, r.BackupEvery-now.at.Time.Sub(newest.at.Time)
		}
		return nil
	}
	r.from, r.fromLineage = now.at.seenAt(r.claimed.Time), now.lineage
	switch {
	case slices.ContainsFunc(own.gaps, func(g gap) bool { return g.from.Index == r.claimed.Index && g.parted }):
		return wentBackFrom(r.claimed)
	case now.at.Index < r.claimed.Index || parted(own.Head.Lineage, now.lineage):
		return errors.Join(wentBackFrom(r.claimed), r.recordGap(ctx, partedSuffix))
	case !endsInGap: // If objects are missing, this keeps that known once the head has moved on.
		return r.recordGap(ctx)
	}
	return nil
}

// parted reports whether two encoded lineages show different entries at one index. An empty one shows nothing.
func parted(a, b []byte) bool {
	var first, second wire.Lineage
	return first.UnmarshalVTUnsafe(a) == nil && second.UnmarshalVTUnsafe(b) == nil &&
		lineage.Compare(lineage.Decode(&first), lineage.Decode(&second)) == lineage.Parted
}

func wentBackFrom(archived Position) error {
	return fmt.Errorf("the cluster's log does not pass through %v, which is archived, so %w", archived, errWentBack)
}

// putFirstHead also checks that a restore would find it. Some stores tidy the names that they are given, but not the prefix of a listing.
func (r *recording) putFirstHead(ctx context.Context) error {
	id := r.source.History
	if err := r.putHead(ctx, id, r.head()); err != nil {
		return err
	}
	objects, err := r.Bucket.ListBetween(ctx, folderOf(id), afterSegments, "")
	if err == nil && !slices.ContainsFunc(objects, func(o bucket.Object) bool { return o.Name == headName(id) }) {
		return errUnlisted
	}
	return err
}

func (a Archive) putMarker(ctx context.Context, name string, body []byte) error {
	var object bytes.Buffer
	_ = writeEnvelope(&object, name, body) // A buffer cannot fail.
	return a.Bucket.Put(ctx, name, object.Bytes())
}

func (a Archive) putHead(ctx context.Context, history uint64, head Head) error {
	body, err := json.Marshal(head)
	if err != nil {
		return err
	}
	return a.putMarker(ctx, headName(history), body)
}
