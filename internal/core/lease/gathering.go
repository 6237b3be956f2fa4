package lease

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A Gathering packs the renewals of one batch into sets, by credential. The zero value is empty.
type Gathering struct {
	sets  []*wire.Renewals
	index map[setKey]int
}

type setKey struct {
	credential string
	stamped    bool
}

// A Span is where one command's leases are among the sets.
type Span struct{ Set, From, To int }

// Add adds the leases of a command for which service.IsRenewal holds.
func (g *Gathering) Add(c *api.Command) Span {
	stamped := c.Session != 0
	n, found := g.index[setKey{string(c.Credential), stamped}]
	if !found {
		if g.index == nil {
			g.index = map[setKey]int{}
		}
		n = len(g.sets)
		g.index[setKey{string(c.Credential), stamped}] = n
		g.sets = append(g.sets, &wire.Renewals{Credential: c.Credential})
	}
	set := g.sets[n]
	from := len(set.Leases)
	set.Leases = service.AppendRenewed(set.Leases, c.Body)
	for stamped && len(set.Sessions) < len(set.Leases) {
		set.Sessions = append(set.Sessions, c.Session)
		set.Sequences = append(set.Sequences, c.Sequence)
	}
	return Span{Set: n, From: from, To: len(set.Leases)}
}

// Sets returns what has been gathered.
func (g *Gathering) Sets() []*wire.Renewals { return g.sets }
