package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
)

func TestARemovedMembersVoidTokenFailsNoCall(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3)
	s.addUser("alice")
	ctx := patient(t)
	status, err := client.Inspect(ctx, s.Endpoints()[2], s.as("root"))
	must(t, err)
	root := s.connect(clientv3.New, clientv3.Config{TLS: s.as("root"), Endpoints: s.Endpoints()[:1]})
	s.do(root.MemberRemove(ctx, status.MemberId))
	eventually(t, func() error {
		status, err := client.Inspect(ctx, s.Endpoints()[2], s.as("root"))
		if err == nil && !strings.Contains(status.Waiting, "has been removed") {
			err = fmt.Errorf("it says %v", status)
		}
		return err
	})
	s.do(root.UserChangePassword(ctx, "alice", "alice"))
	for _, endpoints := range slices.Repeat([][]string{s.Endpoints(), s.Endpoints()[1:]}, 12) {
		cli := s.connect(clientv3.New, clientv3.Config{TLS: s.guest, Username: "alice", Password: "alice", Endpoints: endpoints})
		watch := cli.Watch(ctx, "alice/k", clientv3.WithCreatedNotify())
		if first := <-watch; !first.Created || first.Err() != nil {
			t.Fatalf("with %d endpoints, the watch got %+v: %v", len(endpoints), first, first.Err())
		}
		s.do(cli.Put(ctx, "alice/k", ""))
		cli.Close()
	}
}
