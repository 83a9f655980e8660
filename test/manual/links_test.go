// Package manual checks that the manual's links lead somewhere.
package manual

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	link       = regexp.MustCompile(`\]\(([^)#\s:]*)(?:#([^)\s]*))?\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	code       = regexp.MustCompile("(?s)```.*?```")
	notInNames = regexp.MustCompile(`[^a-z0-9 -]`)
)

func prose(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return code.ReplaceAllString(strings.ReplaceAll(string(text), "\r\n", "\n"), "")
}

func anchors(text string) (names []string) {
	for _, h := range heading.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ReplaceAll(notInNames.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
	}
	return names
}

func TestLinksLeadSomewhere(t *testing.T) {
	t.Chdir("../..")
	pages, _ := filepath.Glob("docs/*.md")
	readmes, _ := filepath.Glob("test/*/README.md")
	for _, page := range slices.Concat(pages, readmes, []string{"README.md", "CHANGELOG.md", "scenarios/README.md", "journal/README.md", "journal/bugs/README.md"}) {
		for _, l := range link.FindAllStringSubmatch(prose(t, page), -1) {
			target := page
			if l[1] != "" {
				target = filepath.Join(filepath.Dir(page), l[1])
			}
			if _, err := os.Stat(target); err != nil || (l[2] != "" && !slices.Contains(anchors(prose(t, target)), l[2])) {
				t.Errorf("%s links to %s#%s, which is not there", page, l[1], l[2])
			}
		}
	}
}
