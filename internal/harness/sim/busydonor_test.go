package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// More than a chunk is written while a job goes to the donor's state loop and back.
func TestACopyOutrunsTheWritesThoughItsDonorIsBusy(t *testing.T) {
	t.Parallel()
	cfg := smallPieces(3, 0)
	cfg.StateDelay, cfg.Limits.CatchUpTailBytes = 4*ms, 1<<20
	c := founded(t, cfg)
	leader, m := c.Leader(), followers(c)[0]
	writeFor := func(d time.Duration, done func() bool) {
		for i, end := 0, c.Now()+d; c.Now() < end && !done(); i++ {
			offer(c, leader, service.Call{Command: putOf(i%500, 3000)})
			c.Run(2 * ms)
		}
	}
	m.Kill()
	writeFor(2*time.Second, never)
	m.Start()
	writeFor(8*time.Second, func() bool { return m.Status().Serving })
	if !m.Status().Serving || c.Reached["state copied"] == 0 {
		t.Fatalf("it does not serve after %d copies%s", c.Reached["state copied"], c.describe())
	}
}

// B553. The same holds for a backup, with the writes in bursts.
func TestABackupOutrunsBurstsThoughItsReplicaIsBusy(t *testing.T) {
	t.Parallel()
	cfg := smallPieces(3, 0)
	cfg.StateDelay = 4 * ms
	c := founded(t, cfg)
	leader, p := c.Leader(), followers(c)[0].process
	ended, written := false, 0
	writeFor := func(d time.Duration) {
		for end := c.Now() + d; c.Now() < end && !ended; c.Run(16 * ms) {
			for range 8 {
				offer(c, leader, service.Call{Command: putOf(written%500, 3000)})
				written++
			}
		}
	}
	var export func(from store.Cursor)
	export = func(from store.Cursor) {
		request := replica.Export{Cursor: from, Done: func(chunks []store.Chunk, err error) {
			if err != nil {
				t.Fatal(err)
			}
			last := chunks[len(chunks)-1]
			ended = last.Final
			if !ended {
				export(last.Next)
			}
		}}
		p.post(input{do: func(time.Duration) { p.replica.Export(request) }})
	}
	writeFor(time.Second)
	export(nil)
	writeFor(4 * time.Second)
	if !ended {
		t.Fatal("the backup has not ended")
	}
}
