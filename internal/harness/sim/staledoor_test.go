package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestAWriteThroughAReplicaThatWasLongCutOffIsNotTooOld(t *testing.T) {
	c := founded(t, Config{Replicas: 3})
	for _, m := range c.Machines {
		m.tainted = true
	}
	leader, away := c.Leader(), followers(c)[0]
	cut := func(is bool) {
		for _, l := range c.Links(away) {
			l.Cut = is
		}
	}
	cut(true)
	c.Run(time.Second)
	named := putOf(0, 10)
	named.Session, named.Sequence, named.Born = 77, 1, leader.Status().Applied
	if err := settle(t, c, leader, named); err != nil {
		t.Fatal(err)
	}
	c.Run(330 * time.Second) // The cluster forgets that session.

	var answer *service.Answer
	away.process.submit(putOf(1, 10), store.Write, false, c.Now(), func(a service.Answer) { answer = &a })
	cut(false)
	within(t, c, 5*time.Second, "the answer", func() bool { return answer != nil })
	if answer.Err != nil {
		t.Errorf("the write got %v", answer.Err)
	}
}

func TestAWriteThroughAReplicaThatWasLongPausedIsNotTooOld(t *testing.T) {
	c := founded(t, Config{Replicas: 3})
	for _, m := range c.Machines {
		m.tainted = true
	}
	leader, away := c.Leader(), followers(c)[0]
	away.Pause(330 * time.Second)
	c.Run(time.Second)
	for _, l := range c.Links(away) {
		l.Cut = true // Its sockets are full.
	}
	named := putOf(0, 10)
	named.Session, named.Sequence, named.Born = 77, 1, leader.Status().Applied+1
	if err := settle(t, c, leader, putOf(2, 10)); err != nil {
		t.Fatal(err)
	}
	if err := settle(t, c, leader, named); err != nil {
		t.Fatal(err)
	}
	c.Run(away.pausedUntil - c.Now() + ms) // The cluster forgets that session.

	var answer *service.Answer
	away.process.submit(putOf(1, 10), store.Write, false, c.Now(), func(a service.Answer) { answer = &a })
	c.Run(5 * ms)
	for _, l := range c.Links(away) {
		l.Cut = false
	}
	within(t, c, 5*time.Second, "the answer", func() bool { return answer != nil })
	if answer.Err != nil {
		t.Errorf("the write got %v", answer.Err)
	}
}

func TestNewWritesAtAWokenReplicaThatMustCopyTheStateAreNotInDoubt(t *testing.T) {
	limits := replica.DefaultLimits()
	limits.RetainedLogBytes = 4 << 10
	c := founded(t, Config{Replicas: 3, Limits: limits})
	for _, m := range c.Machines {
		m.tainted = true
	}
	leader, away := c.Leader(), followers(c)[0]
	away.Pause(330 * time.Second)
	c.Run(time.Second)
	isolate(c, true, away) // Its sockets are full.
	named := putOf(0, 10)
	named.Session, named.Sequence, named.Born = 77, 1, leader.Status().Applied+1
	for _, write := range []*api.Command{putOf(1, 64<<10), named} {
		if err := settle(t, c, leader, write); err != nil {
			t.Fatal(err)
		}
	}
	c.Run(away.pausedUntil - c.Now() + ms) // The cluster forgets that session.

	dated := putOf(2, 10)
	dated.Session, dated.Sequence, dated.Born = 78, 1, away.Status().Applied
	own, lent := offer(c, away, service.Call{Command: dated}), offer(c, away, service.Call{Command: putOf(3, 10)})
	c.Run(5 * ms)
	isolate(c, false, away)
	within(t, c, 5*time.Second, "the answers", func() bool { return own.done && lent.done })
	if lent.Err != nil {
		t.Errorf("a write with no identity got %v", lent.Err)
	}
	if own.Err != api.ErrForgotten || !own.NotRun || own.Index < named.Born {
		t.Errorf("one that its client had dated by this replica cannot be sent again: %+v", own.Answer)
	}
}
