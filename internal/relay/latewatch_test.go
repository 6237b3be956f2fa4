package relay_test

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/api"
)

func awaitExpiry(jwt string) {
	token, _ := api.ParseToken([]byte(jwt))
	time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)
}

func TestAnExpiredJWTResumesItsWatchesAndBeginsNoOther(t *testing.T) {
	t.Parallel()
	for library, dial := range libraries {
		for _, through := range []string{"replica", "relay"} {
			t.Run(library+" at a "+through, func(t *testing.T) {
				t.Parallel()
				c, admin := withRoot(t, 1, briefJWTs(t))
				url, ctx := c.Endpoints()[0], patient(t)
				if through == "relay" {
					url, _ = startRelay(t, c)
				}
				login, err := admin.Authenticate(ctx, "root", "root")
				must(t, err)
				cli, err := dial(clientv3.Config{Endpoints: []string{url}, Token: login.Token, Logger: zap.NewNop()})
				must(t, err)
				defer cli.Close()
				early := cli.Watch(ctx, "early/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
				created := <-early
				must(t, created.Err())
				awaitExpiry(login.Token)

				_, err = admin.Put(ctx, "late", "written after the expiry")
				must(t, err)
				for _, key := range []string{"late", "early"} {
					late := <-cli.Watch(ctx, key, clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithCreatedNotify())
					if err := late.Err(); err == nil || !strings.Contains(err.Error(), rpctypes.ErrInvalidAuthToken.Error()) {
						t.Errorf("a new watch of %q got %v", key, err)
					}
				}

				if library != "stock" || through != "replica" { // whose stream would go with its connection, as on etcd
					c.Kill(0)
					must(t, c.Restart(0))
				}
				_, err = admin.Put(ctx, "early/k", "v")
				must(t, err)
				next := <-early
				for next.IsProgressNotify() { // from a relay that ends the stream, and takes it back
					next = <-early
				}
				if len(next.Events) != 1 {
					t.Errorf("the early watch ended: %v", next.Err())
				}
			})
		}
	}
}

func TestAJSONStreamBeginsNoWatchOnceItsJWTHasExpired(t *testing.T) {
	t.Parallel()
	c, admin := withRoot(t, 1, briefJWTs(t))
	login, err := admin.Authenticate(patient(t), "root", "root")
	must(t, err)
	body, requests := io.Pipe()
	defer requests.Close()
	create := func(key string) {
		fmt.Fprintf(requests, "{\"create_request\": {\"key\": %q}}\n", base64.StdEncoding.EncodeToString([]byte(key)))
	}
	request, err := http.NewRequestWithContext(patient(t), http.MethodPost, "http://"+c.Endpoints()[0]+"/v3/watch", body)
	must(t, err)
	request.Header.Set("Authorization", login.Token)
	go create("early")
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	if !lines.Scan() || strings.Contains(lines.Text(), "canceled") {
		t.Fatalf("the early watch got %s", lines.Text())
	}
	awaitExpiry(login.Token)
	create("late")
	if !lines.Scan() || !strings.Contains(lines.Text(), rpctypes.ErrInvalidAuthToken.Error()) {
		t.Errorf("the late watch got %s", lines.Text())
	}
}
