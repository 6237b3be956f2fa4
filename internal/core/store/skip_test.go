package store

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func TestExactlyOneCommandIsSkipped(t *testing.T) {
	var commands []*api.Command
	for i := range 3 {
		c := command(putOf(keyName(i), 1))
		c.Session, c.Sequence = 7, uint64(1+i)
		commands = append(commands, c)
	}
	var ran []uint64
	told, untold, place := newStore(t), newStore(t), Place{Index: 1, Term: 1, Position: 2}
	told.Supervise(Supervision{Skip: []Place{place}, Observe: func(p Place, c *api.Command) {
		if c != nil {
			ran = append(ran, p.Position)
		}
	}})
	told.Apply(1, 1, entryOf(commands...), nil)
	if !slices.Equal(ran, []uint64{1, 3}) || told.Revision() != 3 || told.CheckSkips() != nil {
		t.Errorf("commands %v ran, up to revision %d: %v", ran, told.Revision(), told.CheckSkips())
	}

	// A replica that copies the state need not be told, and does not even parse a retry.
	copied := transferred(t, told)
	commands[1].Body = []byte("\xff")
	if result := apply(copied, entryOf(commands[1])); result.Err != api.ErrSkipped {
		t.Errorf("the retry gave %v", result.Err)
	}

	// The command now fails and leaves no trace, but to run it and to skip it must still differ.
	told.Reset()
	commands[1].Session = 0
	told.Apply(1, 1, entryOf(commands...), nil)
	untold.Apply(1, 1, entryOf(commands...), nil)
	untold.Supervise(Supervision{Skip: []Place{place}})
	if told.Hash() == untold.Hash() || untold.CheckSkips() == nil {
		t.Error("a store that ran the command cannot tell")
	}
}

// A recording is a log whose commands all ran, and were answered.
type recording struct {
	*Store
	entries []*wire.Entry
}

func (r *recording) log(e *wire.Entry) Result {
	e.LeaderApplied, e.LeaderRevision = r.index, r.rev
	r.entries = append(r.entries, e)
	return apply(r.Store, e)
}

func (r *recording) run(request proto.Message) Result { return r.log(entryOf(command(request))) }

func (r *recording) replay(t *testing.T, skips ...string) (*Store, error) {
	var v Supervision
	for _, skip := range skips {
		if err := v.AddSkip(skip); err != nil {
			t.Fatal(err)
		}
	}
	s := newStore(t)
	s.Supervise(v)
	for _, e := range r.entries {
		apply(s, e)
	}
	return s, s.CheckSkips()
}

func swapOf(key []byte, modRevision int64) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: modRevision}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(key, 7)}}},
	}
}

func TestASkipKeepsLaterWritesOrIsRefused(t *testing.T) {
	first := &recording{Store: newStore(t)}
	first.run(putOf(keyName(0), 1))
	first.log(&wire.Entry{})
	if _, err := first.replay(t, "1:1:1:revision"); err != nil {
		t.Errorf("with no later write: %v", err)
	}

	var lease pb.LeaseGrantResponse
	_, _ = decode(t, first.run(&pb.LeaseGrantRequest{TTL: 100}), &lease)
	first.run(&pb.PutRequest{Key: keyName(1), Lease: lease.ID})
	first.run(swapOf(keyName(1), first.rev))
	if _, err := first.replay(t, "1:1:1"); err == nil {
		t.Error("a skip that undoes a later swap was not refused")
	}
	s, err := first.replay(t, "1:1:1:revision")
	got, want := must[*pb.RangeResponse](t, transferred(t, s), everything()), must[*pb.RangeResponse](t, first.Store, everything())
	if err != nil || len(got.Kvs) != 1 || !proto.Equal(got.Kvs[0], want.Kvs[1]) || got.Kvs[0].Version != 2 {
		t.Errorf("the skip left %v of %v: %v", got.Kvs, want.Kvs, err)
	}

	first.run(swapOf(keyName(0), 2)) // which rests on the skipped command itself
	first.log(&wire.Entry{})
	for skip, refused := range map[string]bool{"1:1:1:revision": true, "1:1:1:revision:regardless": true, "1:1:1:revision:regardless:advance": false} {
		if _, err := first.replay(t, skip); (err != nil) != refused {
			t.Errorf("%s gave %v", skip, err)
		}
	}
}

func TestASkipInTheOldClusterDoesNotStopARestoredOne(t *testing.T) {
	s := newStore(t)
	apply(s, entryOf(command(putOf(keyName(0), 1))))
	index, term := s.Refound()
	apply(s, entryOf(command(putOf(keyName(0), 1))))
	for place, refused := range map[Place]bool{{2, 1, 1}: false, {index + 1, term, 1}: true} {
		if s.Supervise(Supervision{Skip: []Place{place}}); (s.CheckSkips() != nil) != refused {
			t.Errorf("the skip of %v gave %v", place, s.CheckSkips())
		}
	}
}

// No revision shifts here, since both branches write.
func TestASkipThatMayFlipALaterTransactionIsRefused(t *testing.T) {
	either := func(compared []byte) *pb.TxnRequest {
		txn := swapOf(compared, 2)
		txn.Success[0].GetRequestPut().Key = keyName(5)
		txn.Failure = swapOf(keyName(6), 0).Success
		return txn
	}
	for name, c := range map[string]struct {
		later         proto.Message
		leaderSkipped uint64
		refused       bool
	}{
		"the skipped key":  {either(keyName(0)), 0, true},
		"nested":           {&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: either(keyName(0))}}}}, 0, true},
		"another key":      {either(keyName(1)), 0, false},
		"only a read":      {&pb.TxnRequest{Compare: either(keyName(0)).Compare}, 0, false},
		"since the repair": {either(keyName(0)), 1, false},
	} {
		first := &recording{Store: newStore(t)}
		first.run(putOf(keyName(0), 1))
		later := entryOf(command(c.later))
		later.LeaderSkipped = c.leaderSkipped
		first.log(later)
		for range 2 { // before a leader has spoken of it, and after
			if _, err := first.replay(t, "1:1:1:revision"); (err != nil) != c.refused {
				t.Errorf("%s: the skip gave %v", name, err)
			}
			if _, err := first.replay(t, "1:1:1:revision:regardless"); err != nil {
				t.Errorf("%s, regardless: %v", name, err)
			}
			first.log(&wire.Entry{})
		}
	}
}

func TestASkipOfAChangeOfUsersIsRefusedIfWritesFollowed(t *testing.T) {
	body, _ := proto.Marshal(&pb.AuthRoleAddRequest{Name: "r"})
	put := func() *api.Command { return command(putOf(keyName(0), 1)) }
	for name, c := range map[string]struct {
		later   []*wire.Entry
		refused bool
	}{
		"a later write":     {[]*wire.Entry{entryOf(put())}, true},
		"no later write":    {[]*wire.Entry{{}}, false},
		"since the repair":  {[]*wire.Entry{{}, {LeaderSkips: []*wire.Place{firstOf(1)}, Batches: entryOf(put()).Batches}}, false},
		"an older repair":   {[]*wire.Entry{{}, {LeaderSkipped: 1, Batches: entryOf(put()).Batches}}, false},
		"before the repair": {[]*wire.Entry{entryOf(put()), {LeaderSkips: []*wire.Place{firstOf(1)}}}, true},
	} {
		first := &recording{Store: newStore(t)}
		first.log(entryOf(&api.Command{Op: api.Op_OP_AUTH_ROLE_ADD, Body: body}))
		for _, e := range c.later {
			first.log(e)
		}
		if _, err := first.replay(t, "1:1:1"); (err != nil) != c.refused {
			t.Errorf("%s: the skip gave %v", name, err)
		}
		if _, err := first.replay(t, "1:1:1:regardless"); err != nil {
			t.Errorf("%s, regardless: %v", name, err)
		}
		for _, e := range c.later {
			e.LeaderApplied = 0
		}
		if _, err := first.replay(t, "1:1:1"); err != nil {
			t.Errorf("%s, if no leader survived the command: %v", name, err)
		}
	}
}

// twoPutsAndATxn logs puts of two keys, and a transaction that compares the first and writes in both branches.
func twoPutsAndATxn(t *testing.T, skips ...*wire.Place) *recording {
	first := &recording{Store: newStore(t)}
	first.run(putOf(keyName(0), 1))
	first.run(putOf(keyName(1), 1))
	txn := swapOf(keyName(0), 2)
	txn.Failure = swapOf(keyName(6), 0).Success
	first.log(&wire.Entry{LeaderSkips: skips, Batches: entryOf(command(txn)).Batches})
	first.log(&wire.Entry{LeaderSkips: skips})
	return first
}

func TestRegardlessExcusesOnlyItsOwnSkip(t *testing.T) {
	first := twoPutsAndATxn(t)
	for skip, refused := range map[string]bool{"1:1:1": true, "1:1:1:revision": true, "1:1:1:revision:regardless": false} {
		if _, err := first.replay(t, skip, "2:1:1:revision:regardless"); (err != nil) != refused {
			t.Errorf("%s gave %v", skip, err)
		}
	}
}

func firstOf(index uint64) *wire.Place { return &wire.Place{Index: index, Term: 1, Position: 1} }

// The transaction ran when the second put had been skipped, and the first had not.
func TestASkipOfAnEarlierCommandAtALaterStartIsChecked(t *testing.T) {
	if _, err := twoPutsAndATxn(t, firstOf(2)).replay(t, "1:1:1:revision", "2:1:1:revision"); err == nil {
		t.Error("a skip that flips a later transaction was not refused")
	}
	if _, err := twoPutsAndATxn(t, firstOf(1), firstOf(2)).replay(t, "1:1:1:revision", "2:1:1:revision"); err != nil {
		t.Errorf("if both were skipped before the transaction: %v", err)
	}
}

func TestASkipOfARevocationIsRefusedIfTheLeaseWasGrantedAgain(t *testing.T) {
	first := &recording{Store: newStore(t)}
	first.run(&pb.LeaseGrantRequest{ID: 7, TTL: 8})
	first.run(&pb.LeaseRevokeRequest{ID: 7})
	first.run(&pb.LeaseGrantRequest{ID: 7, TTL: 600})
	first.run(&pb.PutRequest{Key: keyName(0), Lease: 7})
	first.log(&wire.Entry{})
	if s, refusal := first.replay(t, "2:1:1"); refusal == nil && s.leases.byID[7].ttl != 600 {
		t.Error("the key is now under the old lease, and nothing was said")
	}
}

// In each case the second command is skipped, and no leader's revision differs from the replay's.
func TestASkipIsRefusedOnlyIfALaterWriteMayNeedIt(t *testing.T) {
	grant := func(id int64) *wire.Entry { return entryOf(command(&pb.LeaseGrantRequest{ID: id, TTL: 100})) }
	renew := func(id int64) *wire.Entry { return entryOf(command(&pb.LeaseKeepAliveRequest{ID: id})) }
	put := func(size int) *wire.Entry { return entryOf(command(putOf(keyName(0), size))) }
	remove := func() *wire.Entry { return entryOf(command(&pb.DeleteRangeRequest{Key: keyName(0)})) }
	role, _ := proto.Marshal(&pb.AuthRoleAddRequest{Name: "r"})
	for name, c := range map[string]struct {
		log     []*wire.Entry
		skip    string
		refused bool
	}{
		"a renewal of its lease":     {[]*wire.Entry{grant(1), grant(2), renew(2), {}}, "2:1:1", true},
		"a renewal of another lease": {[]*wire.Entry{grant(1), grant(2), renew(1), {}}, "2:1:1", false},
		"a renewal after a new role": {[]*wire.Entry{grant(1), entryOf(&api.Command{Op: api.Op_OP_AUTH_ROLE_ADD, Body: role}), renew(1), {}}, "2:1:1", false},
		"a grant in the room that it made": {
			[]*wire.Entry{put(1000), remove(), {Tick: &wire.Tick{QuotaBytes: 500}}, grant(1), {}}, "2:1:1:revision", true},
		"a delete whose revision is not known": {[]*wire.Entry{grant(1), put(1), remove()}, "2:1:1:revision", true},
		"a delete that keeps its revision":     {[]*wire.Entry{put(1), put(1), remove(), {}}, "2:1:1:revision", false},
	} {
		first := &recording{Store: newStore(t)}
		for _, e := range c.log {
			first.log(e)
		}
		if _, err := first.replay(t, c.skip); (err != nil) != c.refused {
			t.Errorf("%s: the skip gave %v", name, err)
		}
	}
}

func TestRevisionsThatOneSkipGivesUpAreNotBlamedOnAnother(t *testing.T) {
	for skips, refused := range map[[2]string]bool{
		{"1:1:1:revision", "2:1:1:regardless"}: false, {"1:1:1", "2:1:1:regardless"}: true,
		{"1:1:1:regardless", "2:1:1:revision"}: false, {"1:1:1:regardless", "2:1:1"}: true,
	} {
		first := &recording{Store: newStore(t)}
		for i := range 4 {
			first.run(putOf(keyName(i), 1))
		}
		first.log(&wire.Entry{})
		served := firstOf(2) // Only a skip that the cluster has served under may give up its revision.
		if skips[0] == "1:1:1:regardless" {
			served = firstOf(1)
		}
		first.entries = append(first.entries, &wire.Entry{LeaderSkips: []*wire.Place{served}})
		if _, err := first.replay(t, skips[:]...); (err != nil) != refused {
			t.Errorf("%v gave %v", skips, err)
		}
	}
}

func TestRegardlessDoesNotHandASkipsRevisionToTheNextWrite(t *testing.T) {
	for name, c := range map[string]struct {
		skipped proto.Message
		since   *wire.Entry
		refused bool
	}{
		"a put":                    {putOf(keyName(1), 1), &wire.Entry{}, true},
		"a delete":                 {&pb.DeleteRangeRequest{Key: keyName(0)}, &wire.Entry{}, true},
		"a revocation":             {&pb.LeaseRevokeRequest{ID: 7}, &wire.Entry{}, true},
		"a swap that failed":       {swapOf(keyName(0), 99), &wire.Entry{}, false},
		"a grant":                  {&pb.LeaseGrantRequest{ID: 8, TTL: 100}, &wire.Entry{}, false},
		"served since":             {putOf(keyName(1), 1), &wire.Entry{LeaderSkips: []*wire.Place{firstOf(3)}}, false},
		"served by an old program": {putOf(keyName(1), 1), &wire.Entry{LeaderSkipped: 3}, false},
	} {
		first := &recording{Store: newStore(t)}
		first.run(&pb.LeaseGrantRequest{ID: 7, TTL: 100})
		first.run(&pb.PutRequest{Key: keyName(0), Lease: 7})
		first.run(c.skipped)
		first.log(&wire.Entry{})
		first.entries = append(first.entries, c.since)
		if _, err := first.replay(t, "3:1:1:regardless"); (err != nil) != c.refused {
			t.Errorf("%s: the skip gave %v", name, err)
		}
		if s, err := first.replay(t, "3:1:1:revision:regardless"); c.refused && (err != nil || s.rev != first.rev) {
			t.Errorf("%s: with :revision, the skip ends at %d of %d: %v", name, s.rev, first.rev, err)
		}
	}
}

func TestAWriteThatASkipUndoesDoesNotHandItsRevisionToTheNext(t *testing.T) {
	first := &recording{Store: newStore(t)}
	first.run(putOf(keyName(0), 1))
	for range 3 {
		first.run(swapOf(keyName(0), first.rev))
	}
	first.run(putOf(keyName(1), 1))
	first.log(&wire.Entry{})
	if _, err := first.replay(t, "1:1:1:revision:regardless"); err == nil {
		t.Error("a skip that gives out revisions again was not refused")
	}
	s, err := first.replay(t, "1:1:1:revision:regardless:advance")
	if err != nil || s.rev != first.rev || transferred(t, s).Hash() != s.Hash() {
		t.Fatalf("the skip ends at %d of %d: %v", s.rev, first.rev, err)
	}

	// Once the cluster has served, a skip replays as it did then, and the flag does nothing more.
	served := []*wire.Place{firstOf(1)}
	first.entries = append(first.entries, &wire.Entry{LeaderSkips: served})
	if old, err := first.replay(t, "1:1:1:revision:regardless"); err != nil || old.rev != first.rev-3 {
		t.Errorf("without :advance, the replay ends at %d: %v", old.rev, err)
	}
	if apply(s, &wire.Entry{LeaderSkips: served, LeaderRevision: 99}); s.rev != first.rev {
		t.Errorf("an entry that was made under the skip moved the revision to %d", s.rev)
	}
}

func TestALeaderThatHasNotReachedASkipOrIsCopyingStateCountsAsRepaired(t *testing.T) {
	leader := newStore(t)
	leader.Supervise(Supervision{Skip: []Place{{1, 1, 1}}})
	first := twoPutsAndATxn(t, leader.Skips()...)
	for range 2 {
		if _, err := first.replay(t, "1:1:1:revision"); err != nil {
			t.Error(err)
		}
		// The transaction's leader has lost its state, and was not told of the skip.
		txn := first.entries[2]
		first.entries[1].LeaderSkips, txn.LeaderSkips, txn.LeaderApplied = txn.LeaderSkips, nil, 0
	}
}

func TestAReplicaThatRunsWhatTheClusterSkippedIsRefused(t *testing.T) {
	if _, err := twoPutsAndATxn(t, firstOf(1)).replay(t); err == nil {
		t.Error("the transaction was replayed on a write that it never saw")
	}
}

// In each case the first of the commands is skipped. They are in flight together, and end at the revision that they did.
func TestASkipIsRefusedIfLaterWritesMayMakeUpForIt(t *testing.T) {
	remove := func(i int) *pb.DeleteRangeRequest { return &pb.DeleteRangeRequest{Key: keyName(i)} }
	move := swapOf(keyName(1), 0)
	move.Success = append(move.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: remove(0)}})
	for name, c := range map[string]struct {
		commands []proto.Message
		suffix   string
	}{
		"the loser of a race":          {[]proto.Message{swapOf(keyName(1), 0), swapOf(keyName(1), 0)}, ""},
		"a second delete":              {[]proto.Message{remove(0), putOf(keyName(2), 1), remove(0)}, ""},
		"a put that had found no room": {[]proto.Message{putOf(keyName(1), 600), putOf(keyName(2), 600)}, ""},
		"the same, with the revision":  {[]proto.Message{putOf(keyName(1), 600), putOf(keyName(2), 600), remove(1)}, ":revision"},
		"two deletes that cancel out":  {[]proto.Message{move, remove(0), putOf(keyName(2), 1), remove(1)}, ":revision"},
	} {
		for _, shape := range []string{"one batch", "one entry", "several entries"} {
			first := &recording{Store: newStore(t)}
			first.log(&wire.Entry{Tick: &wire.Tick{QuotaBytes: 1000}, Batches: entryOf(command(putOf(keyName(0), 1))).Batches})
			var flight []*wire.Entry
			for i, request := range c.commands {
				switch e := entryOf(command(request)); {
				case i == 0 || shape == "several entries":
					e.LeaderApplied, e.LeaderRevision = first.index, first.rev
					flight = append(flight, e)
				case shape == "one entry":
					flight[0].Batches = append(flight[0].Batches, e.Batches...)
				default:
					flight[0].Batches[0].Commands = append(flight[0].Batches[0].Commands, command(request))
				}
			}
			for _, e := range flight {
				first.entries = append(first.entries, e)
				apply(first.Store, e)
			}
			first.log(&wire.Entry{})
			if _, err := first.replay(t, "2:1:1"+c.suffix); err == nil {
				t.Errorf("%s, in %s: the skip was not refused", name, shape)
			}
		}
	}
}

func TestACommandThatTookNoRevisionIsSkippedPlainly(t *testing.T) {
	first := &recording{Store: newStore(t)}
	first.run(swapOf(keyName(0), 9))
	first.run(swapOf(keyName(0), 0))
	first.log(&wire.Entry{})
	if _, err := first.replay(t, "1:1:1"); err != nil {
		t.Error(err)
	}
}

func TestASkipIsRefusedIfItsKeysLeaseMayHaveExpiredUnseen(t *testing.T) {
	first := &recording{Store: newStore(t)}
	first.run(&pb.LeaseGrantRequest{ID: 7, TTL: 5})
	first.run(&pb.PutRequest{Key: keyName(0), Lease: 7})
	for len(first.leases.byID) > 0 {
		first.log(&wire.Entry{Tick: &wire.Tick{FromMs: first.clock, ElapsedMs: MaxTickMillis}})
	}
	if _, err := first.replay(t, "2:1:1:revision"); err == nil {
		t.Error("the expiry has lost its revision, and nothing was said")
	}
}

// Older programs log only their latest skip, and made some that would now be refused.
func TestASkipThatAnOlderProgramMadeIsNotRefusedAfterwards(t *testing.T) {
	first := &recording{Store: newStore(t)}
	first.run(&pb.LeaseGrantRequest{ID: 6, TTL: 600})
	first.log(entryOf(command(&pb.LeaseGrantRequest{ID: 7, TTL: 600}), command(&pb.LeaseGrantRequest{ID: 8, TTL: 600})))
	first.run(putOf(keyName(0), 1))
	first.log(&wire.Entry{})
	first.log(&wire.Entry{LeaderSkipped: 2})
	if _, err := first.replay(t, "2:1:1"); err != nil {
		t.Error(err)
	}
	for _, added := range []string{"1:1:1", "2:1:2", "2:1:1:revision"} {
		if _, err := first.replay(t, "2:1:1", added); err == nil {
			t.Errorf("%s was not checked", added)
		}
	}
}

// A watcher that has seen the command resumes after its revision.
func TestASkipDoesNotHandItsRevisionToTheNextWrite(t *testing.T) {
	first := &recording{Store: newStore(t)}
	first.run(putOf(keyName(0), 1))
	first.log(&wire.Entry{})
	if s, err := first.replay(t, "1:1:1"); err == nil {
		t.Errorf("the revision went from %d to %d, and nothing was said", first.rev, s.rev)
	}
	if s, err := first.replay(t, "1:1:1:revision"); err != nil || s.rev != first.rev {
		t.Errorf("with :revision it went from %d to %d: %v", first.rev, s.rev, err)
	}

	// A cluster that has served since such a skip gains nothing from a refusal.
	first.entries = append(first.entries, &wire.Entry{LeaderApplied: 2, LeaderRevision: first.rev - 1, LeaderSkips: []*wire.Place{firstOf(1)}})
	if _, err := first.replay(t, "1:1:1"); err != nil {
		t.Errorf("after the repair: %v", err)
	}
}

func TestASkipInOneRestoreDoesNotStopAnother(t *testing.T) {
	const term, otherRestores = 7 << 20, 9 << 20
	s := newStore(t)
	index, _ := s.Refound()
	s.Apply(index+1, term, entryOf(command(putOf(keyName(0), 1))), nil)
	for place, refused := range map[Place]bool{{index + 1, otherRestores, 1}: false, {index + 1, term, 1}: true} {
		if s.Supervise(Supervision{Skip: []Place{place}}); (s.CheckSkips() != nil) != refused {
			t.Errorf("the skip of %v gave %v", place, s.CheckSkips())
		}
	}
}

func TestASkipMustBeFromBeforeTheLeadersTerm(t *testing.T) {
	const restored, afterRisk = 7 << 20, 3 << 40
	for _, c := range []struct {
		skip, leader uint64
		refused      bool
	}{
		{2, 1, true}, {2, 2, true}, {2, 3, false}, {restored + 1, restored + 1, true},
		{2, restored + 1, false}, {restored + 1, 2, false}, {restored + 1, restored - 1<<20 + 5, false}, {afterRisk, restored, false},
	} {
		s := New()
		s.Supervise(Supervision{Skip: []Place{{Index: 50, Term: c.skip, Position: 1}}})
		if err := s.CheckLeader(c.leader); (err != nil) != c.refused {
			t.Errorf("a skip in term %d, under a leader of term %d, gave %v", c.skip, c.leader, err)
		}
		s.Close()
	}
}

func TestASkipThatWouldChangeAnOldLeasesIDIsRefused(t *testing.T) {
	put, drawn, chosen := putOf(keyName(0), 1), &pb.LeaseGrantRequest{TTL: 600}, &pb.LeaseGrantRequest{ID: 7, TTL: 600}
	for _, c := range []struct {
		log     []proto.Message
		skip    string
		refused bool
	}{
		{[]proto.Message{put, drawn}, "1:1:1", true},
		{[]proto.Message{put, drawn}, "1:1:1:revision", true},
		{[]proto.Message{chosen, drawn}, "1:1:1", true},
		{[]proto.Message{put, drawn}, "1:1:1:revision:regardless", false},
		{[]proto.Message{put, chosen}, "1:1:1:revision", false},
		{[]proto.Message{drawn, put}, "2:1:1:revision", false},
	} {
		var v Supervision
		if err := v.AddSkip(c.skip); err != nil {
			t.Fatal(err)
		}
		s := newStore(t)
		s.Supervise(v)
		for _, request := range c.log {
			s.Apply(s.index+1, 1, entryOf(command(request)), nil) // with no rules, and no word of the leader's
		}
		if err := s.CheckSkips(); (err != nil) != c.refused {
			t.Errorf("%s of %v gave %v", c.skip, c.log, err)
		}
	}
}

func TestASkipsWordsCannotChangeOnceTheClusterHasServed(t *testing.T) {
	choices := []string{"1:1:1:regardless", "1:1:1:revision:regardless", "1:1:1:revision:regardless:advance"}
	for _, served := range choices {
		first := &recording{Store: newStore(t)}
		first.run(putOf(keyName(0), 1))
		for range 3 {
			first.run(swapOf(keyName(0), first.rev))
		}
		first.log(&wire.Entry{})
		first.Store, _ = first.replay(t, served)
		first.log(&wire.Entry{LeaderSkips: first.Skips(), Batches: entryOf(command(putOf(keyName(1), 1))).Batches})
		for range 3 { // If these fail, they can make up for revisions that another word adds.
			first.log(&wire.Entry{LeaderSkips: first.Skips(), Batches: entryOf(command(swapOf(keyName(1), first.rev))).Batches})
		}
		first.log(&wire.Entry{LeaderSkips: first.Skips()})
		next := &wire.Entry{LeaderSkips: first.Skips(), LeaderApplied: first.index, LeaderRevision: first.rev + 100}
		for _, given := range choices {
			if s, err := first.replay(t, given); (err == nil) != (given == served) || s.CheckRevision(next) == nil {
				t.Errorf("after serving with %s, %s gave %v, and then %v", served, given, err, s.CheckRevision(next))
			}
			if s, err := first.replay(t, given+":unchecked"); err != nil || s.CheckRevision(next) != nil {
				t.Errorf("after serving with %s, %s:unchecked gave %v", served, given, err)
			}
		}
	}
}

func TestALaggingReplicaNoticesThatItLacksAWord(t *testing.T) {
	first := &recording{Store: newStore(t)}
	first.run(putOf(keyName(0), 1))
	first.run(swapOf(keyName(0), first.rev))
	first.log(&wire.Entry{})
	first.Store, _ = first.replay(t, "1:1:1:revision:regardless:advance")
	first.log(&wire.Entry{LeaderSkips: first.Skips()})
	lagging := &recording{entries: first.entries[:1]}
	for skip, stops := range map[string]bool{"1:1:1": true, "1:1:1:revision:regardless": true, "1:1:1:revision:regardless:advance": false} {
		s, err := lagging.replay(t, skip)
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range first.entries[1:] {
			if apply(s, e); err == nil {
				err = s.CheckShortfall(e)
			}
		}
		if (err != nil) != stops {
			t.Errorf("%s gave %v", skip, err)
		}
	}
}

func TestALeaderWithOtherSkipsStopsNobodyByItself(t *testing.T) {
	first := &recording{Store: newStore(t)}
	first.run(putOf(keyName(0), 1))
	s, err := first.replay(t, "1:1:1")
	if err != nil {
		t.Fatal(err)
	}
	for name, skips := range map[string][]*wire.Place{"fewer": nil, "more": append(s.Skips(), &wire.Place{Index: 1, Term: 1, Position: 2})} {
		e := &wire.Entry{LeaderSkips: skips, LeaderApplied: s.index, LeaderRevision: s.rev + 1}
		if err := errors.Join(s.CheckRevision(e), s.CheckShortfall(e)); err != nil {
			t.Errorf("with %s skips: %v", name, err)
		}
	}
}

func TestAdvanceDoesNotHideThatRevisionWasDropped(t *testing.T) {
	first := &recording{Store: newStore(t)}
	first.run(putOf(keyName(0), 1))
	first.run(putOf(keyName(1), 1))
	first.log(&wire.Entry{})
	first.Store, _ = first.replay(t, "1:1:1:revision:regardless:advance")
	first.log(&wire.Entry{LeaderSkips: first.Skips()})
	if _, err := first.replay(t, "1:1:1:regardless:advance"); err == nil {
		t.Error("a key has another revision than clients have seen")
	}
}

func TestOneSkipsAdvanceDoesNotHideAnothersDroppedRevision(t *testing.T) {
	first := &recording{Store: newStore(t)}
	for i := range 3 {
		first.run(putOf(keyName(i), 1))
	}
	first.log(&wire.Entry{})
	first.log(&wire.Entry{})
	first.Store, _ = first.replay(t, "1:1:1:revision:regardless", "3:1:1:revision:regardless:advance")
	first.log(&wire.Entry{LeaderSkips: first.Skips()})
	var hidden error
	if _, err := first.replay(t, "1:1:1:regardless", "3:1:1:revision:regardless:advance"); err == nil {
		hidden = errors.New("a key has another revision than clients have seen")
	}
	knownbug.Expect(t, "B292", hidden)
}

// Only a majority's hashes stop either of them, and with a third replica down there is none.
func TestAReplicaAndALeaderThatWasNotToldOfItsSkipDoNotBothGoOn(t *testing.T) {
	first := &recording{Store: newStore(t)}
	first.run(putOf(keyName(0), 1))
	s, err := first.replay(t, "1:1:1")
	if err != nil {
		t.Fatal(err)
	}
	e := &wire.Entry{LeaderApplied: first.index, LeaderRevision: first.rev}
	var both error
	if errors.Join(s.CheckRevision(e), s.CheckShortfall(e)) == nil {
		both = errors.New("nothing objects to the leader's revision")
	}
	knownbug.Expect(t, "B293", both)
}
