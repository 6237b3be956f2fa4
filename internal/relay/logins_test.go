package relay

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestEveryRelaySendsAUsersLoginsToTheSameReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const users = 30
		homes := func(members ...uint64) map[int]uint64 {
			r, err := New(Config{Endpoints: []string{"a:1", "b:1", "c:1"}[:len(members)], Log: slog.New(slog.DiscardHandler)})
			if err != nil {
				t.Fatal(err)
			}
			r.policy.Plan(0)
			for i, v := range r.voters[:len(members)] {
				attach(r, v, &api.Notice{Serving: true, Leader: 1, MemberId: members[i]})
			}
			r.reroute()
			sentTo := map[int]uint64{}
			for user := range users {
				body, _ := proto.Marshal(&pb.AuthenticateRequest{Name: fmt.Sprint("user", user)})
				r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_AUTHENTICATE, Body: body}, Done: func(service.Answer) {}})
				r.handle(nil)
				r.dispatch()
				p := &passage{Relay: r, t: t, call: r.calls[r.lastID]}
				sentTo[user] = p.holder().notice.MemberId
				p.reply(api.Outcome_OUTCOME_FINAL, nil)
			}
			return sentTo
		}
		first := homes(1, 2, 3)
		if second := homes(3, 1, 2); !maps.Equal(first, second) {
			t.Errorf("one relay chose %v, and another %v", first, second)
		}
		if used := slices.Compact(slices.Sorted(maps.Values(first))); len(used) != 3 {
			t.Errorf("only the replicas %v were used", used)
		}
		for user, home := range homes(2, 1) {
			if first[user] != 3 && first[user] != home {
				t.Errorf("user %d moved from %d to %d, when 3 was lost", user, first[user], home)
			}
		}
	})
}

func TestLoginsThatNobodyWaitsForAreDroppedAndForgone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logins = 100 // more than a window
		r := unlinked(t, []string{"a:1"}, 0)
		l := attach(r, r.voters[0], fit)
		r.reroute()
		hungUp, answers := false, 0
		for i := range logins {
			stays := i == 0 || i == logins-1
			r.Submit(&service.Call{
				Command:  &api.Command{Op: api.Op_OP_AUTHENTICATE},
				Unwanted: func() bool { return hungUp && !stays },
				Done:     func(service.Answer) { answers++ },
			})
			r.handle(nil)
			r.dispatch()
		}
		hungUp, l.out = true, nil
		r.tendLanes()
		if waiting := r.waiting[passwordLane].Len(); answers != logins-2 || len(r.calls) != 1 || waiting != 1 {
			t.Errorf("%d were ended, %d are out and %d wait", answers, len(r.calls), waiting)
		}
		sent := l.out
		for id, want := range map[uint64]bool{1: false, 2: true} {
			l.out = nil
			l.enqueue(api.Kind_KIND_FORGO, &api.Request{Id: id})
			if got := bytes.Contains(sent, l.out); got != want {
				t.Errorf("login %d was forgone: %v, want %v", id, got, want)
			}
		}
	})
}
