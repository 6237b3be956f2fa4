package client

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// pending returns the responses that have arrived.
func pending(watch clientv3.WatchChan) (responses []clientv3.WatchResponse) {
	for synctest.Wait(); len(watch) > 0; synctest.Wait() {
		responses = append(responses, <-watch)
	}
	return responses
}

func TestWatchMovesWithoutGapOrRepeat(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli, writer := c.client(), c.client()
		put(t, writer, "k", "before the watch")
		watch := cli.Watch(t.Context(), "k", clientv3.WithCreatedNotify())
		faults := []func(*fakeReplica){
			func(r *fakeReplica) { c.update(verdict(r)) },
			(*fakeReplica).freeze,
			(*fakeReplica).kill,
			func(r *fakeReplica) { r.lastStream().sink.End(api.ErrNotServing) },
		}
		for _, fault := range faults {
			fault(c.home(cli))
			offer(writer, 30, 100*time.Millisecond, time.Minute)()
		}
		responses := pending(watch)
		if len(responses) != 121 || !responses[0].Created {
			t.Fatalf("%d responses, want the creation and 120 events", len(responses))
		}
		for i, resp := range responses[1:] {
			if len(resp.Events) != 1 || resp.Events[0].Kv.ModRevision != int64(i+2) || resp.Header.ClusterId != 77 {
				t.Fatalf("response %d = %+v", i, resp)
			}
		}
	})
}

func TestQuietWatchKeepsItsPlaceFreshUnseen(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		watch := cli.Watch(t.Context(), "quiet")
		offer(cli, 100, 100*time.Millisecond, time.Second)()
		c.home(cli).kill()
		if from := c.home(cli).lastStream().create.StartRevision; from < 80 {
			t.Errorf("resumed from revision %d of 100, over 2 s ago", from)
		}
		if !api.IsResumed(c.home(cli).lastStream().create) {
			t.Error("it does not say that it was moved, so a compaction since its last probe would end it")
		}
		if got := pending(watch); len(got) > 0 {
			t.Errorf("the application saw %+v", got)
		}
		cli.RequestProgress(t.Context())
		if got := pending(watch); len(got) != 1 || !got[0].IsProgressNotify() || got[0].Header.Revision != 100 {
			t.Errorf("requested progress = %+v", got)
		}
	})
}

func TestEachRequestForProgressGetsANotice(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		const asked = 100
		cli := c.client()
		watch := cli.Watch(t.Context(), "quiet")
		for range asked {
			cli.RequestProgress(t.Context())
		}
		time.Sleep(100 * time.Millisecond)
		if got := len(pending(watch)); got != asked {
			t.Errorf("%d notices for %d requests", got, asked)
		}
	})
}

func TestAClientThatOnlyWatchesLeavesReplicasThatAreLateOnlyToIt(t *testing.T) {
	for slow := 1; slow <= 2; slow++ {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			const delay, recovery = 100 * time.Millisecond, 5 * time.Second
			cli := c.client()
			watch := cli.Watch(t.Context(), "k")
			for _, r := range c.replicas {
				c.locked(func() { r.delay = delay / 8 })
			}
			var faultAt time.Time
			for n := range 400 {
				if n == 20 {
					for _, r := range c.connected(cli)[:slow] {
						c.locked(func() { r.delay = delay })
					}
					faultAt = time.Now()
				}
				began := time.Now()
				c.serveAfter(0)(&service.Call{
					Command: &api.Command{Op: api.Op_OP_PUT, Session: 1, Sequence: uint64(n), Body: encode(&pb.PutRequest{Key: []byte("k")})},
					Done:    func(service.Answer) {},
				})
				if <-watch; time.Since(began) >= delay && began.Sub(faultAt) > recovery {
					t.Fatalf("with %d slow, an event took %v, %v after the fault", slow, time.Since(began), began.Sub(faultAt))
				}
				time.Sleep(250 * time.Millisecond)
			}
		})
	}
}

func TestUnreadWatchIsBoundedAndBlocksNothing(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		unread := cli.Watch(t.Context(), "k")
		stream := c.home(cli).lastStream()
		read := cli.Watch(t.Context(), "k")
		for range 100 {
			put(t, cli, "k", strings.Repeat("v", 64<<10))
			<-read
		}
		c.locked(func() {
			if stream.sentBytes > api.WatchWindowBytes+maxUnreadBytes+128<<10 {
				t.Errorf("%d bytes were sent to a watch that nobody reads", stream.sentBytes)
			}
		})
		if got := pending(unread); len(got) != 100 {
			t.Errorf("%d of 100 events arrived in the end", len(got))
		}
	})
}

func TestWatchEndsWithTheReason(t *testing.T) {
	respond := func(resp *pb.WatchResponse) func(*fakeStream) {
		return func(s *fakeStream) { s.cluster.locked(func() { s.send(resp) }) }
	}
	for want, end := range map[string]func(*fakeStream){
		rpctypes.ErrCompacted.Error(): respond(&pb.WatchResponse{Canceled: true, CompactRevision: 9}),
		"not allowed":                 respond(&pb.WatchResponse{Canceled: true, CancelReason: "not allowed"}),
		"damaged":                     func(s *fakeStream) { s.sink.End(status.Error(codes.DataLoss, "damaged")) },
	} {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			cli := c.client()
			watch := cli.Watch(t.Context(), "k")
			stream := c.home(cli).lastStream()
			end(stream)
			if resp := <-watch; !resp.Canceled || !strings.Contains(resp.Err().Error(), want) {
				t.Errorf("ended with %v, want %q", resp.Err(), want)
			}
			_, open := <-watch
			if synctest.Wait(); open || !stream.closed {
				t.Errorf("channel open: %v; stream closed: %v", open, stream.closed)
			}
		})
	}
}

func TestCancellingAWatchFreesItsStream(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		ctx, cancel := context.WithCancel(t.Context())
		watch := cli.Watch(ctx, "k")
		cancel()
		if _, open := <-watch; open || !c.home(cli).lastStream().closed {
			t.Error("the watch lives on")
		}
	})
}

func TestCursor(t *testing.T) {
	at := func(revision int64) *pb.ResponseHeader { return &pb.ResponseHeader{Revision: revision} }
	created := func(revision int64) *pb.WatchResponse { return &pb.WatchResponse{Header: at(revision), Created: true} }
	progress := func(revision int64) *pb.WatchResponse { return &pb.WatchResponse{Header: at(revision)} }
	event := func(revision int64, fragment bool) *pb.WatchResponse {
		return &pb.WatchResponse{Header: at(99), Fragment: fragment, Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: revision}}}}
	}
	type script = []*pb.WatchResponse // nil is a move
	for name, test := range map[string]struct {
		cursor cursor
		script script
		shown  []int64 // each event's revision, or a progress notice's negated
		next   int64
	}{
		"now is fixed by the first replica":  {cursor{}, script{created(5), nil, created(8)}, nil, 6},
		"now is after the client's own past": {cursor{Cursor: watching.Cursor{Floor: 7}}, script{created(5), event(7, false), event(8, false)}, []int64{8}, 9},
		"a start in the past stays":          {cursor{Cursor: watching.Cursor{Next: 2, Floor: 7}}, script{created(9), event(3, false)}, []int64{3}, 4},
		"a lagging replica's progress":       {cursor{}, script{created(5), progress(9), nil, created(6), progress(7)}, []int64{-9}, 10},
		"half a response is sent again": {cursor{}, script{created(5), event(6, true), nil, created(6), event(6, true), event(6, false)},
			[]int64{6, 6}, 7},
	} {
		var shown []int64
		for _, resp := range test.script {
			if resp == nil {
				test.cursor.restart()
			} else if out, show := test.cursor.take(resp); show && out.IsProgressNotify() {
				shown = append(shown, -out.Header.Revision)
			} else if show {
				for _, e := range out.Events {
					shown = append(shown, e.Kv.ModRevision)
				}
			}
		}
		if !slices.Equal(shown, test.shown) || test.cursor.Next != test.next {
			t.Errorf("%s: showed %v and resumes at %d, want %v and %d", name, shown, test.cursor.Next, test.shown, test.next)
		}
	}
}

// readsAt answers as a cluster that has reached a revision, whatever its watches say.
func readsAt(revision int64) func(*service.Call) {
	return answer(service.Answer{Body: encode(&pb.RangeResponse{Header: &pb.ResponseHeader{Revision: revision}})})
}

func TestAWatchFromNowIsLaterThanEveryResult(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		// The replica that gets the watch has yet to apply the first of these.
		for _, revision := range []int64{2, 1} {
			c.follow(answer(service.Answer{Body: encode(&pb.PutResponse{Header: &pb.ResponseHeader{Revision: revision}})}))
			put(t, cli, "k", "v")
		}
		c.follow(readsAt(2))
		watch := cli.Watch(t.Context(), "k")
		c.follow(nil)
		for range 3 {
			put(t, cli, "k", "v")
		}
		if got := pending(watch); len(got) != 1 || got[0].Events[0].Kv.ModRevision != 3 {
			t.Errorf("the watch showed %v, want only revision 3", got)
		}
	})
}

// firstEventAfterAnOutage has a client see revision 2 and lose every connection. The replicas return at
// revision 0, in the given history, of which so much is committed. It returns the first revision that a new watch shows.
func firstEventAfterAnOutage(t *testing.T, history uint64, committed int64) (revision int64) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		c.update(func(s *service.Status) { s.HistoryID = 1 })
		cli := c.client()
		c.follow(answer(service.Answer{Body: encode(&pb.PutResponse{Header: &pb.ResponseHeader{Revision: 2}})}))
		put(t, cli, "k", "v")
		c.follow(nil)
		for _, r := range c.replicas {
			r.kill()
		}
		synctest.Wait()
		c.update(func(s *service.Status) { s.HistoryID = history })
		for _, r := range c.replicas {
			c.locked(func() { r.down = false })
		}
		time.Sleep(time.Minute)
		c.follow(readsAt(committed))
		watch := cli.Watch(t.Context(), "k")
		c.follow(nil)
		for range 3 {
			put(t, cli, "k", "v")
		}
		if got := pending(watch); len(got) > 0 && len(got[0].Events) > 0 {
			revision = got[0].Events[0].Kv.ModRevision
		}
	})
	return revision
}

func TestAWatchMissesNothingAfterTheClusterHasGoneBack(t *testing.T) {
	for how, history := range map[string]uint64{"to copies of its folders": 1, "to a backup": 2} {
		if got := firstEventAfterAnOutage(t, history, 0); got != 1 {
			t.Errorf("%s: the watch began at revision %d", how, got)
		}
	}
}

func TestAWatchFromNowIsLaterThanResultsOnLostConnections(t *testing.T) {
	if got := firstEventAfterAnOutage(t, 1, 2); got != 3 {
		t.Errorf("the watch began at revision %d", got)
	}
}

// A relay keeps its clients' connections while the cluster behind it is put back.
func TestAWatchMissesNothingIfTheClusterGoesBackUnseen(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		c.follow(readsAt(500))
		cli.Get(t.Context(), "k")
		c.follow(nil)
		watch := cli.Watch(t.Context(), "k")
		put(t, cli, "k", "v")
		if got := pending(watch); len(got) != 1 {
			t.Errorf("the watch showed %v", got)
		}
	})
}

func TestOnlyAWatchAtAReplicaThatIsBehindWaitsForARead(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		put(t, cli, "k", "v")
		if cli.Watch(t.Context(), "k"); len(c.calls()) != 1 {
			t.Error("a replica that was up to date was not believed")
		}
		c.follow(readsAt(2))
		cli.Get(t.Context(), "k")
		c.follow(answer(service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused}))
		time.AfterFunc(time.Minute, func() { c.follow(readsAt(2)) })
		if resp := <-cli.Watch(within(t, 70*time.Second), "k", clientv3.WithCreatedNotify()); !resp.Created || resp.Header.Revision != 2 {
			t.Errorf("after an overload: %+v", resp)
		}
	})
}

func TestAWatchGoesWhereThereIsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t, 2)
		for _, r := range c.replicas {
			r.server.LimitStreams(3)
		}
		cli := c.client()
		var watches []clientv3.WatchChan
		for range 6 {
			watches = append(watches, cli.Watch(t.Context(), "k"))
		}
		if resp := <-cli.Watch(t.Context(), "k"); resp.Err() == nil {
			t.Error("a watch for which no replica has room was not refused")
		}
		for _, fault := range []func(){func() {}, func() { c.update(verdict(c.replicas[1])) }} {
			fault()
			time.Sleep(5 * time.Second)
			put(t, cli, "k", "v")
			time.Sleep(5 * time.Second)
			for i, watch := range watches {
				if got := pending(watch); len(got) != 1 || len(got[0].Events) != 1 {
					t.Fatalf("watch %d got %+v", i, got)
				}
			}
		}
	})
}
