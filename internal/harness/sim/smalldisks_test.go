package sim

import (
	"testing"
	"time"
)

// B1132. Most of what this follower has on its disk is log, which is of no use once it needs a copy.
func TestACopyMayHaveTheRoomOfTheOldLogToo(t *testing.T) {
	t.Parallel()
	cfg := tight()
	cfg.Replicas, cfg.Load, cfg.Limits.MinLogBytes, cfg.Limits.MaxLogBytes = 3, Load{}, 4<<20, 4<<20
	c := founded(t, cfg)
	away := followers(c)[0]
	for away.checkpointBytes == 0 {
		mustPutAll(t, func(key int) error { return persist(t, c, putOf(key, 10<<10)) }, 10)
	}
	put := func(key int) error { return persist(t, c, putOf(key%200, 10<<10)) }
	mustPutAll(t, put, 200)
	c.Run(time.Second)
	away.PowerOff()
	mustPutAll(t, put, 1200)
	away.Disk.SetCapacity(away.Disk.Used() + 1<<20)
	away.Start()
	c.Run(ms)
	away.process.files.Log.Yield(1 << 30)
	away.Disk.SetCapacity(away.Disk.Used() + 1<<20)
	within(t, c, 30*time.Second, "the return", c.Whole)
	if c.Reached["checkpoints discarded"] == 0 {
		t.Error("the copy fitted beside the old files, so the test shows nothing")
	}
	away.PowerOff()
	away.Start()
	within(t, c, 2*time.Second, "a restart", c.Whole)
}

// B1133.
func TestBriefWaitsForBasesChangeNoLeader(t *testing.T) {
	t.Parallel()
	c, put := onSmallDisks(t, 6<<20, 2<<20)
	keys := 0
	for put(keys) == nil {
		keys++
	}
	term := c.Leader().Status().Term
	mustPutAll(t, func(i int) error { return put(i % keys) }, 1000)
	if now := c.Leader().Status().Term; now != term {
		t.Errorf("the term went from %d to %d", term, now)
	}
}
