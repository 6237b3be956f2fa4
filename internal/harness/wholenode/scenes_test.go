package wholenode

import (
	"bytes"
	"context"
	"os"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/node/runrecord"
)

// A scene is one scripted story on three replicas, two relays, and a sidecar whose endpoints are the replicas.
type scene struct {
	*cluster
	t       *testing.T
	clients []*clientv3.Client
}

func theSidecar(c *cluster) []*machine { return c.sidecars }

// waysIn are the clients whose calls package routing carries, so that a scene can hold each to the same promise.
var waysIn = []clientKind{
	{"native", true, allReplicas},
	{"stock-relay", false, func(c *cluster) []*machine { return c.relays[:1] }},
	{"stock-sidecar", false, theSidecar},
	{"native-sidecar", true, theSidecar},
}

// playScene lets prepare change the machines, starts them, and plays the story once they serve. A failure prints their logs.
func playScene(t *testing.T, prepare func(*cluster), story func(*scene)) {
	if runtime.GOOS != "linux" {
		t.Skip("the replicas' run records need " + runrecord.DefaultDir)
	}
	scratch := must(os.MkdirTemp(runrecord.DefaultDir, "steadyhand-wholenode-"))
	defer os.RemoveAll(scratch)
	var logs bytes.Buffer
	r, realNow := &report{story: &logs, counts: map[string]int{}, expiry: newExpiryLags()}, time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(realNow) + time.Hour) // Some packages count from when the process began.
		r.began = time.Now()
		ctx, cancel := context.WithCancel(context.Background())
		s := &scene{t: t, cluster: newCluster(ctx, r, shape{Replicas: 3, Latency: ms / 10, SyncTime: ms / 5, WindowBytes: 128 << 10}, 1, scratch)}
		defer time.Sleep(time.Minute) // longer than any call's timeout
		defer cancel()
		defer s.end()
		s.sidecars = []*machine{{name: "sidecar", host: "10.0.3.1", scheme: "http://", upstream: s.replicas}}
		prepare(s.cluster)
		for _, m := range s.servers() {
			s.start(m)
		}
		if s.awaitServing() {
			story(s)
		}
	})
	if r.failed() || t.Failed() {
		t.Errorf("the servers' logs:\n%s", logs.Bytes()[max(logs.Len()-8<<10, 0):])
	}
}

func (s *scene) end() {
	for _, cli := range s.clients {
		_ = cli.Close()
	}
	for _, m := range slices.Backward(s.servers()) {
		s.stop(m)
	}
}

func (s *scene) newClient(kind clientKind) *clientv3.Client {
	cli := s.connect(len(s.clients), kind, "")
	s.clients = append(s.clients, cli)
	return cli
}

// client returns a new client, which has made a few calls and so knows the usual latency.
func (s *scene) client(kind clientKind) *clientv3.Client {
	cli := s.newClient(kind)
	for range 20 {
		must(cli.Put(s.within(callTimeout), "warm", ""))
		must(cli.Get(s.within(callTimeout), "warm"))
		time.Sleep(100 * ms)
	}
	return cli
}

func (s *scene) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	s.t.Cleanup(cancel)
	return ctx
}
