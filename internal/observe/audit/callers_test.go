//go:build linux

package audit

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

// withUsers has root, a writer who may write under "in/", and a user with no role.
type withUsers struct {
	withoutUsers
	users *auth.State
}

func (r withUsers) RecentAuth() *auth.State { return r.users }

func openWithUsers(t *testing.T) (a *Auditor, lines func() []Line) {
	path := filepath.Join(t.TempDir(), "log")
	l, _ := open(t, path, "in/")
	users := auth.Import(true, 1,
		[]*authpb.User{{Name: []byte(auth.Root), Roles: []string{auth.Root}}, {Name: []byte("writer"), Roles: []string{"in"}}, {Name: []byte("nobody")}},
		[]*authpb.Role{{Name: []byte("in"), KeyPermission: []*authpb.Permission{{PermType: authpb.Permission_WRITE, Key: []byte("in/"), RangeEnd: []byte("in0")}}}})
	return l.Auditor(withUsers{users: users}, request.Limits{Bytes: 1 << 20, TxnOps: 128}), func() []Line {
		l.Close()
		text, err := os.ReadFile(path)
		must(t, err)
		return readUntilStop(t, strings.NewReader(string(text)))
	}
}

func callAs(user string, op api.Op, m proto.Message) *service.Call {
	call := newCall(op, m)
	call.Command.Credential = api.Vouch(user)
	return call
}

func longTxn() *pb.TxnRequest {
	txn := new(pb.TxnRequest)
	for i := range 128 {
		txn.Success = append(txn.Success, put(fmt.Sprint("in/", i, strings.Repeat("\x00", textBytes))))
	}
	return txn
}

// B2331.
func TestACallerWithoutTheRightCostsTheAuditorLittleHoweverItsCallEnds(t *testing.T) {
	a, lines := openWithUsers(t)
	for name, call := range map[string]*service.Call{
		"URLs": callAs("nobody", api.Op_OP_MEMBER_ADD, &pb.MemberAddRequest{PeerURLs: slices.Repeat([]string{"%"}, 5000)}),
		"keys": callAs("nobody", api.Op_OP_TXN, longTxn()),
	} {
		if allocations := testing.AllocsPerRun(10, func() { a.Track(&service.Call{Command: call.Command, From: call.From}) }); allocations > 50 {
			t.Errorf("tracking a call with many %s makes %v allocations", name, allocations)
		}
	}

	const flood = 20_000
	stale := callAs("nobody", api.Op_OP_TXN, longTxn())
	for range flood {
		run(a, stale, service.Answer{Err: api.ErrForgotten})
		run(a, callAs("nobody", api.Op_OP_AUTH_ROLE_ADD, &pb.AuthRoleAddRequest{Name: "r"}), service.Answer{Err: api.ErrForgotten})
		run(a, callAs("nobody", api.Op_OP_LEASE_REVOKE, &pb.LeaseRevokeRequest{ID: 1}), service.Answer{Err: api.ErrForgotten})
	}
	run(a, callAs("writer", api.Op_OP_PUT, &pb.PutRequest{Key: []byte("in/k")}), service.Answer{})
	var lost map[string]uint64
	written := lines()
	for _, line := range written {
		if len(line.Changes) > 0 && line.User != "writer" || line.Lost["writes"]+line.Lost["administration"] > 0 {
			t.Fatalf("the log has a line of %s with %d changes, and has lost %v", line.User, len(line.Changes), line.Lost)
		}
		if line.Lost != nil {
			lost = line.Lost
		}
	}
	if lost["denials"] == 0 || len(written) > flood || !slices.ContainsFunc(written, func(l Line) bool { return l.User == "writer" }) {
		t.Errorf("%d lines were written, and %v lost", len(written), lost)
	}
}

// B2332.
func TestAnotherRequestsResultIsNotLoggedAsThisOnesSuccess(t *testing.T) {
	a, lines := openWithUsers(t)
	grant, _ := proto.Marshal(&pb.LeaseGrantResponse{ID: 40})
	deleteAll := &pb.DeleteRangeRequest{Key: []byte("in/"), RangeEnd: []byte("in0")}
	for _, answer := range []service.Answer{{Body: grant, Kept: true}, {Body: grant, Logged: &api.Command{Op: api.Op_OP_LEASE_GRANT}}} {
		run(a, callAs("nobody", api.Op_OP_DELETE_RANGE, deleteAll), answer)
		run(a, callAs("nobody", api.Op_OP_AUTH_DISABLE, new(pb.AuthDisableRequest)), answer)
		run(a, callAs("nobody", api.Op_OP_LEASE_REVOKE, &pb.LeaseRevokeRequest{ID: 1}), answer)
		run(a, callAs("writer", api.Op_OP_DELETE_RANGE, deleteAll), answer)
	}
	justPermitted := callAs("nobody", api.Op_OP_DELETE_RANGE, deleteAll) // by a grant that the auditor has yet to see
	run(a, justPermitted, service.Answer{Logged: justPermitted.Command})

	var got []string
	for _, line := range lines() {
		got = append(got, fmt.Sprint(line.User, " ", line.Action, " ", line.Outcome, " ", line.Repeated, " ", len(line.Changes)))
	}
	each := []string{"nobody DeleteRange unknown true 0", "nobody AuthDisable unknown true 0", "nobody LeaseRevoke unknown true 0", "writer DeleteRange ok true 1"}
	if want := slices.Concat(each, each, []string{"nobody DeleteRange ok false 1"}); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// B2333. A write that fails for want of space sets the file's time too.
func TestTheGapAfterARestartBeginsAtTheLastWholeLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	must(t, os.WriteFile(path, []byte(`{"time":"2027-01-01T00:00:01Z","action":"Put"}`+"\n"+`{"time":"2027-01-01T00:00:09Z","act`), 0o600))
	l, err := Open(Config{Path: path}, "m", slog.New(slog.DiscardHandler))
	must(t, err)
	l.Close()
	text, err := os.ReadFile(path)
	must(t, err)
	gap := readUntilStop(t, strings.NewReader(strings.SplitAfterN(string(text), "\n", 3)[2]))[0]
	if gap.Action != "Gap" || !gap.Since.Equal(time.Date(2027, 1, 1, 0, 0, 1, 0, time.UTC)) {
		t.Errorf("the log is %s", text)
	}
}
