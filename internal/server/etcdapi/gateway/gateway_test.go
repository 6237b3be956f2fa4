package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A fixture is a backend that gives every command one answer, with the servers before it.
type fixture struct {
	service.Backend
	status atomic.Pointer[service.Status]
	answer atomic.Pointer[service.Answer]
	last   atomic.Pointer[api.Command]

	t    *testing.T
	etcd *etcdapi.Server
	http *httptest.Server
}

func (f *fixture) Status() (*service.Status, <-chan struct{}) { return f.status.Load(), nil }

// Party takes every credential but alice's for a stranger's.
func (f *fixture) Tenant(credential []byte, _ share.Tenant) share.Tenant {
	if string(credential) == "alice" {
		return share.User(1)
	}
	return share.Unauthenticated
}

func (f *fixture) Submit(c *service.Call) {
	f.last.Store(c.Command)
	c.Done(*f.answer.Load())
}

// certified makes every connection look as if it had alice's certificate.
type certified struct{ net.Listener }

type certifiedConn struct{ net.Conn }

func (l certified) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return certifiedConn{conn}, err
}

func (c certifiedConn) RemoteAddr() net.Addr {
	return &service.CertifiedAddr{TCPAddr: c.Conn.RemoteAddr().(*net.TCPAddr), Caller: &service.Caller{Certified: []byte("alice")}}
}

func withMemory(messageBytes, callBytes int) func(*etcdapi.Server) {
	return func(s *etcdapi.Server) { s.LimitMemory(messageBytes, callBytes) }
}

// start applies the settings before it serves.
func start(t *testing.T, cfg Config, settings ...func(*etcdapi.Server)) *fixture {
	f, mux := &fixture{t: t}, http.NewServeMux()
	f.status.Store(&service.Status{MemberID: 1, Leader: 1, Serving: true})
	f.answer.Store(new(service.Answer))
	f.etcd = etcdapi.NewServer(f, slog.New(slog.DiscardHandler))
	for _, set := range settings {
		set(f.etcd)
	}
	AddAPI(mux, f.etcd, cfg)
	AddProbes(mux, f)
	f.http = httptest.NewUnstartedServer(mux)
	f.http.Listener, f.http.Config.ConnContext = certified{f.http.Listener}, ConnContext
	f.http.Start()
	t.Cleanup(f.http.Close)
	t.Cleanup(f.etcd.Close)
	return f
}

// expect posts the body, or gets the path if there is none. Headers are "Name: value".
func (f *fixture) expect(code int, text, path, body string, headers ...string) {
	f.t.Helper()
	req, _ := http.NewRequest(http.MethodPost, f.http.URL+path, strings.NewReader(body))
	if body == "" {
		req.Method = http.MethodGet
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		req.Header.Add(name, value)
	}
	resp, err := f.http.Client().Do(req)
	if err != nil {
		f.t.Fatal(err)
	}
	defer resp.Body.Close()
	if got, _ := io.ReadAll(resp.Body); resp.StatusCode != code || !strings.Contains(string(got), text) {
		f.t.Errorf("%s: %s %.200s, want %d and %q", path, resp.Status, got, code, text)
	}
}

func TestEveryCommandCarriesTheCallersCredential(t *testing.T) {
	f := start(t, Config{Enabled: true})
	f.answer.Store(&service.Answer{Err: rpctypes.ErrGRPCPermissionDenied})
	for _, path := range []string{"kv/put", "lease/keepalive", "lock/lock", "lock/unlock", "election/campaign", "election/observe"} {
		for _, headers := range [][]string{nil, {"Authorization: token"}, {"Grpc-Metadata-Token: token"}} {
			f.last.Store(nil)
			f.expect(http.StatusForbidden, "permission denied", "/v3/"+path, `{"lease": 1}`, headers...)
			// A token, even a bad one, takes the certificate's place.
			if got := string(f.last.Load().GetCredential()); got == "" || (got == "alice") != (headers == nil) {
				t.Errorf("%s with %q has the credential %q", path, headers, got)
			}
		}
	}
}

func TestRefusals(t *testing.T) {
	f := start(t, Config{Enabled: true, Origins: []string{"https://ours"}})
	f.expect(http.StatusOK, "header", "/v3/kv/put", "{}", "Origin: https://ours")
	f.expect(http.StatusForbidden, "--cors", "/v3/kv/put", "{}", "Origin: https://theirs")
	f.expect(http.StatusBadRequest, "too large", "/v3/kv/put", `{"value": "`+strings.Repeat("A", jsonBytes(2<<20)))
	start(t, Config{Enabled: true, Hosts: []string{"ours"}}).expect(http.StatusMisdirectedRequest, "--host-whitelist", "/v3/kv/put", "{}")
	start(t, Config{}).expect(http.StatusNotFound, "", "/v3/kv/put", "{}")
}

func TestABodyIsReadAsEtcdReadsIt(t *testing.T) {
	f := start(t, Config{Enabled: true})
	value := strings.Repeat("dmFs", 10_000)
	for _, body := range []string{`{"value":"` + value + `"}`, `{"value":"` + value + `"} {"value":""} and more`} {
		f.expect(http.StatusOK, "header", "/v3/kv/put", body)
		if put := new(pb.PutRequest); proto.Unmarshal(f.last.Load().Body, put) != nil || string(put.Value) != strings.Repeat("val", 10_000) {
			t.Errorf("%.20s...%s put %d bytes", body, body[len(body)-20:], len(put.Value))
		}
	}
	f.expect(http.StatusOK, "header", "/v3/lease/leases", " ")
	f.expect(http.StatusBadRequest, "invalid character 'k'", "/v3/kv/put", "{key}")
	f.expect(http.StatusBadRequest, "unexpected EOF", "/v3/kv/put", `{"value":"`+value)
}

func TestAStreamRunsBothWaysUntilTheReplicaSheds(t *testing.T) {
	f := start(t, Config{Enabled: true})
	body, requests := io.Pipe()
	defer requests.Close()
	renew := func() { _, _ = io.WriteString(requests, strings.Repeat(" ", jsonBytes(2<<20)/2)+`{"ID": 1}`) }
	go renew()
	resp, err := f.http.Client().Post(f.http.URL+"/v3/lease/keepalive", "", body)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	answers := bufio.NewScanner(resp.Body)
	expect := func(text string) {
		if !answers.Scan() || !strings.Contains(answers.Text(), text) {
			t.Fatalf("got %q, want %q", answers.Text(), text)
		}
	}
	expect("result")
	for range 3 { // more in all than one message may be
		renew()
		expect("result")
	}
	f.etcd.Adopt(etcdapi.Shedding)
	expect("no connection available")
	f.expect(http.StatusServiceUnavailable, "no connection available", "/v3/kv/put", "{}")
	f.etcd.Adopt(etcdapi.Welcoming)
	f.expect(http.StatusOK, "header", "/v3/kv/put", "{}")
}

func TestAStreamThatIsRefusedDoesNotCutTheNextRequest(t *testing.T) {
	f := start(t, Config{Enabled: true})
	f.etcd.Adopt(etcdapi.Shedding)
	const head = "POST /v3/lease/keepalive HTTP/1.1\r\nHost: h\r\n"
	for _, request := range []string{head + "Content-Length: 2\r\n\r\n{}", head + "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n"} {
		conn, err := net.Dial("tcp", f.http.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		answers := bufio.NewReader(conn)
		for i, open := 0, true; i < 20 && open; i++ {
			_, _ = io.WriteString(conn, request)
			resp, err := http.ReadResponse(answers, nil)
			if err != nil {
				t.Fatalf("request %d: %v", i, err)
			}
			_, _ = io.Copy(io.Discard, resp.Body)
			resp.Body.Close()
			if open = !resp.Close; !open && strings.Contains(request, "Content-Length") {
				t.Error("one renewal cost its connection")
			}
			time.Sleep(time.Millisecond)
		}
	}
}

func TestProbes(t *testing.T) {
	const ok, failed = http.StatusOK, http.StatusServiceUnavailable
	f := start(t, Config{})
	f.answer.Store(&service.Answer{Err: rpctypes.ErrGRPCTimeout})
	f.expect(failed, "timed out", "/health", "")
	f.answer.Store(&service.Answer{Err: rpctypes.ErrGRPCUserEmpty})
	f.expect(ok, `"health":"true"`, "/health", "")

	f.status.Store(&service.Status{Waiting: "catching up"})
	f.expect(ok, "ok", "/livez", "")
	f.expect(failed, "catching up", "/readyz", "")
	f.expect(ok, "true", "/health?serializable=true", "")

	f.status.Store(&service.Status{Serving: true})
	f.expect(failed, "no leader", "/health", "")
	f.expect(ok, "true", "/health?serializable=true", "")
	f.expect(ok, "ok", "/readyz/serializable_read", "")

	f.status.Store(&service.Status{Serving: true, MemberID: 1, Leader: 2, Members: []service.Member{{ID: 1, Slow: "disk", Lasting: true}}})
	f.expect(failed, "[-]not_slow failed: disk", "/readyz?include=not_slow", "")
	f.expect(failed, "[-]not_slow failed: disk", "/readyz/not_slow", "")
	f.expect(ok, "ok", "/readyz", "")
	f.expect(ok, "ok", "/readyz?exclude=not_slow", "")

	f.status.Store(&service.Status{Serving: true, MemberID: 1, Leader: 2, Members: []service.Member{{ID: 1, Learner: true}}})
	f.expect(failed, "[-]non_learner", "/readyz", "")
	f.status.Store(&service.Status{Serving: true, MemberID: 1, Leader: 2, Members: []service.Member{{ID: 1, Learner: true, Standby: true}}})
	f.expect(ok, "ok", "/readyz", "")

	f.status.Store(&service.Status{Serving: true, MemberID: 1, Leader: 2, Stalled: true})
	f.expect(failed, "no write", "/readyz", "")
	f.expect(failed, "no write", "/health", "")
	f.expect(ok, "true", "/health?serializable=true", "")
	f.expect(ok, "ok", "/livez", "")
}

func TestAStuckReplicaIsNotAliveThoughItDoesNotServe(t *testing.T) {
	f := start(t, Config{})
	f.status.Store(&service.Status{Waiting: "catching up", Stuck: true})
	f.expect(http.StatusServiceUnavailable, "stuck", "/livez", "")
	f.expect(http.StatusServiceUnavailable, "stuck", "/health?serializable=true", "")
}

func TestALongRangeIsEncodedWithoutRegrowing(t *testing.T) {
	const most = math.MaxInt64
	want := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 7}, More: true, Count: 5000}
	for i := range 1000 {
		want.Kvs = append(want.Kvs, &mvccpb.KeyValue{Key: fmt.Append(nil, i), Value: make([]byte, 10<<10),
			CreateRevision: most, ModRevision: most, Version: most, Lease: -most})
	}
	encoded, _ := proto.Marshal(want)
	text, err := toJSON(want.ProtoReflect().Descriptor(), encoded, "", "")
	got := new(pb.RangeResponse)
	if err := errors.Join(err, protojson.Unmarshal(text, got)); err != nil || !proto.Equal(got, want) {
		t.Fatalf("%v: %.200s", err, text)
	}
	if cap(text) > len(text)+len(text)/200 {
		t.Errorf("%d bytes lie in a buffer of %d, which must have grown", len(text), cap(text))
	}
}
