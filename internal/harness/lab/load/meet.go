package load

import (
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// Generators meet by writing a key each, and reading until all are there. The value's ID is the
// time of writing, so all work out the same start, and the keys are checked like any others.
const (
	beforeLoad = meetingKeys
	afterLoad  = meetingKeys + 1<<16

	meetingPatience = 10 * time.Minute
	meetingPoll     = 250 * time.Millisecond
	// headStart is the time from the last arrival to the load, in which leases are granted.
	headStart  = 3 * time.Second
	millisMask = 1<<48 - 1
)

// Watched reports whether key is one of those that the watchers follow.
func Watched(key checker.Key) bool { return key >= watchedKeys && key < watchedKeys+watched }

// meet waits for the other parts to reach the same place, and returns a moment soon after.
func (g *Generator) meet(ctx context.Context, place checker.Key) (time.Time, error) {
	if g.Parts == 1 {
		return time.Time{}, nil
	}
	if err := g.insist(ctx, func(c caller) error {
		_, err := c.putValue(place+checker.Key(g.Part-1), uint64(g.Part)<<48|uint64(time.Now().UnixMilli()), 0)
		return err
	}, 0); err != nil {
		return time.Time{}, err
	}
	return g.await(ctx, place)
}

func (g *Generator) await(ctx context.Context, place checker.Key) (time.Time, error) {
	for end := time.Now().Add(meetingPatience); time.Now().Before(end); {
		resp, err := g.background(0).read(place, checker.Key(g.Parts))
		if err == nil && len(resp.Kvs) == g.Parts {
			var last uint64
			for _, kv := range resp.Kvs {
				last = max(last, g.idOf(place, kv)&millisMask)
			}
			return time.UnixMilli(int64(last)).Add(headStart), nil
		}
		if !sleep(ctx, meetingPoll) {
			return time.Time{}, ctx.Err()
		}
	}
	return time.Time{}, errors.New("not all of them came")
}

// AwaitStart returns when the load of two or more generators is due to start. It only reads.
func AwaitStart(ctx context.Context, cli *clientv3.Client, c Config) (time.Time, error) {
	c.Record = func(checker.Op) {}
	g := &Generator{Config: c, noise: newNoise(), epoch: time.Now(), clients: []*clientv3.Client{cli}}
	return g.await(ctx, beforeLoad)
}
