package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// A secured cluster has TLS everywhere, from one CA, and authentication on.
type secured struct {
	*local.Cluster
	t       *testing.T
	ca      *pki.Authority
	replica pki.Certificate
	root    *clientv3.Client
	guest   *tls.Config // its certificate is good, but names no user
}

func newAuthority(t *testing.T) *pki.Authority {
	ca, err := pki.New(t.TempDir())
	must(t, err)
	return ca
}

func issue(t *testing.T, ca *pki.Authority, name string, hosts ...string) pki.Certificate {
	cert, err := ca.Issue(name, hosts...)
	must(t, err)
	return cert
}

func startSecured(t *testing.T, replicas int, flags ...string) *secured {
	return startSecuredWith(t, local.Config{Replicas: replicas, Flags: flags})
}

func startSecuredWith(t *testing.T, cfg local.Config) *secured {
	s := &secured{t: t, ca: newAuthority(t)}
	s.replica, s.guest = issue(t, s.ca, "replica", "127.0.0.1"), s.as("guest")
	revoked, err := s.ca.Revoke()
	must(t, err)
	cfg.TLS = s.as("root")
	cfg.Flags = append([]string{
		"--cert-file", s.replica.CertFile, "--key-file", s.replica.KeyFile, "--trusted-ca-file", s.ca.File, "--client-cert-auth",
		"--peer-cert-file", s.replica.CertFile, "--peer-key-file", s.replica.KeyFile, "--peer-trusted-ca-file", s.ca.File,
		"--client-crl-file", revoked, "--bcrypt-cost", "4", "--keep-stock-clients",
	}, cfg.Flags...)
	s.Cluster = localtest.StartWith(t, cfg)
	s.root = s.connect(client.New, clientv3.Config{TLS: s.as("root")})
	s.do(s.root.UserAdd(patient(t), "root", "root's password"))
	s.do(s.root.UserGrantRole(patient(t), "root", "root"))
	s.do(s.root.AuthEnable(patient(t)))
	s.settle()
	return s
}

func (s *secured) do(_ any, err error) { s.t.Helper(); must(s.t, err) }

// settle has every replica apply what has been answered, since watches are checked against its own state.
func (s *secured) settle() { must(s.t, s.WaitServing(patient(s.t))) }

func (s *secured) as(name string) *tls.Config { return s.ca.Trusting(issue(s.t, s.ca, name)) }

func (s *secured) connect(open func(clientv3.Config) (*clientv3.Client, error), cfg clientv3.Config) *clientv3.Client {
	s.t.Helper()
	if cfg.Logger = zap.NewNop(); cfg.Endpoints == nil {
		cfg.Endpoints = s.Endpoints()
	}
	cli, err := open(cfg)
	must(s.t, err)
	s.t.Cleanup(func() { cli.Close() })
	return cli
}

// addUser makes a user, whose password is its name, and who may use the keys under its name and a slash.
func (s *secured) addUser(name string) (token string) {
	s.t.Helper()
	ctx := patient(s.t)
	s.do(s.root.UserAdd(ctx, name, name))
	s.do(s.root.RoleAdd(ctx, name))
	s.do(s.root.RoleGrantPermission(ctx, name, name+"/", name+"0", clientv3.PermissionType(clientv3.PermReadWrite)))
	s.do(s.root.UserGrantRole(ctx, name, name))
	resp, err := s.root.Authenticate(ctx, name, name)
	must(s.t, err)
	s.settle()
	return resp.Token
}

// An attempt is a call that needs the right to some key. It has a form for each way in.
type attempt struct {
	name         string
	method, path string
	request      proto.Message
	native       func(context.Context, *clientv3.Client) error
}

func failure[R any](_ R, err error) error { return err }

func attempts(key string, lease int64) []attempt {
	k, id := []byte(key), clientv3.LeaseID(lease)
	put := &pb.PutRequest{Key: k}
	return []attempt{
		{"put", "KV/Put", "kv/put", put, func(ctx context.Context, c *clientv3.Client) error { return failure(c.Put(ctx, key, "")) }},
		{"get", "KV/Range", "kv/range", &pb.RangeRequest{Key: k},
			func(ctx context.Context, c *clientv3.Client) error { return failure(c.Get(ctx, key)) }},
		{"serializable get", "KV/Range", "kv/range", &pb.RangeRequest{Key: k, Serializable: true},
			func(ctx context.Context, c *clientv3.Client) error {
				return failure(c.Get(ctx, key, clientv3.WithSerializable()))
			}},
		{"delete", "KV/DeleteRange", "kv/deleterange", &pb.DeleteRangeRequest{Key: k},
			func(ctx context.Context, c *clientv3.Client) error { return failure(c.Delete(ctx, key)) }},
		{"txn", "KV/Txn", "kv/txn", &pb.TxnRequest{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}},
			func(ctx context.Context, c *clientv3.Client) error {
				return failure(c.Txn(ctx).Else(clientv3.OpPut(key, "")).Commit())
			}},
		{"watch", "Watch/Watch", "watch", &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: k}}},
			func(ctx context.Context, c *clientv3.Client) error {
				first := <-c.Watch(ctx, key, clientv3.WithCreatedNotify())
				return first.Err()
			}},
		{"renew", "Lease/LeaseKeepAlive", "lease/keepalive", &pb.LeaseKeepAliveRequest{ID: lease},
			func(ctx context.Context, c *clientv3.Client) error { return failure(c.KeepAliveOnce(ctx, id)) }},
		{"lease's keys", "Lease/LeaseTimeToLive", "lease/timetolive", &pb.LeaseTimeToLiveRequest{ID: lease, Keys: true},
			func(ctx context.Context, c *clientv3.Client) error {
				return failure(c.TimeToLive(ctx, id, clientv3.WithAttachedKeys()))
			}},
	}
}

// A wayIn makes an attempt once, on a new connection.
type wayIn func(ctx context.Context, endpoint string, config *tls.Config, token string, a attempt) error

func byNative(ctx context.Context, endpoint string, config *tls.Config, token string, a attempt) error {
	if _, err := client.Inspect(ctx, endpoint, config); err != nil { // A client would go on dialling.
		return err
	}
	cli, err := client.New(clientv3.Config{Endpoints: []string{endpoint}, TLS: config, Token: token, Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer cli.Close()
	return a.native(ctx, cli)
}

func byGRPC(ctx context.Context, endpoint string, config *tls.Config, token string, a attempt) error {
	conn, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	if err != nil {
		return err
	}
	defer conn.Close()
	if token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "token", token)
	}
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/etcdserverpb."+a.method)
	if err != nil {
		return err
	}
	_ = stream.SendMsg(a.request) // RecvMsg has the error.
	if a.name != "watch" {
		return stream.RecvMsg(new(pb.LeaseRevokeResponse)) // which has only a header
	}
	var first pb.WatchResponse
	if err := stream.RecvMsg(&first); err != nil || !first.Canceled {
		return err
	}
	return errors.New(first.CancelReason)
}

func byGateway(ctx context.Context, endpoint string, config *tls.Config, token string, a attempt) error {
	body, _ := protojson.Marshal(a.request)
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+endpoint+"/v3/"+a.path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if token != "" {
		req.Header.Set("Authorization", token)
	}
	resp, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	var first json.RawMessage
	if err := json.NewDecoder(resp.Body).Decode(&first); err != nil {
		return err
	}
	if text := string(first); resp.StatusCode != http.StatusOK || strings.Contains(text, `"error"`) || strings.Contains(text, "cancel_reason") {
		return fmt.Errorf("%s: %s", resp.Status, text)
	}
	return nil
}

// says requires an error with some text, or none if that is empty.
func says(t *testing.T, what string, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%s: got %v, want %q", what, err, want)
	}
}

// A supervisor that restarted the survivors of an outage would leave none of them confirmed.
func TestAReplicaWithUsersIsAliveWithoutAQuorum(t *testing.T) {
	s := startSecured(t, 3)
	s.Kill(1)
	s.Kill(2)
	web := http.Client{Transport: &http.Transport{TLSClientConfig: s.guest, DisableKeepAlives: true}}
	for _, probe := range []string{"/livez", "/health?serializable=true"} {
		resp, err := web.Get("https://" + s.Endpoints()[0] + probe)
		must(t, err)
		if resp.Body.Close(); resp.StatusCode != http.StatusOK {
			t.Errorf("%s: %s", probe, resp.Status)
		}
	}
}
