//go:build ignore

// Digests prints the simulator's digest of each of the first COUNT seeds of each kind. A digest
// covers every message, answer and event, and its time, so a commit that changes no behaviour
// prints what its parent does.
//
// Usage: go run scripts/digests.go COUNT
package main

import (
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"strconv"
	"sync"

	"github.com/quarrystone/steadyhand/internal/harness/sim"
)

func main() {
	count, err := strconv.Atoi(os.Args[len(os.Args)-1])
	if err != nil || count <= 0 {
		log.Fatal("usage: go run scripts/digests.go COUNT")
	}
	kinds := []func(uint64, io.Writer, bool) sim.Result{sim.Seed, sim.SeedWithChanges, sim.SeedWithUsers}
	lines := make([]string, count*len(kinds))
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	var wg sync.WaitGroup
	for i := range lines {
		slots <- struct{}{}
		wg.Go(func() {
			kind := i / count
			seed := uint64(i%count + 1)
			result := kinds[kind](seed, nil, false)
			lines[i] = fmt.Sprintf("kind=%d seed=%d digest=%016x passed=%v", kind, seed, result.Digest, result.Violation == nil)
			<-slots
		})
	}
	wg.Wait()
	for _, line := range lines {
		fmt.Println(line)
	}
}
