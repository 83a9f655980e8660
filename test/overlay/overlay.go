// Package overlay lets a test build a changed spotkv, through `go build -overlay`, without touching the tree.
package overlay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Edit replaces text that occurs once in a file under internal/.
type Edit struct{ File, Old, New string }

// Write returns the file to give to -overlay. The test must run in a directory of test/.
func Write(t *testing.T, edits []Edit) (path string) {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, replace := t.TempDir(), map[string]string{}
	for i, e := range edits {
		original, err := filepath.Abs(filepath.Join("../../internal", e.File))
		check(err)
		text, err := os.ReadFile(cmp.Or(replace[original], original))
		check(err)
		if n := strings.Count(string(text), e.Old); n != 1 {
			t.Fatalf("internal/%s has %q %d times, not once: make the same change to the code as it is now", e.File, e.Old, n)
		}
		replace[original] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		check(os.WriteFile(replace[original], []byte(strings.Replace(string(text), e.Old, e.New, 1)), 0o600))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replace})
	check(err)
	path = filepath.Join(dir, "overlay.json")
	check(os.WriteFile(path, encoded, 0o600))
	return path
}
