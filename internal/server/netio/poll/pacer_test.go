package poll

import (
	"testing"
	"testing/synctest"
	"time"
)

// A broadcast is a flusher whose writes take a fixed time, and the moment at which each connection got its own.
type broadcast struct {
	*Flusher[int]
	shards  *Shards[int]
	written map[int]time.Duration
}

func startBroadcast(conns int, writeTime time.Duration) *broadcast {
	b, began := &broadcast{written: map[int]time.Duration{}}, time.Now()
	flush := func(conn int, _ Urgency) {
		time.Sleep(writeTime)
		b.written[conn] = time.Since(began)
	}
	b.shards = NewShards(1, nil, func() FlushFunc[int] { return flush })
	_, b.Flusher = b.shards.Assign(nil)
	for conn := range conns {
		b.Schedule(conn, new(Listing), Paced)
	}
	return b
}

func (b *broadcast) finish() {
	time.Sleep(time.Minute)
	b.shards.StopWriting()
}

func TestABroadcastRestsButEndsInTime(t *testing.T) {
	const writeTime, ms = 20 * time.Microsecond, time.Millisecond
	for _, c := range []struct {
		conns       int
		least, most time.Duration
	}{
		{1000, 20 * ms, 20 * ms},       // is none
		{10_000, 350 * ms, 400 * ms},   // has half of the time
		{30_000, 690 * ms, 730 * ms},   // needs more
		{50_000, 1000 * ms, 1005 * ms}, // needs all
	} {
		synctest.Test(t, func(t *testing.T) {
			b := startBroadcast(c.conns, writeTime)
			b.finish()
			if took := b.written[c.conns-1]; len(b.written) != c.conns || took < c.least || took > c.most {
				t.Errorf("%d of %d connections were written to, in %v", len(b.written), c.conns, took)
			}
		})
	}
}

func TestAnswersAndLoneEventsDoNotWaitForABroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const answer, event, after = -1, -2, 100 * time.Millisecond
		b := startBroadcast(20_000, 20*time.Microsecond)
		time.Sleep(after)
		b.Schedule(answer, new(Listing), Prompt)
		b.Schedule(event, new(Listing), Paced)
		b.finish()
		for _, conn := range []int{answer, event} {
			if wait := b.written[conn] - after; wait < 0 || wait > pacedSlice/2 {
				t.Errorf("connection %d waited for %v", conn, wait)
			}
		}
	})
}

func TestEndlessAnswersDoNotStarveABroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const conns, writeTime = 10_000, 20 * time.Microsecond
		b := startBroadcast(conns, writeTime)
		for range 200 {
			for range 500 {
				b.Schedule(-1, new(Listing), Prompt)
			}
			time.Sleep(500 * writeTime)
		}
		b.finish()
		if took := b.written[conns-1]; took > time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
