package relay_test

import (
	"errors"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestStatusAndMemberListAreTheClusters(t *testing.T) {
	url, _ := startRelay(t, localtest.Start(t, 3))
	cli, err := clientv3.New(clientv3.Config{Endpoints: []string{url}, Logger: zap.NewNop()})
	must(t, err)
	defer cli.Close()
	put, err := cli.Put(patient(t), "k", "v")
	must(t, err)
	status, err := cli.Status(patient(t), url)
	must(t, err)
	if status.Header.Revision != put.Header.Revision {
		t.Errorf("Status has revision %d, after a write at %d", status.Header.Revision, put.Header.Revision)
	}
	list, err := cli.MemberList(patient(t), clientv3.WithSerializable())
	must(t, err)
	if len(list.Members) != 3 {
		t.Errorf("the members are %v", list.Members)
	}
}

// Software transactions read like this. The second read may go to a replica that is behind the first.
func TestASerializableReadFindsARevisionThatItsClientHasSeen(t *testing.T) {
	url, _ := startRelay(t, localtest.Start(t, 3))
	cli, err := clientv3.New(clientv3.Config{Endpoints: []string{url}, Logger: zap.NewNop()})
	must(t, err)
	defer cli.Close()
	ctx := patient(t)
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for range 100 {
				put, err := cli.Put(ctx, "k", "v")
				if err == nil {
					_, err = cli.Get(ctx, "k", clientv3.WithSerializable(), clientv3.WithRev(put.Header.Revision))
				}
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	clients.Wait()
	_, err = cli.Get(ctx, "k", clientv3.WithSerializable(), clientv3.WithRev(1<<40))
	if !errors.Is(err, rpctypes.ErrFutureRev) {
		t.Errorf("a read at a revision that really is in the future: %v", err)
	}
}
