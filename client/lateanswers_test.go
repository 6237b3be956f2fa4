package client

import (
	"context"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// As on a slow disk, a renewal waits for the sync under way and then for its own, so several are answered together.
func TestKeepAliveOutlastsAnswersThatComeLateAndTogether(t *testing.T) {
	const ttl = 10
	for sync := time.Second; sync <= 3400*time.Millisecond; sync += 200 * time.Millisecond {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			cli := c.client()
			c.follow(renewAfter(time.Millisecond, ttl))
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			renewals, _ := cli.KeepAlive(ctx, 1)
			<-renewals
			slowSince := time.Now()
			c.follow(func(call *service.Call) { renewAfter(2*sync-time.Since(slowSince)%sync, ttl)(call) })
			answers := 0
			for range renewals {
				answers++
			}
			if ctx.Err() == nil {
				t.Errorf("with syncs of %v, the lease was given up after %d answers", sync, answers)
			}
			time.Sleep(ttl * time.Second)
			before := len(c.calls())
			if time.Sleep(time.Minute); len(c.calls()) > before {
				t.Error("an abandoned lease was still being renewed")
			}
		})
	}
}

func TestKeepAliveReportsNoRenewalLaterThanItsAnswerCame(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli, stallEnds := c.client(), time.Now().Add(3*time.Second)
		c.follow(func(call *service.Call) {
			if left := time.Until(stallEnds); left > 0 {
				renewAfter(left-left/100, 10)(call) // in order
			} else {
				answer(timedOut)(call)
			}
		})
		renewals, _ := cli.KeepAlive(t.Context(), 1)
		for range renewals {
			if late := time.Since(stallEnds); late > time.Second {
				t.Errorf("an answer was reported %v after it came", late)
			}
		}
	})
}
