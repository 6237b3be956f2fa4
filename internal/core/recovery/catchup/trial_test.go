package catchup

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

type clockedHost struct {
	countingHost
	view *View
}

func (h *clockedHost) Due(at time.Duration) bool { return at <= h.view.Now }

// A maskedFetch is a fetcher that hears a trickle all the time, so that no donor ever seems silent.
type maskedFetch struct {
	Fetcher
	view                     *View
	follower, leader, former *Peer
}

// newMaskedFetch has asked the follower. The former donor is the one that trickles.
func newMaskedFetch() *maskedFetch {
	peer := func(id uint64) *Peer {
		return &Peer{ID: id, Present: true, Path: new(netpath.Estimate), Report: &wire.Report{Standing: wire.Standing_STANDING_CONFIRMED}}
	}
	m := &maskedFetch{follower: peer(1), leader: peer(2), former: peer(3)}
	m.leader.Report.Leading = true
	m.leader.Report.FirstIndex = 1
	m.former.yield = yield{failed: true, until: time.Hour}
	m.view = &View{Summary: new(state.Summary), Peers: []*Peer{m.follower, m.leader, m.former}, Leader: m.leader, MayAppend: true}
	limits := Limits{PieceBytes: 1000, FetchBytes: 4000, CopyBytesASecond: 1 << 20}
	m.Fetcher = NewFetcher(limits, &clockedHost{view: m.view}, roomyDisk{}, slog.New(slog.DiscardHandler))
	m.Step(m.view)
	m.Step(m.view) // begins the trial
	return m
}

// awaitNextFetch returns how long the fetcher takes to open another stream.
func (m *maskedFetch) awaitNextFetch() time.Duration {
	began := m.view.Now
	for stream := m.stream.number; m.stream.number == stream && m.view.Now < time.Hour; {
		m.view.Now += fetchBackoff
		m.Arriving(m.former, m.view.Now)
		m.Step(m.view)
	}
	return m.view.Now - began
}

// B1765. Each story ends with a stream that is lost, and none gives a reason to wait long for it.
func TestALostStreamIsSoonLeftThoughAnotherDonorTrickles(t *testing.T) {
	entries := []*wire.LogEntry{{Term: 1}}
	for name, story := range map[string]func(m *maskedFetch){
		"an abandoned stream has ended": func(m *maskedFetch) {
			m.Receive(m.view, m.former, &wire.Piece{Entries: entries, End: wire.Piece_END_HEAD})
		},
		"the tail of an abandoned stream came at once": func(m *maskedFetch) {
			m.Receive(m.view, m.former, &wire.Piece{Entries: entries})
		},
		"a stream has come whole since the wait grew": func(m *maskedFetch) {
			m.drain = 2 * maxSilence
			m.Receive(m.view, m.follower, &wire.Piece{Fetch: 1, Entries: entries})
			m.Receive(m.view, m.follower, &wire.Piece{Fetch: 1, Number: 1, End: wire.Piece_END_HEAD})
			m.awaitNextFetch()
		},
		"the leader had failed long before": func(m *maskedFetch) {
			m.leader.yield = yield{failed: true, leading: true}
			m.view.Now += trialLasts
			m.Step(m.view)
			m.Receive(m.view, m.former, &wire.Piece{Entries: entries})
			m.awaitNextFetch()
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMaskedFetch()
			story(m)
			if took, limit := m.awaitNextFetch(), leastDrain+2*trialLasts; took > limit {
				t.Errorf("the lost stream was awaited for %v, want at most %v", took, limit)
			}
		})
	}
}

func TestHiddenSilenceCostsOneWaitHoweverManyFollowersThereAre(t *testing.T) {
	m := newMaskedFetch()
	for id := range uint64(4) {
		m.view.Peers = append(m.view.Peers, &Peer{ID: 10 + id, Present: true, Path: new(netpath.Estimate), Report: m.follower.Report})
	}
	m.awaitNextFetch()
	if m.donor != m.leader {
		t.Errorf("peer %d was asked next, want the leader", m.donor.ID)
	}
}

func TestATrickleThatWasOvertakenHidesNoSilence(t *testing.T) {
	m := newMaskedFetch()
	m.Receive(m.view, m.follower, &wire.Piece{Fetch: 1, End: wire.Piece_END_HEAD})
	m.awaitNextFetch()
	if took := m.awaitNextFetch(); took > trialLasts {
		t.Errorf("the lost stream was awaited for %v, want at most %v", took, trialLasts)
	}
}

func TestANewLeaderIsAskedThoughItFailedAsAFollower(t *testing.T) {
	m := newMaskedFetch()
	m.leader.yield = yield{failed: true, until: time.Hour}
	m.former.yield.until = 0
	m.awaitNextFetch()
	if m.donor != m.leader {
		t.Errorf("peer %d was asked next, want the leader", m.donor.ID)
	}
}

// A piece that trickles in after the trial looks like a queue on this replica's own link.
func TestASilentDonorIsSoonLeftThoughAnotherDonorsPieceComesLate(t *testing.T) {
	m := newMaskedFetch()
	for m.trial.next == nil {
		m.view.Now += fetchBackoff
		m.Arriving(m.former, m.view.Now)
		m.Step(m.view)
	}
	m.Receive(m.view, m.former, &wire.Piece{Entries: []*wire.LogEntry{{Term: 1}}})
	var err error
	if took := m.awaitNextFetch(); took > leastDrain+2*trialLasts {
		err = fmt.Errorf("the silent donor was awaited for %v", took)
	}
	knownbug.Expect(t, "B1766", "awaited for 10s", err)
}

// Each follower that trickles can hold the fetcher for seconds.
func TestALeaderThatLostOneMessageIsAskedAgainAfterOneFollower(t *testing.T) {
	m := newMaskedFetch()
	m.follower.yield, m.former.yield, m.donor = yield{failed: true}, yield{failed: true}, m.leader
	if m.moveOn(m.view, "it was silent"); m.donor == m.leader {
		t.Fatal("a silent leader kept its turn")
	}
	m.view.Now += trialLasts
	var err error
	if m.moveOn(m.view, "it gave too little"); m.donor != m.leader {
		err = fmt.Errorf("peer %d was asked next, want the leader", m.donor.ID)
	}
	knownbug.Expect(t, "B1767", "want the leader", err)
}
