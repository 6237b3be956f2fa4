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
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
)

// An Archiver keeps an archive up to date. All its state is in the archive, so it may be killed at any time.
type Archiver struct {
	Archive
	Cluster clientv3.Config
	// Backup writes a checked backup from one endpoint.
	Backup func(ctx context.Context, endpoint string, w io.Writer) (snapshot.Summary, error)
	// A segment is stored every FlushEvery, and a backup every BackupEvery. Moments stay restorable for Keep.
	FlushEvery, BackupEvery, Keep time.Duration
	// RefusesAuth has it stop rather than archive a cluster whose authentication is on, as it should without encryption.
	RefusesAuth bool
	Log         *slog.Logger
}

// errForeign means that the cluster's log cannot go into this archive.
var errForeign = errors.New("give this cluster an archive of its own")

var errNeedsEncryption = errors.New("authentication is on, and whoever could read this archive could release locks that are held: " +
	"give --encrypt-to, or --allow-unencrypted if only root's holders can read it")

// Run returns nil once ctx has ended. It outlasts failures of the cluster and of the bucket. It gives up if the bucket
// cannot be listed at the start, if its user is refused, or if the archive is of another cluster.
func (a *Archiver) Run(ctx context.Context) error {
	if _, err := a.Bucket.List(ctx, ""); err != nil {
		return err
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replicas := a.watchReplicas(ctx, &watching)
	for {
		r, err := a.begin(ctx, replicas)
		if err == nil {
			err = r.run(ctx)
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errForeign) || isRefusal(err):
			return err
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

// begin finds the cluster's history, and where its archive ends.
func (a *Archiver) begin(ctx context.Context, replicas *replicas) (*recording, error) {
	source, now, err := replicas.head(ctx)
	if err != nil {
		return nil, err
	}
	histories, err := a.Histories(ctx)
	if err != nil {
		return nil, err
	}
	own := &History{ID: source.History}
	for _, h := range histories {
		if h.ID == own.ID {
			own = h
		} else if !related(h.Head.Ancestry, source.Ancestry) {
			return nil, fmt.Errorf("the archive has history %x, of a cluster that this one was not restored from: %w", h.ID, errForeign)
		}
	}
	if err := own.Problems(); err != nil {
		a.Log.Error("the archive has lost some of its past", "error", err)
	}
	r := &recording{Archiver: a, replicas: replicas, source: source, from: now.seenAt(own.last().Time), claimed: own.last()}
	endsInGap := slices.ContainsFunc(own.gaps, func(g gap) bool { return g.from.Index == r.claimed.Index })
	switch span := own.spanAt(r.claimed.Index); {
	case span != nil && !endsInGap:
		newest := span.bases[len(span.bases)-1]
		r.from, r.restorable, r.newestBase = span.Last, true, newest.name
		if _, whole := own.states[newest.state]; whole {
			r.backupAfter = a.BackupEvery - now.Time.Sub(newest.at.Time)
		}
	case now.Index < r.claimed.Index:
		return nil, errWentBack(r.claimed)
	case !endsInGap: // If objects are missing, this keeps that known once the head has moved on.
		if err := r.recordGap(ctx); err != nil {
			return nil, err
		}
	}
	r.end = r.from
	a.Log.Info("archiving", "history", fmt.Sprintf("%x", own.ID), "after", r.from, "resumed", r.restorable)
	if err := r.publish(ctx); err != nil {
		r.removeOld(ctx) // The bucket may be full.
		return nil, err
	}
	return r, nil
}

func errWentBack(archived Position) error {
	return fmt.Errorf("the cluster's log does not pass through %v, which is archived, so all its disks have gone back: %w", archived, errForeign)
}

// head asks the best replica that answers.
func (rs *replicas) head(ctx context.Context) (source *api.LogSource, at Position, _ error) {
	available, err := rs.ranked(nil)
	for _, r := range available {
		if source, at, err = r.head(ctx); err == nil {
			break
		}
	}
	return source, at, err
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
	return a.putMarker(ctx, folderOf(history)+newestName, body)
}
