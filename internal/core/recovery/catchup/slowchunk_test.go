package catchup

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A slowCopy is the host of a fetcher whose donors take long to make each chunk.
type slowCopy struct {
	Host
	view    View
	fetcher Fetcher
	sources []*slowSource
	takes   time.Duration
	chunks  int
}

func (c *slowCopy) Due(at time.Duration) bool   { return at <= c.view.Now }
func (c *slowCopy) StartJob(state.Job)          { c.chunks++; c.fetcher.copy.jobs-- }
func (*slowCopy) Outdated(lineage.Lineage) bool { return false }

func (c *slowCopy) SendFetch(to uint64, f *wire.Fetch) {
	s := c.sources[to]
	s.donor.Receive(&s.receiver, 1, f, func(p *wire.Piece) { c.fetcher.Receive(&c.view, c.view.Peers[to], p) })
}

type slowSource struct {
	Source
	copy     *slowCopy
	donor    *Donor
	receiver Peer
	run      *state.ExportRun
	began    time.Duration
}

func (*slowSource) Applied() (uint64, bool) { return 0, true }
func (*slowSource) MayWork() bool           { return true }
func (*slowSource) Spend(int)               {}
func (*slowSource) Term() uint64            { return 1 }
func (*slowSource) StateBytes() int64       { return 0 }
func (*slowSource) Again()                  {}

func (s *slowSource) StartJob(job state.Job) {
	s.run, _ = job.(*state.ExportRun)
	s.began = s.copy.view.Now
}

// step reports whether the donor has been at its chunk for long enough that its peers would notice.
func (s *slowSource) step() bool {
	if run := s.run; run != nil && s.copy.view.Now-s.began >= s.copy.takes {
		s.run = nil
		run.Chunks = []store.Chunk{{Data: make([]byte, 10_000)}}
		run.Done(run)
	}
	s.donor.Step()
	return s.run != nil && s.copy.view.Now-s.began > s.copy.takes*2/3
}

type idleDisk struct{ Disk }

func (idleDisk) File() File { return File{Base: true} }

func newSlowCopy(donors int, takes time.Duration) *slowCopy {
	c := &slowCopy{takes: takes, view: View{Summary: new(state.Summary)}}
	limits := Limits{PieceBytes: 1000, FetchBytes: 4000}
	c.fetcher = NewFetcher(limits, c, idleDisk{}, slog.New(slog.DiscardHandler))
	c.fetcher.copy.phase = Receiving
	for id := range donors {
		s := &slowSource{copy: c}
		s.donor = NewDonor(limits, s)
		c.sources = append(c.sources, s)
		report := &wire.Report{Standing: wire.Standing_STANDING_CONFIRMED}
		c.view.Peers = append(c.view.Peers, &Peer{ID: uint64(id), Present: true, Report: report, Path: new(netpath.Estimate)})
	}
	return c
}

func TestACopyGoesOnHoweverLongAChunkTakesToMake(t *testing.T) {
	for name, test := range map[string]struct {
		donors       int
		slow, absent bool
	}{
		"one donor":                {donors: 1},
		"two donors":               {donors: 2},
		"a busy donor is slow":     {donors: 2, slow: true},
		"a busy donor is not seen": {donors: 2, absent: true},
	} {
		for _, takes := range []time.Duration{500 * time.Millisecond, time.Minute} {
			t.Run(fmt.Sprint(name, "/", takes), func(t *testing.T) {
				c := newSlowCopy(test.donors, takes)
				for v := &c.view; v.Now < 100*takes; v.Now += takes / 100 {
					c.fetcher.Step(v)
					for i, s := range c.sources {
						busy := s.step()
						v.Peers[i].Slow = busy && test.slow
						v.Peers[i].Present = !busy || !test.absent
					}
				}
				if c.chunks < 30 {
					t.Errorf("%d chunks came in the time that a donor takes to make 100", c.chunks)
				}
			})
		}
	}
}
