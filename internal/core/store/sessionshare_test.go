package store

import (
	"math"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

// A sender is one user's way into a store. A session with the number of its frontend is lent.
type sender struct {
	user string
	door uint64
}

func (u sender) send(s *Store, request *api.Command, session, sequence, born uint64) (_ Result, ran bool) {
	c := &api.Command{Op: request.Op, Body: request.Body, Session: session, Sequence: sequence, Born: born}
	c.Credential = api.Vouch(u.user)
	before := s.Revision()
	result := apply(s, &wire.Entry{Batches: []*wire.Batch{{Incarnation: u.door, Commands: []*api.Command{c}}}})
	return result, s.Revision() > before
}

var (
	victim, flooder = sender{user: "root"}, sender{user: "other"}
	smallPut        = command(putOf([]byte("k"), 1))
	failingPut      = command(&pb.PutRequest{Key: []byte("k"), Lease: 5}) // its result spills
)

const firstFlooded = 1000

// floodSessions opens more sessions than there is room for, each as young as it can be.
func floodSessions(s *Store) {
	renew := command(&pb.LeaseKeepAliveRequest{ID: 1})
	for id := range uint64(session.MaxSessions + 10) {
		flooder.send(s, renew, firstFlooded+id, 1, s.index)
	}
}

func mustBeKept(t *testing.T, what string, result Result, ran bool) {
	t.Helper()
	if ran || result.Err != nil {
		t.Errorf("%s: the retry got %v, and ran: %v", what, result.Err, ran)
	}
}

func TestAFloodOfSessionsCostsOnlyItsUser(t *testing.T) {
	s, door := newStore(t), sender{"root", 9}
	s.SetAuth(twoRoots())
	victim.send(s, smallPut, 7, 1, 0)
	door.send(s, smallPut, 9, 1, 0)
	flooder.send(s, smallPut, 8, 1, 1)
	floodSessions(s)
	twin := newStore(t)
	transfer(t, s, twin, nil, 0)
	for _, s := range []*Store{s, twin} {
		result, ran := victim.send(s, smallPut, 7, 1, 0)
		mustBeKept(t, "another user", result, ran)
		result, ran = door.send(s, smallPut, 9, 1, 0)
		mustBeKept(t, "a door", result, ran)
		if result, ran := victim.send(s, smallPut, 6, 1, 0); !ran {
			t.Errorf("another user's new client got %v", result.Err)
		}
		if result, ran := flooder.send(s, smallPut, 8, 1, 1); ran || result.Err != api.ErrForgotten {
			t.Errorf("the flooder's own retry got %v", result.Err)
		}
	}
	if s.Hash() != twin.Hash() || s.sessions.Len() != session.MaxSessions {
		t.Errorf("an importer diverged, or %d sessions are too many", s.sessions.Len())
	}
}

func TestACrowdedOutWriteStaysRefusedWhenUsersChange(t *testing.T) {
	flooded := newStore(t)
	flooded.SetAuth(twoRoots())
	flooder.send(flooded, smallPut, 8, 1, 1)
	floodSessions(flooded)
	for name, change := range map[string]func(s *Store){
		"its user is made anew": func(s *Store) {
			changeUser(s, false)
			changeUser(s, true)
		},
		"authentication is off": func(s *Store) { s.SetAuth(nil) },
		"another reopens the session, and authentication is off": func(s *Store) {
			victim.send(s, smallPut, 8, 2, 0)
			s.SetAuth(nil)
		},
	} {
		s := newStore(t)
		transfer(t, flooded, s, nil, 0)
		change(s)
		if result, ran := flooder.send(s, smallPut, 8, 1, 1); ran || result.Err != api.ErrForgotten {
			t.Errorf("%s: a copy got %v, and ran: %v", name, result.Err, ran)
		}
	}
}

func TestWithoutUsersAFloodOfSessionsSparesClientsAtWork(t *testing.T) {
	s, door := newStore(t), sender{door: 9}
	victim.send(s, smallPut, 7, 1, 0)
	elapse(s, 100)
	victim.send(s, smallPut, 7, 2, 0)
	door.send(s, smallPut, 9, 1, 0)
	floodSessions(s)
	result, ran := victim.send(s, smallPut, 7, 2, 0)
	mustBeKept(t, "a client", result, ran)
	result, ran = door.send(s, smallPut, 9, 1, 0)
	mustBeKept(t, "a door", result, ran)
	if result, ran := victim.send(s, smallPut, 6, 1, s.index-session.MaxSessions/2); !ran {
		t.Errorf("a new client got %v", result.Err)
	}
}

func TestAFloodOfResultsCostsOnlyItsSender(t *testing.T) {
	for name, c := range map[string]struct {
		users          bool
		door           uint64
		floodedSession uint64
	}{
		"users":               {true, 0, 8},
		"one lent session":    {true, 7, 7},
		"only their sessions": {false, 0, 8},
	} {
		s := newStore(t)
		fill(s, 3, 1<<20)
		if c.users {
			s.SetAuth(twoRoots())
		}
		victim, flooder := sender{victim.user, c.door}, sender{flooder.user, c.door}
		large := command(txnOf(putOf([]byte("k"), 1), &pb.RangeRequest{Key: keyName(0)}))
		victim.send(s, large, 7, 1, 0)
		twin := newStore(t)
		transfer(t, s, twin, nil, 0)
		for sequence := range uint64(70) {
			flooder.send(twin, large, c.floodedSession, 2+sequence, 0)
		}
		result, ran := victim.send(twin, large, 7, 1, 0)
		mustBeKept(t, name, result, ran)
		if result, _ := flooder.send(twin, large, c.floodedSession, 2, 0); result.Err != api.ErrResultDropped {
			t.Errorf("%s: the flooder's oldest gave %v", name, result.Err)
		}
	}
}

func TestAFloodOfStubsCostsOnlyItsUser(t *testing.T) {
	s := newStore(t)
	fill(s, 3, 1<<20)
	s.SetAuth(twoRoots())
	huge := command(txnOf(putOf([]byte("k"), 1), everything()))
	victim.send(s, huge, 7, 1, 0)
	// The highest number cannot be given up like the others, and must not raise everyone's floor.
	flooder.send(s, failingPut, 8, math.MaxUint64, s.index)
	for n := range uint64(session.MaxKeptBytes/session.ResultOverhead + session.MaxStubs + 10) {
		flooder.send(s, failingPut, firstFlooded+n%8, 1+n, 0)
	}
	result, _ := victim.send(s, huge, 7, 1, 0)
	if result.Err != api.ErrResultDropped || s.sessions.Stubs() > session.MaxStubs {
		t.Errorf("the retry got %v, with %d stubs", result.Err, s.sessions.Stubs())
	}
	if result, ran := victim.send(s, smallPut, 6, 1, 0); !ran {
		t.Errorf("a new client got %v", result.Err)
	}
	if result, _ := flooder.send(s, failingPut, 8, math.MaxUint64, 1); result.Err != api.ErrForgotten {
		t.Errorf("the flooder's oldest gave %v", result.Err)
	}
}
