package store

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
)

func storeWithQuotas(t testing.TB, quotas ...*api.Quota) *Store {
	s := newStore(t)
	s.riseTo(version.Fourth)
	for _, q := range quotas {
		if err := apply(s, entryOf(quotaCommand(api.Op_OP_QUOTA_SET, q))).Err; err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func quotaCommand(op api.Op, q *api.Quota) *api.Command {
	body, _ := proto.Marshal(q)
	return &api.Command{Op: op, Body: body}
}

func prefixQuota(prefix string, bytes, keys int64) *api.Quota {
	return &api.Quota{Prefix: []byte(prefix), Bytes: bytes, Keys: keys}
}

// withTeams turns authentication on. Beside root there are two users, who may write anything and administer nothing.
func withTeams(s *Store) *Store {
	s.auth = auth.Import(true, 1, []*authpb.User{
		{Name: []byte("root"), Roles: []string{"root"}}, {Name: []byte("a"), Roles: []string{"team"}}, {Name: []byte("b"), Roles: []string{"team"}},
	}, []*authpb.Role{
		{Name: []byte("team"), KeyPermission: []*authpb.Permission{{PermType: authpb.Permission_READWRITE, Key: []byte{0}, RangeEnd: []byte{0}}}},
	})
	return s
}

func runBy(s *Store, user string, c *api.Command) error {
	c.Credential = api.Vouch(user)
	return apply(s, entryOf(c)).Err
}

func asPut(r *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
}

func asDelete(key, end string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}}}
}

func exceeds(err error) bool {
	return status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "quota exceeded")
}

// recount adds up a prefix from what a client reads.
func recount(t failer, s *Store, prefix string) (u quota.Usage) {
	for _, kv := range must[*pb.RangeResponse](t, s, everything()).Kvs {
		if bytes.HasPrefix(kv.Key, []byte(prefix)) {
			u = u.Plus(quota.Usage{Bytes: int64(len(kv.Key) + len(kv.Value)), Keys: 1})
		}
	}
	return u
}

// lengthenKeys turns the generator's ten keys into ten that share prefixes, in the same order.
func lengthenKeys(m proto.Message) {
	names := []string{"a", "a/1", "a/2", "a/3", "a0", "b/", "b/1", "b/2", "c/1", "c/2", "d"}
	lengthen := func(keys ...*[]byte) {
		for _, key := range keys {
			if len(*key) == 1 && (*key)[0] >= 'a' {
				*key = []byte(names[min(int((*key)[0]-'a'), len(names)-1)])
			}
		}
	}
	switch r := m.(type) {
	case *pb.PutRequest:
		lengthen(&r.Key)
	case *pb.DeleteRangeRequest:
		lengthen(&r.Key, &r.RangeEnd)
	case *pb.TxnRequest:
		for _, op := range slices.Concat(r.Success, r.Failure) {
			for _, part := range []proto.Message{op.GetRequestPut(), op.GetRequestDeleteRange(), op.GetRequestTxn()} {
				if part.ProtoReflect().IsValid() {
					lengthenKeys(part)
				}
			}
		}
	}
}

func randomTenantEntry(g generator, s *Store) *wire.Entry {
	prefix := []string{"a", "a/", "b/", "c/"}[g.pick(4)]
	switch n := g.pick(40); {
	case n < 4:
		return &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), ElapsedMs: 500, QuotaBytes: g.sometimes(4, int64(1+g.pick(400)))}}
	case n < 7:
		q := prefixQuota(prefix, int64(1+g.pick(300)), g.sometimes(2, int64(1+g.pick(3))))
		q.WarnOnly = g.oneIn(4)
		return entryOf(quotaCommand(api.Op_OP_QUOTA_SET, q))
	case n < 8:
		return entryOf(quotaCommand(api.Op_OP_QUOTA_REMOVE, prefixQuota(prefix, 0, 0)))
	}
	request := g.request()
	lengthenKeys(request)
	return entryOf(command(request))
}

// Two replicas follow one log. The second writes its deletions' markers as late as it may, and is often replaced by a copy.
func TestUsageEqualsARecount(t *testing.T) {
	var refusals, counts, draws int
	checkUntil(t, func() bool { return refusals > 0 && counts > 0 && draws > 0 }, func(t *rapid.T) {
		first, second := New(), New()
		defer func() { first.Close(); second.Close() }()
		cluster := rapid.Uint32Range(version.Fourth, version.Fifth).Draw(t, "cluster version")
		first.riseTo(cluster)
		second.riseTo(cluster)
		slice := rapid.Int64Range(0, 2).Draw(t, "slice")
		for range 200 {
			g := generator{t, first.rev}
			e, before, revision := randomTenantEntry(g, first), tenants{first}.list(), first.rev
			e.DeleteSliceKeys = slice
			want, got := apply(first, e), apply(second, e)
			first.table.writeAllMarkers()
			after := tenants{first}.list()
			if !errors.Is(got.Err, want.Err) || first.Hash() != second.Hash() || !reflect.DeepEqual(after, tenants{second}.list()) {
				t.Fatalf("the replicas differ: %v and %v", want.Err, got.Err)
			}
			if exceeds(want.Err) {
				if refusals++; first.rev != revision {
					t.Fatalf("a refused write took a revision")
				}
			}
			counts += int(boolInt(first.quotas.Counting()))
			draws += int(boolInt(after.ReserveUsed > 0))
			checkStandings(t, first, before, after)
			if g.oneIn(15) {
				second = copyOf(t, []*Store{first, second}[g.pick(2)], second, g.oneIn(2))
			}
		}
		for ticks := 0; first.quotas.Counting(); ticks++ {
			if instantTick(first); ticks > 100 {
				t.Fatalf("a count does not end")
			}
		}
		first.Refound()
		restored := copyOf(t, first, New(), true)
		defer restored.Close()
		checkStandings(t, restored, tenants{first}.list(), tenants{restored}.list())
	})
}

// copyOf brings a store up to date by an export, or else replaces it by a whole copy, as a restart does.
func copyOf(t failer, from, old *Store, whole bool) *Store {
	to := old
	if whole || from == old {
		to = New()
		defer old.Close()
	}
	transfer(t, from, to, nil, 300)
	return to
}

func checkStandings(t failer, s *Store, before, after *quota.Report) {
	for _, now := range after.Quotas {
		if held := recount(t, s, now.Prefix); !now.Counting && now.Used != held {
			t.Fatalf("%q is charged %v, and holds %v", now.Prefix, now.Used, held)
		}
		i := slices.IndexFunc(before.Quotas, func(was quota.Standing) bool { return was.Quota == now.Quota && !was.Counting })
		if i < 0 || now.WarnOnly {
			continue
		}
		was, held := before.Quotas[i].Used, recount(t, s, now.Prefix)
		if held.Bytes > max(was.Bytes, now.Limit.Bytes) || now.Limit.Keys > 0 && held.Keys > max(was.Keys, now.Limit.Keys) {
			t.Fatalf("%q grew from %v to %v, past %v", now.Prefix, was, held, now.Limit)
		}
	}
}

func TestAWriteThatWouldPassAQuotaIsRefusedWhole(t *testing.T) {
	key := func(name string, size int) *pb.PutRequest { return putOf([]byte(name), size-len(name)) }
	txn := func(ops ...*pb.RequestOp) proto.Message { return &pb.TxnRequest{Success: ops} }
	for name, each := range map[string]struct {
		request proto.Message
		refusal string
	}{
		"up to the limit":       {key("a/3", 20), ""},
		"a byte more":           {key("a/3", 21), `the prefix "a/" is limited to 100 bytes`},
		"a larger value":        {key("a/1", 61), "100 bytes"},
		"a smaller value":       {key("a/1", 4), ""},
		"two keys":              {txn(asPut(key("a/3", 4)), asPut(key("a/4", 4))), "3 keys"},
		"beside another prefix": {txn(asPut(key("b", 500)), asPut(key("a/3", 21))), "100 bytes"},
		"outside":               {key("a0", 500), ""},
		"with a delete":         {txn(asPut(key("a/3", 60)), asDelete("a/1", "")), ""},
		"deleted twice":         {txn(asPut(key("a/3", 61)), asDelete("a/1", ""), asDelete("a/", "a/2")), "100 bytes"},
		"deleted and put":       {txn(asDelete("a/2", "\x00"), asPut(key("a/2", 61))), "100 bytes"},
		"in the other branch":   {&pb.TxnRequest{Failure: []*pb.RequestOp{asPut(key("a/3", 500))}}, ""},
	} {
		s := storeWithQuotas(t, prefixQuota("a/", 100, 3))
		must[proto.Message](t, s, txn(asPut(key("a/1", 40)), asPut(key("a/2", 40))))
		revision := s.Revision()
		_, err := run(t, s, each.request)
		switch {
		case each.refusal == "" && err != nil, each.refusal != "" && (!exceeds(err) || !strings.Contains(err.Error(), each.refusal)):
			t.Errorf("%s: got %v, want %q", name, err, each.refusal)
		case err != nil && (s.Revision() != revision || len(s.Alarms()) > 0):
			t.Errorf("%s: the refusal changed the store, or raised %v", name, s.Alarms())
		}
	}
}

func TestAPrefixThatIsOverItsQuotaCanShrinkAndAWarningRefusesNothing(t *testing.T) {
	s := storeWithQuotas(t, &api.Quota{Prefix: []byte("a/"), Bytes: 10, Keys: 1, WarnOnly: true})
	must[proto.Message](t, s, putOf([]byte("a/1"), 97))
	must[proto.Message](t, s, putOf([]byte("a/2"), 97))
	if instantTick(s); s.QuotaFigures().FullestBytes != 20 || s.QuotaFigures().FullestKeys != 2 {
		t.Errorf("the figures are %+v", s.QuotaFigures())
	}
	apply(s, entryOf(quotaCommand(api.Op_OP_QUOTA_SET, prefixQuota("a/", 10, 1))))
	if _, err := run(t, s, putOf([]byte("a/1"), 98)); !exceeds(err) {
		t.Errorf("growth got %v", err)
	}
	must[proto.Message](t, s, putOf([]byte("a/1"), 97))
	must[proto.Message](t, s, putOf([]byte("a/1"), 50))
	must[proto.Message](t, s, &pb.DeleteRangeRequest{Key: []byte("a/2")})
}

func TestALargePrefixIsCountedInSlicesThoughRangesKeepBeingDeleted(t *testing.T) {
	const keys, slice = 2000, 10
	s := storeWithQuotas(t)
	apply(s, &wire.Entry{DeleteSliceKeys: slice})
	for i := range keys {
		must[proto.Message](t, s, putOf(keyName(i), 10))
	}
	apply(s, entryOf(quotaCommand(api.Op_OP_QUOTA_SET, prefixQuota("/registry/", 0, keys))))
	used := func() quota.Standing { return tenants{s}.list().Quotas[0] }
	if got := used(); got.Used.Keys != slice || !got.Counting || !s.OverdueAfter(0) {
		t.Fatalf("the command counted %+v", got)
	}
	for s.quotas.Counting() {
		instantTick(s)
	}
	// Each deletion is behind the count. The team must get its room back all the same.
	for from := 0; used().Used.Keys == keys; from += 2 * slice {
		if from >= keys/2 {
			t.Fatalf("with half of the keys deleted it is charged %+v", used())
		}
		must[proto.Message](t, s, deleteKeys(from, from+2*slice))
		for range 5 {
			instantTick(s)
		}
	}
	must[proto.Message](t, s, deleteKeys(0, keys))
	if got := used(); got.Used != (quota.Usage{}) || got.Counting {
		t.Errorf("the emptied prefix is charged %+v", got)
	}
}

func TestBadQuotasChangeNothing(t *testing.T) {
	s := withTeams(storeWithQuotas(t, prefixQuota("b/", 1, 0)))
	hash := s.Hash()
	set, remove := api.Op_OP_QUOTA_SET, api.Op_OP_QUOTA_REMOVE
	for _, each := range []struct {
		user    string
		command *api.Command
		want    string
	}{
		{"a", quotaCommand(set, prefixQuota("a/", 1, 0)), "permission denied"},
		{"a", quotaCommand(remove, prefixQuota("b/", 0, 0)), "permission denied"},
		{"root", quotaCommand(set, prefixQuota("b", 1, 0)), `overlaps the prefix "b/"`},
		{"root", quotaCommand(set, prefixQuota("b/\xff", 1, 0)), `the prefix "b/\xff" overlaps`},
		{"root", quotaCommand(set, prefixQuota("", 1, 0)), "either a prefix or a user"},
		{"root", quotaCommand(set, prefixQuota("c", 0, 0)), "a prefix takes"},
		{"root", quotaCommand(set, prefixQuota("c", -1, 5)), "negative"},
		{"root", quotaCommand(set, prefixQuota(strings.Repeat("c", 1025), 1, 0)), "over 1024 bytes"},
		{"root", quotaCommand(set, &api.Quota{Prefix: []byte("c"), Bytes: 1, Rate: 1}), "a prefix takes"},
		{"root", quotaCommand(set, &api.Quota{User: []byte("a"), Bytes: 1}), "a user takes"},
		{"root", quotaCommand(set, &api.Quota{User: []byte("nobody"), Rate: 1}), "user name not found"},
		{"root", quotaCommand(remove, prefixQuota("b", 0, 0)), "has no quota"},
		{"root", quotaCommand(remove, &api.Quota{User: []byte("a")}), "has no quota"},
		{"root", &api.Command{Op: set, Body: []byte{0xff}}, "malformed"},
	} {
		if err := runBy(s, each.user, each.command); err == nil || !strings.Contains(err.Error(), each.want) || s.Hash() != hash {
			t.Errorf("got %v, want %q and no change", err, each.want)
		}
	}
	for _, op := range []api.Op{api.Op_OP_QUOTA_LIST, api.Op_OP_LARGEST_PREFIXES} {
		if err := finish(s.Read(op, nil).As(api.Vouch("a")), 10).Err; !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			t.Errorf("%v by a team got %v", op, err)
		}
	}
	var err error
	for i := 0; err == nil; i++ {
		err = runBy(s, "root", quotaCommand(set, prefixQuota(fmt.Sprintf("t%d/", i), 1, 0)))
	}
	if got := s.QuotaFigures().Quotas; got != quota.MaxQuotas || !strings.Contains(err.Error(), "at most 1024 prefixes") {
		t.Errorf("%d quotas, and then %v", got, err)
	}
}

func TestBeforeTheFourthVersionThereIsNoQuotaAndNoReserve(t *testing.T) {
	s := newStore(t)
	s.riseTo(version.Third)
	setLimits(s, 0, 1)
	hash, c := s.Hash(), quotaCommand(api.Op_OP_QUOTA_SET, prefixQuota("a", 1, 0))
	c.Session, c.Sequence = 7, 1 // An older program opens no session for it.
	if err := apply(s, entryOf(c)).Err; !errors.Is(err, quota.ErrNeedsUpgrade) || s.Hash() != hash {
		t.Errorf("setting a quota got %v, or changed the state", err)
	}
	if _, err := run(t, s, &pb.LeaseGrantRequest{TTL: 5}); !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
		t.Errorf("a grant got %v", err)
	}
}

func TestAUserHoldsNoMoreLeasesThanItsQuota(t *testing.T) {
	s := withTeams(storeWithQuotas(t))
	grant := func(user string, id int64) error {
		return runBy(s, user, command(&pb.LeaseGrantRequest{ID: id, TTL: 5}))
	}
	err := errors.Join(grant("a", 1), runBy(s, "root", quotaCommand(api.Op_OP_QUOTA_SET, &api.Quota{User: []byte("a"), Leases: 2})), grant("a", 2))
	if s = transferred(t, s); err != nil || !exceeds(grant("a", 3)) || grant("b", 3) != nil {
		t.Fatalf("the limit is not two, for that user alone: %v", err)
	}
	if err := errors.Join(runBy(s, "b", command(&pb.LeaseRevokeRequest{ID: 1})), grant("a", 4)); err != nil {
		t.Errorf("after a revoke: %v", err)
	}
	if elapse(s, 6000); errors.Join(grant("a", 5), grant("a", 6)) != nil {
		t.Error("expiry made no room")
	}
}

func TestNoUserCanExhaustAFullStoresReserve(t *testing.T) {
	const limit = 1 << 20
	lockKey := func(user string, i int, lease int64) *pb.PutRequest {
		return &pb.PutRequest{Key: fmt.Appendf(nil, "%s/%d", user, i), Lease: lease}
	}
	for name, hog := range map[string]func(s *Store, i int) error{
		"leases": func(s *Store, i int) error { return runBy(s, "a", command(&pb.LeaseGrantRequest{TTL: 60})) },
		"keys":   func(s *Store, i int) error { return runBy(s, "a", command(lockKey("a", i, 1))) },
		"keys that it overwrites without their lease": func(s *Store, i int) error {
			return errors.Join(runBy(s, "a", command(lockKey("a", i, 1))), runBy(s, "a", command(lockKey("a", i, 0))))
		},
		"keys that it deletes and enlarges at once": func(s *Store, i int) error {
			larger := &pb.PutRequest{Key: fmt.Appendf(nil, "z/%09d", i), Lease: 1}
			err := runBy(s, "a", command(larger))
			larger.Value = make([]byte, 900)
			_ = runBy(s, "a", command(&pb.TxnRequest{Success: []*pb.RequestOp{asDelete(string(larger.Key), "\x00"), asPut(larger)}}))
			return err
		},
	} {
		s := withTeams(storeWithQuotas(t))
		setLimits(s, 0, limit)
		if err := errors.Join(runBy(s, "a", command(&pb.LeaseGrantRequest{ID: 1, TTL: 60})), runBy(s, "a", command(putOf([]byte("a"), limit-1)))); err != nil {
			t.Fatal(err)
		}
		size := s.QuotaFigures().ReserveBytes
		for i := 0; hog(s, i) == nil; i++ {
			if instantTick(s); s.Bytes()+int64(i)*quota.EntryBytes > limit+size {
				t.Fatalf("%s: %d of them passed a reserve of %d bytes", name, i, size)
			}
		}
		s = copyOf(t, s, newStore(t), false)
		err := runBy(s, "b", command(&pb.LeaseGrantRequest{ID: 2, TTL: 60}))
		for i := 0; i < 10_000 && err == nil; i++ { // far more than the reserve holds at once
			lock := &pb.TxnRequest{Success: []*pb.RequestOp{asPut(lockKey("b", i, 2))}}
			err = errors.Join(runBy(s, "b", command(lock)), runBy(s, "b", command(&pb.DeleteRangeRequest{Key: lockKey("b", i, 2).Key})))
		}
		if err != nil {
			t.Errorf("%s: the other user's lease or lock got %v", name, err)
		}
		for _, put := range []*pb.PutRequest{lockKey("b", 0, 0), {Key: []byte("b"), Value: make([]byte, 1024), Lease: 2}} {
			if err := runBy(s, "b", command(put)); !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
				t.Errorf("%s: a key that is no lock got %v", name, err)
			}
		}
		if _ = runBy(s, "a", command(&pb.DeleteRangeRequest{Key: []byte("a")})); s.reserve.Used() == 0 {
			t.Errorf("%s: nothing is drawn", name)
		}
		if instantTick(s); s.reserve.Used() != 0 {
			t.Errorf("%s: %d bytes are still drawn from a store that has room", name, s.reserve.Used())
		}
	}
}

func TestTheLargestPrefixesAreFoundInSlices(t *testing.T) {
	s := newStore(t)
	for i := range 1000 {
		must[proto.Message](t, s, putOf(fmt.Appendf(nil, "/jobs/%03d/state", i), 0))
	}
	must[proto.Message](t, s, putOf([]byte("/a/b/c/d/e/blob"), 50_000))
	must[proto.Message](t, s, putOf([]byte("/small/1"), 10))
	must[proto.Message](t, s, putOf([]byte("bare"), 50_000))
	for _, budget := range []int{1, 7, unlimited} {
		reply, err := decode(t, finish(s.Read(api.Op_OP_LARGEST_PREFIXES, nil), budget), new(api.LargestPrefixes))
		largest, _ := reply.(*api.LargestPrefixes)
		var names []string
		for _, p := range largest.GetPrefixes() {
			if names = append(names, string(p.Prefix)); recount(t, s, string(p.Prefix)) != (quota.Usage{Bytes: p.Bytes, Keys: p.Keys}) {
				t.Errorf("got %v", p)
			}
		}
		if want := []string{"/", "/a/", "/a/b/", "/a/b/c/", "/jobs/"}; err != nil || !slices.Equal(names, want) || largest.Bytes != s.Bytes() {
			t.Errorf("got %q of %d bytes and %v, want %q", names, largest.GetBytes(), err, want)
		}
	}
}

func BenchmarkPutsUnderQuotas(b *testing.B) {
	const teams, keys = 1000, 1 << 18
	for _, limited := range []int{0, teams} {
		b.Run(fmt.Sprint(limited), func(b *testing.B) {
			s := storeWithQuotas(b)
			for i := range limited {
				apply(s, entryOf(quotaCommand(api.Op_OP_QUOTA_SET, prefixQuota(fmt.Sprintf("/teams/%04d/", i), 1<<40, 1<<30))))
			}
			var entries []*wire.Entry
			for first := 0; first < keys; first += 256 {
				e := entryOf()
				for i := first; i < first+256; i++ {
					put := putOf(fmt.Appendf(nil, "/teams/%04d/%d", mix(uint64(i))%teams, i), 1024)
					e.Batches[0].Commands = append(e.Batches[0].Commands, command(put))
				}
				entries = append(entries, e)
			}
			for i := 0; b.Loop(); i++ {
				apply(s, entries[i%len(entries)])
				s.CollectGarbage(512)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(256*b.N), "ns/put")
		})
	}
}

// B1911.
func TestRoomFromTheReserveCannotBePassedToAnotherKey(t *testing.T) {
	const limit, piece = 1 << 20, 1000
	s := withTeams(storeWithQuotas(t))
	setLimits(s, 0, limit)
	if err := errors.Join(runBy(s, "a", command(&pb.LeaseGrantRequest{ID: 1, TTL: 60})), runBy(s, "a", command(putOf([]byte("a"), limit-1)))); err != nil {
		t.Fatal(err)
	}
	drawn, size := []byte("drawn"), s.QuotaFigures().ReserveBytes
	for i := range 2 * size / piece {
		if err := runBy(s, "a", command(&pb.PutRequest{Key: drawn, Value: make([]byte, piece), Lease: 1})); err != nil {
			t.Fatal(err)
		}
		kept := putOf(fmt.Appendf(nil, "%09d", i), piece-9)
		_ = runBy(s, "a", command(&pb.TxnRequest{Success: []*pb.RequestOp{asPut(&pb.PutRequest{Key: drawn}), asPut(kept)}}))
		_ = runBy(s, "a", command(&pb.DeleteRangeRequest{Key: drawn}))
	}
	if s.Bytes() > limit {
		t.Errorf("a store of %d bytes holds %d, with %d drawn from its reserve", limit, s.Bytes(), s.reserve.Used())
	}
	if err := runBy(s, "a", command(&pb.TxnRequest{Success: []*pb.RequestOp{asPut(putOf([]byte("a"), 0)), asPut(putOf([]byte("b"), piece))}})); err != nil {
		t.Errorf("a key that never drew on the reserve could not pass its room on: %v", err)
	}
}

// B2363.
func TestAKeyIsChargedToTheReserveOnlyForItsLargestSize(t *testing.T) {
	const limit, longest = 1 << 20, 300
	for cluster, leaks := range map[uint32]bool{version.Fourth: true, version.Fifth: false} {
		s := withTeams(storeWithQuotas(t))
		s.riseTo(cluster)
		setLimits(s, 0, limit)
		beat := func(size int) error {
			return runBy(s, "b", command(&pb.PutRequest{Key: []byte("b"), Value: make([]byte, size-1), Lease: 1}))
		}
		err := errors.Join(runBy(s, "b", command(&pb.LeaseGrantRequest{ID: 1, TTL: 60})), runBy(s, "a", command(putOf([]byte("a"), limit-1))))
		for i := 0; i < 2000 && err == nil; i++ {
			err = errors.Join(beat(longest), beat(10))
		}
		if leaks != (err != nil) || !leaks && s.reserve.Used() != quota.EntryBytes+longest {
			t.Fatalf("at version %d, heartbeats drew %d bytes and got %v", cluster, s.reserve.Used(), err)
		}
		if leaks {
			continue // Old logs must replay as they ran.
		}
		proclaim := &pb.PutRequest{Key: []byte("b"), Value: make([]byte, 2*longest), IgnoreLease: true}
		if err := runBy(s, "b", command(proclaim)); err != nil {
			t.Errorf("a key that keeps its lease could not grow: %v", err)
		}
		for _, user := range []string{"b", "a"} { // The first now holds more than its share.
			for runBy(s, user, command(&pb.LeaseGrantRequest{TTL: 60})) == nil {
			}
		}
		if err := errors.Join(beat(10), beat(2*longest)); err != nil || beat(3*longest) == nil {
			t.Errorf("with its user's share used up, a key must grow back and no further: %v", err)
		}
	}
}

// B2370.
func TestATransactionIsJudgedByWhatItLeaves(t *testing.T) {
	large := asPut(putOf([]byte("a/1"), 200))
	nested := func(op *pb.RequestOp) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: []*pb.RequestOp{op}}}}
	}
	for name, each := range map[string]struct {
		ops  []*pb.RequestOp
		fits bool
	}{
		"put and deleted":     {[]*pb.RequestOp{large, asDelete("a/", "\x00")}, true},
		"the same, nested":    {[]*pb.RequestOp{nested(large), nested(asDelete("a/1", ""))}, true},
		"deleted and put":     {[]*pb.RequestOp{asDelete("a/", "\x00"), large}, false},
		"another key deleted": {[]*pb.RequestOp{large, asDelete("a/2", "\x00")}, false},
		"credited only once":  {[]*pb.RequestOp{asPut(putOf([]byte("a/0"), 98)), large, asDelete("a/1", "\x00")}, false},
	} {
		for _, cluster := range []uint32{version.Fourth, version.Fifth} {
			s := storeWithQuotas(t, prefixQuota("a/", 100, 0))
			s.riseTo(cluster)
			must[proto.Message](t, s, putOf([]byte("a/1"), 50))
			if _, err := run(t, s, &pb.TxnRequest{Success: each.ops}); exceeds(err) == (each.fits && cluster == version.Fifth) {
				t.Errorf("%s, at version %d: %v", name, cluster, err)
			}
		}
	}
}

// B2370.
func TestKeysThatATransactionDeletesCostNothingAtAQuota(t *testing.T) {
	const keys = 2000
	s := storeWithQuotas(t, prefixQuota("/", 0, keys))
	s.riseTo(version.Fifth)
	for i := range keys {
		must[proto.Message](t, s, putOf(keyName(i), 1))
	}
	e := entryOf(command(&pb.TxnRequest{Success: []*pb.RequestOp{asDelete("/r", "/s"), asPut(putOf([]byte("/cleared"), 1))}}))
	e.MaxCost = CostOfVisiting(keys / 2)
	if err := apply(s, e).Err; err != nil || recount(t, s, "/").Keys != 1 {
		t.Errorf("got %v, and the prefix holds %v", err, recount(t, s, "/"))
	}
}
