package replica

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/limits/background"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// handOverLasts bounds what a failed move of the leader costs, beyond the network's own delay.
	handOverLasts = 60 * time.Millisecond
	inviteEvery   = 2 * time.Millisecond

	// chunksAnExport is more than a busy state loop applies while a backup's request goes there and back.
	chunksAnExport = 8
)

// maintenance is the work that operators ask for.
type maintenance struct {
	exports   []Export // at most one for each backup, served in turn
	exporting bool     // the state loop has one more

	heir          uint64
	handOverIn    uint64 // the term that is being given up
	handOverUntil time.Duration
	invitedAt     time.Duration
	leaveAfter    bool // the heir is to remove this replica
}

// An Export asks for the next chunks of a backup, as in store.Export. It gets as many as the budget allows, up to chunksAnExport.
type Export struct {
	Cursor  store.Cursor
	Buffers [][]byte // to be used again
	// Inspect, unless nil, is called on the state loop. It may read the store, which, if any chunk
	// is Current, is in the state that the backup will hold.
	Inspect func([]store.Chunk, *store.Store)
	// Done follows on the consensus loop, before any later entry counts as applied. Neither
	// may block, and Done is never called if the replica closes first.
	Done func([]store.Chunk, error)
}

// Export queues a request, which is served at the pace of background work.
func (r *Replica) Export(e Export) { r.maintenance.exports = append(r.maintenance.exports, e) }

func (r *Replica) stepExports() {
	m := &r.maintenance
	if len(m.exports) == 0 || m.exporting || !r.mayWork(background.Backup) {
		return
	}
	e := m.exports[0]
	m.exports[0], m.exports = Export{}, m.exports[1:]
	r.again()
	if r.lifecycle() != lifeServing {
		e.Done(nil, api.ErrNotServing)
		return
	}
	m.exporting = true
	run := &state.ExportRun{Cursor: e.Cursor, ChunkBytes: r.limits.BatchBytes, Buffers: e.Buffers, Inspect: e.Inspect}
	run.Count = min(r.background.Pieces(background.Backup, run.ChunkBytes), chunksAnExport)
	run.Done = func(run *state.ExportRun) {
		m.exporting = false
		for _, chunk := range run.Chunks {
			// A chunk of trimmed records is short, but took as long to make. Each backup has to outrun the writes.
			r.background.Spend(background.Backup, max(len(chunk.Data), run.ChunkBytes/4)/(len(m.exports)+1))
		}
		e.Done(run.Chunks, run.Err)
	}
	r.handoff.start(run)
}

// NewInOffice reports whether this replica leads, and has yet to run the lease clock for a while. A client's request to move
// it should wait, or a series of them could stop that clock: each change loses a moment, and all of a term that has no tick.
func (r *Replica) NewInOffice(now time.Duration) bool {
	return r.role == raft.StateLeader && !r.unfit() && !r.clock.Settled(r.applied(), now)
}

// MoveLeader makes one attempt to hand over to another member. Raft's own way stops all writes
// until that member has caught up or a whole election timeout has passed. Here they pause for
// handOverLasts at most, and only for a member that looks able.
func (r *Replica) MoveLeader(to uint64, now time.Duration) error {
	r.advance(now)
	switch p := r.group.Peer(to); {
	case r.role != raft.StateLeader:
		return rpctypes.ErrGRPCNotLeader
	case to == r.cfg.ID:
		return nil
	case p == nil || p.Learner:
		return rpctypes.ErrGRPCBadLeaderTransferee
	case !p.Present(now) || !p.Confirmed() || p.Report.Unfit || r.health.Slow(to):
		return status.Errorf(codes.FailedPrecondition, "steadyhand: %s cannot lead now: it is unreachable, slow or catching up", p.Name)
	}
	m := &r.maintenance
	m.heir, m.handOverIn, m.invitedAt, m.leaveAfter = to, r.term, group.LongAgo, false
	m.handOverUntil = now + handOverLasts + 4*min(r.health.UsualReply(now), group.HeartbeatInterval)
	return nil
}

// stepHandOver reports whether the leader's log must stand still, so that its heir can have all of it.
func (r *Replica) stepHandOver() bool {
	m := &r.maintenance
	if m.handOverIn != r.term || r.due(m.handOverUntil) {
		return false
	}
	if p := r.group.Peer(m.heir); p != nil && r.due(m.invitedAt+inviteEvery) {
		m.invitedAt = r.now
		r.due(r.now + inviteEvery)
		r.send(p, wire.Log, &wire.Message{Invitation: &wire.Invitation{Term: r.term, LastIndex: r.memLog.Last().Index}})
	}
	return true
}

// receiveInvitation starts an ordinary election, so a late or repeated one is safe.
func (r *Replica) receiveInvitation(p *group.Peer, i *wire.Invitation) {
	if last := r.memLog.Last(); p.ID == r.leader && i.Term == r.term && last.Term == i.Term && last.Index >= i.LastIndex &&
		r.rejoin.Confirmed() && !r.unfit() && r.view().RosterIsRecent() {
		r.campaignNow()
	}
}
