package credentials

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func write(t *testing.T, path, content string) {
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestPasswordFilesAsEditorsSaveThem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	for _, content := range []string{"open sesame", "\uFEFFopen sesame\r\n\r\n", "\n open sesame\t\u00a0\n", "old\ropen sesame\r", "old\n \nopen sesame\n"} {
		write(t, path, content)
		if p, err := Load(path, ""); err != nil || !p.Accepts([]byte("open sesame")) || p.Accepts(nil) || p.Accepts([]byte("open")) {
			t.Errorf("%q is misread: %v", content, err)
		}
	}
	for content, cause := range map[string]string{
		" \n": "empty", "\xff\xfeo\x00k\x00": "UTF-16", "# ours\nsesame\n": "comment", "a\nb\nc\nd\ne\n": "at most 4", strings.Repeat("x", 1025): "longer",
	} {
		write(t, path, content)
		if _, err := Load(path, ""); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), path) {
			t.Errorf("%.20q: got %v, want %q", content, err, cause)
		}
	}
}

func TestAVariableWorksWithAndWithoutItsWhiteSpace(t *testing.T) {
	t.Setenv("PASSWORD", "#sesame\n")
	if p, err := Load("", "PASSWORD"); err != nil || !p.Accepts([]byte("#sesame")) || !p.Accepts([]byte("#sesame\n")) || p.Accepts(nil) {
		t.Errorf("it is misread: %v", err)
	}
	t.Setenv("PASSWORD", " ")
	if _, err := Load("", "PASSWORD"); err == nil {
		t.Error("a blank password was taken")
	}
}

func TestABadFileLeavesTheLastPasswords(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	write(t, path, "old")
	p, _ := Load(path, "")
	for _, step := range []struct {
		content      string
		count        int
		oldOK, newOK bool
	}{{"old\nnew", 2, true, true}, {"", 0, true, true}, {"new", 1, false, true}} {
		write(t, path, step.content)
		n, err := p.Reload()
		if n != step.count || (err != nil) != (n == 0) || p.Accepts([]byte("old")) != step.oldOK || p.Accepts([]byte("new")) != step.newOK || p.Accepts(nil) {
			t.Errorf("after %q: %d passwords, %v", step.content, n, err)
		}
	}
}
