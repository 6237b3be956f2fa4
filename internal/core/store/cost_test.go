package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/index"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

const largeValue = 1400 << 10

func applyAll(s *Store, e *wire.Entry) (results []Result) {
	s.Apply(s.index+1, 1, e, func(_ *wire.Batch, _ int, r Result) { results = append(results, r) })
	return results
}

func times(n int, request func(i int) proto.Message) (all []proto.Message) {
	for i := range n {
		all = append(all, request(i))
	}
	return all
}

func keepValue(i int) proto.Message { return &pb.PutRequest{Key: keyName(i), IgnoreValue: true} }

func firstKeys(n int) *pb.RangeRequest {
	return &pb.RangeRequest{Key: keyName(0), RangeEnd: keyName(n)}
}

func TestACommandThatCostsTooMuchChangesNothing(t *testing.T) {
	s := newStore(t)
	fill(s, 40_000, 1)
	for i := range 8 {
		must[proto.Message](t, s, putOf(keyName(i), largeValue))
	}
	put := putOf([]byte("z"), largeValue)
	small := &pb.RangeRequest{Key: keyName(8), RangeEnd: []byte{0}}
	compare := &pb.Compare{Key: small.Key, RangeEnd: small.RangeEnd, Result: pb.Compare_GREATER}
	for name, request := range map[string]proto.Message{
		"copied values":    txnOf(times(8, keepValue)...),
		"previous values":  &pb.DeleteRangeRequest{Key: keyName(0), RangeEnd: keyName(8), PrevKv: true},
		"a large response": txnOf(txnOf(firstKeys(8))),
		"many keys":        txnOf(put, small),
		"its own value":    txnOf(append([]proto.Message{put}, slices.Repeat([]proto.Message{&pb.RangeRequest{Key: put.Key}}, 8)...)...),
		"comparisons":      &pb.TxnRequest{Compare: []*pb.Compare{compare, compare}},
		"a sort by value": txnOf(txnOf(&pb.RangeRequest{
			Key: keyName(0), RangeEnd: keyName(8), KeysOnly: true, SortTarget: pb.RangeRequest_VALUE,
		})),
		"a past revision": txnOf(txnOf(slices.Repeat([]proto.Message{
			&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), Revision: 2},
		}, 2)...)),
	} {
		before := s.Hash()
		if err := apply(s, costlyEntry(command(request))).Err; err != api.ErrTooCostly || s.Hash() != before {
			t.Errorf("%s: got %v, and the state changed: %v", name, err, s.Hash() != before)
		}
	}
}

func TestOrdinaryLargeRequestsAreWithinTheLimit(t *testing.T) {
	s, key := newStore(t), []byte("/z")
	fill(s, 10_000, 100)
	large := &pb.PutRequest{Key: key, Value: make([]byte, 1530<<10), PrevKv: true}
	owner := &pb.RangeRequest{
		Key: keyName(0), RangeEnd: keyName(10_000), Limit: 1, SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND,
	}
	for i, request := range []proto.Message{
		large, large, txnOf(large, &pb.RangeRequest{Key: key}), putOf(bytes.Repeat([]byte("k"), 1530<<10), 0),
		txnOf(times(128, func(i int) proto.Message { return putOf(keyName(i), 11<<10) })...),
		txnOf(putOf([]byte("a lock with 10,000 waiters"), 0), owner),
	} {
		if err := apply(s, costlyEntry(command(request))).Err; err != nil {
			t.Errorf("request %d: %v", i, err)
		}
	}
}

func TestAnEntryDefersWhatItHasNoBudgetFor(t *testing.T) {
	s := newStore(t)
	must[proto.Message](t, s, putOf(keyName(0), largeValue))
	var commands []*api.Command
	for i := range 100 {
		commands = append(commands, command(keepValue(0)))
		commands[i].Session, commands[i].Sequence = 7, uint64(i+1)
	}
	before := s.Revision()
	for waiting := commands; len(waiting) > 0; {
		written := s.Written()
		results := applyAll(s, costlyEntry(append(slices.Clone(waiting), command(putOf(keyName(1), 1)))...))
		ran := slices.IndexFunc(results, func(r Result) bool { return r.Err == ErrDeferred })
		if ran < 0 {
			ran = len(waiting)
		}
		if ran == 0 || results[len(waiting)].Err != nil || s.Written()-written > 2*DefaultMaxCost {
			t.Fatalf("%d ran, and wrote %d bytes; a cheap put got %v", ran, s.Written()-written, results[len(waiting)].Err)
		}
		waiting = waiting[ran:]
		before++
	}
	e := costlyEntry(commands...)
	e.Batches[0].CostAllowance = 0
	for _, r := range applyAll(s, e) {
		if r.Err != nil {
			t.Fatalf("a retry got %v, and not the kept result", r.Err)
		}
	}
	if s.Revision() != before+100 {
		t.Errorf("100 commands ran %d times", s.Revision()-before)
	}
	transfer(t, s, newStore(t), nil, 1<<20)
}

func TestOnlyAReplicaThatAnswersBuildsALargeResponse(t *testing.T) {
	answering, other := newStore(t), newStore(t)
	other.AnswerOnly(func(*api.Command) bool { return false })
	request := txnOf(firstKeys(4))
	for range 100 {
		request = txnOf(request)
	}
	c := command(request)
	c.Session, c.Sequence = 7, 1
	var first []Result
	for _, s := range []*Store{answering, other} {
		fill(s, 4, largeValue)
		used := measure(s, func() { first = append(first, apply(s, costlyEntry(c))) })
		if s == other && used.heap > largeValue {
			t.Errorf("a replica with no client allocated %d bytes", used.heap)
		}
		if err := apply(s, costlyEntry(c)).Err; err != api.ErrResultDropped {
			t.Errorf("a retry got %v", err)
		}
	}
	if len(first[0].Body) < 4*largeValue || first[0].Excess != first[1].Excess || answering.Hash() != other.Hash() {
		t.Errorf("%d bytes and %v; costs %d and %d", len(first[0].Body), first[0].Err, first[0].Excess, first[1].Excess)
	}
}

// One store frees nothing, one frees all that it can, and one is a copy of that.
func TestCostDependsOnlyOnReplicatedState(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 60 {
		data := make([]byte, 100)
		for i := range data {
			data[i] = byte(random.Uint32())
		}
		data[0], data[1], data[2], data[3], data[4] = 0, 0, data[2]%2, 1, data[4]%3 // 3,000 small records
		stores := []*Store{New(), New(), New()}
		var r *recipe
		var credential []byte
		for _, s := range stores[:2] {
			setLimits(s, 400<<10, 0)
			r = &recipe{rest: data}
			credential = r.state(t, s)
		}
		tidy(stores[1])
		transfer(t, stores[1], stores[2], nil, 1<<20)
		c := r.command(stores[0])
		c.Credential = credential
		want := apply(stores[0], costlyEntry(c))
		for i, s := range stores[1:] {
			got := apply(s, costlyEntry(c))
			if got.Excess != want.Excess || got.Err != want.Err || !bytes.Equal(got.Body, want.Body) || s.meter != stores[0].meter {
				t.Fatalf("round %d, store %d: %v at %+v, not %v at %+v", round, i+1, got.Err, s.meter, want.Err, stores[0].meter)
			}
		}
		for _, s := range stores {
			s.Close()
		}
	}
}

func TestALargeLeaseIsCheckedByPermissionsAndListedInSlices(t *testing.T) {
	const keys = 5000
	s := newStore(t)
	must[proto.Message](t, s, &pb.LeaseGrantRequest{ID: 1, TTL: 60})
	for i := range keys {
		must[proto.Message](t, s, &pb.PutRequest{Key: keyName(i * 7919 % keys), Lease: 1})
	}
	user := addLimitedUser(t, s, 2, [][]byte{keyName(0), keyName(1000), keyName(keys + 1)})
	as := func(credential []byte, request proto.Message) *api.Command {
		c := command(request)
		c.Credential = credential
		return c
	}
	put := as(user, &pb.PutRequest{Key: keyName(keys), Lease: 1})
	if got := apply(s, costlyEntry(put)); got.Err != nil || got.Excess != 0 {
		t.Errorf("a put gave %v, at an excess cost of %d", got.Err, got.Excess)
	}

	list := command(&pb.LeaseTimeToLiveRequest{ID: 1, Keys: true})
	reading := s.Read(list.Op, list.Body).As(user)
	if _, done := reading.Step(100); done {
		t.Error("all the keys were listed in one step")
	}
	apply(s, costlyEntry(as(api.Vouch("root"), &pb.PutRequest{Key: keyName(keys + 1), Lease: 1})))
	listed := new(pb.LeaseTimeToLiveResponse)
	if _, err := decode(t, finish(reading, 100), listed); err != nil || len(listed.Keys) != keys+1 {
		t.Errorf("%d keys were listed: %v", len(listed.Keys), err)
	}
	for _, c := range []*api.Command{put, as(user, &pb.LeaseKeepAliveRequest{ID: 1}), as(user, &pb.LeaseLeasesRequest{})} {
		if err := apply(s, costlyEntry(c)).Err; err != rpctypes.ErrGRPCPermissionDenied {
			t.Errorf("with one key that is not the user's, %v gave %v", c.Op, err)
		}
	}
	audit(t, s)
}

func TestALongChainOfVersionsIsReadInSlices(t *testing.T) {
	s := newStore(t)
	for i := range 2000 {
		must[proto.Message](t, s, putOf(keyName(0), 1+min(i, 1)))
	}
	must[proto.Message](t, s, putOf(keyName(1), 1))
	for _, end := range [][]byte{nil, {0}} {
		c := command(&pb.RangeRequest{Key: keyName(0), RangeEnd: end, Revision: 2})
		reading, steps := s.Read(c.Op, c.Body), 0
		for done := false; !done; steps++ {
			_, done = reading.Step(100)
			must[proto.Message](t, s, putOf(keyName(0), 3))
		}
		got := new(pb.RangeResponse)
		if _, err := decode(t, finish(reading, 1), got); err != nil || steps < 19 || len(got.Kvs) != 1 || got.Kvs[0].Version != 1 {
			t.Errorf("after %d steps: %v, %v", steps, got, err)
		}
	}
}

func TestDecodingStopsEarly(t *testing.T) {
	within := func(field protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), content)
	}
	get := command(firstKeys(1)).Body
	op := within(1, get)
	for name, body := range map[string][]byte{
		"a member of a oneof": within(2, append(bytes.Repeat(within(4, nil), 5000), op...)),
		"a number":            within(2, within(1, append(bytes.Repeat([]byte{3 << 3, 1}, 5000), get...))),
		"an unknown field":    append(bytes.Repeat([]byte{9 << 3, 1}, 5000), within(2, op)...),
		"a group":             slices.Concat([]byte{9<<3 | 3}, bytes.Repeat([]byte{1 << 3, 1}, 5000), []byte{9<<3 | 4}, within(2, op)),
	} {
		if _, err := Check(api.Op_OP_TXN, body); err == nil {
			t.Errorf("%s may be repeated 5,000 times", name)
		}
	}
}

func TestAStrangersRequestIsNotDecoded(t *testing.T) {
	s := newStore(t)
	addLimitedUser(t, s, 1, [][]byte{keyName(0), keyName(1)})
	c := &api.Command{Op: api.Op_OP_TXN, Body: []byte{0xff}}
	written, read := apply(s, costlyEntry(c)).Err, finish(s.Read(c.Op, c.Body), 1).Err
	if written != rpctypes.ErrGRPCUserEmpty || read != rpctypes.ErrGRPCUserEmpty {
		t.Errorf("got %v and %v", written, read)
	}
}

// plainWrites states the rule for duplicates directly, at a quadratic cost.
func plainWrites(ops []request.Operation) (puts, deletes []request.Operation, ok bool) {
	collides := func(put request.Operation) bool {
		covers := func(o request.Operation) bool { return !index.Unbounded(o.End) && inRange(put.Key, o.Key, o.End) }
		return slices.ContainsFunc(puts, covers) || slices.ContainsFunc(deletes, covers)
	}
	for _, kind := range []request.OpKind{request.OpDelete, request.OpTxn, request.OpPut} {
		for _, o := range ops {
			switch {
			case o.Kind != kind:
			case kind == request.OpDelete:
				deletes = append(deletes, o)
			case kind == request.OpTxn:
				puts1, deletes1, ok1 := plainWrites(o.Txn.Success)
				puts2, deletes2, ok2 := plainWrites(o.Txn.Failure)
				if !ok1 || !ok2 || slices.ContainsFunc(slices.Concat(puts1, puts2), collides) {
					return nil, nil, false
				}
				puts, deletes = slices.Concat(puts, puts1, puts2), slices.Concat(deletes, deletes1, deletes2)
			case collides(o):
				return nil, nil, false
			default:
				puts = append(puts, o)
			}
		}
	}
	return puts, deletes, true
}

func TestDuplicatesAreFoundAsByComparingAllPairs(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var list func(depth, keys, width int) []request.Operation
	list = func(depth, keys, width int) (ops []request.Operation) {
		for range random.IntN(width) {
			at := random.IntN(keys)
			o := request.Operation{Kind: request.OpPut, Key: keyName(at)}
			switch choice := random.IntN(2 * width); {
			case choice == 0:
				o.Kind = request.OpDelete
				o.End = [][]byte{nil, {0}, keyName(at + random.IntN(keys/8))}[random.IntN(3)]
			case choice < 3 && depth > 0:
				o = request.Operation{Kind: request.OpTxn, Txn: &request.Txn{Success: list(depth-1, keys, width), Failure: list(depth-1, keys, width)}}
			}
			ops = append(ops, o)
		}
		return ops
	}
	outcomes := map[bool]int{}
	for i := range 4000 {
		ops := list(2, 16, 4)
		if i%4 == 0 {
			ops = list(1, 50_000, 90)
		}
		_, _, want := plainWrites(ops)
		outcomes[want]++
		if err := request.CheckDuplicates(ops); (err == nil) != want {
			t.Fatalf("list %d: got %v", i, err)
		}
	}
	if min(outcomes[true], outcomes[false]) < 400 {
		t.Errorf("the lists are too much alike: %v", outcomes)
	}
}
