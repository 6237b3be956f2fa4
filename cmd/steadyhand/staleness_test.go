package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// firstResponse returns the first message of a stream, or the error that came in its place.
func firstResponse[R any](stream interface{ Recv() (R, error) }, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}

func TestAnEmptiedReplicaAnswersNothingUntilItHasCaughtUp(t *testing.T) {
	c := localtest.Start(t, 3, "--keep-stock-clients")
	ctx, endpoint := patient(t), c.Endpoints()[0]
	written, err := connect(t, c.Endpoints()...).Put(ctx, "k", "v")
	must(t, err)
	must(t, errors.Join(c.Pause(1), c.Pause(2), c.Wipe(0), c.Restart(0)))
	// Operators can see the replica, and what it waits for.
	eventually(t, func() error {
		s, err := client.Inspect(ctx, endpoint, nil)
		if err == nil && (s.Serving || s.Waiting == "" || strings.HasPrefix(s.Waiting, "starting")) {
			return errors.New("the replica says " + s.String())
		}
		return err
	})

	conn := connectGRPC(t, endpoint)
	maintenance, kv := pb.NewMaintenanceClient(conn), pb.NewKVClient(conn)
	stale := &pb.RangeRequest{Key: []byte("k"), Serializable: true}
	for name, call := range map[string]func() (any, error){
		"Status":      func() (any, error) { return maintenance.Status(ctx, &pb.StatusRequest{}) },
		"Defragment":  func() (any, error) { return maintenance.Defragment(ctx, &pb.DefragmentRequest{}) },
		"Hash":        func() (any, error) { return maintenance.Hash(ctx, &pb.HashRequest{}) },
		"HashKV":      func() (any, error) { return maintenance.HashKV(ctx, &pb.HashKVRequest{}) },
		"Alarm":       func() (any, error) { return maintenance.Alarm(ctx, &pb.AlarmRequest{}) },
		"Snapshot":    func() (any, error) { return firstResponse(maintenance.Snapshot(ctx, &pb.SnapshotRequest{})) },
		"MemberList":  func() (any, error) { return pb.NewClusterClient(conn).MemberList(ctx, &pb.MemberListRequest{}) },
		"Range":       func() (any, error) { return kv.Range(ctx, stale) },
		"RangeStream": func() (any, error) { return firstResponse(kv.RangeStream(ctx, stale)) },
		"Watch":       func() (any, error) { return firstResponse(pb.NewWatchClient(conn).Watch(ctx)) },
	} {
		resp, err := call()
		if status.Code(err) != codes.Unavailable {
			t.Errorf("%s = %v, %v; want Unavailable", name, resp, err)
		}
	}
	resp, err := http.Post("http://"+endpoint+"/v3/maintenance/status", "application/json", strings.NewReader("{}"))
	must(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	must(t, err)
	if resp.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(text), "is not serving: ") {
		t.Errorf("Status over JSON = %s, %s; want a refusal that gives the reason", resp.Status, text)
	}

	must(t, errors.Join(c.Resume(1), c.Resume(2)))
	var first *pb.StatusResponse
	eventually(t, func() (err error) {
		first, err = maintenance.Status(ctx, &pb.StatusRequest{})
		return err
	})
	if first.Header.Revision < written.Header.Revision {
		t.Errorf("the first Status has revision %d, after a write at %d", first.Header.Revision, written.Header.Revision)
	}
}

func TestStatusIsNoOlderThanTheReplicasLastAnswer(t *testing.T) {
	c := localtest.Start(t, 3, "--keep-stock-clients")
	ctx, conn := patient(t), connectGRPC(t, c.Endpoints()[0])
	for range 50 {
		put, err := pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("k")})
		must(t, err)
		st, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
		must(t, err)
		if st.Header.Revision < put.Header.Revision {
			t.Fatalf("Status has revision %d, after a write at %d", st.Header.Revision, put.Header.Revision)
		}
	}
}

func TestACutOffReplicaDoesNotDecideAComparison(t *testing.T) {
	c, cutOff := startWithValves(t)
	ctx, others := patient(t), connect(t, c.Endpoints()[1:]...)
	_, err := connect(t, c.Endpoints()...).Put(ctx, "owner", "first")
	must(t, err)
	must(t, c.WaitServing(ctx))
	cutOff(0)
	_, err = others.Put(ctx, "owner", "second")
	must(t, err)

	isOwner := clientv3.Compare(clientv3.Value("owner"), "=", "first")
	for name, cli := range map[string]*clientv3.Client{
		"etcd's client": connectStock(t, c.Endpoints()[:1]),
		"our client":    connect(t, c.Endpoints()[0]),
	} {
		// A right answer cannot come from this replica, so the time only bounds the wait for a wrong one.
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		resp, err := cli.Txn(ctx).If(isOwner).Commit()
		cancel()
		if err == nil && resp.Succeeded {
			t.Errorf("%s was told at revision %d that the first owner still is one", name, resp.Header.Revision)
		}
	}
}

func TestAReplicaTakesCallsOnceItLogsThatItHasCaughtUp(t *testing.T) {
	const readiness = "caught up and confirmed"
	c := localtest.Start(t, 3)
	ctx, cli := patient(t), connect(t, c.Endpoints()[1:]...)
	// There must be enough to copy for the replica to turn clients away meanwhile.
	for i := range 16 {
		_, err := cli.Put(ctx, string(rune('a'+i)), strings.Repeat("v", 1<<20))
		must(t, err)
	}
	for range 5 {
		must(t, c.Wipe(0))
		before := strings.Count(c.Log(0), readiness)
		must(t, c.Restart(0))
		for strings.Count(c.Log(0), readiness) == before {
			must(t, ctx.Err())
			time.Sleep(time.Millisecond)
		}
		kv := pb.NewKVClient(connectGRPC(t, c.Endpoints()[0]))
		_, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("k"), CountOnly: true, Serializable: true})
		must(t, err)
	}
}
