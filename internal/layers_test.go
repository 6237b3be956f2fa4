// Package internal_test enforces the shape that docs/internals/packages.md describes.
package internal_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/quarrystone/steadyhand/"

// layers lists the packages from the top down. One may import its own subpackages, and
// those of lower lines.
var layers = []string{
	"cmd model steadyhandtest",
	"etcdflags demo attack rollout",
	"lab sim local wholenode",
	"node",
	"console metrics ports heap logqueue cpuquota runrecord forward",
	"explain",
	"spans",
	"top activity audit",
	"survey salvage etcdexport archive",
	"relay client checker budget",
	"feeds renewals",
	"replica etcdapi native peer login secure",
	"serving",
	"election",
	"authority reconfig",
	"rejoin",
	"proposer",
	"standstill disklimit leaseclock forks handover gossip router fanout direct raftnode",
	"group",
	"frontend readindex catchup checkpointer walqueue throttle",
	"state timing replacement memlog lognotes bucket",
	"h2 watch datadir health failover snapshot etcdimport",
	"store wal checkpoint unread",
	"poll members auth detour lineage hedge lease",
	"egress uplink",
	"linkowner diskowner writerate",
	"service wire vfs queue rawtcp idle pace admission background",
	"routing epoll idmap callstats",
	"api arrival latency chart version invariant intact damage knownbug share splitmix pipeline netpath bandwidth cgroup prefetch",
}

// onlyImports narrows that for those who must see a replica from the outside.
var onlyImports = map[string]string{
	"client":  "api routing queue",
	"checker": "",
	"poll":    "api queue rawtcp epoll arrival egress linkowner",
	"lab":     "api client checker secure chart heap",
	"etcdapi": "api service queue poll share h2 callstats arrival egress",
	"h2":      "api service queue poll share callstats arrival egress",
	"native":  "api service queue poll share hedge idle version arrival egress",
}

// pure are the folders whose packages, at any depth, the simulator must be able to replay.
var pure = []string{"internal/core/", "internal/base/latency/", "routing/"}

// topics are folders that only gather packages, each of which has its own place in layers.
var topics = []string{"slowness", "replication", "recovery", "limits", "netio"}

// group names the entry in layers that a folder belongs to: lab for internal/harness/lab/load.
func group(dir string) string {
	names := strings.Split(dir, "/")
	if len(names) > 3 && slices.Contains(topics, names[2]) {
		return names[3]
	}
	if names[0] == "internal" {
		return names[min(2, len(names)-1)]
	}
	return names[0]
}

func layer(group string) int {
	return slices.IndexFunc(layers, func(line string) bool { return slices.Contains(strings.Fields(line), group) })
}

// eachFile visits the main module's Go files, tests aside.
func eachFile(t *testing.T, visit func(name string, file *ast.File)) {
	root, visited := os.DirFS(".."), 0
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && !slices.Contains([]string{".", "api", "client", "cmd", "internal", "model", "routing", "steadyhandtest"}, strings.Split(name, "/")[0]):
			return fs.SkipDir
		case !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join("..", name), nil, parser.SkipObjectResolution)
		if visited++; err == nil {
			visit(name, file)
		}
		return err
	})
	if err != nil || visited == 0 {
		t.Fatalf("read %d files: %v", visited, err)
	}
}

func importPath(spec *ast.ImportSpec) string {
	imported, _ := strconv.Unquote(spec.Path.Value)
	return imported
}

func TestImportsPointDown(t *testing.T) {
	eachFile(t, func(name string, file *ast.File) {
		from := group(path.Dir(name))
		if layer(from) < 0 {
			t.Errorf("%s: give %s a place in layers, and in docs/internals/packages.md", name, from)
		}
		for _, spec := range file.Imports {
			dir, ours := strings.CutPrefix(importPath(spec), module)
			to := group(dir)
			only, narrowed := onlyImports[from]
			if ours && to != from && (layer(to) <= layer(from) || narrowed && !slices.Contains(strings.Fields(only), to)) {
				t.Errorf("%s: %s may not import %s", name, from, to)
			}
		}
	})
}

func TestTheCoreIsPure(t *testing.T) {
	for _, folder := range pure {
		checked := 0
		eachFile(t, func(name string, file *ast.File) {
			if !strings.HasPrefix(name, folder) {
				return
			}
			checked++
			for _, found := range impurities(file) {
				t.Errorf("%s has %s", name, found)
			}
		})
		if checked == 0 {
			t.Errorf("%s has no file to check", folder)
		}
	}
}

func TestImpuritiesAreFound(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "", `package p
		import ("net/http"; "os"; "sync"; "sync/atomic"; clock "time"; "math/rand/v2")
		var (mu sync.Mutex; pool sync.Pool; d clock.Duration; r *rand.Rand; c chan int)
		func f() { go clock.Now(); rand.IntN(r.IntN(2)) }`, 0)
	if err != nil {
		t.Fatal(err)
	}
	want := []string{"an import of net/http", "an import of os", "an import of sync/atomic", "sync.Mutex", "a channel", "a goroutine", "time.Now", "math/rand/v2.IntN"}
	if got := impurities(file); !slices.Equal(got, want) {
		t.Errorf("found %q", got)
	}
}

var (
	forbidden = []string{"os", "net", "sync", "syscall", "context", "crypto/rand", "math/rand"}
	// partlyAllowed gives the names that may be used of some packages.
	partlyAllowed = map[string]string{
		"time":         "Duration Nanosecond Microsecond Millisecond Second Minute Hour",
		"math/rand/v2": "Rand",
		"sync":         "Pool", // store.Check, which reads no state, runs on the servers' goroutines
	}
)

// impurities finds I/O, locks, goroutines, clocks and randomness that was not handed in.
func impurities(file *ast.File) (found []string) {
	restricted := map[string]string{} // import paths, by their names in this file
	for _, spec := range file.Imports {
		imported := importPath(spec)
		if _, partly := partlyAllowed[imported]; partly {
			name := path.Base(strings.TrimSuffix(imported, "/v2"))
			if spec.Name != nil {
				name = spec.Name.Name
			}
			restricted[name] = imported
		} else if slices.ContainsFunc(forbidden, func(f string) bool { return strings.HasPrefix(imported+"/", f+"/") }) {
			found = append(found, "an import of "+imported)
		}
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt:
			found = append(found, "a goroutine")
		case *ast.ChanType:
			found = append(found, "a channel")
		case *ast.SelectorExpr:
			if x, ok := node.X.(*ast.Ident); ok && restricted[x.Name] != "" &&
				!slices.Contains(strings.Fields(partlyAllowed[restricted[x.Name]]), node.Sel.Name) {
				found = append(found, fmt.Sprintf("%s.%s", restricted[x.Name], node.Sel.Name))
			}
		}
		return true
	})
	return found
}
