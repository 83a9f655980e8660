package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestWithoutLinksANameIsTakenOnceAndNeverByAnEmptyFile(t *testing.T) {
	dir := t.TempDir()
	name, draft := filepath.Join(dir, "segment"), filepath.Join(dir, "draft")
	noLinks := func(_, _ string) error { return syscall.EPERM }
	// A rename that fails stands for a process that is killed just before it.
	if err := renameToNewBy(noLinks, draft, name); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("this system renames no file exclusively")
	}
	if _, err := os.Stat(name); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a file that was never whole has the name: %v", err)
	}
	for _, text := range []string{"first", "second"} {
		must(t, os.WriteFile(draft, []byte(text), 0o600))
		if err := renameToNewBy(noLinks, draft, name); (text == "first") != (err == nil) || (err != nil && !errors.Is(err, fs.ErrExist)) {
			t.Fatalf("the %s gives %v", text, err)
		}
	}
	if text, err := os.ReadFile(name); string(text) != "first" {
		t.Errorf("the file has %q: %v", text, err)
	}
}
