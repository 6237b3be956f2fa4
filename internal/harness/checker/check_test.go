package checker

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// at gives an op a millisecond of its own, starting at t.
func at(t time.Duration, o Op) Op {
	o.Sent, o.Done = t, t+ms
	return o
}

func put(key Key, value uint64, revision int64) Op {
	return Op{Kind: Put, Key: key, Value: value, Revision: revision}
}

func get(key Key, value uint64, modified, revision int64) Op {
	return Op{Kind: Get, Key: key, Value: value, Modified: modified, Revision: revision}
}

func unanswered(o Op) Op {
	o.Outcome, o.Revision = Unknown, 0
	return o
}

func event(value uint64, revision int64) Op {
	return Op{Kind: WatchEvent, Watch: 1, Key: 1, Value: value, Revision: revision}
}

// inTurn has each op that has no time of its own follow the one before it.
func inTurn(ops ...Op) []Op {
	now := time.Duration(0)
	for i := range ops {
		if ops[i].Done == 0 {
			ops[i] = at(now+ms, ops[i])
		}
		now = ops[i].Done
	}
	return ops
}

// busy is prompt writes to key 99, which show a healthy quorum, at revisions from 10 on.
func busy(from, to time.Duration) (ops []Op) {
	for t := from; t < to; t += 50 * ms {
		ops = append(ops, at(t, put(99, uint64(1000+len(ops)), int64(10+len(ops)))))
	}
	return ops
}

func TestEachCheckPassesAndFails(t *testing.T) {
	const far = 1_800_000_000_000_000
	grant := Op{Kind: Renew, Lease: 7, TTL: time.Second}
	leased := Op{Kind: Put, Key: 1, Value: 11, Revision: 2, Lease: 7}
	gone := Op{Kind: Renew, Lease: 7, Outcome: Refused}
	watched := []Op{put(1, 11, 2), put(1, 12, 3), put(1, 13, 4), {Kind: WatchStart, Watch: 1, Key: 1, KeyEnd: 2, Revision: 2}}
	watching := func(ops ...Op) []Op { return slices.Concat(watched, ops) }
	increment := func(value uint64, revision, version int64) Op {
		return Op{Kind: Increment, Key: 1, Value: value, Revision: revision, Version: version}
	}
	fenced := func(value uint64, token, revision int64) Op {
		return Op{Kind: Fenced, Key: 2, Value: value, Modified: token, Revision: revision}
	}
	stillThere := func(busyFor time.Duration) []Op {
		writes := busy(100*ms, busyFor)
		return slices.Concat([]Op{grant, leased}, writes, []Op{at(9*time.Second, get(1, 11, 2, int64(9+len(writes))))})
	}
	for _, test := range []struct {
		name      string
		ops       []Op
		exclusive bool
		jumps     int
		want      Promise // empty: no violation
	}{
		{name: "empty"},
		{name: "write, read, delete", exclusive: true, ops: []Op{put(1, 11, 2), get(1, 11, 2, 2), {Kind: Delete, Key: 1, Revision: 3}, get(1, 0, 0, 3)}},
		{name: "stale read", want: Linearizable, ops: []Op{put(1, 11, 2), put(2, 12, 3), get(1, 11, 2, 2)}},
		{name: "old read that overlaps", ops: []Op{put(1, 11, 2), at(5*ms, put(1, 12, 3)), at(5*ms, get(1, 11, 2, 2))}},
		{name: "write into the past", want: Linearizable, ops: []Op{put(1, 11, 3), put(2, 12, 2)}},
		{name: "one revision twice", want: Linearizable, ops: []Op{at(ms, put(1, 11, 2)), at(ms, put(2, 12, 2))}},
		{name: "one batch", ops: []Op{at(ms, Op{Kind: Fill, Key: 1, Value: 11, Revision: 2}), at(ms, Op{Kind: Fill, Key: 2, Value: 12, Revision: 2})}},
		{name: "invented value", want: Linearizable, ops: []Op{put(1, 11, 2), get(1, 55, 2, 2)}},
		{name: "refused write that shows", want: Linearizable, ops: []Op{{Kind: Put, Key: 1, Value: 11, Outcome: Refused}, get(1, 11, 2, 2)}},
		{name: "swap that should have failed", want: Durable, ops: []Op{put(1, 11, 2), put(1, 12, 3), {Kind: Swap, Key: 1, Value: 13, Modified: 2, Revision: 4}}},
		{name: "only porcupine: deleting nothing", want: Linearizable, ops: []Op{put(1, 11, 2), {Kind: Delete, Key: 1, Revision: 3}, {Kind: Delete, Key: 1, Revision: 4}}},

		{name: "lost write", want: Durable, ops: []Op{put(1, 11, 2), put(1, 12, 3), get(1, 11, 2, 3)}},
		{name: "lost key", want: Durable, ops: []Op{put(1, 11, 2), get(1, 0, 0, 2)}},
		{name: "unanswered write lands late", exclusive: true, ops: []Op{unanswered(put(1, 11, 0)), put(1, 12, 2), get(1, 11, 3, 3)}},
		{name: "unanswered write is seen, then lost", want: Durable, ops: []Op{put(1, 11, 2), unanswered(put(1, 12, 0)), get(1, 12, 3, 3), get(1, 11, 2, 3)}},
		{name: "unanswered delete", ops: []Op{put(1, 11, 2), unanswered(Op{Kind: Delete, Key: 1}), get(1, 0, 0, 3)}},
		{name: "one delete, two losses", want: Durable, ops: []Op{put(1, 11, 2), unanswered(Op{Kind: Delete, Key: 1}), get(1, 0, 0, 3), put(1, 12, 4), get(1, 0, 0, 5)}},
		{name: "back from the dead", want: Linearizable, ops: []Op{put(1, 11, 2), unanswered(Op{Kind: Delete, Key: 1}), get(1, 0, 0, 3), get(1, 11, 2, 4)}},

		{name: "applied twice, seen", want: ExactlyOnce, ops: []Op{put(1, 11, 2), get(1, 11, 3, 3)}},
		{name: "applied twice, unseen", want: ExactlyOnce, exclusive: true, ops: []Op{put(1, 11, 2), put(1, 12, 4)}},
		{name: "somebody else wrote", ops: []Op{put(1, 11, 2), put(1, 12, 4)}},
		{name: "jump", jumps: 1, exclusive: true, ops: []Op{put(1, 11, 2), get(1, 11, 2, far), put(1, 12, far+1)}},
		{name: "jump that nobody mentioned", want: WellFormed, ops: []Op{put(1, 11, 2), put(1, 12, far)}},
		{name: "unanswered write before a jump", jumps: 1, ops: []Op{put(1, 11, 2), unanswered(put(1, 12, 0)), get(1, 12, 3, far)}},
		{name: "write lost in a jump", jumps: 1, want: Durable, ops: []Op{put(1, 11, 2), put(1, 12, 3), get(1, 11, 2, far)}},
		{name: "read from before a jump", jumps: 1, want: Linearizable, ops: []Op{put(1, 11, 2), put(2, 12, far), get(1, 11, 2, 2)}},
		{name: "applied twice after two jumps", jumps: 2, exclusive: true, want: ExactlyOnce,
			ops: []Op{put(1, 11, 2), put(1, 12, far), put(1, 13, far+1e6), put(1, 14, far+1e6+4)}},
		{name: "counter", ops: []Op{increment(11, 2, 1), unanswered(increment(12, 0, 0)), increment(13, 4, 3)}},
		{name: "counter runs ahead", want: ExactlyOnce, ops: []Op{increment(11, 2, 1), increment(12, 4, 3)}},
		{name: "counter falls behind", want: Durable, ops: []Op{increment(11, 2, 1), increment(12, 3, 1)}},

		{name: "watch", ops: watching(event(11, 2), event(12, 3), event(13, 4), Op{Kind: WatchEnd, Watch: 1, Revision: 4})},
		{name: "watch ends with a reason", ops: watching(event(11, 2), Op{Kind: WatchEnd, Watch: 1, Outcome: Refused})},
		{name: "watch ends without one", want: Watches, ops: watching(Op{Kind: WatchEnd, Watch: 1, Outcome: Unknown})},
		{name: "watch gap", want: Watches, ops: watching(event(11, 2), event(13, 4))},
		{name: "watch repeat", want: Watches, ops: watching(event(11, 2), event(11, 2))},
		{name: "watch falls silent", want: Watches, ops: watching(event(11, 2), Op{Kind: WatchEnd, Watch: 1, Revision: 4})},
		{name: "watch misses an unanswered write", want: Watches, ops: watching(unanswered(put(1, 14, 0)), get(1, 14, 5, 5), put(1, 15, 6),
			event(11, 2), event(12, 3), event(13, 4), event(15, 6))},
		{name: "watch invents", want: Linearizable, ops: watching(event(55, 2))},

		{name: "lease expires", exclusive: true, ops: []Op{grant, leased, at(2*time.Second, get(1, 0, 0, 3)), gone}},
		{name: "leased key goes early", want: Leases, ops: []Op{grant, leased, at(900*ms, grant), at(1500*ms, get(1, 0, 0, 3))}},
		{name: "lease goes early", want: Leases, ops: []Op{grant, at(900*ms, grant), at(1500*ms, gone)}},
		{name: "lease comes back", want: Leases, ops: []Op{grant, at(2*time.Second, gone), grant}},
		{name: "lease overstays", want: Leases, ops: stillThere(4 * time.Second)},
		{name: "lease waits for a quorum", ops: stillThere(2 * time.Second)},

		{name: "tokens rise", ops: []Op{put(1, 11, 2), fenced(12, 2, 3), put(1, 13, 4), fenced(14, 4, 5), {Kind: Guard, Key: 1, Modified: 4, Revision: 5}}},
		{name: "token falls", want: Fencing, ops: []Op{fenced(11, 4, 5), fenced(12, 2, 6)}},
		{name: "old holder passes", want: Fencing, ops: []Op{put(1, 11, 2), put(1, 12, 3), {Kind: Guard, Key: 1, Modified: 2, Revision: 4}}},

		{name: "replicas agree", ops: []Op{{Kind: Digest, Revision: 5, Value: 1}, {Kind: Digest, Revision: 5, Value: 1}, {Kind: Digest, Revision: 6, Value: 2}}},
		{name: "replicas differ", want: Convergence, ops: []Op{{Kind: Digest, Revision: 5, Value: 1}, {Kind: Digest, Revision: 5, Value: 2}}},
		{name: "garbled", want: WellFormed, ops: []Op{{Kind: Garbled}}},
		{name: "absurd revision", want: WellFormed, ops: []Op{put(1, 11, 2), put(1, 12, 1<<60)}},
	} {
		t.Run(test.name, func(t *testing.T) {
			v := Check(History{Ops: slices.Values(inTurn(test.ops...)), Exclusive: test.exclusive, Jumps: test.jumps})
			if test.want == "" && v.Violations > 0 || test.want != "" && v.ByPromise[test.want] == 0 {
				t.Errorf("want a violation of %q, got %v", test.want, v.Examples)
			}
		})
	}
}

func TestOutagesExcuseAnOverstayByNoMoreThanTheirLength(t *testing.T) {
	// The lease of 1 s has 3.4 s of healthy slots, which is 400 ms too many.
	writes := busy(100*ms, 3500*ms)
	ops := inTurn(slices.Concat([]Op{{Kind: Renew, Lease: 7, TTL: time.Second}, {Kind: Put, Key: 1, Value: 11, Revision: 2, Lease: 7}},
		writes, []Op{at(9*time.Second, get(1, 11, 2, int64(9+len(writes))))})...)
	for outage, excused := range map[Outage]bool{
		{1030 * ms, 1430 * ms}: true,
		{1030 * ms, 1429 * ms}: false,
		{3101 * ms, 8000 * ms}: false, // most of it was never counted
	} {
		if v := Check(History{Ops: slices.Values(ops), Outages: []Outage{outage}}); (v.Violations == 0) != excused {
			t.Errorf("with the outage %v: %v", outage, v.Examples)
		}
	}
	for lease, excused := range map[int64]bool{7: true, 8: false} {
		if v := Check(History{Ops: slices.Values(ops), ExpiryLag: map[int64]time.Duration{lease: 400 * ms}}); (v.Violations == 0) != excused {
			t.Errorf("with a lag for lease %d: %v", lease, v.Examples)
		}
	}
}

func TestClockErrorExcusesOnlyWhatItCan(t *testing.T) {
	ops := []Op{at(0, put(1, 11, 2)), at(10*ms, put(1, 12, 3)), at(20*ms, get(1, 11, 2, 2))}
	for clockError, clean := range map[time.Duration]bool{5 * ms: false, 15 * ms: true} {
		if v := Check(History{Ops: slices.Values(ops), ClockError: clockError}); (v.Violations == 0) != clean {
			t.Errorf("with clocks %v apart: %v", clockError, v.Examples)
		}
	}
}

// honest is n overlapping ops on a correct store, some of them unanswered.
func honest(seed uint64, n, keys int) (ops []Op) {
	rng := rand.New(rand.NewPCG(seed, 0))
	state, revision := map[Key]Op{}, int64(1)
	for i := range n {
		now, key := time.Duration(i+10)*ms, Key(rng.IntN(keys))
		o := state[key]
		o.Kind, o.Key = Get, key
		switch dice := rng.IntN(10); {
		case dice < 4:
			revision++
			o.Kind, o.Value = []Kind{Put, Swap}[dice%2], uint64(i+1)
			state[key] = Op{Value: o.Value, Modified: revision}
		case dice == 4 && o.Value != 0:
			revision++
			o = Op{Kind: Delete, Key: key}
			delete(state, key)
		}
		o.Revision, o.Sent, o.Done = revision, now-time.Duration(rng.IntN(5))*ms, now+time.Duration(rng.IntN(5))*ms
		if rng.IntN(50) == 0 {
			o = unanswered(o)
		}
		ops = append(ops, o)
	}
	rng.Shuffle(n, func(i, j int) { ops[i], ops[j] = ops[j], ops[i] })
	return ops
}

func TestHonestHistoriesAreClean(t *testing.T) {
	for seed := range uint64(50) {
		v := Check(History{Ops: slices.Values(honest(seed, 1000, 10)), Exclusive: true})
		if v.Violations > 0 || v.SearchedKeys == 0 {
			t.Fatalf("seed %d: porcupine decided %d keys; %v", seed, v.SearchedKeys, v.Examples)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	ops := honest(1, 1_000_000, 100_000)
	for b.Loop() {
		Check(History{Ops: slices.Values(ops), Exclusive: true})
	}
}
