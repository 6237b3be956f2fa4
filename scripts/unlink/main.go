// Unlink edits the Markdown files in a release's folder. A link to a file that the release lacks becomes its text, and
// that file's path in the source.
//
// Usage: unlink FOLDER
package main

import (
	"fmt"
	"io/fs"
	"log"
	"os"
	"path"
	"regexp"
)

var relativeLink = regexp.MustCompile(`!?\[([^\]]*)\]\(([^):#]+)(#[^)]*)?\)`)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("Usage: unlink FOLDER")
	}
	if err := unlink(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func unlink(folder string) error {
	files := os.DirFS(folder)
	return fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		text, err := fs.ReadFile(files, name)
		if err != nil {
			return err
		}
		return os.WriteFile(path.Join(folder, name), relativeLink.ReplaceAllFunc(text, func(link []byte) []byte {
			parts := relativeLink.FindSubmatch(link)
			target := path.Join(path.Dir(name), string(parts[2]))
			if _, err := fs.Stat(files, target); err == nil {
				return link
			}
			return fmt.Appendf(nil, "%s (`%s` in the source)", parts[1], target)
		}), 0o600)
	})
}
