// Package session keeps the results of commands, so that each runs at most once however often it is sent.
//
// Invariants:
//   - A command that has run has a result or a stub, or else is refused by its session's lowest
//     number or by a floor on its born. Nothing is dropped without raising one of those.
//   - A result is in its session's ring, or has spilled, and never both.
//   - Every answer, and the Digest, follows from the log alone, whether or not part of it was
//     replaced by an Export.
package session

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/intact"
	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// These limits are part of the state machine: replicas that disagree on them diverge.
const (
	IdleMillis     = 5 * 60 * 1000
	MaxSessions    = 100_000
	maxIdlePerTick = 1000

	// A result that is not in its session's ring is said to spill. Past MaxKeptBytes some
	// spilled results become stubs, which say only that the command ran; see limitKept.
	MaxKeptBytes   = 64 << 20
	ResultOverhead = 128
	// Past these, a session's lowest unanswered number is raised for it, so copies of the
	// commands concerned get api.ErrForgotten.
	MaxStubs             = 1 << 18
	MaxResultsPerSession = 1 << 18

	maxSpareResults = 4096
)

// A Result is what a command gave.
type Result struct {
	Body    []byte // never modified
	Err     error  // a gRPC status error
	Unbuilt bool   // the response would have been too large to keep
	// Sum is set by the Cache, and must be given to CheckBody before Body is sent. The Cache leaves that to the one replica
	// which answers, or many copies of one command could make every replica hash a large result over and over.
	Sum uint32
}

const damagedResult intact.Damage = "a result that was kept for retries"

// CheckBody panics unless a Result's Body is as it was kept: see package intact. A Sum of zero stands for one that needs no check.
func CheckBody(body []byte, sum uint32) {
	intact.Require(sum == 0 || sum == checksumOf(body), damagedResult)
}

func checksumOf(body []byte) uint32 { return uint32(xxhash.Sum64(body)) }

// A Cache remembers results, so that each command identity runs at most once.
// The protocol is described in api/command.proto.
type Cache struct {
	table     sessionTable
	rings     ringSpace
	kept      queue[outcome] // oldest first
	keptBytes int
	stubs     queue[outcome] // oldest first
	spare     queue[outcome]
	minBorn   uint64 // exceeds the born of every command of a forgotten session, unless floors does
	floors    userFloors
	uses      uint64 // the highest use number given out
	hash      uint64

	// These say who holds what of each limit.
	owners     ledger[heldSessions]
	keptPayers ledger[heldResults]
	stubPayers ledger[heldResults]
	// undivided says that the latest entry is from before the limits were divided. Under such an entry
	// the oldest of all goes first, and nobody is charged.
	undivided bool
	// sparesNewest is false before version.Third, when the heaviest tenant lost its results however new they were.
	sparesNewest bool
	// loweredLimit is the latest entry's on kept results, or zero.
	loweredLimit int

	// The rest may differ between replicas.
	usedSince int64     // no session has been idle for longer
	spills    uint64    // the highest serial number given out
	exports   []*Export // those begun and not ended
}

// A Session is one sender's commands. An ordinary one touches only this, and the two ends of its ring.
type Session struct {
	id       uint64
	use      uint64 // orders the sessions by their last commands
	lowest   uint64 // sequence numbers below this are refused
	minBorn  uint64 // the floor for its sender when this one opened
	maxBorn  uint64
	lastUsed int64
	counted  uint64                             // its hash, as the cache's includes it
	spilled  *btree.Map[uint64, *node[outcome]] // nil when it would be empty

	small ring
	owner ownerID // only this user's commands may use the session
}

func (s *Session) hash() uint64 {
	return splitmix.Hash(s.id, s.use, s.lowest, s.minBorn, s.maxBorn, uint64(s.lastUsed)) + uint64(s.owner.tenant())*s.id
}

// count adds a session's hash to the cache's. Whoever changes the session takes that off first, and counts it again afterwards.
func (ss *Cache) count(s *Session) {
	s.counted = s.hash()
	ss.hash += s.counted
}

func (s *Session) hashOf(r *smallResult) uint64 {
	return splitmix.Hash(s.id, r.sequence, uint64(r.size), 0)
}

// result returns what a copy of a command gets, if the command has run.
func (s *Session) result(sequence uint64) (_ Result, ran bool) {
	if i, found := s.small.search(sequence); found {
		return Result{Body: bytes.Clone(s.small.at(i).body())}, true
	}
	if s.spilled == nil {
		return Result{}, false
	}
	switch n, ran := s.spilled.Get(sequence); {
	case !ran:
		return Result{}, false
	case n.item.stub:
		return Result{Err: api.ErrResultDropped}, true
	default:
		return n.item.result, true
	}
}

// An outcome is a spilled result.
type outcome struct {
	session  *Session
	sequence uint64
	serial   uint64 // rises along each queue
	stub     bool
	result   Result
	payer    uint32 // the user who sent the command, or 0 if authentication was off

	account *account[heldResults]
	link    node[*node[outcome]] // in the account
}

func (o *outcome) tenant() tenant {
	if o.payer == 0 {
		return tenant{session: o.session.id}
	}
	return tenant{user: o.payer}
}

// weigh returns the ledger that an outcome is in, and how much it counts there.
func (ss *Cache) weigh(o *outcome) (*ledger[heldResults], int) {
	if o.stub {
		return &ss.stubPayers, 1
	}
	return &ss.keptPayers, ResultOverhead + len(o.result.Body)
}

func (o *outcome) hash() uint64 {
	var stub uint64
	if o.stub {
		stub = 1
	}
	return splitmix.Hash(o.session.id, o.sequence, uint64(len(o.result.Body)<<1)|stub|uint64(o.payer)<<40)
}

// BeginEntry adopts the rules of the entry whose commands follow, and of the cluster version.
func (ss *Cache) BeginEntry(e *wire.Entry, sparesNewest bool) {
	ss.sparesNewest = sparesNewest
	ss.undivided = !e.GetDivideSessions()
	ss.loweredLimit = int(e.GetKeptResultBytes())
	ss.rings.mayGrow = e.GetRules() >= version.FirstRules
}

// Divided reports whether the latest entry divides the limits among tenants.
func (ss *Cache) Divided() bool { return !ss.undivided }

// Reset forgets everything, and makes the zero value ready for use.
func (ss *Cache) Reset() { *ss = Cache{table: newSessionTable()} }

// Admit returns the command's session if the command should run, or else its result. Owner is 0
// while authentication is off.
func (ss *Cache) Admit(c *api.Command, owner uint32, users *auth.State, index uint64, clock int64) (*Session, Result) {
	s := ss.table.find(c.Session)
	var minBorn uint64
	if s == nil {
		minBorn = max(ss.minBorn, ss.floors.of(owner))
	} else {
		ss.willChange(s)
		if owner != 0 && s.owner.number() != owner && s.owner.number() != 0 && !ss.vacate(s, users) {
			if owner == FrontendOwner || s.owner.number() == FrontendOwner {
				return nil, Result{Err: rpctypes.ErrGRPCPermissionDenied}
			}
			return nil, Result{Err: api.ErrNotOwner}
		}
		minBorn = s.minBorn
		if s.owner.number() != 0 && s.owner.number() != owner {
			// It opened under its owner's floor, which says nothing of what this sender has lost.
			minBorn = max(minBorn, ss.floors.highest)
		}
	}
	// A born from the future would, once the session is forgotten, shut everyone else out.
	if c.Born < minBorn || c.Born > index {
		return nil, Result{Err: api.ErrForgotten}
	}
	if s == nil {
		if ss.table.len >= MaxSessions {
			ss.crowdOut(users)
		}
		s = ss.open(Session{id: c.Session, owner: newOwnerID(owner), lastUsed: clock})
	}
	ss.uses++
	ss.hash -= s.counted
	ss.setOwner(s, ss.nextOwner(s, owner, users, clock))
	s.use, s.lastUsed, s.minBorn = ss.uses, clock, minBorn
	s.maxBorn, s.lowest = max(s.maxBorn, c.Born), max(s.lowest, c.LowestUnanswered)
	ss.count(s)

	result, ran := s.result(c.Sequence)
	switch {
	case c.Sequence < s.lowest:
		result = Result{Err: api.ErrForgotten}
	case !ran:
		return s, Result{}
	}
	ss.releaseSmall(s)
	ss.releaseSpilled(s)
	return nil, result
}

// Keep records the result of an admitted command. It releases spilled results only
// afterwards, because a tree that is emptied has to be allocated again.
func (ss *Cache) Keep(s *Session, sequence uint64, payer uint32, result Result) {
	if ss.undivided {
		payer = 0
	}
	ss.releaseSmall(s)
	switch {
	case result.Err == nil && ss.addSmall(s, sequence, result.Body):
	case len(result.Body) > api.MaxKeptResultBytes || result.Unbuilt:
		ss.spill(outcome{session: s, sequence: sequence, payer: payer, stub: true})
	default:
		ss.spill(outcome{session: s, sequence: sequence, payer: payer, result: result})
	}
	ss.releaseSpilled(s)
	if s.spilled != nil && s.spilled.Len()+s.small.len() > MaxResultsPerSession {
		first, _, _ := s.spilled.Min()
		if s.small.len() > 0 {
			first = min(first, s.small.at(0).sequence)
		}
		ss.giveUp(s, first)
	}
	ss.limitKept()
	for ss.stubs.len > MaxStubs {
		oldest := &ss.firstToGo(&ss.stubs, &ss.stubPayers).item
		ss.giveUp(oldest.session, oldest.sequence)
	}
}

// Skip ends the turn of an admitted command that did not run, and may yet.
func (ss *Cache) Skip(s *Session) {
	ss.releaseSmall(s)
	ss.releaseSpilled(s)
}

// giveUp acts as if the client had acknowledged everything up to a sequence number.
func (ss *Cache) giveUp(s *Session, sequence uint64) {
	if sequence+1 == 0 { // no number is higher, so only the born can refuse it
		ss.close(s)
		return
	}
	ss.willChange(s)
	ss.hash -= s.counted
	s.lowest = sequence + 1
	ss.count(s)
	ss.releaseSmall(s)
	ss.releaseSpilled(s)
}

// close drops all of a session's results, and refuses every command that is as old as any of its own.
// It raises no floor but the session's.
func (ss *Cache) close(s *Session) {
	if ss.undivided {
		ss.forget(s)
		return
	}
	ss.willChange(s)
	ss.dropResults(s)
	ss.hash -= s.counted
	s.minBorn = max(s.minBorn, s.maxBorn+1)
	ss.count(s)
}

func (ss *Cache) addSmall(s *Session, sequence uint64, body []byte) (fits bool) {
	i, _ := s.small.search(sequence)
	if !ss.rings.allows(&s.small, i, body) {
		return false
	}
	ss.insertSmall(s, i, sequence, body)
	return true
}

func (ss *Cache) insertSmall(s *Session, i int, sequence uint64, body []byte) {
	result := ss.rings.insert(&s.small, i, sequence, body)
	ss.hash += s.hashOf(result)
}

func (ss *Cache) releaseSmall(s *Session) {
	n := 0
	for n < s.small.len() && s.small.at(n).sequence < s.lowest {
		ss.hash -= s.hashOf(s.small.at(n).checked())
		n++
	}
	ss.rings.release(&s.small, n)
}

func (ss *Cache) spill(o outcome) {
	n := ss.spare.last
	if n == nil {
		n = new(node[outcome])
	} else {
		ss.spare.remove(n)
	}
	ss.spills++
	o.serial, o.result.Sum = ss.spills, checksumOf(o.result.Body)
	n.item = o
	if o.session.spilled == nil {
		o.session.spilled = new(btree.Map[uint64, *node[outcome]])
	}
	o.session.spilled.Set(o.sequence, n)
	ss.hash += o.hash()
	payers, weight := ss.weigh(&o)
	n.item.account, n.item.link.item = payers.open(o.tenant()), n
	n.item.account.held.push(&n.item.link)
	payers.charge(n.item.account, weight)
	if o.stub {
		ss.stubs.push(n)
	} else {
		ss.kept.push(n)
		ss.keptBytes += ResultOverhead + len(o.result.Body)
	}
}

func (ss *Cache) releaseSpilled(s *Session) {
	for s.spilled != nil {
		sequence, n, _ := s.spilled.Min()
		if sequence >= s.lowest {
			return
		}
		ss.unlist(n)
		if s.spilled.PopMin(); s.spilled.Len() == 0 {
			s.spilled = nil
		}
	}
}

// unlist undoes spill, except in the session's own tree.
func (ss *Cache) unlist(n *node[outcome]) {
	ss.willUnlist(n)
	ss.hash -= n.item.hash()
	payers, weight := ss.weigh(&n.item)
	n.item.account.held.remove(&n.item.link)
	payers.charge(n.item.account, -weight)
	if n.item.stub {
		ss.stubs.remove(n)
	} else {
		ss.kept.remove(n)
		ss.keptBytes -= ResultOverhead + len(n.item.result.Body)
	}
	if ss.spare.len < maxSpareResults {
		n.item = outcome{}
		ss.spare.push(n)
	}
}

func (ss *Cache) open(s Session) *Session {
	opened := ss.table.add(s)
	ss.count(opened)
	ss.enrol(opened)
	return opened
}

// forget drops a session, and raises everyone's floor above its commands.
func (ss *Cache) forget(s *Session) {
	ss.minBorn = max(ss.minBorn, s.maxBorn+1)
	ss.drop(s)
}

// drop removes a session. The caller must raise a floor.
func (ss *Cache) drop(s *Session) {
	ss.willChange(s)
	ss.dropResults(s)
	ss.hash -= s.counted
	ss.withdraw(s)
	ss.table.remove(s)
}

func (ss *Cache) dropResults(s *Session) {
	for i := range s.small.len() {
		ss.hash -= s.hashOf(s.small.at(i))
	}
	ss.rings.discard(&s.small)
	if s.spilled != nil {
		s.spilled.Scan(func(_ uint64, n *node[outcome]) bool {
			ss.unlist(n)
			return true
		})
	}
	s.spilled = nil
}

// Expire forgets some of the sessions that are idle at a logged time.
func (ss *Cache) Expire(clock int64) {
	idle := func() bool { return clock-ss.usedSince >= IdleMillis }
	for n := 0; n < maxIdlePerTick && ss.table.len > 0 && idle(); n++ {
		oldest := ss.table.oldest()
		if ss.usedSince = oldest.lastUsed; idle() {
			ss.forget(oldest)
		}
	}
}

// IsOver reports whether a command's session shows that it has run, or never will.
func (ss *Cache) IsOver(c *api.Command) bool {
	s := ss.table.find(c.Session)
	if s == nil {
		return false
	}
	_, ran := s.result(c.Sequence)
	return ran || c.Sequence < s.lowest || c.Born < s.minBorn
}

// ResultOf returns the kept result of a command's identity, and the user who may have it. It changes nothing.
func (ss *Cache) ResultOf(c *api.Command) (_ Result, owner uint32, ran bool) {
	s := ss.table.find(c.Session)
	if s == nil || c.Born < s.minBorn || c.Sequence < max(s.lowest, c.LowestUnanswered) {
		return Result{}, 0, false
	}
	result, ran := s.result(c.Sequence)
	return result, s.owner.number(), ran
}
