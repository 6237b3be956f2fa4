package relay_test

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

func TestARelayPassesOnThatATokenIsUnconfirmed(t *testing.T) {
	c, _ := withRoot(t, 3)
	url, _ := startRelayTo(t, c.Endpoints()[:1])
	cli := connect(t, clientv3.New, url, "root")
	c.Kill(1)
	c.Kill(2)
	login, err := cli.Authenticate(patient(t), "root", "root")
	if must(t, err); !strings.HasSuffix(login.Token, service.Unconfirmed) {
		t.Errorf("without a quorum, the token is %q", login.Token)
	}
}
