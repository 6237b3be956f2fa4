package robustness

import (
	"errors"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

// These tests give the exporter what a short run seldom or never puts in a log.

func encode(t *testing.T, m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func logOf(t *testing.T, contents ...*wire.Entry) []*raftpb.Entry {
	var entries []*raftpb.Entry
	for i, content := range contents {
		index := uint64(i + 1)
		entries = append(entries, &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: encode(t, content)})
	}
	return entries
}

func entryOf(c *api.Command) *wire.Entry {
	return &wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{c}}}}
}

func TestExportSkipsCopiesThatDoNotRun(t *testing.T) {
	put := func(key string, session, sequence, lowest uint64) *wire.Entry {
		body := encode(t, &pb.PutRequest{Key: []byte(key)})
		return entryOf(&api.Command{
			Op: api.Op_OP_PUT, Body: body, Session: session, Sequence: sequence, LowestUnanswered: lowest,
		})
	}
	requests, skipped, err := exportRequests(logOf(t,
		put("second", 1, 2, 1),
		put("first", 1, 1, 1),
		put("second", 1, 2, 1),
		put("another session's", 2, 2, 1),
		put("fourth", 1, 4, 4),
		put("third, given up", 1, 3, 1),
	))
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, request := range requests {
		got = append(got, request.Txn.OperationsOnSuccess[0].Put.Key)
	}
	want := []string{"second", "first", "another session's", "fourth"}
	if !slices.Equal(got, want) || skipped != 2 {
		t.Errorf("got %q and %d skipped, want %q and 2", got, skipped, want)
	}
}

func TestExportRefusesAnExpiry(t *testing.T) {
	grant := &api.Command{Op: api.Op_OP_LEASE_GRANT, Body: encode(t, &pb.LeaseGrantRequest{TTL: 2})}
	contents := []*wire.Entry{entryOf(grant)}
	for ms := int64(0); ms < 10_000; ms += lease.UsualTickMillis {
		contents = append(contents, &wire.Entry{Tick: &wire.Tick{FromMs: ms, ElapsedMs: lease.UsualTickMillis}})
	}
	_, _, err := exportRequests(logOf(t, contents...))
	if !errors.Is(err, errExpiry) {
		t.Errorf("got %v, want %v", err, errExpiry)
	}
}

func TestMergeNeedsEveryEntryAndAgreement(t *testing.T) {
	e := logOf(t, &wire.Entry{}, &wire.Entry{}, &wire.Entry{})
	other := logOf(t, &wire.Entry{}, &wire.Entry{NoSpace: true})
	merged, err := mergeLogs([]committedLog{{1: e[0], 2: e[1]}, {2: e[1], 3: e[2]}})
	if err != nil || !slices.Equal(merged, e) {
		t.Errorf("got %v, %v from overlapping logs", merged, err)
	}
	for want, logs := range map[string][]committedLog{
		"entry 1 is in no":             {{2: e[1]}, {3: e[2]}},
		"entry 2 is in no":             {{1: e[0]}, {3: e[2]}},
		"different entries at index 2": {{1: e[0], 2: e[1]}, {2: other[1]}},
	} {
		_, err := mergeLogs(logs)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
