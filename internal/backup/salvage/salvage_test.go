package salvage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A firstRun is a leader that survives every command.
type firstRun struct {
	*store.Store
	entries   []*raftpb.Entry
	revisions []int64 // after each entry, from entry 0
	places    []store.Place

	quotaBytes, historyBytes int64 // that its ticks set, unless zero
	maxCost                  int64
}

func newFirstRun() *firstRun { return &firstRun{Store: store.New(), revisions: []int64{1}} }

// log applies an entry that was proposed while so many others were in flight.
func (r *firstRun) log(inFlight int, commands ...*api.Command) {
	e := &wire.Entry{
		Batches: []*wire.Batch{{Incarnation: 1, Commands: commands, CostAllowance: store.OrdinaryAllowance}},
		Tick:    &wire.Tick{FromMs: r.Clock(), ElapsedMs: 400, QuotaBytes: r.quotaBytes, HistoryBytes: r.historyBytes},
	}
	if len(commands) == 0 {
		e.Batches = nil
	}
	r.logEntry(inFlight, e)
}

func (r *firstRun) logEntry(inFlight int, e *wire.Entry) {
	index, applied := uint64(len(r.entries)+1), max(len(r.entries)-inFlight, 0)
	e.Rules, e.LeaderApplied, e.LeaderRevision, e.MaxCost = version.Rules, uint64(applied), r.revisions[applied], r.maxCost
	data, _ := e.MarshalVT()
	r.entries = append(r.entries, &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: data})
	r.Apply(index, 1, e, func(_ *wire.Batch, i int, _ store.Result) {
		r.places = append(r.places, store.Place{Index: index, Term: 1, Position: uint64(i + 1)})
	})
	r.revisions = append(r.revisions, r.Revision())
}

// save makes a folder that knows only its first entry to be committed.
func (r *firstRun) save(t *testing.T, to vfs.FS) {
	files, _, err := datadir.Open(to, datadir.Identity{ClusterID: 1, MemberID: 1}, datadir.Options{SegmentBytes: 1 << 16}, machine{})
	must(t, err)
	must(t, files.Log.Write([]wal.Record{{Entries: r.entries, State: &wal.State{Term: 1, Commit: 1, NoKnownLoss: true}}}))
	must(t, files.Log.Sync())
	must(t, files.Close())
}

func (r *firstRun) salvage(t *testing.T, st *store.Store, without ...store.Place) *tracer {
	f := &folder{files: vfs.NewMem(), revisions: map[uint64]int64{}}
	r.save(t, f.files)
	must(t, f.survey(t.Context(), nil))
	done, err := replayWithout(t.Context(), f, omissionsAt(without), st)
	must(t, err)
	return &done.tracer
}

func command(op api.Op, request proto.Message) *api.Command {
	body, _ := proto.Marshal(request)
	return &api.Command{Op: op, Body: body}
}

func put(key string, lease int64) *api.Command {
	return command(api.Op_OP_PUT, &pb.PutRequest{Key: []byte(key), Lease: lease})
}

// either puts one of two keys, by a third one's revision. An empty key stands for no put.
func either(compared string, revision int64, then, otherwise string) *api.Command {
	branch := func(key string) []*pb.RequestOp {
		if key == "" {
			return nil
		}
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(compared)}}}}
	}
	compare := &pb.Compare{Key: []byte(compared), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
	return command(api.Op_OP_TXN, &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: branch(then), Failure: branch(otherwise)})
}

func get(t *testing.T, st *store.Store, key string) *mvccpb.KeyValue {
	result, _ := st.Read(api.Op_OP_RANGE, command(api.Op_OP_RANGE, &pb.RangeRequest{Key: []byte(key)}).Body).As(api.Vouch("root")).Step(1 << 20)
	resp := new(pb.RangeResponse)
	must(t, result.Err)
	must(t, proto.Unmarshal(result.Body, resp))
	if len(resp.Kvs) == 0 {
		return nil
	}
	return resp.Kvs[0]
}

const keys = 30

func (r *firstRun) randomCommand(t *testing.T, random *rand.Rand) *api.Command {
	anyKey := func() string { return fmt.Sprint(random.IntN(keys)) }
	key, lease := anyKey(), 1+random.Int64N(2)
	revision := get(t, r.Store, key).GetModRevision()
	choices := []*api.Command{
		put(key, 0), put(key, 0), put(key, lease),
		either(key, revision, key, ""), either(key, revision, "", anyKey()), either(key, revision, anyKey(), anyKey()),
		command(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte(key)}),
		command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: lease, TTL: 2}),
		command(api.Op_OP_LEASE_REVOKE, &pb.LeaseRevokeRequest{ID: 1}),
	}
	return choices[random.IntN(len(choices))]
}

func TestEveryKeyThatDiffersFromTheFirstRunIsListed(t *testing.T) {
	var differing, listed, all int
	for seed := range uint64(2000) {
		random, first, st := rand.New(rand.NewPCG(seed, 0)), newFirstRun(), store.New()
		for range 4 + random.IntN(16) {
			commands := make([]*api.Command, 1+random.IntN(4))
			for i := range commands {
				commands[i] = first.randomCommand(t, random)
			}
			first.log(random.IntN(3), commands...)
		}
		random.Shuffle(len(first.places), func(i, j int) { first.places[i], first.places[j] = first.places[j], first.places[i] })
		report := first.salvage(t, st, first.places[:1+random.IntN(2)]...)
		writes := slices.Concat(report.leftOut, report.mayDiffer)
		for i := 0; i < keys && !report.beyondKeys; i++ { // A lease's own command names none of its keys.
			key := fmt.Sprint(i)
			isListed := slices.ContainsFunc(writes, func(w Write) bool { return slices.Contains(w.Keys, strconv.Quote(key)) })
			if all++; isListed {
				listed++
			}
			if then, now := get(t, first.Store, key), get(t, st, key); !proto.Equal(then, now) {
				if differing++; !isListed {
					t.Fatalf("seed %d: %s was %v and is %v, but the list is %v", seed, key, then, now, writes)
				}
			}
		}
		first.Close()
		st.Close()
	}
	if t.Logf("of %d keys, %d differ and %d are listed", all, differing, listed); differing == 0 || listed > all/2 {
		t.Error("the list shows nothing")
	}
}

func TestLaterSwapsHoldWhetherOrNotTheCommandTookARevision(t *testing.T) {
	for name, bad := range map[string]*api.Command{"it did": either("bad", 0, "bad", ""), "it did not": either("bad", 9, "bad", "")} {
		first, st := newFirstRun(), store.New()
		first.log(0, bad, put("good", 0))
		first.log(0, either("good", first.Revision(), "good", ""))
		report := first.salvage(t, st, first.places[0])
		if got := get(t, st, "good"); !proto.Equal(got, get(t, first.Store, "good")) || len(report.mayDiffer) > 0 || get(t, st, "bad") != nil {
			t.Errorf("%s: the salvage has %v, and lists %v", name, got, report.mayDiffer)
		}
		first.Close()
		st.Close()
	}
}

func TestEveryWriteAfterAnOmittedLeaseIsListed(t *testing.T) {
	first, st := newFirstRun(), store.New()
	defer first.Close()
	defer st.Close()
	first.log(0, put("before", 0), command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1, TTL: 60}))
	first.log(0, put("leased", 1))
	first.log(0, put("plain", 0))
	if report := first.salvage(t, st, first.places[1]); len(report.mayDiffer) != 2 {
		t.Errorf("the salvage lists %v", report.mayDiffer)
	}
}

func TestASwapThatNowFailsTakesNoOtherKeysSwapsWithIt(t *testing.T) {
	first, st := newFirstRun(), store.New()
	defer first.Close()
	defer st.Close()
	swap := func(key string) *api.Command { return either(key, get(t, first.Store, key).GetModRevision(), key, "") }
	for i := range 3 * maxPasses {
		first.log(0, swap("bad"), swap("good"))
		if i == 5 {
			first.log(0, either("bad", 1, "bad", ""), swap("good")) // This one failed the first time too.
		}
	}
	first.log(0)
	report := first.salvage(t, st, first.places[0])
	if got := get(t, st, "good"); !proto.Equal(got, get(t, first.Store, "good")) || len(report.mayDiffer) != 3*maxPasses {
		t.Errorf("the salvage has %v, and lists %d writes", got, len(report.mayDiffer))
	}
}
