package store

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

func TestARerunNeedsNoSecretAndRefusesTheSameTokens(t *testing.T) {
	first := withRootsPassword(t)
	lead(first, 1, 1000)
	again := transferred(t, first)
	first.setTokenSecret(auth.Secret{1})
	genuine, forged := rootsToken(first), rootsToken(again)
	as := func(token []byte, c *api.Command) *api.Command {
		c.Credential = token
		return c
	}
	newPassword, _ := proto.Marshal(&pb.AuthUserChangePasswordRequest{Name: "root", HashedPassword: "JDJhJDA0JGFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFhYWFh"})
	e := &wire.Entry{Rules: version.Rules, Batches: []*wire.Batch{{
		Commands: []*api.Command{
			as(forged, command(putOf(keyName(1), 1))),
			as(genuine, command(&pb.LeaseGrantRequest{ID: 7, TTL: 10})),
			as(genuine, command(putOf(keyName(2), 1))),
		},
	}, {
		Renewals: []*wire.Renewals{{Credential: forged, Leases: []int64{7}}, {Credential: genuine, Leases: []int64{7}}},
		Commands: []*api.Command{
			as(genuine, &api.Command{Op: api.Op_OP_AUTH_USER_CHANGE_PASSWORD, Body: newPassword}),
			as(genuine, command(putOf(keyName(3), 1))),
		},
	}}}
	first.Apply(2, 1, e, nil)
	if bad := first.BadTokens(); !slices.Equal(bad, []uint32{1, 4, 7}) || first.Revision() != 2 {
		t.Fatalf("callers %v had bad tokens, and the revision is %d", bad, first.Revision())
	}
	if again.Rerun(2, 1, e, first.BadTokens(), 0); again.Hash() != first.Hash() {
		t.Error("the rerun has led to another state")
	}
	if lead(first, 1, 0); len(first.BadTokens()) > 0 {
		t.Error("the next entry has bad tokens too")
	}
}

func TestARerunStopsAtAnyRevisionOfAnEntry(t *testing.T) {
	start := newStore(t)
	for id := range int64(3) {
		must[*pb.LeaseGrantResponse](t, start, &pb.LeaseGrantRequest{ID: id + 1, TTL: 2})
		must[*pb.PutResponse](t, start, &pb.PutRequest{Key: keyName(int(id)), Lease: id + 1})
	}
	elapse(start, 1900)
	both := []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: putOf(keyName(4), 1)}}, {Request: &pb.RequestOp_RequestPut{RequestPut: putOf(keyName(5), 1)}},
	}
	e := entryOf(command(putOf(keyName(3), 1)), command(&pb.TxnRequest{Success: both}), command(&pb.DeleteRangeRequest{Key: keyName(3), RangeEnd: keyName(5)}))
	e.Tick = &wire.Tick{FromMs: start.Clock(), ElapsedMs: 5000}
	whole := transferred(t, start)
	if apply(whole, e); whole.Revision() != start.Revision()+6 {
		t.Fatalf("three writes and three expiries took %d revisions", whole.Revision()-start.Revision())
	}
	for revision := start.Revision() + 1; revision <= whole.Revision(); revision++ {
		s, then := transferred(t, start), everything()
		s.Rerun(s.index+1, 1, e, nil, revision)
		then.Revision = revision
		got, want := must[*pb.RangeResponse](t, transferred(t, s), everything()), must[*pb.RangeResponse](t, whole, then)
		if want.Header.Revision = revision; !proto.Equal(got, want) {
			t.Errorf("got %v\nwant %v", got, want)
		}
		for _, kv := range got.Kvs {
			if kv.Lease != 0 && !s.leases.Has(kv.Lease) {
				t.Errorf("at revision %d, %s has outlived its lease", revision, kv.Key)
			}
		}
	}
}
