package session

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
)

// A Prefetcher brings into the cache what a window of commands will touch. Each of its three steps
// reads what the one before asked for, so the caller should do other work between them.
type Prefetcher struct {
	table  *sessionTable
	count  int
	hashes [prefetch.Window]uint32
	found  [prefetch.Window]*Session
}

// Slots is the first step.
func (p *Prefetcher) Slots(ss *Cache, commands []*api.Command) {
	p.table = &ss.table
	p.count = len(commands)
	for i, c := range commands {
		p.hashes[i] = p.table.hash(c.GetSession())
		prefetch.Value(p.table.slot(p.hashes[i]))
	}
}

// Sessions is the second step.
func (p *Prefetcher) Sessions() {
	for i, hash := range p.hashes[:p.count] {
		if slot := p.table.slot(p.table.probe(hash, hash)); slot.hash != 0 {
			p.found[i] = p.table.at(slot.place)
			prefetch.Value(p.found[i])
		}
	}
}

// Rings is the last step.
func (p *Prefetcher) Rings() {
	for _, s := range p.found[:p.count] {
		if s != nil {
			s.small.prefetch()
		}
	}
}
