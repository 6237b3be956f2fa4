package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// openBackup sends the headers of a user's call for a backup, and not yet its request. The replica
// cannot send much more than has been read.
func (s *secured) openBackup(ctx context.Context, user string, replica int) grpc.ClientStream {
	conn, err := grpc.NewClient("passthrough:///"+s.Endpoints()[replica],
		grpc.WithTransportCredentials(credentials.NewTLS(s.as(user))), grpc.WithStaticStreamWindowSize(64<<10))
	must(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true},
		pb.Maintenance_Snapshot_FullMethodName, grpc.WaitForReady(true))
	must(s.t, err)
	// A later call on the same connection gives the replica time to check this one.
	_, _ = pb.NewMaintenanceClient(conn).Defragment(ctx, &pb.DefragmentRequest{})
	return stream
}

func askForBackup(stream grpc.ClientStream) {
	_ = stream.SendMsg(&pb.SnapshotRequest{}) // the stream's end says what went wrong
	_ = stream.CloseSend()
}

func readBackup(stream grpc.ClientStream) (content []byte, end error) {
	for {
		var part pb.SnapshotResponse
		if err := stream.RecvMsg(&part); err != nil {
			return content, err
		}
		content = append(content, part.Blob...)
	}
}

func TestABackupEndsWhenItsRightDoes(t *testing.T) {
	t.Parallel()
	s, ctx := startSecured(t, 1), patient(t)
	for i := range 8 {
		s.do(s.root.Put(ctx, fmt.Sprint("large", i), strings.Repeat("x", 1<<20)))
	}
	s.addUser("admin")
	s.do(s.root.UserGrantRole(ctx, "admin", "root"))
	streams := map[string]grpc.ClientStream{"waiting": s.openBackup(ctx, "admin", 0), "slow": s.openBackup(ctx, "admin", 0)}
	askForBackup(streams["slow"])
	must(t, streams["slow"].RecvMsg(new(pb.SnapshotResponse)))
	s.do(s.root.AuthDisable(ctx))
	streams["anonymous"] = s.openBackup(ctx, "guest", 0)
	s.do(s.root.UserRevokeRole(ctx, "admin", "root"))
	s.do(s.root.AuthEnable(ctx))
	s.do(s.root.Put(ctx, "key", "a later secret"))
	for _, name := range []string{"slow", "waiting", "anonymous"} {
		if name != "slow" {
			askForBackup(streams[name])
		}
		content, end := readBackup(streams[name])
		says(t, name, end, denied)
		if bytes.Contains(content, []byte("a later secret")) {
			t.Errorf("the %s stream got later data", name)
		}
	}
}

func TestAnEmptyReplicaTakesNobodyForRoot(t *testing.T) {
	t.Parallel()
	s, ctx := startSecured(t, 3), patient(t)
	s.Kill(0)
	s.Kill(1)
	must(t, s.Wipe(2))
	must(t, s.Restart(2))
	eventually(t, func() error { return failure(client.Inspect(ctx, s.Endpoints()[2], s.guest)) })
	stream := s.openBackup(ctx, "guest", 2)
	must(t, errors.Join(s.Restart(0), s.Restart(1)))
	s.settle()
	askForBackup(stream)
	if content, end := readBackup(stream); len(content) > 0 {
		t.Errorf("a stranger got %d bytes of a backup, and then %v", len(content), end)
	}
}

func TestRootTakesTheLastBackupWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, 3, "--bcrypt-cost", "4"), patient(t)
	cli := connect(t, c.Endpoints()[0])
	must(t, failure(cli.UserAdd(ctx, "root", "secret")))
	must(t, failure(cli.UserGrantRole(ctx, "root", "root")))
	must(t, failure(cli.AuthEnable(ctx)))
	c.Kill(1)
	c.Kill(2)
	eventually(t, func() error {
		if waiting := inspect(t, c, 0).Waiting; !strings.Contains(waiting, "majority") {
			return fmt.Errorf("the survivor says %q", waiting)
		}
		return nil
	})
	time.Sleep(time.Second) // for it to begin turning etcd's clients away
	out, stderr, code := steadyhand(t, "snapshot", "save", "backup", "--allow-stale",
		"--endpoints", c.Endpoints()[0], "--user", "root:secret", "--timeout", "20s")
	if code != 0 {
		t.Errorf("exit code %d\n%s%s", code, out, stderr)
	}
}

// B2480. The survivor cannot know whether the password has been changed.
func TestWithoutAQuorumRootLogsInOnlyIfItAcceptsAStaleAnswer(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, 3, "--bcrypt-cost", "4"), patient(t)
	survivor := c.Endpoints()[0]
	cli := connect(t, survivor)
	must(t, failure(cli.UserAdd(ctx, "root", "secret")))
	must(t, failure(cli.UserGrantRole(ctx, "root", "root")))
	must(t, failure(cli.AuthEnable(ctx)))
	c.Kill(1)
	c.Kill(2)
	byGRPC := func(allowStale string) error {
		asking := metadata.AppendToOutgoingContext(ctx, api.AllowStaleKey, allowStale)
		return failure(pb.NewAuthClient(connectGRPC(t, survivor)).Authenticate(asking, &pb.AuthenticateRequest{Name: "root", Password: "secret"}))
	}
	byJSON := func(allowStale string) error {
		url := "http://" + strings.TrimPrefix(survivor, "http://") + "/v3/auth/authenticate"
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(`{"name": "root", "password": "secret"}`))
		must(t, err)
		request.Header.Set("Grpc-Metadata-"+api.AllowStaleKey, allowStale)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	}
	for name, logIn := range map[string]func(string) error{"gRPC": byGRPC, "JSON": byJSON} {
		if err := logIn("false"); err == nil || !strings.Contains(err.Error(), "Unavailable") {
			t.Errorf("by %s, an ordinary login ended with %v", name, err)
		}
		eventually(t, func() error { return logIn("true") })
	}
	if status, err := client.InspectAs(ctx, survivor, nil, "root", "secret"); err != nil || status.MembersWithheld {
		t.Errorf("root was told %v, %v", status, err)
	}
	asRoot := []string{"--endpoints", survivor, "--user", "root:secret"}
	mustRefuse(t, "`steadyhand status` says why", append([]string{"member", "list", "--timeout", "1s"}, asRoot...)...)
	mustRefuse(t, "--allow-stale", append([]string{"snapshot", "save", "backup", "--timeout", patience.String()}, asRoot...)...)
}
