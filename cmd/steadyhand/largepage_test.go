package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// B2369. The page is larger than the replica's largest response, and its keys change while it is sent.
func TestAPageThatIsTooLargeToHoldComesWhole(t *testing.T) {
	const keys, limit = 152, 150
	c := localtest.Start(t, 1, "--memory-budget=512MiB")
	writer, value := connect(t, c.Endpoints()...), strings.Repeat("v", 1<<20)
	for i := range keys {
		must(t, failure(writer.Put(patient(t), fmt.Sprintf("a/%03d", i), value)))
	}
	must(t, failure(writer.Put(patient(t), "a/100+", "")))
	writing, stop := context.WithCancel(t.Context())
	var writes sync.WaitGroup
	defer writes.Wait()
	defer stop()
	writes.Go(func() {
		for i := 0; writing.Err() == nil; i++ {
			_, _ = writer.Put(writing, "a/100+", strings.Repeat("w", i%100))
		}
	})

	for _, address := range []string{c.Endpoints()[0], relayFor(t, c.Endpoints())} {
		cli := connectLarge(t, clientv3.New, address)
		page, err := cli.Get(patient(t), "a/", clientv3.WithPrefix(), clientv3.WithLimit(limit))
		must(t, err)
		if len(page.Kvs) != limit || !page.More || page.Count != keys+1 {
			t.Fatalf("the page has %d keys of %d, and more is %v", len(page.Kvs), page.Count, page.More)
		}
		for i, kv := range page.Kvs {
			if i > 0 && string(kv.Key) <= string(page.Kvs[i-1].Key) || i != 101 && string(kv.Value) != value {
				t.Fatalf("key %d is %s, with %d bytes", i, kv.Key, len(kv.Value))
			}
		}
		then, err := writer.Get(patient(t), "a/100+", clientv3.WithRev(page.Header.Revision))
		if must(t, err); then.Kvs[0].ModRevision != page.Kvs[101].ModRevision {
			t.Errorf("the page is not of its header's revision: it has %v, and not %v", page.Kvs[101], then.Kvs[0])
		}
		_, err = cli.Get(patient(t), "a/", clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend))
		says(t, "a range in another order", err, "would exceed what --memory-budget allows")
	}
}
