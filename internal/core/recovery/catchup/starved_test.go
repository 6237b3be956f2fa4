package catchup

import (
	"log/slog"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

type creditHost struct {
	countingHost
	credit int64
}

func (h *creditHost) SendFetch(_ uint64, f *wire.Fetch) { h.credit = f.Credit }

// B833: under a CPU quota every round trip takes a period, and the window grew to its limit.
func TestAStarvedReceiverDrawsNoLargeBursts(t *testing.T) {
	const period, pieceBytes = 100 * time.Millisecond, 256 << 10
	leader := &Peer{ID: 1, Present: true, Report: &wire.Report{Term: 1, Leading: true, FirstIndex: 1}}
	donor := &Peer{ID: 2, Present: true, Report: &wire.Report{Standing: wire.Standing_STANDING_CONFIRMED}}
	donor.Path = new(netpath.Estimate)
	donor.Path.Timed(2*time.Millisecond, false, 0)
	v := &View{Summary: new(state.Summary), Peers: []*Peer{leader, donor}, Leader: leader, MayAppend: true, Starved: true}
	host := new(creditHost)
	f := NewFetcher(Limits{PieceBytes: pieceBytes, FetchBytes: 8 << 20, CopyBytesASecond: 100 << 20}, host, roomyDisk{}, slog.New(slog.DiscardHandler))
	for ; v.Now < 2*time.Second; v.Now += period {
		donor.Path.Timed(period, false, v.Now)
	}
	f.Step(v)

	var spent int64
	var number uint64
	for range 20 {
		v.Now += period
		if burst := host.credit - spent; burst <= 0 || burst > 2*pieceBytes {
			t.Fatalf("at %v the donor may send %d bytes at once", v.Now, burst)
		}
		for ; spent < host.credit; number++ {
			spent += pieceBytes
			f.Receive(v, donor, &wire.Piece{Fetch: 1, Number: number, Term: 1, Spent: spent})
		}
		f.Step(v)
	}
}
