package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/observe/audit"
)

type auditFile string

func newAuditFile(t *testing.T) auditFile {
	return auditFile(filepath.Join(t.TempDir(), "audit.jsonl"))
}

// summaries gives each line as "action user outcome", what it is about, and "relayed" if it was.
func (f auditFile) summaries(t *testing.T) (summaries []string, lines []audit.Line) {
	data, _ := os.ReadFile(string(f)) // The caller finds that its lines are missing.
	for text := range strings.Lines(string(data)) {
		if !strings.HasSuffix(text, "\n") {
			break
		}
		var line audit.Line
		must(t, json.Unmarshal([]byte(text), &line))
		words := []string{line.Action, line.User, string(line.Outcome)}
		for name, value := range line.Details {
			words = append(words, name+"="+value)
		}
		slices.Sort(words[3:])
		for _, c := range line.Changes {
			words = append(words, c.Op, c.Key, c.RangeEnd)
			if c.Deleted != nil {
				words = append(words, fmt.Sprint(*c.Deleted))
			}
		}
		if line.Relay != "" {
			words = append(words, "relayed")
		}
		summaries, lines = append(summaries, strings.Join(strings.Fields(strings.Join(words, " ")), " ")), append(lines, line)
	}
	return summaries, lines
}

func (f auditFile) await(t *testing.T, want string) (line audit.Line) {
	t.Helper()
	eventually(t, func() error {
		summaries, lines := f.summaries(t)
		i := slices.Index(summaries, want)
		if i < 0 {
			return fmt.Errorf("no line %q in:\n%s", want, strings.Join(summaries, "\n"))
		}
		line = lines[i]
		return nil
	})
	return line
}

// startAudited has the replicas share a file, so that a test need not know which one took a call.
func startAudited(t *testing.T) (teams, auditFile) {
	file := newAuditFile(t)
	return startTeams(t, "--audit-log", string(file), "--audit-prefix", "/a/in/", "--audit-prefix", "/b/x,y"), file
}

func TestTheAuditLogHasWritesAndDenialsByEveryRoute(t *testing.T) {
	t.Parallel()
	c, file := startAudited(t)
	ctx := patient(t)
	relay, err := c.StartRelay("relay")
	must(t, err)
	defer relay.Close()
	must(t, relay.WaitServing(ctx))

	for name, route := range map[string]struct {
		open             func(clientv3.Config) (*clientv3.Client, error)
		endpoint, suffix string
	}{
		"native": {client.New, c.Endpoints()[0], ""}, "relayed-native": {client.New, relay.Endpoint(), " relayed"},
		"etcd": {clientv3.New, c.Endpoints()[1], ""}, "relayed-etcd": {clientv3.New, relay.Endpoint(), " relayed"},
	} {
		a, key := c.login(route.open, "a", route.endpoint), "/a/in/"+name
		await := func(format string, args ...any) audit.Line {
			return file.await(t, fmt.Sprintf(format, args...)+route.suffix)
		}
		must(t, failure(a.Put(ctx, "/a/out", "SECRET")))
		lease, err := a.Grant(ctx, 600)
		must(t, err)
		put, err := a.Put(ctx, key+"\n\xff", "SECRET", clientv3.WithLease(lease.ID))
		must(t, err)
		line := await(`Put a ok put %s\n\xff`, key)
		if line.Revision != put.Header.Revision || !strings.HasPrefix(line.Client, "127.") || line.Changes[0].Lease != audit.ID(int64(lease.ID)) {
			t.Errorf("%s: the put at revision %d has the line %+v", name, put.Header.Revision, line)
		}
		must(t, failure(a.Revoke(ctx, lease.ID)))
		await("LeaseRevoke a ok lease=%x", int64(lease.ID))

		inner := clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut(key+"/else", "SECRET")}, []clientv3.Op{clientv3.OpPut(key+"/never2", "")})
		must(t, failure(a.Txn(ctx).If(clientv3.Compare(clientv3.Value(key), "=", "SECRET")).
			Then(clientv3.OpPut(key+"/never", "")).Else(clientv3.OpGet(key), inner).Commit()))
		await("Txn a ok put %s/else", key)
		must(t, failure(a.Delete(ctx, "/a/d"+name, clientv3.WithRange("/a/j"))))
		await("DeleteRange a ok delete /a/d%s /a/j 1", name)

		says(t, name, failure(a.Put(ctx, "/b/"+name, "SECRET")), "permission denied")
		await("Put a denied key=/b/%s", name)
		refusal := <-a.Watch(ctx, "/b/"+name)
		says(t, name, refusal.Err(), "permission denied")
		await("Watch a denied key=/b/%s", name)
		says(t, name, failure(a.UserAdd(ctx, name, "SECRET")), "permission denied")
		await("UserAdd a denied user=%s", name)
		says(t, name, failure(a.MemberRemove(ctx, 7)), "permission denied")
		_, err = route.open(clientv3.Config{Endpoints: []string{route.endpoint}, Username: "b", Password: "SECRET", Logger: zap.NewNop()})
		says(t, name, err, "authentication failed")
		await("Authenticate b denied")
	}
	file.await(t, "MemberRemove a denied relayed")

	post := func(path, token, body string) string {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.Endpoints()[2]+"/v3/"+path, strings.NewReader(body))
		must(t, err)
		request.Header.Set("Authorization", token)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		defer response.Body.Close()
		var login struct{ Token string }
		text, _ := io.ReadAll(response.Body)
		must(t, json.Unmarshal(text, &login))
		return login.Token
	}
	token := post("auth/authenticate", "", `{"name": "b", "password": "b"}`)
	post("kv/put", token, `{"key": "L2IveCx5"}`)
	if line := file.await(t, "Put b ok put /b/x,y"); !strings.HasPrefix(line.Client, "127.") {
		t.Errorf("a JSON call came from %q", line.Client)
	}
	post("kv/range", "SECRET", `{"key": "L2IveCx5"}`)
	file.await(t, "Range denied key=/b/x,y")
	post("auth/authenticate", "", `{"name": "SECRET", "password": "b"}`)
	file.await(t, "Authenticate denied")

	text, err := os.ReadFile(string(file))
	must(t, err)
	for _, unwanted := range []string{"SECRET", token, "/a/out", "never", `\\x00`} {
		if strings.Contains(string(text), unwanted) {
			t.Errorf("the log has %q:\n%s", unwanted, text)
		}
	}
}

// B2332, B2333.
func TestTheAuditLogNamesAnArchiverAndMarksAKeptResult(t *testing.T) {
	t.Parallel()
	c, file := startAudited(t)
	ctx := patient(t)
	for user, outcome := range map[string]string{"root": "ok", "a": "denied"} {
		conn := c.login(clientv3.New, user, c.Endpoints()[0]).ActiveConnection()
		stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, api.ArchiveLog)
		must(t, err)
		_ = stream.SendMsg(new(api.LogRequest)) // A denial may come first.
		if line := file.await(t, "ArchiveLog "+user+" "+outcome); !strings.HasPrefix(line.Client, "127.") {
			t.Errorf("the line is %+v", line)
		}
		_ = conn.Invoke(ctx, api.ArchiveReportTo, new(api.ArchiveReport), new(api.ArchiveReportResponse))
	}
	file.await(t, "ArchiveReport a denied")

	// Only the native protocol lets two different requests have one identity.
	login, err := c.login(clientv3.New, "b", c.Endpoints()[0]).Authenticate(ctx, "b", "b")
	must(t, err)
	known, err := client.Inspect(ctx, c.Endpoints()[0], nil)
	must(t, err)
	send := func(op api.Op, request proto.Message) {
		body, _ := proto.Marshal(request)
		membersTold(t, c.Endpoints()[0], &api.Command{Op: op, Body: body, Credential: []byte(login.Token), Session: 7, Sequence: 1, Born: known.Applied})
	}
	send(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("/b/x")})
	send(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("/a/in/k")})
	if line := file.await(t, "DeleteRange b unknown key=/a/in/k"); !line.Repeated || file.await(t, "Put b ok put /b/x").Repeated {
		t.Errorf("the line is %+v", line)
	}
}

func TestTheAuditLogHasAdministrativeChanges(t *testing.T) {
	t.Parallel()
	c, file := startAudited(t)
	ctx, root := patient(t), c.login(clientv3.New, "root", c.Endpoints()...)
	c.root("quota set /a/ --keys 10")
	c.root("quota remove /a/")
	c.root("snapshot save " + filepath.Join(t.TempDir(), "backup"))
	c.root("member swaps --pause")
	put, err := root.Put(ctx, "k", "v")
	must(t, err)
	must(t, failure(root.Compact(ctx, put.Header.Revision)))
	must(t, failure(root.AlarmDisarm(ctx, &clientv3.AlarmMember{MemberID: 7, Alarm: 1})))
	added, err := root.MemberAddAsLearner(ctx, []string{"http://127.0.0.1:1"})
	must(t, err)
	must(t, failure(root.MemberRemove(ctx, added.Member.ID)))
	says(t, "a missing role", failure(root.RoleDelete(ctx, "nobody")), "not found")

	var leader int
	var next uint64
	for i, endpoint := range c.Endpoints() {
		status, err := root.Status(ctx, endpoint)
		if must(t, err); status.Leader == status.Header.MemberId {
			leader = i
		} else {
			next = status.Header.MemberId
		}
	}
	must(t, failure(c.login(clientv3.New, "root", c.Endpoints()[leader]).MoveLeader(ctx, next)))
	must(t, failure(root.UserChangePassword(ctx, "b", "SECRET")))
	must(t, failure(root.AuthDisable(ctx)))

	for _, want := range []string{
		"UserAdd ok user=a", "RoleAdd ok role=a", "UserGrantRole ok role=a user=a", "AuthEnable ok", "AuthDisable root ok",
		"RoleGrantPermission ok key=/a/ permission=READWRITE range_end=/a0 role=a", "UserChangePassword root ok user=b",
		"QuotaSet root ok keys=10 prefix=/a/", "QuotaRemove root ok prefix=/a/", "Snapshot root ok", "Swap root ok paused=true", "RoleDelete root failed role=nobody",
		fmt.Sprint("Compact root ok to_revision=", put.Header.Revision), "Alarm root ok alarm=NOSPACE change=DEACTIVATE member=7",
		"MemberAdd root ok learner=true peer_urls=http://127.0.0.1:1", fmt.Sprintf("MemberRemove root ok member=%x", added.Member.ID),
		fmt.Sprintf("MoveLeader root ok to=%x", next),
	} {
		file.await(t, want)
	}
}

// B2040. The first command lacks its second --user, so its login is taken for the user whose quota it is.
func TestTheAuditLogHasNoPasswordThatWasGivenForAName(t *testing.T) {
	t.Parallel()
	c, file := startAudited(t)
	ctx, root := patient(t), c.login(clientv3.New, "root", c.Endpoints()...)
	steadyhand(t, "quota", "set", "--user", "root:SECRET", "--rate", "5", "--endpoints", c.Endpoints()[0])
	file.await(t, `QuotaSet denied rate=5 user=root:\...`)
	says(t, "a login for a name", client.RemoveQuota(ctx, c.login(client.New, "root", c.Endpoints()...), &api.Quota{User: []byte("root:SECRET")}), "no quota")
	file.await(t, `QuotaRemove root failed user=root:\...`)
	says(t, "a login for a name", failure(root.UserGrantRole(ctx, "a:SECRET", "a")), "not found")
	file.await(t, `UserGrantRole root failed role=a user=a:\...`)

	must(t, failure(root.UserAdd(ctx, "system:node", "SECRET")))
	file.await(t, "UserAdd root ok user=system:node")
	says(t, "a missing role", failure(root.UserGrantRole(ctx, "system:node", "nobody")), "not found")
	file.await(t, "UserGrantRole root failed role=nobody user=system:node")

	text, err := os.ReadFile(string(file))
	if must(t, err); strings.Contains(string(text), "SECRET") {
		t.Errorf("the log has a password:\n%s", text)
	}
}

func TestTheAuditLogHasBackupsAndAnAcceptedRisk(t *testing.T) {
	t.Parallel()
	file := newAuditFile(t)
	c := localtest.Start(t, 3, "--audit-log", string(file))
	for i := range 3 {
		c.PowerOff(i)
	}
	must(t, errors.Join(c.Restart(0), c.RestartWith(1, "--backup-dir", t.TempDir(), "--backup-interval", "1s")))
	eventually(t, func() error { return client.AcceptRiskIn(patient(t), c.Endpoints()[0], c.DataDir(0), nil, "", "") })
	if line := file.await(t, "AcceptRisk ok"); line.Client == "" {
		t.Errorf("the line names no client: %+v", line)
	}
	file.await(t, "ScheduledBackup ok")
}

func TestTheAuditLogNamesTheClientOfAReplicaThatIsBehind(t *testing.T) {
	var narrow [3]atomic.Bool
	cfg, file := behindStraits(t, &narrow), newAuditFile(t)
	cfg.Flags = append(cfg.Flags, "--audit-log", string(file), "--audit-prefix", "/in/")
	c := localtest.StartWith(t, cfg)
	leader, err := c.Leader(patient(t))
	must(t, err)
	behind := (leader + 1) % 3
	narrow[behind].Store(true)
	outrunTail(t, connect(t, c.Endpoints()[leader]))
	awaitLogLine(t, c, behind, "is forwarding")
	must(t, failure(pb.NewKVClient(connectGRPC(t, c.Endpoints()[behind])).Put(patient(t), &pb.PutRequest{Key: []byte("/in/k")})))
	if line := file.await(t, "Put ok put /in/k relayed"); line.Member == c.Name(behind) {
		t.Errorf("the line is %+v", line)
	}
}

// BenchmarkWritesOutsideTheAuditedPrefixes floods three replicas. Run it with -count on a quiet machine.
func BenchmarkWritesOutsideTheAuditedPrefixes(b *testing.B) {
	on := []string{"--audit-log", filepath.Join(b.TempDir(), "audit.jsonl")}
	for i := range 10 {
		on = append(on, fmt.Sprintf("--audit-prefix=/teams/%d/", i))
	}
	for name, flags := range map[string][]string{"off": nil, "on": on} {
		b.Run(name, func(b *testing.B) {
			cli, err := client.New(clientv3.Config{Endpoints: localtest.Start(b, 3, flags...).Endpoints(), Logger: zap.NewNop()})
			if err != nil {
				b.Fatal(err)
			}
			defer cli.Close()
			b.SetParallelism(256)
			b.ResetTimer()
			b.RunParallel(func(next *testing.PB) {
				for next.Next() {
					if _, err := cli.Put(b.Context(), fmt.Sprint("/teams/", rand.IntN(100_000)), "value"); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}

func TestTheAuditLogIsRotatedAndShowsACrash(t *testing.T) {
	t.Parallel()
	file, ctx := newAuditFile(t), patient(t)
	c := localtest.StartWith(t, local.Config{Replicas: 1, Metrics: true, Flags: []string{"--audit-log", string(file)}})
	must(t, pageHas(c.MetricsURL(0)+"/metrics", "steadyhand_audit_lines_lost_total 0"))
	file.await(t, "Start")
	must(t, os.Rename(string(file), string(file)+".1"))
	must(t, failure(connect(t, c.Endpoints()...).RoleAdd(ctx, "r")))
	must(t, c.Roll(ctx, 0))
	want := []string{"Reopen", "RoleAdd ok role=r", "Stop", "Start"}
	has := func() error {
		if got, _ := file.summaries(t); !slices.Equal(got, want) {
			return fmt.Errorf("the lines are %q, want %q", got, want)
		}
		return nil
	}
	eventually(t, has)
	must(t, c.Restart(0))
	want = append(want, "Gap", "Start")
	eventually(t, has)
	if gap := file.await(t, "Gap"); gap.Since.IsZero() || !gap.Since.Before(gap.Time) {
		t.Errorf("the gap is from %v to %v", gap.Since, gap.Time)
	}
}

func TestBadAuditFlagsAreRefused(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for want, flags := range map[string][]string{
		"--audit-log: open " + dir + "/no/file: no such file": {"--audit-log", dir + "/no/file"},
		"is a directory":                   {"--audit-log", dir},
		"may not be empty":                 {"--audit-prefix", ""},
		"--audit-prefix needs --audit-log": {"--audit-prefix", "/a/"},
	} {
		mustRefuse(t, want, append([]string{"serve", flags[0], flags[1]}, "--data-dir", t.TempDir(), "--runtime-dir=",
			"--listen-client-urls", "http://127.0.0.1:0", "--listen-peer-urls", "http://127.0.0.1:0")...)
	}
}
