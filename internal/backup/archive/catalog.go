package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/bucket"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
)

// This file works out, from the names of an archive's objects, what can be restored and what is missing.

// An Archive is where the objects are, and how they are encrypted.
type Archive struct {
	Bucket bucket.Bucket
	Keys   bucket.Keys
}

// A History is what an archive has of one.
type History struct {
	ID    uint64
	Head  Head
	Spans []Span // in order
	Bytes int64

	headErr  error
	listed   map[string]bool // the names of all but the parts
	bases    []base          // by index
	segments []segment
	gaps     []gap
	states   map[string]int64 // their sizes, by name
	parts    []string         // that a writer to a folder has left, or is writing
	strays   []string
}

// A Head is the object named newest.
type Head struct {
	ClusterID uint64       `json:"cluster_id,string"`
	Ancestry  api.Ancestry `json:"ancestry"`
	Newest    Position     `json:"newest"` // zero while nothing is restorable
	// Lineage is the cluster's, as of Newest or a little earlier. It outlasts the log, and shows whether a cluster continues this history.
	Lineage []byte `json:"lineage,omitempty"`
}

// A Span is a stretch of a history in which every moment can be restored.
type Span struct {
	First, Last Position

	bases    []base
	segments []segment // enough to go from First to Last
}

// Backups counts the span's.
func (s *Span) Backups() int { return len(s.bases) }

func (s *Span) covers(index uint64) bool { return s.First.Index <= index && index <= s.Last.Index }

type base struct {
	name, state string
	at          Position
	starts      bool // no archived log leads to it
}

type segment struct {
	bucket.Object
	after uint64
	last  Position
}

type gap struct {
	name   string
	from   Position
	parted bool
}

// Histories lists the archive, with the history that ends last at the end. It needs no key.
func (a Archive) Histories(ctx context.Context) (histories []*History, _ error) {
	ids, err := a.historyIDs(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		h, err := a.history(ctx, id, a.listAll)
		if err != nil {
			return nil, err
		}
		if len(h.listed) > 0 {
			histories = append(histories, h)
		}
	}
	slices.SortStableFunc(histories, func(a, b *History) int { return a.last().Time.Compare(b.last().Time) })
	return histories, nil
}

func (a Archive) historyIDs(ctx context.Context) (ids []uint64, _ error) {
	folders, err := a.Bucket.List(ctx, "")
	for _, folder := range folders {
		id, malformed := strconv.ParseUint(strings.TrimSuffix(folder.Name, "/"), 16, 64)
		if malformed == nil && folder.Name == folderOf(id) { // The archive may share its place.
			ids = append(ids, id)
		}
	}
	return ids, err
}

// history lists one history. A listing is not atomic: it can show a backup's marker and miss the backup's other objects,
// which an archiver was deleting or writing just then. So a listing that shows damage counts only if it continues the one before.
//
// The head is read before the listing, which then has all that the head needs, unless retention has overtaken it.
func (a Archive) history(ctx context.Context, id uint64, list func(context.Context, *History) error) (*History, error) {
	for earlier := (*History)(nil); ; {
		h, err := a.readHead(ctx, id)
		if err == nil {
			err = list(ctx, h)
		}
		if err != nil {
			return nil, err
		}
		if h.findSpans(); len(h.listed) == 0 && h.headErr != nil || h.Problems() == nil || earlier != nil && h.continues(earlier) {
			return h, nil
		}
		earlier = h
	}
}

// continues reports whether nothing has been deleted since an earlier listing, and nothing added but segments.
func (h *History) continues(earlier *History) bool {
	kept := maps.Clone(h.listed)
	for _, s := range h.segments {
		if !earlier.listed[s.Name] {
			delete(kept, s.Name)
		}
	}
	return maps.Equal(kept, earlier.listed)
}

func newHistory(id uint64) *History {
	return &History{ID: id, listed: map[string]bool{}, states: map[string]int64{}}
}

// readHead returns a history that has yet to be listed.
func (a Archive) readHead(ctx context.Context, id uint64) (*History, error) {
	h := newHistory(id)
	body, err := a.readMarker(ctx, headName(id))
	switch {
	case errors.Is(err, ErrDamaged):
		h.headErr = err
	case err != nil:
		return nil, err
	case json.Unmarshal(body, &h.Head) != nil:
		h.headErr = damage("%s is malformed", headName(id))
	}
	return h, nil
}

func (a Archive) listAll(ctx context.Context, h *History) error {
	objects, err := a.Bucket.List(ctx, folderOf(h.ID))
	h.addAll(objects)
	return err
}

// listMarkers lists all but the segments, and so about one name in a thousand.
func (a Archive) listMarkers(ctx context.Context, h *History) error {
	var before, after []bucket.Object
	var listing errgroup.Group
	listing.Go(func() (err error) {
		before, err = a.Bucket.ListBetween(ctx, folderOf(h.ID), "", beforeSegments)
		return err
	})
	listing.Go(func() (err error) {
		after, err = a.Bucket.ListBetween(ctx, folderOf(h.ID), afterSegments, "")
		return err
	})
	err := listing.Wait()
	h.addAll(slices.Concat(before, after))
	return err
}

// listRecent makes it seem that the history begins at its newest backup. It does not list the segments before that.
func (a Archive) listRecent(ctx context.Context, h *History) error {
	if err := a.listMarkers(ctx, h); err != nil || len(h.bases) == 0 {
		return err
	}
	h.bases = []base{slices.MaxFunc(h.bases, compareBases)}
	segments, err := a.Bucket.ListBetween(ctx, folderOf(h.ID), fmt.Sprintf("%s%020d", beforeSegments, h.bases[0].at.Index+1), afterSegments)
	h.addAll(segments)
	return err
}

func (h *History) addAll(objects []bucket.Object) {
	for _, o := range objects {
		h.Bytes += o.Bytes
		switch {
		case strings.HasSuffix(o.Name, snapshot.PartSuffix):
			h.parts = append(h.parts, o.Name)
		case strings.HasPrefix(o.Name, folderOf(h.ID)+"."): // File managers and NFS leave such files.
		default:
			if h.listed[o.Name] = true; !h.add(o) {
				h.strays = append(h.strays, o.Name)
			}
		}
	}
}

// open returns an object's stored bytes.
func (a Archive) open(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	in, _, err := a.Bucket.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damage("%s is missing", name)
	}
	return in, err
}

// read replaces the contents of a buffer with an object's stored bytes.
func (a Archive) read(ctx context.Context, name string, into *bytes.Buffer) error {
	in, err := a.open(ctx, name)
	if err != nil {
		return err
	}
	defer in.Close()
	into.Reset()
	if _, err := into.ReadFrom(in); err != nil {
		return fmt.Errorf("reading %s: %w", name, err)
	}
	return nil
}

// readMarker returns the body of an object that is never encrypted.
func (a Archive) readMarker(ctx context.Context, name string) ([]byte, error) {
	var data bytes.Buffer
	if err := a.read(ctx, name, &data); err != nil {
		return nil, err
	}
	return openEnvelope(name, data.Bytes())
}

func (h *History) add(o bucket.Object) (known bool) {
	kind, text, _ := strings.Cut(strings.TrimPrefix(o.Name, folderOf(h.ID)), "-")
	at, rest, err := parsePosition(text)
	switch {
	case o.Name == headName(h.ID):
	case kind == stateKind:
		h.states[o.Name] = o.Bytes
	case err != nil:
		return false
	case kind == baseKind || kind == startKind:
		h.bases = append(h.bases, base{name: o.Name, state: stateName(h.ID, rest), at: at, starts: kind == startKind})
	case kind == gapKind:
		h.gaps = append(h.gaps, gap{o.Name, at, rest == partedSuffix})
	case kind == logKind:
		after, err := strconv.ParseUint(rest, 10, 64)
		if err != nil {
			return false
		}
		h.segments = append(h.segments, segment{o, after, at})
	default:
		return false
	}
	return true
}

func stateName(history uint64, id string) string { return folderOf(history) + stateKind + "-" + id }

func compareBases(a, b base) int {
	return cmp.Or(cmp.Compare(a.at.Index, b.at.Index), a.at.Time.Compare(b.at.Time))
}

func (h *History) findSpans() {
	slices.SortFunc(h.bases, compareBases)
	slices.SortStableFunc(h.segments, func(a, b segment) int { return cmp.Compare(a.after, b.after) })
	unused := h.segments
	for _, b := range h.bases {
		if n := len(h.Spans); n == 0 || !h.Spans[n-1].covers(b.at.Index) {
			span := Span{First: b.at, Last: b.at}
			unused = span.extend(unused)
			h.Spans = append(h.Spans, span)
		}
		span := &h.Spans[len(h.Spans)-1]
		span.bases = append(span.bases, b)
	}
	for _, claim := range h.claims() {
		if span := h.spanAt(claim.Index); span != nil {
			span.Last = span.Last.seenAt(claim.Time)
		}
	}
}

// extend goes as far as the segments lead, each time by the one that reaches furthest. It returns those that begin beyond that.
func (s *Span) extend(segments []segment) []segment {
	for {
		best := segment{last: s.Last}
		for ; len(segments) > 0 && segments[0].after <= s.Last.Index; segments = segments[1:] {
			if segments[0].last.Index > best.last.Index {
				best = segments[0]
			}
		}
		if best.Name == "" {
			return segments
		}
		s.segments, s.Last = append(s.segments, best), best.last.seenAt(s.Last.Time)
	}
}

func (h *History) spanAt(index uint64) *Span {
	if i := slices.IndexFunc(h.Spans, func(s Span) bool { return s.covers(index) }); i >= 0 {
		return &h.Spans[i]
	}
	return nil
}

// claims returns the positions that an archiver has said were restorable. It leaves out those that retention has overtaken.
func (h *History) claims() []Position {
	claims := []Position{h.Head.Newest}
	for _, g := range h.gaps {
		claims = append(claims, g.from)
	}
	return slices.DeleteFunc(claims, func(claim Position) bool { return len(h.Spans) > 0 && claim.Index < h.Spans[0].First.Index })
}

// last is the newest position that is restorable, or should be.
func (h *History) last() Position {
	if n := len(h.Spans); n > 0 && h.Spans[n-1].Last.Index >= h.Head.Newest.Index {
		return h.Spans[n-1].Last
	}
	return h.Head.Newest
}

// checkClaim fails if objects are missing that lead to a position which was once restorable.
func (h *History) checkClaim(claim Position) error {
	if claim.Index == 0 || h.spanAt(claim.Index) != nil {
		return nil
	}
	for _, span := range slices.Backward(h.Spans) {
		if span.Last.Index < claim.Index {
			return damage("history %x was archived up to %v, but an object is missing after %v", h.ID, claim, span.Last)
		}
	}
	return damage("history %x was archived up to %v, but the backup from before that is missing", h.ID, claim)
}

// Problems returns what the listing alone shows to be wrong.
func (h *History) Problems() error {
	problems := []error{h.headErr}
	for _, claim := range h.claims() {
		problems = append(problems, h.checkClaim(claim))
	}
	for i := 1; i < len(h.Spans); i++ {
		if !h.Spans[i].bases[0].starts {
			problems = append(problems, damage("an object of history %x is missing between %v and %v", h.ID, h.Spans[i-1].Last, h.Spans[i].First))
		}
	}
	for _, b := range h.bases {
		if _, found := h.states[b.state]; !found {
			problems = append(problems, damage("%s is missing", b.state))
		}
	}
	for _, name := range h.strays {
		problems = append(problems, damage("%s is no object of an archive", name))
	}
	return errors.Join(problems...)
}
