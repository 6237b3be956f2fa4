//go:build ignore

// Tuning-constants counts the named numeric constants of the product, in the working tree or at a commit.
//
// Usage, from the repository's root: go run scripts/tuning-constants.go [-list] [commit]
//
// It counts every constant outside tests and generated code, local ones included, except strings,
// booleans, enumerations and the abbreviation ms. Sizes and limits count. So that moving a constant
// cannot lower the total, it covers the server, the client and every package that they import.
package main

import (
	"flag"
	"fmt"
	"go/ast"
	"go/constant"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

const module = "github.com/quarrystone/steadyhand/"

var roots = []string{"internal/node", "client"}

func git(args ...string) string {
	cmd := exec.Command("git", args...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		log.Fatalf("git %s: %v", strings.Join(args, " "), err)
	}
	return string(out)
}

// A tree reads the packages of one commit, or of the working tree if commit is empty.
type tree struct {
	commit   string
	files    *token.FileSet
	standard types.Importer
	packages map[string]*parsed
}

type parsed struct {
	files []*ast.File
	info  types.Info
	types *types.Package
}

// Import leaves out other modules. The type checker carries on without them.
func (t *tree) Import(path string) (*types.Package, error) {
	if folder, ours := strings.CutPrefix(path, module); ours {
		return t.load(folder).types, nil
	}
	if strings.Contains(path, ".") {
		return nil, os.ErrNotExist
	}
	return t.standard.Import(path)
}

// names lists the paths in a folder.
func (t *tree) names(folder string) []string {
	if t.commit != "" {
		return strings.Fields(git("ls-tree", "--full-tree", "--name-only", t.commit, folder+"/"))
	}
	names, err := filepath.Glob(folder + "/*")
	if len(names) == 0 {
		log.Fatalf("%s has no files, so this is not the repository's root: %v", folder, err)
	}
	return names
}

// source returns a file's text, or nil to have the parser read it from the disk.
func (t *tree) source(name string) any {
	if t.commit == "" {
		return nil
	}
	return git("show", t.commit+":"+name)
}

func (t *tree) load(folder string) *parsed {
	if p := t.packages[folder]; p != nil {
		return p
	}
	p := &parsed{info: types.Info{Defs: map[*ast.Ident]types.Object{}}}
	t.packages[folder] = p
	for _, name := range t.names(folder) {
		if !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(t.files, name, t.source(name), parser.ParseComments)
		if err != nil {
			log.Fatal(err)
		}
		p.files = append(p.files, file)
	}
	config := types.Config{Importer: t, Error: func(error) {}}
	p.types, _ = config.Check(module+folder, t.files, p.files, &p.info)
	return p
}

func contains(node ast.Node, name string) (found bool) {
	ast.Inspect(node, func(n ast.Node) bool {
		ident, isIdent := n.(*ast.Ident)
		found = found || isIdent && ident.Name == name
		return !found
	})
	return found
}

// constants returns those that count.
func (p *parsed) constants() (counted []*types.Const) {
	for _, file := range p.files {
		if ast.IsGenerated(file) {
			continue
		}
		ast.Inspect(file, func(n ast.Node) bool {
			spec, isSpec := n.(*ast.ValueSpec)
			if !isSpec || len(spec.Values) == 0 || contains(spec, "iota") {
				return true
			}
			for _, name := range spec.Names {
				c, isConst := p.info.Defs[name].(*types.Const)
				if isConst && c.Name() != "ms" && c.Val().Kind() != constant.String && c.Val().Kind() != constant.Bool {
					counted = append(counted, c)
				}
			}
			return true
		})
	}
	return counted
}

func main() {
	list := flag.Bool("list", false, "print each constant too")
	flag.Parse()
	t := &tree{commit: flag.Arg(0), files: token.NewFileSet(), standard: importer.Default()}
	t.packages = map[string]*parsed{}

	const row = "%-36s %9v %9v\n"
	fmt.Printf(row, "package", "constants", "durations")
	folders := slices.Clone(roots)
	var all, allDurations int
	for i := 0; i < len(folders); i++ {
		p := t.load(folders[i])
		for _, imported := range p.types.Imports() {
			folder, ours := strings.CutPrefix(imported.Path(), module)
			if ours && !slices.Contains(folders, folder) {
				folders = append(folders, folder)
			}
		}
		constants, durations := p.constants(), 0
		for _, c := range constants {
			if c.Type().String() == "time.Duration" {
				durations++
			}
			if *list {
				fmt.Printf("  %v: %s = %v\n", t.files.Position(c.Pos()), c.Name(), c.Val())
			}
		}
		fmt.Printf(row, folders[i], len(constants), durations)
		all += len(constants)
		allDurations += durations
	}
	fmt.Printf(row, "in all", all, allDurations)
}
