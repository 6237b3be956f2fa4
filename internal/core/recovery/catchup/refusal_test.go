package catchup

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// A refusedLaggard lacks entries that no peer has in memory. Peer 1 leads, 2 is slow, and 3 and 4 are healthy.
type refusedLaggard struct {
	countingHost
	fetcher Fetcher
	view    View
	asked   []uint64
	fetch   uint64
}

func newRefusedLaggard() *refusedLaggard {
	l := &refusedLaggard{view: View{Summary: new(state.Summary), Commit: 10, MayAppend: true}}
	for id := range uint64(4) {
		report := &wire.Report{Term: 1, Leading: id == 0, FirstIndex: 100, Applied: 200, Standing: wire.Standing_STANDING_CONFIRMED}
		l.view.Peers = append(l.view.Peers, &Peer{ID: id + 1, Present: true, Slow: id == 1, Report: report, Path: new(netpath.Estimate)})
	}
	l.view.Leader = l.view.Peers[0]
	l.fetcher = NewFetcher(Limits{PieceBytes: 1000, FetchBytes: 4000}, l, roomyDisk{}, slog.New(slog.DiscardHandler))
	return l
}

func (l *refusedLaggard) SendFetch(to uint64, f *wire.Fetch) {
	l.asked = append(l.asked, to)
	l.fetch = f.Number
}

// Due skips the pause between fetches, but no piece is ever late.
func (l *refusedLaggard) Due(at time.Duration) bool { return at <= l.view.Now+fetchBackoff }

func (*refusedLaggard) Lineage() lineage.Lineage      { return lineage.Lineage{} }
func (*refusedLaggard) Outdated(lineage.Lineage) bool { return false }
func (*refusedLaggard) Announce()                     {}
func (*refusedLaggard) CopyBegan()                    {}

// answer has the laggard ask, and gives it a piece from whomever it asked.
func (l *refusedLaggard) answer(end wire.Piece_End, entries ...*wire.LogEntry) {
	l.fetcher.Step(&l.view)
	donor := l.view.Peers[l.asked[len(l.asked)-1]-1]
	l.fetcher.Receive(&l.view, donor, &wire.Piece{Fetch: l.fetch, Term: 1, End: end, Entries: entries})
}

// B830 and B2344: a donor refuses to read its log while one of its syncs is slow, or after its restart.
func TestACopyBeginsOnlyWhenEveryHealthyPeerHasRefusedItsLog(t *testing.T) {
	for name, lately := range map[string]yield{"none has failed": {}, "one gave too little": {failed: true, until: time.Hour}} {
		l := newRefusedLaggard()
		l.view.Peers[3].yield = lately
		for range 3 {
			if l.fetcher.Copying() {
				t.Fatalf("%s: a copy began when only %v had been asked", name, l.asked)
			}
			l.answer(wire.Piece_END_TOO_OLD)
		}
		if want := []uint64{3, 4, 1}; !l.fetcher.Copying() || !slices.Equal(l.asked, want) {
			t.Errorf("%s: asked %v, and copying is %v; want %v, and a copy", name, l.asked, l.fetcher.Copying(), want)
		}
		if next := l.fetcher.nextDonor(&l.view); next.ID < 3 {
			t.Errorf("%s: the state would come from peer %d, and not from a healthy follower", name, next.ID)
		}
	}
}

func TestADonorThatRefusedEarlierEntriesIsAskedForLaterOnes(t *testing.T) {
	l := newRefusedLaggard()
	l.answer(wire.Piece_END_TOO_OLD)
	if l.fetcher.Copying() {
		t.Fatal("a copy began at the first refusal")
	}
	l.answer(wire.Piece_END_HEAD, &wire.LogEntry{Term: 1})
	l.view.Commit++
	l.answer(wire.Piece_END_TOO_OLD)
	if l.fetcher.Copying() {
		t.Fatal("a copy began on the strength of an old refusal")
	}
	l.answer(wire.Piece_END_HEAD, &wire.LogEntry{Term: 1})
	if want := []uint64{3, 4, 4, 3}; l.appended != 2 || !slices.Equal(l.asked, want) {
		t.Errorf("asked %v, and appended %d pieces; want %v, and 2", l.asked, l.appended, want)
	}
}

// B1118: after an accepted risk nobody is confirmed, and a learner cannot donate.
func TestTheLeaderIsAskedWhenTheOtherLastResortsAreUnable(t *testing.T) {
	for rank := range 2 {
		l := newRefusedLaggard()
		l.view.Peers, l.view.Rank = l.view.Peers[:2], rank
		for range 4 {
			l.answer(wire.Piece_END_UNABLE)
			l.view.Now += fetchBackoff
		}
		if !slices.Contains(l.asked, 1) {
			t.Errorf("at rank %d it asked only %v", rank, l.asked)
		}
	}
}
