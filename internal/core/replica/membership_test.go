package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// campaignWatcher is the effects of a replica that hears from nobody.
type campaignWatcher struct {
	Effects
	campaigned bool
}

func (w *campaignWatcher) Send(_ uint64, _ wire.Lane, m *wire.Message) {
	w.campaigned = w.campaigned || m.Raft != nil
}
func (*campaignWatcher) DiskCapacity() int64    { return 1 << 40 }
func (*campaignWatcher) DiskRoom() int64        { return 1 << 40 }
func (*campaignWatcher) SetRoster(*wire.Roster) {}
func (*campaignWatcher) Packets(uint64) Packets { return Packets{} }

// The simulator does not reach this: a roster nearly always arrives before the next change does.
func TestNoCampaignByARosterThatIsTwoChangesOld(t *testing.T) {
	for from, want := range map[uint64]bool{1: true, 2: false} {
		change, err := (&wire.Entry{Change: &wire.Change{From: from}}).MarshalVT()
		if err != nil {
			t.Fatal(err)
		}
		watcher, st := new(campaignWatcher), store.New()
		r, err := New(Config{
			ID: 1, Roster: &wire.Roster{Version: 1, Members: []*wire.Member{{Id: 1}, {Id: 2}, {Id: 3}}}, TrustDisk: true, TimeOfDay: time.Now().UnixMicro,
			Limits: DefaultLimits(), Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler), Effects: watcher,
		}, st, datadir.Recovered{
			State:   wal.State{Term: 1, NoKnownLoss: true},
			Entries: []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: change}},
		}, 0)
		if err != nil {
			t.Fatal(err)
		}
		for now := time.Duration(0); now < 5*time.Second; now += time.Millisecond {
			r.Step(now)
		}
		if st.Close(); watcher.campaigned != want {
			t.Errorf("with roster 1, and a change from %d in its log, it campaigned: %t", from, watcher.campaigned)
		}
	}
}
