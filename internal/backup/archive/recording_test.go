package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/bucket"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// B2310 and B2071
func TestAnEntryIsDatedByItsLeaderUnlessThatClockIsAhead(t *testing.T) {
	now := time.Unix(1_800_000_000, 0).UTC()
	previous, proposed, applied := now.Add(-time.Hour), now.Add(-2*time.Hour), now.Add(-time.Second)
	for name, c := range map[string]struct {
		entry *wire.Entry
		want  time.Time
	}{
		"with a time":        {&wire.Entry{ProposedMicros: proposed.UnixMicro()}, proposed},
		"a little ahead":     {&wire.Entry{ProposedMicros: now.Add(clockTolerance).UnixMicro()}, now.Add(clockTolerance)},
		"a day ahead":        {&wire.Entry{ProposedMicros: now.Add(24 * time.Hour).UnixMicro()}, applied},
		"of an older leader": {&wire.Entry{Tick: new(wire.Tick)}, applied},
		"empty":              {nil, previous},
		"of an election":     {&wire.Entry{Tag: 1}, previous},
	} {
		b := batch{last: Position{Time: previous}}
		if got := b.timeOf(&api.LoggedEntry{Position: Position{Time: applied}.encode()}, c.entry, now); !got.Equal(c.want) {
			t.Errorf("an entry %s is dated %v, want %v", name, got, c.want)
		}
	}
}

func newRecording(t *testing.T) *recording {
	b, err := bucket.Open(t.TempDir(), nil)
	must(t, err)
	a := &Archiver{Archive: Archive{Bucket: b}, Log: slog.New(slog.DiscardHandler)}
	refusing := &replica{rank: unavailable, err: errors.New("refused")}
	return &recording{Archiver: a, source: &api.LogSource{History: 1}, replicas: &replicas{all: []*replica{refusing}}}
}

// B2313
func TestOnlyCredentialsThatStayRefusedEndARecording(t *testing.T) {
	for failure, want := range map[error]error{fmt.Errorf("S3: %w", bucket.ErrCredentials): errNeedsRestart, errCrash: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), time.Hour)
			defer stop()
			r, began := newRecording(t), time.Now()
			ctx, r.abandon = context.WithCancelCause(ctx)
			r.retry(ctx, "storing", func() error { return failure })
			if got := context.Cause(ctx); !errors.Is(got, want) || time.Since(began) < time.Minute {
				t.Errorf("%v ends in %v, after %v", failure, got, time.Since(began))
			}
		})
	}
}

// B2313
func TestBackupsThatKeepFailingAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecording(t)
		go r.takeBackups(t.Context(), t.Context().Done())
		for _, want := range []bool{false, true} {
			time.Sleep(40 * time.Second)
			if r.publish(t.Context()); r.replicas.report.Load().BackupsFailing != want {
				t.Errorf("the report is %v", r.replicas.report.Load())
			}
		}
	})
}
