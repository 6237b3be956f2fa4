package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func signJWT(t *testing.T, signer pki.Certificate, user string, revision uint64) string {
	token, err := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"username": user, "revision": revision}).SignedString(signer.Pair.PrivateKey)
	must(t, err)
	return token
}

func jwtFlag(signer pki.Certificate) string {
	return "--auth-token=jwt,sign-method=ES256,pub-key=" + signer.CertFile + ",priv-key=" + signer.KeyFile
}

func TestEveryWayInTakesJWTs(t *testing.T) {
	t.Parallel()
	signer := issue(t, newAuthority(t), "signer")
	s, ctx := startSecured(t, 3, jwtFlag(signer)), patient(t)
	alice, changed := s.addUser("alice"), s.addUser("changed")
	s.do(s.root.UserChangePassword(ctx, "changed", "another"))
	lease, err := s.root.Grant(ctx, 1000)
	must(t, err)
	s.do(s.root.Put(ctx, "alice/leased", "", clientv3.WithLease(lease.ID)))
	status, err := s.root.AuthStatus(ctx)
	must(t, err)
	s.settle()
	if strings.Count(alice, ".") != 2 {
		t.Fatalf("%q is no JWT", alice)
	}
	cases := map[string]struct{ token, want string }{
		"a login's":                  {alice, ""},
		"from before a new password": {changed, badToken},
		"signed elsewhere":           {signJWT(t, signer, "alice", status.AuthRevision), ""},
		"another user's":             {signJWT(t, signer, "changed", status.AuthRevision), denied},
		"of an old revision":         {signJWT(t, signer, "alice", status.AuthRevision-1), badToken},
		"by another key":             {signJWT(t, s.replica, "alice", status.AuthRevision), badToken},
	}
	for place, endpoint := range map[string]string{"replica": s.Endpoints()[1], "relay": s.startRelay("relay")} {
		for wayName, way := range map[string]wayIn{"native": byNative, "gRPC": byGRPC, "gateway": byGateway} {
			for name, c := range cases {
				for _, a := range attempts("alice/key", int64(lease.ID)) {
					err := askUntilSure(ctx, way, endpoint, s.guest, c.token, a)
					says(t, strings.Join([]string{place, wayName, name, a.name}, ", "), err, c.want)
				}
			}
		}
	}
}

func TestNoTokenOutlivesARestore(t *testing.T) {
	t.Parallel()
	signer, ctx := issue(t, newAuthority(t), "signer"), patient(t)
	for _, kind := range []string{"--auth-token=simple", jwtFlag(signer)} {
		c := localtest.Start(t, 1, "--bcrypt-cost=4", kind)
		cli := connect(t, c.Endpoints()...)
		must(t, failure(cli.UserAdd(ctx, "root", "root")))
		must(t, failure(cli.UserGrantRole(ctx, "root", "root")))
		must(t, failure(cli.AuthEnable(ctx)))
		file := filepath.Join(t.TempDir(), "backup")
		snapshotJSON(t, "save", file, endpointsFlag(c), "--user=root:root")
		var old []string
		for range 2 {
			tokens := rootsTokens(t, c, signer)
			must(t, c.Restart(0))
			eventually(t, func() error { return putWith(t, c, tokens[0]) })
			says(t, "after a restart", putWith(t, c, tokens[len(tokens)-1]), "")
			old = append(old, tokens...)
			c = localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", file} }, kind)
			for _, token := range old {
				says(t, "after a restore", putWith(t, c, token), badToken)
			}
		}
	}
}

// rootsTokens returns a login's token and, if that is a JWT, one that is signed elsewhere.
func rootsTokens(t *testing.T, c *local.Cluster, signer pki.Certificate) []string {
	users := pb.NewAuthClient(connectGRPC(t, c.Endpoints()[0]))
	login, err := users.Authenticate(patient(t), &pb.AuthenticateRequest{Name: "root", Password: "root"})
	must(t, err)
	if !strings.Contains(login.Token, ".") {
		return []string{login.Token}
	}
	status, err := users.AuthStatus(patient(t), new(pb.AuthStatusRequest))
	must(t, err)
	return []string{login.Token, signJWT(t, signer, "root", status.AuthRevision)}
}

func putWith(t *testing.T, c *local.Cluster, token string) error {
	kv := pb.NewKVClient(connectGRPC(t, c.Endpoints()[0]))
	return failure(kv.Put(metadata.AppendToOutgoingContext(patient(t), "token", token), &pb.PutRequest{Key: []byte("key")}))
}
