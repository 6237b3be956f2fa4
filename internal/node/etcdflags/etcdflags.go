// Package etcdflags lets a program be started as etcd is: with any of its flags, its ETCD_
// variables or its configuration file. A flag that the program does not define is accepted and
// explained if it only tunes etcd, and refused if ignoring it would betray its user.
package etcdflags

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// A standIn is the value of a flag that the program does not define.
type standIn struct {
	*rule
	harmless, value string
	bare            bool // it is true or false
}

func (s *standIn) Set(value string) error { s.value = value; return nil }
func (s *standIn) String() string         { return s.value }
func (s *standIn) Type() string           { return "string" }

func (s *standIn) asksForNothing() bool {
	if on, err := strconv.ParseBool(s.value); s.bare && err == nil {
		return !on
	}
	return slices.Contains([]string{"", "false", s.harmless}, s.value)
}

// each visits the flags that rules name.
func each(visit func(name string, bare bool, s *standIn)) {
	for i := range rules {
		for _, field := range strings.Fields(rules[i].flags) {
			name, harmless, _ := strings.Cut(field, "=")
			name, bare := strings.CutSuffix(name, "?")
			visit(name, bare, &standIn{rule: &rules[i], harmless: harmless, bare: bare})
		}
	}
}

// names returns all of etcd's flags, in order.
func names() []string {
	all := slices.Collect(maps.Keys(differences))
	each(func(name string, _ bool, _ *standIn) { all = append(all, name) })
	slices.Sort(all)
	return slices.Compact(all)
}

// presentName returns the name of a flag that was experimental in an earlier etcd.
func presentName(name string) string { return strings.TrimPrefix(name, "experimental-") }

// Complete adds --config-file, and, hidden, those of etcd's flags that are not defined by now.
func Complete(flags *pflag.FlagSet) {
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		return pflag.NormalizedName(presentName(name))
	})
	flags.String("config-file", "", "a YAML file in etcd's format; with it, etcd's flags and variables are ignored")
	each(func(name string, bare bool, s *standIn) {
		if flags.Lookup(name) == nil {
			f := flags.VarPF(s, name, "", s.why)
			if f.Hidden = true; bare {
				f.NoOptDefVal = "true"
			}
		}
	})
}

// skipCommand is a setting that is gone. To ignore it, as other unknown ones are, would run the command.
const skipCommand = "skip-command"

// Load applies the environment and the configuration file to completed flags that have been
// parsed. It returns what the user should be told about settings that have no effect.
func Load(flags *pflag.FlagSet, environment []string) (notes []string, err error) {
	variables := map[string]string{}
	for _, pair := range environment {
		if name, value, _ := strings.Cut(pair, "="); strings.HasPrefix(name, "ETCD_") && value != "" {
			variables[name] = value
		}
	}
	for _, variable := range slices.Sorted(maps.Keys(variables)) {
		name := strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(variable, "ETCD_"), "_", "-"))
		if name == skipCommand {
			return nil, fmt.Errorf("%s: %w", variable, datadir.ErrLiveSkip)
		}
		if f := flags.Lookup(name); f == nil {
			notes = append(notes, variable+" is not a known variable")
		} else if !f.Changed {
			if err := replace(f, variables[variable]); err != nil {
				return nil, fmt.Errorf("%s: %w", variable, err)
			}
		}
	}
	if path := flags.Lookup("config-file").Value.String(); path != "" {
		more, err := loadFile(flags, path)
		if err != nil {
			return nil, fmt.Errorf("--config-file %s: %w", path, err)
		}
		notes = append(notes, more...)
	}
	flags.VisitAll(func(f *pflag.Flag) {
		if list, ok := f.Value.(pflag.SliceValue); ok && f.Changed {
			_ = list.Replace(tidied(list.GetSlice())) // lists of strings take anything
		}
		switch s, ok := f.Value.(*standIn); {
		case !ok || !f.Changed:
		case !s.refused:
			notes = append(notes, fmt.Sprintf("--%s has no effect: %s", f.Name, s.why))
		case !s.asksForNothing() && err == nil:
			err = fmt.Errorf("--%s is refused: %s", f.Name, s.why)
		}
	})
	return notes, err
}

// tidied returns a list without the spaces, empty items and repeats that templates leave.
func tidied(items []string) (result []string) {
	for _, item := range items {
		if item = strings.TrimSpace(item); item != "" && !slices.Contains(result, item) {
			result = append(result, item)
		}
	}
	return result
}

// Arguments returns a command line's arguments as pflag needs them. A program that is run under
// the name etcd is taken to mean serve, after which, or a command that is alike, long flags may have one dash, as in etcd.
func Arguments(commandLine []string, serve string, alike ...string) []string {
	args := slices.Clone(commandLine[1:])
	if filepath.Base(commandLine[0]) == "etcd" {
		if len(args) == 1 && strings.TrimLeft(args[0], "-") == "version" {
			return []string{"--version"}
		}
		args = slices.Insert(args, 0, serve)
	}
	if len(args) == 0 || args[0] != serve && !slices.Contains(alike, args[0]) {
		return args
	}
	known := append(names(), "help")
	for i, arg := range args {
		if name, _, _ := strings.Cut(arg, "="); strings.HasPrefix(name, "-") && slices.Contains(known, presentName(name[1:])) {
			args[i] = "-" + arg
		}
		args[i] = strings.ReplaceAll(args[i], "\n", " ") // pflag would drop all but the first line of a list
	}
	return args
}

// Table describes, in Markdown, what completed flags do with each of etcd's.
func Table(flags *pflag.FlagSet) string {
	const same = "The same."
	order, grouped := []string{same}, map[string][]string{}
	for _, name := range names() {
		treatment, shown := same, "`--"+name+"`"
		switch s, ok := flags.Lookup(name).Value.(*standIn); {
		case ok && s.refused:
			if treatment = "Refused: " + s.why + "."; s.harmless != "" {
				shown += " (unless " + s.harmless + ")"
			}
		case ok:
			treatment = "No effect: " + s.why + "."
		case differences[name] != "":
			treatment = "Different: " + differences[name] + "."
		}
		if grouped[treatment] = append(grouped[treatment], shown); !slices.Contains(order, treatment) {
			order = append(order, treatment)
		}
	}
	slices.SortStableFunc(order[1:], func(a, b string) int { return int(a[0]) - int(b[0]) })
	var table strings.Builder
	table.WriteString("| Flags | Here |\n|---|---|\n")
	for _, treatment := range order {
		fmt.Fprintf(&table, "| %s | %s |\n", strings.Join(grouped[treatment], " "), treatment)
	}
	return table.String()
}
