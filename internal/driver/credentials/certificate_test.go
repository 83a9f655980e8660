package credentials

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// writeCertificate returns a file with a certificate and its key.
func writeCertificate(t *testing.T, until time.Time) string {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: until}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	encoded, _ := x509.MarshalPKCS8PrivateKey(key)
	path := filepath.Join(t.TempDir(), "pem")
	write(t, path, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))+string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})))
	return path
}

func TestExpiryIsLoggedButNotAtEveryHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		var log strings.Builder
		path := writeCertificate(t, time.Now().Add(30*day))
		c, err := LoadCertificate(path, path, slog.New(slog.NewTextHandler(&log, nil)))
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct {
			after time.Duration
			want  string
			lines int
		}{{day, "", 0}, {25 * day, "expires soon", 1}, {5 * day, "has expired", 1}} {
			time.Sleep(step.after)
			for range 3 {
				if pair, err := c.Config().GetCertificate(nil); pair == nil {
					t.Fatal(err)
				}
			}
			if got := log.String(); !strings.Contains(got, step.want) || strings.Count(got, "\n") != step.lines {
				t.Errorf("got %q, want %q", got, step.want)
			}
			log.Reset()
		}
		if err := c.Reload(); err != nil || !strings.Contains(log.String(), "has expired") {
			t.Errorf("a reload logged %q: %v", log.String(), err)
		}
	})
}

func TestAChainThatIsCutShortLeavesTheLastCertificate(t *testing.T) {
	path := writeCertificate(t, time.Now().AddDate(1, 0, 0))
	c, err := LoadCertificate(path, path, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	leaf, _ := os.ReadFile(path)
	issuer := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.current.Load().Leaf.Raw}))
	write(t, path, string(leaf)+issuer+"\n# renewed\n")
	if err := c.Reload(); err != nil {
		t.Fatal(err)
	}
	for cut := 1; cut < len(issuer)-1; cut++ {
		write(t, path, string(leaf)+issuer[:cut])
		if err := c.Reload(); err == nil || len(c.current.Load().Certificate) != 2 {
			t.Fatalf("a chain that ends in %q was taken: %v", issuer[:cut], err)
		}
	}
}
