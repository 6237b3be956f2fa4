package archive

import (
	"context"
	"errors"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/bucket"
)

// A stubbornBucket is full, and cannot delete one object.
type stubbornBucket struct {
	bucket.Bucket
	locked string
}

func (stubbornBucket) Put(context.Context, string, []byte) error { return syscall.ENOSPC }

func (b stubbornBucket) Delete(ctx context.Context, name string) error {
	if name == b.locked {
		return os.ErrPermission
	}
	return b.Bucket.Delete(ctx, name)
}

// B2319
func TestAFullBucketLosesAnExpiredHistory(t *testing.T) {
	s := newSample(t)
	must(t, Archive{Bucket: stubbornBucket{Bucket: s.Bucket}}.expire(t.Context(), s.whole.ID+1, s.whole.last().Time.Add(time.Hour)))
	if left, err := os.ReadDir(s.dir); len(left) > 0 || err != nil {
		t.Errorf("%v is left: %v", left, err)
	}
}

// B2319
func TestRetentionGoesOnPastAnObjectThatItCannotDelete(t *testing.T) {
	for _, locked := range newSample(t).whole.needless(time.Now().AddDate(100, 0, 0)) {
		s := newSample(t)
		needless := s.whole.needless(s.whole.last().Time)
		err := Archive{Bucket: stubbornBucket{s.Bucket, locked}}.expire(t.Context(), s.whole.ID, s.whole.last().Time)
		if must(t, s.verify()); !errors.Is(err, os.ErrPermission) {
			t.Errorf("%s is locked, and got %v", locked, err)
		}
		left := slices.DeleteFunc(s.onlyHistory().everything(), func(name string) bool { return !slices.Contains(needless, name) })
		if isMarker := !strings.Contains(locked, "/log-") && !s.whole.isState(locked); !isMarker && len(left) != 1 {
			t.Errorf("%s is locked, and these are left: %q", locked, left)
		}
	}
}

// B2319
func TestHistoriesAreRelatedThroughEachOther(t *testing.T) {
	var histories []*History
	var ancestry api.Ancestry
	for id := range uint64(30) {
		ancestry = append(api.Ancestry{id + 1}, ancestry[:min(len(ancestry), 8)]...)
		histories = append(histories, &History{ID: id + 1, Head: Head{Ancestry: ancestry}})
	}
	// A history whose ancestry is not known joins no others.
	stranger := &History{ID: 99, Head: Head{Ancestry: api.Ancestry{99}}}
	if got := unrelated(append(histories, new(History), stranger), ancestry); !slices.Equal(got, []*History{stranger}) {
		t.Errorf("%d are unrelated", len(got))
	}
}

// B2320
func TestAVerificationsPlansShareAWeeksSegments(t *testing.T) {
	const backups, segmentsEach = 168, 1800
	h := new(History)
	for i := range uint64(backups * segmentsEach) {
		h.segments = append(h.segments, segment{bucket.Object{Name: "log"}, 2 * i, Position{Index: 2*i + 2}})
		if i%segmentsEach == 0 { // Every other backup is amid a segment.
			h.bases = append(h.bases, base{at: Position{Index: 2*i + i/segmentsEach%2}})
		}
	}
	h.findSpans()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	plans := Archive{}.plansOfEachBackup(h)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 10<<20 {
		t.Errorf("the plans take %d bytes", after.TotalAlloc-before.TotalAlloc)
	}
	for i, p := range plans {
		first, last, until := p.segments[0], p.segments[len(p.segments)-1], h.Spans[0].Last.Index
		if i+1 < len(plans) {
			until = plans[i+1].base.at.Index
		}
		if from := p.base.at.Index; first.after > from || first.last.Index <= from || last.after >= until || last.last.Index < until {
			t.Errorf("the plan from %d to %d has %v to %v", from, until, first, last)
		}
	}
}

func TestAHiddenFileIsNoDamage(t *testing.T) {
	s := newSample(t)
	must(t, os.WriteFile(s.path(folderOf(s.whole.ID)+".DS_Store"), nil, 0o600))
	must(t, s.verify())
}
