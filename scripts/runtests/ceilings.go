package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// ceilingsFile records two measures of complexity that may not grow. Lower a ceiling when its count falls.
const ceilingsFile = "scripts/ceilings.json"

// ceilings measures the working tree.
func ceilings(j *job) {
	var most struct{ Constants, MethodsOnOneType int }
	text, err := os.ReadFile(ceilingsFile)
	if err == nil {
		err = json.Unmarshal(text, &most)
	}
	if !j.judge(ceilingsFile, "", err) {
		return
	}
	if table, ok := j.output(".", "go", "run", "scripts/tuning-constants.go"); ok {
		_, total, _ := strings.Cut(table, "\nin all")
		n, err := strconv.Atoi(regexp.MustCompile(`\d+`).FindString(total))
		if j.judge("reading the count of constants", "", err) {
			j.limit("the product", n, "constants", most.Constants)
		}
	}
	const shown = 5
	for i, t := range countMethods(j, ".") {
		if i < shown || t.methods > most.MethodsOnOneType {
			j.limit(t.name, t.methods, "methods", most.MethodsOnOneType)
		}
	}
}

// limit prints a count, and fails the job if it is above its ceiling.
func (j *job) limit(owner string, n int, what string, ceiling int) {
	j.printf("%5d %s in %s, of at most %d\n", n, what, owner, ceiling)
	if n > ceiling {
		j.failf("%s has %d %s, and %s allows %d", owner, n, what, ceilingsFile, ceiling)
	}
}

// A typeSize is the number of methods that can be called on a pointer to a type. It includes private
// ones, and those promoted from embedded fields, so embedding the halves of a type does not shrink it.
type typeSize struct {
	name    string
	methods int
}

// A listedPackage is what go list says of one.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
	DepOnly                 bool
}

// countMethods measures every type of a module outside tests and generated files, and returns the largest first.
func countMethods(j *job, module string) (sizes []typeSize) {
	list, ok := j.output(module, "go", "list", "-deps", "-export", "-json=ImportPath,Dir,Export,GoFiles,DepOnly", "./...")
	if !ok {
		return nil
	}
	files, exports := token.NewFileSet(), map[string]string{}
	compiled := importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })
	// A package is listed after all that it imports.
	for decoder := json.NewDecoder(strings.NewReader(list)); decoder.More(); {
		var p listedPackage
		if !j.judge("reading the list of packages", "", decoder.Decode(&p)) {
			return nil
		}
		if exports[p.ImportPath] = p.Export; p.DepOnly {
			continue
		}
		declared, err := p.measure(files, compiled)
		j.judge("counting the methods of "+p.ImportPath, "", err)
		sizes = append(sizes, declared...)
	}
	slices.SortFunc(sizes, func(a, b typeSize) int { return cmp.Or(b.methods-a.methods, cmp.Compare(a.name, b.name)) })
	return sizes
}

// measure reads the package's source, since its compiled form omits private types.
func (p listedPackage) measure(files *token.FileSet, compiled types.Importer) (sizes []typeSize, err error) {
	var parsed []*ast.File
	generated := map[*token.File]bool{}
	for _, name := range p.GoFiles {
		file, err := parser.ParseFile(files, filepath.Join(p.Dir, name), nil, parser.ParseComments)
		if err != nil {
			return nil, err
		}
		parsed = append(parsed, file)
		generated[files.File(file.Pos())] = ast.IsGenerated(file)
	}
	config := types.Config{Importer: compiled, IgnoreFuncBodies: true}
	checked, err := config.Check(p.ImportPath, files, parsed, nil)
	if err != nil {
		return nil, err
	}
	for _, name := range checked.Scope().Names() {
		declared, isType := checked.Scope().Lookup(name).(*types.TypeName)
		if !isType || declared.IsAlias() || generated[files.File(declared.Pos())] {
			continue
		}
		t := declared.Type()
		if !types.IsInterface(t) {
			t = types.NewPointer(t)
		}
		sizes = append(sizes, typeSize{fmt.Sprint(checked.Name(), ".", name), types.NewMethodSet(t).Len()})
	}
	return sizes, nil
}
