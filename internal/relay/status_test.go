package relay_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/internal/local/localtest"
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
