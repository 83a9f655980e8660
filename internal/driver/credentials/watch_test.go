package credentials

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAWatchTellsOfASettledChangeOnce(t *testing.T) {
	dir := t.TempDir()
	in := func(names ...string) string { return filepath.Join(dir, filepath.Join(names...)) }
	must := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	// This is how Kubernetes changes a mounted secret.
	swap := func(version, text string) {
		must(os.Mkdir(in(version), 0o700), os.WriteFile(in(version, "cert"), []byte(text), 0o600),
			os.Symlink(version, in("..next")), os.Rename(in("..next"), in("..data")))
	}
	swap("first", "one")
	must(os.Symlink(filepath.Join("..data", "cert"), in("cert")))
	w := NewWatch("", in("cert"))
	expect := func(when string, want ...bool) {
		for i, changed := range want {
			if w.Changed() != changed {
				t.Fatalf("%s, look %d did not say %v", when, i+1, changed)
			}
		}
	}
	swap("same", "one")
	expect("with the same text", false, false)
	swap("second", "two")
	expect("after a swap", false, true, false)
	must(os.WriteFile(in("cert"), []byte("thr"), 0o600))
	expect("half written", false)
	must(os.WriteFile(in("cert"), []byte("three"), 0o600))
	expect("written", false, true, false)
	must(os.Remove(in("cert")))
	expect("removed", false, true, false)
}
