package differential

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	gocmp "github.com/google/go-cmp/cmp"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// A memberScript records the answers to Cluster calls, less the IDs and the founder's addresses.
type memberScript struct {
	founder uint64
	lines   []string
}

func (s *memberScript) note(what string, header *pb.ResponseHeader, members []*pb.Member, err error) {
	var described []string
	for _, m := range members {
		if m.ID == s.founder {
			described = append(described, fmt.Sprint("founder ", m.Name != "", len(m.PeerURLs), len(m.ClientURLs), m.IsLearner))
		} else {
			described = append(described, fmt.Sprintf("%t %q %q %q %t", m.ID != 0, m.Name, m.PeerURLs, m.ClientURLs, m.IsLearner))
		}
	}
	slices.Sort(described)
	s.lines = append(s.lines, fmt.Sprintf("%s: %s; header %t %t %t %d; %s", what, describeError(err),
		header.GetClusterId() != 0, header.GetMemberId() != 0, header.GetRaftTerm() != 0, header.GetRevision(), strings.Join(described, ", ")))
}

func runMemberScript(t *testing.T, cli *clientv3.Client) []string {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if _, err := cli.Put(ctx, "k", "v"); err != nil {
		t.Fatal(err)
	}
	s := new(memberScript)
	list := func(opts ...clientv3.OpOption) {
		r, err := cli.MemberList(ctx, opts...)
		if err != nil {
			t.Fatal(err)
		}
		if s.founder == 0 {
			s.founder = r.Members[0].ID
		}
		s.note("list", r.Header, r.Members, nil)
	}
	add := func(urls ...string) uint64 {
		r, err := cli.MemberAddAsLearner(ctx, urls)
		got := (*pb.MemberAddResponse)(r)
		s.note("add", got.GetHeader(), got.GetMembers(), err)
		if err == nil {
			s.note("added", nil, []*pb.Member{got.Member}, nil)
		}
		return got.GetMember().GetID()
	}
	update := func(id uint64, urls ...string) {
		r, err := cli.MemberUpdate(ctx, id, urls)
		s.note("update", (*pb.MemberUpdateResponse)(r).GetHeader(), (*pb.MemberUpdateResponse)(r).GetMembers(), err)
	}
	promote := func(id uint64) {
		_, err := cli.MemberPromote(ctx, id)
		s.note("promote", nil, nil, err)
	}
	remove := func(id uint64) {
		r, err := cli.MemberRemove(ctx, id)
		s.note("remove", (*pb.MemberRemoveResponse)(r).GetHeader(), (*pb.MemberRemoveResponse)(r).GetMembers(), err)
	}

	list()
	list(clientv3.WithSerializable())
	learner := add("http://127.0.0.1:2", "http://127.0.0.1:1")
	add("http://127.0.0.1:1")
	add("http://127.0.0.1:3")
	list()
	update(learner, "http://127.0.0.1:4")
	update(7, "http://127.0.0.1:5")
	for _, id := range []uint64{learner, s.founder, 7} {
		promote(id)
	}
	for _, id := range []uint64{s.founder, 7, learner, learner} {
		remove(id)
	}
	update(learner, "http://127.0.0.1:5")
	add("http://127.0.0.1:4")
	list()

	raw := pb.NewClusterClient(cli.ActiveConnection()) // the client would catch these itself; in an update, etcd accepts them
	for _, bad := range [][]string{nil, {"127.0.0.1:1"}, {"http://host"}, {"ftp://host:1"}, {"http://host:1/path"}} {
		_, err := raw.MemberAdd(ctx, &pb.MemberAddRequest{PeerURLs: bad})
		s.note(fmt.Sprint("add ", bad), nil, nil, err)
	}
	return s.lines
}

func TestMembers(t *testing.T) {
	t.Parallel()
	want := runMemberScript(t, target.Stock.Connect(t, target.Etcd(t, target.Options{})))
	for _, way := range []target.Client{target.Stock, target.Native} {
		var endpoints []string
		if target.IsControl() {
			endpoints = target.Etcd(t, target.Options{})
		} else {
			endpoints = localtest.Start(t, 1).Endpoints() // as many as etcd has
		}
		if diff := gocmp.Diff(want, runMemberScript(t, way.Connect(t, endpoints))); diff != "" {
			t.Errorf("%s client (-etcd +Steadyhand):\n%s", way, diff)
		}
	}
}
