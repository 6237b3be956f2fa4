package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// shardedTest runs every test of one package, which is given as a folder. Go would run them in one process,
// where those that do not call t.Parallel take turns. A sharded job deals them out to several processes
// instead, from the list that the test binary itself prints, so that each runs exactly once.
//
// parallel limits the tests that run at once, in all the processes together.
func (j *job) shardedTest(pkg string, parallel int, buildFlags ...string) {
	if !j.sharded {
		j.goTest(".", slices.Concat(buildFlags, []string{"-count=1", pkg})...)
		return
	}
	binary := filepath.Join(j.scratch, j.name, pkg+".test")
	if !j.run(".", slices.Concat([]string{"go", "test", "-c", "-o", binary}, buildFlags, []string{pkg})...) {
		return
	}
	list, ok := j.output(pkg, binary, "-test.list=^(Test|Example|Fuzz)")
	tests := strings.Fields(list)
	if !ok || len(tests) == 0 {
		j.failf("%s lists no tests", pkg)
		return
	}
	var shards []func()
	for i, share := range deal(tests, shardCount) {
		shards = append(shards, func() {
			began := time.Now()
			output, err := j.execute(j.command(pkg, slices.Concat(j.isolate, []string{
				binary, "-test.paniconexit0", "-test.timeout=" + testTimeout,
				fmt.Sprint("-test.parallel=", max(parallel/shardCount, 1)), "-test.run=" + exactly(share),
			})...))
			what := fmt.Sprintf("%s, shard %d", pkg, i+1)
			j.printf("%s: %d of %d tests, %.0f s\n", what, len(share), len(tests), time.Since(began).Seconds())
			j.judge(what, output, err)
		})
	}
	j.together(shards...)
}

// deal splits the tests into at most n shares, as cards are dealt. Tests of one file tend to be
// equally slow, and so go to different shares.
func deal(tests []string, n int) [][]string {
	shares := make([][]string, min(n, len(tests)))
	for i, test := range tests {
		shares[i%n] = append(shares[i%n], test)
	}
	return shares
}

// exactly returns a value for -run that chooses these tests, with all their subtests, and no others.
func exactly(tests []string) string {
	quoted := make([]string, len(tests))
	for i, test := range tests {
		quoted[i] = regexp.QuoteMeta(test)
	}
	return "^(" + strings.Join(quoted, "|") + ")$"
}
