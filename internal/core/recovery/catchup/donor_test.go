package catchup

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// endlessLog has entries of 1,000 bytes, and gives one for each piece.
type endlessLog struct{ Source }

func (endlessLog) Applied() (uint64, bool) { return 1 << 40, true }
func (endlessLog) MayWork() bool           { return true }
func (endlessLog) Spend(int)               {}
func (endlessLog) Term() uint64            { return 1 }
func (endlessLog) Again()                  {}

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
