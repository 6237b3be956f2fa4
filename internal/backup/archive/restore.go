package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/bucket"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/pipeline"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A Plan is the objects that lead to one moment: a backup, and the segments after it.
type Plan struct {
	History *History
	// Inexact is set by Restore if the state may lack writes from shortly before the target's time: see noteExcluded.
	Inexact bool

	histories []*History // all of the archive's
	spares    []segment  // among which to find a way round a segment that cannot be read
	archive   Archive
	target    Target
	base      base
	segments  []segment
	end       Position // of the span
}

// Plan finds the shortest way to a target.
func (a Archive) Plan(ctx context.Context, t Target) (*Plan, error) {
	histories, err := a.Histories(ctx)
	if err != nil {
		return nil, err
	}
	h, span, err := locate(histories, t)
	if err != nil {
		return nil, err
	}
	p := &Plan{History: h, histories: histories, archive: a, target: t, end: span.Last}
	for _, b := range span.bases {
		if !t.excludes(b.at) {
			p.base = b
		}
	}
	at := p.base.at
	p.spares = slices.DeleteFunc(slices.Clone(h.segments), func(s segment) bool { return s.last.Index <= at.Index })
	for _, s := range span.segments {
		if t.excludes(at) {
			break
		}
		if s.last.Index > at.Index {
			p.segments, at = append(p.segments, s), s.last
		}
	}
	return p, nil
}

// IsOf reports whether the plan's history is that of a cluster with an ancestry, or is related to it by restores.
func (p *Plan) IsOf(cluster api.Ancestry) bool {
	return !slices.Contains(unrelated(p.histories, cluster), p.History)
}

// Bytes is how much Restore reads.
func (p *Plan) Bytes() int64 {
	bytes := p.History.states[p.base.state]
	for _, s := range p.segments {
		bytes += s.Bytes
	}
	return bytes
}

// Restore fills an empty store, and returns the moment that it holds. It reads no clock, so leases expire only
// where the log says that they did. Progress gets a copy of all that is read.
func (p *Plan) Restore(ctx context.Context, st *store.Store, progress io.Writer) (Position, error) {
	at, err := p.replay(ctx, st, progress)
	if errors.Is(err, ErrDamaged) && p.archive.hasExpired(ctx, p.History, p.base.at.Index) {
		err = errExpired
	}
	return at, err
}

var errExpired = errors.New("that moment's backup expired while it was being read; `steadyhand archive list` shows what is left")

func (p *Plan) replay(ctx context.Context, st *store.Store, progress io.Writer) (Position, error) {
	if err := p.load(ctx, st, progress); err != nil {
		return Position{}, err
	}
	at := p.base.at
	visit := func(s segment, logged *api.LoggedEntry, e *wire.Entry) error {
		next := positionOf(logged.Position)
		switch {
		case next.Index != at.Index+1: // It is before the backup, or after the target.
			return nil
		case p.target.excludes(next) && (p.target.Revision == 0 || at.Revision == p.target.Revision):
			return p.noteExcluded(at, next, e)
		case p.target.excludes(next): // The revision is amid this entry, so there is no hash for it.
			st.Rerun(next.Index, logged.Term, e, logged.BadTokens, p.target.Revision)
			next.Revision, next.Hash = p.target.Revision, st.Hash()
		default:
			st.Rerun(next.Index, logged.Term, e, logged.BadTokens, 0)
		}
		for st.CollectGarbage(state.TidyBudget) {
		}
		at = next
		return p.check(st, at, s.Name)
	}
	err := p.archive.readSegments(ctx, p.segments, progress, visit)
	for ctx.Err() == nil {
		detour, found := p.detour(at, err)
		if !found {
			break
		}
		err = p.archive.readSegments(ctx, detour, progress, visit)
	}
	if err == nil && p.target.Revision != 0 && at.Revision != p.target.Revision {
		err = damage("its log does not lead to revision %d", p.target.Revision)
	}
	if p.target.isNewest() && at.Index == p.end.Index {
		at = p.end
	}
	return at, err
}

// longestLull is several times what passes between two entries of a cluster that has a leader.
const longestLull = 2 * time.Second

// noteExcluded is shown the first entry beyond the target, and the position before it.
//
// An entry that is dated by when its leader proposed it was not acknowledged any earlier. Any other is dated by when
// some replica applied it, as are all that release 0.6 archived. If that replica was behind, the entry was acknowledged earlier,
// perhaps before the target's time. A lull in the log is a sign of that, so such a time is refused.
func (p *Plan) noteExcluded(at, next Position, e *wire.Entry) error {
	if p.target.Time.IsZero() || e.GetProposedMicros() == next.Time.UnixMicro() {
		return nil
	}
	if p.Inexact = true; p.target.Time.Sub(at.Time) > longestLull {
		return fmt.Errorf("the archive cannot tell which writes came before that time: it has %v, and next an entry that a replica applied at %s, "+
			"which may have been acknowledged at any time between; give --revision", at, next.Time.Format(time.RFC3339Nano))
	}
	return nil
}

// An unreadableError is a failure to get the entries of one segment.
type unreadableError struct {
	error
	name string
}

func (e unreadableError) Unwrap() error { return e.error }

// detour returns other segments that lead from a position to the plan's end, if a failure was that of one segment.
// There are such where two archivers ran at once, as they do while one with a new key takes over.
func (p *Plan) detour(from Position, failure error) (_ []segment, found bool) {
	var unreadable unreadableError
	if !errors.As(failure, &unreadable) {
		return nil, false
	}
	p.spares = slices.DeleteFunc(p.spares, func(s segment) bool { return s.Name == unreadable.name })
	way, end := Span{Last: from}, p.segments[len(p.segments)-1].last.Index
	way.extend(p.spares)
	last := slices.IndexFunc(way.segments, func(s segment) bool { return s.last.Index >= end })
	return way.segments[:last+1], last >= 0
}

// check fails unless the store is at a position, to which an object has taken it.
func (p *Plan) check(st *store.Store, at Position, object string) error {
	if err := st.Outdated(); err != nil {
		return err
	}
	if index, _ := st.Applied(); index != at.Index || st.Revision() != at.Revision || st.Hash() != at.Hash || st.Lineage().ID() != p.History.ID {
		return damage("%s does not lead to the state that the cluster had at %v", object, at)
	}
	return nil
}

func (p *Plan) load(ctx context.Context, st *store.Store, progress io.Writer) error {
	if _, err := p.archive.readMarker(ctx, p.base.name); err != nil {
		return err
	}
	stored, err := p.archive.open(ctx, p.base.state)
	if err != nil {
		return err
	}
	defer stored.Close()
	defer context.AfterFunc(ctx, func() { stored.Close() })()
	plain, err := p.archive.Keys.Decrypt(io.TeeReader(stored, progress))
	var in *snapshot.Reader
	if err == nil {
		in, err = snapshot.NewReader(plain)
	}
	if err == nil {
		_, err = in.Load(st)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", p.base.state, errors.Join(ctx.Err(), err))
	}
	return p.check(st, p.base.at, p.base.state)
}

// A readSegment is a segment on its way through the stages of readSegments.
type readSegment struct {
	segment
	stored, plain bytes.Buffer
	entries       []*api.LoggedEntry
}

func (r *readSegment) blame(err error) error {
	if err == nil {
		return nil
	}
	return unreadableError{err, r.Name}
}

// readSegments gives visit each entry in turn, while other cores fetch, decrypt and check the next segments.
func (a Archive) readSegments(ctx context.Context, segments []segment, progress io.Writer, visit func(segment, *api.LoggedEntry, *wire.Entry) error) error {
	if len(segments) == 0 {
		return nil
	}
	fetch := func(r *readSegment) (last bool, err error) {
		r.segment, segments = segments[0], segments[1:]
		r.stored.Reset()
		r.stored.Grow(int(min(r.Bytes, 2*segmentBytes)) + bytes.MinRead)
		return len(segments) == 0, r.blame(a.read(ctx, r.Name, &r.stored))
	}
	decrypt := func(r *readSegment) error {
		_, _ = progress.Write(r.stored.Bytes())
		if a.Keys.TakesUnencrypted() && bytes.HasPrefix(r.stored.Bytes(), []byte(magic)) {
			r.stored, r.plain = r.plain, r.stored
			return nil
		}
		r.plain.Reset()
		r.plain.Grow(r.stored.Len() + bytes.MinRead)
		plain, err := a.Keys.Decrypt(&r.stored)
		if err == nil {
			_, err = r.plain.ReadFrom(plain)
		}
		if err != nil {
			return r.blame(fmt.Errorf("%s: %w", r.Name, err))
		}
		return nil
	}
	parse := func(r *readSegment) error {
		body, err := openEnvelope(r.Name, r.plain.Bytes())
		if err == nil {
			r.entries, err = r.parseEntries(body)
		}
		return r.blame(err)
	}
	var decoder wire.Decoder
	apply := func(r *readSegment) error {
		for _, e := range r.entries {
			decoder.Reset()
			if err := visit(r.segment, e, decodeEntry(&decoder, e.Data)); err != nil {
				return err
			}
		}
		return nil
	}
	stages := []func(*readSegment) error{decrypt, parse, apply}
	return pipeline.Run(len(stages)+1, fetch, stages...)
}

// Verify reads every object of a history. It loads each backup into the store, and replays the log from there to the next.
// It returns all that it finds wrong, unless a key or a newer program is needed.
func (a Archive) Verify(ctx context.Context, h *History, st *store.Store, progress io.Writer) error {
	problems := []error{h.Problems()}
	proceed := func(from uint64, err error) bool {
		if errors.Is(err, ErrDamaged) && a.hasExpired(ctx, h, from) {
			return true
		}
		problems = append(problems, err)
		return ctx.Err() == nil && !errors.Is(err, bucket.ErrNoIdentity) && !errors.Is(err, bucket.ErrNotEncrypted) && !errors.As(err, new(*version.FormatError))
	}
	replayed := map[string]bool{}
	for _, p := range a.plansOfEachBackup(h) {
		st.Reset()
		if _, err := p.replay(ctx, st, progress); !proceed(p.base.at.Index, err) {
			return errors.Join(problems...)
		}
		for _, s := range p.segments {
			replayed[s.Name] = true
		}
	}
	for _, s := range h.segments {
		unused := []segment{s}
		if !replayed[s.Name] && !proceed(s.after, a.readSegments(ctx, unused, progress, func(segment, *api.LoggedEntry, *wire.Entry) error { return nil })) {
			break
		}
	}
	for _, g := range h.gaps {
		_, err := a.readMarker(ctx, g.name)
		proceed(g.from.Index, err)
	}
	return errors.Join(problems...)
}

// hasExpired reports whether retention has gone past an index since the history was listed.
func (a Archive) hasExpired(ctx context.Context, listed *History, index uint64) bool {
	now := newHistory(listed.ID)
	if a.listMarkers(ctx, now) != nil || len(now.bases) == 0 || len(listed.bases) == 0 {
		return false
	}
	return max(index, listed.bases[0].at.Index) < slices.MinFunc(now.bases, compareBases).at.Index
}

// plansOfEachBackup together pass through every moment of a history.
func (a Archive) plansOfEachBackup(h *History) (plans []*Plan) {
	for _, span := range h.Spans {
		for i, b := range span.bases {
			until := span.Last.Index
			if i+1 < len(span.bases) {
				until = span.bases[i+1].at.Index
			}
			// Each of a span's segments ends beyond the one before.
			reach := func(s segment, index uint64) int { return cmp.Compare(s.last.Index, index) }
			first, _ := slices.BinarySearchFunc(span.segments, b.at.Index+1, reach)
			last, _ := slices.BinarySearchFunc(span.segments, until, reach)
			segments := span.segments[first:max(first, min(last+1, len(span.segments)))]
			plans = append(plans, &Plan{History: h, archive: a, base: b, segments: segments, end: span.Last})
		}
	}
	return plans
}
