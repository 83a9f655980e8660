package credentials

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// expiryNotice is how long before a certificate expires the log says so.
	expiryNotice = 7 * 24 * time.Hour
	// expiryLogInterval is how often it does, as long as clients connect.
	expiryLogInterval = 10 * time.Minute
)

// Certificate is a port's TLS certificate. A nil one means that the port has no TLS.
type Certificate struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate]
	log               *slog.Logger
	warnings          rate.Sometimes
}

// LoadCertificate reads two PEM files. It returns nil if none is named.
func LoadCertificate(certFile, keyFile string, log *slog.Logger) (*Certificate, error) {
	if certFile == "" {
		return nil, nil //nolint:nilnil // nil is a Certificate
	}
	c := &Certificate{certFile: certFile, keyFile: keyFile, log: log, warnings: rate.Sometimes{Interval: expiryLogInterval}}
	return c, c.Reload()
}

// Reload reads the files again. After an error the earlier certificate stands.
func (c *Certificate) Reload() error {
	if c == nil {
		return nil
	}
	pair, err := c.read()
	if err != nil {
		return fmt.Errorf("load the TLS certificate %s: %w", c.certFile, err)
	}
	c.current.Store(&pair)
	if trouble := dateTrouble(&pair); trouble != "" {
		c.warn(&pair, trouble)
	}
	return nil
}

func (c *Certificate) read() (tls.Certificate, error) {
	chain, chainErr := os.ReadFile(c.certFile)
	key, keyErr := os.ReadFile(c.keyFile)
	if err := cmp.Or(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	} else if c.current.Load() != nil && isCutShort(chain) { // at the start there is no better one
		return tls.Certificate{}, errors.New("the file ends within a PEM block")
	}
	return tls.X509KeyPair(chain, key)
}

// isCutShort reports whether a file ends in part of a PEM block, which crypto/tls would pass over.
func isCutShort(rest []byte) bool {
	for block := new(pem.Block); block != nil; {
		block, rest = pem.Decode(rest)
	}
	begin, rest := []byte("-----BEGIN"), bytes.TrimSpace(rest)
	return bytes.Contains(rest, begin) || (len(rest) > 0 && bytes.HasPrefix(begin, rest))
}

// dateTrouble is no reason to refuse a certificate, since clients may not check its dates.
func dateTrouble(pair *tls.Certificate) string {
	switch now := time.Now(); {
	case now.After(pair.Leaf.NotAfter):
		return "has expired"
	case now.Before(pair.Leaf.NotBefore):
		return "is not valid yet"
	case now.Add(expiryNotice).After(pair.Leaf.NotAfter):
		return "expires soon"
	}
	return ""
}

func (c *Certificate) warn(pair *tls.Certificate, trouble string) {
	c.log.Warn("the TLS certificate "+trouble, "file", c.certFile, "from", pair.Leaf.NotBefore, "until", pair.Leaf.NotAfter)
}

func (c *Certificate) present(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	pair := c.current.Load()
	if trouble := dateTrouble(pair); trouble != "" {
		c.warnings.Do(func() { c.warn(pair, trouble) })
	}
	return pair, nil
}

// Expiry returns the end of the current certificate's validity.
func (c *Certificate) Expiry() time.Time { return c.current.Load().Leaf.NotAfter }

// Config presents whichever certificate is current at each handshake.
func (c *Certificate) Config() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{GetCertificate: c.present}
}
