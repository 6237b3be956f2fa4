package frontend

import "github.com/quarrystone/steadyhand/api"

// sessionBits gives several counters to each of the sessions that 3,000 clients have waiting at one replica of five.
const sessionBits = 12

// An identity names a write and all its copies.
type identity struct{ session, sequence uint64 }

func identityOf(c *api.Command) identity { return identity{c.Session, c.Sequence} }

// A pendingWrites finds the unanswered write that has a command's identity.
//
// Every command in the log is looked up, and most came through other frontends. A miss in a large map waits for memory,
// so the writes are also counted by session, in a table that stays in the cache. Most misses end there.
type pendingWrites struct {
	byIdentity map[identity]*call
	bySession  [1 << sessionBits]int32
}

// counter needs no seed: a session that shares another's counter only has its commands looked up in the map.
func (p *pendingWrites) counter(session uint64) *int32 {
	return &p.bySession[session*0x9e3779b97f4a7c15>>(64-sessionBits)]
}

func (p *pendingWrites) len() int { return len(p.byIdentity) }

func (p *pendingWrites) find(command *api.Command) *call {
	if *p.counter(command.Session) == 0 {
		return nil
	}
	return p.byIdentity[identityOf(command)]
}

// add takes a call whose identity no other has.
func (p *pendingWrites) add(c *call) {
	p.byIdentity[identityOf(c.Command)] = c
	*p.counter(c.Command.Session)++
}

func (p *pendingWrites) remove(c *call) {
	before := p.len()
	delete(p.byIdentity, identityOf(c.Command))
	*p.counter(c.Command.Session) -= int32(before - p.len())
}
