package etcdflags

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// loadFile replaces every setting of etcd's with the file's, as etcd does. The program's own
// flags stay as they are, unless the file names them.
func loadFile(flags *pflag.FlagSet, path string) (notes []string, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(text, &document); err != nil {
		return nil, err
	}
	notes = keepLast(&document)
	var file map[string]yaml.Node
	if err := document.Decode(&file); err != nil {
		return nil, fmt.Errorf("it must be YAML, with lines such as `name: a`, and not variables such as ETCD_NAME=a: %w", err)
	}
	settings := map[string]yaml.Node{}
	for key, node := range file {
		prefix, nested := sections[key]
		if !nested {
			settings[key] = node
			continue
		}
		var section map[string]yaml.Node
		if err := node.Decode(&section); err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
		for key, node := range section {
			settings[cmp.Or(renamed[prefix+key], prefix+key)] = node
		}
	}

	for _, name := range names() {
		if f := flags.Lookup(name); f != nil && f.Changed && name != "config-file" {
			notes = append(notes, fmt.Sprintf("--%s is taken only from --config-file", name))
			if err := replace(f, strings.Trim(f.DefValue, "[]")); err != nil {
				return nil, err
			}
			f.Changed = false
		}
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		f, node := flags.Lookup(name), settings[name]
		switch value, err := flagText(&node, f); {
		case err != nil:
			return nil, fmt.Errorf("%s: %w", name, err)
		case value == "":
		case f == nil && strings.Contains(name, "allowed"):
			return nil, fmt.Errorf("%s is not supported, and to ignore it would let more in", name)
		case name == skipCommand:
			return nil, fmt.Errorf("%s: %w", name, datadir.ErrLiveSkip)
		case f == nil:
			notes = append(notes, name+" in --config-file is not a known setting")
		default:
			if err := replace(f, value); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return notes, nil
}

// keepLast reads keys as etcd does: case does not matter, and of two that are the same the last counts.
func keepLast(node *yaml.Node) (notes []string) {
	if node.Kind == yaml.MappingNode {
		var kept []*yaml.Node
		valueAt := map[string]int{}
		for pair := range slices.Chunk(node.Content, 2) {
			key, value := pair[0], pair[1]
			key.Value = strings.ToLower(key.Value)
			if i, repeated := valueAt[key.Value]; repeated {
				kept[i] = value
				notes = append(notes, fmt.Sprintf("%s on line %d of --config-file replaces an earlier one", key.Value, key.Line))
				continue
			}
			kept = append(kept, key, value)
			valueAt[key.Value] = len(kept) - 1
		}
		node.Content = kept
	}
	for _, child := range node.Content {
		notes = append(notes, keepLast(child)...)
	}
	return notes
}

// flagText returns a setting as it would be on the command line. The flag is nil if unknown.
func flagText(node *yaml.Node, f *pflag.Flag) (text string, err error) {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	if f == nil && (node.Kind == yaml.MappingNode || len(node.Content) > 0) {
		return "a section or a list", nil
	}
	if node.Kind == yaml.SequenceNode {
		var items []string
		err = node.Decode(&items)
		return strings.Join(items, ","), err
	}
	if on := false; f != nil && f.NoOptDefVal == "true" && node.Tag != "!!null" && node.Decode(&on) == nil {
		return strconv.FormatBool(on), nil // YAML also has yes, no, on and off
	}
	err = node.Decode(&text)
	takesNumber := f != nil && f.Value.Type() != "string"
	if whole := int64(0); takesNumber && text != "" && node.Decode(&whole) == nil {
		text = strconv.FormatInt(whole, 10) // YAML also has 0x10, 1_000 and 8e+09
		if f.Value.Type() == "duration" {
			text += "ns"
		}
	}
	return text, err
}

// replace differs from Set in that a list does not keep what it had.
func replace(f *pflag.Flag, value string) error {
	f.Changed = true
	if list, ok := f.Value.(pflag.SliceValue); ok {
		return list.Replace(tidied(strings.Split(value, ",")))
	}
	return f.Value.Set(value)
}
