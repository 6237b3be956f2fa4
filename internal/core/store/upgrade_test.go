package store

import (
	"math"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

// After an upgrade each replica replays the old log from its own checkpoint, which the old program made.
// They agree only if old entries still do to the sessions exactly what they did then.
func TestEntriesFromBeforeSessionsWereDividedReplayAsTheyRan(t *testing.T) {
	const door = 9
	const hashThen uint64 = 0xdeee86f71daaa250
	s := newStore(t)
	replay := func(e *wire.Entry) { s.Apply(s.index+1, 1, e, nil) }
	failing := command(&pb.PutRequest{Key: []byte("k"), Lease: 5})
	send := func(user string, session, sequence uint64) {
		c := &api.Command{Op: failing.Op, Body: failing.Body, Session: session, Sequence: sequence, Born: s.index}
		c.Credential = api.Vouch(user)
		replay(&wire.Entry{Batches: []*wire.Batch{{Incarnation: door, Commands: []*api.Command{c}}}})
	}
	var hash uint64
	step := func(do func()) {
		do()
		hash = mix(hash, s.Hash())
	}
	step(func() {
		send("", door, 1)
		send("", 7, 1)
		replay(&wire.Entry{Tick: &wire.Tick{ElapsedMs: 100}})
		send("", 7, 2)
	})
	step(func() {
		s.SetAuth(twoRoots())
		send("root", 8, 1)
		send("stranger", 10, 1)
		send("other", 11, math.MaxUint64)
	})
	step(func() {
		for n := range uint64(session.MaxKeptBytes/session.ResultOverhead + session.MaxStubs + 10) {
			send("other", 20+n%8, 1+n)
		}
	})
	step(func() {
		for n := range uint64(session.MaxSessions) {
			send("other", 100+n, 1)
		}
	})
	if hash != hashThen {
		t.Errorf("the hashes come to %#x, and came to %#x", hash, hashThen)
	}
}
