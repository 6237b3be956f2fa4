package main

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestALeaseOutlastsTheSilenceOfItsRelay(t *testing.T) {
	t.Parallel()
	c, v := localtest.StartWith(t, local.Config{Replicas: 1}), new(valve)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })
	go v.relay(l, strings.TrimPrefix(c.Endpoints()[0], "http://"))
	ctx, direct := patient(t), connectStock(t, c.Endpoints())
	relayed := connectStock(t, []string{relayFor(t, []string{l.Addr().String()})})

	spared, err := relayed.Grant(ctx, 3)
	must(t, err)
	for range 2 {
		time.Sleep(600 * time.Millisecond) // for a ping, after the first
		_, err = relayed.KeepAliveOnce(ctx, spared.ID)
		must(t, err)
	}
	v.Lock()
	defer v.Unlock()
	later, err := direct.Grant(ctx, 4)
	must(t, err)
	for left := later.TTL; left >= 0; time.Sleep(50 * time.Millisecond) {
		answer, err := direct.TimeToLive(ctx, later.ID)
		must(t, err)
		left = answer.TTL
	}
	if _, err := direct.KeepAliveOnce(ctx, spared.ID); err != nil {
		t.Errorf("its holder turned to the replica, and got %v", err)
	}
}
