package store

import (
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// sealAt opens a directory at a place, and closes it.
func sealAt(t *testing.T, path string, place Place) cluster.Seal {
	t.Helper()
	dir, err := Lock(vfs.Default, path)
	must(t, err)
	defer dir.Close()
	s, contents, err := dir.Open(Options{Post: func(func()) {}, Place: func(Place) (Place, error) { return place, nil }, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	s.Close()
	time.Sleep(20 * time.Millisecond) // times of birth go by the kernel's tick
	return contents.Seal
}

func TestOnlyACopyGetsAnotherSeal(t *testing.T) {
	here := Place{"instance": "i-1"}
	rewrite := func(name string, replace bool) func(*testing.T, string) string {
		return func(t *testing.T, path string) string {
			file := filepath.Join(path, dataName, name)
			content, err := os.ReadFile(file)
			must(t, err)
			if replace {
				must(t, replaceFile(vfs.Default, file, content))
			} else {
				must(t, os.WriteFile(file, content, 0o600))
			}
			return path
		}
	}
	same := func(_ *testing.T, path string) string { return path }
	for name, c := range map[string]struct {
		change func(t *testing.T, path string) string
		place  Place
		copied bool
	}{
		"a restart":             {same, here, false},
		"a new fact":            {same, Place{"instance": "i-1", "volume": "v-1"}, false},
		"bytes put back":        {rewrite(manifestName, false), here, false},
		"another machine":       {same, Place{"instance": "i-2"}, true},
		"a fact that is hidden": {same, nil, true},
		"a replaced manifest":   {rewrite(manifestName, true), here, true},
		"files copied over their originals": {func(t *testing.T, path string) string {
			must(t, exec.Command("cp", "-a", path, path+"2").Run())
			must(t, exec.Command("cp", "-a", path+"2/.", path).Run())
			return path
		}, here, true},
		"a renamed directory": {func(t *testing.T, path string) string {
			must(t, os.Rename(path, path+"2"))
			return path + "2"
		}, here, false},
		"a copied directory": {func(t *testing.T, path string) string {
			must(t, os.CopyFS(path+"2", os.DirFS(path)))
			return path + "2"
		}, here, true},
		"a deleted seal": {func(t *testing.T, path string) string {
			must(t, os.Remove(filepath.Join(path, dataName, sealName)))
			return path
		}, here, true},
		"a garbled seal": {func(t *testing.T, path string) string {
			must(t, os.WriteFile(filepath.Join(path, dataName, sealName), []byte("{"), 0o600))
			return path
		}, here, true},
		"a run of release 0.9, which writes a manifest without a stamp": {func(t *testing.T, path string) string {
			must(t, writeEmptyManifest(vfs.Default, filepath.Join(path, dataName, manifestName)))
			return path
		}, here, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "node")
			if first := sealAt(t, path, here); first != 0 {
				t.Fatalf("a new directory has the seal %d", first)
			}
			path = c.change(t, path)
			seal := sealAt(t, path, c.place)
			if (seal != 0) != c.copied {
				t.Errorf("it has the seal %d", seal)
			}
			if again := sealAt(t, path, c.place); again != seal {
				t.Errorf("a restart turns the seal %d into %d", seal, again)
			}
		})
	}
}

func TestADirectoryOfAnEarlierReleaseIsACopyIfItWasBornAfterItsLastStart(t *testing.T) {
	for started, copied := range map[time.Duration]bool{-time.Hour: true, time.Hour: false} {
		path := t.TempDir()
		dir, err := Lock(vfs.Default, path)
		must(t, err)
		must(t, dir.create())
		if bornAt(dir.data()).IsZero() {
			t.Skip("this file system keeps no times of birth")
		}
		m := manifest{fs: vfs.Default, path: dir.data(manifestName)}
		must(t, m.rewrite(&edit{Identity: []byte("node")}))
		m.close()
		s, contents, err := dir.Open(Options{
			Post: func(func()) {}, LastStart: func([]byte) time.Time { return time.Now().Add(started) }, Log: slog.New(slog.DiscardHandler),
		})
		must(t, err)
		s.Close()
		must(t, dir.Close())
		if (contents.Seal != 0) != copied {
			t.Errorf("after a start %v from now it has the seal %d", started, contents.Seal)
		}
	}
}
