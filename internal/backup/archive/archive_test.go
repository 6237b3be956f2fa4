package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/bucket"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// The tests with real clusters are in cmd/steadyhand, where TestRecordASampleArchive made the samples. Never record one again:
// they stand for the archives that users have. Add another for each release.
const sampleFolder = "testdata/format-1"

func forEachSample(t *testing.T, test func(*testing.T, *sample)) {
	folders, err := filepath.Glob("testdata/*")
	must(t, err)
	for _, folder := range folders {
		t.Run(filepath.Base(folder), func(t *testing.T) { test(t, copySample(t, folder)) })
	}
}

// A sample is a copy of the recorded archive, which has one history.
type sample struct {
	Archive
	*testing.T
	dir   string
	whole *History           // before any damage
	keys  map[int64][]string // that a client saw, at each restorable revision
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSample(t *testing.T) *sample { return copySample(t, sampleFolder) }

func copySample(t *testing.T, folder string) *sample {
	s := &sample{T: t, dir: t.TempDir()}
	must(t, os.CopyFS(s.dir, os.DirFS(folder+"/archive")))
	text, err := os.ReadFile(folder + "/keys.json")
	must(t, errors.Join(err, json.Unmarshal(text, &s.keys)))
	s.Bucket, err = bucket.Open(s.dir, nil)
	must(t, err)
	s.whole = s.onlyHistory()
	return s
}

func (s *sample) onlyHistory() *History {
	histories, err := s.Histories(s.Context())
	must(s.T, err)
	return histories[0]
}

func (s *sample) path(name string) string { return filepath.Join(s.dir, name) }

// restore fails the test if it gives other keys than the cluster had.
func (s *sample) restore(target Target) (Position, error) {
	s.Helper()
	plan, err := s.Plan(s.Context(), target)
	if err != nil {
		return Position{}, err
	}
	st := store.New()
	defer st.Close()
	at, err := plan.Restore(s.Context(), st, io.Discard)
	if err != nil {
		return at, err
	}
	kvs, err := KeysUnder(st, "")
	must(s.T, err)
	var got []string
	for _, kv := range kvs {
		got = append(got, fmt.Sprintf("%s %.30s %d %d %d %d %d", kv.Key, kv.Value, len(kv.Value), kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease))
	}
	if !slices.Equal(got, s.keys[at.Revision]) || target.Revision != 0 && at.Revision != target.Revision {
		s.Errorf("%+v gives %v, with %q, want %q", target, at, got, s.keys[at.Revision])
	}
	return at, nil
}

func (s *sample) verify() error {
	histories, err := s.Histories(s.Context())
	st := store.New()
	defer st.Close()
	for _, h := range histories {
		err = errors.Join(err, s.Verify(s.Context(), h, st, io.Discard))
	}
	return err
}

func TestTheRecordedSampleRestoresEveryRevision(t *testing.T) { forEachSample(t, checkEveryRevision) }

func checkEveryRevision(t *testing.T, s *sample) {
	must(t, s.verify())
	if spans := s.whole.Spans; len(spans) != 2 || spans[0].Backups() < 2 || len(s.keys) < 20 {
		t.Fatalf("it has %d revisions, in %+v", len(s.keys), spans)
	}
	last := slices.Max(slices.Collect(maps.Keys(s.keys)))
	for revision := int64(1); revision <= last+1; revision++ {
		if _, err := s.restore(Target{Revision: revision}); (err == nil) != (s.keys[revision] != nil) {
			t.Errorf("revision %d: %v", revision, err)
		}
	}
	if at, err := s.restore(Target{}); err != nil || at.Revision != last {
		t.Errorf("the newest moment is %v: %v", at, err)
	}
}

func TestATimeGivesTheLastEntryBeforeIt(t *testing.T) { forEachSample(t, checkTimes) }

func checkTimes(t *testing.T, s *sample) {
	for _, span := range s.whole.Spans {
		for _, segment := range span.segments {
			if !segment.last.Time.After(span.First.Time) {
				continue
			}
			if at, err := s.restore(Target{Time: segment.last.Time}); err != nil || at.Index < segment.last.Index || at.Time.After(segment.last.Time) {
				t.Errorf("the time of %v gives %v: %v", segment.last, at, err)
			}
			if at, err := s.restore(Target{Time: segment.last.Time.Add(-time.Microsecond)}); err != nil || at.Index >= segment.last.Index {
				t.Errorf("just before %v gives %v: %v", segment.last, at, err)
			}
		}
		for _, outside := range []time.Time{span.First.Time.Add(-time.Microsecond), span.Last.Time.Add(time.Microsecond)} {
			if at, err := s.restore(Target{Time: outside}); err == nil {
				t.Errorf("%v is not in the archive, but gives %v", outside, at)
			}
		}
	}
}

func TestDamageNeverGivesAnotherState(t *testing.T) {
	s := newSample(t)
	names := s.whole.everything()
	// Without these, all is as if retention had begun, or a backup or a gap had not been recorded before a crash.
	unmissed := []string{s.whole.gaps[0].name}
	for _, b := range s.whole.Spans[0].bases {
		unmissed = append(unmissed, b.name)
	}
	for _, name := range names {
		data, err := os.ReadFile(s.path(name))
		must(t, err)
		damages := map[string][]byte{"missing": nil, "empty": {}, "cut": data[:len(data)-1], "halved": data[:len(data)/2], "longer": append(slices.Clip(data), 0)}
		for _, at := range []int{0, len(magic), len(data) / 2, len(data) - 1} {
			altered := slices.Clone(data)
			altered[at] ^= 1
			damages[fmt.Sprint("altered at ", at)] = altered
		}
		for _, other := range names { // the nearest of its kind, if there is one
			if other != name && (damages["foreign"] == nil || other[:20] == name[:20]) {
				damages["foreign"], err = os.ReadFile(s.path(other))
				must(t, err)
			}
		}
		for kind, damaged := range damages {
			if must(t, os.Remove(s.path(name))); damaged != nil {
				must(t, os.WriteFile(s.path(name), damaged, 0o600))
			}
			if err := s.verify(); err == nil && (damaged != nil || !slices.Contains(unmissed, name)) {
				t.Errorf("%s is %s, and the archive verifies", name, kind)
			}
			if at, err := s.restore(Target{}); err == nil && at != s.whole.last() {
				t.Errorf("%s is %s, and the newest moment is now %v", name, kind, at)
			}
			for _, span := range s.whole.Spans {
				s.restore(Target{Revision: span.Last.Revision})
				s.restore(Target{Revision: (span.First.Revision + span.Last.Revision) / 2})
			}
			must(t, os.WriteFile(s.path(name), data, 0o600))
		}
	}
}

// rewrite changes an object's body, and gives it a right checksum.
func (s *sample) rewrite(name string, change func(body []byte) []byte) {
	body, err := s.readMarker(s.Context(), name)
	must(s.T, err)
	must(s.T, s.putMarker(s.Context(), name, change(body)))
}

func TestAReplayThatGoesAnotherWayFails(t *testing.T) {
	s := newSample(t)
	for _, segment := range s.whole.segments {
		s.rewrite(segment.Name, func(body []byte) []byte { return bytes.ReplaceAll(body, []byte("right"), []byte("wrong")) })
	}
	if _, err := s.restore(Target{}); !errors.Is(err, ErrDamaged) || !errors.Is(s.verify(), ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestANewerFormatIsRefusedByName(t *testing.T) {
	s := newSample(t)
	path := s.path(folderOf(s.whole.ID) + newestName)
	data, err := os.ReadFile(path)
	must(t, err)
	data = data[:len(data)-sha256.Size]
	data[len(magic)]++
	sum := sha256.Sum256(data)
	must(t, os.WriteFile(path, append(data, sum[:]...), 0o600))
	if _, err := s.restore(Target{}); !errors.As(err, new(*version.FormatError)) {
		t.Errorf("got %v", err)
	}
}

func TestNoHistoryIsChosenByAGuess(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	history := func(id uint64, from, to time.Duration, ancestry ...uint64) *History {
		span := Span{First: Position{Index: 1, Revision: 1, Time: start.Add(from)}, Last: Position{Index: 9, Revision: 9, Time: start.Add(to)}}
		return &History{ID: id, Head: Head{Ancestry: api.Ancestry(ancestry), Newest: span.Last}, Spans: []Span{span}}
	}
	old := history(1, 0, 10, 1)
	for want, other := range map[string]*History{
		"<nil>":                history(2, 11, 20, 2, 1),
		"ran at the same time": history(2, 5, 20, 2, 1),
		"different clusters":   history(2, 11, 20, 2),
	} {
		if h, _, err := locate([]*History{old, other}, Target{}); !strings.Contains(fmt.Sprint(err), want) || err == nil && h != other {
			t.Errorf("got %v, want %q", err, want)
		}
		if h, _, err := locate([]*History{old, other}, Target{History: 1}); h != old {
			t.Errorf("the history that was asked for: %v", err)
		}
	}
}

// A failingBucket deletes only so many objects.
type failingBucket struct {
	bucket.Bucket
	deletions int
}

var errCrash = errors.New("crash")

func (b *failingBucket) Delete(ctx context.Context, name string) error {
	if b.deletions--; b.deletions < 0 {
		return errCrash
	}
	return b.Bucket.Delete(ctx, name)
}

func TestRetentionKeepsWhatEachKeptMomentNeedsEvenIfItIsCutShort(t *testing.T) {
	for i := range newSample(t).whole.bases {
		for _, after := range []time.Duration{-time.Microsecond, time.Microsecond} {
			s := newSample(t)
			since, kept := s.whole.bases[i].at.Time.Add(after), s.whole.bases[i:]
			if after < 0 {
				kept = s.whole.bases[max(i-1, 0):]
			}
			for err := errCrash; err != nil; {
				if err = (Archive{Bucket: &failingBucket{s.Bucket, 1}}).expire(t.Context(), s.whole.ID, since); !errors.Is(err, errCrash) {
					must(t, err)
				}
				must(t, s.verify())
			}
			left := s.onlyHistory()
			if !slices.Equal(left.bases, kept) || len(left.states) != len(kept) || kept[0] != s.whole.bases[0] && left.segments[0].last.Index <= kept[0].at.Index {
				t.Errorf("since %v, these are left: %q", since, left.everything())
			}
			for revision := range s.keys {
				if _, err := s.restore(Target{Revision: revision}); err != nil && revision >= kept[0].at.Revision {
					t.Errorf("since %v, revision %d: %v", since, revision, err)
				}
			}
		}
	}
}

func TestAClockThatIsAheadExpiresNothing(t *testing.T) {
	s := newSample(t)
	keep := time.Since(s.whole.Spans[0].First.Time) + time.Hour
	r := &recording{Archiver: &Archiver{Archive: s.Archive, Keep: keep}, source: &api.LogSource{History: s.whole.ID}}
	r.claimed.Time = time.Now().Add(24 * time.Hour)
	if r.removeOld(t.Context()); s.onlyHistory().Bytes != s.whole.Bytes {
		t.Errorf("only these are left: %q", s.onlyHistory().everything())
	}
}

func TestOnlyAnEarlierHistoryExpiresAltogether(t *testing.T) {
	s := newSample(t)
	later := s.whole.last().Time.Add(time.Hour)
	must(t, s.expire(t.Context(), s.whole.ID, later))
	_, err := s.restore(Target{})
	must(t, err)
	must(t, s.expire(t.Context(), s.whole.ID+1, later))
	if left, err := os.ReadDir(s.dir); len(left) > 0 || err != nil {
		t.Errorf("%v is left: %v", left, err)
	}
}

// B2075. A slow store has a backup end long after its moment, and the log of that time may be lost.
func TestABackupsTimeCoversNoGap(t *testing.T) {
	at := func(index uint64, second int64) Position { return Position{Index: index, Time: time.Unix(second, 0)} }
	h := &History{bases: []base{{at: at(1, 10)}, {at: at(8, 80)}}, segments: []segment{{bucket.Object{Name: "log"}, 1, at(9, 20)}}}
	h.findSpans()
	for second, want := range map[int64]bool{20: true, 21: false, 80: false} {
		if _, _, err := locate([]*History{h}, Target{Time: time.Unix(second, 0)}); (err == nil) != want {
			t.Errorf("the log ends at second 20, and second %d gives %v", second, err)
		}
	}
}

// B2076
func TestWhatExpiresDuringAVerificationIsNotDamage(t *testing.T) {
	s := newSample(t)
	kept := s.whole.bases[len(s.whole.bases)-1]
	must(t, s.expire(t.Context(), s.whole.ID, kept.at.Time))
	st := store.New()
	defer st.Close()
	must(t, s.Verify(t.Context(), s.whole, st, io.Discard))
	must(t, os.Remove(s.path(kept.state)))
	if err := s.Verify(t.Context(), s.whole, st, io.Discard); !errors.Is(err, ErrDamaged) {
		t.Errorf("a backup that is kept is missing, and got %v", err)
	}
}

// A tornBucket has one listing of a history take its first objects from one state of the archive, and the rest from another.
// The head has been read from the first state, and all later calls see the second.
type tornBucket struct {
	bucket.Bucket
	then bucket.Bucket
	from string // the first name that is listed from the second state
}

func (b *tornBucket) List(ctx context.Context, folder string) ([]bucket.Object, error) {
	early, err := b.Bucket.List(ctx, folder)
	if err != nil || folder == "" {
		return early, err
	}
	b.Bucket = b.then
	late, err := b.then.List(ctx, folder)
	return append(
		slices.DeleteFunc(early, func(o bucket.Object) bool { return o.Name >= b.from }),
		slices.DeleteFunc(late, func(o bucket.Object) bool { return o.Name < b.from })...,
	), err
}

// B2120
func TestAListingThatAnArchiverOvertakesShowsNoDamage(t *testing.T) {
	whole, trimmed, expired, begun := newSample(t), newSample(t), newSample(t), newSample(t)
	id, later := whole.whole.ID, whole.whole.last().Time.Add(time.Hour)
	must(t, errors.Join(trimmed.expire(t.Context(), id, later), expired.expire(t.Context(), id+1, later), begun.expire(t.Context(), id+1, later)))
	must(t, begun.Bucket.Put(t.Context(), folderOf(id)+newestName+snapshot.PartSuffix, []byte("the first head")))
	for name, change := range map[string][2]*sample{
		"old backups expire": {whole, trimmed}, "the history expires": {whole, expired},
		"the history begins": {begun, whole}, "its first head is being written": {begun, begun},
	} {
		want, err := change[1].Histories(t.Context())
		must(t, err)
		for _, from := range whole.whole.everything() {
			got, err := Archive{Bucket: &tornBucket{change[0].Bucket, change[1].Bucket, from}}.Histories(t.Context())
			for _, h := range got {
				err = errors.Join(err, h.Problems())
			}
			if err != nil || len(got) < len(want) {
				t.Errorf("%s as the listing reaches %s, which gives %d histories: %v", name, from, len(got), err)
			}
		}
	}
}

// A growingBucket gains a segment at each listing, as it does under an archiver.
type growingBucket struct {
	bucket.Bucket
	history uint64
	last    Position
}

func (b *growingBucket) List(ctx context.Context, folder string) ([]bucket.Object, error) {
	b.last.Index++
	if err := b.Put(ctx, nameOf(b.history, logKind, b.last, fmt.Sprint(b.last.Index-1)), nil); err != nil {
		return nil, err
	}
	return b.Bucket.List(ctx, folder)
}

func TestDamageIsReportedWhileTheLogGrows(t *testing.T) {
	s := newSample(t)
	must(t, os.Remove(s.path(s.whole.bases[0].state)))
	s.Bucket = &growingBucket{s.Bucket, s.whole.ID, s.whole.last()}
	if err := s.onlyHistory().Problems(); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// B2120
func TestWhatExpiresDuringARestoreIsNotDamage(t *testing.T) {
	s := newSample(t)
	plan, err := s.Plan(t.Context(), Target{Time: s.whole.Spans[0].First.Time})
	must(t, err)
	must(t, s.expire(t.Context(), s.whole.ID, s.whole.last().Time))
	st := store.New()
	defer st.Close()
	if _, err := plan.Restore(t.Context(), st, io.Discard); !errors.Is(err, errExpired) {
		t.Errorf("got %v", err)
	}
}
