package transport

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"
)

func writeFile(t *testing.T, path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

// echoes reports whether a bulk connection from one end to another works.
func echoes(t *testing.T, from, to *end) bool {
	c, err := from.DialBulk(t.Context(), to.contact.Addr)
	if err != nil {
		return false
	}
	defer c.Close()
	_, _ = c.Write([]byte{1})
	_, err = io.ReadFull(c, make([]byte, 1))
	return err == nil
}

// The guard is called directly, so that a fault in it could open no socket.
func TestOffLoopbackNeedsASecret(t *testing.T) {
	plain := newEnd(t, 1, "", "")
	for _, addr := range []string{":7000", "0.0.0.0:7000", "[::]:7000", "192.0.2.1:7000", "[2001:db8::1]:7000"} {
		if err := plain.checkExposure("tcp", addr, nil); !errors.Is(err, ErrNeedsSecret) {
			t.Errorf("%s: got %v", addr, err)
		}
	}
}

func TestSecretsMustMatch(t *testing.T) {
	secret := secretFile(t)
	node, plain := newEnd(t, 1, "127.0.0.1:0", secret), newEnd(t, 2, "127.0.0.1:0", "")
	stranger := newEnd(t, 3, "", secretFile(t))
	if echoes(t, stranger, node) || echoes(t, plain, node) || echoes(t, node, plain) {
		t.Fatal("a connection was made without a shared secret")
	}
	stranger.say(node.contact, 0, nil)
	eventually(t, "the cause is reported", func() bool { return errors.Is(stranger.Trouble(), ErrMismatch) })
	if len(node.frames) > 0 {
		t.Fatal("a stranger's frame was delivered")
	}
}

// Each of these has a line of over 32 characters that anyone could guess.
func TestADocumentIsNoSecretFile(t *testing.T) {
	secret := strings.Repeat("s3cret", 8)
	for _, text := range []string{
		"-----BEGIN OPENSSH PRIVATE KEY-----\n" + secret + "\n-----END OPENSSH PRIVATE KEY-----\n",
		"${SPOTKV_CLUSTER_SECRET_FOR_PRODUCTION}",
		`{"errors":["1 error occurred: permission denied"]}`,
	} {
		if _, err := parseSecrets(text); err == nil || strings.Contains(err.Error(), secret) {
			t.Errorf("%q: got %v, want an error that does not quote the file", text, err)
		}
	}
}

func TestATitleIsNoSecret(t *testing.T) {
	const own = "production-cluster-secret-for-eu-west-1"
	made := strings.Repeat("M", 52)
	for _, text := range []string{own + "\n" + made, made + "\n" + own} {
		if _, err := parseSecrets(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
	alone, _ := parseSecrets(own)
	if marked, err := parseSecrets("spotkv-secret: " + own + "\n" + made); err != nil || !marked.lines[0].node.Equal(alone.lines[0].node) {
		t.Errorf("with its mark it is another secret: %v", err)
	}
}

func TestASecretThatWorksAloneWorksBesideAnother(t *testing.T) {
	tail := strings.Repeat("x", minSecretChars)
	for _, secret := range []string{"a phrase of many words may be a secret", "//" + tail, "Key=" + tail, tail + ":"} {
		for _, text := range []string{"# ours\n" + secret, "spotkv-secret: " + secret + "\nspotkv-secret: " + tail} {
			if _, err := parseSecrets(text); err != nil {
				t.Errorf("%q: %v", text, err)
			}
		}
	}
}

func TestRotation(t *testing.T) {
	old, fresh := strings.Repeat("O", 52)+"\n", strings.Repeat("N", 52)+"\n"
	files := [2]string{secretFile(t), secretFile(t)}
	writeFile(t, files[0], old)
	writeFile(t, files[1], old)
	a, b := newEnd(t, 1, "127.0.0.1:0", files[0]), newEnd(t, 2, "127.0.0.1:0", files[1])
	a.say(b.contact, 0, nil)
	b.hear(t)
	for _, text := range []string{old + fresh, "half-written", fresh + old, fresh} {
		for _, file := range files {
			if writeFile(t, file, text); !echoes(t, a, b) || !echoes(t, b, a) {
				t.Fatalf("no connection once %s holds %q", file, text)
			}
		}
	}
	b.sweep()
	eventually(t, "the connection made with the old secret ends", func() bool {
		a.mu.RLock()
		defer a.mu.RUnlock()
		return len(a.conns) == 0
	})
	// It accepts the node's key, so only the node's own check can stop it.
	stale := secretFile(t)
	writeFile(t, stale, old+fresh)
	if echoes(t, newEnd(t, 3, "", stale), a) {
		t.Fatal("the old secret still works")
	}
}

func TestSecretFile(t *testing.T) {
	path := secretFile(t)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("got %v, %v", info, err)
	}
	if err := WriteSecret(path); !errors.Is(err, os.ErrExist) {
		t.Fatalf("writing over a secret: got %v", err)
	}
	secret := strings.Repeat("s", minSecretChars)
	clean, _ := parseSecrets(secret)
	saved, err := parseSecrets("\ufeff# since January\r\n" + secret + " \r\n\r\n")
	if err != nil || len(saved.lines) != 1 || !saved.lines[0].node.Equal(clean.lines[0].node) {
		t.Fatalf("a file from an editor reads differently: %v", err)
	}
	for text, cause := range map[string]string{
		"\n": "no secret", "hunter2": "under 32", "\xff\xfes\x00s\x00": "UTF-16", strings.Repeat("s", maxSecretFileBytes+1): "over",
	} {
		if _, err := parseSecrets(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}
