package members

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// swappable is like cluster, and its working standbys are ready.
func swappable(letters string) (*wire.Roster, View) {
	roster, view := cluster(letters)
	view.Ready = activeStandbys(roster, view)
	view.UnixMillis = func() int64 { return 1 }
	return roster, view
}

func TestARequestForASwap(t *testing.T) {
	for _, c := range []struct {
		cluster string
		request *api.SwapRequest
		refusal string
	}{
		{"VVvS", &api.SwapRequest{From: 3}, ""},
		{"VVVsS", &api.SwapRequest{From: 1, To: 5}, ""},
		{"VVVvvS", &api.SwapRequest{From: 5}, ""},
		{"VVVVvvvS", &api.SwapRequest{From: 5}, ""},
		{"VVvS", &api.SwapRequest{From: 1}, "would stay"},
		{"VVVvvS", &api.SwapRequest{From: 1}, "would stay"},
		{"VVS", &api.SwapRequest{From: 1}, "three voters"},
		{"VVVS", &api.SwapRequest{From: 4}, "4 is not a voter"},
		{"VVVS", &api.SwapRequest{From: 9}, "9 is not a voter"},
		{"VVVSL", &api.SwapRequest{From: 1, To: 5}, "5 is not a standby"},
		{"VVVsS", &api.SwapRequest{From: 1, To: 4}, "4 is unreachable"},
		{"VVVs", &api.SwapRequest{From: 1}, "no standby"},
		{"VVVS", &api.SwapRequest{To: 4}, "no voter"},
		{"VVV", &api.SwapRequest{DelayMs: 999}, "from 1s to 24h"},
		{"VVV", &api.SwapRequest{DelayMs: -1}, "from 1s to 24h"},
		{"VVV", &api.SwapRequest{DelayMs: 1 << 62}, "from 1s to 24h"},
	} {
		roster, view := swappable(c.cluster)
		d, err := Decide(roster, api.Op_OP_SWAP, encode(c.request), view)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) || err == nil && UnderWay(d.Roster) == nil {
			t.Errorf("%s, %v: %v; want %q", c.cluster, c.request, err, c.refusal)
		}
	}
}

// swap takes a swap through all its steps, and returns why it could not begin.
func swap(t *testing.T, r *wire.Roster, from uint64, view View) error {
	t.Helper()
	view.Ready = activeStandbys(r, view)
	if err := BeginSwap(r, &api.Swap{From: from, Reason: "disk"}, view); err != nil {
		return err
	}
	if _, err := Decide(r, api.Op_OP_MEMBER_REMOVE, encode(&pb.MemberRemoveRequest{ID: from}), view); !errors.Is(err, errSwapUnderWay) {
		t.Errorf("a removal amid a swap: %v", err)
	}
	if err := Promote(r, Find(r, UnderWay(r).To), view); err != nil || !FinishSwap(r, view) || !WellFormed(r) {
		t.Fatalf("%v, and the roster is %v", err, r)
	}
	return nil
}

func TestAVoterThatMissedASwapMustGoNext(t *testing.T) {
	roster, view := swappable("VVVvvSS")
	if err := swap(t, roster, 4, view); err != nil || Find(roster, 5).MissedSwaps != 1 {
		t.Fatalf("%v, and the roster is %v", err, roster)
	}
	if err := swap(t, roster, 1, view); !errors.Is(err, errNoSlack) {
		t.Errorf("another voter's swap: %v", err)
	}
	if err := swap(t, roster, 5, view); err != nil || !slices.Equal(Voters(roster), []uint64{1, 2, 3, 6, 7}) {
		t.Errorf("%v, and the roster is %v", err, roster)
	}
}

func TestTheBudgetComesBackAfterAnHourAndTheRecordIsBounded(t *testing.T) {
	roster, view := swappable("VVVS")
	for i := range 3 * swapsKept {
		if wait := SwapBudgetWait(roster.Swaps, view.ClockMillis); (wait > 0) != (i > 0 && i%SwapBudget == 0) {
			t.Fatalf("before swap %d the wait is %v", i, wait)
		} else if wait > 0 {
			view.ClockMillis += time.Hour.Milliseconds()
		}
		if err := swap(t, roster, Voters(roster)[0], view); err != nil {
			t.Fatal(err)
		}
	}
	if s := roster.Swaps; len(s.Recent) != swapsKept || len(s.SpentMs) != SwapBudget || s.Finished != 3*swapsKept {
		t.Errorf("the record is %v", s)
	}
}

// B1950. Each roster has a voter that is a standby in the other, and only the earlier one has been left behind.
func TestARosterFromBeforeASwapHasNotGoneOnWithoutAnybody(t *testing.T) {
	before, view := swappable("VVVS")
	after := Next(before)
	if err := BeginSwap(after, &api.Swap{From: 3, Reason: ByOperator}, view); err != nil {
		t.Fatal(err)
	}
	if err := Promote(after, Find(after, 4), view); err != nil || !FinishSwap(after, view) {
		t.Fatal("the swap did not end:", err)
	}
	if WentOnWithout(before, after, 1) {
		t.Error("the roster from before the swap stops a present voter")
	}
	if !WentOnWithout(after, before, 1) {
		t.Error("the present roster does not stop a voter that has missed the swap")
	}
}

func activeStandbys(r *wire.Roster, view View) func(uint64) []uint64 {
	ready := slices.DeleteFunc(Standbys(r), func(id uint64) bool { return !view.Active(id) })
	return func(uint64) []uint64 { return ready }
}

func TestZonesLimitSwapsAndOneMayBeNamedToLead(t *testing.T) {
	for _, c := range []struct {
		cluster, zones string // a letter for each member, or a space for none
		request        *api.SwapRequest
		to             uint64
		refusal        string
	}{
		{"VVVSS", "abcbd", &api.SwapRequest{From: 1}, 5, ""},
		{"VVVSS", "abcbd", &api.SwapRequest{From: 2}, 4, ""},
		{"VVVS", "    ", &api.SwapRequest{From: 1}, 4, ""},
		{"VVVS", "aaba", &api.SwapRequest{From: 3}, 4, ""}, // It has a quorum already.
		{"VVVVVS", "aabbcc", &api.SwapRequest{From: 1}, 6, ""},
		{"VVVVS", "abcda", &api.SwapRequest{From: 2}, 5, ""},
		{"VVVSS", "abcbd", &api.SwapRequest{From: 1, To: 4}, 0, "the zone b a quorum"},
		{"VVVS", "aabb", &api.SwapRequest{From: 1}, 0, "the zone b a quorum"},
		{"VVVS", " bcb", &api.SwapRequest{From: 1}, 0, "the zone b a quorum"},
		{"VVVVS", "aabca", &api.SwapRequest{From: 3}, 0, "the zone a a quorum"},
		{"VVV", "abc", &api.SwapRequest{LeaderZone: new("b")}, 0, ""},
		{"VVV", "abc", &api.SwapRequest{LeaderZone: new("B")}, 0, `no member is in the zone "B"`},
		{"VVV", "abc", &api.SwapRequest{LeaderZone: new("a\nb")}, 0, "not the name of a zone"},
		{"VVV", "abc", &api.SwapRequest{LeaderZone: new(strings.Repeat("a", 64))}, 0, "not the name of a zone"},
	} {
		roster, view := swappable(c.cluster)
		for i, m := range roster.Members {
			m.Zone = strings.TrimSpace(c.zones[i : i+1])
		}
		d, err := Decide(roster, api.Op_OP_SWAP, encode(c.request), view)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%q, %v: %v; want %q", c.zones, c.request, err, c.refusal)
		} else if err == nil && (UnderWay(d.Roster).GetTo() != c.to || LeaderZone(d.Roster) != c.request.GetLeaderZone()) {
			t.Errorf("%q, %v: the roster is %v", c.zones, c.request, d.Roster)
		}
	}
}
