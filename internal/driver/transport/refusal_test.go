package transport

import (
	"errors"
	"os"
	"testing"
)

func TestASecretThatOnlyThePeerRefusesIsNamed(t *testing.T) {
	behind, rotated := secretFile(t), secretFile(t)
	var both []byte
	for _, path := range []string{behind, rotated} {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		both = append(both, text...)
	}
	writeFile(t, behind, string(both))
	dialler, peer := newEnd(t, 1, "127.0.0.1:0", behind), newEnd(t, 2, "127.0.0.1:0", rotated)
	eventually(t, "the dialler to blame the secret", func() bool {
		dialler.say(peer.contact, 0, nil)
		return errors.Is(dialler.Trouble(), ErrMismatch)
	})
}
