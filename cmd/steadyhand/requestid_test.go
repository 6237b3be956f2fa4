package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestANamedRequestIsAppliedOnce(t *testing.T) {
	c := localtest.Start(t, 3, "--keep-stock-clients")
	ctx, endpoints := patient(t), c.Endpoints()
	st, err := pb.NewMaintenanceClient(connectGRPC(t, endpoints[0])).Status(ctx, new(pb.StatusRequest))
	must(t, err)
	name := func(number int) string { return fmt.Sprintf("worker-7:%d:%d", number, st.RaftAppliedIndex) }
	put := func(replica int, id, value string) (int64, error) {
		resp, err := pb.NewKVClient(connectGRPC(t, endpoints[replica])).Put(
			metadata.AppendToOutgoingContext(ctx, api.RequestIDKey, id), &pb.PutRequest{Key: []byte("k"), Value: []byte(value)})
		return resp.GetHeader().GetRevision(), err
	}
	// Retrying after any error is the very thing that is promised to be safe.
	expect := func(want int64, attempt func() (int64, error)) {
		t.Helper()
		var got int64
		eventually(t, func() (err error) { got, err = attempt(); return err })
		if got != want {
			t.Fatalf("the put has revision %d, want %d", got, want)
		}
	}
	retryAt := func(replica int) {
		t.Helper()
		expect(2, func() (int64, error) { return put(replica, name(1), "v") })
		expect(2, func() (int64, error) { return putJSON(endpoints[replica], name(1), `{"key":"aw==","value":"dg=="}`) })
	}
	for i := range endpoints {
		retryAt(i)
	}
	leader, err := c.Leader(ctx)
	must(t, err)
	c.Kill(leader)
	survivor := (leader + 1) % 3
	retryAt(survivor)
	retryAt((leader + 2) % 3)

	expect(3, func() (int64, error) { return put(survivor, name(1), "another request under the same name") })
	expect(4, func() (int64, error) { return put(survivor, name(2)+":2", "v") })
	if _, err := put(survivor, name(1), "v"); !errors.Is(err, api.ErrForgotten) {
		t.Errorf("a retry of a request given up: %v", err)
	}
	if _, err := put(survivor, "other:1:999999999", "v"); !errors.Is(err, api.ErrForgotten) {
		t.Errorf("an index from the future: %v", err)
	}
	for _, bad := range []string{"", "a", "a:1", ":1:1", "a:0:1", "a:1:x", "a:1:1:2", "a:1:1:0", "a:4294967296:1", "a:1:1:1:1"} {
		if _, err := put(survivor, bad, "v"); status.Code(err) != codes.InvalidArgument {
			t.Errorf("the identity %q: %v", bad, err)
		}
	}
	expect(5, func() (int64, error) { return put(survivor, name(3), "v") })
}

func putJSON(endpoint, id, body string) (revision int64, err error) {
	req, _ := http.NewRequest(http.MethodPost, "http://"+endpoint+"/v3/kv/put", strings.NewReader(body))
	req.Header.Set(api.RequestIDKey, id)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return 0, errors.New(resp.Status)
	}
	var answer struct {
		Header struct {
			Revision int64 `json:",string"`
		}
	}
	err = json.NewDecoder(resp.Body).Decode(&answer)
	return answer.Header.Revision, err
}
