package disklimit

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/replication/walqueue"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// Config gives a Governor its limits, which replica.Limits describes, and what it reads of this replica's disk.
type Config struct {
	BatchBytes, BacklogBytes int
	HistoryBytes             int64
	// HistoryCeiling returns the most history that the memory allows, beside a store of that footprint.
	HistoryCeiling func(footprint int64) int64

	Checkpoints *checkpointer.Checkpointer
	WAL         *walqueue.Queue
	Log         *slog.Logger
}

// A Governor applies the limits at one replica: as a leader it decides them, and as a frontend it refuses writes by them.
// Where a method takes cannotLead, that says whether this replica knows that it should not lead.
type Governor struct {
	cfg     Config
	rations rations
	term    term
}

// term is what a leader has decided in its present term.
type term struct {
	limiter     limiter
	warnAt      time.Duration
	unblockedAt time.Duration // when CopyBlocksQuorum was last false, or the term began
}

// NewGovernor returns a Governor that limits nothing yet.
func NewGovernor(cfg Config) *Governor { return &Governor{cfg: cfg} }

// NewTerm is called whenever the term, the leader or this replica's role has changed.
func (g *Governor) NewTerm(now time.Duration) { g.term = term{unblockedAt: now} }

// Describe adds this replica's disk, and its decision as a leader, to a report.
func (g *Governor) Describe(v group.View, report *wire.Report) {
	report.DiskHolds = g.cfg.Checkpoints.DiskHolds()
	report.NoRoomForBase = g.cfg.Checkpoints.NoRoomForBase()
	report.LogRoom = g.logRoom()
	report.WritingBase, report.LogRate = g.cfg.Checkpoints.WritingBase(), int64(g.cfg.Checkpoints.WriteRate())
	report.RefusingPuts = g.term.limiter.limit.NoPuts
}

func (g *Governor) logRoom() int64 {
	if !g.cfg.Checkpoints.Short() {
		return 0
	}
	return max(g.cfg.Checkpoints.LogRoom(), 1)
}

// disks gathers what the voters last said. It appends them to the given memory.
func (g *Governor) disks(v group.View, cannotLead bool, voters []voter) disks {
	voters = append(voters, voter{
		Holds: g.cfg.Checkpoints.DiskHolds(), NoRoomForBase: g.cfg.Checkpoints.NoRoomForBase(), SyncDelay: g.cfg.WAL.Delay(v.Now),
		CannotLead: cannotLead, Present: true, Acknowledges: true, LogRoom: g.logRoom(),
	})
	for _, p := range v.Peers() {
		if p.Learner {
			continue
		}
		voters = append(voters, voter{
			Holds: p.Report.DiskHolds, NoRoomForBase: p.Report.NoRoomForBase, SyncDelay: time.Duration(p.Report.DiskDelay),
			CannotLead: p.Report.CannotLead, Present: p.Present(v.Now), LogRoom: p.Report.LogRoom,
			Acknowledges: p.Admitted() && !p.Report.Importing,
		})
	}
	state := v.Store.ExportBytes
	return disks{
		Voters: voters, Quorum: v.Quorum(), StateBytes: state, KeptBytes: v.Store.KeptResultBytes, LogNeeds: g.cfg.Checkpoints.LogNeeds(),
		LeastHistory: min(max(state/64, int64(g.cfg.BatchBytes)), g.cfg.HistoryBytes),
		MostHistory:  g.cfg.HistoryCeiling(v.Store.Footprint),
	}
}

// Decide brings a leader's limits up to date, and reports whether the peers should hear of that at once.
func (g *Governor) Decide(v group.View, cannotLead bool) (announce bool) {
	t := &g.term
	before := t.limiter.limit
	t.limiter.decide(g.disks(v, cannotLead, make([]voter, 0, 8)), v.Now)
	limit := t.limiter.limit
	if limit.NoGrowth && !before.NoGrowth && v.Now >= t.warnAt {
		t.warnAt = v.Now + checkpointer.WarnEvery
		g.cfg.Log.Warn("a quorum's disks are too small for more data, so growth is refused: delete some, or give them room",
			"state_bytes", v.Store.ExportBytes)
	}
	return limit.NoPuts != before.NoPuts
}

// LimitEntry puts the leader's decision in an entry. putsWait is what PutsWait returns.
func (g *Governor) LimitEntry(e *wire.Entry, putsWait bool) {
	limit := g.term.limiter.limit
	e.NoSpace = e.NoSpace || limit.NoGrowth
	e.NoPuts = limit.NoPuts && !putsWait
	e.KeptResultBytes = limit.KeptBytes
}

// QuorumWriteRate is the most bytes a second that clients may write, so that a quorum's checkpoints end in time. Zero means any number.
// A voter that is absent, copying or far behind cannot take the place of one that runs out of room, so it does not count.
func (g *Governor) QuorumWriteRate(v group.View) float64 {
	rates := make([]float64, 0, 8)
	if self := v.Self(); self != nil && !self.Learner && !v.Copying {
		rates = append(rates, cmp.Or(g.cfg.Checkpoints.WriteRate(), math.Inf(1)))
	}
	for _, p := range v.Peers() {
		if p.PresentVoter(v.Now) && p.Admitted() && !p.Report.Importing && v.LagOf(p.Report.LastIndex) < absenceLasts {
			rates = append(rates, cmp.Or(float64(p.Report.LogRate), math.Inf(1)))
		}
	}
	if len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	if rate := rates[max(len(rates)-v.Quorum(), 0)]; !math.IsInf(rate, 1) {
		return rate
	}
	return 0
}

// HistoryLimit is the leader's limit on the history's bytes, which goes in its ticks.
func (g *Governor) HistoryLimit() int64 { return g.term.limiter.limit.HistoryBytes }

// HistoryMustShrink reports whether ticks are needed soon: to lower the history's limit for the disks' sake, or
// because the history is far over its limit, and each tick trims only a little.
func (g *Governor) HistoryMustShrink(v group.View) bool {
	limit, logged := g.HistoryLimit(), v.Store.HistoryLimit
	crowdsDisks := limit < g.cfg.HistoryCeiling(v.Store.Footprint) && min(v.Store.HistoryBytes, logged) > limit+limit/8
	return crowdsDisks || v.Store.HistoryBytes-logged > logged/8
}

// PutsRefused reports whether the leader is logging nothing that adds to the state.
func (g *Governor) PutsRefused(v group.View) bool {
	leader := v.ReportedLeader()
	return g.term.limiter.limit.NoPuts || leader != nil && leader.Report.RefusingPuts
}

// PutsWait reports whether puts are only held back so far, since the shortage may pass.
func (g *Governor) PutsWait(v group.View, cannotLead bool) bool {
	return g.PutsRefused(v) && g.disks(v, cannotLead, make([]voter, 0, 8)).putsMayWait()
}

// Ration is asked of each write while PutsRefused. It returns the answer to a write that the log has no room for.
func (g *Governor) Ration(v group.View, cannotLead bool, call *service.Call) (refusal service.Answer, refused bool) {
	c := call.Command
	if service.IsRenewal(c) {
		return refusal, false
	}
	w := write{Bytes: loneCommandBytes + len(c.Credential), Adds: store.Adds(c), Sender: call.Holder()}
	refusal = service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused, RetryAfter: stayAway}
	if w.Adds && g.PutsWait(v, cannotLead) {
		// A sender with a session backs off by itself. If told to stay away, it would hold back its reads and deletes too.
		refusal.RetryAfter = 0
		if c.Session == 0 {
			refusal.RetryAfter = api.RetryAfter // Package etcdapi then lets a large put wait.
		}
		return refusal, true
	}
	if !w.Adds {
		w.Bytes += len(c.Body)
	}
	share := g.disks(v, cannotLead, make([]voter, 0, 8)).logRoom() / int64(len(v.Peers())+1)
	if g.rations.take(w, max(share, leastRationedRoom), v.Now) {
		return service.Answer{}, false
	}
	if w.Adds && c.Session == 0 { // Otherwise a copy may run elsewhere, and only the log can tell.
		refusal = service.Answer{Err: rpctypes.ErrGRPCNoSpace}
	}
	return refusal, true
}

// Space measures the state against the largest base that a quorum's disks hold, if they limit it.
func (g *Governor) Space(v group.View, cannotLead bool) (space service.Queue, limited bool) {
	d := g.disks(v, cannotLead, nil)
	holds := d.quorumHolds()
	if g.PutsRefused(v) && !d.putsMayWait() {
		holds = min(holds, d.baseBytes())
	}
	return service.Bytes(service.DiskSpace, d.baseBytes(), holds), holds > 0 && holds < math.MaxInt64
}

// Overwhelmed reports whether this replica must take no more entries, until its disk has synced or written a checkpoint.
func (g *Governor) Overwhelmed(applied uint64) bool {
	return g.backlogIsFull() || g.cfg.Checkpoints.Overdue(applied)
}

func (g *Governor) backlogIsFull() bool { return g.cfg.WAL.BacklogBytes() >= g.cfg.BacklogBytes }

// BarsLeading reports whether this replica's disk means that it cannot lead. A brief wait for a checkpoint does not,
// unless some voter's disk is so much larger that its log need not wait.
func (g *Governor) BarsLeading(v group.View) bool {
	c := g.cfg.Checkpoints
	hasMoreDisk := func(p *group.Peer) bool {
		return p.PresentVoter(v.Now) && (p.Report.DiskHolds == 0 || p.Report.DiskHolds > c.DiskHolds()*5/4)
	}
	return g.backlogIsFull() || c.Overdue(v.Applied) && (!c.WaitsBriefly(v.Now) || slices.ContainsFunc(v.Peers(), hasMoreDisk))
}

// CopyBlocksQuorum reports whether a restarted voter can be admitted only by a unanimous election, and all are there for one.
// An entry cannot admit it, since the quorum for that needs a voter whose copy of the state does not fit its disk.
// admitted is this process's own standing.
func (g *Governor) CopyBlocksQuorum(v group.View, admitted bool) bool {
	acknowledging, restarted, stuck := 0, 0, 0
	count := func(admitted, isStuck bool) {
		switch {
		case isStuck:
			stuck++
		case !admitted:
			restarted++
		default:
			acknowledging++
		}
	}
	count(admitted, v.Copying && g.cfg.Checkpoints.Short())
	for _, p := range v.Peers() {
		if p.Learner {
			continue
		}
		if !p.Present(v.Now) || !p.Report.NoKnownLoss || time.Duration(p.Report.DiskDelay) > group.LeaderTimeout {
			return false
		}
		count(p.Admitted(), p.Report.Importing && (p.Report.NoRoomForBase || p.Report.LogRoom > 0))
	}
	return stuck > 0 && acknowledging < v.Quorum() && acknowledging+restarted >= v.Quorum()
}

// MustResign is asked at each of a leader's steps. It reports whether the leader must make way for that election.
func (g *Governor) MustResign(v group.View, admitted bool) bool {
	if !g.CopyBlocksQuorum(v, admitted) {
		g.term.unblockedAt = v.Now
	}
	if v.Now < g.term.unblockedAt+resignAfter {
		return false
	}
	g.cfg.Log.Warn("a restarted replica cannot be confirmed while another's disk is too small for its copy; resigning, so that all can elect a leader")
	return true
}
