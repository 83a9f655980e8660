// Package overlay lets a test build a changed spotkv, through `go build -overlay`, without touching the tree.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Edit replaces text that occurs once in a file under internal/.
type Edit struct{ File, Old, New string }

// Files has the new text of some files, by their absolute paths.
type Files map[string]string

// Apply makes some edits in memory. The test must run in a directory of test/.
func Apply(t *testing.T, edits []Edit) Files {
	t.Helper()
	files := Files{}
	for _, e := range edits {
		path, err := filepath.Abs(filepath.Join("../../internal", e.File))
		if err != nil {
			t.Fatal(err)
		}
		if files[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			files[path] = string(text)
		}
		if n := strings.Count(files[path], e.Old); n != 1 {
			t.Fatalf("internal/%s has %q %d times, not once: make the same change to the code as it is now", e.File, e.Old, n)
		}
		files[path] = strings.Replace(files[path], e.Old, e.New, 1)
	}
	return files
}

// Save writes the files into a directory, and returns the file to give to -overlay.
func (f Files) Save(dir string) (path string, err error) {
	replace := map[string]string{}
	for original, text := range f {
		replace[original] = filepath.Join(dir, fmt.Sprint(len(replace), "_", filepath.Base(original)))
		if err := os.WriteFile(replace[original], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}

// Write applies some edits, and returns the file to give to -overlay.
func Write(t *testing.T, edits []Edit) (path string) {
	t.Helper()
	path, err := Apply(t, edits).Save(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return path
}
