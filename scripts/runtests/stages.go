package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

const (
	lintVersion = "v2.15.0"
	vulnVersion = "v1.10.0"
)

// A stage is a set of checks that can be asked for by name.
type stage struct {
	name, about string
	run         func(*job)
	lane        lane
	weight      int // its share of realTimeCapacity, if that is more than one
	needs       []*buildStep
}

func needs(steps ...*buildStep) []*buildStep { return steps }

// everything is in the order in which the stages start. The linter is last, since building it
// takes a laptop minutes, and the first results should not wait.
var everything = []*stage{
	{name: "unit", about: "most packages' own tests", run: unit, needs: needs(plainTests, plainProgram)},
	{name: "cluster", about: "real replicas, with the race detector", run: cluster, weight: 2, needs: needs(raceTests, racePrograms)},
	{name: "race", about: "unit again, with the race detector", run: race, needs: needs(raceTests, racePrograms)},
	{name: "conformance", about: "answers compared with etcd's, and other clients", run: conformance, needs: etcdBuilds},
	{name: "etcdsuite", about: "etcd's own common suite", run: etcdSuite, needs: etcdBuilds},
	{name: "robustness", about: "etcd's own robustness suite", run: robustness, needs: etcdBuilds},
	{name: "packaging", about: "the image, the chart and the Compose file", run: packaging, needs: needs(release)},
	// Its tests require that exactly the replica which they slow is found slow, for the right reason.
	{name: "operator", about: "the console, metrics and alerts", run: operator, weight: realTimeCapacity, needs: etcdBuilds},
	// Its tests write gigabytes, which would delay the other stages' syncs.
	{name: "memory", about: "real replicas' use of memory", run: memory, weight: realTimeCapacity, needs: needs(plainTests, plainProgram)},
	{name: "sim", about: "the simulator's tests, scenarios and seeds", run: sim, lane: compute},
	{name: "wholenode", about: "whole replicas, relays and clients under faults, in virtual time", run: wholeNode, lane: compute},
	{name: "planted", about: "the checks catch each planted bug", run: planted, lane: compute},
	{name: "model", about: "the protocol's model, in spin", run: model, lane: compute},
	{name: "fuzz", about: "each fuzz target, for 3 s", run: fuzz, lane: exclusive, needs: needs(fuzzers)},
	{name: "lab", about: "real replicas under load and faults", run: lab, lane: exclusive},
	{name: "vuln", about: "govulncheck", run: vuln, lane: compute},
	ceilingsStage,
	lintStage,
}

// quick is a sample of everything, which takes under five minutes once Go's caches are warm.
var quick = []*stage{
	{name: "quick-unit", about: "unit, without its two slowest packages", run: quickUnit},
	{name: "smoke", about: "a real cluster serves, and survives faults", run: smoke, needs: needs(plainProgram)},
	{name: "quick-sim", about: "a few fixed seeds of each kind", run: quickSim, lane: compute},
	{name: "quick-wholenode", about: "a few fixed seeds of wholenode", run: quickWholeNode, lane: compute},
	{name: "patches", about: "the planted bugs' patches apply", run: patches, lane: compute},
	ceilingsStage,
	lintStage,
}

var (
	etcdBuilds    = needs(conformanceTests, plainProgram)
	ceilingsStage = &stage{name: "ceilings", about: "the counts of constants and methods", run: ceilings, lane: compute}
	lintStage     = &stage{name: "lint", about: "go vet and golangci-lint, on all code", run: lint, lane: compute}
)

func installed(program string) bool {
	_, err := exec.LookPath(program)
	return err == nil
}

func succeeds(program string, args ...string) bool {
	return exec.Command(program, args...).Run() == nil
}

func canRace() bool {
	out, err := exec.Command("go", "env", "CGO_ENABLED", "CC").Output()
	settings := strings.Fields(string(out))
	return err == nil && len(settings) >= 2 && settings[0] == "1" && installed(settings[1])
}

// testAllBut tests a module's packages, except those whose paths end in a match of the expression.
func testAllBut(j *job, module, except string, flags ...string) {
	if list, ok := j.output(module, "go", "list", "./..."); ok {
		packages := slices.DeleteFunc(strings.Fields(list), regexp.MustCompile("/("+except+")$").MatchString)
		j.goTest(module, slices.Concat(flags, packages)...)
	}
}

// notUnit matches the packages that have stages of their own.
const notUnit = "cmd/steadyhand|client|model|internal/harness/(local|lab|sim|sim/scenario|wholenode)"

// packagesAtOnce is a flag that leaves most cores to the other real-time stages, if there may be any.
func packagesAtOnce(j *job) string {
	if j.sharded {
		return fmt.Sprint("-p=", max(runtime.NumCPU()/4, 2))
	}
	return fmt.Sprint("-p=", runtime.GOMAXPROCS(0))
}

// clustersAtOnce is a flag for tests that each have a cluster and an etcd of their own.
func clustersAtOnce() string { return fmt.Sprint("-parallel=", max(runtime.NumCPU()/4, 2)) }

func unit(j *job) {
	testAllBut(j, ".", notUnit, packagesAtOnce(j))
	j.goTest("performance", ".")
}

func quickUnit(j *job) {
	testAllBut(j, ".", notUnit+"|internal/(relay|server/etcdapi)", packagesAtOnce(j))
}

// The detector has nothing to find in packages that start no goroutines.
func race(j *job) {
	if j.require(canRace(), "the race detector needs a C compiler") {
		testAllBut(j, ".", notUnit+"|internal/[a-z]+/(store|watch|slowness/health|checker|datadir|checkpoint)", "-race", packagesAtOnce(j))
	}
}

// clusterPackages have tests that start real processes. Go cannot see what those depend on, hence -count=1.
var clusterPackages = []string{"./cmd/steadyhand", "./client", "./internal/harness/local"}

// With the detector, the replicas are built with it too.
func cluster(j *job) {
	if !succeeds("git", "cat-file", "-e", localtest.LastRelease) {
		j.skip("the roll from the last release needs the repository's history")
	}
	if !installed("weed") {
		j.skip("the tests of S3 need SeaweedFS")
	}
	race := fmt.Sprint("-race=", canRace())
	j.together(
		func() { j.shardedTest(clusterPackages[0], runtime.GOMAXPROCS(0), race) },
		func() { j.goTest(".", slices.Concat([]string{"-count=1", "-p=1", race}, clusterPackages[1:])...) },
	)
}

func smoke(j *job) { j.goTest(".", "-count=1", "./internal/harness/local") }

// These tests measure memory, which the detector multiplies, so their files leave them out of the stage cluster.
func memory(j *job) {
	withoutRace, declared := regexp.MustCompile(`(?m)^//go:build.*!race`), regexp.MustCompile(`(?m)^func (Test\w+)`)
	var tests []string
	for _, pkg := range clusterPackages {
		files, _ := filepath.Glob(pkg + "/*_test.go")
		for _, file := range files {
			source, err := os.ReadFile(file)
			if j.judge(file, "", err) && withoutRace.Match(source) {
				for _, match := range declared.FindAllSubmatch(source, -1) {
					tests = append(tests, string(match[1]))
				}
			}
		}
	}
	j.goTest(".", slices.Concat([]string{"-count=1", "-p=1"}, clusterPackages, []string{"-run=" + exactly(tests)})...)
}

const simulator = "./internal/harness/sim"

// The fixed seeds must reach every rare path. The fresh ones differ in each run.
func sim(j *job) {
	j.together(
		func() { j.shardedTest(simulator, runtime.GOMAXPROCS(0)) },
		func() {
			j.goTest(".", simulator+"/scenario")
			j.goTest(".", "-count=1", simulator, "-run=^TestSeeds", "-fresh")
		},
	)
}

func quickSim(j *job) { j.goTest(".", simulator, "-run=^TestSeeds", "-short") }

const wholeNodes = "./internal/harness/wholenode"

// A seed takes 5 to 15 s of one core, by how busy the machine is.
func wholeNode(j *job) { j.goTest(".", "-count=1", wholeNodes, "-fresh", "-seeds=20") }

func quickWholeNode(j *job) { j.goTest(".", wholeNodes) }

func planted(j *job) { j.run(".", "scripts/planted-bugs") }

func patches(j *job) { j.run(".", "scripts/planted-bugs", "--check") }

func fuzz(j *job) { j.run(".", "scripts/fuzz", "3s") }

// Go cannot see spin, and would remember a run that lacked it as a pass.
func model(j *job) {
	if j.require(installed("spin") && installed(cmp.Or(os.Getenv("CC"), "cc")), "the model needs spin and a C compiler") {
		j.goTest(".", "-count=1", "./model")
	}
}

func lab(j *job) {
	if os.Geteuid() != 0 {
		j.skip("the lab's faults of CPU, network, power and disk space need root")
	}
	requireWorkers(j)
	j.goTest(".", "-count=1", "./internal/harness/lab")
}

func requireWorkers(j *job) {
	ready := succeeds("/usr/bin/python3", "-c", "import etcd3") && succeeds("node", "-e", "require('./examples/node_modules/etcd3')")
	j.require(ready, "the example workers need python3-etcd3, nodejs, and npm ci --prefix examples")
}

func conformance(j *job) {
	if !installed("curl") {
		j.skip("the test of curl on the gateway needs curl")
	}
	if !succeeds("/usr/bin/python3", "-c", "import etcd3, etcd3gw") {
		j.skip("the test of Python's clients needs python3-etcd3 and python3-etcd3gw")
	}
	if !succeeds("node", "-e", "require('./conformance/tools/testdata/node/node_modules/etcd3')") {
		j.skip("the test of Node's client needs nodejs, and npm ci --prefix conformance/tools/testdata/node")
	}
	requireWorkers(j)
	testAllBut(j, "conformance", "operator|etcdsuite|robustness", "-count=1", "-p=1", clustersAtOnce())
}

// The suite's ports are fixed, so it runs its tests side by side only where it can make network namespaces.
func etcdSuite(j *job) { j.goTest("conformance", "-count=1", clustersAtOnce(), "./etcdsuite") }

func robustness(j *job) { j.goTest("conformance", "-count=1", "./robustness") }

func operator(j *job) {
	browser := slices.ContainsFunc([]string{"chromium", "chromium-browser", "google-chrome"}, installed)
	j.require(browser, "the console's test needs chromium")
	j.require(installed("prometheus"), "the tests of metrics and alerts need prometheus")
	j.goTest("conformance", "-count=1", "./operator")
}

// Debian has neither Helm nor this Compose, so continuous integration may lack them too.
func packaging(j *job) {
	const lacksTools = 77
	image, _ := filepath.Glob(filepath.Join(j.scratch, "*-image.tar")) // Without one, the script builds it.
	cmd := j.command(".", append([]string{"scripts/check-packaging"}, image...)...)
	output, err := j.execute(cmd)
	if cmd.ProcessState.ExitCode() == lacksTools {
		j.skip("the check of the image and the chart needs root, helm, docker-compose, buildah, skopeo, umoci, runc and systemd")
		return
	}
	j.judge("scripts/check-packaging", output, err)
}

// The database is on the internet, which continuous integration need not have either.
func vuln(j *job) {
	database := cmp.Or(os.Getenv("GOVULNDB"), "https://vuln.go.dev")
	if !succeeds("curl", "-fs", "--max-time", "10", "-o", os.DevNull, database+"/index/db.json") {
		j.skip("govulncheck needs curl, and to reach " + database)
		return
	}
	j.run(".", "go", "run", "golang.org/x/vuln/cmd/govulncheck@"+vulnVersion, "-db", database, "./...")
}

func lint(j *job) {
	bin, err := filepath.Abs("bin")
	linter := filepath.Join(bin, "golangci-lint-"+lintVersion)
	if !j.judge("finding bin", "", err) || !installed(linter) && !installLinter(j, linter) {
		return
	}
	check := func(module, tags string, packages ...string) {
		j.run(module, append([]string{"go", "vet", "-tags=" + tags}, packages...)...)
		j.run(module, append([]string{linter, "run", "--allow-parallel-runners", "--build-tags=" + tags}, packages...)...)
	}
	for _, module := range []string{".", "conformance", "performance"} {
		j.run(module, "go", "mod", "tidy", "-diff")
		check(module, "", "./...")
	}
	// Build tags hide these files from the above.
	check(".", "assertions,packaging,previous", "./scripts/packaging", "./internal/base/version", "./internal/base/invariant")
	programs, _ := filepath.Glob("scripts/*.go")
	for _, program := range programs {
		check(".", "", program)
	}
}

func installLinter(j *job, path string) bool {
	bin := filepath.Dir(path)
	return j.run(".", "env", "GOBIN="+bin, "go", "install", "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@"+lintVersion) &&
		j.run(".", "mv", filepath.Join(bin, "golangci-lint"), path)
}
