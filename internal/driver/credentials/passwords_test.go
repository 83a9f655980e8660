package credentials

import (
	"errors"
	"fmt"
	"math/rand/v2"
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
	for _, content := range []string{"open sesame", "\uFEFFopen sesame\r\n\r\n", "\n open sesame\t\u00a0\n", "\ropen sesame\r", " \n \nopen sesame\n"} {
		write(t, path, content)
		if p, err := Load(path, ""); err != nil || !p.Accepts([]byte("open sesame")) || p.Accepts(nil) || p.Accepts([]byte("open")) {
			t.Errorf("%q is misread: %v", content, err)
		}
	}
	for content, cause := range map[string]string{
		" \n": "empty", "\xff\xfeo\x00k\x00": "UTF-16", "# ours\nsesame\n": "remove any title", passwordMark + " \n": "white space", "a\nb\nc\nd\ne\n": "at most 4", strings.Repeat("x", 1025): "longer",
	} {
		write(t, path, content)
		if _, err := Load(path, ""); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), path) {
			t.Errorf("%.20q: got %v, want %q", content, err, cause)
		}
	}
}

func marked(password string) string { return passwordMark + " " + password }

const secret = "Qm7vXr2LpT9sKd4WzN8cHy3BfJ6uAe5G"

func TestAFileWithAShortStrayLineIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	for _, form := range []string{"{\n  \"password\": \"%s\"\n}\n", "---\npassword: %s\n", "%s\nY6Y=\n", "[default]\n%s\n", "%s\n            }\n"} {
		write(t, path, fmt.Sprintf(form, secret))
		if _, err := Load(path, ""); err == nil || strings.Contains(err.Error(), secret) {
			t.Errorf("%q: got %v, want an error that does not quote the file", form, err)
		}
	}
}

func TestAPasswordOfAnyFormCanRotate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	all := []string{
		"old-password", "dGhlIHF1aWNrIGJyb3duIGZveA==", "qUiCkBrOwNfOxJuMpSoVeRtHeLaZyDoGaBcDeFgHiJk=", `{7r$!x;Pq"2=@m:K]z`,
		"correct horse battery staple", "//7fJuIRBB86zy2W", "{7r$!x;Pq2=@m:K}", "Kennwort für später:",
	}
	for random := rand.New(rand.NewPCG(1, 0)); len(all) < 200; {
		generated := make([]byte, minPasswordBytes)
		for i := range generated {
			generated[i] = byte('!' + random.IntN('~'-'!'+1))
		}
		all = append(all, string(generated))
	}
	for _, old := range all {
		for _, between := range []string{"\n", "\r", "\r\n \r\n"} {
			write(t, path, marked(old)+between+marked(secret))
			if p, err := Load(path, ""); err != nil || !p.Accepts([]byte(old)) || !p.Accepts([]byte(secret)) {
				t.Errorf("%q, then %q: %v", old, between, err)
			}
		}
	}
}

func TestAShortPasswordThatIsInUseCanRotate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	for _, old := range []string{"sesame", "pw", "[x]", "# hash", "---"} {
		write(t, path, old)
		p, _ := Load(path, "")
		write(t, path, marked(old)+"\n"+marked(secret))
		if _, err := p.Reload(); err != nil || !p.Accepts([]byte(old)) || !p.Accepts([]byte(secret)) {
			t.Errorf("%q: %v", old, err)
		}
		write(t, path, "passwords\n"+secret)
		if _, err := p.Reload(); err == nil || p.Accepts([]byte("passwords")) {
			t.Errorf("after %q, a title became a password", old)
		}
	}
}

func TestAnExposedPortKeepsALongPassword(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	write(t, path, secret)
	p, _ := Load(path, "")
	if err := p.Expose(); err != nil {
		t.Fatal(err)
	}
	write(t, path, "None\n")
	if _, err := p.Reload(); err == nil || p.Accepts([]byte("None")) || !p.Accepts([]byte(secret)) {
		t.Errorf("a short password was reloaded: %v", err)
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
	write(t, path, "old-password")
	p, _ := Load(path, "")
	for _, step := range []struct {
		content      string
		count        int
		oldOK, newOK bool
	}{{marked("old-password") + "\n" + marked("new-password"), 2, true, true}, {"", 0, true, true}, {"new-password", 1, false, true}, {marked("old-password"), 1, true, false}} {
		write(t, path, step.content)
		n, err := p.Reload()
		if n != step.count || (err != nil) != (n == 0) || p.Accepts([]byte("old-password")) != step.oldOK || p.Accepts([]byte("new-password")) != step.newOK || p.Accepts(nil) {
			t.Errorf("after %q: %d passwords, %v", step.content, n, err)
		}
	}
}

func TestATitleIsNoPassword(t *testing.T) {
	const title = "production-gateway"
	path := filepath.Join(t.TempDir(), "password")
	write(t, path, secret)
	running, _ := Load(path, "")
	for _, content := range []string{title + "\n" + secret, secret + "\n" + title, title + "\n" + marked(secret), marked(secret) + "\n" + title} {
		write(t, path, content)
		if _, err := Load(path, ""); !errors.Is(err, errStray) {
			t.Errorf("%q at a start: %v", content, err)
		}
		if _, err := running.Reload(); err == nil || running.Accepts([]byte(title)) || !running.Accepts([]byte(secret)) {
			t.Errorf("%q at a reload: %v", content, err)
		}
	}
}

func TestAProcessStartsWhileAShortPasswordRotates(t *testing.T) {
	path := filepath.Join(t.TempDir(), "password")
	write(t, path, marked("sesame")+"\n"+marked(secret))
	if p, err := Load(path, ""); err != nil || !p.Accepts([]byte("sesame")) || !p.Accepts([]byte(secret)) || p.Expose() == nil {
		t.Errorf("want both passwords, on loopback alone: %v", err)
	}
	if first, err := First(path, ""); first != "sesame" {
		t.Errorf("a client presents %q: %v", first, err)
	}
}
