package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A sharingConn carries a megabyte a second, together with all others that have its turn.
type sharingConn struct {
	net.Conn
	turn chan struct{}
}

func (c sharingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16<<10)])
	c.turn <- struct{}{}
	time.Sleep(time.Duration(n) * time.Microsecond)
	<-c.turn
	return n, err
}

func (c sharingConn) Write(p []byte) (int, error) {
	for piece := range slices.Chunk(p, 16<<10) {
		c.turn <- struct{}{}
		time.Sleep(time.Duration(len(piece)) * time.Microsecond)
		<-c.turn
		if _, err := c.Conn.Write(piece); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func sharing(_ *clientv3.Config, o *options) {
	dial, turn := o.dial, make(chan struct{}, 1)
	o.dial = func(ctx context.Context, network, target string) (net.Conn, error) {
		conn, err := dial(ctx, network, target)
		return sharingConn{conn, turn}, err
	}
}

func TestALargeCallIsHedgedOnlyIfItsTransferStops(t *testing.T) {
	value := strings.Repeat("v", 1e6)
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(sharing)
		offer(cli, 20, 10*time.Millisecond, time.Second)() // so that it knows the usual latency
		if _, took := put(t, cli, "k", value); took > 1200*time.Millisecond || len(c.calls()) != 21 {
			t.Errorf("a second's upload took %v", took)
		}
		c.follow(answer(service.Answer{Body: encode(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: []byte(value)}}})}))
		if _, err := cli.Get(within(t, 1300*time.Millisecond), "k"); err != nil {
			t.Errorf("a second's download: %v", err)
		}
		c.follow(nil)
		time.Sleep(time.Minute)
		c.home(cli).freeze()
		if _, took := put(t, cli, "k", value); took > 1300*time.Millisecond {
			t.Errorf("with a frozen replica, a second's upload took %v", took)
		}
	})
}

func TestALargeAnswerCrossesANarrowLinkOnce(t *testing.T) {
	large := encode(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, 20e6)}}})
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(sharing)
		c.follow(func(call *service.Call) {
			if call.Command.Op == api.Op_OP_RANGE {
				call.Done(service.Answer{Body: large})
			} else {
				c.serveAfter(fakeLatency)(call)
			}
		})
		cli.KeepAlive(t.Context(), 1)
		start := time.Now()
		if _, err := cli.Get(within(t, time.Minute), "k"); err != nil || time.Since(start) > 25*time.Second {
			t.Errorf("%v after %v", err, time.Since(start))
		}

		time.Sleep(time.Minute)
		cli.Get(within(t, 2*time.Second), "k")
		time.Sleep(2 * time.Second)
		if _, took := put(t, cli, "k", "v"); took > time.Second {
			t.Errorf("after an abandoned read, a write took %v", took)
		}
	})
}

func TestAWriteDoesNotWaitForAnAbandonedAnswer(t *testing.T) {
	large := encode(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, 20e6)}}})
	txn := clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("k", "v")}, nil)
	for name, test := range map[string]struct {
		after time.Duration // the read is abandoned after 1.1 s
		op    clientv3.Op
	}{
		"a put before":         {time.Second, clientv3.OpPut("k", "v")},
		"a put after":          {1101 * time.Millisecond, clientv3.OpPut("k", "v")},
		"a transaction after":  {1101 * time.Millisecond, txn},
		"a transaction before": {time.Second, txn},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newFakeCluster(t, 1)
				cli := c.client(sharing)
				c.follow(func(call *service.Call) {
					if call.Command.Op == api.Op_OP_RANGE {
						call.Done(service.Answer{Body: large})
					} else {
						call.Done(service.Answer{})
					}
				})
				go cli.Get(within(t, 1100*time.Millisecond), "k")
				time.Sleep(test.after)
				if _, err := cli.Do(within(t, time.Second), test.op); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// deleteBehindAnAbandonedAnswer makes a write whose result the cluster does not keep, behind 20 s of answer. It calls then after 5 s.
func deleteBehindAnAbandonedAnswer(t *testing.T, then func(*fakeCluster, *clientv3.Client)) (took time.Duration, err error) {
	return deleteBehind(t, true, then)
}

// deleteBehind is the same. A replica that does not hand results over gives each only to the copy that it answered.
func deleteBehind(t *testing.T, handOver bool, then func(*fakeCluster, *clientv3.Client)) (took time.Duration, err error) {
	large := encode(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, 20e6)}}})
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t, 1)
		cli := c.client(sharing)
		var ran atomic.Bool
		c.follow(func(call *service.Call) {
			switch {
			case call.Command.Op == api.Op_OP_RANGE: // It is answered once the write has been read.
			case ran.Swap(true):
				call.Done(service.Answer{Err: api.ErrResultDropped})
			default:
				c.calls()[0].Done(service.Answer{Body: large})
				if !handOver {
					call.Room = nil
				}
				call.Done(service.Answer{})
			}
		})
		go cli.Get(within(t, 300*time.Millisecond), "k")
		time.Sleep(100 * time.Millisecond)
		time.AfterFunc(5*time.Second, func() { then(c, cli) })
		began := time.Now()
		_, err = cli.Delete(t.Context(), "k", clientv3.WithPrevKV())
		took = time.Since(began)
	})
	return took, err
}

func TestAResultBehindAnAbandonedAnswerIsAwaitedWhileItMayCome(t *testing.T) {
	for name, test := range map[string]struct {
		then func(*fakeCluster, *clientv3.Client)
		want error
	}{
		"it arrives":            {func(*fakeCluster, *clientv3.Client) {}, nil},
		"its connection breaks": {func(c *fakeCluster, _ *clientv3.Client) { c.replicas[0].kill() }, api.ErrResultDropped},
		"the client is closed":  {func(_ *fakeCluster, cli *clientv3.Client) { cli.Close() }, api.ErrResultDropped},
	} {
		if _, err := deleteBehind(t, false, test.then); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAResultThatIsNotKeptDoesNotWaitForAnAbandonedAnswer(t *testing.T) {
	took, err := deleteBehindAnAbandonedAnswer(t, func(*fakeCluster, *clientv3.Client) {})
	if err == nil && took > 5*time.Second {
		err = fmt.Errorf("the write took %v", took)
	}
	if err != nil {
		t.Error(err)
	}
}

func TestAResultIsFetchedFromTheReplicaWhereItWaits(t *testing.T) {
	large := encode(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, 20e6)}}})
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(sharing, withoutHedging)
		home := c.home(cli)
		c.follow(answer(service.Answer{Err: api.ErrResultDropped}))
		home.follow(func(call *service.Call) {
			switch calls := home.calls(); len(calls) {
			case 1: // The read is answered once the write has been read.
			case 2:
				calls[0].Done(service.Answer{Body: large})
				call.Done(service.Answer{})
			default:
				call.Done(service.Answer{Err: api.ErrResultDropped})
			}
		})
		go cli.Get(within(t, 300*time.Millisecond), "k")
		time.Sleep(100 * time.Millisecond)
		if _, err := cli.Delete(within(t, 5*time.Second), "k", clientv3.WithPrevKV()); err != nil {
			t.Error(err)
		}
	})
}

// followWithLogins is follow for a client with a password. Each login takes a moment, and gives a later token of one user.
// The script is told which login's token a call has, from 1.
func (c *fakeCluster) followWithLogins(script func(call *service.Call, login int64)) {
	var logins atomic.Int64
	expires := time.Now().Add(time.Hour).Unix()
	c.follow(func(call *service.Call) {
		if call.Command.Op != api.Op_OP_AUTHENTICATE {
			token, _ := api.ParseToken(call.Command.Credential)
			script(call, token.Expires-expires)
			return
		}
		token := api.Token{User: 1, Expires: expires + logins.Add(1)}
		time.AfterFunc(100*time.Millisecond, func() {
			call.Done(service.Answer{Body: encode(&pb.AuthenticateResponse{Token: token.String()})})
		})
	})
}

func withPassword(cfg *clientv3.Config, _ *options) { cfg.Username, cfg.Password = "user", "password" }

func TestAResultIsHandedOverThoughItsTokenHasExpired(t *testing.T) {
	large := encode(&pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: make([]byte, 20e6)}}})
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t, 1)
		var read atomic.Pointer[service.Call]
		var ran atomic.Bool
		c.followWithLogins(func(call *service.Call, login int64) {
			switch {
			case call.Command.Op == api.Op_OP_RANGE: // It is answered once the write has been read.
				read.Store(call)
			case !ran.Swap(true):
				read.Load().Done(service.Answer{Body: large})
				call.Done(service.Answer{})
			case login == 1:
				call.Done(service.Answer{Err: rpctypes.ErrGRPCInvalidAuthToken})
			default:
				call.Done(service.Answer{Err: api.ErrResultDropped})
			}
		})
		cli := c.client(sharing, withPassword)
		go cli.Get(within(t, 300*time.Millisecond), "k")
		time.Sleep(100 * time.Millisecond)
		if _, err := cli.Delete(within(t, 5*time.Second), "k", clientv3.WithPrevKV()); err != nil {
			t.Error(err)
		}
	})
}

// The first copy is sent in time, and its hedges after the token has expired.
func TestAHedgeWhoseTokenHasExpiredLeavesTheFirstCopyToAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		first time.Duration // until its result
		later error         // for a copy with a new token
	}{
		"during the login":             {80 * time.Millisecond, api.ErrResultDropped},
		"after it":                     {900 * time.Millisecond, api.ErrResultDropped},
		"unless a later copy is first": {time.Hour, nil},
	} {
		simulate(t, func(t *testing.T, c *fakeCluster) {
			var ran atomic.Bool
			c.followWithLogins(func(call *service.Call, login int64) {
				switch {
				case call.Command.Op == api.Op_OP_PUT:
					c.serveAfter(fakeLatency)(call)
				case !ran.Swap(true):
					time.AfterFunc(test.first, func() { call.Done(service.Answer{}) })
				case login == 1:
					call.Done(service.Answer{Err: rpctypes.ErrGRPCInvalidAuthToken})
				default:
					call.Done(service.Answer{Err: test.later})
				}
			})
			cli := c.client(withPassword)
			offer(cli, 20, 10*time.Millisecond, time.Second)() // so that it knows the usual latency
			if _, err := cli.Delete(within(t, min(test.first+200*time.Millisecond, time.Second)), "k", clientv3.WithPrevKV()); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			time.Sleep(time.Second) // for the login to end
		})
	}
}

// One replica says that the write ran. Another refuses its token, and the login that follows is another user's.
func TestAWriteWhoseResultWasDroppedIsNotRepeatedByTheNextUser(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		var session atomic.Uint64
		c.followWithLogins(func(call *service.Call, login int64) {
			switch {
			case call.Command.Op == api.Op_OP_PUT:
				c.serveAfter(fakeLatency)(call)
			case session.CompareAndSwap(0, call.Command.Session):
				time.AfterFunc(50*time.Millisecond, func() { call.Done(service.Answer{Err: rpctypes.ErrGRPCInvalidAuthToken}) })
			case call.Command.Session != session.Load():
				t.Error("it ran again, in another session")
				call.Done(service.Answer{})
			case login == 1:
				call.Done(service.Answer{Err: api.ErrResultDropped})
			default:
				call.Done(service.Answer{Err: api.ErrNotOwner, NotRun: true})
			}
		})
		cli := c.client(withPassword)
		offer(cli, 20, 10*time.Millisecond, time.Second)() // so that it knows the usual latency
		if _, err := cli.Delete(within(t, time.Second), "k", clientv3.WithPrevKV()); !errors.As(err, new(*UnknownOutcomeError)) {
			t.Errorf("got %v", err)
		}
	})
}

// The cluster keeps only the last of a burst's results, and a replica whose answers queue on a narrow link looks slow.
func TestResultsAreReadFromAConnectionThatIsReplaced(t *testing.T) {
	result := encode(&pb.DeleteRangeResponse{PrevKvs: []*mvccpb.KeyValue{{Value: make([]byte, 400e3)}}})
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(sharing)
		var ran sync.Map
		c.follow(func(call *service.Call) {
			if _, again := ran.LoadOrStore(call.Command.Sequence, true); again {
				call.Done(service.Answer{Err: api.ErrResultDropped})
			} else {
				call.Done(service.Answer{Body: result})
			}
		})
		// Both are replaced before either has brought a result, or been told of one that is not kept.
		slow := c.connected(cli)
		var burst sync.WaitGroup
		for range 20 {
			burst.Go(func() {
				if _, err := cli.Delete(t.Context(), "k", clientv3.WithPrevKV()); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		c.update(verdict(slow...))
		burst.Wait()
		time.Sleep(time.Minute)
		for _, r := range slow {
			if r.server.Clients() > 0 {
				t.Errorf("%s is still connected", r.name)
			}
		}
	})
}

func TestRetriesThatFindNoResultDoNotTrickle(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client(withoutHedging)
		c.follow(func(call *service.Call) {
			if call.Repeat {
				call.Done(service.Answer{Err: api.ErrResultDropped})
			} else {
				call.Done(service.Answer{Err: api.ErrNoRoom, Outcome: service.Unknown})
			}
		})
		var burst sync.WaitGroup
		for range 50 {
			burst.Go(func() {
				if _, err := cli.Delete(within(t, 5*time.Second), "k", clientv3.WithPrevKV()); !errors.Is(err, api.ErrResultDropped) {
					t.Error(err)
				}
			})
		}
		burst.Wait()
	})
}

// Over links of 20 Mbit/s, a leader needs 1.6 s to send a megabyte to four followers.
func TestALargeWriteThatIsCrossingToTheFollowersIsSentOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *fakeCluster) {
		cli := c.client()
		offer(cli, 20, 10*time.Millisecond, time.Second)() // so that it knows the usual latency
		before := len(c.calls())
		c.follow(c.serveAfter(1600 * time.Millisecond))
		put(t, cli, "k", strings.Repeat("v", 1e6))
		if copies := len(c.calls()) - before; copies > 1 {
			t.Errorf("it was sent %d times", copies)
		}
		time.Sleep(2 * time.Second) // for the other copies to end
	})
}
