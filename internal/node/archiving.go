package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/core/replica"
)

// This file makes a node a service.LogSource. An archiver's stream is a goroutine that polls the loop, so the loop never waits for it.

const (
	// logPollEvery is how often a stream that is level looks for more. At 60 MB/s it then sends for about 5 ms of a gigabit link.
	logPollEvery = 10 * time.Millisecond
	// logConfirmEvery is how often it asks a quorum whether this replica is current, which also shows the archiver that it is alive.
	logConfirmEvery = 25 * logPollEvery
)

var errTooManyArchivers = status.Error(codes.ResourceExhausted, "steadyhand: this replica is already sending its log to several archivers")

func (n *node) SendLog(ctx context.Context, credential []byte, req *api.LogRequest, send func(*api.LogPiece) error) error {
	audit := n.auditor.Begin(ctx, "ArchiveLog", credential, nil)
	credential = n.resolved(credential)
	permit := func() error { return n.replica.RequireRoot(credential) }
	err := n.admit(ctx, permit)
	if audit(&err); err != nil { // The line does not wait for the stream's end, which may be months away.
		return err
	}
	defer n.logStreams.Add(-1)
	if n.logStreams.Add(1) > 2*maxBackups { // An archiver opens a second stream for a moment after each backup.
		return errTooManyArchivers
	}
	var confirmedAt time.Time
	owed := false // the archiver has yet to be told of confirmedAt
	for first := true; ; first = false {
		if !owed && time.Since(confirmedAt) >= logConfirmEvery {
			if confirmedAt, owed = time.Now(), true; !n.isCurrent() {
				return api.ErrNotServing
			}
		}
		read, err := n.readLog(ctx, req, permit)
		if err != nil {
			return err
		}
		piece := &api.LogPiece{Entries: read.Entries, AuthEnabled: read.AuthEnabled}
		if first {
			piece.Source, piece.After = read.Source, read.After
		}
		if owed && read.Level {
			piece.CurrentUnixMicros, owed = confirmedAt.UnixMicro(), false
			piece.Lineage, _ = read.Lineage.Encode().MarshalVT() // It cannot fail.
		}
		req = &api.LogRequest{History: read.Source.History, After: read.After}
		for _, e := range read.Entries {
			e.Data, req.After = wire.WithoutTokenSecret(e.Data), e.Position
		}
		if err := n.sendPiece(piece, send); err != nil {
			return err
		}
		if read.Level {
			time.Sleep(logPollEvery)
		}
	}
}

// readLog calls permit as of the last entry that it returns, or later.
func (n *node) readLog(ctx context.Context, req *api.LogRequest, permit func() error) (replica.LogRead, error) {
	var read replica.LogRead
	done := make(chan error, 1)
	started := time.Duration(time.Now().UnixNano()) - n.now() // The time of day may have been set since the real start.
	err := n.await(ctx, func(time.Duration) {
		n.replica.LogTap().Read(req, started, func(found replica.LogRead, err error) {
			read = found
			done <- cmp.Or(permit(), err)
		})
	}, done)
	if err != nil {
		return replica.LogRead{}, err
	}
	return read, nil
}

// sendPiece waits behind all other users of the link. The connection is charged again when it writes, so on a full
// link an archiver takes only half of what is spare.
func (n *node) sendPiece(piece *api.LogPiece, send func(*api.LogPiece) error) error {
	if len(piece.Entries) == 0 && piece.CurrentUnixMicros == 0 {
		return nil
	}
	for size := piece.SizeVT(); size > 0 && n.link.Pacing(); {
		size -= n.link.Take(linkowner.Spare, size)
	}
	return send(piece)
}

func (n *node) NoteArchive(ctx context.Context, credential []byte, report *api.ArchiveReport) (*api.ArchiveReportResponse, error) {
	credential = n.resolved(credential)
	if err := n.admit(ctx, func() error { return n.replica.RequireRoot(credential) }); err != nil {
		return nil, err
	}
	st, _ := n.Status()
	n.archiveHealth.Note(report, time.Now())
	notice := &api.Notice{ClusterId: st.ClusterID, HistoryId: st.HistoryID, Serving: st.Serving, Leader: st.Leader, Applied: st.Applied}
	for _, m := range st.Members {
		notice.Members = append(notice.Members, &api.Member{Id: m.ID, ClientUrls: m.ClientURLs, Learner: m.Learner, Standby: m.Standby})
	}
	encoded, err := notice.MarshalVT()
	return &api.ArchiveReportResponse{
		Unrecorded: st.ClusterVersion >= version.Fifth && report.History == st.HistoryID && !n.monitor.latest.Load().Archived,
		Notice:     encoded,
		HasQuorum:  st.Serving && !st.CutOff && st.Leader != 0,
		Slow:       st.Behind || slices.ContainsFunc(st.Members, func(m service.Member) bool { return m.ID == st.MemberID && m.Slow != "" }),
		Leader:     st.Leader == st.MemberID,
	}, err
}

// refuseEarlyArchiveRecord keeps that command out of the log while an older program may have to apply it.
func refuseEarlyArchiveRecord(c *api.Command, clusterVersion uint32) error {
	if c.Op == api.Op_OP_SET_ARCHIVED && clusterVersion < version.Fifth {
		return api.ErrCannotRecordArchive
	}
	return nil
}

// describeArchive returns this replica's vitals of the archive, and what is wrong with it, if anything.
// An archiver may reach only some replicas, so one that has had no report leaves the judgement to a peer that has.
func (n *node) describeArchive(status *service.Status) (_ *api.ArchiveVitals, trouble string) {
	peerHears := slices.ContainsFunc(status.Members, func(m service.Member) bool {
		theirs := m.Vitals.GetArchive()
		return m.ID != status.MemberID && m.VitalsAge < snapshot.Stall && theirs != nil && !theirs.Unheard
	})
	figures := n.monitor.latest.Load()
	n.archiveHealth.Retire(figures.ArchiveRetirements)
	n.archiveHealth.Expect(figures.Archived, peerHears, time.Now())
	v := n.archiveHealth.Vitals(status.HistoryID, time.Now())
	switch {
	case v.GetOverdue():
		trouble = "the archive is over a minute behind, and the archiver's log says why; if it has been stopped for good, run `steadyhand archive retire`"
	case v.GetBackupsFailing():
		trouble = "the archiver's backups are failing, and its log says why"
	}
	return v, trouble
}
