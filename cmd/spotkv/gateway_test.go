package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestPasswordFilesAsEditorsSaveThem(t *testing.T) {
	for content, want := range map[string]string{
		"open sesame":               "open sesame",
		"\uFEFFopen sesame\r\n\r\n": "open sesame",
		"\n":                        "empty",
		"one\ntwo\n":                "more than one line",
		"\xff\xfeo\x00k\x00":        "UTF-16",
	} {
		path := filepath.Join(t.TempDir(), "password")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := readPassword(path); got != want && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%q: got %q and %v, want %q", content, got, err, want)
		}
	}
}
