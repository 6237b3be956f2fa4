package rejoin

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

const swapRoster = 5

// amidSwap returns the view of member 1, by a roster in which standby `to` is to take the vote of member 2.
func amidSwap(to uint64) group.View {
	_, v := start(diskOf(3), new([]byte))
	roster := &wire.Roster{
		Version: swapRoster, Members: []*wire.Member{{Id: 1}, {Id: 2, Name: "r2"}, {Id: 3, Name: "r3"}, {Id: 4, Name: "r4"}},
		Swaps: &api.Swaps{Recent: []*api.Swap{{From: 2, To: to}}},
	}
	standby := members.Find(roster, to)
	standby.Learner, standby.Standby, standby.WantsVote = true, true, true
	v.Adopt(roster, 1)
	return v
}

func hear(v group.View, from, toIncarnation, roster uint64) {
	v.Peer(from).TakeReport(&wire.Message{ToBoot: toIncarnation, Report: &wire.Report{RosterVersion: roster}}, incarnation, v.Now)
}

// B1890. None of these logs has the promotion.
func TestEveryVoterNeedsItsOwnWordFromTheStandbyOfASwap(t *testing.T) {
	v := amidSwap(4)
	expect := func(when, want string) {
		t.Helper()
		if got := evidenceOfSwaps(v); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%s the doubt is %q, want %q", when, got, want)
		}
	}
	hear(v, 2, incarnation, swapRoster)
	hear(v, 3, incarnation, swapRoster)
	hear(v, 4, incarnation+2, swapRoster)
	expect("with a report that was meant for another process", "r4 was being given a vote")
	hear(v, 4, incarnation, swapRoster)
	expect("with word from all", "")
	hear(v, 3, incarnation, swapRoster-1)
	expect("while a voter does not know whom to ask", "r3 has yet to hear")
}

// B1890. It believes in a leader for a second after that has lost its disk.
func TestAStandbyWithTwoChangesToApplyDoubtsEvenWithALeader(t *testing.T) {
	v := amidSwap(1)
	v.Leader = 3
	for i := range uint64(2) {
		if doubt := evidenceOfSwaps(v); doubt != "" {
			t.Fatalf("with %d changes to apply it doubts: %s", i, doubt)
		}
		data, err := (&wire.Entry{Change: &wire.Change{From: swapRoster + i}}).MarshalVT()
		if err != nil {
			t.Fatal(err)
		}
		v.Log.Append([]*raftpb.Entry{{Index: new(v.Log.Last().Index + 1), Term: new(uint64(term)), Data: data}})
	}
	if evidenceOfSwaps(v) == "" {
		t.Error("it vouches for a roster that it knows has ended")
	}
}

// B1891 and B1940. This voter's own log has no promotion.
func TestAVoterNeedsItsOwnWordFromTheLearnerThatACandidateNames(t *testing.T) {
	_, v := start(diskOf(3), new([]byte))
	v.Adopt(&wire.Roster{Version: swapRoster, Members: []*wire.Member{{Id: 1}, {Id: 2}, {Id: 3, Name: "r3", Learner: true}}}, 1)
	for _, c := range []struct {
		named, toIncarnation, lastIndex uint64
		want                            string
	}{
		{3, incarnation, 7, ""},
		{3, incarnation + 2, 7, "r3, which cannot be reached"},
		{3, incarnation, 8, "r3, which has later entries"},
		{4, incarnation, 7, "does not know"},
	} {
		report := &wire.Report{LastTerm: term, LastIndex: c.lastIndex}
		v.Peer(3).TakeReport(&wire.Message{ToBoot: c.toIncarnation, Report: report}, incarnation, v.Now)
		got := EvidenceOfPromotions(v, []uint64{c.named}, &wire.Mark{Term: term, Index: 7})
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("with %+v the doubt is %q", c, got)
		}
	}
}
