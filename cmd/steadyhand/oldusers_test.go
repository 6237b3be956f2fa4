package main

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

var shortTokens = []string{"--bcrypt-cost=4", "--auth-token-ttl=5"}

// enableUsers turns authentication on, without TLS. Root calls only one replica.
func enableUsers(t *testing.T, c *local.Cluster, at int) *secured {
	s := &secured{Cluster: c, t: t, root: connect(t, c.Endpoints()...)}
	s.do(s.root.UserAdd(patient(t), "root", "root"))
	s.do(s.root.UserGrantRole(patient(t), "root", "root"))
	s.do(s.root.AuthEnable(patient(t)))
	s.root = s.connect(client.New, clientv3.Config{Endpoints: c.Endpoints()[at : at+1], Username: "root", Password: "root"})
	s.settle()
	return s
}

// addAdministrator is addUser with the root role, and waits for no laggard.
func (s *secured) addAdministrator(name string) (token string) {
	s.do(s.root.UserAdd(patient(s.t), name, name))
	s.do(s.root.UserGrantRole(patient(s.t), name, "root"))
	login, err := s.root.Authenticate(patient(s.t), name, name)
	must(s.t, err)
	return login.Token
}

func showing(t *testing.T, token string) context.Context {
	return metadata.AppendToOutgoingContext(patient(t), rpctypes.TokenFieldNameGRPC, token)
}

// pastExpiry is a time by which a new token has expired, if it is used only at first.
func pastExpiry(token string) time.Time {
	parsed, _ := api.ParseToken([]byte(token))
	return parsed.Expiry().Add(2 * time.Second)
}

func readAs(t *testing.T, kv pb.KVClient, token string) error {
	return failure(kv.Range(showing(t, token), &pb.RangeRequest{Key: []byte("k"), Serializable: true}))
}

func useUntil(t *testing.T, kv pb.KVClient, token string, end time.Time) {
	t.Helper()
	for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		must(t, readAs(t, kv, token))
	}
}

// For all that it knows, the others are running, and have deleted the administrator.
func TestACutOffReplicaShowsAnAdministratorOnlyEarlierCalls(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3, "--bcrypt-cost=4")
	s := enableUsers(t, c, 1)
	s.addAdministrator("ops")
	token, kv := s.addAdministrator("app"), pb.NewKVClient(connectGRPC(t, c.Endpoints()[0]))
	s.do(kv.Put(showing(t, token), &pb.PutRequest{Key: []byte("beforehand"), Value: make([]byte, 1<<20)})) // A costly call is kept for minutes.
	time.Sleep(2 * time.Second)
	s.do(kv.Put(showing(t, token), &pb.PutRequest{Key: []byte("last")}))
	c.Kill(1)
	c.Kill(2)
	eventually(t, func() error {
		_, _ = kv.Range(showing(t, token), &pb.RangeRequest{Key: []byte("afterwards"), Serializable: true})
		stdout, _, _ := steadyhand(t, "top", "--endpoints", c.Endpoints()[0], "--timeout=1m", "--user=ops:ops")
		if strings.Contains(stdout, "afterwards") {
			t.Fatalf("top said %s", stdout)
		}
		return errors.Join(holds(stdout, "beforehand"), holds(stdout, "are withheld"))
	})
	stdout, _, _ := steadyhand(t, "top", "--endpoints", c.Endpoints()[0], "--timeout=1m")
	must(t, holds(stdout, "not root by this replica's users"))
}

// For all that it knows, authentication has been turned on.
func TestTheConsoleOfACutOffReplicaShowsNoLaterKey(t *testing.T) {
	t.Parallel()
	c := localtest.StartWith(t, local.Config{Replicas: 3, Metrics: true, Flags: []string{"--console-shows-keys"}})
	c.Kill(1)
	c.Kill(2)
	kv := pb.NewKVClient(connectGRPC(t, c.Endpoints()[0]))
	console := strings.TrimSuffix(strings.TrimPrefix(c.MetricsURL(0), "http://"), "/")
	eventually(t, func() error {
		_, _ = kv.Range(patient(t), &pb.RangeRequest{Key: []byte("afterwards"), Serializable: true})
		_, page := overHTTP(t, "GET", console+"/activity.json", "")
		if strings.Contains(page, "afterwards") {
			t.Fatalf("the console has %s", page)
		}
		return holds(page, "are withheld")
	})
}

func TestACutOffReplicaDoesNotCallATokenInUseInvalid(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3, shortTokens...)
	s, only := enableUsers(t, c, 1), c.Endpoints()[:1]
	asRoot := clientv3.Config{
		Endpoints: only, Username: "root", Password: "root", DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(allowStaleLogin)},
	}
	byPassword, reader := s.connect(clientv3.New, asRoot), s.connect(clientv3.New, asRoot)
	token := s.addAdministrator("app")
	s.settle()
	fixed := s.connect(clientv3.New, clientv3.Config{Endpoints: only, Token: token})
	healthy, there := pb.NewKVClient(connectGRPC(t, c.Endpoints()[1])), pb.NewKVClient(connectGRPC(t, only[0]))
	must(t, c.Pause(0))
	useUntil(t, healthy, token, pastExpiry(token))
	must(t, errors.Join(c.Pause(1), c.Pause(2), c.Resume(0)))
	isSentElsewhere := func() {
		if err := readAs(t, there, token); grpcstatus.Code(err) != codes.Unavailable {
			t.Fatalf("a read got %v", err)
		}
	}
	isSentElsewhere()
	eventually(t, func() error { // It must log in again, and can once the replica knows that it is cut off.
		return failure(byPassword.MemberList(patient(t), clientv3.WithSerializable()))
	})
	isSentElsewhere()
	says(t, "a read with the fixed token", failure(fixed.Get(patient(t), "k", clientv3.WithSerializable())), "auth store is old")
	s.do(reader.Get(patient(t), "k", clientv3.WithSerializable()))
}

func TestAForwardingReplicaHonoursAnAdministratorWhoIsNewToIt(t *testing.T) {
	var narrow [3]atomic.Bool
	cfg := behindStraits(t, &narrow)
	cfg.Flags = append(cfg.Flags, shortTokens...)
	c := localtest.StartWith(t, cfg)
	leader, err := c.Leader(patient(t))
	must(t, err)
	s, behind := enableUsers(t, c, leader), (leader+1)%3
	narrow[behind].Store(true)
	outrunTail(t, s.root)
	awaitLogLine(t, c, behind, "is forwarding")
	token, conn := s.addAdministrator("ops"), connectGRPC(t, c.Endpoints()[behind])
	useUntil(t, pb.NewKVClient(conn), token, pastExpiry(token))

	maintenance := pb.NewMaintenanceClient(conn)
	backup, err := maintenance.Snapshot(showing(t, token), &pb.SnapshotRequest{})
	must(t, err)
	for _, err := range []error{failure(backup.Recv()), failure(maintenance.MoveLeader(showing(t, token), &pb.MoveLeaderRequest{TargetID: 1}))} {
		if grpcstatus.Code(err) != codes.Unavailable {
			t.Errorf("got %v, and want to be sent elsewhere", err)
		}
	}
}

func TestAWatchOfThisModulesClientKeepsItsContextsTokenAlive(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 1, shortTokens...)
	s, cli := enableUsers(t, c, 0), connect(t, c.Endpoints()...)
	closed, open := s.addAdministrator("closed"), s.addAdministrator("open")
	brief, cancel := context.WithCancel(showing(t, closed))
	for _, ctx := range []context.Context{brief, showing(t, open)} {
		created := <-cli.Watch(ctx, "k", clientv3.WithCreatedNotify())
		must(t, created.Err())
	}
	cancel()
	time.Sleep(9 * time.Second)
	s.do(cli.Get(showing(t, open), "k"))
	says(t, "the token of a watch that has ended", failure(cli.Get(showing(t, closed), "k")), badToken)
}

func TestANativeClientLogsInAgainWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, 3, shortTokens...)
	s := enableUsers(t, c, 0)
	s.addAdministrator("app")
	s.settle()
	cli := s.connect(client.New, clientv3.Config{Endpoints: c.Endpoints()[:1], Username: "app", Password: "app"})
	later, err := cli.Authenticate(patient(t), "app", "app")
	must(t, err)
	c.Kill(1)
	c.Kill(2)
	time.Sleep(time.Until(pastExpiry(later.Token)))
	must(t, failure(cli.Get(patient(t), "k", clientv3.WithSerializable())))
}
