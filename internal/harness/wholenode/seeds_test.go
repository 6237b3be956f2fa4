package wholenode

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/node/runrecord"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed; alone, the only one")
	seedCount = flag.Int("seeds", 0, "how many seeds to run (default 4)")
	fresh     = flag.Bool("fresh", false, "begin at a random seed")
	failures  = flag.Int("failures", 3, "begin no more seeds after this many have failed")
	until     = flag.String("until", "", "for scripts/planted-bugs: instead, go on until a failure matches this expression, and name it")
	stories   = flag.String("stories", "", "keep every run's story in this folder (default: only those of failures, in a temporary one)")
	sidecar   = flag.Bool("sidecar", false, "give the last client a sidecar, whose endpoints are the relays, in place of its one relay")
	child     = flag.String("child", "", "for TestSeeds itself: run -seed in this process, with this folder for scratch")
)

// TestSeeds gives each seed a process of its own, so that a panic or a hang in the product ends only that run.
func TestSeeds(t *testing.T) {
	if *child != "" {
		runHere(t)
	}
	if runtime.GOOS != "linux" {
		t.Skip("the replicas' run records need " + runrecord.DefaultDir)
	}
	first, count := max(*firstSeed, 1), *seedCount
	if *fresh {
		first = rand.Uint64N(1 << 40)
	}
	if count == 0 {
		if count = 4; *firstSeed != 0 {
			count = 1
		}
	}
	var (
		next, failed atomic.Int64
		workers      sync.WaitGroup
		mu           sync.Mutex
		counts       = map[string]int{}
	)
	sought := regexp.MustCompile("(?m)^" + failureMark + ` *\S+ ((?:` + *until + ").*)")
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1); i <= int64(count) && failed.Load() < int64(*failures); i = next.Add(1) {
				story, passed := runApart(t, first+uint64(i)-1)
				if found := sought.FindSubmatch(story); *until != "" && found != nil {
					t.Logf("found by seed %d: %s", first+uint64(i)-1, found[1])
					next.Store(int64(count))
				} else if *until == "" && !passed {
					failed.Add(1)
				}
				mu.Lock()
				for _, m := range countLine.FindAllSubmatch(story, -1) {
					n, _ := strconv.Atoi(string(m[1]))
					counts[string(m[2])] += n
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Logf("of %d seeds from %d on, %d failed", count, first, failed.Load())
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%9d %s", counts[what], what)
	}
	for _, what := range []string{"acknowledged writes", "watch events", "expiries", "fenced writes", "writes settled by identity"} {
		if counts[what] == 0 && !t.Failed() {
			t.Errorf("the runs had no %s, so they show nothing about them", what)
		}
	}
}

var countLine = regexp.MustCompile("(?m)^" + countMark + `(\d+) (.*)$`)

func runApart(t *testing.T, seed uint64) (story []byte, passed bool) {
	scratch, err := os.MkdirTemp(runrecord.DefaultDir, "steadyhand-wholenode-")
	if err != nil {
		t.Error(err)
		return nil, false
	}
	defer os.RemoveAll(scratch)
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSeeds$", fmt.Sprint("-seed=", seed), "-child="+scratch, fmt.Sprint("-sidecar=", *sidecar))
	// A quarter of the runs have true parallelism. It costs more, since the threads mostly wait for each other.
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", 1+seed%4/3), "GOGC=300")
	story, err = cmd.CombinedOutput()
	if err == nil && *stories == "" {
		return story, true
	}
	file, keepErr := os.CreateTemp(*stories, fmt.Sprintf("wholenode-%d-*.txt", seed))
	if keepErr == nil {
		defer file.Close()
		_, keepErr = file.Write(story)
	}
	if keepErr != nil {
		t.Fatal(keepErr)
	}
	if err != nil {
		t.Errorf("seed %d: %s\nThe servers' logs and the history are in %s. To run it again, perhaps with another outcome:\n"+
			"go test ./internal/harness/wholenode -run TestSeeds -seed %[1]d -count 10", seed, summarize(story, err), filepath.Clean(file.Name()))
	}
	return story, err == nil
}

// summarize begins with the first failure. It goes on with the faults and the failures, and then with whatever
// the story does not account for, such as a panic.
func summarize(story []byte, exit error) string {
	const mostFailures, mostOtherLines = 12, 80
	var failures, timeline, other []string
	for line := range strings.Lines(string(story)) {
		switch {
		case strings.HasPrefix(line, failureMark):
			if failures = append(failures, strings.Join(strings.Fields(line)[2:], " ")); len(failures) <= mostFailures {
				timeline = append(timeline, line)
			}
		case strings.HasPrefix(line, noteMark):
			timeline = append(timeline, line)
		case !strings.HasPrefix(line, "  ") && !strings.HasPrefix(line, countMark) && len(other) < mostOtherLines:
			other = append(other, line)
		}
	}
	headline := slices.Concat(failures, other, []string{exit.Error()})[0]
	return strings.TrimSpace(headline) + "\n" + strings.Join(slices.Concat(timeline, other), "")
}

// runHere runs one seed, and exits. The bubble never ends, since a failed run may leave goroutines in it.
func runHere(t *testing.T) {
	var ticks atomic.Int64
	r := &report{story: os.Stdout, counts: map[string]int{}, expiry: newExpiryLags()}
	realNow, over := time.Now(), make(chan struct{})
	go synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(realNow) + time.Hour) // Some packages count from when the process began.
		ctx, stopTicking := context.WithCancel(context.Background())
		go func() {
			for sleep(ctx, 100*ms) {
				ticks.Add(1)
			}
		}()
		r.began = time.Now()
		run(r, *firstSeed, *child)
		r.add("seconds of virtual time", int(r.now().Seconds()))
		time.Sleep(time.Minute) // longer than any call's timeout
		stopTicking()
		synctest.Wait()
		isLeft := func(stack string) bool {
			return strings.Contains(stack, "durable") && !strings.Contains(stack, "testing/synctest.")
		}
		if left := stacks(isLeft); left != "" && (!r.failed() || r.wantStacks.Load()) {
			r.failf("goroutines are left after everything has stopped\n%s", left)
		}
		over <- struct{}{}
		<-over
	})
	watchClock(&ticks, over)
	r.judge() // Its search has a limit in real time.
	if r.failed() {
		os.Exit(1)
	}
	os.Exit(0)
}

// watchClock waits outside the bubble until the run is over, and exits if virtual time stands still. It tells that
// from a busy machine by the process's own use of the processors, and by whether any goroutine could run.
func watchClock(ticks *atomic.Int64, over <-chan struct{}) {
	const patience = 15 // seconds
	last, idle, usedThen := ticks.Load(), 0, cpuSeconds()
	for {
		select {
		case <-over:
			return
		case <-time.After(time.Second):
		}
		if now := ticks.Load(); now != last {
			last, idle, usedThen = now, 0, cpuSeconds()
			continue
		}
		awake := stacks(func(stack string) bool { return !strings.Contains(stack, "durable") })
		if idle++; canRun.MatchString(awake) {
			idle = 0
		}
		if idle > patience || cpuSeconds()-usedThen > patience {
			fmt.Printf("%s0 virtual time stands still, since these goroutines spin, or wait for a mutex or for the real world\n%s\n", failureMark, awake)
			os.Exit(1)
		}
	}
}

var canRun = regexp.MustCompile(`(?m)^goroutine \d+ \[(runn|semacquire|syscall|GC|preempted)|\A\z`)

func cpuSeconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() / 1e9
}

// stacks returns those of the bubble's goroutines that are wanted.
func stacks(wanted func(stack string) bool) string {
	all := make([]byte, 16<<20)
	var chosen []string
	for stack := range bytes.SplitSeq(all[:runtime.Stack(all, true)], []byte("\n\n")) {
		if bytes.Contains(stack, []byte("synctest bubble")) && wanted(string(stack)) {
			chosen = append(chosen, string(stack))
		}
	}
	return strings.Join(chosen, "\n\n")
}
