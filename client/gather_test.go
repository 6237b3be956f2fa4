package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestCommandsGatherOnlyBehindAnOverdueAnswerAndNotForLong(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withoutHedging, withOneEndpoint)
		home := c.home(cli)
		home.follow(ignore)
		var callers sync.WaitGroup
		defer callers.Wait()
		put := func() { callers.Go(func() { cli.Put(within(t, time.Second), "k", "v") }) }
		expect := func(want int, when string) {
			t.Helper()
			if synctest.Wait(); len(home.calls()) != want {
				t.Fatalf("%s: %d commands have arrived, want %d", when, len(home.calls()), want)
			}
		}

		put()
		time.Sleep(minOverdue / 2)
		put()
		expect(2, "before an answer is overdue")
		time.Sleep(minOverdue)
		put()
		put()
		expect(2, "once it is")
		home.calls()[0].Done(service.Answer{})
		expect(4, "after an answer")

		time.Sleep(time.Second / 4)
		put()
		expect(4, "overdue again")
		time.Sleep(time.Second / 4)
		expect(5, "with no answer at all")

		home.calls()[4].Done(service.Answer{})
		time.Sleep(time.Second / 4)
		put()
		expect(6, "when only older commands are slow")
	})
}
