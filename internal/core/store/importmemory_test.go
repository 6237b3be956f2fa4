package store

import (
	"runtime"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func heapAfterCollection() (stats runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats
}

// B1131. Each file of a chain ends with all the kept results.
func TestAnImportHoldsTheKeptResultsOnce(t *testing.T) {
	from, to := newStore(t), newStore(t)
	swap := command(&pb.PutRequest{Key: keyName(0), Value: make([]byte, 30_000), PrevKv: true})
	for id := range uint64(1000) {
		send(from, swap, id+1, 1, 0, 0)
	}
	kept := uint64(from.KeptResultBytes())
	if kept < 25<<20 {
		t.Fatalf("only %d bytes are kept", kept)
	}
	at, buf := transfer(t, from, to, nil, 1<<20), make([]byte, 0, 1<<20)
	before := heapAfterCollection()
	for final := false; !final; {
		chunk, err := from.Export(at, buf)
		if err == nil {
			at, final, err = to.Importer().Receive(chunk.Data)
		}
		if err != nil {
			t.Fatal(err)
		}
		if now := heapAfterCollection(); now.HeapAlloc > before.HeapAlloc+kept/4 || now.TotalAlloc > before.TotalAlloc+kept*3/2 {
			t.Fatalf("the heap went from %d bytes to %d, and %d were allocated", before.HeapAlloc, now.HeapAlloc, now.TotalAlloc-before.TotalAlloc)
		}
	}
	if done, err := to.Importer().Finish(1); !done || to.Hash() != from.Hash() {
		t.Errorf("the import ended with another state: %v", err)
	}
}
