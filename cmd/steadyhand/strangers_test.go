package main

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// withPasswords starts a cluster without TLS, whose only user is root, with the password "secret".
func withPasswords(t *testing.T, cfg local.Config) (*local.Cluster, *clientv3.Client) {
	cfg.Flags = append(cfg.Flags, "--bcrypt-cost", "4")
	c, ctx := localtest.StartWith(t, cfg), patient(t)
	root, err := client.New(clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: "secret", Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { root.Close() })
	must(t, failure(root.UserAdd(ctx, "root", "secret")))
	must(t, failure(root.UserGrantRole(ctx, "root", "root")))
	must(t, failure(root.AuthEnable(ctx)))
	for _, endpoint := range c.Endpoints() { // A linearizable read has each replica apply that.
		resp, err := http.Post("http://"+endpoint+"/v3/auth/status", "application/json", strings.NewReader("{}"))
		must(t, err)
		resp.Body.Close()
	}
	return c, root
}

// membersTold sends a command on a new native connection, and returns how many members the notices before its answer had.
func membersTold(t *testing.T, endpoint string, command *api.Command) (members int) {
	conn, err := net.Dial("tcp", endpoint)
	must(t, err)
	defer conn.Close()
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	must(t, failure(conn.Write(api.AppendFrame([]byte(api.Preface), api.Kind_KIND_REQUEST, &api.Request{Id: 1, Command: command}))))
	for frames := api.NewFrameReader(conn, api.MaxServerFrameBytes); ; {
		kind, message, err := frames.Next()
		if must(t, err); kind == api.Kind_KIND_ANSWER {
			return members
		}
		var notice api.Notice
		must(t, proto.Unmarshal(message, &notice))
		members = max(members, len(notice.Members))
	}
}

func TestOnlyAUserIsToldTheMembers(t *testing.T) {
	t.Parallel()
	c, root := withPasswords(t, local.Config{Replicas: 3, Metrics: true})
	login, err := root.Authenticate(patient(t), "root", "secret")
	must(t, err)
	logIn := func(password string) *api.Command {
		body, _ := proto.Marshal(&pb.AuthenticateRequest{Name: "root", Password: password})
		return &api.Command{Op: api.Op_OP_AUTHENTICATE, Body: body}
	}
	forged := api.Token{User: 1, Expires: time.Now().Unix() + 60}.String()
	for command, want := range map[*api.Command]int{
		{Op: api.Op_OP_AUTH_STATUS}: 0, {Op: api.Op_OP_AUTH_STATUS, Credential: []byte(forged)}: 0, logIn("wrong"): 0,
		{Op: api.Op_OP_AUTH_STATUS, Credential: []byte(login.Token)}: 3, logIn("secret"): 3,
	} {
		if got := membersTold(t, c.Endpoints()[0], command); got != want {
			t.Errorf("after %v, %d members were told", command, got)
		}
	}

	for _, url := range []string{"http://" + c.Endpoints()[0] + "/metrics", c.MetricsURL(0) + "/metrics", c.MetricsURL(0) + "/console.json"} {
		for authorization, isUser := range map[string]bool{
			"": false, forged: false, "Basic cm9vdDp3cm9uZw==": false, // root:wrong
			"Bearer " + login.Token: true, "Basic cm9vdDpzZWNyZXQ=": true, // root:secret
		} {
			request, err := http.NewRequestWithContext(patient(t), http.MethodGet, url, nil)
			must(t, err)
			request.Header.Set("Authorization", authorization)
			resp, err := http.DefaultClient.Do(request)
			must(t, err)
			page, err := io.ReadAll(resp.Body)
			resp.Body.Close()
			must(t, err)
			isServed := isUser || strings.HasSuffix(url, "/metrics")
			if strings.Contains(string(page), `"r2"`) != isUser || (resp.StatusCode == http.StatusOK) != isServed {
				t.Errorf("%s with %q: %s: %.200s", url, authorization, resp.Status, page)
			}
		}
	}
}

func TestAClientAndARelayFindTheOtherMembersByAUsersCredential(t *testing.T) {
	t.Parallel()
	released := localtest.ReleasedBinary(t)
	c, _ := withPasswords(t, local.Config{Replicas: 5})
	given, ctx := c.Endpoints()[:3], patient(t)
	ways := [][]string{given}
	for name, binary := range map[string]string{"present": localtest.Binary(t), "released": released} {
		relay, err := c.StartRelayTo(given, name)
		must(t, err)
		t.Cleanup(relay.Close)
		must(t, relay.WaitServing(ctx))
		must(t, relay.Install(ctx, binary))
		ways = append(ways, []string{relay.Endpoint()})
	}
	var clients []*clientv3.Client
	for _, endpoints := range ways {
		cli, err := client.New(clientv3.Config{Endpoints: endpoints, Username: "root", Password: "secret", Logger: zap.NewNop()})
		must(t, err)
		defer cli.Close()
		must(t, failure(cli.Put(ctx, "k", "v")))
		clients = append(clients, cli)
	}
	for i := range given {
		c.Kill(i)
	}
	for _, cli := range clients {
		must(t, failure(cli.Get(ctx, "k", clientv3.WithSerializable())))
	}
}

func TestARelaysLastMinuteNamesMembersOnlyToAUser(t *testing.T) {
	t.Parallel()
	c, _ := withPasswords(t, local.Config{Replicas: 3})
	relay, err := c.StartRelay("relay")
	must(t, err)
	t.Cleanup(relay.Close)
	ctx := patient(t)
	must(t, relay.WaitServing(ctx))
	cli, err := client.New(clientv3.Config{Endpoints: []string{relay.Endpoint()}, Username: "root", Password: "secret", Logger: zap.NewNop()})
	must(t, err)
	defer cli.Close()
	args := []string{"status", "--last-minute", "--timeout=1m", "--endpoints=" + relay.Endpoint()}
	eventually(t, func() error {
		must(t, failure(cli.Put(ctx, "k", "v")))
		stdout, _, _ := steadyhand(t, append(args, "--user=root:secret")...)
		return holds(stdout, "waited for r")
	})
	if stdout, _, code := steadyhand(t, args...); code != 0 || !strings.Contains(stdout, "ITS STAGES") || strings.Contains(stdout, "waited for") {
		t.Errorf("a stranger got exit code %d, and: %s", code, stdout)
	}
}

func TestWithoutAQuorumStatusNamesTheMissingMembersToAUser(t *testing.T) {
	t.Parallel()
	c, root := withPasswords(t, local.Config{Replicas: 3})
	// A later entry records on disk that authentication's entry was committed, so that a restart applies it.
	must(t, failure(root.Put(patient(t), "k", "v")))
	c.Kill(1)
	c.Kill(2)
	awaitNames := func() {
		t.Helper()
		awaitWaiting(t, c, 0, "cannot be reached")
		eventually(t, func() error {
			stdout, stderr, _ := steadyhand(t, "status", "--endpoints", c.Endpoints()[0], "--user=root:secret")
			if !strings.Contains(stdout, "r2, r3 cannot be reached") {
				return errors.New(stdout + stderr)
			}
			return nil
		})
		if stdout, stderr, _ := steadyhand(t, "status", "--endpoints", c.Endpoints()[0]); strings.Contains(stdout+stderr, "r2") {
			t.Errorf("a stranger was told:\n%s%s", stdout, stderr)
		}
	}
	awaitNames()
	c.Kill(0)
	must(t, c.Restart(0))
	awaitNames()
}
