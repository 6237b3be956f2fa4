package main

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// tokenFromBackup makes root's token from what a new backup holds, and returns the file too.
func tokenFromBackup(t *testing.T, c *local.Cluster) (token, file string) {
	st, file := backedUp(t, endpointsFlag(c), "--user=root:secret")
	return st.Auth().Token(st.Auth().User("root"), time.Now().Unix()+600).String(), file
}

func TestNoTokenCanBeMadeFromABackup(t *testing.T) {
	t.Parallel()
	c, _ := withPasswords(t, local.Config{Replicas: 1})
	token, file := tokenFromBackup(t, c)
	says(t, "in a new cluster", putWith(t, c, token), badToken)
	c = localtest.Found(t, 1, func(int) []string { return []string{"snapshot", "restore", file} })
	token, _ = tokenFromBackup(t, c)
	says(t, "in a restored cluster", putWith(t, c, token), badToken)
}

func TestAnUpgradeFromVersionThreeVoidsTheTokensOfBackupsAndClientsLogInAgainUnnoticed(t *testing.T) {
	t.Parallel()
	c, root := withPasswords(t, local.Config{Binary: localtest.OutdatedBinary(t), Replicas: 3})
	ctx := patient(t)
	relay, err := c.StartRelay("relay")
	must(t, err)
	t.Cleanup(relay.Close)
	must(t, relay.WaitServing(ctx))
	must(t, relay.Install(ctx, localtest.Binary(t)))
	var checks []func()
	for _, open := range []func(clientv3.Config) (*clientv3.Client, error){client.New, clientv3.New} {
		for _, endpoints := range [][]string{c.Endpoints(), {relay.Endpoint()}} {
			cli, err := open(clientv3.Config{Endpoints: endpoints, Username: "root", Password: "secret", Logger: zap.NewNop()})
			must(t, err)
			defer cli.Close()
			lease, err := cli.Grant(ctx, 9)
			must(t, err)
			renewals, err := cli.KeepAlive(ctx, lease.ID)
			must(t, err)
			watch := cli.Watch(ctx, "watched", clientv3.WithCreatedNotify())
			<-watch
			checks = append(checks, func() {
				must(t, failure(cli.Put(ctx, "own", "v")))
				event := <-watch
				for event.IsProgressNotify() {
					event = <-watch
				}
				for len(renewals) > 0 {
					<-renewals
				}
				if renewed := <-renewals; len(event.Events) != 1 || renewed == nil {
					t.Errorf("at %v, the watch has %v, and the renewal %v", endpoints, event.Err(), renewed)
				}
			})
		}
	}
	token, _ := tokenFromBackup(t, c)
	says(t, "at version 3, as its programs require", putWith(t, c, token), "")

	for i := range 3 {
		c.Kill(i)
		c.Install(i, localtest.Binary(t))
	}
	must(t, errors.Join(c.Restart(0), c.Restart(1), c.Restart(2), c.WaitServing(ctx)))
	must(t, failure(root.Put(ctx, "watched", "v")))
	says(t, "at version 4", putWith(t, c, token), badToken)
	for _, check := range checks {
		check()
	}
}
