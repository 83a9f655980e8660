package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMistakesComeWithHints(t *testing.T) {
	path := filepath.Join(t.TempDir(), "x.yaml")
	for text, want := range map[string]string{
		"linx: {}":                    "did you mean links?",
		"traffic: {probe-rate: 1}":    "did you mean probe_rate?",
		"events: [{something: else}]": "there are at, ",
		"traffic:\n\trate: 1":         "a tab, a no-break space",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path, Overrides{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}
