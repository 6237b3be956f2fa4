package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// B2342. Each put logs a few bytes, and adds 20 KB to the history, which so grows four times as fast as the follower's link can carry.
func TestACopyEndsThoughTheHistoryGrowsFasterThanItIsSent(t *testing.T) {
	t.Parallel()
	copyAmidTouches(t, 3, 1<<20, 100<<20)
}

// Each other follower would be tried in case it is faster, or because the last gave too little, and would fix a later end.
func TestACopyWithAFixedEndKeepsItsDonor(t *testing.T) {
	t.Parallel()
	copyAmidTouches(t, 5, 4<<20, 1<<20)
	copyAmidTouches(t, 5, 1<<20, 100<<20)
}

func copyAmidTouches(t *testing.T, replicas int, historyBytes int64, copyBytesASecond int) {
	cfg := smallPieces(replicas, 0)
	cfg.Limits.HistoryBytes, cfg.Limits.CopyBytesASecond = historyBytes, copyBytesASecond
	cfg.Limits.RetainedLogBytes, cfg.Limits.CatchUpTailBytes = 16<<10, 256<<10
	c := founded(t, cfg)
	leader, m := c.Leader(), followers(c)[0]
	large := putOf(0, 20_000)
	offer(c, leader, service.Call{Command: large})
	var put pb.PutRequest
	if err := proto.Unmarshal(large.Body, &put); err != nil {
		t.Fatal(err)
	}
	touchFor := func(d time.Duration, done func() bool) {
		for end := c.Now() + d; c.Now() < end && !done(); c.Run(10 * ms) {
			touch := putOf(0, 0)
			touch.Body, _ = proto.Marshal(&pb.PutRequest{Key: put.Key, IgnoreValue: true})
			offer(c, leader, service.Call{Command: touch})
		}
	}
	m.Kill()
	touchFor(10*time.Second, never)
	m.BytesASecond = 500_000
	m.Start()
	touchFor(15*time.Second, func() bool { return m.Status().Serving })
	if !m.Status().Serving || c.Reached["state copied"] == 0 {
		t.Errorf("it does not serve after %d copies%s", c.Reached["state copied"], c.describe())
	}
}

func TestStatusSaysWhileACatchUpIsNotGaining(t *testing.T) {
	t.Parallel()
	cfg := smallPieces(3, 0)
	cfg.Limits.RetainedLogBytes = 8 << 20
	c := founded(t, cfg)
	leader, m := c.Leader(), followers(c)[0]
	losesAfter := func(d time.Duration) bool {
		for end := c.Now() + d; c.Now() < end; c.Run(20 * ms) {
			offer(c, leader, service.Call{Command: putOf(0, 2000)})
		}
		return slices.ContainsFunc(m.Status().Troubles, func(s string) bool { return strings.Contains(s, "not gaining") })
	}
	m.Kill()
	losesAfter(5 * time.Second)
	m.BytesASecond = 80_000
	m.Start()
	if !losesAfter(25 * time.Second) {
		t.Errorf("it takes in four fifths of the writes, and its troubles are %q", m.Status().Troubles)
	}
	m.BytesASecond = 140_000
	if losesAfter(21*time.Second) || m.Status().Applied+10 >= leader.Status().Applied {
		t.Errorf("it gains slowly, and its troubles are %q%s", m.Status().Troubles, c.describe())
	}
}

// B2411. The disk would take more, but may be shared with others.
func TestACopyKeepsToTheDisksStatedRate(t *testing.T) {
	t.Parallel()
	const stated, keys, valueBytes = 600_000, 1000, 3000
	cfg := smallPieces(3, 0)
	cfg.Limits.DiskBytesASecond = stated
	c := founded(t, cfg)
	leader, m := c.Leader(), followers(c)[0]
	m.Kill()
	for key := range keys {
		if err := settle(t, c, leader, putOf(key, valueBytes)); err != nil {
			t.Fatal(err)
		}
		c.Run(20 * ms)
	}
	began := c.Now()
	m.Start()
	within(t, c, time.Minute, "the copy", func() bool { return m.Status().Serving })
	rate := float64(keys*valueBytes-2*cfg.Limits.FetchBytes) / (c.Now() - began).Seconds()
	if c.Reached["state copied"] != 1 || rate > stated*5/6 || rate < stated*2/3 {
		t.Errorf("%d copies were written at %.0f bytes a second", c.Reached["state copied"], rate)
	}
}
