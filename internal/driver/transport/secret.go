package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
)

const (
	minSecretChars     = 32
	maxSecretFileBytes = 16 << 10
)

// WriteSecret creates a file that only its owner can read, holding a new secret.
// It never replaces a file, since that could lock a cluster out of itself.
func WriteSecret(path string) error { return createSecret(path, rand.Text()+rand.Text()+"\n") }

func createSecret(path, text string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create the secret file: %w", err)
	}
	_, err = file.WriteString(text)
	if err = errors.Join(err, file.Sync(), file.Close(), syncParent(path)); err != nil {
		return fmt.Errorf("write the secret file: %w", errors.Join(err, os.Remove(path)))
	}
	return nil
}

func syncParent(path string) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// keyring follows a secret file. Each line yields a key pair: a process proves
// that it has the first, and accepts a peer that has any.
type keyring struct {
	path string
	// whole refuses a file with the gateways' secret.
	whole bool
	// deed goes in the certificate.
	deed    string
	current atomic.Pointer[keys]
}

type keys struct {
	text  string
	own   tls.Certificate
	lines []secretLine
}

// secretLine has the keys of one line. Node is the public half of whole, which the gateways' secret lacks.
type secretLine struct {
	whole, lesser ed25519.PrivateKey
	node          ed25519.PublicKey
}

func (k *keyring) reload() error {
	file, err := os.Open(k.path)
	if err != nil {
		return fmt.Errorf("read the secret file: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxSecretFileBytes+1))
	if err != nil {
		return fmt.Errorf("read the secret file: %w", err)
	}
	if old := k.current.Load(); old != nil && old.text == string(text) {
		return nil
	}
	fresh, err := parseSecrets(string(text))
	if err == nil {
		err = fresh.certify(k.deed)
	}
	if err == nil && k.whole && fresh.lines[0].whole == nil {
		err = errors.New("it is the gateways' secret, where the cluster's is needed")
	}
	if err != nil {
		return fmt.Errorf("secret file %s: %w", k.path, err)
	}
	k.current.Store(fresh)
	return nil
}

// placeholder matches what a failed script leaves on every machine alike. Nobody types a cluster's
// secret, so the cluster would run on that text unnoticed.
var placeholder = regexp.MustCompile(`^(\$?\{.*\}|<.*>|-----.*-----)$`)

// secretMark comes before a secret of the operator's own making, if the file has several. Nothing else tells it from a title.
const secretMark = "spotkv-secret:"

// generated matches the lines that `spotkv secret` makes, which need no mark.
var generated = regexp.MustCompile(`^([A-Z2-7]{52,}$|` + lesserPrefix + `)`)

func parseSecrets(text string) (*keys, error) {
	if len(text) > maxSecretFileBytes {
		return nil, fmt.Errorf("it is over %d bytes", maxSecretFileBytes)
	}
	k, doubtful := &keys{text: text}, 0
	for i, line := range strings.Split(text, "\n") {
		secret := strings.TrimSpace(strings.TrimPrefix(line, "\ufeff"))
		if secret == "" || secret[0] == '#' {
			continue
		}
		secret, marked := strings.CutPrefix(secret, secretMark)
		switch secret = strings.TrimSpace(secret); {
		case strings.ContainsFunc(secret, func(r rune) bool { return r < ' ' || r > '~' }):
			return nil, fmt.Errorf("line %d is not ASCII text: was it saved as UTF-16?", i+1)
		case len(secret) < minSecretChars:
			return nil, fmt.Errorf("line %d has under %d characters: make a secret with `spotkv secret FILE`", i+1, minSecretChars)
		case placeholder.MatchString(secret):
			return nil, fmt.Errorf("line %d is in braces, angle brackets or dashes, as an error, a template or a PEM header is: make a secret with `spotkv secret FILE`", i+1)
		case !marked && !generated.MatchString(secret):
			doubtful = i + 1
		}
		if err := k.add(secret); err != nil {
			return nil, fmt.Errorf("derive a key from line %d: %w", i+1, err)
		}
	}
	if len(k.lines) == 0 {
		return nil, errors.New("it holds no secret: make one with `spotkv secret FILE`")
	} else if len(k.lines) > 1 && doubtful > 0 {
		return nil, fmt.Errorf("line %d may be a title: put # before it, or %q if it is a secret", doubtful, secretMark)
	}
	return k, nil
}

func deriveKeys(secret string) (secretLine, error) {
	if text, ok := strings.CutPrefix(secret, lesserPrefix); ok {
		return parseLesser(text)
	}
	var pair [2]ed25519.PrivateKey
	for i, purpose := range []string{"spotkv cluster key 1", "spotkv gateway key 1"} {
		seed, err := hkdf.Key(sha256.New, []byte(secret), nil, purpose, ed25519.SeedSize)
		if err != nil {
			return secretLine{}, err
		}
		pair[i] = ed25519.NewKeyFromSeed(seed)
	}
	return secretLine{whole: pair[0], lesser: pair[1], node: pair[0].Public().(ed25519.PublicKey)}, nil
}

func (k *keys) add(secret string) error {
	l, err := deriveKeys(secret)
	if err != nil {
		return err
	}
	if k.lines = append(k.lines, l); (l.whole == nil) != (k.lines[0].whole == nil) {
		return errors.New("a file has the cluster's secrets or the gateways', and not both")
	}
	return nil
}

// certify makes the certificate of the first line.
func (k *keys) certify(deed string) error {
	private := k.lines[0].whole
	if private == nil {
		private = k.lines[0].lesser
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1), SubjectKeyId: []byte(deed)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	k.own = tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
	return err
}

// acceptsWhole reports whether a peer has one of the cluster's secrets.
func (k *keyring) acceptsWhole(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(k.current.Load().lines, func(l secretLine) bool { return key.Equal(l.node) })
}

// accepts reports whether it has that, or one of the gateways'.
func (k *keyring) accepts(key ed25519.PublicKey) bool {
	return slices.ContainsFunc(k.current.Load().lines, func(l secretLine) bool { return key.Equal(l.node) || key.Equal(l.lesser.Public()) })
}

// config serves either end. The key is the whole identity, so names, chains and
// dates are not checked, and a wrong clock locks nobody out.
func (k *keyring) config(gatewaysToo bool) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{k.current.Load().own},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if key := peerKey(state); !k.acceptsWhole(key) && (!gatewaysToo || !k.accepts(key)) {
				return fmt.Errorf("%w: its secret is not in this side's secret file", ErrMismatch)
			}
			return nil
		},
	}
}

func peerKey(state tls.ConnectionState) ed25519.PublicKey {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}
