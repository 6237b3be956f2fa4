package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/store"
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
