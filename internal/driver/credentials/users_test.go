package credentials

import (
	"crypto/sha256"
	"path/filepath"
	"testing"
)

func TestABadFileLeavesTheLastUsers(t *testing.T) {
	path, passwordFile := filepath.Join(t.TempDir(), "users"), filepath.Join(t.TempDir(), "password")
	write(t, path, "user shop on >"+secret)
	write(t, passwordFile, "the-old-password")
	passwords, _ := Load(passwordFile, "")
	users, err := LoadUsers(path, passwords)
	if err != nil || users.Expose() != nil {
		t.Fatal(err, users.Expose())
	}
	write(t, passwordFile, "the-new-password")
	_, _ = passwords.Reload()
	takes := func(name, password string) bool {
		return users.Current().LogIn(name, sha256.Sum256([]byte(password))) != nil
	}
	for _, text := range []string{"", "user shop on +nothing", "user shop on nopass", "user shop on >short", "user default on >" + secret} {
		if write(t, path, text); users.Reload() == nil || !takes("shop", secret) || takes("default", "the-old-password") || !takes("default", "the-new-password") {
			t.Errorf("after %q the users are %v", text, *users.Current())
		}
	}
}

func TestAUserWithoutAPasswordStaysOnLoopback(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users")
	write(t, path, "user default on nopass +ping")
	if users, err := LoadUsers(path, nil); err != nil || users.Expose() == nil {
		t.Errorf("it gave %v, or may be exposed", err)
	}
}
