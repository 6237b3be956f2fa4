package catchup

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// longPieces has four entries in each piece.
type longPieces struct{ endlessLog }

func (longPieces) Entries(uint64, int) ([]*wire.LogEntry, uint64, bool) {
	e := &wire.LogEntry{Term: 1, Data: make([]byte, 250)}
	return []*wire.LogEntry{e, e, e, e}, 1, true
}

// raftLike takes entries as Raft does: only if they follow on from its commit index, and without saying so if they do not.
type raftLike struct {
	*laggard
	ignores int // of the next pieces
}

func (r *raftLike) Append(p *wire.Piece) bool {
	if r.ignores--; r.ignores < 0 && p.After == r.view.Commit {
		r.laggard.Append(p)
	}
	return true
}

// B2410. The donor's log has no end, so a stream that goes on in vain does so for ever.
func TestAStreamGoesOnAfterAPieceThatRaftWouldIgnore(t *testing.T) {
	for name, upset := range map[string]func(*raftLike){
		"the leader's own appends commit a part of it": func(r *raftLike) { r.view.Commit += 2 },
		"they commit more than all of it":              func(r *raftLike) { r.view.Commit += 7 },
		"it is dropped for its term":                   func(r *raftLike) { r.ignores = 1 },
	} {
		l := newLaggard(1)
		host := &raftLike{laggard: l}
		l.fetcher.host, l.donors[0].source = host, longPieces{}
		l.fetch(100)
		fetches := l.fetcher.fetches
		upset(host)
		reopens := uint64(max(host.ignores, 0))
		if took := l.fetch(100); took > trialLasts || l.fetcher.fetches > fetches+reopens {
			t.Errorf("%s: the fetch took %v, and %d more streams", name, took, l.fetcher.fetches-fetches)
		}
	}
}
