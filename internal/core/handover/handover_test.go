package handover

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

const longestAttempt = attemptLasts + 4*group.HeartbeatInterval

func TestAnHeirThatHangsPausesTheLogOnlyBriefly(t *testing.T) {
	v := group.View{Group: group.New(1, 7), Role: raft.StateLeader, Term: 3, Health: health.NewDetector(1, []uint64{1, 2, 3}, 0), Timer: new(group.Timer)}
	v.Adopt(&wire.Roster{Members: []*wire.Member{{Id: 1}, {Id: 2}, {Id: 3}}}, 1)
	v.Peer(2).TakeReport(&wire.Message{ToBoot: 7, Report: &wire.Report{Standing: wire.Standing_STANDING_CONFIRMED}}, 7, 0)
	h := New()
	if h.Begin(v, 3) == nil || h.Begin(v, 2) != nil {
		t.Fatal("only the member that has been heard from can be the heir")
	}
	invitations := 0
	for paused, invite := h.Step(v); paused; paused, invite = h.Step(v) {
		if invite == v.Peer(2) {
			invitations++
		}
		if v.Now += time.Millisecond; v.Now > longestAttempt {
			t.Fatal("the log is still paused")
		}
	}
	if want := int(attemptLasts / inviteEvery); invitations < want {
		t.Errorf("%d invitations, want %d", invitations, want)
	}
}

func TestLimitsAgree(t *testing.T) {
	if longestAttempt >= LeavingLasts || LeavingLasts >= group.LeaderTimeout {
		t.Error("leaving should outlast a handover, and cost less than a dead leader")
	}
}
