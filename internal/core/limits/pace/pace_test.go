package pace

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/share"
)

const most = 8 << 20

// run serves the queue for ten seconds. Each holder always has a command of the greatest cost waiting,
// and a modest one sends a cheap command now and then. It returns the cost served and that one's longest wait.
func run(greedy func(i int) share.Holder, modest share.Holder) (served int64, longest time.Duration) {
	type command struct {
		cost int64
		at   time.Duration
	}
	q := New[command](most)
	for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
		if now%(10*time.Millisecond) == 0 {
			q.Push(greedy(int(now)), command{most, now})
		}
		if now%(100*time.Millisecond) == 50*time.Millisecond {
			q.Push(modest, command{most / 100, now})
		}
		for at, waiting := q.Next(now); waiting && at <= now; at, waiting = q.Next(now) {
			c, turn := q.Pop(now)
			q.Spent(turn, c.cost, now)
			served += c.cost
			if c.cost < most {
				longest = max(longest, now-c.at)
			}
		}
	}
	return served, longest
}

func TestGreedHurtsOnlyTheGreedy(t *testing.T) {
	const whole = 10 * time.Second
	for name, c := range map[string]struct {
		greedy func(i int) share.Holder
		share  int64
	}{
		"one client of the same party":  {func(int) share.Holder { return share.Holder{Tenant: 5, Client: 2} }, int64(whole / clientPace)},
		"a new client for each command": {func(i int) share.Holder { return share.Holder{Tenant: 6, Client: uint64(i)} }, int64(whole / tenantPace)},
	} {
		served, longest := run(c.greedy, share.Holder{Tenant: 5, Client: 1})
		if served < c.share*9/10 || served > c.share*11/10 || longest > time.Millisecond {
			t.Errorf("%s: %d served of a share of %d, and the modest client waited %v", name, served, c.share, longest)
		}
	}
}

func TestSweepForgets(t *testing.T) {
	q := New[int](most)
	q.Push(share.Holder{Tenant: 5}, 1)
	q.Push(share.Holder{Tenant: 5}, 2)
	q.Pop(0)
	q.Sweep(time.Minute, func(int) bool { return true })
	if _, waiting := q.Next(time.Minute); waiting || len(q.clients)+len(q.tenants) > 0 {
		t.Errorf("%d clients and %d parties are left", len(q.clients), len(q.tenants))
	}
}
