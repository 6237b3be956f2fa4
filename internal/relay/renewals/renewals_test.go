package renewals

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

type fixture struct {
	*Gatherer
	guard   sync.Mutex
	sets    []*Set
	answers map[int64]service.Answer
}

func newFixture(free, shared int64) *fixture {
	f := &fixture{answers: map[int64]service.Answer{}}
	f.Gatherer = New(Config{
		FreeBytes: free, Room: share.NewLimit(shared), Timeout: time.Second,
		Bytes: func(*service.Call) int64 { return 1 },
		HandOn: func(sets []*Set) {
			f.guard.Lock()
			defer f.guard.Unlock()
			f.sets = append(f.sets, sets...)
		},
	})
	return f
}

func (f *fixture) renew(id int64, party share.Tenant) bool {
	return f.Add(&service.Call{Command: service.RenewalOf(id), Tenant: party, Done: func(a service.Answer) { f.answers[id] = a }})
}

// after returns the sets that have been handed on by then.
func (f *fixture) after(wait time.Duration) (sets []*Set) {
	time.Sleep(wait)
	synctest.Wait()
	f.guard.Lock()
	defer f.guard.Unlock()
	sets, f.sets = f.sets, nil
	return sets
}

func TestASteadyStreamMakesOneSetInEachSpacing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, sizes := newFixture(1000, 1), []int(nil)
		for id := range int64(30) {
			f.renew(id+1, 1)
			for _, s := range f.after(spacing / 10) {
				s.Seal()
				sizes = append(sizes, len(s.members))
			}
		}
		if !slices.Equal(sizes, []int{1, 9, 10, 10}) {
			t.Errorf("the sets have %v renewals", sizes)
		}
	})
}

func TestASetThatWaitedTooLongRefusesOnlyThoseWhoseTimeIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(10, 1)
		f.renew(1, 1)
		waiting := f.after(600 * time.Millisecond)[0]
		f.renew(2, 1)
		f.after(400 * time.Millisecond)
		waiting.Call().Done(service.Answer{Err: errors.New("late"), Outcome: service.Refused})
		next := f.after(spacing)
		if len(f.answers) != 1 || f.answers[1].Err == nil || len(next) != 1 || next[0].Call().Timeout != 600*time.Millisecond {
			t.Errorf("the answers are %v, and %d sets follow", f.answers, len(next))
		}
	})
}

func TestAGreedyClientLeavesRoomAndAllOfItComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, taken := newFixture(100, 100), 0
		for id := range int64(300) {
			if f.renew(id+1, 1) {
				taken++
			}
		}
		if taken <= 100 || taken >= 200 || !f.renew(1000, 2) {
			t.Fatalf("one client had %d renewals taken, or another had none", taken)
		}
		for _, s := range f.after(spacing) {
			s.Seal()
			s.Call().Done(service.Answer{Err: errors.New("no leader")})
		}
		if len(f.answers) != taken+1 || f.freeBytes != 100 || f.cfg.Room.Total() != 0 {
			t.Errorf("%d were answered, %d bytes are free and %d are charged", len(f.answers), f.freeBytes, f.cfg.Room.Total())
		}
	})
}
