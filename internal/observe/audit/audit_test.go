//go:build linux

package audit

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
)

type withoutUsers struct{}

func (withoutUsers) RecentAuth() *auth.State                    { return nil }
func (withoutUsers) Status() (*service.Status, <-chan struct{}) { return new(service.Status), nil }
func (withoutUsers) Resolve(credential []byte) []byte           { return credential }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, path string, prefixes ...string) (*Log, *Auditor) {
	l, err := Open(Config{Path: path, Prefixes: prefixes}, "m", slog.New(slog.DiscardHandler))
	must(t, err)
	return l, l.Auditor(withoutUsers{}, request.Limits{Bytes: 1 << 20, TxnOps: 128})
}

func newCall(op api.Op, m proto.Message) *service.Call {
	body, _ := proto.Marshal(m)
	from := service.SenderAt(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 9}, []byte{192, 0, 2, 1, 7, 0})
	return &service.Call{Command: &api.Command{Op: op, Body: body}, From: from, Done: func(service.Answer) {}}
}

func run(a *Auditor, call *service.Call, answer service.Answer) {
	a.Track(call)
	call.Done(answer)
}

// readUntilStop returns the lines after the Start.
func readUntilStop(t *testing.T, r io.Reader) (lines []Line) {
	for decoder := json.NewDecoder(r); ; {
		var line Line
		switch must(t, decoder.Decode(&line)); line.Action {
		case "Start":
		case "Stop":
			return lines
		default:
			lines = append(lines, line)
		}
	}
}

func put(key string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: make([]byte, 100)}}}
}

func TestPrefixesOverlapRanges(t *testing.T) {
	p := newPrefixes([]string{"d/x", "d/", "b/"})
	for keys, want := range map[[2]string]bool{
		{"b/"}: true, {"b/1"}: true, {"d/y"}: true, {"b"}: false, {"b0"}: false, {"e"}: false,
		{"a", "b/"}: false, {"a", "b/\x00"}: true, {"a", "z"}: true, {"b0", "d/"}: false, {"c", "\x00"}: true, {"d0", "\x00"}: false,
	} {
		if got := p.overlap([]byte(keys[0]), []byte(keys[1])); got != want {
			t.Errorf("%q: %v", keys, got)
		}
	}
	if !newPrefixes([]string{"", "a"}).overlap([]byte("z"), nil) {
		t.Error("the empty prefix does not have every key")
	}
}

func TestAnUnknownOutcomeListsBothBranches(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	l, a := open(t, path, "in/")
	long := "in/" + strings.Repeat("k", textBytes)
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{put("out"), put(`in/\...`)}, Failure: []*pb.RequestOp{put(long)}}
	run(a, newCall(api.Op_OP_TXN, txn), service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
	run(a, newCall(api.Op_OP_TXN, txn), service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown})
	l.Close()
	text, err := os.ReadFile(path)
	must(t, err)
	got := readUntilStop(t, strings.NewReader(string(text)))
	want := []Line{{
		Time: got[0].Time, Member: "m", Action: "Txn", Client: "192.0.2.1:7", Relay: "127.0.0.1", Outcome: Unknown, Error: "etcdserver: request timed out",
		Changes: []Change{{Op: "put", Key: `in/\\...`}, {Op: "put", Key: long[:textBytes] + `\...`}},
	}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the log is %s", text)
	}
}

// A pipe without a reader hangs its opening for good.
func TestAHungFileHoldsUpNothingAndFloodsLeaveACountedGap(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	l, a := open(t, path, "in/")
	const flood, changes = 30_000, 100
	for i := range flood {
		run(a, newCall(api.Op_OP_AUTH_ROLE_ADD, &pb.AuthRoleAddRequest{Name: "r"}), service.Answer{Err: rpctypes.ErrGRPCPermissionDenied})
		run(a, newCall(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("in/")}), service.Answer{})
		if i >= flood-changes {
			run(a, newCall(api.Op_OP_AUTH_ROLE_ADD, &pb.AuthRoleAddRequest{Name: "r"}), service.Answer{})
		}
	}
	l.Close()

	pipe, err := os.Open(path)
	must(t, err)
	defer pipe.Close()
	written, lost := map[string]uint64{}, map[string]uint64{}
	for _, line := range readUntilStop(t, bufio.NewReader(pipe)) {
		written[line.Action+" "+string(line.Outcome)]++
		for class, n := range line.Lost {
			lost[class] += n
		}
	}
	var figures service.Figures
	a.AddFigures(&figures)
	if written["RoleAdd ok"] != changes || written["RoleAdd denied"]+lost["denials"] != flood || written["Put ok"]+lost["writes"] != flood ||
		len(lost) != 2 || figures.LostAuditLines != lost["denials"]+lost["writes"] {
		t.Errorf("written %v, lost %v, and the metric is %d", written, lost, figures.LostAuditLines)
	}
}

func TestLinesWaitForAFullDisk(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	path := filepath.Join(dir, "log")
	must(t, os.Symlink("/dev/full", path))
	failures, report := io.Pipe()
	l, err := Open(Config{Path: path}, "m", slog.New(slog.NewTextHandler(report, nil)))
	must(t, err)
	l.add(administration, &Line{Action: "Kept"})
	if said, _ := bufio.NewReader(failures).ReadString('\n'); !strings.Contains(said, "no space left") {
		t.Errorf("the full disk was reported as %q", said)
	}
	must(t, failures.Close())
	must(t, os.Remove(path))
	l.Close()
	<-l.done
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	if lines := readUntilStop(t, file); len(lines) != 2 || lines[0].Action != "Reopen" || lines[1].Action != "Kept" {
		t.Errorf("the lines are %+v", lines)
	}
}

func TestATornLineIsEndedAndAnEmptiedFileIsMarked(t *testing.T) {
	f := &file{path: filepath.Join(t.TempDir(), "log"), encode: func(l ...*Line) []byte { return []byte(l[0].Action + "\n") }}
	defer f.close()
	for _, c := range [][2]string{{`{"ti`, "{\"ti\nGap\nline\n"}, {"", "Reopen\nline\n"}} {
		must(t, os.WriteFile(f.path, []byte(c[0]), 0o600))
		must(t, f.write([]byte("line\n")))
		if text, _ := os.ReadFile(f.path); string(text) != c[1] {
			t.Errorf("the file has %q, want %q", text, c[1])
		}
	}
}

func TestDenialsAreHeldToTheirRate(t *testing.T) {
	l, now := new(Log), time.Unix(1, 0)
	for _, want := range []int{queueBytes/lineBytes + 1, denialsASecond, denialsASecond} {
		got := 0
		for l.admitDenial(lineBytes, now) {
			got++
		}
		if now = now.Add(time.Second); got != want {
			t.Errorf("%d denials passed in a second, want %d", got, want)
		}
	}
}

func TestEveryOperationCanBeDescribed(t *testing.T) {
	for number := range int32(300) {
		for _, body := range []string{"", "\xff\xff", "\x0a\x01x\x12\x01y"} {
			if line := (&Auditor{limits: request.Limits{Bytes: 100, TxnOps: 1}}).describe(&api.Command{Op: api.Op(number), Body: []byte(body)}); line.Action == "" {
				t.Errorf("operation %d has no name", number)
			}
		}
	}
}

// BenchmarkOutsideThePrefixes is all that the audit log adds to a write that gets no line.
func BenchmarkOutsideThePrefixes(b *testing.B) {
	var many []string
	for i := range 1000 {
		many = append(many, fmt.Sprintf("/registry/team-%d/", i))
	}
	l, on := open(b, filepath.Join(b.TempDir(), "log"), many...)
	defer l.Close()
	op := put("/registry/team-5x/pods/a")
	swap := &pb.TxnRequest{Compare: []*pb.Compare{{Key: op.GetRequestPut().Key}}, Success: []*pb.RequestOp{op}}
	for name, c := range map[string]struct {
		auditor *Auditor
		call    *service.Call
	}{"off": {nil, newCall(api.Op_OP_PUT, op.GetRequestPut())}, "put": {on, newCall(api.Op_OP_PUT, op.GetRequestPut())}, "txn": {on, newCall(api.Op_OP_TXN, swap)}} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run(c.auditor, c.call, service.Answer{})
			}
		})
	}
}
