package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// A backupFetcher sends the given metadata, as names and values in turn.
type backupFetcher func(t *testing.T, endpoint string, headers ...string) ([]byte, error)

func backupByGRPC(t *testing.T, endpoint string, headers ...string) (file []byte, _ error) {
	stream, err := pb.NewMaintenanceClient(connectGRPC(t, endpoint)).Snapshot(metadata.AppendToOutgoingContext(patient(t), headers...), &pb.SnapshotRequest{})
	for err == nil {
		var part *pb.SnapshotResponse
		part, err = stream.Recv()
		file = append(file, part.GetBlob()...)
	}
	if errors.Is(err, io.EOF) {
		return file, nil
	}
	return nil, err
}

// backupByEtcdsClient does as etcdctl does.
func backupByEtcdsClient(t *testing.T, endpoint string, headers ...string) ([]byte, error) {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(patient(t), headers...))
	defer cancel()
	stream, err := connect(t, endpoint).SnapshotWithVersion(ctx)
	if err != nil {
		return nil, err
	}
	defer stream.Snapshot.Close()
	return io.ReadAll(stream.Snapshot)
}

func backupByJSON(t *testing.T, endpoint string, headers ...string) (file []byte, _ error) {
	req, err := http.NewRequestWithContext(patient(t), http.MethodPost, "http://"+strings.TrimPrefix(endpoint, "http://")+"/v3/maintenance/snapshot", strings.NewReader("{}"))
	must(t, err)
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set("Grpc-Metadata-"+headers[i], headers[i+1])
	}
	resp, err := http.DefaultClient.Do(req)
	must(t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if must(t, err); resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", resp.Status, body)
	}
	for parts := json.NewDecoder(bytes.NewReader(body)); parts.More(); {
		var part struct{ Result struct{ Blob []byte } }
		must(t, parts.Decode(&part))
		file = append(file, part.Result.Blob...)
	}
	return file, nil
}

func TestAReplicaWithoutAQuorumGivesABackupOnlyToACallerThatAcceptsAStaleOne(t *testing.T) {
	t.Parallel()
	for _, users := range []bool{false, true} {
		t.Run(fmt.Sprint("users=", users), func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, 3, "--bcrypt-cost", "4")
			ctx, survivor := patient(t), c.Endpoints()[0]
			relay, err := c.StartRelay("relay")
			must(t, err)
			t.Cleanup(relay.Close)
			must(t, relay.WaitServing(ctx))
			var login []string
			if cli := connect(t, survivor); users {
				must(t, failure(cli.UserAdd(ctx, "root", "secret")))
				must(t, failure(cli.UserGrantRole(ctx, "root", "root")))
				must(t, failure(cli.AuthEnable(ctx)))
				root, err := cli.Authenticate(ctx, "root", "secret")
				must(t, err)
				login = []string{"token", root.Token}
			}
			requireBackup := func(fetch backupFetcher, stale bool, headers ...string) {
				t.Helper()
				file, err := fetch(t, survivor, append(headers, login...)...)
				must(t, err)
				in, err := snapshot.NewReader(bytes.NewReader(file))
				if must(t, err); in.Origin.Stale != stale {
					t.Errorf("with %q, the file says stale: %t", headers, in.Origin.Stale)
				}
				must(t, failure(in.Check()))
			}
			ways := map[string]backupFetcher{"gRPC": backupByGRPC, "etcd's client": backupByEtcdsClient, "JSON": backupByJSON}
			for name, fetch := range ways {
				requireBackup(fetch, false)
				requireBackup(fetch, false, api.AllowStaleKey, "true")
				if _, err := fetch(t, relay.Endpoint(), login...); err == nil || !strings.Contains(err.Error(), "only a replica") {
					t.Errorf("by %s, a relay answered %v", name, err)
				}
			}
			c.Kill(1)
			c.Kill(2)
			for name, fetch := range ways {
				if _, err := fetch(t, survivor, login...); err == nil || !strings.Contains(err.Error(), "--allow-stale") {
					t.Errorf("by %s, the call ended with %v", name, err)
				}
				requireBackup(fetch, true, api.AllowStaleKey, "true")
			}
		})
	}
}

// requireRevision fails unless a file is a whole backup that has the write at a revision.
func requireRevision(t *testing.T, file []byte, revision int64) {
	t.Helper()
	in, err := snapshot.NewReader(bytes.NewReader(file))
	must(t, err)
	summary, err := in.Check()
	if must(t, err); summary.Revision < revision || in.Origin.Stale {
		t.Errorf("the backup ends at revision %d, and %d was acknowledged; it says stale: %t", summary.Revision, revision, in.Origin.Stale)
	}
}

func TestAReplicaThatLagsGivesABackupOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	var narrow [3]atomic.Bool
	c := localtest.StartWith(t, behindStraits(t, &narrow))
	leader, err := c.Leader(patient(t))
	must(t, err)
	follower, cli := (leader+1)%3, connect(t, c.Endpoints()[leader])
	narrow[follower].Store(true)
	var revision int64
	for range 64 { // which takes the follower over 16 s
		written, err := cli.Put(patient(t), "k", strings.Repeat("v", 64<<10))
		must(t, err)
		revision = written.Header.Revision
	}
	widen := time.AfterFunc(5*time.Second, func() { narrow[follower].Store(false) }) // after one check has timed out
	defer widen.Stop()
	file, err := backupByGRPC(t, c.Endpoints()[follower])
	must(t, err)
	requireRevision(t, file, revision)
}

func TestADeposedLeaderGivesNoBackupThatLacksItsSuccessorsWrite(t *testing.T) {
	t.Parallel()
	c, cutOff := startWithValves(t)
	leader, err := c.Leader(patient(t))
	must(t, err)
	heal := cutOff(leader)
	written, err := connect(t, c.Endpoints()[(leader+1)%3], c.Endpoints()[(leader+2)%3]).Put(patient(t), "k", "")
	must(t, err)
	// The valve alone cuts it off only for a few seconds, until the others answer on the connections that it made.
	must(t, errors.Join(c.Pause((leader+1)%3), c.Pause((leader+2)%3)))
	if _, err := backupByGRPC(t, c.Endpoints()[leader]); !errors.Is(err, api.ErrStaleBackup) {
		t.Errorf("the call ended with %v", err)
	}
	must(t, errors.Join(c.Resume((leader+1)%3), c.Resume((leader+2)%3)))
	heal()
	eventually(t, func() error {
		file, err := backupByGRPC(t, c.Endpoints()[leader])
		if err == nil {
			requireRevision(t, file, written.Header.Revision)
		}
		return err
	})
}
