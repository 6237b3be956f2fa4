package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// A buildStep compiles something ahead of the stages that need it, into Go's cache or the scratch folder.
// Steps run only when stages overlap, so a stage must also work without them.
type buildStep struct {
	name string
	run  func(*job)
}

var (
	plainTests = &buildStep{"tests", func(j *job) {
		compileTests(j, ".", "./...")
		compileTests(j, "performance", ".")
	}}
	raceTests = &buildStep{"race tests", func(j *job) {
		if canRace() {
			compileTests(j, ".", "-race", "./...")
		}
	}}
	conformanceTests = &buildStep{"conformance tests", func(j *job) {
		compileTests(j, "conformance", "./...")
		compileTests(j, "conformance", "-vet=off", "-tags=e2e", "go.etcd.io/etcd/tests/v3/common")
		j.output("conformance", "go", "tool", "-n", "go.etcd.io/etcd/etcdctl/v3")
	}}
	plainProgram = &buildStep{"program", func(j *job) { buildPrograms(j, false, localtest.Current) }}
	racePrograms = &buildStep{"race programs", func(j *job) {
		buildPrograms(j, canRace(), localtest.Current, localtest.Previous, localtest.Released, localtest.Outdated)
	}}
	fuzzers = &buildStep{"fuzzers", func(j *job) { j.run(".", "scripts/fuzz", "--build", filepath.Join(j.scratch, "fuzz")) }}
	release = &buildStep{"release", func(j *job) {
		if os.Geteuid() == 0 && installed("buildah") && succeeds("git", "rev-parse", "HEAD") {
			j.output(".", "scripts/release", "check", j.scratch)
		}
	}}
)

// compileTests compiles and vets test binaries, and runs the command true in place of each.
func compileTests(j *job, module string, args ...string) {
	j.output(module, slices.Concat([]string{"go", "test", "-count=1", "-exec=true"}, args)...)
}

func buildPrograms(j *job, race bool, programs ...localtest.Program) {
	for _, p := range programs {
		// The stage cluster reports a lack of history.
		if err := p.Build(j.scratch, race); err != nil && !errors.Is(err, localtest.ErrNoHistory) {
			j.printf("%v\n", err)
			j.failf("the %s program does not build", p)
		}
	}
}
