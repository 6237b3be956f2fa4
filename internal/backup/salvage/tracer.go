package salvage

import (
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A step is a command as it was replayed, or the expiry of some leases.
type step struct {
	footprint
	place           store.Place
	op              api.Op
	rules           uint32
	omitted, expiry bool
	err             error
	revision        int64
	identity        identity
	// rationed says that it needed some of what its entry's earlier commands had left.
	rationed bool
	// If it ends leases, ended is the keys that it deleted. With users on, a lease's keys say who may renew or revoke it.
	ended   []keyRange
	usersOn bool
}

type identity struct{ session, sequence uint64 }

func (s step) endsLeases() bool { return s.expiry || s.op == api.Op_OP_LEASE_REVOKE }

func (s step) mayHaveBeenRefused() bool { return s.refusable && len(s.writes) > 0 }

func (s step) write(note string) Write {
	w := Write{Place: s.place.String(), Op: s.op.String(), Revision: s.revision, Note: note}
	if s.expiry {
		w.Op = "EXPIRY"
	}
	for _, keys := range slices.Concat(s.writes, s.ended) {
		w.Keys = append(w.Keys, keys.String())
	}
	slices.Sort(w.Keys)
	w.Keys = slices.Compact(w.Keys)
	return w
}

// A comparison is of the replay's revision with the first run's, after one entry.
type comparison int

const (
	same comparison = iota
	behind
	ahead
	unknown
)

// A tracer follows the effects of the omitted commands through the log.
//
// A key is tainted once its value, lease, version or revisions may differ from the first run's, and stays so.
// A command that depends on no tainted key does what it first did. Its revision is the same too if the stretch
// between two comparisons begins and ends level, and has at most one step that may differ: two could cancel out.
// A write that was first refused for a limit, and now runs, shows as one revision too many, unless its stretch has such a step.
type tracer struct {
	stretch []step // since the last comparison
	ahead   bool   // at that comparison
	tainted keySet
	// touched is what the omitted commands, and those that read what they did, may write. Unlike tainted, it does not wait for a comparison.
	touched keySet
	// beyondKeys says that a lease, a user or the like may differ, on which any command may depend.
	beyondKeys bool
	// rationOf is the latest entry in which a command may have cost more or less than it first did.
	rationOf uint64
	// doubted has the commands that may not first have run where they now do, so that another copy may have.
	doubted map[identity]bool

	leftOut, mayDiffer []Write
}

func (t *tracer) add(s step) {
	t.stretch = append(t.stretch, s)
	if s.omitted || t.mayBeUndone(s) {
		t.touched.add(s.writes)
	}
}

// mayBeUndone reports whether a write rests on an omitted command.
func (t *tracer) mayBeUndone(s step) bool {
	return len(s.writes) > 0 && slices.ContainsFunc(s.reads, t.touched.overlaps)
}

// settle judges the stretch that a comparison ends.
func (t *tracer) settle(end comparison) {
	steps := t.stretch
	renumbered := t.ahead || end == behind || end == ahead
	first := slices.IndexFunc(steps, t.mayRenumber)
	if refused := slices.IndexFunc(steps, step.mayHaveBeenRefused); t.differs() && refused >= 0 {
		renumbered = renumbered || refused < first || first < 0 && end == unknown
	}
	if first >= 0 && !renumbered {
		t.judge(steps[first], false)
		steps = steps[first+1:]
		renumbered = end == unknown || slices.ContainsFunc(steps, t.mayRenumber) || slices.ContainsFunc(steps, step.mayHaveBeenRefused)
	}
	for _, s := range steps {
		t.judge(s, renumbered)
	}
	t.stretch, t.ahead = t.stretch[:0], end == ahead
}

// mayRenumber reports whether a step may take more or fewer revisions than it first did.
func (t *tracer) mayRenumber(s step) bool {
	return s.omitted || t.doubt(s) != "" || s.endsLeases() && t.tainted.overlaps(allKeys)
}

// differs reports whether the replay has parted from the first run.
func (t *tracer) differs() bool { return len(t.leftOut)+len(t.mayDiffer) > 0 }

// doubt says why a command may do or answer something else than it first did, if it may.
func (t *tracer) doubt(s step) string {
	switch {
	case !t.differs():
		return ""
	case errors.Is(s.err, api.ErrSkipped):
		return "is a retry of a command that was left out"
	case s.err != nil:
		return "fails, and may not have before: " + status.Convert(s.err).Message()
	case t.beyondKeys:
		return "may depend on a lease, a user or the like that differs"
	case slices.ContainsFunc(s.reads, t.tainted.overlaps):
		return "depends on a key that may differ"
	case s.endsLeases() && s.usersOn:
		return "ends a lease that its user may first have been able to renew, or unable to revoke"
	case s.rationed && s.place.Index == t.rationOf:
		return "is costly, and may first have had to wait for its turn"
	case t.doubted[s.identity]:
		return "is a retry of a command that is listed"
	case s.op == api.Op_OP_LEASE_GRANT && s.rules == 0:
		return "may give its lease another ID"
	}
	return ""
}

func (t *tracer) judge(s step, renumbered bool) {
	switch doubt := t.doubt(s); {
	case s.omitted:
		t.leftOut = append(t.leftOut, s.write("is undone, if it ever ran"))
		t.beyondKeys = t.beyondKeys || s.beyondKeys
		t.rationOf = s.place.Index
	case doubt != "":
		t.mayDiffer = append(t.mayDiffer, s.write(doubt))
		t.noteDoubt(s)
	case renumbered && s.mayHaveBeenRefused():
		t.noteDoubt(s)
		t.mayDiffer = append(t.mayDiffer, s.write("may have another revision, or have been refused before"))
	case renumbered && len(s.writes) > 0:
		t.mayDiffer = append(t.mayDiffer, s.write("may have another revision"))
	default:
		return
	}
	t.tainted.add(slices.Concat(s.writes, s.ended))
}

// noteDoubt follows what else depends on whether a step first ran, besides its keys.
func (t *tracer) noteDoubt(s step) {
	t.rationOf = s.place.Index
	if s.identity.session != 0 {
		t.doubted[s.identity] = true
	}
	t.beyondKeys = t.beyondKeys || s.endsLeases() && errors.Is(s.err, rpctypes.ErrGRPCPermissionDenied)
}
