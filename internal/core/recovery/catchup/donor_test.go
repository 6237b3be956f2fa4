package catchup

import (
	"math"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// endlessLog has entries of 1,000 bytes, and gives one for each piece.
type endlessLog struct{ Source }

func (endlessLog) Applied() (uint64, bool)    { return 1 << 40, true }
func (endlessLog) MayWork() bool              { return true }
func (endlessLog) Spend(int)                  {}
func (endlessLog) Term() uint64               { return 1 }
func (endlessLog) LogBytesAfter(uint64) int64 { return 60e6 }
func (endlessLog) Again()                     {}

func (endlessLog) Entries(uint64, int) ([]*wire.LogEntry, uint64, bool) {
	return []*wire.LogEntry{{Term: 1, Data: make([]byte, 1000)}}, 1, true
}

func TestADonorSendsOnlyAgainstCredit(t *testing.T) {
	d, peer := NewDonor(Limits{PieceBytes: 1000}, endlessLog{}), new(Peer)
	for _, step := range []struct {
		what   string
		boot   uint64
		fetch  *wire.Fetch
		pieces int
	}{
		{"credit for a stream of its former run", 1, &wire.Fetch{Number: 2, More: true, Credit: 9000}, 0},
		{"a fetch", 1, &wire.Fetch{Number: 3, Credit: 2500}, 3},
		{"that fetch repeated", 1, &wire.Fetch{Number: 3, Credit: 2500}, 0},
		{"more credit", 1, &wire.Fetch{Number: 3, More: true, Credit: 4500}, 2},
		{"that credit repeated", 1, &wire.Fetch{Number: 3, More: true, Credit: 4500}, 0},
		{"an overtaken fetch", 1, &wire.Fetch{Number: 2, Credit: 9000}, 0},
		{"credit for a fetch that was lost", 1, &wire.Fetch{Number: 4, More: true, Credit: 9000}, 0},
		{"credit from another run", 2, &wire.Fetch{Number: 3, More: true, Credit: 9000}, 0},
		{"that run's fetch", 2, &wire.Fetch{Number: 1, Credit: 1}, 1},
	} {
		pieces := 0
		d.Receive(peer, step.boot, step.fetch, nil)
		if peer.served != nil {
			peer.served.reply = func(*wire.Piece) { pieces++ }
		}
		for range 20 {
			d.Step()
		}
		if pieces != step.pieces {
			t.Errorf("%s brought %d pieces, want %d", step.what, pieces, step.pieces)
		}
	}
}

func TestTheDemandLetsEveryReceiverGainAndEndsWithTheLast(t *testing.T) {
	for _, burstEvery := range []time.Duration{tick, 40 * tick} {
		requireDemand(t, burstEvery)
	}
}

func requireDemand(t *testing.T, burstEvery time.Duration) {
	const logRate, each = 30e6, 1.5*30e6 + 1e6
	d, peers := NewDonor(Limits{PieceBytes: 1000}, endlessLog{}), [2]Peer{}
	var now time.Duration
	for _, receivers := range []int{0, 1, 2, 0} {
		for end := now + 10*longStall; now < end; now += tick {
			if bytes := int(logRate * burstEvery.Seconds()); now%burstEvery == 0 {
				d.Wrote(bytes, bytes, now)
			}
			d.Pace(false, now)
			for i := range receivers {
				d.Receive(&peers[i], 1, &wire.Fetch{Number: uint64(now), Credit: 1}, func(*wire.Piece) {})
				d.Step()
			}
		}
		if got, want := d.Demand(now), float64(receivers)*each; math.Abs(got-want) > want*(0.01+burstEvery.Seconds()) {
			t.Errorf("with a burst every %v, the demand for %d receivers is %.0f, want %.0f", burstEvery, receivers, got, want)
		}
	}
}
