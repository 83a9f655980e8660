package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

const sample = `seed: [a:1, b:2]
log-format: json
node:
  dir: /data
  listen: a:1
  memory-mb: 100
  pool: 007
  on-demand: yes
gateway:
  listen: g:1
`

func parseWith(t *testing.T, config string, args ...string) (*commands, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "spotkv.yaml")
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv(configVariable, path)
	var c commands
	_, err := kong.Must(&c, tidyValues(), withSettings()).Parse(args)
	return &c, err
}

func TestSettingsInOrderOfPrecedence(t *testing.T) {
	t.Setenv("SPOTKV_MEMORY_MB", "200")
	t.Setenv("SPOTKV_DIR", "/other")
	t.Setenv("SPOTKV_PORT", "tcp://10.0.0.1:6379")
	for _, config := range []string{sample, "\uFEFF---\r\n" + strings.ReplaceAll(sample, "\n", " \r\n")} {
		c, err := parseWith(t, config, "node", "--dir", "/flag")
		if n := c.Node; err != nil || n.Dir != "/flag" || n.MemoryMB != 200 || n.Listen != "a:1" || n.Pool != "007" || !n.OnDemand ||
			n.LogFormat != "json" || !slices.Equal(n.Seed, []string{"a:1", "b:2"}) {
			t.Errorf("%+v, %v", n, err)
		}
	}
	if c, err := parseWith(t, sample+"  seed: c:3\n", "gateway"); err != nil || c.Gateway.Listen != "g:1" || !slices.Equal(c.Gateway.Seed, []string{"c:3"}) {
		t.Errorf("%+v, %v", c.Gateway, err)
	}
	if c, err := parseWith(t, sample, "status"); err != nil || len(c.Status.Seed) != 2 {
		t.Errorf("%+v, %v", c.Status, err)
	}
}

func TestSimulationsIgnoreSettings(t *testing.T) {
	t.Setenv("SPOTKV_SEED", "a:1")
	t.Setenv("SPOTKV_DIR", "/data")
	if c, err := parseWith(t, sample, "demo"); err != nil || c.Demo.Seed != nil || c.Demo.Dir != "" {
		t.Errorf("%+v, %v", c.Demo, err)
	}
}

func TestMistakesInSettingsAreNamed(t *testing.T) {
	for config, want := range map[string]string{
		"node:\n  memory_mb: 1":        `line 2: "memory_mb" is not a setting of node: did you mean memory-mb?`,
		"node:\n  memory-mb: 1G":       `line 2: memory-mb: expected a valid 64 bit int but got "1G"`,
		"gateway:\n  hold: 4":          "line 2: hold: ",
		"log-format: xml":              `line 1: log-format: "xml" is not one of json, text`,
		"listen: a:1":                  "line 1: listen belongs, indented, under gateway: or node:",
		"accept-data-loss: true":       "is not a setting or section: there are allow-plaintext, gateway, ",
		"seed: a:1\nseed: b:2":         "line 2: seed is already set on line 1",
		"node:\n  dir:":                "line 2: dir has no value",
		"node:\n  dir: [a, b]":         "line 2: dir needs one plain value",
		"seed = a:1":                   "line 1: expected lines of the form",
		"node:\n\tdir: a":              "line 2",
		"seed: a:1\n---\nseed: b:2":    "line 2: a second YAML document",
		strings.Repeat("#\n", 1<<19+1): "it is over",
	} {
		if _, err := parseWith(t, config, "status"); err == nil || !strings.Contains(err.Error(), "spotkv.yaml: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %s", config, err, want)
		}
	}
	for variable, want := range map[string]string{"SPOTKV_SEEDS": "did you mean SPOTKV_SEED?", "SPOTKV_LINK_MBIT": "SPOTKV_LINK_MBIT: expected"} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, "fast")
			if _, err := parseWith(t, sample, "node"); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %s", err, want)
			}
		})
	}
}

func TestPackagedSettings(t *testing.T) {
	config, err := os.ReadFile("../../deploy/debian/spotkv.yaml")
	if err != nil {
		t.Fatal(err)
	}
	placed := []string{"node", "--pool=p", "--zone=z"}
	if c, err := parseWith(t, string(config), placed...); err != nil || c.Node.check() == nil {
		t.Errorf("a node that would hear no notices may start, or: %v", err)
	}
	if c, err := parseWith(t, string(config), append(placed, "--cloud=none")...); err != nil || c.Node.check() != nil {
		t.Errorf("with no cloud: %v, %v", err, c.Node.check())
	}
	uncommented := strings.NewReplacer("# ", "# ", "#", "", "choose-one", "aws").Replace(string(config))
	if c, err := parseWith(t, uncommented, "node"); err != nil || c.Node.Cloud != "aws" || c.Node.check() != nil {
		t.Errorf("%+v, %v", c.Node, err)
	}
}
