package sim

import (
	"bytes"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// entryOverhead is what the replica's limits count for an entry beside its data.
const entryOverhead = 128

// The ledger sees all that replicas write, sync, send and apply, and none of their insides.
// It finds a broken rule when it is broken, where a client might need luck to notice.
type ledger struct {
	c         *Cluster
	entries   map[wal.Position]*entry // all that were ever logged
	committed []*entry                // by index
	store     *store.Store            // with those applied
	leaders   map[uint64]*process     // by term
	rosters   []*wire.Roster          // the founders, and all that were committed
	closed    bool
}

type entry struct {
	wal.Position
	data      []byte
	previous  *entry
	total     int        // bytes in the log up to here
	durableOn uint       // a bit for each machine that has ever synced it
	hash      uint64     // of the state after it, once committed
	tokens    tokenCheck // likewise
}

// A witness is what the ledger knows of one process.
type witness struct {
	log       []*entry  // by index; nil where it is not known
	durable   wal.State // on its disk
	backlog   int
	mustReach uint64 // the index to apply before it may vote or answer
	intact    bool   // it has a record, and has forgotten nothing, so it may vote sooner
	resumed   bool   // it has reported that it does
	applied   uint64
	furthest  uint64       // that it has applied; copying the whole state starts again from nothing
	invitedIn []uint64     // the terms of the unanimous elections that it was asked into
	roster    *wire.Roster // the latest of its own that has been checked
	donor     uint64       // of the state that it is copying
	fetch     fetchSeen
}

func (w *witness) put(e *entry) {
	w.log = append(w.log, make([]*entry, max(0, int(e.Index)-len(w.log)))...)
	w.log = append(w.log[:e.Index], e)
}

func (l *ledger) start(c *Cluster) {
	origin := &entry{}
	*l = ledger{c: c, entries: map[wal.Position]*entry{{}: origin}, committed: []*entry{origin}, store: store.New(), leaders: map[uint64]*process{}}
	l.rosters = []*wire.Roster{c.founders}
	origin.hash = l.store.Hash()
}

func (l *ledger) started(p *process, from datadir.Recovered, trustDisk bool) {
	if l.closed {
		return
	}
	w := &p.witness
	w.durable = from.State
	if !trustDisk || !from.State.NoKnownLoss {
		w.mustReach = uint64(len(l.committed))
	}
	w.put(l.find(p, from.Base))
	l.extend(p, from.Entries)
	w.intact = p.record != nil && p.promises.keptBy(from.State.Term, w.log[len(w.log)-1], l.committed)
	for e := w.log[len(w.log)-1]; e != nil && int(e.Index) >= len(l.committed); e = e.previous {
		e.durableOn |= 1 << p.index
	}
	l.stepped(p)
}

func (l *ledger) find(p *process, at wal.Position) *entry {
	e := l.entries[at]
	if e == nil {
		l.c.fail("one entry an index", "%s is at %v, which nobody logged", p.name, at)
	}
	return e
}

func (l *ledger) extend(p *process, entries []*raftpb.Entry) {
	for _, logged := range entries {
		at := wal.PositionOf(logged)
		e, previous := l.entries[at], p.witness.log[at.Index-1]
		if e == nil {
			e = &entry{Position: at, data: bytes.Clone(logged.Data), previous: previous, total: previous.total + len(logged.Data) + entryOverhead}
			l.entries[at] = e
		}
		if e.previous != previous || !bytes.Equal(e.data, logged.Data) {
			l.c.fail("one entry an index", "%s logged a second entry at %v", p.name, at)
		}
		if int(at.Index) < len(p.witness.log) {
			l.c.Reached["log suffix replaced"]++
			// An entry that a majority has stored may be committed already, though nobody has applied it.
			if replaced := p.witness.log[at.Index]; !l.majority(func(m *Machine) bool { return replaced.durableOn>>m.index&1 != 0 }) {
				p.promises.noteLogged(e, p.witness.log, l.committed)
			}
		}
		p.witness.put(e)
	}
}

func recordBytes(r wal.Record) (n int) {
	for _, e := range r.Entries {
		n += len(e.Data) + entryOverhead
	}
	return n
}

// slack is by how much a queue may pass its limit: what was admitted while it was just below.
func (l *ledger) slack() int {
	limits := l.c.cfg.Limits
	return limits.WindowBytes + 4*(limits.BatchBytes+l.c.cfg.Load.ValueBytes)
}

func (l *ledger) logged(p *process, r wal.Record) {
	if l.closed {
		return
	}
	w := &p.witness
	if r.Reset != nil {
		l.c.Reached["log reset to copied state"]++
		w.put(l.find(p, *r.Reset))
	}
	l.extend(p, r.Entries)
	limit := l.c.cfg.Limits.BacklogBytes
	if w.backlog += recordBytes(r); w.backlog > limit+l.slack() {
		l.c.fail("bounded queues", "%s has %d bytes waiting for its log, against a limit of %d", p.name, w.backlog, limit)
	} else if w.backlog >= limit*3/4 {
		l.c.Reached["backlog near its limit"]++
	}
}

func (l *ledger) synced(p *process, records []wal.Record) {
	if l.closed {
		return
	}
	p.mended = p.flips
	for _, r := range records {
		for _, e := range r.Entries {
			l.entries[wal.PositionOf(e)].durableOn |= 1 << p.index
		}
		if p.witness.backlog -= recordBytes(r); r.State != nil {
			p.witness.durable = *r.State
		}
	}
}

func (l *ledger) chunkQueued(p *process) {
	// A chunk may be as little as half full, and a window may be asked for when one is queued.
	if limits := l.c.cfg.Limits; len(p.chunks) > 8+4*limits.FetchBytes/limits.BatchBytes {
		l.c.fail("bounded queues", "%s has %d chunks waiting for its disk", p.name, len(p.chunks))
	}
}

// stepped checks the state of a process after a turn of its loop.
func (l *ledger) stepped(p *process) {
	if l.closed {
		return
	}
	w, s := &p.witness, p.status
	if s.Leader == p.id {
		l.leads(p, s.Term)
	}
	if index, term := p.store.Applied(); p.store.Whole() && index != w.applied {
		e := l.find(p, wal.Position{Index: index, Term: term})
		l.commit(e)
		if w.applied, w.furthest = index, max(w.furthest, index); l.committed[index] != e {
			l.c.fail("one entry an index", "%s applied %v, where %v was committed", p.name, e.Position, l.committed[index].Position)
		}
		if p.store.Hash() != e.hash && !p.tainted {
			l.c.fail("equal states", "%s has the wrong state at %v", p.name, e.Position)
		}
		if tokenCheckOf(p.store) != e.tokens && !p.tainted {
			l.c.fail("equal states", "%s seals its tokens with the wrong secret at %v", p.name, e.Position)
		}
	}
	p.noteDeleting("step ends")
	l.checkRoster(p)
	if s.Serving {
		l.requireCurrent(p, "serves")
		if s.HistoryID == 0 {
			l.c.fail("one history", "%s serves, and cannot tell its clients which history", p.name)
		}
		p.lost = false
		p.promises.votedIn = min(p.promises.votedIn, w.durable.Term) // a forgotten vote can decide nothing now
	}
}

func (l *ledger) leads(p *process, term uint64) {
	if earlier := l.leaders[term]; earlier == nil {
		l.leaders[term] = p
	} else if earlier != p {
		l.c.fail("one leader a term", "%s leads term %d, as a run of %s did", p.name, term, earlier.name)
	}
}

// requireCaughtUp holds a restarted replica to having applied something that was committed
// after it started, and so everything that it may have forgotten, unless that is nothing.
func (l *ledger) requireCaughtUp(p *process, does string) {
	if !p.witness.intact {
		l.requireIndex(p, p.witness.furthest, does)
	}
}

// requireCurrent is for what needs the store as well as the log: it is not enough to have
// caught up once, if a whole copy has emptied the store since.
func (l *ledger) requireCurrent(p *process, does string) { l.requireIndex(p, p.witness.applied, does) }

func (l *ledger) requireIndex(p *process, seen uint64, does string) {
	if index, _ := p.store.Applied(); max(index, seen) < p.witness.mustReach {
		l.c.fail("catch up first", "%s %s at index %d, but %d were committed before it started", p.name, does, index, p.witness.mustReach-1)
	}
}

// commit notes that somebody has applied the log up to last.
func (l *ledger) commit(last *entry) {
	var fresh []*entry
	for e := last; int(e.Index) >= len(l.committed); e = e.previous {
		fresh = append(fresh, e)
	}
	for _, e := range slices.Backward(fresh) {
		if e.previous != l.committed[e.Index-1] {
			l.c.fail("one entry an index", "%v was committed after %v, and so was %v", e.previous.Position, e.previous.previous.Position, l.committed[e.Index-1].Position)
		}
		if !l.majority(func(m *Machine) bool { return e.durableOn>>m.index&1 != 0 }) {
			l.c.fail("durable on a majority", "%v was applied when durable on machines %b, with the voters %x", e.Position, e.durableOn, members.Voters(l.roster()))
		}
		decoded, head := new(wire.Entry), l.store.Head()
		if err := decoded.UnmarshalVTUnsafe(e.data); err != nil {
			panic(err)
		}
		l.store.Apply(e.Index, e.Term, decoded, func(_ *wire.Batch, _ int, result store.Result) {
			if result.Err == store.ErrDeferred {
				l.c.Reached["command deferred"]++
			}
		})
		e.hash, e.tokens, l.committed = l.store.Hash(), tokenCheckOf(l.store), append(l.committed, e)
		if l.store.ClusterVersion() >= version.Fourth && !e.tokens.hasSecret {
			l.c.fail("access", "tokens have no secret at %v, so a backup is enough to make one", e.Position)
		}
		l.noteRoster(l.store.Roster())
		for l.store.Deleting() {
			l.store.CollectGarbage(math.MaxInt32) // which frees nothing meanwhile
		}
		for change := range l.store.Changes(head) {
			l.c.clients.noteChange(change)
		}
	}
}

func (l *ledger) received(p *process, m *wire.Message) {
	if m.Detour.GetMessage() != nil && m.Detour.To == p.id {
		m = m.Detour.Message
	}
	if m.Raft.GetUnanimous() {
		p.witness.invitedIn = append(p.witness.invitedIn, m.Raft.Term)
	}
}

func (l *ledger) sent(p *process, to uint64, m *wire.Message) {
	l.followCredit(p, to, m)
	switch w := &p.witness; {
	case l.closed:
	case m.Detour != nil && m.Detour.From == p.id:
		l.c.Reached["message sent by a detour"]++
		l.sent(p, m.Detour.To, m.Detour.Message)
	case m.Raft != nil:
		l.sentRaft(p, to, m.Raft)
	case m.Report != nil:
		l.sentReport(p, to, m.Report)
	case m.Piece != nil && m.Piece.End != wire.Piece_END_NONE:
		l.c.Reached["piece "+m.Piece.End.String()]++
	case m.Fetch != nil && m.Fetch.State:
		if w.donor != 0 && w.donor != to && !p.store.Whole() {
			l.c.Reached["state copy goes on from another donor"]++
		}
		w.donor = to
	case m.Poll != nil:
		l.c.Reached["voter polled for a read"]++
	case m.Durable != nil:
		l.sentDurable(p, m.Durable)
	case m.Copy != nil && m.Copy.Incarnation == m.Boot:
		l.c.Reached["batch copied to a follower"]++
	case m.Copy != nil:
		l.c.Reached["missing batch sent by the leader"]++
	case m.Forward != nil && forwarded(m).Calls() == 0:
		l.c.Reached["door nudges the leader"]++
	case forwarded(m).GetCostAllowance() == math.MaxInt64:
		l.c.Reached["deferred write sent again"]++
	}
}

func (l *ledger) sentRaft(p *process, to uint64, m *wire.Raft) {
	w := &p.witness
	requireVote := func(candidate uint64) {
		if w.durable.Term < m.Term || w.durable.Term == m.Term && w.durable.Vote != candidate {
			l.c.fail("durable votes", "%s sent %v in term %d with %+v on its disk", p.name, raftpb.MessageType(m.Type), m.Term, w.durable)
		}
	}
	switch kind := raftpb.MessageType(m.Type); {
	case m.Reject:
	case kind == raftpb.MsgApp, kind == raftpb.MsgHeartbeat:
		l.leads(p, m.Term)
		if kind == raftpb.MsgHeartbeat {
			l.c.Reached["heartbeat"]++
		}
		if slices.ContainsFunc(m.Entries, func(e *wire.LogEntry) bool { return len(e.Gaps) > 0 }) {
			l.c.Reached["append with gaps"]++
		}
	case kind == raftpb.MsgAppResp:
		if int(m.Index) < len(w.log) && w.log[m.Index] != nil && w.log[m.Index].durableOn>>p.index&1 != 0 {
			p.promises.acknowledge(w.log[m.Index])
		}
	case kind == raftpb.MsgVote:
		if requireVote(p.id); m.Unanimous {
			l.c.Reached["unanimous vote asked"]++
		} else {
			l.requireCaughtUp(p, "campaigns")
		}
	case kind == raftpb.MsgVoteResp:
		if requireVote(to); !slices.Contains(w.invitedIn, m.Term) {
			l.requireCaughtUp(p, "votes")
			p.promises.votedIn = max(p.promises.votedIn, m.Term)
		}
	}
}

func (l *ledger) sentDurable(p *process, d *wire.Durable) {
	if d.Index == 0 {
		return
	}
	e := l.find(p, wal.Position{Index: d.Index, Term: d.Term})
	switch {
	case e.durableOn>>p.index&1 != 0:
		p.promises.acknowledge(e)
	case int(e.Index) >= len(l.committed): // or else it may have come in a copy of the state
		l.c.fail("durable on a majority", "%s vouched for %v, which is not on its disk", p.name, e.Position)
	}
	if d.Committable > 0 {
		l.c.Reached["entries released to far followers"]++
	}
}

func (l *ledger) sentReport(p *process, to uint64, r *wire.Report) {
	if r.Resumed {
		p.witness.resumed = true
		l.c.Reached["report of a resumed run"]++
		l.requireCaughtUp(p, "resumes")
	}
	last := l.find(p, wal.Position{Index: r.LastIndex, Term: r.LastTerm})
	base := p.witness.log[r.FirstIndex-1]
	if base == nil {
		return
	}
	// Applied, unapplied and uncommitted entries each have their limit.
	limits := l.c.cfg.Limits
	if held := last.total - base.total; held > max(limits.RetainedLogBytes, limits.CatchUpTailBytes)+limits.WindowBytes+2*l.slack() {
		l.c.fail("bounded queues", "%s holds %d bytes of log in memory, from %d to %d, having applied %d", p.name, held, r.FirstIndex, r.LastIndex, r.Applied)
	}
	m := l.c.machine(to)
	switch {
	case !r.YouAreBehind || m == nil || m.process == nil:
	case uint64(len(m.process.witness.log)) < r.FirstIndex:
		l.c.Reached["follower beyond the leader's tail"]++
	default:
		l.c.Reached["follower within the leader's tail told to fetch"]++
	}
}
