//go:build unix

package admin

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestASecretInAPipeIsRefusedAtOnce(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	fmt.Fprintln(w, strings.Repeat("secret", 10))
	w.Close()
	if _, err := Connect([]string{"127.0.0.1:1"}, fmt.Sprintf("/dev/fd/%d", r.Fd())); err == nil || !strings.Contains(err.Error(), "is a pipe") {
		t.Errorf("got %v", err)
	}
}
