package credentials

import (
	"crypto/tls"
	"fmt"
	"sync/atomic"
)

// Certificate is a port's TLS certificate. A nil one means that the port has no TLS.
type Certificate struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate]
}

// LoadCertificate reads two PEM files. It returns nil if none is named.
func LoadCertificate(certFile, keyFile string) (*Certificate, error) {
	if certFile == "" {
		return nil, nil //nolint:nilnil // nil is a Certificate
	}
	c := &Certificate{certFile: certFile, keyFile: keyFile}
	return c, c.Reload()
}

// Reload reads the files again. After an error the earlier certificate stands.
func (c *Certificate) Reload() error {
	if c == nil {
		return nil
	}
	pair, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("load the TLS certificate %s: %w", c.certFile, err)
	}
	c.current.Store(&pair)
	return nil
}

// Config presents whichever certificate is current at each handshake.
func (c *Certificate) Config() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil }}
}
