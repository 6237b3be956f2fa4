//go:build unix

package client_test

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestOnlyAClientGivenMostMembersFindsTheRest(t *testing.T) {
	c, ctx := localtest.Start(t, 5), patience(t)
	following, pinned := connect(t, c.Endpoints()[:3]...), connect(t, c.Endpoints()[0])
	first, err := pinned.Put(ctx, "k", "")
	check(t, err)
	_, err = following.Put(ctx, "k", "")
	check(t, err)
	time.Sleep(time.Second) // for notices with every member's URL

	// In turn, and never a majority at once, the three that it was given go away.
	given := map[uint64]bool{}
	for _, endpoint := range c.Endpoints()[:3] {
		s, err := client.Inspect(ctx, endpoint, nil)
		check(t, err)
		given[s.MemberId] = true
	}
	for i := 0; ; i = (i + 1) % 3 {
		c.Kill(i)
		c.Kill((i + 1) % 3)
		resp, err := following.Put(ctx, "k", "")
		check(t, err)
		check(t, c.Restart(i))
		check(t, c.Restart((i+1)%3))
		check(t, c.WaitServing(ctx))
		if !given[resp.Header.MemberId] {
			break
		}
	}
	resp, err := pinned.Put(ctx, "k", "")
	if check(t, err); resp.Header.MemberId != first.Header.MemberId {
		t.Error("a client that was given one replica used another")
	}
}
