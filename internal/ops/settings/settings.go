// Package settings gives flags their values from the environment or a file, where
// the command line has none. A flag's name is its key in the file, and in
// capitals after SPOTKV_ its variable.
package settings

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/alecthomas/kong"
)

const prefix = "SPOTKV_"

// Schema says which flags are settings.
type Schema struct {
	// Sections has the flags of each command that has a section in the file.
	Sections map[string][]*kong.Flag
	// Common are the keys that may stand outside a section, for every command that has such a flag.
	Common []string
	// Variables are read elsewhere, and so are no mistake.
	Variables []string
}

// Values are a command's settings, by flag.
type Values map[string]string

// Resolve implements kong.Resolver.
func (v Values) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	if text, ok := v[flag.Name]; ok {
		return text, nil
	}
	return nil, nil
}

// Validate implements kong.Resolver.
func (Values) Validate(*kong.Application) error { return nil }

// Load returns a command's settings: those in the file, if one is named, and
// over them those in the environment. An empty variable counts as unset.
func (s Schema) Load(command, path string, environ []string) (Values, error) {
	values := Values{}
	if path != "" {
		if err := s.readFile(path, command, values); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	known, own := slices.Clone(s.Variables), map[string]*kong.Flag{}
	for section, flags := range s.Sections {
		for _, flag := range flags {
			name := prefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
			if known = append(known, name); section == command || slices.Contains(s.Common, flag.Name) {
				own[name] = flag
			}
		}
	}
	for _, variable := range environ {
		name, text, _ := strings.Cut(variable, "=")
		if !strings.HasPrefix(name, prefix) || strings.TrimSpace(text) == "" {
			continue
		}
		if flag := own[name]; flag != nil {
			if err := check(flag, text); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			values[flag.Name] = text
		} else if meant := nearest(name, known); meant != "" && meant != name && !injected(name) {
			return nil, fmt.Errorf("%s is not a setting: did you mean %s?", name, meant)
		}
	}
	return values, nil
}

// injected reports whether Kubernetes may have set a variable, for a service called spotkv.
func injected(name string) bool {
	return strings.Contains(name, "_PORT") || strings.Contains(name, "_SERVICE_")
}

// check parses a value as the flag would, so that the error can say where it came from.
func check(flag *kong.Flag, text string) error {
	scanner := kong.ScanFromTokens(kong.Token{Type: kong.FlagValueToken, Value: text})
	value := reflect.New(flag.Target.Type()).Elem()
	if err := flag.Mapper.Decode(&kong.DecodeContext{Value: flag.Value, Scan: scanner}, value); err != nil {
		return err
	}
	if flag.Enum != "" && !flag.EnumMap()[value.String()] {
		return fmt.Errorf("%q is not one of %s", text, strings.Join(slices.Sorted(maps.Keys(flag.EnumMap())), ", "))
	}
	return nil
}

// nearest returns the name that a word is or is a slip for, or nothing.
func nearest(word string, names []string) (best string) {
	const slips = 2
	least := slips + 1
	plain := strings.NewReplacer("_", "-", " ", "-")
	for _, name := range slices.Sorted(slices.Values(names)) {
		if d := levenshtein.ComputeDistance(plain.Replace(strings.ToLower(word)), plain.Replace(strings.ToLower(name))); d < least {
			best, least = name, d
		}
	}
	return best
}
