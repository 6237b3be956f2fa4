package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/pipeline"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/observe/audit"
)

// This file makes a node a service.Maintainer.

const (
	// maxBackups is how many backups clients may be reading at once, each with backupRuns of chunks in memory:
	// one is made while the last is summed and sent.
	maxBackups, backupRuns = 2, 2
	// confirmTimeout is how long a backup waits for a quorum to say that this replica is current.
	confirmTimeout = 3 * time.Second

	moveAttempts = 5
	// moveRest is how long each attempt to move the leader has, and so how seldom writes pause.
	moveRest = time.Second
	// newInOfficeRest is how often a leader that is too new to move is asked again.
	newInOfficeRest = 10 * time.Millisecond
)

var (
	errNewInOffice    = errors.New("the leader is new in office")
	errTooManyBackups = status.Error(codes.ResourceExhausted, "steadyhand: this replica is already sending backups; wait, or ask another")
	errMoveTimeout    = status.Error(codes.Unavailable, "etcdserver: request timed out, leader transfer took too long")
)

func (n *node) Snapshot(ctx context.Context, credential []byte, allowStale bool, w io.Writer) (err error) {
	defer n.auditor.Begin(ctx, "Snapshot", credential, nil)(&err)
	credential = n.resolved(credential)
	permit := func() error { return n.replica.RequireRoot(credential) }
	if err := n.admit(ctx, permit); err != nil {
		return err
	}
	defer n.backups.Add(-1)
	if n.backups.Add(1) > maxBackups {
		return errTooManyBackups
	}
	if allowStale {
		return n.backUp(ctx, w, !n.isCurrent(), permit)
	}
	if err := n.awaitCurrent(ctx); err != nil {
		return err
	}
	return n.backUp(ctx, w, false, permit)
}

// awaitCurrent returns nil once this replica has applied all that was acknowledged before the call.
// It waits while the replica is only slow or behind, and fails if the replica has no quorum.
func (n *node) awaitCurrent(ctx context.Context) error {
	for !n.isCurrent() {
		switch st, _ := n.Status(); {
		case ctx.Err() != nil:
			return status.FromContextError(ctx.Err()).Err()
		case !st.Serving:
			return api.ErrNotServing
		case st.CutOff || st.Leader == 0:
			return api.ErrStaleBackup
		}
	}
	return nil
}

// admit is checkPermit for the start of a call, whose guard may have been answered by a peer. Only current users deny it.
func (n *node) admit(ctx context.Context, permit func() error) error {
	if err := n.checkPermit(ctx, permit); !service.IsDenial(err) {
		return err
	}
	if !n.isCurrent() {
		return api.ErrNotServing
	}
	return n.checkPermit(ctx, permit)
}

func (n *node) checkPermit(ctx context.Context, permit func() error) error {
	permitted := make(chan error, 1)
	return n.await(ctx, func(time.Duration) { permitted <- permit() }, permitted)
}

// isCurrent reports whether this replica has applied all that was acknowledged before the call.
func (n *node) isCurrent() bool {
	answer := make(chan service.Answer, 1)
	for deadline := time.Now().Add(confirmTimeout); time.Now().Before(deadline); {
		n.Submit(&service.Call{
			Command: &api.Command{Op: api.Op_OP_ALARM}, // the cheapest linearizable read; a lack of rights shows only after the wait
			Timeout: max(time.Until(deadline), time.Millisecond),
			Done:    func(a service.Answer) { answer <- a },
		})
		a := <-answer
		if a.Outcome == service.Final || errors.Is(a.Err, api.ErrNotServing) {
			return a.Outcome == service.Final
		}
		time.Sleep(a.RetryAfter)
	}
	return false
}

// backUp calls permit on the loop with each chunk, while the state is as that chunk has it.
func (n *node) backUp(ctx context.Context, w io.Writer, stale bool, permit func() error) (err error) {
	st, _ := n.Status()
	if !st.Serving {
		return api.ErrNotServing
	}
	spool := &spool{out: w, dir: n.cfg.DataDir, room: n.writer.DiskRoom, ask: n.askDisk(ctx, diskowner.Backup)}
	defer func() { err = spool.finish(err) }()
	out := snapshot.NewWriter(spool, snapshot.Origin{
		ClusterID: st.ClusterID, Member: n.cfg.Name, Version: version.String(), Began: time.Now().UTC(),
		Stale: stale, EstimatedBytes: st.StateBytes,
	})
	var cursor store.Cursor
	var summary snapshot.Summary
	fill := func(run *backupRun) (last bool, err error) {
		if err := n.exportRun(ctx, run, cursor, permit); err != nil {
			return false, err
		}
		end := run.chunks[len(run.chunks)-1]
		cursor = end.Next
		return end.Final, nil
	}
	send := func(run *backupRun) error {
		spool.firstBytes = cmp.Or(spool.firstBytes, run.stateBytes+spoolPieceBytes)
		spool.mostBytes = run.stateBytes + store.MaxSessionBytes
		for _, chunk := range run.chunks {
			if chunk.Current {
				summary = run.summary
			}
			if err := out.Append(chunk.Data); err != nil {
				return err
			}
		}
		return nil
	}
	if err := pipeline.Run(backupRuns, fill, send); err != nil {
		return err
	}
	// The last runs may have waited long for their reader.
	if err := n.checkPermit(ctx, permit); err != nil {
		return err
	}
	return out.Finish(summary)
}

// A backupRun is the chunks from one step of the state loop, and what the store was like then.
type backupRun struct {
	chunks     []store.Chunk
	summary    snapshot.Summary // only if a chunk is Current
	stateBytes int64

	buffers [][]byte // of the longest run so far
}

// exportRun fills run. After an error the loops may still be using it.
func (n *node) exportRun(ctx context.Context, run *backupRun, at store.Cursor, permit func() error) error {
	export, done := replica.Export{Cursor: at, Buffers: run.buffers}, make(chan error, 1)
	export.Inspect = func(chunks []store.Chunk, st *store.Store) {
		if slices.ContainsFunc(chunks, func(c store.Chunk) bool { return c.Current }) {
			run.summary = snapshot.Summarize(st)
		}
		run.stateBytes = st.Footprint() + st.HistoryBytes()
	}
	export.Done = func(chunks []store.Chunk, err error) {
		run.chunks = chunks
		for i := len(run.buffers); i < len(chunks); i++ {
			run.buffers = append(run.buffers, chunks[i].Data)
		}
		done <- cmp.Or(err, permit())
	}
	return n.await(ctx, func(time.Duration) { n.replica.Export(export) }, done)
}

// await has the loop do something, and waits for the result. It enters a full inbox, since the
// callers are few and each waits.
func (n *node) await(ctx context.Context, do func(now time.Duration), result <-chan error) error {
	if ctx.Err() == nil && !n.inbox.Force(event{do: do}) {
		return api.ErrNotServing
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (n *node) MoveLeader(ctx context.Context, credential []byte, to uint64) (err error) {
	defer n.auditor.Begin(ctx, "MoveLeader", credential, audit.Details{"to": audit.ID(to)})(&err)
	credential = n.resolved(credential)
	permit := func() error { return n.replica.RequireRoot(credential) }
	if err := n.admit(ctx, permit); err != nil {
		return err
	}
	if !n.moving.CompareAndSwap(false, true) {
		return status.Error(codes.FailedPrecondition, "steadyhand: the leader is already being moved")
	}
	defer n.moving.Store(false)
	result := make(chan error, 1)
	move := func(now time.Duration) {
		err := permit()
		if err == nil && n.replica.NewInOffice(now) {
			err = errNewInOffice
		} else if err == nil {
			err = n.replica.MoveLeader(to, now)
		}
		result <- err
	}
	for attempt := range moveAttempts {
		err := n.await(ctx, move, result)
		for errors.Is(err, errNewInOffice) {
			time.Sleep(newInOfficeRest)
			err = n.await(ctx, move, result)
		}
		// Having lost office to the last attempt, this replica has yet to hear who won.
		if err != nil && (attempt == 0 || !errors.Is(err, rpctypes.ErrGRPCNotLeader)) {
			return err
		}
		if n.awaitLeader(ctx, to) {
			return nil
		}
	}
	return errMoveTimeout
}

func (n *node) awaitLeader(ctx context.Context, leader uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, moveRest)
	defer cancel()
	for {
		st, changed := n.Status()
		if st.Leader == leader {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
