package internal_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// A promise's test must not be renamed or removed unnoticed.
func TestTheDocumentsNameRealTests(t *testing.T) {
	root, tests := os.DirFS(".."), map[string]bool{}
	declared := regexp.MustCompile(`(?m)^func (Test\w+)`)
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, name)
		for _, m := range declared.FindAllStringSubmatch(string(source), -1) {
			tests[m[1]], tests[path.Base(path.Dir(name))+"."+m[1]] = true, true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	mentioned := regexp.MustCompile("`((?:\\w+\\.)?Test[A-Z]\\w+)`")
	for _, name := range []string{"docs/architecture.md", "docs/etcd.md", "docs/guarantees.md", "docs/waits.md"} {
		text, err := fs.ReadFile(root, name)
		mentions := mentioned.FindAllStringSubmatch(string(text), -1)
		if err != nil || len(mentions) == 0 {
			t.Errorf("%s names no test: %v", name, err)
		}
		for _, m := range mentions {
			if !tests[m[1]] {
				t.Errorf("%s names %s, which does not exist", name, m[1])
			}
		}
	}
}
