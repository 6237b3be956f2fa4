package target

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// BinDir returns a directory laid out as the -bin-dir of etcd's end-to-end test framework. Its
// etcdctl is etcd's own. Its etcd is a link to Steadyhand, which stands in for etcd under that
// name, or with -control to the etcd of go.mod.
//
// The framework passes its environment on to the servers, so a flag of Steadyhand's own can be
// set through its ETCD_ variable. The calling package's TestMain must call localtest.Main.
func BinDir(t testing.TB) string {
	t.Helper()
	programs := map[string]string{"etcdctl": tool(t, "go.etcd.io/etcd/etcdctl/v3")}
	if *control {
		programs["etcd"] = tool(t, "go.etcd.io/etcd/server/v3")
	} else {
		programs["etcd"] = localtest.Binary(t)
	}
	dir := t.TempDir()
	for name, path := range programs {
		if err := os.Symlink(path, filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// tool builds one of go.mod's tools into Go's cache, and returns its path there.
func tool(t testing.TB, pkg string) string {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.Command("go", "tool", "-n", pkg)
	cmd.Stderr = &stderr
	path, err := cmd.Output()
	if err != nil {
		t.Fatalf("building %s: %v\n%s", pkg, err, &stderr)
	}
	return strings.TrimSpace(string(path))
}
