//go:build linux

package mark

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func open(t *testing.T, root, dir string) *File {
	t.Helper()
	f, err := Open(root, dir)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func memoryDir(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp(Shared, "mark-test") //nolint:usetesting // t.TempDir may be on a disk
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func wantFiles(t *testing.T, root string, want int) {
	t.Helper()
	if files, _ := filepath.Glob(filepath.Join(root, "*", "*")); len(files) != want {
		t.Errorf("the marks are %v, want %d", files, want)
	}
}

func TestMarkPassesToOneProcessAtATime(t *testing.T) {
	root, dir := memoryDir(t), t.TempDir()
	first := open(t, root, dir)
	first.Store([]byte("a longer mark"))
	first.Store([]byte("mark"))
	if _, err := Open(root, dir); err == nil {
		t.Error("a second process took a mark that is in use")
	}
	_ = first.Close()
	if twin := open(t, root, t.TempDir()); len(twin.Load()) != 0 || twin.Close() != nil {
		t.Errorf("another directory has the mark %q", twin.Load())
	}
	second := open(t, root, dir)
	if got := string(second.Load()); got != "mark" {
		t.Errorf("the next process finds %q, want %q", got, "mark")
	}
	second.Store(nil)
	_ = second.Close()
	wantFiles(t, root, 0)
}

func TestMarksOfDeletedDirectoriesGo(t *testing.T) {
	root, dir := memoryDir(t), t.TempDir()
	f := open(t, root, dir)
	f.Store([]byte("mark"))
	_ = f.Close()
	wantFiles(t, root, 1)
	_ = os.Remove(dir)
	_ = open(t, root, t.TempDir()).Close()
	wantFiles(t, root, 0)
}

func TestDirectoryThatOthersMayWriteIsRefused(t *testing.T) {
	root := memoryDir(t)
	dir, _ := ownDir(root)
	_ = os.Chmod(dir, 0o777)
	if _, err := Open(root, t.TempDir()); err == nil {
		t.Error("a mark was taken from a directory that anyone may write")
	}
}

// A volume in the place of /dev/shm could be restored along with the data, and vouch for an old disk.
func TestRootOnADiskIsRefused(t *testing.T) {
	root := t.TempDir()
	if kind, _ := exec.CommandContext(t.Context(), "stat", "-f", "-c", "%T", root).Output(); len(kind) == 0 || string(kind) == "tmpfs\n" {
		t.Skip("the temporary directory is not known to be on a disk")
	}
	if _, err := Open(root, t.TempDir()); err == nil {
		t.Error("a mark was kept on a disk")
	}
}
