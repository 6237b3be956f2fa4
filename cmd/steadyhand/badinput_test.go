package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// serveAnywhere is a serve command on ports that are sure to be free.
func serveAnywhere(flags ...string) []string {
	args := []string{"serve"}
	for _, flag := range []string{"--listen-client-urls", "--listen-peer-urls"} {
		if !slices.Contains(flags, flag) {
			args = append(args, flag, "http://127.0.0.1:0")
		}
	}
	return append(args, flags...)
}

func TestBadFlags(t *testing.T) {
	for flags, want := range map[string]string{
		"--no-such-flag":                     "unknown flag: --no-such-flag",
		"stray":                              `unknown command "stray"`,
		"--log-level loud":                   "--log-level must be",
		"--initial-cluster-state old":        "must be new or existing",
		"--history-bytes lots":               "--history-bytes",
		"--quota-backend-bytes -1x":          "is not a size",
		"--listen-client-urls localhost":     "--listen-client-urls: \"localhost\" is not of the form",
		"--listen-client-urls https://a:1":   "needs --cert-file",
		"--advertise-client-urls http://a":   "--advertise-client-urls",
		"--initial-cluster default":          "is not name=URL",
		"--initial-cluster other=http://a:1": `--name "default" is not in --initial-cluster`,
		"--data-dir " + os.DevNull:           "not a directory",

		"--initial-cluster default=http://a:1,b=http://b:1,c=http://c:1,d=http://d:1,e=http://e:1,f=http://f:1,g=http://g:1,h=http://h:1": "at most 7",
		"--initial-cluster default=http://a:1,b=http://a:1,c=http://c:1":                                                                  "both have the address a:1",
		"--initial-cluster default=http://a:1 --initial-advertise-peer-urls http://b:1":                                                   "--initial-advertise-peer-urls has http://b:1",
	} {
		mustRefuse(t, want, serveAnywhere(strings.Fields(flags)...)...)
	}
	mustRefuse(t, "--endpoints is empty", "status", "--endpoints", "")
	mustRefuse(t, "--timeout must be positive", "accept-risk", "--timeout", "0")
	if runtime.GOOS == "linux" {
		mustRefuse(t, "add --stock-client", "lab", "run", "--server", "/usr/bin/etcd")
	}

	t.Setenv("ETCD_HISTORY_BYTES", "lots")
	mustRefuse(t, "ETCD_HISTORY_BYTES", serveAnywhere()...)
}

func TestAPortInUse(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer taken.Close()
	for _, flag := range []string{"--listen-client-urls", "--listen-peer-urls"} {
		want := fmt.Sprintf("%s: listen tcp %s: bind: address already in use", flag, taken.Addr())
		mustRefuse(t, want, serveAnywhere(flag, "http://"+taken.Addr().String())...)
	}
}

func TestAFolderInUseOrOfAnotherIsRefused(t *testing.T) {
	c := localtest.Start(t, 3)
	check := plant(t, c)
	var members []string
	for _, m := range inspect(t, c, 0).Members {
		members = append(members, m.Name+"="+m.PeerUrls[0])
	}
	onFirstFolder := func(name string) []string {
		return serveAnywhere("--name", name, "--data-dir", c.DataDir(0), "--initial-cluster", strings.Join(members, ","))
	}
	mustRefuse(t, "locked by another process", onFirstFolder(c.Name(0))...)

	c.Kill(0)
	before := contents(t, c.DataDir(0))
	mustRefuse(t, "belongs to another replica", onFirstFolder(c.Name(1))...)
	if !bytes.Equal(before, contents(t, c.DataDir(0))) {
		t.Error("a refused folder was changed")
	}
	must(t, c.Restart(0))
	check()
}

func contents(t *testing.T, dir string) (all []byte) {
	files, err := os.ReadDir(dir)
	must(t, err)
	for _, f := range files {
		data, err := os.ReadFile(dir + "/" + f.Name())
		must(t, err)
		all = append(append(all, f.Name()...), data...)
	}
	return all
}

// readToEnd returns what a replica sends before it hangs up, which it must.
func readToEnd(t *testing.T, conn net.Conn) string {
	t.Helper()
	data, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection was left open")
	}
	return string(data)
}

var garbage = bytes.Repeat([]byte{0xff}, 64)

func TestGarbageOnThePeerPort(t *testing.T) {
	c := localtest.Start(t, 3)
	check := plant(t, c)
	s := inspect(t, c, 0)
	self, other := s.Members[0], s.Members[1]
	address := strings.TrimPrefix(self.PeerUrls[0], "http://")
	const preface = "steadyp" + string(rune(version.Peer))
	frame := func(message []byte) []byte {
		return append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...)
	}
	hello := func(cluster, from, to uint64) []byte {
		message, err := (&wire.Hello{
			ClusterId: cluster, From: from, To: to, ClientUrls: other.ClientUrls, OldestVersion: version.Oldest, NewestVersion: version.Newest,
		}).MarshalVT()
		must(t, err)
		return append([]byte(preface), frame(message)...)
	}
	welcome := hello(s.ClusterId, other.Id, self.Id)
	impossible, err := (&wire.Message{Raft: &wire.Raft{Type: 3, Term: 1<<64 - 1}}).MarshalVT()
	must(t, err)
	future, err := (&wire.Hello{
		ClusterId: s.ClusterId, From: other.Id, To: self.Id, OldestVersion: version.Newest + 1, NewestVersion: version.Newest + 1,
	}).MarshalVT()
	must(t, err)
	ownRange, err := (&wire.Hello{OldestVersion: version.Oldest, NewestVersion: version.Newest}).MarshalVT()
	must(t, err)
	unknown := []byte{0xf8, 0x7f, 1} // a field that no version has

	for _, bad := range []struct {
		data []byte
		want string
	}{
		{garbage, ""},
		{append([]byte(preface), garbage...), ""},
		{hello(s.ClusterId+1, other.Id, self.Id), "needs the same --initial-cluster"},
		{hello(s.ClusterId, other.Id, other.Id), "but this address is member"},
		{hello(s.ClusterId, 42, self.Id), "2a is not a peer"},
		{append([]byte(preface), frame(future)...), string(ownRange)},
		{slices.Concat(welcome, garbage[:4]), ""}, // a frame of 4 GiB
		{slices.Concat(welcome, frame(nil), frame(unknown), frame(impossible), frame(garbage)), ""},
	} {
		if answer := readToEnd(t, dial(t, address, bad.data)); !strings.Contains(answer, bad.want) {
			t.Errorf("sent %q, got %q, want %q", bad.data, answer, bad.want)
		}
	}
	eventually(t, func() error {
		if !strings.Contains(c.Log(0), "not Steadyhand's peer protocol") {
			return errors.New("the log does not mention the garbage")
		}
		return nil
	})
	check()
}

func TestGarbageOnTheClientPort(t *testing.T) {
	c := localtest.Start(t, 1)
	check := plant(t, c)
	native := func(size uint32, kind api.Kind, message []byte) []byte {
		return append(append(binary.BigEndian.AppendUint32([]byte(api.Preface), size), byte(kind)), message...)
	}
	for _, bad := range []struct {
		data []byte
		want string
	}{
		{slices.Concat(garbage, []byte("\r\n\r\n")), "400 Bad Request"},
		{slices.Concat([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), garbage), ""},
		{native(api.MaxClientFrameBytes+1, api.Kind_KIND_REQUEST, nil), "frame too large"},
		{native(64, api.Kind_KIND_REQUEST, garbage), "bad frame of kind KIND_REQUEST"},
		{native(0, 99, nil), "no such kind"},
	} {
		if answer := readToEnd(t, dial(t, c.Endpoints()[0], bad.data)); !strings.Contains(answer, bad.want) {
			t.Errorf("sent %q, got %q, want %q", bad.data, answer, bad.want)
		}
	}
	check()
}

func TestBadAndUnimplementedCalls(t *testing.T) {
	c := localtest.Start(t, 1)
	check := plant(t, c)
	ctx, endpoint := patient(t), c.Endpoints()[0]
	conn := connectGRPC(t, endpoint)
	put := func(bytes int) error {
		_, err := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("planted"), Value: make([]byte, bytes)})
		return err
	}
	if err := put(service.DefaultRequestBytes + 1); !errors.Is(err, rpctypes.ErrGRPCRequestTooLarge) {
		t.Errorf("a put a little too large: %v", err)
	}
	if err := put(2 * service.DefaultRequestBytes); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("a put much too large: %v", err)
	}
	for _, method := range []string{"/etcdserverpb.Auth/NoSuchCall", "/no.Such/Call"} {
		err := conn.Invoke(ctx, method, new(pb.StatusRequest), new(pb.StatusResponse))
		if status.Code(err) != codes.Unimplemented || !strings.Contains(err.Error(), method+" is not implemented") {
			t.Errorf("%s: %v", method, err)
		}
	}
	resp, err := http.Post("http://"+endpoint+"/v2/keys/a", "application/json", strings.NewReader("{}"))
	must(t, err)
	resp.Body.Close()
	if resp.StatusCode != http.StatusNotImplemented {
		t.Errorf("the v2 API: %s", resp.Status)
	}

	for want, command := range map[codes.Code]*api.Command{
		codes.Unimplemented:   {Op: 99},
		codes.InvalidArgument: {Op: api.Op_OP_PUT, Body: garbage},
	} {
		request := api.AppendFrame([]byte(api.Preface), api.Kind_KIND_REQUEST, &api.Request{Id: 1, Command: command})
		if err := nativeAnswer(t, dial(t, endpoint, request)).Failure.Err(); status.Code(err) != want {
			t.Errorf("native operation %v: %v, want %v", command.Op, err, want)
		}
	}
	check()
}

func nativeAnswer(t *testing.T, conn net.Conn) *api.Answer {
	for frames := api.NewFrameReader(conn, api.MaxServerFrameBytes); ; {
		kind, message, err := frames.Next()
		if must(t, err); kind == api.Kind_KIND_ANSWER {
			answer := new(api.Answer)
			must(t, answer.UnmarshalVTUnsafe(message))
			return answer
		}
	}
}
