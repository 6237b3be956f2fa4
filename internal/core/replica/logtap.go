package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
	"github.com/quarrystone/steadyhand/internal/core/recovery/catchup"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/replication/lognotes"
	"github.com/quarrystone/steadyhand/internal/core/serving"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A LogTap reads the applied log for an archiver, from memory or else from the disk, as a donor does for a peer.
// Unlike a peer, an archiver has no say in what is kept, and leaves nothing here between two reads.
type LogTap struct{ r *Replica }

// LogTap returns the replica's.
func (r *Replica) LogTap() LogTap { return LogTap{r} }

// newLogNotes begins with the state that was recovered. By default the notes take 3 MB, and cover a minute at the highest rate of entries.
func newLogNotes(limits *Limits, st *store.Store, now time.Duration) *lognotes.Notes {
	const tailBytesANote = 1 << 10
	notes := lognotes.New(limits.RetainedLogBytes / tailBytesANote)
	if index, _ := st.Applied(); st.Whole() {
		notes.Add(index, lognotes.Note{Revision: st.Revision(), Hash: st.Hash(), At: now}, nil)
	}
	return notes
}

// A LogRead is some consecutive entries. Their data is shared, and is as it was logged.
type LogRead struct {
	Source      *api.LogSource
	After       *api.LogPosition
	Entries     []*api.LoggedEntry
	Level       bool            // no later entry has been applied
	Lineage     lineage.Lineage // as of the last entry applied
	AuthEnabled bool            // as of the last entry applied
}

// Read passes done about a batch of the entries that a request asks for, now or as a later event. The replica must have applied
// all that was committed when the request's position was. Started is the time of day at which the loop's clock was zero.
func (t LogTap) Read(req *api.LogRequest, started time.Duration, done func(LogRead, error)) {
	r := t.r
	read, err := t.describe(req, nil, started)
	if err != nil || read.Level {
		done(read, err)
		return
	}
	after := read.After.Index
	if after >= r.memLog.Base().Index {
		entries, _ := r.memLog.Entries(after+1, r.applied()+1, uint64(r.limits.BatchBytes))
		done(t.describe(req, entries, started))
		return
	}
	span, _, offered := r.archive.Locate(catchup.Want{After: after}, min(r.walQueue.SyncedCommit(), r.memLog.Base().Index))
	if !offered || r.cfg.ReadLog == nil {
		done(LogRead{}, api.ErrLogGone)
		return
	}
	span.Bytes = r.limits.BatchBytes
	r.disk.Queue(diskowner.Backup, span.Bytes, func() {
		r.cfg.ReadLog(span, func(entries []*raftpb.Entry, _ int64, _ error) {
			if len(entries) == 0 { // They have been released meanwhile, or are damaged.
				done(LogRead{}, api.ErrLogGone)
			} else {
				done(t.describe(req, entries, started))
			}
		})
	})
}

// describe checks the request against the state as it is now, and adds their notes to the entries that follow it.
func (t LogTap) describe(req *api.LogRequest, entries []*raftpb.Entry, started time.Duration) (LogRead, error) {
	r := t.r
	position := func(index uint64) *api.LogPosition {
		note, known := r.notes.At(index)
		if !known {
			return nil
		}
		return &api.LogPosition{Index: index, Revision: note.Revision, Hash: note.Hash, UnixMicros: (started + note.At).Microseconds()}
	}
	history := r.summary.Lineage
	read := LogRead{Source: &api.LogSource{ClusterId: r.cfg.ClusterID, History: history.ID(), Ancestry: history.Ancestry()}, After: position(r.applied())}
	switch {
	case r.gate.Stage(r.view()) != serving.Serving || !history.Named() || read.After == nil:
		return LogRead{}, api.ErrNotServing
	case req.After == nil:
	case req.History != history.ID():
		return LogRead{}, api.ErrOtherHistory
	case req.After.Index > r.applied():
		return LogRead{}, api.ErrLogDiffers
	default:
		if read.After = position(req.After.Index); read.After == nil {
			return LogRead{}, api.ErrLogGone
		}
		if read.After.Hash != req.After.Hash {
			return LogRead{}, api.ErrLogDiffers
		}
	}
	for _, e := range entries {
		index := e.GetIndex()
		read.Entries = append(read.Entries, &api.LoggedEntry{Position: position(index), Term: e.GetTerm(), BadTokens: r.notes.BadTokens(index), Data: e.Data})
	}
	read.Lineage, read.AuthEnabled = history, r.summary.Auth.Enabled()
	read.Level = read.After.Index+uint64(len(entries)) == r.applied()
	return read, nil
}
