package main

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/spotkv/spotkv/internal/ops/settings"
)

const configVariable = "SPOTKV_CONFIG"

// configFlag is embedded by the commands that take settings from a file or the environment.
type configFlag struct {
	Config string `placeholder:"FILE" help:"A YAML file of settings, unless it is named in SPOTKV_CONFIG. Variables such as SPOTKV_SEED override it, and flags override those."`
}

// tidyValues spares the flags that hold keys, or parts of them. A data directory keeps the name
// that it has always been made under, also where the flag is not UTF-8.
func tidyValues() kong.Option {
	return kong.OptionFunc(func(k *kong.Kong) error {
		return errors.Join(settings.WholeStrings("dir").Apply(k), settings.Tidy("key", "match", "prefix").Apply(k))
	})
}

// withSettings makes the command that was chosen read its settings, if it has a configFlag.
func withSettings() kong.Option {
	return kong.WithBeforeResolve(func(cli *kong.Context, path *kong.Path) error {
		if path.Command == nil {
			return nil
		}
		i := slices.IndexFunc(path.Command.Flags, func(f *kong.Flag) bool { return f.Name == "config" })
		if i < 0 {
			return nil
		}
		schema := settings.Schema{
			Sections:  map[string][]*kong.Flag{},
			Common:    []string{"seed", "secret-file", "log-level", "log-format", "http-password-file", "allow-plaintext", "target-fill", "target-ops"},
			Variables: []string{configVariable, passwordVariable, httpPasswordVariable},
		}
		for _, command := range cli.Model.Children {
			if command.Name == "node" || command.Name == "gateway" {
				schema.Sections[command.Name] = slices.DeleteFunc(slices.Clone(command.Flags), func(f *kong.Flag) bool { return f.Name == "config" })
			}
		}
		file := cmp.Or(cli.FlagValue(path.Command.Flags[i]).(string), strings.TrimSpace(os.Getenv(configVariable)))
		values, err := schema.Load(path.Command.Name, file, os.Environ())
		cli.AddResolver(values)
		return err
	})
}
