package etcdflags

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

func TestRetentionIsReadAsByEtcd(t *testing.T) {
	for flags, want := range map[[2]string]mvcc.Policy{
		{"periodic", "72"}:   {Period: 72 * time.Hour, Lag: time.Hour},
		{"", "30m"}:          {Period: 30 * time.Minute, Lag: 30 * time.Minute},
		{"revision", "1000"}: {Revisions: 1000, Lag: 5 * time.Minute},
		{"periodic", "0"}:    {},
	} {
		if got, err := Retention(flags[0], flags[1]); err != nil || *got != want {
			t.Errorf("%q gives %v, %v, want %v", flags, got, err, want)
		}
	}
	for _, flags := range [][2]string{{"daily", ""}, {"periodic", "-1"}, {"periodic", "-5m"}, {"revision", "many"}, {"periodic", "99999999999"}} {
		if got, err := Retention(flags[0], flags[1]); err == nil {
			t.Errorf("%q gives %v, want an error", flags, got)
		}
	}
	if got, err := Retention("revision", ""); got != nil || err != nil {
		t.Errorf("a mode alone gives %v, %v", got, err)
	}
}

// B1532. The store gains ten revisions a second.
func TestTheFlagsKeepAllThatEtcdWouldAtAnyPointOfItsCycle(t *testing.T) {
	for flags, etcdKeeps := range map[[2]string]int64{
		{"revision", "1000"}: 1000 + 10*300,
		{"periodic", "10m"}:  10 * 2 * 600,
		{"periodic", "2"}:    10 * 3 * 3600,
	} {
		policy, err := Retention(flags[0], flags[1])
		if err != nil {
			t.Fatal(err)
		}
		var retention mvcc.Retention
		retention.SetPolicy(*policy)
		var now mvcc.Moment
		for ; now.Clock < 4*time.Hour; now.Compacted = retention.Horizon().Wanted {
			now.Clock, now.Revision = now.Clock+time.Second, now.Revision+10
			retention.Tick(now)
		}
		if kept := now.Revision - now.Compacted; kept < etcdKeeps || kept > etcdKeeps*102/100 {
			t.Errorf("%q keeps %d revisions, and etcd up to %d", flags, kept, etcdKeeps)
		}
	}
}
