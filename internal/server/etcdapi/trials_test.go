package etcdapi

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/peer"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestAClientThatKeepsMakingOneRequestLeavesASlowReplica(t *testing.T) {
	t.Parallel()
	var stays error
	// A pause of this process can let a client go.
	for attempt := 0; attempt < 5 && stays == nil; attempt++ {
		healthy, slow := start(t), start(t)
		healthy.answerAll(t, service.Answer{})
		slow.answerAll(t, service.Answer{})
		cli := stockClient(t, healthy, slow)
		slow.keepAdopting(t, Slow)
		stays = errors.New("the client stays")
		for began := time.Now(); stays != nil && time.Since(began) < 5*time.Second; time.Sleep(5 * time.Millisecond) {
			if _, err := cli.Get(t.Context(), "k"); err != nil {
				t.Fatal(err)
			}
			if slow.inLobby() > 0 {
				stays = nil
			}
		}
	}
	knownbug.Expect(t, "B1163", "the client stays", stays)
}

// abandonOnceTried makes puts until the server has found that the client has another, and then sends it away as a starved one does.
// Unread runs just before, when the server has stopped reading.
func (f *fixture) abandonOnceTried(t *testing.T, cli *clientv3.Client, unread func()) {
	f.server.Adopt(Deflecting) // which tries clients, and leaves the goodbyes to the test
	for n, said := 0, false; !said; n++ {
		if _, err := cli.Put(t.Context(), "k", fmt.Sprint(n)); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(50 * time.Millisecond); f.server.Clients() == 0 {
			continue
		}
		f.server.current.transport.AbandonMobile(func(net.Addr, bool) {
			unread()
			said = true
		}, errTryElsewhere)
	}
}

func TestARangeStreamThatGRPCWillNotRepeatOutlastsAGoodbye(t *testing.T) {
	t.Parallel()
	if err := streamAcrossAGoodbye(t, 1); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "B1165", "no connection available", streamAcrossAGoodbye(t, 0))
}

// streamAcrossAGoodbye returns the error of a RangeStream that a starved server has not read, after so many earlier ones.
func streamAcrossAGoodbye(t *testing.T, earlier int) error {
	healthy, starved := start(t), start(t)
	healthy.answerAll(t, service.Answer{})
	starved.answerAll(t, service.Answer{})
	cli := stockClient(t, healthy, starved)
	var unread pb.KV_RangeStreamClient
	open := func() {
		for reached := new(peer.Peer); fmt.Sprint(reached.Addr) != starved.address; {
			var err error
			if unread, err = pb.NewKVClient(cli.ActiveConnection()).RangeStream(t.Context(), &pb.RangeRequest{Key: []byte("k")}); err != nil {
				t.Fatal(err)
			}
			reached, _ = peer.FromContext(unread.Context()) // gRPC will not repeat it now, as it does not a second time.
		}
	}
	for range earlier {
		open()
	}
	starved.abandonOnceTried(t, cli, open)
	_, err := unread.Recv()
	return err
}

func TestRenewalsWithAnExpiredTokenOutlastASlowReplica(t *testing.T) {
	t.Parallel()
	if err := renewPastExpiry(t, false); err != nil {
		t.Error(err)
	}
}

func TestRenewalsWithATokenThatExpiredAfterItsClientsTrialOutlastASlowReplica(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "B1164", "invalid auth token", renewPastExpiry(t, true))
}

// renewPastExpiry makes a server slow once the token of its stream of renewals has expired, and returns why they cannot go on.
func renewPastExpiry(t *testing.T, triedFirst bool) error {
	healthy, slow, token := start(t), start(t), api.Token{User: 7, Expires: time.Now().Unix() + 5}
	healthy.refuseBadTokens(t)
	slow.refuseBadTokens(t)
	cli := configuredClient(t, clientv3.Config{Token: token.String()}, slow)
	leases := pb.NewLeaseClient(cli.ActiveConnection())
	stream := openRenewals(t.Context(), t, leases)
	cli.SetEndpoints(healthy.address, slow.address)
	for n := 0; triedFirst && time.Now().Before(token.Expiry()); n++ {
		slow.server.Adopt(Deflecting)
		_, _ = cli.Get(t.Context(), fmt.Sprint("early", n))
		time.Sleep(50 * time.Millisecond)
	}
	time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)
	slow.keepAdopting(t, Slow)
	ended := async(stream.Recv)
	for n, began := 0, time.Now(); len(ended) == 0 && time.Since(began) < maxParkTime; n++ {
		_, _ = cli.Get(t.Context(), fmt.Sprint(n))
		time.Sleep(50 * time.Millisecond)
	}
	var err error
	if len(ended) > 0 {
		err = renewOnce(t.Context(), leases)
	}
	return err
}
