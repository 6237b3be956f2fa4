//go:build !race

package main

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/node/budget"
)

func TestAStartKeepsALongHistoryWithinASmallerBudget(t *testing.T) {
	const budgetBytes, versions = 416 << 20, 600
	value := func(i int) string { return fmt.Sprint(i, strings.Repeat("v", 1e6)) }
	c := localtest.Start(t, 1, "--memory-budget=4GiB")
	cli := connect(t, c.Endpoints()...)
	var revision int64
	for i := range versions {
		put, err := cli.Put(patient(t), "k", value(i))
		must(t, err)
		revision = put.Header.Revision
	}
	must(t, c.RestartWith(0, fmt.Sprint("--memory-budget=", budgetBytes)))
	must(t, c.WaitServing(patient(t), 0))

	kept := 0
	for ; kept < versions; kept++ {
		got, err := cli.Get(patient(t), "k", clientv3.WithRev(revision-int64(kept)))
		if err != nil {
			says(t, "a read beyond the history", err, "compacted")
			break
		}
		if string(got.Kvs[0].Value) != value(versions-1-kept) {
			t.Fatalf("%d revisions back the value has %d bytes", kept, len(got.Kvs[0].Value))
		}
	}
	peak := peakResidentBytes(t, c.PID(0))
	t.Logf("it kept %d versions, and took %d MiB at most", kept, peak>>20)
	if kept < 10 || peak > budgetBytes {
		t.Fail()
	}
}

func TestAStartWithASmallerBudgetKeepsOnlyTheHistoryThatItsLogReads(t *testing.T) {
	c := localtest.Start(t, 1, "--memory-budget=4GiB")
	cli := connect(t, c.Endpoints()...)
	for i := range 570 {
		ops := []clientv3.Op{clientv3.OpPut("k", strings.Repeat("v", 1e6))}
		if i > 500 {
			ops = append(ops, clientv3.OpGet("k", clientv3.WithRev(5)))
		}
		_, err := cli.Txn(patient(t)).Then(ops...).Commit()
		must(t, err)
	}
	must(t, c.RestartWith(0, fmt.Sprint("--memory-budget=", budget.Least)))
	must(t, c.WaitServing(patient(t), 0))
	if peak := peakResidentBytes(t, c.PID(0)); peak > budget.Least {
		t.Errorf("the start took %d MiB", peak>>20)
	}
}
