package tools

import (
	"context"
	"flag"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

func documentation(t *testing.T) string {
	t.Parallel()
	text, err := os.ReadFile("../../docs/etcd.md")
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEveryFlagOfEtcdIsDocumented(t *testing.T) {
	_, table, _ := strings.Cut(documentation(t), "| Flags | Here |")
	var flags flag.FlagSet
	embed.NewConfig().AddFlags(&flags)
	flags.VisitAll(func(f *flag.Flag) {
		if !strings.Contains(table, "`--"+f.Name+"`") {
			t.Errorf("--%s is missing from internal/node/etcdflags", f.Name)
		}
	})
}

func TestEveryCallOfEtcdIsDocumented(t *testing.T) {
	text := documentation(t)
	if target.IsControl() {
		t.Skip("the table is of Steadyhand")
	}
	conn := target.Stock.Connect(t, target.Steadyhand(t, target.Options{})).ActiveConnection()
	for _, file := range []protoreflect.FileDescriptor{
		new(pb.PutRequest).ProtoReflect().Descriptor().ParentFile(),
		new(v3lockpb.LockRequest).ProtoReflect().Descriptor().ParentFile(),
		new(v3electionpb.LeaderKey).ProtoReflect().Descriptor().ParentFile(),
	} {
		for i := range file.Services().Len() {
			methods := file.Services().Get(i).Methods()
			for j := range methods.Len() {
				m := methods.Get(j)
				row := regexp.MustCompile(`(?m)^\|[^|]*\|[^|]*\b` + string(m.Name()) + `\b[^|]*\| (.*)\|$`).FindStringSubmatch(text)
				expected := row != nil && strings.HasPrefix(row[1], "Refused")
				if refused := isRefused(t.Context(), conn, m, expected); row == nil || refused != expected {
					t.Errorf("%s (refused: %t) has this in docs/etcd.md: %q", m.FullName(), refused, row)
				}
			}
		}
	}
}

// isRefused sends an empty request. A call that waits, as a watch or a campaign may, is implemented.
func isRefused(ctx context.Context, conn *grpc.ClientConn, m protoreflect.MethodDescriptor, expected bool) bool {
	timeout := patience
	if !expected {
		timeout = 2 * time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/"+string(m.Parent().FullName())+"/"+string(m.Name()))
	if err == nil {
		_ = stream.SendMsg(new(emptypb.Empty)) // RecvMsg reports a failure.
		err = stream.RecvMsg(new(emptypb.Empty))
	}
	return status.Code(err) == codes.Unimplemented
}
