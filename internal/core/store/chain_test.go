package store

import (
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrystone/steadyhand/internal/base/pipeline"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A copier is a store that catches up as a replica does: in place, while the same chunks go to its checkpoints.
type copier struct {
	*Store
	chain, file [][]byte // the chunks of the finished checkpoints, and of the one in progress
	latest, at  Cursor   // where the chain ends, and the file
	leftAt      uint64
	copying     bool
	base        bool
}

// beginFile starts a copy, or gives up the one in progress for a base.
func (c *copier) beginFile(base bool) {
	if !c.copying {
		c.leftAt = c.index
	}
	c.base = base || c.copying || c.latest == nil
	c.copying, c.file, c.at = true, nil, c.latest
	if c.base {
		c.at = c.Rewind()
	}
}

// takeChunk reports whether the copy has ended. Now and then it gives up in the middle of the last sweep.
func (c *copier) takeChunk(g generator, donor *Store) (ended bool) {
	chunk, err := donor.Export(c.at, make([]byte, 0, 100+g.pick(900)))
	if errors.Is(err, ErrCursorAhead) {
		return false
	}
	if err == nil {
		c.at, _, err = c.Importer().Receive(chunk.Data)
	}
	c.file = append(c.file, chunk.Data)
	for err == nil && chunk.Final && !ended {
		if g.oneIn(40) {
			c.beginFile(true)
			return false
		}
		ended, err = c.Importer().Finish(1 + g.pick(5))
	}
	if err != nil {
		g.t.Fatal(err)
	}
	if ended {
		if c.base {
			c.chain = nil
		}
		c.chain, c.latest, c.copying = append(c.chain, c.file...), c.at, false
	}
	return ended
}

// Histories are tiny, donors change with every chunk, and a donor may itself have been swept.
func TestACopyAndItsCheckpointsAgreeWithTheLog(t *testing.T) {
	swept := 0
	checkUntil(t, func() bool { return swept > 0 }, func(t *rapid.T) {
		c := &cluster{t: t, replicas: [3]*Store{New(), New(), New()}}
		c.sliceKeys = rapid.Int64Range(0, 2).Draw(t, "slice")
		var copiers []*copier
		for _, s := range c.replicas {
			defer s.Close()
			copiers = append(copiers, &copier{Store: s})
		}
		first := c.replicas[0]
		history := rapid.SampledFrom([]int64{1, 300, 900, 2000}).Draw(t, "history")
		var truth []position
		var keys []string
		for range 900 {
			g := generator{t, int64(len(c.log))}
			x, other := copiers[1+g.pick(2)], copiers[g.pick(3)]
			switch n := g.pick(20); {
			case n < 9 && first.historyLimit != history:
				e := &wire.Entry{Tick: &wire.Tick{FromMs: first.Clock(), ElapsedMs: 1, HistoryBytes: history}}
				c.log, c.results = append(c.log, e), append(c.results, apply(first, e))
				c.hashes, c.costs = append(c.hashes, first.Hash()), append(c.costs, 0)
			case n < 9:
				c.extend()
			case n < 10 && !x.copying:
				c.follow(x.Store, g.pick(20))
			case n < 14 && !other.copying:
				other.CollectGarbage(1 + g.pick(30))
			case !x.copying && g.oneIn(6), x.copying && g.oneIn(25):
				x.beginFile(g.oneIn(4))
			case x.copying && !other.copying && other.index >= x.leftAt:
				before := x.Importer().Swept()
				if !x.takeChunk(g, other.Store) {
					break
				}
				swept += int(x.Importer().Swept() - before)
				c.checkChain(x.chain, truth, keys)
				audit(t, x.Store)
				c.follow(x.Store, int(other.index-x.index))
				sameHistory(t, x.Store, other.Store)
				sameSurveys(t, x.Store, truth, keys)
			}
			for change := range first.Changes(uint64(len(truth) + 1)) {
				truth, keys = append(truth, position{rev: change.Revision()}), append(keys, string(change.Key()))
			}
		}
	})
	if swept == 0 {
		t.Error("no key was swept, so this tests nothing")
	}
}

// checkChain recovers a store from checkpoints and the log, as a restart does.
func (c *cluster) checkChain(chain [][]byte, truth []position, keys []string) {
	postponed := New()
	postponed.Importer().PostponeOrder()
	c.checkChainIn(postponed, chain, truth, keys)
	c.checkChainIn(New(), chain, truth, keys)
}

func (c *cluster) checkChainIn(s *Store, chain [][]byte, truth []position, keys []string) {
	defer s.Close()
	for _, data := range chain {
		_, _, err := s.Import(data)
		if err != nil {
			c.t.Fatal(err)
		}
	}
	s.Importer().Order(pipeline.Each)
	audit(c.t, s)
	sameSurveys(c.t, s, truth, keys)
	c.follow(s, len(c.log))
	sameHistory(c.t, s, c.replicas[0])
}
