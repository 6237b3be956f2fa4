package internal_test

import (
	"io/fs"
	"maps"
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
	for _, page := range []string{"etcd", "guarantees", "history", "known-issues", "upgrades", "internals/packages", "internals/raft", "internals/testing", "internals/waits"} {
		name := "docs/" + page + ".md"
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

func TestTheKnownIssuesAreThoseWhoseTestsAreExpectedToFail(t *testing.T) {
	root, expected, listed := os.DirFS(".."), map[string]bool{}, map[string]bool{}
	marked := regexp.MustCompile(`"(B\d+)"`) // as knownbug.Expect is given it
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, name)
		for _, m := range marked.FindAllSubmatch(source, -1) {
			expected[string(m[1])] = true
		}
		return err
	})
	issues, readErr := fs.ReadFile(root, "docs/known-issues.md")
	for _, m := range regexp.MustCompile(`(?m)^\| \[(B\d+)\]`).FindAllSubmatch(issues, -1) {
		listed[string(m[1])] = true
	}
	if err != nil || readErr != nil || !maps.Equal(expected, listed) {
		t.Errorf("tests expect %v, and docs/known-issues.md lists %v: %v, %v", expected, listed, err, readErr)
	}
	if readme, err := fs.ReadFile(root, "README.md"); !strings.Contains(string(readme), "(docs/known-issues.md)") {
		t.Errorf("README.md does not link to them: %v", err)
	}
}

// eachDocument visits the repository's Markdown files, without their fenced code.
func eachDocument(t *testing.T, visit func(name, text string)) {
	root, fenced := os.DirFS(".."), regexp.MustCompile("(?s)```.*?```")
	for _, pattern := range []string{"*.md", "conformance/*.md", "docs/*.md", "docs/internals/*.md", "journal/*.md", "journal/bugs/*.md"} {
		names, _ := fs.Glob(root, pattern)
		if len(names) == 0 {
			t.Errorf("nothing matches %s", pattern)
		}
		for _, name := range names {
			text, err := fs.ReadFile(root, name)
			if err != nil {
				t.Fatal(err)
			}
			visit(name, fenced.ReplaceAllString(string(text), ""))
		}
	}
}

func TestRelativeLinksResolve(t *testing.T) {
	heading, punctuation := regexp.MustCompile(`(?m)^#+ (.*)`), regexp.MustCompile(`[^\w -]`)
	anchors := map[string]bool{}
	eachDocument(t, func(name, text string) {
		for _, m := range heading.FindAllStringSubmatch(text, -1) {
			anchors[name+"#"+strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-")] = true
		}
	})
	link := regexp.MustCompile(`\]\(([^):#]*)(#[^)]*)?\)`)
	eachDocument(t, func(name, text string) {
		for _, m := range link.FindAllStringSubmatch(text, -1) {
			target := name
			if m[1] != "" {
				target = path.Join(path.Dir(name), m[1])
			}
			if _, err := os.Stat(path.Join("..", target)); err != nil || m[2] != "" && !anchors[target+m[2]] {
				t.Errorf("%s links to %s, which does not exist", name, target+m[2])
			}
		}
	})
}
