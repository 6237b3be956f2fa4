package sim

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

// The versions that freed the old values are compacted, and those keys' newest come after all the new values.
func TestACopyDoesNotHoldOldAndNewValuesAtOnce(t *testing.T) {
	const keys, valueBytes, dataBytes = 400, 8 << 10, 400 * 8 << 10
	cfg := tight()
	cfg.Replicas, cfg.Load, cfg.Limits.Memory.ArenaBytes = 3, Load{}, dataBytes*5/4
	c := founded(t, cfg)
	put := func(from, size int) {
		mustPutAll(t, func(key int) error { return persist(t, c, putOf(from+key, size)) }, keys)
	}
	put(0, valueBytes)
	away := followers(c)[0]
	away.Kill()
	put(0, 1)
	put(keys, valueBytes)
	put(0, 2)
	if err := persist(t, c, command(api.Op_OP_COMPACT, &pb.CompactionRequest{Revision: c.Leader().store.Revision()})); err != nil {
		t.Fatal(err)
	}
	away.Start()
	var most int64
	within(t, c, 10*time.Second, "the return", func() bool {
		most = max(most, away.store.Bytes())
		return c.Whole()
	})
	if most > dataBytes*3/2 || c.Reached["state copied"] == 0 {
		t.Errorf("it held %d bytes for a state of %d, in %d copies", most, dataBytes, c.Reached["state copied"])
	}
	away.PowerOff()
	away.Start()
	c.Finish()
}
