package catchup

import (
	"log/slog"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

type countingHost struct {
	Host
	appended int
}

func (*countingHost) SendFetch(uint64, *wire.Fetch) {}
func (*countingHost) Due(at time.Duration) bool     { return at <= 0 }
func (*countingHost) Fill(*wire.Piece) bool         { return true }
func (*countingHost) Again()                        {}

func (h *countingHost) Append(*wire.Piece) bool {
	h.appended++
	return true
}

type roomyDisk struct{ Disk }

func (roomyDisk) StuckForRoom() bool { return false }

func TestEntriesThatCameWithNoLeaderHeardAreAppendedOnlyUnderTheirOwn(t *testing.T) {
	history := func(origin uint64) lineage.Lineage {
		return lineage.Decode(&wire.Lineage{Origin: origin, Name: origin, Index: 9, Term: 1})
	}
	for name, test := range map[string]struct {
		leaderTerm, donorOrigin uint64
		appended                int
	}{
		"the same leader":            {1, 7, 1},
		"a later term":               {2, 7, 0},
		"a donor of another history": {1, 8, 0},
	} {
		leader := &Peer{ID: 1, Present: true, Lineage: history(7), Report: &wire.Report{Term: 1, Leading: true, FirstIndex: 1}}
		donor := &Peer{ID: 2, Present: true, Report: &wire.Report{Standing: wire.Standing_STANDING_CONFIRMED}}
		donor.Path = new(netpath.Estimate)
		v := &View{Summary: new(state.Summary), Peers: []*Peer{leader, donor}, Leader: leader, MayAppend: true}
		host := new(countingHost)
		f := NewFetcher(Limits{PieceBytes: 1000, FetchBytes: 4000}, host, roomyDisk{}, slog.New(slog.DiscardHandler))
		f.Step(v)

		v.Leader = nil
		donor.Lineage = history(test.donorOrigin)
		f.Receive(v, donor, &wire.Piece{Fetch: 1, Term: 1, Spent: 10, Entries: []*wire.LogEntry{{Term: 1}}})
		f.Step(v)

		v.Leader = leader
		leader.Report.Term = test.leaderTerm
		f.Step(v)
		if host.appended != test.appended {
			t.Errorf("%s: %d pieces were appended, want %d", name, host.appended, test.appended)
		}
	}
}
