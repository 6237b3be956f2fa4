package store

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// A recipe turns a fuzzer's bytes into choices. Once they run out, every choice is the first.
type recipe struct {
	rest []byte
	keys int // in the state
	pad  []byte
}

func (r *recipe) below(n int) int {
	if len(r.rest) == 0 {
		return 0
	}
	choice := int(r.rest[0]) % n
	r.rest = r.rest[1:]
	return choice
}

func (r *recipe) yes() bool { return r.below(2) == 1 }

func (r *recipe) oneOf(choices ...int) int { return choices[r.below(len(choices))] }

func (r *recipe) key(i int) []byte { return fmt.Appendf(bytes.Clone(r.pad), "/%07d", i) }

// keyRange returns a single key, or a range that may be anything up to all of them.
func (r *recipe) keyRange() (first, length int) {
	return r.keys * r.below(4) / 4, r.oneOf(0, 1<<20, 10, 1000, 10_000)
}

func (r *recipe) span(first, length int) (key, end []byte) {
	if length == 0 {
		return r.key(first), nil
	}
	return r.key(first), r.key(first + length)
}

// costlyEntry returns an entry as a leader would log it, for commands that have had their turn.
func costlyEntry(commands ...*api.Command) *wire.Entry {
	batch := &wire.Batch{Commands: commands, CostAllowance: math.MaxInt64}
	return &wire.Entry{Batches: []*wire.Batch{batch}, MaxCost: DefaultMaxCost, MaxWriteKeys: 100_000}
}

func changeAuth(t testing.TB, s *Store, op api.Op, request proto.Message) {
	t.Helper()
	body, _ := proto.Marshal(request)
	if err := apply(s, entryOf(&api.Command{Op: op, Body: body})).Err; err != nil {
		t.Fatalf("%v: %v", op, err)
	}
}

// addLimitedUser turns authentication on, and returns the credential of a user who has the ranges
// between consecutive bounds from several roles in turn.
func addLimitedUser(t testing.TB, s *Store, roles int, bounds [][]byte) []byte {
	t.Helper()
	noPassword := &authpb.UserAddOptions{NoPassword: true}
	for _, name := range []string{"root", "user"} {
		changeAuth(t, s, api.Op_OP_AUTH_USER_ADD, &pb.AuthUserAddRequest{Name: name, Options: noPassword})
	}
	for i := range roles {
		changeAuth(t, s, api.Op_OP_AUTH_ROLE_ADD, &pb.AuthRoleAddRequest{Name: fmt.Sprint(i)})
		changeAuth(t, s, api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: "user", Role: fmt.Sprint(i)})
	}
	for i := range bounds[1:] {
		p := &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: bounds[i], RangeEnd: bounds[i+1]}
		grant := &pb.AuthRoleGrantPermissionRequest{Name: fmt.Sprint(i % roles), Perm: p}
		changeAuth(t, s, api.Op_OP_AUTH_ROLE_GRANT_PERMISSION, grant)
	}
	changeAuth(t, s, api.Op_OP_AUTH_USER_GRANT_ROLE, &pb.AuthUserGrantRoleRequest{User: "root", Role: "root"})
	changeAuth(t, s, api.Op_OP_AUTH_ENABLE, &pb.AuthEnableRequest{})
	return api.Vouch("user")
}

// state fills a store with keys, versions, deleted keys, leases and perhaps users. It returns the
// credential to use.
func (r *recipe) state(t testing.TB, s *Store) (credential []byte) {
	const mostBytes = 48 << 20
	r.pad = bytes.Repeat([]byte("k"), r.oneOf(1, 100, 4<<10, 200<<10))
	value := make([]byte, r.oneOf(0, 1<<10, 60<<10, 1200<<10))
	versions := r.oneOf(1, 2, 3000)
	puts := min(r.oneOf(40, 3000, 60_000), mostBytes/(len(r.pad)+len(value)))
	r.keys = max(1, puts/versions)
	leases := r.oneOf(0, 1, 40, 20_000)
	for id := range leases {
		apply(s, entryOf(command(&pb.LeaseGrantRequest{ID: int64(id + 1), TTL: 60})))
	}
	for i := range puts {
		put := &pb.PutRequest{Key: r.key(i % r.keys), Value: value}
		if leases > 0 {
			put.Lease = int64(1 + i%leases)
		}
		apply(s, entryOf(command(put)))
	}
	if deleted := r.keys * r.below(4) / 3; deleted > 0 {
		apply(s, entryOf(command(&pb.DeleteRangeRequest{Key: r.key(0), RangeEnd: r.key(deleted)})))
	}
	if back := r.oneOf(-1, 0, 1, 1000); back >= 0 {
		apply(s, entryOf(command(&pb.CompactionRequest{Revision: s.rev - int64(back)})))
	}
	if roles := r.oneOf(0, 1, 2, 50); roles > 0 {
		var bounds [][]byte
		for i, spans := 0, min(r.oneOf(1, 200), 1<<20/len(r.pad)); i < spans; i++ {
			bounds = append(bounds, r.key(i*(1+r.keys/spans)))
		}
		credential = addLimitedUser(t, s, roles, append(bounds, []byte("z")))
	}
	return credential
}

// operation returns a maker of like operations, which differ in their keys if they are puts.
func (r *recipe) operation(s *Store, kinds int) func(i int) proto.Message {
	first, length := r.keyRange()
	key, end := r.span(first, length)
	switch r.below(kinds) {
	case 0:
		request := &pb.RangeRequest{
			Key: key, RangeEnd: end, Limit: int64(r.oneOf(0, 1, 2000)),
			Revision:  int64(r.oneOf(0, int(s.rev), int(s.rev-1), int(max(s.compacted, 2)))),
			SortOrder: pb.RangeRequest_SortOrder(r.below(3)), SortTarget: pb.RangeRequest_SortTarget(r.below(5)),
			KeysOnly: r.yes(), CountOnly: r.yes(), MinModRevision: int64(r.oneOf(0, int(s.rev))),
		}
		return func(int) proto.Message { return request }
	case 1:
		value := make([]byte, r.oneOf(0, 1<<10, 1200<<10))
		lease, leaseStep, prevKV, ignoreValue := r.below(2), r.below(2), r.yes(), r.yes()
		if ignoreValue {
			value = nil
		}
		return func(i int) proto.Message {
			return &pb.PutRequest{
				Key: r.key(first + i), Value: value, Lease: int64(lease * (1 + i*leaseStep%40)),
				PrevKv: prevKV, IgnoreValue: ignoreValue,
			}
		}
	}
	request := &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: r.yes()}
	return func(int) proto.Message { return request }
}

// transaction returns runs of like operations and comparisons, in groups, at some depth.
func (r *recipe) transaction(s *Store) *pb.TxnRequest {
	const groupSize = 64
	txn, room := new(pb.TxnRequest), 1400<<10
	key, end := r.span(r.keyRange())
	compare := &pb.Compare{Key: key, RangeEnd: end, Result: pb.Compare_NOT_EQUAL, Target: pb.Compare_MOD}
	if r.yes() {
		compare.Target = pb.Compare_VALUE
		compare.TargetUnion = &pb.Compare_Value{Value: make([]byte, r.oneOf(1, 59<<10, 1100<<10))}
	}
	for n := r.oneOf(0, 1, 25); n > 0 && proto.Size(compare) < room; n-- {
		txn.Compare = append(txn.Compare, compare)
		room -= proto.Size(compare)
	}
	var all []proto.Message
	for range 1 + r.below(3) {
		next := r.operation(s, 3)
		for i := range r.oneOf(1, 5, 20, 600, 1900) {
			op := next(i)
			if room < proto.Size(op)+8 || len(all) == 1900 {
				break
			}
			room -= proto.Size(op) + 8
			all = append(all, op)
		}
	}
	if len(all) > groupSize {
		var groups []proto.Message
		for ; len(all) > 0; all = all[min(groupSize, len(all)):] {
			groups = append(groups, txnOf(all[:min(groupSize, len(all))]...))
		}
		all = groups
	}
	txn.Success = ops(all...)
	if r.below(8) == 7 {
		txn.Success, txn.Failure = nil, txn.Success
	}
	for range r.oneOf(0, 1, 30, 100) {
		txn = txnOf(txn)
	}
	return txn
}

func (r *recipe) command(s *Store) *api.Command {
	switch r.below(8) {
	case 1:
		return command(r.operation(s, 3)(0))
	case 2:
		others := []proto.Message{
			&pb.LeaseKeepAliveRequest{ID: 1}, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}, &pb.LeaseLeasesRequest{},
			&pb.LeaseRevokeRequest{ID: 1}, &pb.LeaseGrantRequest{TTL: 5}, &pb.CompactionRequest{Revision: s.rev},
		}
		return command(others[r.below(len(others))])
	case 3: // One field many times over, perhaps within others, as protobuf allows.
		field := protowire.AppendTag(nil, protowire.Number(1+r.below(20)), protowire.Type(r.oneOf(0, 2)))
		body := bytes.Repeat(append(field, 0), r.oneOf(10, 2000, 450_000))
		for range r.below(4) {
			tag := protowire.AppendTag(nil, protowire.Number(1+r.below(4)), protowire.BytesType)
			body = protowire.AppendBytes(tag, body)
		}
		c := command(r.transaction(s))
		c.Body = append(c.Body, body...)
		return c
	}
	return command(r.transaction(s))
}

// A usage is what something really took, as the runtime, the kernel and the table count it.
type usage struct {
	heap, arena int64
	scanned     int64
	time        time.Duration
}

func measure(s *Store, work func()) usage {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	u := usage{arena: -int64(s.table.arena.Used()), scanned: -s.table.scanned, time: -threadTime()}
	work()
	u.time += threadTime()
	runtime.ReadMemStats(&after)
	u.heap = int64(after.TotalAlloc - before.TotalAlloc)
	u.arena += int64(s.table.arena.Used())
	u.scanned += s.table.scanned
	return u
}

// These are the most that a unit of cost may really take. The one for time is ten times the usual,
// or more, since a fuzzer's build is slow and its machine busy.
const (
	heapPerUnit  = 4
	arenaPerUnit = 2
	timePerUnit  = 8 * time.Nanosecond
	// slackCost allows for tables that grow by doubling, and for the first use of a page.
	slackCost = 512 << 10
)

// A finding is some work that was out of proportion to its cost.
type finding struct {
	text     string
	timeOnly bool
}

// runRecipe checks a command, and then runs an entry full of it, or reads it.
func runRecipe(t *testing.T, data []byte) (found *finding) {
	s := New()
	defer s.Close()
	r := &recipe{rest: data}
	credential := r.state(t, s)
	copies := r.oneOf(1, 2, 100)
	c := r.command(s)
	c.Credential = credential
	apply(s, costlyEntry())
	judge := func(what string, u usage, cost int64) {
		cost += slackCost
		text := fmt.Sprintf("%s of %v in %d bytes took %+v (%v) for a cost of %d", what, c.Op, len(c.Body), u, u.time, cost)
		if u.heap > heapPerUnit*cost || u.arena > arenaPerUnit*cost || u.scanned*visitCost > cost {
			found = &finding{text: text}
		} else if u.time > time.Duration(cost)*timePerUnit && found == nil {
			found = &finding{text: text, timeOnly: true}
		}
	}
	free := newMeter(len(c.Body), 0, 0).free

	var kind Kind
	var err error
	judge("a check", measure(s, func() { kind, err = Check(c.Op, c.Body) }), free+request.MaxNestedOps*parseCost)
	if err != nil {
		return found
	}
	if kind != Write {
		reading := s.Read(c.Op, c.Body).As(credential)
		defer reading.Close()
		s.OrderBuffers(func(*Order) {}) // A large response's memory is found elsewhere.
		for step, done := 0, false; step < 20 && !done; step++ {
			u := measure(s, func() { _, done = reading.Step(512) })
			judge("a step", u, free+DefaultMaxCost)
		}
		return found
	}

	var commands []*api.Command
	for range min(copies, 1+(1<<20)/(1+len(c.Body))) {
		commands = append(commands, c)
	}
	var excess int64
	keys := s.table.liveKeys
	u := measure(s, func() {
		s.Apply(s.index+1, 1, costlyEntry(commands...), func(_ *wire.Batch, _ int, r Result) { excess += r.Excess })
	})
	// Deleting keys has a limit of its own.
	deleted := max(0, keys-s.table.liveKeys) + int64(request.MaxNestedOps)*boolInt(s.table.liveKeys < keys)
	if excess > 2*DefaultMaxCost+deleted*writeCost {
		return &finding{text: fmt.Sprintf("an entry of %v had an excess cost of %d", c.Op, excess)}
	}
	parsing := int64(0)
	if c.Op == api.Op_OP_TXN {
		parsing = min(request.MaxNestedOps, int64(len(c.Body))/4) * parseCost
	}
	judge("an entry", u, excess+int64(len(commands))*(free+parsing))
	return found
}

// FuzzCost hunts for valid requests whose real time or memory is out of proportion to what they are
// charged, or whose charge passes the limits. Time is judged only while fuzzing, and only if it is
// too long three times running.
func FuzzCost(f *testing.F) {
	// Each seed has the choices for the state, and then those for the commands.
	for _, seed := range [][2][]byte{
		{{0, 3, 0, 0, 0, 0, 0, 0}, {2, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 1}},             // copies of old values
		{{0, 3, 0, 0, 0, 0, 0, 0}, {1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 3}}, // a deep response
		{{0, 0, 0, 2, 0, 3, 0, 0}, {0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 1, 0, 4}},       // counts of deleted keys
		{{0, 0, 0, 2, 0, 3, 1, 0}, {0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 1, 0, 0, 0, 1, 0, 4}},       // the same at a revision
		{{0, 0, 0, 2, 0, 3, 0, 0}, {0, 0, 0, 0, 0, 0, 0, 0, 1, 2, 0, 1}},                         // deleting them again
		{{0, 0, 0, 2, 1, 0, 0, 1, 0}, {0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1, 0, 0, 0, 4}},          // puts on a large lease
		{{0, 0, 0, 2, 1, 0, 0, 2, 1}, {2, 2, 0}},                                                 // its renewals
		{{0, 0, 0, 2, 3, 0, 0, 1, 0}, {0, 2, 2}},                                                 // a list of leases
		{{0, 2, 0, 1, 0, 0, 0, 0}, {0, 1, 0, 1, 0, 0, 0, 1, 4}},                                  // a sort by long values
		{{0, 2, 0, 1, 0, 0, 0, 0}, {0, 0, 0, 1, 1, 1, 2}},                                        // comparisons of them
		{{0, 0, 0, 0, 0, 0, 0, 0}, {0, 3, 3, 1, 2, 1, 1}},                                        // one member repeated
		{{0, 0, 2, 1, 0, 0, 0, 0}, {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 4}},       // old versions
	} {
		f.Add(append(seed[0], seed[1]...))
	}
	fuzzing := flag.Lookup("test.fuzz").Value.String() != ""
	if fuzzing {
		// The first byte of a huge page costs milliseconds, which a server spends ahead, on another thread.
		forbidHugePages(f)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		found := runRecipe(t, data)
		for try := 1; fuzzing && try < 3 && found != nil && found.timeOnly; try++ {
			runtime.GC()
			found = runRecipe(t, data)
		}
		if found != nil && (fuzzing || !found.timeOnly) {
			t.Fatal(found.text)
		}
	})
}

func threadTime() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts)
	return time.Duration(ts.Nano())
}
