package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// A wrongClock is an endpoint at which an archiver finds a replica whose clock is out by offset.
type wrongClock struct {
	endpoint string
	offset   atomic.Int64 // in microseconds
	shifted  atomic.Int64 // how many pieces of the log have had a wrong time
}

func startWrongClock(t *testing.T, replica string) *wrongClock {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	w, conn := &wrongClock{endpoint: listener.Addr().String()}, connectGRPC(t, replica)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, down grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(down)
		up, err := conn.NewStream(down.Context(), &grpc.StreamDesc{ServerStreams: true}, method)
		if err != nil {
			return err
		}
		var message proto.Message = new(emptypb.Empty) // It keeps the fields that it does not know.
		err = errors.Join(down.RecvMsg(message), up.SendMsg(message))
		for err == nil {
			if message = new(emptypb.Empty); method == api.ArchiveLog {
				message = new(api.LogPiece)
			}
			if err = up.RecvMsg(message); err == nil {
				w.shift(message)
				err = down.SendMsg(message)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}))
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return w
}

func (w *wrongClock) shift(message proto.Message) {
	piece, isLog := message.(*api.LogPiece)
	offset := w.offset.Load()
	if !isLog || offset == 0 {
		return
	}
	if piece.CurrentUnixMicros != 0 {
		piece.CurrentUnixMicros += offset
	}
	if piece.After != nil {
		piece.After.UnixMicros += offset
	}
	for _, e := range piece.Entries {
		e.Position.UnixMicros += offset
	}
	w.shifted.Add(1)
}

func awaitBackups(t *testing.T, archiver *daemon, more int) {
	t.Helper()
	want := strings.Count(archiver.log(), "backup stored") + more
	eventually(t, func() error {
		if got := strings.Count(archiver.log(), "backup stored"); got < want {
			return fmt.Errorf("%d backups have been stored, want %d", got, want)
		}
		return nil
	})
}

// B2070
func TestABackupFromAClockThatIsBehindTakesNothingFromThePast(t *testing.T) {
	t.Parallel()
	c, ctx, url := localtest.Start(t, 1), patient(t), t.TempDir()
	cli, clock := connect(t, c.Endpoints()...), startWrongClock(t, c.Endpoints()[0])
	// The log comes from the first endpoint, and so the backups come from the second.
	archiver := startArchiver(t, c, url, "--endpoints", clock.endpoint, "--backup-interval=300ms")
	awaitArchived(t, url)
	must(t, failure(cli.Put(ctx, "key", "early")))
	awaitArchived(t, url)
	before, at := everythingAt(t, cli, 0), "--at="+time.Now().Format(time.RFC3339Nano)
	must(t, failure(cli.Put(ctx, "key", "late")))
	clock.offset.Store((-1000 * time.Hour).Microseconds())
	awaitBackups(t, archiver, 3)
	if archiver.end(syscall.SIGTERM); clock.shifted.Load() == 0 {
		t.Fatal("no backup came from the wrong clock")
	}
	sameKeys(t, "the earlier moment", archivedKeys(t, url, at), before)
}

// B2071
func TestAClockThatWasAheadLeavesNoMarkOnLaterMoments(t *testing.T) {
	t.Parallel()
	c, ctx, url := localtest.Start(t, 1), patient(t), t.TempDir()
	cli, clock := connect(t, c.Endpoints()...), startWrongClock(t, c.Endpoints()[0])
	archiver := startDaemon(t, localtest.Binary(t), "archive", "--endpoints", clock.endpoint, "--to", url, "--flush-interval=100ms", "--backup-interval=300ms", "--timeout=5s")
	awaitArchived(t, url)
	clock.offset.Store((24 * time.Hour).Microseconds())
	must(t, failure(cli.Put(ctx, "key", "early")))
	awaitBackups(t, archiver, 2)
	clock.offset.Store(0)
	must(t, failure(cli.Put(ctx, "key", "late")))
	awaitArchived(t, url)
	at := "--at=" + time.Now().Format(time.RFC3339Nano)
	if spans := awaitArchived(t, url); spans[len(spans)-1].Last.Time.After(time.Now()) {
		t.Errorf("the archive ends in the future: %+v", spans)
	}
	sameKeys(t, "the later moment", archivedKeys(t, url, at), everythingAt(t, cli, 0))
}

// B2072
func TestARevisionHasTheUsersThatWereAddedBeforeTheNext(t *testing.T) {
	t.Parallel()
	c, ctx, url := localtest.Start(t, 1), patient(t), t.TempDir()
	cli := connect(t, c.Endpoints()...)
	startArchiver(t, c, url)
	awaitArchived(t, url)
	put, err := cli.Put(ctx, "key", "kept")
	must(t, err)
	must(t, failure(cli.UserAdd(ctx, "worker", "secret")))
	awaitArchived(t, url)
	keys := everythingAt(t, cli, 0)
	must(t, failure(cli.Put(ctx, "key", "undone")))
	must(t, failure(cli.UserDelete(ctx, "worker")))
	awaitArchived(t, url)
	restored := connect(t, localtest.Found(t, 1, func(int) []string {
		return []string{"snapshot", "restore", "--from", url, fmt.Sprint("--revision=", put.Header.Revision)}
	}).Endpoints()...)
	must(t, failure(restored.UserGet(ctx, "worker")))
	sameKeys(t, "the restored cluster", everythingAt(t, restored, 0), keys)
}

// B2073
func TestAValueThatIsTooLargeToPutBackKeepsNoOtherOut(t *testing.T) {
	t.Parallel()
	const limit, others = 1000, 500
	c, ctx, url := localtest.Start(t, 1, fmt.Sprint("--max-request-bytes=", limit)), patient(t), t.TempDir()
	cli := connect(t, c.Endpoints()...)
	for i := range others {
		must(t, failure(cli.Put(ctx, fmt.Sprint("small/", i), "v")))
	}
	for size := limit; failure(cli.Put(ctx, "large", strings.Repeat("v", size))) != nil; size-- {
	}
	startArchiver(t, c, url)
	revision := fmt.Sprint("--revision=", awaitArchived(t, url)[0].Last.Revision)
	must(t, failure(cli.Delete(ctx, "", clientv3.WithPrefix())))
	mustRefuse(t, `key "large": etcdserver: request is too large`, "archive", "get", "", "--from", url, revision, "--put-back", endpointsFlag(c))
	if got := everythingAt(t, cli, 0); len(got) != others {
		t.Errorf("%d keys were put back, want %d", len(got), others)
	}
}

// B2074
func TestAnArchiverWhoseFolderIsEmptiedTakesANewBackup(t *testing.T) {
	t.Parallel()
	c, parent := localtest.Start(t, 1), t.TempDir()
	cli, url := connect(t, c.Endpoints()...), parent+"/mounted"
	archiver := startArchiver(t, c, url)
	eventually(t, func() error { return logged(archiver.log(), "backup stored") })
	must(t, os.Rename(url, parent+"/unmounted"))
	must(t, failure(cli.Put(patient(t), "key", "v")))
	awaitArchived(t, url)
	must(t, logged(archiver.log(), "is missing"))
	sameKeys(t, "the new archive", archivedKeys(t, url), everythingAt(t, cli, 0))
}
