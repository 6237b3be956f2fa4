package poll

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/server/netio/egress"
)

func TestAFlusherWaitsForTheLinkAndLetsRenewalsPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, writes, bytes = 1e6, 500, 1000
		stop, began := make(chan struct{}), time.Now()
		defer close(stop)
		ended := make(chan struct{}, 2*writes+1)
		var lastAt [Renewal + 1]time.Duration
		var f *Flusher[int]
		f = newFlusher(func(_ int, u Urgency) {
			f.Wrote(u, bytes)
			lastAt[u] = time.Since(began)
			ended <- struct{}{}
		}, stop)
		f.link = egress.New(rate)
		for conn := range writes {
			f.Schedule(conn, new(Listing), Background)
			f.Schedule(conn, new(Listing), Prompt)
		}
		go f.run()
		time.Sleep(100 * time.Millisecond)
		f.Schedule(0, &Listing{Prompt: true}, Renewal)
		for range cap(ended) {
			<-ended
		}
		all := time.Duration(2 * writes * bytes / rate * float64(time.Second))
		if lastAt[Renewal] > 102*time.Millisecond || lastAt[Prompt] > all*3/4 || lastAt[Background] < all || lastAt[Background] > all*5/4 {
			t.Errorf("the last renewal went at %v, answer at %v and event at %v", lastAt[Renewal], lastAt[Prompt], lastAt[Background])
		}
	})
}
