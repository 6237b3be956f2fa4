package salvage

import (
	"errors"
	"slices"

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
}

func (s step) mayHaveBeenRefused() bool { return s.refusable && len(s.writes) > 0 }

func (s step) write(note string) Write {
	w := Write{Place: s.place.String(), Op: s.op.String(), Revision: s.revision, Note: note}
	for _, keys := range s.writes {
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
// A write that was first refused for a limit, and now runs, shows as one revision too many, unless it follows such a step.
type tracer struct {
	stretch []step // since the last comparison
	ahead   bool   // at that comparison
	tainted keySet
	// touched is what the omitted commands, and those that read what they did, may write. Unlike tainted, it does not wait for a comparison.
	touched keySet
	// beyondKeys says that a lease, a user or the like may differ, on which any command may depend.
	beyondKeys bool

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
	if first := slices.IndexFunc(steps, t.mayRenumber); first >= 0 && !renumbered {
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
	endsLeases := s.expiry || s.op == api.Op_OP_LEASE_REVOKE
	return s.omitted || t.doubt(s) != "" || endsLeases && t.tainted.overlaps(allKeys)
}

// doubt says why a command may do or answer something else than it first did, if it may.
func (t *tracer) doubt(s step) string {
	switch {
	case s.expiry || len(t.leftOut)+len(t.mayDiffer) == 0:
		return ""
	case errors.Is(s.err, api.ErrSkipped):
		return "is a retry of a command that was left out"
	case s.err != nil:
		return "fails, and may not have before: " + status.Convert(s.err).Message()
	case t.beyondKeys:
		return "may depend on a lease, a user or the like that differs"
	case slices.ContainsFunc(s.reads, t.tainted.overlaps):
		return "depends on a key that may differ"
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
	case doubt != "":
		t.mayDiffer = append(t.mayDiffer, s.write(doubt))
	case renumbered && s.mayHaveBeenRefused():
		t.mayDiffer = append(t.mayDiffer, s.write("may have another revision, or have been refused before"))
	case renumbered && len(s.writes) > 0:
		t.mayDiffer = append(t.mayDiffer, s.write("may have another revision"))
	default:
		return
	}
	t.tainted.add(s.writes)
}
