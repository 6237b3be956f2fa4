package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 0, "how many seeds to run; 0 suits the machine")
	fresh     = flag.Bool("fresh", false, "start from a random seed, in place of -first")
	replay    = flag.Uint64("replay", 0, "run only this seed, and print its faults and logs")
	messages  = flag.Bool("messages", false, "with -replay, print every message too")
	maxFailed = flag.Int("failures", 5, "stop after so many seeds have failed")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // the heap is small, and nearly all garbage
	flag.Parse()
	if *fresh {
		*firstSeed = 1<<32 + rand.Uint64N(1<<48)
		fmt.Printf("fresh seeds start at %d\n", *firstSeed) // now, in case the run never ends
	}
	os.Exit(m.Run())
}

// enoughToReachAll is the number of seeds from which every rare path must have been taken.
// The smallest machine runs so many of each kind.
const enoughToReachAll = 400

var rarePaths = []string{
	"cluster of 1", "cluster of 3", "cluster of 5", "cluster of 7",
	"disk wiped", "disk rolled back", "damage found", "clock jumped", "exit on a failed sync", "log waits for room",
	"power cut within a disk operation", "recovery interrupted",
	"folder copied back", "member moved back", "report of a resumed run",
	"unanimous vote asked", "confirmed by the cluster", "log suffix replaced", "backlog near its limit",
	"checkpoint written, base=true", "checkpoint written, base=false", "a checkpoint failed, and will be tried again",
	"lean checkpoint written, base=true", "lean checkpoint written, base=false", "lean checkpoint given up",
	"follower beyond the leader's tail", "follower within the leader's tail told to fetch",
	"a fetch outlasts its first credit", "piece END_TOO_OLD", "piece END_UNABLE",
	"copying state from a peer, everything=true", "copying state from a peer, everything=false",
	"state copy goes on from another donor", "log reset to copied state", "entries read from the disk for a peer",
	"removed keys whose deletions the donor had forgotten",
	"replacing the leader, resource=disk", "replacing the leader, resource=cpu", "replacing the leader, resource=network",
	"replacing the leader, resource=", // it had called itself unfit
	"replica is slow, resource=behind", "replica is slow, resource=silent", "replica is healthy again",
	"call refused by a full door", "door nudges the leader", "outcome unknown", "second copy got the first's result",
	"deferred write sent again", "fault: stalled state loop", "batches waited for the state loop",
	"voter polled for a read", "entries released to far followers",
	"batch copied to a follower", "append with gaps", "missing batch sent by the leader",
	"a batch that the leader left out never came; it will send the entry whole",
	"message sent by a detour", "request hedged", "client moved by a verdict",
	"write acknowledged", "watch event checked", "watch resumed", "watch compacted", "lease expiry checked",
}

// seedsToRun returns how many seeds to run of a kind that gets so many for each core.
func seedsToRun(perCore uint64) uint64 {
	n := perCore * uint64(runtime.GOMAXPROCS(0))
	switch {
	case *seedCount != 0:
		return *seedCount
	case testing.Short() || raceDetector:
		return max(n/20, 1)
	case *fresh:
		return n / 2
	}
	return max(n, enoughToReachAll)
}

func TestSeeds(t *testing.T) { testSeeds(t, Seed, seedsToRun(150), rarePaths) }

// This seed found B227, but does not reach that case. replica.TestABatchThatIsLoggedWholeAndCutIsSentOnlyWhole does.
func TestAGapIsFilledWithTheWholeBatch(t *testing.T) {
	if v := Seed(199931689778156, nil, false).Violation; v != nil {
		t.Fatal(v)
	}
}

func testSeeds(t *testing.T, run func(uint64, io.Writer, bool) Result, count uint64, rarePaths []string) {
	if *replay != 0 {
		if v := run(*replay, os.Stdout, *messages).Violation; v != nil {
			t.Fatal(v)
		}
		return
	}
	var (
		taken   atomic.Uint64
		workers sync.WaitGroup
		mu      sync.Mutex
		times   = map[string]int{}
		seeds   = map[string]int{}
		failed  = map[uint64]*Violation{}
		ran     int
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for stop := false; !stop; {
				n := taken.Add(1) - 1
				if n >= count {
					return
				}
				result := run(*firstSeed+n, nil, false)
				mu.Lock()
				for path, count := range result.Reached {
					times[path], seeds[path] = times[path]+count, seeds[path]+min(count, 1)
				}
				if ran++; result.Violation != nil {
					failed[*firstSeed+n] = result.Violation
				}
				stop = len(failed) >= *maxFailed
				mu.Unlock()
			}
		})
	}
	workers.Wait()

	var table strings.Builder
	for _, path := range slices.Sorted(maps.Keys(times)) {
		fmt.Fprintf(&table, "\n%10d times in %7d seeds: %s", times[path], seeds[path], path)
	}
	for _, seed := range slices.Sorted(maps.Keys(failed)) {
		t.Errorf("seed %d: %v\nreplay, on this commit: go test ./internal/harness/sim -run '^%s$' -replay %d",
			seed, failed[seed], t.Name(), seed)
	}
	if t.Failed() {
		t.Fatalf("%d of %d seeds failed", len(failed), ran)
	}
	t.Logf("%d seeds from %d, no violation%s", ran, *firstSeed, &table)
	if *fresh || ran < enoughToReachAll {
		// Whether a few random seeds reach a path is luck, and says nothing about the code.
		t.Logf("the rare paths are required only of %d or more fixed seeds", enoughToReachAll)
		return
	}
	for _, path := range rarePaths {
		if times[path] == 0 {
			t.Errorf("no seed reached %q", path)
		}
	}
}

func TestReplayIsExact(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := uint64(1); seed <= 8; seed++ {
		var first, second strings.Builder
		a, b := Seed(seed, &first, false), Seed(seed, &second, false)
		if quiet := Seed(seed, nil, false); a.Digest != b.Digest || a.Digest != quiet.Digest || first.String() != second.String() {
			t.Errorf("seed %d ran differently the second time", seed)
		}
		digests[a.Digest] = true
	}
	if len(digests) < 6 { // a lone replica sends nothing
		t.Errorf("8 seeds gave only %d different runs", len(digests))
	}
}
