package settings

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

const maxFileBytes = 1 << 20

// SyntaxHint follows an error from the YAML parser.
const SyntaxHint = "(the usual causes are a tab, a no-break space, or text that is not YAML)"

// readFile checks every section, and adds the values that apply to a command.
func (s Schema) readFile(path, command string, values Values) error {
	root, err := parse(path)
	if err != nil || root == nil {
		return err
	}
	own := Values{}
	err = eachPair(root, func(key, value *yaml.Node) error {
		flags, isSection := s.Sections[key.Value]
		if !isSection {
			return s.readCommon(key, value, values)
		}
		section := Values{}
		if key.Value == command {
			section = own
		}
		return eachPair(value, func(inner, value *yaml.Node) error {
			if flag := find(flags, inner.Value); flag != nil {
				return read(flag, value, section)
			}
			return unknown(inner, "a setting of "+key.Value, names(flags))
		})
	})
	maps.Copy(values, own)
	return err
}

func (s Schema) readCommon(key, value *yaml.Node, values Values) error {
	var homes []string
	for _, section := range slices.Sorted(maps.Keys(s.Sections)) {
		if flag := find(s.Sections[section], key.Value); flag != nil && slices.Contains(s.Common, key.Value) {
			return read(flag, value, values)
		} else if flag != nil {
			homes = append(homes, section+":")
		}
	}
	if len(homes) > 0 {
		return fmt.Errorf("line %d: %s belongs, indented, under %s", key.Line, key.Value, strings.Join(homes, " or "))
	}
	return unknown(key, "a setting or section", slices.AppendSeq(slices.Clone(s.Common), maps.Keys(s.Sections)))
}

// parse returns nil for a file of only comments.
func parse(path string) (*yaml.Node, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err) // the caller names the file
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	} else if len(data) > maxFileBytes {
		return nil, fmt.Errorf("it is over %d bytes", maxFileBytes)
	}
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, fmt.Errorf("%w %s", err, SyntaxHint)
		case isNull(document.Content[0]):
		case root != nil:
			return nil, fmt.Errorf("line %d: a second YAML document starts here; remove the ---", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

func isNull(n *yaml.Node) bool { return n.ShortTag() == "!!null" }

func eachPair(n *yaml.Node, visit func(key, value *yaml.Node) error) error {
	if n.Kind != yaml.MappingNode && !isNull(n) {
		return fmt.Errorf("line %d: expected lines of the form `name: value`", n.Line)
	}
	seen := map[string]int{}
	for pair := range slices.Chunk(n.Content, 2) {
		key, value := pair[0], pair[1]
		if line := seen[key.Value]; line != 0 {
			return fmt.Errorf("line %d: %s is already set on line %d", key.Line, key.Value, line)
		}
		if seen[key.Value] = key.Line; value.Alias != nil {
			value = value.Alias
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return nil
}

func read(flag *kong.Flag, n *yaml.Node, values Values) error {
	items := []*yaml.Node{n}
	if n.Kind == yaml.SequenceNode && flag.IsSlice() {
		items = n.Content
	}
	var texts []string
	for _, item := range items {
		if isNull(item) {
			return fmt.Errorf("line %d: %s has no value", item.Line, flag.Name)
		} else if item.Kind != yaml.ScalarNode {
			return fmt.Errorf("line %d: %s needs one plain value; put quotes around an address such as \"[::1]:7000\"", item.Line, flag.Name)
		}
		texts = append(texts, item.Value)
	}
	values[flag.Name] = strings.Join(texts, ",")
	if err := check(flag, values[flag.Name]); err != nil {
		return fmt.Errorf("line %d: %s: %w", n.Line, flag.Name, err)
	}
	return nil
}

func unknown(key *yaml.Node, what string, known []string) error {
	return fmt.Errorf("line %d: %.40q is not %s: %s", key.Line, key.Value, what, Suggest(key.Value, known))
}

// Suggest says which of the known names an unknown word may be a slip for, or else lists them.
func Suggest(word string, known []string) string {
	if meant := nearest(word, known); meant != "" {
		return "did you mean " + meant + "?"
	}
	return "there are " + strings.Join(slices.Sorted(slices.Values(known)), ", ")
}

func find(flags []*kong.Flag, name string) *kong.Flag {
	if i := slices.Index(names(flags), name); i >= 0 {
		return flags[i]
	}
	return nil
}

func names(flags []*kong.Flag) (names []string) {
	for _, flag := range flags {
		names = append(names, flag.Name)
	}
	return names
}
