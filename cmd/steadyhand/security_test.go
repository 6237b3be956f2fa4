package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

const (
	denied   = "permission denied"
	badToken = "invalid auth token"
)

// checkWaysIn tries every attempt with every kind of credential, by each way in to some endpoints.
func checkWaysIn(t *testing.T, s *secured, endpoints []string, ways map[string]wayIn) {
	ctx := patient(t)
	alice, bob, changed, deleted := s.addUser("alice"), s.addUser("bob"), s.addUser("changed"), s.addUser("deleted")
	for _, name := range []string{"changed", "deleted"} {
		s.do(s.root.UserGrantRole(ctx, name, "alice"))
	}
	s.do(s.root.UserChangePassword(ctx, "changed", "another"))
	s.do(s.root.UserDelete(ctx, "deleted"))
	s.do(s.root.UserAdd(ctx, "deleted", "deleted"))
	lease, err := s.root.Grant(ctx, 1000)
	must(t, err)
	s.do(s.root.Put(ctx, "alice/leased", "", clientv3.WithLease(lease.ID)))
	s.settle()

	forged, _ := api.ParseToken([]byte(bob))
	extended, _ := api.ParseToken([]byte(alice))
	forged.User = extended.User
	extended.Expires++
	cases := []struct {
		name        string
		tls         *tls.Config
		token, want string
	}{
		{"the user's token", s.guest, alice, ""},
		{"the user's certificate", s.as("alice"), "", ""},
		{"no certificate", s.ca.Trusting(), alice, "*"},
		{"a foreign certificate", s.ca.Trusting(issue(t, newAuthority(t), "alice")), alice, "*"},
		{"a certificate without a name", s.as(""), "", "user name is empty"},
		{"a certificate that names no user", s.guest, "", denied},
		{"another user's certificate", s.as("bob"), "", denied},
		{"another user's token", s.as("alice"), bob, denied},
		{"a bad token", s.as("alice"), "nonsense", badToken},
		{"a token with its user altered", s.guest, forged.String(), badToken},
		{"a token with its expiry altered", s.guest, extended.String(), badToken},
		{"a token from before a new password", s.guest, changed, badToken},
		{"a deleted user's token", s.guest, deleted, badToken},
	}
	for name, way := range ways {
		for _, c := range cases {
			for i, a := range attempts("alice/key", int64(lease.ID)) {
				ctx, cancel := context.WithCancel(ctx)
				err := askUntilSure(ctx, way, endpoints[i%len(endpoints)], c.tls, c.token, a)
				cancel()
				// The handshake's alert can lose a race with the connection's reset.
				if what := fmt.Sprintf("%s, %s, %s", name, c.name, a.name); c.want != "*" {
					says(t, what, err, c.want)
				} else if err == nil || strings.Contains(err.Error(), "etcdserver") || ctx.Err() == context.DeadlineExceeded {
					t.Errorf("%s: got %v, want a failed connection", what, err)
				}
			}
		}
	}
	for _, claim := range []string{"alice", "root"} {
		err := byNative(ctx, endpoints[0], s.guest, string(api.Vouch(claim)), attempts("alice/key", 0)[0])
		says(t, "vouching for oneself", err, badToken)
	}
}

func TestEveryWayInRefusesStrangers(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3)
	checkWaysIn(t, s, s.Endpoints(), map[string]wayIn{"native": byNative, "gRPC": byGRPC, "gateway": byGateway})
	if _, err := client.Inspect(patient(t), s.Endpoints()[0], nil); err == nil {
		t.Error("an https port spoke plain text")
	}
}

func TestOnlyRootAdministers(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3)
	ctx, alice := patient(t), s.addUser("alice")
	before, err := client.InspectAs(ctx, s.Endpoints()[0], s.guest, "root", "root's password")
	must(t, err)
	for _, a := range []attempt{
		{method: "KV/Compact", path: "kv/compaction", request: &pb.CompactionRequest{Revision: 1}},
		{method: "Cluster/MemberAdd", path: "cluster/member/add", request: &pb.MemberAddRequest{PeerURLs: []string{"https://a:1"}}},
		{method: "Cluster/MemberRemove", path: "cluster/member/remove", request: &pb.MemberRemoveRequest{ID: before.Leader}},
		{method: "Cluster/MemberUpdate", path: "cluster/member/update", request: &pb.MemberUpdateRequest{ID: before.Leader}},
		{method: "Cluster/MemberPromote", path: "cluster/member/promote", request: &pb.MemberPromoteRequest{ID: 1}},
		{method: "Maintenance/Snapshot", path: "maintenance/snapshot", request: &pb.SnapshotRequest{}},
		{method: "Maintenance/Hash", path: "maintenance/hash", request: &pb.HashRequest{}},
		{method: "Maintenance/HashKV", path: "maintenance/hashkv", request: &pb.HashKVRequest{}},
		{method: "Maintenance/Defragment", path: "maintenance/defragment", request: &pb.DefragmentRequest{}},
		{method: "Maintenance/MoveLeader", path: "maintenance/transfer-leadership", request: &pb.MoveLeaderRequest{TargetID: 1}},
		{method: "Maintenance/Alarm", path: "maintenance/alarm", request: &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}},
		{method: "Auth/AuthDisable", path: "auth/disable", request: &pb.AuthDisableRequest{}},
		{method: "Auth/UserAdd", path: "auth/user/add", request: &pb.AuthUserAddRequest{Name: "new", Password: "new"}},
		{method: "Auth/UserChangePassword", path: "auth/user/changepw", request: &pb.AuthUserChangePasswordRequest{Name: "root", Password: "new"}},
		{method: "Auth/UserGrantRole", path: "auth/user/grant", request: &pb.AuthUserGrantRoleRequest{User: "alice", Role: "root"}},
	} {
		for name, way := range map[string]wayIn{"gRPC": byGRPC, "gateway": byGateway} {
			says(t, name+" "+a.method, way(ctx, s.Endpoints()[0], s.guest, alice, a), denied)
			says(t, name+" "+a.method, way(ctx, s.Endpoints()[0], s.guest, "nonsense", a), badToken)
		}
	}
	for _, a := range []attempt{
		{method: "Maintenance/Status", request: &pb.StatusRequest{}},
		{method: "Maintenance/Alarm", request: &pb.AlarmRequest{}},
		{method: "Cluster/MemberList", request: &pb.MemberListRequest{Linearizable: true}},
	} {
		says(t, a.method, byGRPC(ctx, s.Endpoints()[0], s.guest, alice, a), "")
		says(t, a.method, byGRPC(ctx, s.Endpoints()[0], s.as(""), "", a), "user name is empty")
	}
	native := s.connect(client.New, clientv3.Config{TLS: s.as("alice")})
	says(t, "native removal", failure(native.MemberRemove(ctx, before.Leader)), denied)

	// Root's changes work by either way, though one has an identity lent by the replica.
	stock := s.connect(clientv3.New, clientv3.Config{TLS: s.as("root")})
	added, err := stock.MemberAddAsLearner(ctx, []string{"https://127.0.0.1:1"})
	must(t, err)
	s.do(s.root.MemberRemove(ctx, added.Member.ID))
}

func TestCommandsTakeEtcdctlsCredentials(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 1)
	guest, backup := issue(t, s.ca, "guest"), filepath.Join(t.TempDir(), "backup")
	flags := []string{"--endpoints", s.Endpoints()[0], "--timeout", patience.String(), "--cacert", s.ca.File, "--cert", guest.CertFile, "--key", guest.KeyFile}
	for _, command := range [][]string{{"status"}, {"member", "list"}, {"snapshot", "save", backup}} {
		if command[0] != "status" {
			mustRefuse(t, denied, slices.Concat(command, flags)...)
		} else if out, _, code := steadyhand(t, slices.Concat(command, flags)...); code == 0 || !strings.Contains(out, denied) {
			t.Errorf("status for a guest: exit code %d\n%s", code, out)
		}
		if out, stderr, code := steadyhand(t, slices.Concat(command, flags, []string{"--user", "root", "--password", "root's password"})...); code != 0 {
			t.Errorf("%s: exit code %d\n%s%s", command, code, out, stderr)
		}
	}
}

func TestOnlyRootAcceptsRisk(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3)
	s.addUser("alice")
	// Each replica must know, from its own disk, that all of that was committed.
	for range 20 {
		s.do(s.root.Put(patient(t), "key", ""))
	}
	s.PowerOff(0)
	s.PowerOff(1)
	must(t, s.Wipe(2))
	must(t, errors.Join(s.Restart(1), s.Restart(2)))
	guest := issue(t, s.ca, "guest")
	flags := []string{"--cacert", s.ca.File, "--cert", guest.CertFile, "--key", guest.KeyFile, "--endpoints", strings.Join(s.Endpoints()[1:], ",")}
	for _, endpoint := range s.Endpoints()[1:] {
		eventually(t, func() error {
			if status, err := client.Inspect(patient(t), endpoint, s.guest); err != nil || !strings.Contains(status.Waiting, "accept-risk") {
				return fmt.Errorf("%v: %w", status, err)
			}
			return nil
		})
	}
	flags = append(flags, "--yes", "--data-dir", s.DataDir(1))
	says(t, "the emptied replica", client.AcceptRisk(patient(t), s.Endpoints()[2], s.guest), "not serving")
	mustRefuse(t, denied, append([]string{"accept-risk"}, flags...)...)
	mustRefuse(t, "not serving", append([]string{"accept-risk", "--user", "alice:alice"}, flags...)...) // B2335: she cannot log in.
	alice := issue(t, s.ca, "alice")
	mustRefuse(t, denied, slices.Concat([]string{"accept-risk"}, flags, []string{"--cert", alice.CertFile, "--key", alice.KeyFile})...)
	if status, err := client.InspectAs(patient(t), s.Endpoints()[1], s.guest, "alice", "alice"); err != nil || status.Waiting == "" {
		t.Errorf("she is not told why the cluster waits: %v, %v", status, err)
	}
	mustRefuse(t, "authentication failed", append([]string{"accept-risk", "--user", "root:wrong"}, flags...)...)
	if out, stderr, code := steadyhand(t, append([]string{"accept-risk", "--user", "root:root's password"}, flags...)...); code != 0 {
		t.Fatalf("exit code %d\n%s%s", code, out, stderr)
	}
	// The emptied replica gets the users by catching up.
	s.settle()
	says(t, "a user", byGRPC(patient(t), s.Endpoints()[2], s.as("alice"), "", attempts("alice/key", 0)[0]), "")
	says(t, "a user out of bounds", byGRPC(patient(t), s.Endpoints()[2], s.as("alice"), "", attempts("key", 0)[0]), denied)
}

var clientLibraries = map[string]func(clientv3.Config) (*clientv3.Client, error){"native": client.New, "stock": clientv3.New}

func TestAWatchEndsWhenItsRightDoes(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3)
	ctx := patient(t)
	for library, open := range clientLibraries {
		for how, revoke := range map[string]func(user string){
			"permission": func(user string) { s.do(s.root.RoleRevokePermission(ctx, user, user+"/", user+"0")) },
			"role":       func(user string) { s.do(s.root.UserRevokeRole(ctx, user, user)) },
			"password":   func(user string) { s.do(s.root.UserChangePassword(ctx, user, "another")) },
			"user":       func(user string) { s.do(s.root.UserDelete(ctx, user)) },
		} {
			user := library + "-" + how
			s.addUser(user)
			cli := s.connect(open, clientv3.Config{TLS: s.guest, Username: user, Password: user})
			watch := cli.Watch(ctx, user+"/", clientv3.WithPrefix())
			s.do(s.root.RoleAdd(ctx, user+"-unrelated"))
			s.do(s.root.Put(ctx, user+"/before", ""))
			if first := <-watch; len(first.Events) != 1 {
				t.Fatalf("%s: %v", user, first.Err())
			}
			revoke(user)
			s.do(s.root.Put(ctx, user+"/after", ""))
			var reason error
			for resp := range watch {
				if reason = resp.Err(); len(resp.Events) > 0 {
					t.Fatalf("%s saw %v", user, resp.Events)
				}
			}
			if reason == nil || !strings.Contains(reason.Error(), denied) && !strings.Contains(reason.Error(), "authentication failed") {
				t.Errorf("%s: the watch ended with %v", user, reason)
			}
		}
	}
}

func TestNobodyUsesAnothersSession(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3)
	ctx := patient(t)
	s.addUser("alice")
	s.addUser("bob")
	s.do(s.root.Put(ctx, "alice/key", "secret"))
	swap := func(user string, replica int) (*clientv3.PutResponse, error) {
		cli := s.connect(clientv3.New, clientv3.Config{TLS: s.as(user), Endpoints: s.Endpoints()[replica : replica+1]})
		return cli.Put(metadata.AppendToOutgoingContext(ctx, api.RequestIDKey, "session:1:1"), "alice/key", "new", clientv3.WithPrevKV())
	}
	for replica := range 3 {
		if resp, err := swap("alice", replica); err != nil || string(resp.PrevKv.GetValue()) != "secret" {
			t.Fatalf("the owner got %v, %v", resp, err)
		}
		says(t, "another user", failure(swap("bob", replica)), "belongs to another user")
		says(t, "even root", failure(swap("root", replica)), "belongs to another user")
	}
}

// Every write is applied once, while the tokens expire, are voided, and are carried to other replicas.
func TestClientsOutliveTheirTokens(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3, "--auth-token-ttl", "1")
	ctx, first := patient(t), s.addUser("alice")
	cli := s.connect(client.New, clientv3.Config{TLS: s.guest, Username: "alice", Password: "alice"})
	watch := cli.Watch(ctx, "alice/key")
	stop, writes := make(chan struct{}), 0
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; ; writes++ {
			select {
			case <-stop:
				return
			case <-time.After(time.Millisecond):
			}
			// Some span many TLS records, and fill a socket's buffer.
			if _, err := cli.Put(ctx, "alice/key", strings.Repeat("v", writes%8*writes%8<<15)); err != nil {
				t.Error(err)
				return
			}
		}
	})
	go func() {
		defer close(stop)
		for i := range 3 {
			for _, err := range []error{failure(s.root.UserChangePassword(ctx, "alice", "alice")), s.Restart(i), s.WaitServing(ctx)} {
				says(t, "revoking and restarting", err, "")
			}
			time.Sleep(time.Second)
		}
	}()
	writer.Wait()
	for version := int64(0); version < int64(writes); {
		resp := <-watch
		must(t, errors.Join(resp.Err(), ctx.Err()))
		for _, e := range resp.Events {
			if version++; e.Kv.Version != version {
				t.Fatalf("event %d has version %d", version, e.Kv.Version)
			}
		}
	}
	if resp, err := cli.Get(ctx, "alice/key"); err != nil || resp.Kvs[0].Version != int64(writes) {
		t.Errorf("after %d writes: %v", writes, err)
	}
	s.do(cli.UserGet(ctx, "alice")) // by gRPC

	for _, token := range []string{first, s.addUser("expiring")} {
		parsed, _ := api.ParseToken([]byte(token))
		time.Sleep(time.Until(parsed.Expiry())) // To try it sooner would keep it alive.
		eventually(t, func() error {
			if err := byGRPC(ctx, s.Endpoints()[0], s.guest, token, attempts("expiring/key", 0)[1]); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
				return fmt.Errorf("an old token got %w", err)
			}
			return nil
		})
	}
	_, err := client.New(clientv3.Config{Endpoints: s.Endpoints(), TLS: s.guest, Username: "alice", Password: "wrong"})
	if !errors.Is(err, rpctypes.ErrAuthFailed) {
		t.Errorf("a wrong password: %v", err)
	}
	must(t, filepath.WalkDir(filepath.Dir(s.DataDir(0)), func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("root's password")) {
			t.Errorf("%s holds a password", path)
		}
		return nil
	}))
}

// Taken for its certificate, the client would be denied for good, even a retry of a write that had run.
func TestALoginWhileAuthenticationIsOffIsRepeatedOnceItIsOn(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 1)
	ctx := patient(t)
	s.addUser("alice")
	s.do(s.root.AuthDisable(ctx))
	cli := s.connect(client.New, clientv3.Config{TLS: s.guest, Username: "alice", Password: "alice"})
	s.do(cli.Put(ctx, "alice/key", "off"))
	s.do(cli.MemberList(ctx))
	s.do(cli.AuthStatus(ctx)) // by gRPC
	s.do(s.root.AuthEnable(ctx))
	s.do(cli.Put(ctx, "alice/key", "on"))
}

// greetPeer returns whether a replica's peer port will talk, as it does even to refuse a greeting.
func greetPeer(t *testing.T, address string, config *tls.Config) bool {
	conn := dial(t, address, nil)
	if config != nil {
		config.ServerName = "127.0.0.1"
		conn = tls.Client(conn, config)
	}
	_, _ = io.WriteString(conn, "steadyp\x00")
	reply, _ := io.ReadAll(conn)
	return bytes.HasPrefix(reply, []byte("steadyp"))
}

func TestPeersRefuseStrangers(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3)
	status, err := client.InspectAs(patient(t), s.Endpoints()[0], s.guest, "root", "root's password")
	must(t, err)
	address := strings.TrimPrefix(status.Members[0].PeerUrls[0], "https://")
	if !greetPeer(t, address, s.ca.Trusting(s.replica)) {
		t.Error("a peer was refused")
	}
	for name, config := range map[string]*tls.Config{
		"plain text": nil, "no certificate": s.ca.Trusting(), "a client's certificate": s.as("root"),
		"another host's certificate": s.ca.Trusting(issue(t, s.ca, "other", "192.0.2.1")),
		"a foreign certificate":      s.ca.Trusting(issue(t, newAuthority(t), "replica", "127.0.0.1")),
	} {
		if greetPeer(t, address, config) {
			t.Errorf("%s was let in", name)
		}
	}
}

func TestCertificatesAreReloaded(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3)
	ctx, leaked := patient(t), issue(t, s.ca, "leaked")
	awaitAll := func(config *tls.Config, admitted bool) {
		t.Helper()
		for _, endpoint := range s.Endpoints() {
			eventually(t, func() error {
				if _, err := client.Inspect(ctx, endpoint, config); (err == nil) != admitted {
					return fmt.Errorf("%s: got %w", endpoint, err)
				}
				return nil
			})
		}
	}
	awaitAll(s.ca.Trusting(leaked), true)
	s.do(s.ca.Revoke(leaked))
	awaitAll(s.ca.Trusting(leaked), false)

	must(t, os.WriteFile(s.replica.CertFile, []byte("half written"), 0o600))
	eventually(t, func() error { return logged(s.Log(0), "keeping the old TLS files") })
	awaitAll(s.guest, true)

	next := newAuthority(t)
	replica, root := issue(t, next, "replica", "127.0.0.1"), next.Trusting(issue(t, next, "root"))
	must(t, errors.Join(os.Rename(replica.CertFile, s.replica.CertFile), os.Rename(replica.KeyFile, s.replica.KeyFile), os.Rename(next.File, s.ca.File)))
	awaitAll(root, true)
	awaitAll(next.Trusting(issue(t, s.ca, "root")), false)

	// The replicas that have run all along call a restarted one, and are called by it, under the new CA.
	must(t, s.Restart(0))
	s.do(s.connect(client.New, clientv3.Config{TLS: root, Endpoints: s.Endpoints()[:1]}).Put(ctx, "key", ""))
}

func logged(log, want string) error {
	if !strings.Contains(log, want) {
		return fmt.Errorf("no %q in the log", want)
	}
	return nil
}

func TestLimitsOnClients(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1, "--max-connections", "4", "--max-concurrent-streams", "2", "--max-request-bytes", "100")
	ctx, endpoint := patient(t), c.Endpoints()[0]
	cli := connect(t, endpoint)
	says(t, "a small write", failure(cli.Put(ctx, "key", "")), "")
	says(t, "a large write", failure(cli.Put(ctx, "key", strings.Repeat("v", 100))), "request is too large")
	for _, want := range []string{"", "", "too many watches"} {
		first := <-cli.Watch(ctx, "key", clientv3.WithCreatedNotify())
		says(t, "a watch", first.Err(), want)
	}

	var held []net.Conn
	for _, greeting := range []string{"GET /health HTTP/1.1\r\nHost: a\r\n\r\n", api.Preface, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"} {
		eventually(t, func() error { // Those that asked whether it was serving may not be gone yet.
			conn := dial(t, endpoint, []byte(greeting))
			_, err := conn.Read(make([]byte, 1))
			held = append(held, conn)
			return err
		})
	}
	if _, err := client.Inspect(ctx, endpoint, nil); err == nil {
		t.Error("a fifth connection was served")
	}
	for _, conn := range held {
		conn.Close()
	}
	for range 3 {
		eventually(t, func() error { return failure(dial(t, endpoint, []byte(api.Preface)).Read(make([]byte, 1))) })
	}
}

func TestExposureIsWarnedOf(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1, "--listen-client-http-urls", "http://0.0.0.0:0")
	eventually(t, func() error { return logged(c.Log(0), "listening for clients beyond loopback") })
	if n := strings.Count(c.Log(0), "beyond loopback"); n != 1 {
		t.Errorf("%d warnings for one exposed address", n)
	}
	mustRefuse(t, "needs --peer-cert-file", "serve", "--listen-peer-urls", "https://localhost:1")
	mustRefuse(t, "needs --trusted-ca-file", "serve", "--client-cert-auth")
	mustRefuse(t, "no such file", "serve", "--listen-client-urls", "https://localhost:1", "--cert-file", "a", "--key-file", "b")
}

func TestARelayRefusesStrangersToo(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3, "--relay-cert-cn", "relay")
	// Nobody gets the rights of the relay's own certificate.
	ctx := patient(t)
	s.do(s.root.UserAdd(ctx, "relay", "relay"))
	s.do(s.root.UserGrantRole(ctx, "relay", "root"))
	relay := s.startRelay("relay")
	checkWaysIn(t, s, []string{relay}, map[string]wayIn{"native": byNative, "gRPC": byGRPC, "gateway": byGateway})
	says(t, "a second user's write", byGRPC(ctx, relay, s.as("bob"), "", attempts("bob/key", 0)[0]), "")
	says(t, "administration", byGRPC(ctx, relay, s.as("bob"), "", attempt{method: "Maintenance/Defragment", request: &pb.DefragmentRequest{}}), denied)

	watch := s.connect(client.New, clientv3.Config{Endpoints: []string{relay}, TLS: s.guest, Username: "bob", Password: "bob"}).Watch(ctx, "bob/key")
	s.do(s.root.UserRevokeRole(ctx, "bob", "bob"))
	s.do(s.root.Put(ctx, "bob/key", "secret"))
	last := <-watch
	says(t, "a watch without its role", last.Err(), denied)

	unlisted := s.startRelay("root")
	says(t, "a relay that may not vouch", byGRPC(ctx, unlisted, s.as("alice"), "", attempts("alice/key", 0)[0]), badToken)
	says(t, "nobody, through it", byGRPC(ctx, unlisted, s.as(""), "", attempts("alice/key", 0)[0]), "user name is empty")
}

// startRelay returns the endpoint of a relay whose certificate has that name.
func (s *secured) startRelay(name string) string {
	t := s.t
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	l.Close()
	endpoint, own := l.Addr().String(), issue(t, s.ca, name, "127.0.0.1")
	cmd := exec.CommandContext(t.Context(), localtest.Binary(t), "relay", "--endpoints", strings.Join(s.Endpoints(), ","),
		"--cacert", s.ca.File, "--cert", own.CertFile, "--key", own.KeyFile, "--listen-client-urls", "https://"+endpoint,
		"--cert-file", own.CertFile, "--key-file", own.KeyFile, "--trusted-ca-file", s.ca.File, "--client-cert-auth")
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	eventually(t, func() error {
		if status, err := client.Inspect(patient(t), endpoint, s.guest); err != nil || !status.Serving {
			return fmt.Errorf("the relay is not serving: %w", err)
		}
		return nil
	})
	return endpoint
}

// askUntilSure repeats an attempt whose outcome is unknown. A relay that had to send a command twice cannot say that the first copy was refused too.
func askUntilSure(ctx context.Context, way wayIn, endpoint string, config *tls.Config, token string, a attempt) error {
	err := way(ctx, endpoint, config, token, a)
	for err != nil && strings.Contains(err.Error(), "possibly due to connection lost") && ctx.Err() == nil {
		err = way(ctx, endpoint, config, token, a)
	}
	return err
}
