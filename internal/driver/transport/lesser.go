package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// The gateways' secret has a line for each line of the cluster's. That holds the seed of a second key, from which the
// first cannot be had, and the public half of the first. So its holder knows a node, and cannot pass for one. Nodes derive
// the second key themselves, take it only from who dials them, and hold that to wire.Frame.BeyondGateways.

const lesserPrefix = "spotkv-gateway-"

// ErrForbidden refuses what the gateways' secret does not allow.
var ErrForbidden = errors.New("that needs the cluster's secret, and not the gateways'")

// GatewaySecret returns the text of the gateways' secret file, for the cluster's.
func GatewaySecret(clusterFile string) (string, error) {
	ring := &keyring{path: clusterFile, whole: true}
	if err := ring.reload(); err != nil {
		return "", err
	}
	var text strings.Builder
	for _, l := range ring.current.Load().lines {
		fmt.Fprintf(&text, "%s%x%x\n", lesserPrefix, l.lesser.Seed(), []byte(l.node))
	}
	return text.String(), nil
}

// WriteGatewaySecret is WriteSecret for that text. It replaces only an earlier such file, and does so in one step.
func WriteGatewaySecret(path, text string) error {
	if old := (&keyring{path: path}); old.reload() != nil || !old.isLesser() {
		return createSecret(path, text)
	}
	next := path + "." + rand.Text()
	if err := createSecret(next, text); err != nil {
		return err
	} else if err := os.Rename(next, path); err != nil {
		return errors.Join(err, os.Remove(next))
	}
	return syncParent(path)
}

func parseLesser(text string) (secretLine, error) {
	b, err := hex.DecodeString(text)
	if err != nil || len(b) != ed25519.SeedSize+ed25519.PublicKeySize {
		return secretLine{}, errors.New("it is not whole: make it again with `spotkv secret --for-gateways-of`")
	}
	return secretLine{lesser: ed25519.NewKeyFromSeed(b[:ed25519.SeedSize]), node: b[ed25519.SeedSize:]}, nil
}

func (k *keyring) isLesser() bool { return k != nil && k.current.Load().lines[0].whole == nil }

// CheckAllowed says early that nodes would refuse a frame, because this side has only the gateways' secret.
func (t *Transport) CheckAllowed(f *wire.Frame) error { return checkFrame(t.keys.isLesser(), f) }

// CheckBulk is the same for DialBulk.
func (t *Transport) CheckBulk() error {
	if t.keys.isLesser() {
		return fmt.Errorf("copying shards: %w", ErrForbidden)
	}
	return nil
}

func checkFrame(fromLesser bool, f *wire.Frame) error {
	if !fromLesser {
		return nil
	} else if what := f.BeyondGateways(); what != "" {
		return fmt.Errorf("sending %s: %w", what, ErrForbidden)
	}
	return nil
}
