package reconfig

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// A rollCall finds out who is working, for one request. Reports cannot tell: they also come from a member
// whose disk is full, and from one that hears nothing, as after a move. So a member counts only once it has
// acknowledged an entry that was logged after the request came, and after the change before it took effect.
type rollCall struct {
	request requestID
	roster  uint64 // the version
	index   uint64 // of the first such entry
	since   time.Duration
}

type requestID struct{ session, sequence uint64 }

// rollCallFor returns a request's roll call, and begins one if it has none.
func (pl *Planner) rollCallFor(v group.View, command *api.Command) rollCall {
	t, request := &pl.term, requestID{command.Session, command.Sequence}
	t.rollCalls = slices.DeleteFunc(t.rollCalls, func(call rollCall) bool {
		return call.roster != v.Roster().Version || v.Now-call.since > requestKept
	})
	if i := slices.IndexFunc(t.rollCalls, func(call rollCall) bool { return call.request == request }); i >= 0 {
		return t.rollCalls[i]
	}
	call := rollCall{request: request, roster: v.Roster().Version, index: pl.cfg.NextIndex(), since: v.Now}
	t.rollCalls = append(t.rollCalls[max(0, len(t.rollCalls)+1-maxRollCalls):], call)
	return call
}

// acknowledged reports whether a member's disk, which may be this leader's, holds an entry.
func (pl *Planner) acknowledged(id, index uint64) bool { return pl.cfg.Progress(id).Match >= index }

// isActive reports whether a member is this replica, or says that it could be one of a quorum.
func isActive(v group.View, id uint64) bool {
	p := v.Peer(id)
	return id == v.ID() || p != nil && p.Present(v.Now) && p.Confirmed() && !p.Report.Importing
}

// membersView is what package members needs to know of the members.
func (pl *Planner) membersView(v group.View) members.View {
	active := func(id uint64) bool { return isActive(v, id) }
	inStep := func(id uint64) bool {
		p := v.Peer(id)
		if p == nil {
			return false
		}
		limit, progress := inStepWithin+2*p.Path.Distance(), pl.cfg.Progress(id)
		logged := progress.State == tracker.StateReplicate && v.LagOf(progress.Match) < limit && progress.Match >= p.MovedAt
		// Its report is up to a probe old.
		return logged && active(id) && !p.Report.CannotLead && v.LagOf(p.Report.Applied) < limit+v.Now-p.HeardAt
	}
	newest := func(id uint64) uint32 {
		if p := v.Peer(id); p != nil {
			return p.Report.NewestVersion
		}
		return pl.cfg.NewestVersion
	}
	// A link that is lossy or flaps is heard now and then, so this replica's own count as broken for a while after.
	unheard := map[uint64][]uint64{v.ID(): append(pl.cfg.Routes.Unheard(v.Now), pl.cfg.Routes.Unreliable(v.Now)...)}
	for _, p := range v.Peers() {
		unheard[p.ID] = p.Report.Unheard
	}
	view := members.View{
		Active: active, InStep: inStep, Newest: newest, Unheard: unheard, Rand: pl.cfg.Rand,
		Ready: pl.readyStandbys(v), ClockMillis: v.Store.Clock, UnixMillis: func() int64 { return pl.cfg.TimeOfDay() / 1000 },
	}
	if view.NamesUpTo = pl.namesUpTo(v); pl.cfg.Flags.Reachable {
		view.MostVoters = func(id uint64) uint32 {
			if p := v.Peer(id); p != nil && p.Present(v.Now) { // Nobody can restart a dead member with other flags.
				return p.Report.MostVoters
			} else if id == v.ID() {
				return pl.MostVoters(v)
			}
			return 0
		}
		view.Informed = func(id uint64) bool {
			return id == v.ID() || active(id) && v.Peer(id).Report.RosterVersion == v.Roster().Version
		}
	}
	return view
}

// MostVoters is how many voters this replica's flags let the cluster have, or zero for any number. Every replica puts that in its reports.
func (pl *Planner) MostVoters(v group.View) uint32 { return pl.judgeFlags(v).mostVoters }

// NamesUpTo is members.Flags.NamesUpTo for this replica. Every replica puts that in its reports.
func (pl *Planner) NamesUpTo(v group.View) uint64 { return pl.judgeFlags(v).namesUpTo }

func (pl *Planner) judgeFlags(v group.View) flagsVerdict {
	if roster, flags := v.Roster(), pl.cfg.Flags; roster != pl.flags.roster {
		pl.flags = flagsVerdict{roster, flags.MostVoters(roster, v.ID(), pl.cfg.Named), flags.NamesUpTo(roster, v.ID(), pl.cfg.Named)}
	}
	return pl.flags
}

// namesUpTo returns members.View.NamesUpTo. A silent member's last report counts, since its flags outlast its process.
func (pl *Planner) namesUpTo(v group.View) func(id uint64) uint64 {
	if !pl.cfg.Flags.Reachable {
		return nil
	}
	return func(id uint64) uint64 {
		if p := v.Peer(id); p != nil {
			return p.Report.NamesUpTo
		}
		return pl.NamesUpTo(v)
	}
}
