package catchup

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

const tick = time.Millisecond

// A laggard is the host of a fetcher of entries, with real donors behind links that a test shapes. The last donor leads.
type laggard struct {
	Host
	view    View
	fetcher Fetcher
	donors  []*linkedDonor
	flights []flight
	crossed int // bytes
}

type linkedDonor struct {
	*Donor
	receiver Peer
	link     *link
	loses    func(*wire.Piece) bool
	old      bool // it knows no checks
	gave     int  // pieces with entries
}

// A link sends one piece at a time. Several donors may share one.
type link struct {
	bytesASecond int
	freeAt       time.Duration
}

type flight struct {
	from         *Peer
	piece        *wire.Piece
	begins, ends time.Duration
}

func newLaggard(followers int) *laggard {
	l := &laggard{view: View{Summary: new(state.Summary), MayAppend: true}}
	limits := Limits{PieceBytes: 1000, FetchBytes: 4000, CopyBytesASecond: 1 << 20}
	l.fetcher = NewFetcher(limits, l, roomyDisk{}, slog.New(slog.DiscardHandler))
	for id := range uint64(followers + 1) {
		report := &wire.Report{Term: 1, FirstIndex: 1, Applied: 1 << 40, Standing: wire.Standing_STANDING_CONFIRMED}
		l.view.Leader = &Peer{ID: id, Present: true, Report: report, Path: new(netpath.Estimate)}
		l.view.Peers = append(l.view.Peers, l.view.Leader)
		l.donors = append(l.donors, &linkedDonor{Donor: NewDonor(limits, endlessLog{}), link: &link{bytesASecond: 1 << 20}})
	}
	l.view.Leader.Report.Leading = true
	return l
}

func (l *laggard) leader() *linkedDonor      { return l.donors[len(l.donors)-1] }
func (l *laggard) followers() []*linkedDonor { return l.donors[:len(l.donors)-1] }
func (l *laggard) Due(at time.Duration) bool { return at <= l.view.Now }
func (*laggard) Fill(*wire.Piece) bool       { return true }
func (*laggard) Again()                      {}

func (l *laggard) Append(p *wire.Piece) bool {
	l.view.Commit = max(l.view.Commit, p.After+uint64(len(p.Entries)))
	return true
}

func (l *laggard) SendFetch(to uint64, f *wire.Fetch) {
	d := l.donors[to]
	f.Check = f.Check && !d.old
	d.Receive(&d.receiver, 1, f, func(p *wire.Piece) {
		if d.loses != nil && d.loses(p) {
			return
		}
		d.gave += len(p.Entries)
		l.crossed += p.SizeVT()
		begins := max(d.link.freeAt, l.view.Now)
		d.link.freeAt = begins + time.Duration(p.SizeVT())*time.Second/time.Duration(d.link.bytesASecond)
		l.flights = append(l.flights, flight{l.view.Peers[to], p, begins, d.link.freeAt})
	})
}

// fetch returns how long it takes for so many more entries to come, or a minute.
func (l *laggard) fetch(entries uint64) time.Duration {
	v := &l.view
	began := v.Now
	for end := v.Commit + entries; v.Commit < end && v.Now-began < time.Minute; v.Now += tick {
		slices.SortStableFunc(l.flights, func(a, b flight) int { return cmp.Compare(a.ends, b.ends) })
		for len(l.flights) > 0 && l.flights[0].ends <= v.Now {
			f := l.flights[0]
			l.flights = l.flights[1:]
			l.fetcher.Receive(v, f.from, f.piece)
		}
		for _, f := range l.flights {
			if f.begins <= v.Now {
				l.fetcher.Arriving(f.from, v.Now)
			}
		}
		l.fetcher.Step(v)
		for _, d := range l.donors {
			d.Step()
		}
	}
	return v.Now - began
}

func beSilent(d *linkedDonor) { d.loses = func(*wire.Piece) bool { return true } }
func trickle(d *linkedDonor)  { d.link.bytesASecond = 100 }

// B1765 and B1766: one donor's trickle must not hide another's silence.
func TestAnyMixOfUselessFollowersCostsOneShortWaitEach(t *testing.T) {
	faults := []func(*linkedDonor){
		beSilent, trickle,
		func(d *linkedDonor) { d.link.bytesASecond = 3000 }, // whole pieces come, and late
		func(d *linkedDonor) { d.loses = func(p *wire.Piece) bool { return !p.Marker } },
	}
	const followers = 4
	for mix := range 1 << (2 * followers) {
		l := newLaggard(followers)
		for i, d := range l.followers() {
			faults[mix>>(2*i)&3](d)
		}
		if took, limit := l.fetch(100), followers*2*trialLasts; took > limit {
			t.Errorf("mix %04x: the fetch took %v, want at most %v", mix, took, limit)
		}
	}
}

// B1767.
func TestALeaderThatLosesAMessageIsNotLeftForFollowersThatTrickle(t *testing.T) {
	for _, outage := range []time.Duration{tick, 20 * tick, 90 * tick} {
		l := newLaggard(3)
		for _, d := range l.followers() {
			trickle(d)
		}
		l.fetch(100)
		mendedAt := l.view.Now + outage
		l.leader().loses = func(*wire.Piece) bool { return l.view.Now < mendedAt }
		if took, limit := l.fetch(100), 2*trialLasts; took > limit {
			t.Errorf("after an outage of %v the fetch took %v, want at most %v", outage, took, limit)
		}
	}
}

// B2140. The followers' markers keep the link from seeming dead, so no timeout ends the forgotten stream.
func TestAStreamThatItsDonorHasForgottenIsOpenedAgain(t *testing.T) {
	late := func(d *linkedDonor, incarnation uint64) {
		d.Receive(&d.receiver, incarnation, &wire.Fetch{Number: 1}, func(*wire.Piece) {})
	}
	for what, forget := range map[string]func(*linkedDonor){
		"a late fetch of an earlier process": func(d *linkedDonor) { late(d, 2) },
		"that, and one of this process":      func(d *linkedDonor) { late(d, 2); late(d, 1) },
	} {
		l := newLaggard(3)
		for _, d := range l.followers() {
			d.loses = func(p *wire.Piece) bool { return !p.Marker }
		}
		l.fetch(100)
		forget(l.leader())
		if took, limit := l.fetch(100), 2*trialLasts; took > limit {
			t.Errorf("after %s the fetch took %v, want at most %v", what, took, limit)
		}
	}
}

func TestTheLeaderIsSparedWhileAnyFollowerIsSound(t *testing.T) {
	for sound := range 4 {
		for _, fault := range []func(*linkedDonor){beSilent, trickle} {
			l := newLaggard(4)
			for i, d := range l.followers() {
				if i != sound {
					fault(d)
				}
			}
			if took := l.fetch(10_000); l.leader().gave > 0 || took == time.Minute {
				t.Errorf("follower %d is sound, and the leader gave %d entries in %v", sound, l.leader().gave, took)
			}
		}
	}
}

func TestAReplicaBehindItsOwnNarrowLinkWastesLittleOfIt(t *testing.T) {
	for _, rate := range []int{300, 1000, 5000, 30_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			l, own := newLaggard(6), &link{bytesASecond: rate}
			for _, d := range l.donors {
				d.link = own
			}
			l.fetch(1 << 20)
			if got, could := int(l.view.Commit)*1000, rate*60; got < could*85/100 {
				t.Errorf("%d bytes of entries came in a minute, of %d that the link could carry", got, could)
			}
		})
	}
}

func TestOlderProgramsThatSendNoMarkersAreStillLeft(t *testing.T) {
	for _, test := range []struct {
		fault func(*linkedDonor)
		limit time.Duration
	}{
		{beSilent, 2 * trialLasts},
		{func(d *linkedDonor) { d.link.bytesASecond = 10 }, maxSilence + 2*trialLasts},
	} {
		l := newLaggard(1)
		test.fault(l.donors[0])
		l.donors[0].old, l.leader().old = true, true
		if took := l.fetch(100); took > test.limit {
			t.Errorf("the fetch took %v, want at most %v", took, test.limit)
		}
	}
}

// B1344: the echoes that a partition has held up come with its pieces, and pass for round trips.
func TestALongPartitionEarnsNoLongWaitForADeadDonor(t *testing.T) {
	l := newLaggard(1)
	l.fetch(100)
	for _, p := range l.view.Peers {
		p.Path.Timed(time.Minute, false, l.view.Now)
	}
	beSilent(l.donors[0])
	l.view.Peers[0].Present = false
	if took, limit := l.fetch(100), maxSilence+2*trialLasts; took > limit {
		t.Errorf("the fetch took %v, want at most %v", took, limit)
	}
}

func TestANewLeaderIsAskedThoughItFailedAsAFollower(t *testing.T) {
	l := newLaggard(2)
	l.view.Leader.yield = yield{failed: true, until: time.Hour}
	for _, d := range l.followers() {
		trickle(d)
	}
	if took, limit := l.fetch(100), 2*2*trialLasts; took > limit {
		t.Errorf("the fetch took %v, want at most %v", took, limit)
	}
}
