package timing

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// The simulator's tests check that the stages name the true cause.

const ms = time.Millisecond

func newTracker() *Tracker {
	roster := &wire.Roster{Members: []*wire.Member{{Id: 1}, {Id: 2}, {Id: 3}}}
	return New(1, func() *wire.Roster { return roster }, 0)
}

func TestAFollowerDividesACommitByItsLeadersAccount(t *testing.T) {
	for name, test := range map[string]struct {
		message              *wire.Message
		leader, sync, quorum time.Duration
		awaited              service.MemberSet
	}{
		"a slow disk":     {QuorumWait{90 * ms, 80 * ms, 0b100}.AddTo(new(wire.Message)), 12 * ms, 80 * ms, 10 * ms, 0b100},
		"a late leader":   {QuorumWait{3 * ms, ms, 0b100}.AddTo(new(wire.Message)), 99 * ms, ms, 2 * ms, 0b010},
		"an older leader": {new(wire.Message), 2 * ms, 0, 100 * ms, 0},
	} {
		tracker := newTracker()
		tracker.Ready(2, 1, 0, nil, 0)
		tracker.Ready(2, 1, 0, []*raftpb.Entry{{Index: new(uint64(1))}}, 3*ms)
		test.message.Raft = &wire.Raft{Type: int32(raftpb.MsgApp), Term: 1, Commit: 1}
		tracker.Received(2, test.message, 103*ms)
		tracker.Ready(2, 1, 1, nil, 103*ms)
		tracker.Applying(1)

		want := service.Timing{Awaited: test.awaited, Stages: [service.Stages]time.Duration{
			service.StageFrontend: ms, service.StageLeader: test.leader, service.StageSync: test.sync, service.StageQuorum: test.quorum, service.StageApply: ms,
		}}
		var got service.Timing
		if allocations := testing.AllocsPerRun(10, func() { got = tracker.AppliedWrite(Stamps{Sent: ms}, 104*ms) }); got != want || allocations > 0 {
			t.Errorf("%s: got %v, with %v allocations; want %v", name, got, allocations, want)
		}
	}
}

func TestStagesAddUpAfterAnyEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tracker, now := newTracker(), time.Duration(0)
		small := func(name string) uint64 { return rapid.Uint64Range(0, 4).Draw(t, name) }
		moment := func(name string) time.Duration { return time.Duration(rapid.Int64Range(0, int64(now)+1).Draw(t, name)) }
		t.Repeat(map[string]func(*rapid.T){
			"time passes": func(*rapid.T) { now += time.Duration(small("wait")) * 7 * ms },
			"a pause":     func(*rapid.T) { tracker.Late(moment("late"), now) },
			"ready": func(*rapid.T) {
				tracker.Ready(small("leader"), small("term"), small("commit"), []*raftpb.Entry{{Index: new(small("index"))}}, now)
			},
			"a sync":  func(*rapid.T) { tracker.Synced(small("synced"), now) },
			"applied": func(*rapid.T) { tracker.Applying(small("applied")) },
			"a message": func(t *rapid.T) {
				tracker.Received(small("from"), &wire.Message{
					SyncUs: rapid.Uint32().Draw(t, "sync"), QuorumUs: rapid.Uint32().Draw(t, "quorum"),
					Raft: &wire.Raft{Type: int32(small("type")), Term: small("term"), Index: small("index"), Commit: small("commit")},
				}, now)
			},
			"": func(t *rapid.T) {
				s := Stamps{Queued: min(moment("queued"), now), Taken: moment("taken"), Sent: moment("sent")}
				for _, timing := range []service.Timing{
					tracker.AppliedWrite(s, now), tracker.UnappliedWrite(s, now), tracker.LocalRead(s, now), tracker.UnconfirmedRead(s, now),
					tracker.ConfirmedRead(s, Confirmation{moment("confirmed"), tracker.WaitForIndex(small("index"), moment("asked"), now)}, now),
				} {
					if timing.Total() != now-s.Queued || slices.Min(timing.Stages[:]) < 0 {
						t.Fatalf("a call of %v has the stages %v", now-s.Queued, timing.Stages)
					}
				}
			},
		})
	})
}
